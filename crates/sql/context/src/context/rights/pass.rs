//! A session's side of [passes](crate::services::passes): which statements may use one, and what a REVOKE waits for.
//!
//! A statement begins by a pass if that covers what it was bound to. So does each statement of its routines, and each
//! call of a sequence. The first that is not covered asks for the present after all.
//!
//! Invariant: a pass spares a statement only [`Context::review_rights`]. The session stays behind, so whatever else
//! needs the present, such as a sequence's owner or the commit of a change of schema, still asks for it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::pass::{Aim, Changes};
use catalog::{Catalog, FOUNDER, Oid, denied};
use futures_util::future::join;
use planner::plan::Program;
use protocol::{ClusterVersion, Epoch, Key, rarely};
use transaction::Transaction;
use types::{Error, Result, code};

use super::Rights;
use crate::Context;
use crate::catalog_store::oid_in;
use crate::failure::{Outcome, stoppable};
use crate::services::passes::{Knowledge, Pass, User};
use crate::survey::Question;

/// How the running statement stands to passes.
#[derive(Default)]
pub(super) struct Passage {
    is_binding: Cell<bool>,
    /// The objects whose rights matter to what is being bound, if those are known.
    used: RefCell<Option<BTreeSet<Oid>>>,
    /// Present if it has begun by a pass or has asked, so that the next pass should cover what it goes on to need.
    user: Cell<Option<User>>,
    /// Present for as long as it has not had to ask.
    pass: RefCell<Option<Rc<Pass>>>,
    /// It has looked at a right that the pass lacks, at a point where it could not wait.
    has_strayed: Cell<bool>,
    strays: RefCell<Vec<Oid>>,
}

impl Passage {
    /// The statement has another catalog now, for which it has not been admitted.
    pub(super) fn give_up_pass(&self) {
        self.pass.take();
    }
}

impl Rights {
    /// The statement depends on the rights to this object, and on those of this role.
    pub(crate) fn note_use(&self, role: Option<Oid>, object: Oid) {
        let Passage { is_binding, used, pass, has_strayed, strays, .. } = &self.passage;
        let lacks =
            |it: &Rc<Pass>| !it.terms.cover(object) || role.is_some_and(|role| !it.terms.cover_role(role));
        if is_binding.get() {
            used.borrow_mut().iter_mut().for_each(|used| _ = used.insert(object));
        } else if pass.borrow().as_ref().is_some_and(lacks) && !has_strayed.replace(true) {
            strays.borrow_mut().push(object);
        }
    }

    /// It may look at any right while it runs.
    pub(crate) fn note_unknown_use(&self) {
        let Passage { is_binding, used, pass, has_strayed, .. } = &self.passage;
        used.take();
        has_strayed.update(|it| it || !is_binding.get() && pass.borrow().is_some());
    }

    /// If so, nothing of the statement may reach the client before a [review](Context::review_rights).
    #[inline]
    pub fn have_strayed(&self) -> bool {
        self.passage.has_strayed.get()
    }

    /// Whether [`Context::confirm_rights`] has a use for a plan.
    #[inline]
    pub fn mind_passes(&self) -> bool {
        self.passage.user.get().is_some()
    }

    /// The client's statement has ended, or begins again.
    #[inline]
    pub fn end_passage(&self) {
        if self.passage.user.take().is_some() {
            self.passage.pass.take();
            self.passage.has_strayed.take();
            self.passage.strays.take();
        }
    }

    /// A statement of the transaction was meant to take these rights away.
    pub fn note_aim(&self, aim: Aim) {
        self.aim.replace(Some(self.aim.take().into_iter().fold(aim, Aim::and)));
    }
}

/// What the commit of a transaction has to wait for.
pub struct Revocation {
    loses_rights: bool,
    aim: Option<Aim>,
    /// Its public id, if `pg_xact_status` has to wait too.
    noted_as: Option<u64>,
}

impl Context {
    pub(super) fn user_of_passes(&self) -> User {
        let identity = self.settings().identity;
        (self.database, [self.login, identity.session, identity.current])
    }

    /// Binds a statement, and notes in its plan what a pass must cover for it.
    pub fn bind_for_passes(&self, bind: impl FnOnce() -> Result<Program>) -> Result<Program> {
        let passage = &self.rights.passage;
        // A definer's statements have the founder's role in anybody's session.
        let is_of_use = self.role() != FOUNDER || self.settings().identity.is_borrowed;
        passage.used.replace(is_of_use.then(BTreeSet::new));
        passage.is_binding.set(true);
        let program = stoppable(bind);
        passage.is_binding.set(false);
        let (used, mut program) = (passage.used.take(), program?);
        let nesting = &program.nesting;
        if let Some(mut used) = used {
            used.extend(nesting.tables.iter().map(|it| it.table.oid).chain(nesting.views.iter().copied()));
            used.extend(nesting.guarded_views.iter().chain(&nesting.inlined_routines));
            let keeps_rows =
                matches!(program.tag, "INSERT 0" | "UPDATE") && !program.ctes.iter().any(|it| it.writes);
            let changes = Changes { writes: program.changes_rows, may_delete: !keeps_rows };
            program.needs_of_a_pass = self.catalog().needs_of_a_pass(&used, changes);
        }
        Ok(program)
    }

    /// Whether there is a pass that the next statement may be able to use. It serves only while nothing that it rests on is
    /// known to have changed, and while the gateway hears the cluster. No answer rests on the latter.
    #[inline]
    pub fn may_have_pass(&self) -> bool {
        self.services.passes.of(&self.user_of_passes()).is_some_and(|pass| self.may_go_by(&pass))
    }

    #[inline]
    fn may_go_by(&self, pass: &Pass) -> bool {
        let database = &self.services.database;
        (!database.knows_change_after(self.rights.known_until.get()) || self.are_changes_beside(pass))
            && !self.rights.are_reduced()
            && !self.catalog().is_private
            && database.hears_the_cluster()
    }

    /// Whether the changes that the transaction has yet to look at have all been announced, and none is of what `pass` rests on.
    #[cold]
    fn are_changes_beside(&self, pass: &Pass) -> bool {
        let (database, catalog) = (&self.services.database, self.catalog());
        let newest = database.newest_schema_version().filter(|&it| !database.knows_change_after(it));
        let rows = newest.and_then(|it| database.catalog_rows_changed(self.rights.known_until.get(), it));
        let is_beside = |row: &Key| oid_in(row).is_some_and(|oid| !pass.terms.may_rest_on(oid, &catalog));
        rows.is_some_and(|rows| rows.iter().all(is_beside))
    }

    /// Whether `program` may run without a [review](Self::review_rights), in a transaction that has this snapshot.
    pub fn passes(&self, program: &Program, snapshot: Epoch) -> bool {
        let (Some(needs), Some(catalog)) =
            (&program.needs_of_a_pass, self.rights.at_snapshot.borrow().clone())
        else {
            return false;
        };
        let (version, until) = (self.rights.version.get(), snapshot.max(self.rights.reviewed_at.get()));
        let user = self.user_of_passes();
        let pass = self.services.passes.admit(&user, needs, Knowledge { catalog: &catalog, version, until });
        self.rights.passage.user.set(pass.as_ref().and(Some(user)));
        self.rights.passage.pass.replace(pass);
        self.rights.mind_passes()
    }

    /// Whether the running statement has begun by a pass, which still serves.
    pub fn goes_by_pass(&self) -> bool {
        self.rights.passage.pass.borrow().as_ref().is_some_and(|it| it.is_held.get() && self.may_go_by(it))
    }

    /// Due before a routine's statement, which `needs` a pass for these objects if one will do.
    pub async fn confirm_rights(&self, transaction: &Transaction, needs: Option<&[Oid]>) -> Outcome<()> {
        let Passage { user, pass, .. } = &self.rights.passage;
        let serves = |(pass, needs): (&Rc<Pass>, &[Oid])| {
            pass.is_held.get()
                && needs.iter().all(|&object| pass.terms.cover(object))
                && pass.terms.cover_role(self.role())
                && self.may_go_by(pass)
        };
        if pass.borrow().as_ref().zip(needs).is_some_and(serves) {
            return Ok(());
        }
        user.get().zip(needs).inspect(|(user, needs)| self.services.passes.want(user, needs));
        if self.has_stale_rights() { rarely(|| self.review_rights(transaction)).await } else { Ok(()) }
    }

    /// Due before a statement looks at the rights to an object that it was not bound to.
    pub(crate) async fn confirm_rights_to(&self, transaction: &Transaction, object: Oid) -> Outcome<()> {
        let Passage { user, pass, .. } = &self.rights.passage;
        let goes_by_pass = pass.borrow().as_ref().map(|pass| pass.terms.cover(object));
        if goes_by_pass != Some(true) {
            user.get().inspect(|user| self.services.passes.want(user, &[object]));
        }
        if goes_by_pass == Some(false) { rarely(|| self.review_rights(transaction)).await } else { Ok(()) }
    }

    /// The statement has heard of the present. Returns whether it had strayed from its pass.
    pub(super) fn leave_pass(&self) -> bool {
        let Passage { user, pass, has_strayed, strays, .. } = &self.rights.passage;
        pass.take();
        user.get().inspect(|user| self.services.passes.want(user, &strays.take()));
        has_strayed.take()
    }

    /// `program` has had to wait for a review.
    pub fn count_question(&self, program: &Program) {
        if let Some(needs) = program.needs_of_a_pass.as_ref().filter(|_| !self.catalog().is_private) {
            self.services.count_question(self.user_of_passes(), needs);
            self.rights.passage.user.set(Some(self.user_of_passes()));
        }
    }

    /// Whether the transaction that began with the catalog `before` needs [`Self::prepare_revocation`].
    #[inline]
    pub fn may_revoke(&self, before: &Catalog) -> bool {
        !std::ptr::eq(before, &*self.state.borrow().catalog) || self.rights.aim.borrow().is_some()
    }

    /// Due before its commit. `None` if it takes no right away.
    pub async fn prepare_revocation(
        &self,
        transaction: &Transaction,
        before: &Catalog,
    ) -> Outcome<Option<Revocation>> {
        let (loses_rights, aim) =
            (before.loses_lasting_rights_in(&self.catalog()), self.rights.aim.borrow().clone());
        if !loses_rights && aim.is_none() {
            return Ok(None);
        }
        let has_passes = self.services.database.cluster_version() >= ClusterVersion::V10;
        let noted_as = transaction.public_id_if_assigned().filter(|_| has_passes);
        if let Some(id) = noted_as {
            self.services.note_revocation(id, self.database).await?;
        }
        Ok(Some(Revocation { loses_rights, aim, noted_as }))
    }

    /// Due after its commit. Returns once no statement that begins can use a right that it has taken, or was meant to take.
    pub async fn enforce(&self, revocation: Revocation, before: &Catalog) -> Outcome<()> {
        let (Revocation { loses_rights, aim, noted_as }, services, after) =
            (revocation, &self.services, self.catalog());
        let tell_everyone = async |change, topology_version| {
            services.host.survey(&Question::Heed { change, topology_version }).await.is_complete()
        };
        let told = async {
            if loses_rights { services.database.enforce_changes(tell_everyone).await } else { Ok(()) }
        };
        // Whatever our topology says of the cluster's version, a holder may have a newer one.
        let recalled = services.recall_passes(self.database, |terms| {
            aim.as_ref().is_some_and(|aim| terms.are_met_by(aim)) || terms.are_touched_by(before, &after)
        });
        let (told, recalled) = join(told, recalled).await;
        if let Err(holder) = recalled {
            self.rights.silent_holder.set(holder);
            return Err(transaction::Error::OutcomeUnknown.into());
        }
        if let Some(id) = noted_as {
            services.forget_revocation(id).await;
        }
        Ok(told?)
    }

    /// Says in the error of a commit whom it has waited for in vain, if anybody.
    pub(crate) fn name_silent_holder(&self, error: Error) -> Error {
        let Some((gateway, process)) = self.rights.silent_holder.take() else { return error };
        error
            .with_detail(format!(
                "The change is committed, but gateway {gateway} has not confirmed it, and may still use the old privileges."
            ))
            .with_hint(format!(
                "Repeat the statement. If that gateway's machine is gone for good, first run \
                 SELECT ledgerline_release_passes('{process:016x}')."
            ))
    }

    /// `ledgerline_release_passes`.
    pub async fn release_passes(&self, process: &str) -> Outcome<i64> {
        if !self.is_superuser(&self.catalog()) {
            return Err(denied("must be superuser to release passes").into());
        }
        let process =
            u64::from_str_radix(process, 16).ok().filter(|_| process.len() == 16).ok_or_else(|| {
                Error::new(
                    code::INVALID_PARAMETER_VALUE,
                    format!("\"{process}\" does not name a gateway's process"),
                )
                .with_hint("Use the 16 hexadecimal digits that `ledgerline status` shows.")
            })?;
        Ok(self.services.release_passes(process).await? as i64)
    }
}
