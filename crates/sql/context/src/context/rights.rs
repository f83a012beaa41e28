//! Who a session is, and what it may do.
//!
//! Invariant: a statement needs its rights twice: at its transaction's snapshot, and in a catalog that is
//! no older than the statement. So neither an open transaction nor an imported snapshot outlives a REVOKE.
//! A client's statement does not begin until it has heard of that second catalog: even the time that it takes tells of rows.
//! Only a [`pass`] spares it that, since a REVOKE does not return while a pass has the right.
//!
//! [`Context::role`] says who is acting, and [`Context::require`] whether it may. That role changes in two ways only:
//! by the session's own [`Context::set_identity`], and for a while by [`Context::act_as_owner_of`].

mod authors;
mod pass;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use catalog::pass::Aim;
use catalog::{Catalog, EVERYONE, FOUNDER, Oid, Privileges, denied, security_has_changed};
use protocol::{Epoch, NodeId};
use transaction::Transaction;
use types::{Error, Result, code};

pub(crate) use self::authors::Authors;
use super::Context;
use crate::failure::Outcome;
use crate::settings::{Identity, NO_ROLE, Settings, is_limit, not_allowed_to_set};

/// What has become of the roles since the transaction's snapshot.
#[derive(Default)]
pub struct Rights {
    /// The schema version at the snapshot.
    version: Cell<Epoch>,
    /// The schema version up to which this is known.
    known_until: Cell<Epoch>,
    /// The snapshot of the transaction's last review.
    reviewed_at: Cell<Epoch>,
    /// The client may know of a REVOKE, or a `setval`, that this gateway has not heard of yet.
    may_be_behind: Cell<bool>,
    /// So may the running statement, from something that it has heard on its way. Only sequences mind that.
    has_news: Cell<bool>,
    /// How often either of those has happened.
    news_count: Cell<u64>,
    /// What is being bound has a catalog that is no older than itself, as a client's statement has at READ COMMITTED.
    pub has_own_catalog: Cell<bool>,
    /// The committed catalog at the snapshot.
    at_snapshot: RefCell<Option<Rc<Catalog>>>,
    /// Present if some role has lost a right.
    reduced: RefCell<Option<Reduction>>,
    /// The last answer of [`Context::rights_then_and_now`].
    amended: RefCell<Option<Amended>>,
    passage: pass::Passage,
    /// What the transaction's statements were meant to revoke.
    aim: RefCell<Option<Aim>>,
    /// The gateway and the process for whose pass a commit has waited in vain, until the client is told.
    silent_holder: Cell<Option<(NodeId, u64)>>,
}

struct Reduction {
    at_snapshot: Rc<Catalog>,
    newest: Rc<Catalog>,
}

/// A [`Reduction`]'s two catalogs, with the rights that the transaction has given in its catalog `own`.
struct Amended {
    own: Rc<Catalog>,
    catalogs: [Rc<Catalog>; 2],
}

impl Rights {
    /// Starts afresh, for a transaction whose snapshot has this schema version and this catalog.
    pub fn start_at(&self, version: Epoch, catalog: Rc<Catalog>) {
        self.version.set(version);
        self.known_until.set(version);
        self.reviewed_at.take();
        self.passage.give_up_pass();
        self.at_snapshot.replace(Some(catalog));
        self.set_reduction(None);
    }

    pub(super) fn committed_catalog(&self) -> Option<Rc<Catalog>> {
        self.at_snapshot.borrow().clone()
    }

    fn set_reduction(&self, reduction: Option<Reduction>) {
        if self.reduced.replace(reduction).is_some() {
            self.amended.take();
        }
    }

    /// Notes whether the next statement may have been sent after the rights were last looked at.
    pub fn set_behind(&self, may_be_behind: bool) {
        self.may_be_behind.set(may_be_behind);
        self.news_count.update(|count| count + 1);
    }

    /// The statement has heard from its client or of another session, or has let time pass.
    pub fn note_news(&self) {
        self.has_news.set(true);
        self.news_count.update(|count| count + 1);
    }

    pub fn news_count(&self) -> u64 {
        self.news_count.get()
    }

    /// The same, if `transaction` has had an answer about a lock.
    pub fn note_locks_of(&self, transaction: &Transaction) {
        if transaction.take_news_of_locks() {
            self.note_news();
        }
    }

    /// The session has asked for the present, and been answered.
    pub fn note_look(&self) {
        self.may_be_behind.set(false);
        self.has_news.set(false);
    }

    /// Whether the session has not asked for the present since its statement arrived, or since it last had news.
    pub fn may_be_behind(&self) -> bool {
        self.may_be_behind.get() || self.has_news.get()
    }

    /// The transaction has ended.
    pub fn forget(&self) {
        self.set_behind(false);
        self.has_news.set(false);
        self.at_snapshot.take();
        self.aim.take();
        self.end_passage();
        self.set_reduction(None);
    }

    /// Whether some role has lost a right, so that a plan made at the snapshot proves nothing.
    pub fn are_reduced(&self) -> bool {
        self.reduced.borrow().is_some()
    }

    /// If so: the committed catalog at the snapshot, and the newest.
    fn reduction(&self) -> Option<[Rc<Catalog>; 2]> {
        self.reduced.borrow().as_ref().map(|it| [it.at_snapshot.clone(), it.newest.clone()])
    }

    /// Whether `role` itself has lost a right.
    pub fn are_reduced_for(&self, role: Oid) -> bool {
        self.reduced.borrow().as_ref().is_some_and(|it| it.at_snapshot.role_loses_rights_in(role, &it.newest))
    }
}

/// The session acts as an object's owner until this is dropped, however the work ends.
pub struct Borrowed<'a> {
    context: &'a Context,
    outer: Rc<Settings>,
}

impl Drop for Borrowed<'_> {
    fn drop(&mut self) {
        let (settings, outer) = (&mut self.context.state.borrow_mut().settings, &self.outer);
        // Whatever else has been set meanwhile stays in force.
        if settings.identity != outer.identity && Rc::make_mut(settings).assume_identity_of(outer).is_err() {
            *settings = outer.clone();
        }
    }
}

impl Context {
    /// The role whose rights count.
    #[inline]
    pub fn role(&self) -> Oid {
        self.settings().identity.current
    }

    /// The founder cannot.
    #[inline]
    pub(crate) fn can_lose_rights(&self) -> bool {
        self.login != FOUNDER || self.role() != FOUNDER
    }

    /// Whether the schema may have changed since the rights were last looked at.
    #[inline]
    pub fn has_stale_rights(&self) -> bool {
        self.can_lose_rights() && self.may_have_missed_a_change()
    }

    #[inline]
    fn may_have_missed_a_change(&self) -> bool {
        self.rights.may_be_behind.get()
            || self.services.database.knows_change_after(self.rights.known_until.get())
    }

    /// Compares the roles at the snapshot of `transaction` with those of the present. Due before every statement, a
    /// routine's too, if the session [has stale rights](Self::has_stale_rights).
    pub async fn review_rights(&self, transaction: &Transaction) -> Outcome<()> {
        let Some(at_snapshot) = self.rights.at_snapshot.borrow().clone() else { return Ok(()) };
        let load = async |reader: &Transaction| -> Outcome<_> {
            let catalog = self.services.catalog(reader, self.database).await?;
            Ok((reader.snapshot().await?, reader.schema_version().await?, catalog))
        };
        self.rights.note_locks_of(transaction);
        let (epoch, version, newest) =
            transaction.delegate(self.services.database.begin_internal(), load).await?;
        self.rights.note_look();
        self.rights.reviewed_at.set(epoch);
        let has_strayed = self.leave_pass();
        if self.rights.known_until.replace(version) == version {
            return Ok(());
        }
        self.rights
            .set_reduction(at_snapshot.loses_rights_in(&newest).then_some(Reduction { at_snapshot, newest }));
        if self.rights.are_reduced_for(self.role()) {
            self.services.note_loss(&self.user_of_passes());
        }
        self.require_standing()?;
        if has_strayed && self.rights.are_reduced() {
            let message = "privileges were revoked during the transaction";
            return Err(Error::new(code::SERIALIZATION_FAILURE, message).into());
        }
        Ok(())
    }

    /// If some role has lost a right: the catalog at the snapshot, and the newest. Both have the roles that this
    /// transaction has made and the rights that it has given, unless it may have lost the right to do that.
    pub fn rights_then_and_now(&self) -> Option<[Rc<Catalog>; 2]> {
        let (committed, own) = (self.rights.reduction()?, self.catalog());
        if let Some(known) = self.rights.amended.borrow().as_ref().filter(|it| Rc::ptr_eq(&it.own, &own)) {
            return Some(known.catalogs.clone());
        }
        let catalogs = match own.is_private && self.require_no_lost_right().is_ok() {
            true => committed.each_ref().map(|it| Rc::new(it.with_rights_gained(&committed[0], &own))),
            false => committed,
        };
        self.rights.amended.replace(Some(Amended { own, catalogs: catalogs.clone() }));
        Some(catalogs)
    }

    /// Fails if the session could no longer become who it is: its role has been dropped, or it has lost the right by
    /// which it took on another.
    pub fn require_standing(&self) -> Result<()> {
        self.require_standing_in(&self.catalog())
    }

    /// Likewise, by the roles of `catalog`.
    pub fn require_standing_in(&self, catalog: &Catalog) -> Result<()> {
        let (login, identity @ Identity { session, current, .. }) = (self.login, self.settings().identity);
        if [login, session, current] == [FOUNDER; 3] {
            return Ok(());
        }
        // The newest catalog knows nothing of a role that this transaction has made.
        let exist = [session, current].iter().all(|&role| role == login || catalog.role(role).is_some());
        if !exist || !self.is_true(catalog, |roles| roles.role(login).is_some()) {
            return Err(denied("this session's role has been dropped, or is newer than its snapshot"));
        }
        if !self.is_true(catalog, |roles| self.may_be(identity, roles)) {
            // A role of its own making is void if the transaction cannot commit.
            if self.state.borrow().staged.own_objects.contains(&current) {
                self.require_no_lost_right()?;
            }
            let error = denied("this session may no longer act as the role that it has taken on");
            return Err(error.with_hint("Use RESET SESSION AUTHORIZATION."));
        }
        Ok(())
    }

    fn may_be(&self, Identity { session, current, is_borrowed }: Identity, roles: &Catalog) -> bool {
        (session == self.login || roles.is_superuser(self.login))
            && (current == session || is_borrowed || roles.may_become(session, current))
    }

    /// For `SECURITY DEFINER`, and for the action of a foreign key.
    pub fn act_as_owner_of(&self, object: Oid) -> Result<Borrowed<'_>> {
        let (catalog, outer) = (self.catalog(), self.settings().clone());
        let ownerless = || catalog::corrupt(&format!("object {object} has no owner"));
        let owner = catalog.role(catalog.owner(object)).ok_or_else(ownerless)?;
        if let Some(Reduction { at_snapshot, newest }) = &*self.rights.reduced.borrow()
            && newest.exists(object)
            && at_snapshot.owner(object) != newest.owner(object)
        {
            return Err(Error::new(
                code::SERIALIZATION_FAILURE,
                "an owner was changed during the transaction",
            ));
        }
        self.require_not_withdrawn(object)?;
        let identity = Identity { current: owner.oid, is_borrowed: true, ..outer.identity };
        let mut inner = Settings::clone(&outer);
        inner.assume(identity, outer.session_user(), &owner.name, owner.superuser)?;
        self.state.borrow_mut().settings = Rc::new(inner);
        Ok(Borrowed { context: self, outer })
    }

    /// The schemas in which bare names are looked up. Those that the role may not use are passed over.
    pub fn search_path(&self) -> Rc<[String]> {
        self.search_path_in(&self.catalog())
    }

    /// The same by another catalog than the statement's. `SET` may have none.
    pub(crate) fn search_path_in(&self, catalog: &Catalog) -> Rc<[String]> {
        let (role, path) = (self.role(), self.settings().search_path());
        let is_closed = |name: &String| {
            let schema =
                catalog.named(0, name).map(catalog::Object::oid).filter(|&oid| !catalog.is_temporary(oid));
            schema.is_some_and(|schema| !catalog.privileges(role, schema).contains(Privileges::USAGE))
        };
        if catalog.is_superuser(role) || !governor::paced(path.iter()).any(is_closed) {
            return path;
        }
        governor::paced(path.iter()).filter(|name| !is_closed(name)).cloned().collect()
    }

    /// Fails unless `role` has these privileges on an object of `catalog`, and has not lost them since.
    pub fn require(&self, catalog: &Catalog, role: Oid, wanted: Privileges, object: Oid) -> Result<()> {
        self.rights.note_use(Some(role), object);
        catalog.require(role, wanted, object)?;
        match self.rights_then_and_now() {
            // Neither catalog has the objects that this transaction has made itself.
            Some([then, now]) => then.require_under(&now, role, wanted, object),
            None => Ok(()),
        }
    }

    /// As [`Self::require`] for the session's role, and for an object that it has not named.
    pub fn require_unnamed(&self, catalog: &Catalog, wanted: Privileges, object: Oid) -> Result<()> {
        self.require_unnamed_as(catalog, self.role(), wanted, object)
    }

    pub fn require_unnamed_as(
        &self,
        catalog: &Catalog,
        role: Oid,
        wanted: Privileges,
        object: Oid,
    ) -> Result<()> {
        self.rights.note_use(Some(role), object);
        catalog.require_unnamed_under(catalog, role, wanted, object)?;
        match self.rights_then_and_now() {
            Some([then, now]) => then.require_unnamed_under(&now, role, wanted, object),
            None => Ok(()),
        }
    }

    /// Fails if a view or a routine has since been changed in a way that may take rights from the session.
    pub fn require_not_withdrawn(&self, object: Oid) -> Result<()> {
        self.rights.note_use(None, object);
        let Some(Reduction { at_snapshot, newest }) = &*self.rights.reduced.borrow() else { return Ok(()) };
        if self.rights.has_own_catalog.get() {
            return Ok(());
        }
        let role = (!self.settings().identity.is_borrowed).then(|| self.role());
        match at_snapshot.get(object).filter(|_| at_snapshot.is_withdrawn_in(newest, object, role)) {
            Some(object) => Err(security_has_changed(object.identity().2)),
            None => Ok(()),
        }
    }

    /// Whether the session has these privileges.
    pub fn may(&self, wanted: Privileges, object: Oid) -> bool {
        self.require(&self.catalog(), self.role(), wanted, object).is_ok()
    }

    /// Whether the session may read every column of every row, and so be shown any of them in an error.
    pub fn may_read_all_of(&self, table: Oid) -> bool {
        let catalog = self.catalog();
        let is_open = |&table: &Oid| {
            let has_all_rows = |catalog: &Catalog| match catalog.get(table) {
                Some(catalog::Object::Table(table)) => catalog.policies_for(self.role(), table).is_none(),
                _ => true,
            };
            self.may(Privileges::SELECT, table) && self.is_true(&catalog, has_all_rows)
        };
        is_open(&table)
            || matches!(catalog.get(table), Some(catalog::Object::Table(it)) if it.ancestors.iter().any(is_open))
    }

    /// Whether `test` is true of the roles, both in `catalog` and now.
    pub fn is_true(&self, catalog: &Catalog, test: impl Fn(&Catalog) -> bool) -> bool {
        test(catalog) && self.rights_then_and_now().is_none_or(|[_, now]| test(&now))
    }

    /// Whether the session acts as a superuser, both in `catalog` and now.
    pub fn is_superuser(&self, catalog: &Catalog) -> bool {
        self.is_true(catalog, |roles| roles.is_superuser(self.role()))
    }

    /// The settings know only whether the role was a superuser when the session took it on.
    pub fn check_may_set(&self, name: &str, catalog: &Catalog) -> Result<()> {
        let may = !is_limit(name) || self.is_superuser(catalog);
        may.then_some(()).ok_or_else(|| not_allowed_to_set(name))
    }

    /// Whether this setting says who the session is.
    pub fn is_identity(name: &str) -> bool {
        name.eq_ignore_ascii_case("role") || name.eq_ignore_ascii_case("session_authorization")
    }

    /// SET ROLE or SET SESSION AUTHORIZATION. Without a value, resets.
    pub fn set_identity(
        &self,
        name: &str,
        value: Option<&str>,
        local: bool,
        catalog: &Catalog,
    ) -> Result<()> {
        let before = self.settings().clone();
        if before.identity.is_borrowed {
            return Err(denied(format!("cannot set parameter \"{name}\" within security-definer function")));
        }
        let (user, role) = if name.eq_ignore_ascii_case("role") {
            (None, value.unwrap_or(self.initial_settings.role()))
        } else {
            // As at a login, a default role that has been lost locks nobody out.
            let is_kept = |role: &&str| {
                let role = self.role_to_assume(role, catalog);
                value.is_none()
                    && role.is_ok_and(|role| self.is_true(catalog, |it| it.may_become(self.login, role)))
            };
            (
                Some(value.unwrap_or(&self.user)),
                Some(self.initial_settings.role()).filter(is_kept).unwrap_or(NO_ROLE),
            )
        };
        let session = user.map_or(Ok(before.identity.session), |user| self.role_to_assume(user, catalog))?;
        if user.is_some() && session != self.login && !self.is_true(catalog, |it| it.is_superuser(self.login))
        {
            return Err(denied("permission denied to set session authorization"));
        }
        let mut state = self.state.borrow().clone();
        let user = user.unwrap_or(before.session_user());
        self.assume(Rc::make_mut(&mut state.settings), (session, user), role, catalog)?;
        if !local {
            self.assume(Rc::make_mut(&mut state.lasting_settings), (session, user), role, catalog)?;
        }
        self.state.replace(state);
        Ok(())
    }

    /// Makes `settings` those of a session user, given by oid and name, who acts as `role`.
    pub fn assume(
        &self,
        settings: &mut Settings,
        (session, user): (Oid, &str),
        role: &str,
        catalog: &Catalog,
    ) -> Result<()> {
        let current = if role == NO_ROLE { session } else { self.role_to_assume(role, catalog)? };
        if !self.is_true(catalog, |it| it.may_become(session, current)) {
            return Err(denied(format!("permission denied to set role \"{role}\"")));
        }
        settings.assume(
            Identity { session, current, is_borrowed: false },
            user,
            role,
            catalog.is_superuser(current),
        )
    }

    fn role_to_assume(&self, name: &str, catalog: &Catalog) -> Result<Oid> {
        let oid =
            if name == self.user { Some(self.login) } else { catalog.role_named(name).map(|it| it.oid) };
        oid.filter(|&oid| oid != EVERYONE).ok_or_else(|| {
            Error::new(code::INVALID_PARAMETER_VALUE, format!("role \"{name}\" does not exist"))
        })
    }
}
