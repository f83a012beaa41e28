//! A session's side of [passes](crate::services::passes): which statements may use one, and what a REVOKE waits for.
//!
//! Invariant: a pass spares a statement only [`Context::review_rights`]. The session stays behind, so whatever else
//! needs the present, such as a sequence, a routine or the commit of a change of schema, still asks for it.

use std::collections::BTreeSet;

use catalog::pass::{Aim, Changes};
use catalog::{Catalog, FOUNDER, Oid, denied};
use futures_util::future::join;
use planner::plan::Program;
use protocol::{ClusterVersion, Epoch};
use transaction::Transaction;
use types::{Error, Result, code};

use super::Rights;
use crate::Context;
use crate::failure::Outcome;
use crate::services::passes::{Knowledge, User};
use crate::survey::Question;

impl Rights {
    /// The statement that is being bound depends on the rights to this object.
    pub(crate) fn note_use(&self, object: Oid) {
        self.used.borrow_mut().iter_mut().for_each(|used| _ = used.insert(object));
    }

    /// It may look at any right while it runs.
    pub(crate) fn note_unknown_use(&self) {
        self.used.take();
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
        self.rights.used.replace((self.role() != FOUNDER).then(BTreeSet::new));
        let (program, used) = (bind(), self.rights.used.take());
        let mut program = program?;
        let nesting = &program.nesting;
        let runs_code = nesting.calls_volatile || nesting.calls_stable || nesting.fires_stable;
        if let Some(mut used) = used.filter(|_| !runs_code && !nesting.has_effects) {
            used.extend(nesting.tables.iter().map(|it| it.table.oid).chain(nesting.views.iter().copied()));
            let keeps_rows =
                matches!(program.tag, "INSERT 0" | "UPDATE") && !program.ctes.iter().any(|it| it.writes);
            let changes = Changes { writes: program.changes_rows, may_delete: !keeps_rows };
            program.needs_of_a_pass = self.catalog().needs_of_a_pass(&used, changes);
        }
        Ok(program)
    }

    /// Whether there is a pass that the next statement may be able to use. It serves only while nothing is known to have
    /// changed, and while the gateway hears the cluster. No answer rests on the latter.
    #[inline]
    pub fn may_have_pass(&self) -> bool {
        let database = &self.services.database;
        self.services.passes.has_one_for(&self.user_of_passes())
            && !database.knows_change_after(self.rights.known_until.get())
            && !self.rights.are_reduced()
            && !self.catalog().is_private
            && database.hears_the_cluster()
    }

    /// Whether `program` may run without a [review](Self::review_rights), in a transaction that has this snapshot.
    pub fn passes(&self, program: &Program, snapshot: Epoch) -> bool {
        let (Some(needs), Some(catalog)) =
            (&program.needs_of_a_pass, self.rights.at_snapshot.borrow().clone())
        else {
            return false;
        };
        let (version, until) = (self.rights.version.get(), snapshot.max(self.rights.reviewed_at.get()));
        self.services.passes.admit(
            &self.user_of_passes(),
            needs,
            Knowledge { catalog: &catalog, version, until },
        )
    }

    /// `program` has had to wait for a review.
    pub fn count_question(&self, program: &Program) {
        if let Some(needs) = program.needs_of_a_pass.as_ref().filter(|_| !self.catalog().is_private) {
            self.services.count_question(self.user_of_passes(), needs);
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
