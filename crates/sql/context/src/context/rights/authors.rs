//! In whose names a transaction has changed the schema.
//!
//! Invariant: it does not commit if one of them has lost a right, or if the session could no longer become one of them.
//! That holds whoever the session is by then, and however far its snapshot has moved.
//! Rights on all objects count, unless each change has said which objects it rests on.

use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::{Catalog, FOUNDER, Oid};
use types::{Error, Result, code};

use crate::Context;
use crate::settings::Identity;

#[derive(Clone)]
pub(crate) struct Authors {
    identities: Vec<Identity>,
    /// The committed catalog at their last change. None while they have changed only what is temporary.
    judged_by: Option<Rc<Catalog>>,
    /// The objects on which their rights count. `None` for all.
    objects: Option<BTreeSet<Oid>>,
}

impl Authors {
    pub(crate) const NONE: Authors =
        Authors { identities: Vec::new(), judged_by: None, objects: Some(BTreeSet::new()) };
}

impl Default for Authors {
    fn default() -> Self {
        Authors::NONE
    }
}

impl Context {
    /// Due for each change of schema. Fails if this author or an earlier one has lost a right.
    /// `rests_on` has every object on which the change may have needed a right, if that is known.
    pub fn admit_author(&self, is_lasting: bool, rests_on: Option<BTreeSet<Oid>>) -> Result<()> {
        let identity = self.settings().identity;
        // What was lost before this snapshot is a loss only to the earlier changes.
        self.require_no_loss_until_snapshot()?;
        self.judge_authors_from_snapshot(is_lasting);
        {
            let objects = &mut self.state.borrow_mut().staged.authors.objects;
            *objects = objects.take().zip(rests_on).map(|(known, further)| &known | &further);
        }
        if !self.state.borrow().staged.authors.identities.contains(&identity) {
            self.state.borrow_mut().staged.authors.identities.push(identity);
        }
        self.require_no_lost_right()
    }

    fn judge_authors_from_snapshot(&self, is_lasting: bool) {
        let judged_by = &mut self.state.borrow_mut().staged.authors.judged_by;
        if is_lasting || judged_by.is_some() {
            judged_by.clone_from(&self.rights.at_snapshot.borrow());
        }
    }

    /// As [`Self::has_stale_rights`], but also for the roles that the session has since left.
    pub fn has_stale_authors(&self) -> bool {
        let can_lose_rights = |it: &Identity| it.current != FOUNDER;
        self.has_stale_rights()
            || self.state.borrow().staged.authors.identities.iter().any(can_lose_rights)
                && self.may_have_missed_a_change()
    }

    /// Due at the commit of a change of schema.
    pub fn require_no_lost_right(&self) -> Result<()> {
        self.require_no_loss_until_snapshot()?;
        self.rights.reduction().map_or(Ok(()), |[then, now]| self.require_no_loss(&then, &now))
    }

    /// Due before each statement. Once the snapshot has moved past an author's loss, nothing else tells the
    /// transaction's own grants from committed ones.
    #[inline]
    pub fn require_no_loss_until_snapshot(&self) -> Result<()> {
        let Some(then) = self.state.borrow().staged.authors.judged_by.clone() else { return Ok(()) };
        let now = self.rights.at_snapshot.borrow().clone().filter(|now| !Rc::ptr_eq(&then, now));
        now.map_or(Ok(()), |now| self.require_no_loss(&then, &now))
    }

    fn require_no_loss(&self, then: &Catalog, now: &Catalog) -> Result<()> {
        let authors = self.state.borrow().staged.authors.identities.clone();
        if governor::paced(authors.iter()).any(|&it| self.loses_rights(it, then, now)) {
            let message = "privileges were revoked during the transaction";
            return Err(Error::new(code::SERIALIZATION_FAILURE, message));
        }
        Ok(())
    }

    /// Between two committed catalogs.
    fn loses_rights(&self, author: Identity, then: &Catalog, now: &Catalog) -> bool {
        let (own, role) = (self.catalog(), author.current);
        // The transaction may have made the role, or put it in more groups.
        let joined = &own.memberships(role) - &then.memberships(role);
        let objects = self.state.borrow().staged.authors.objects.clone();
        let counts = |oid| objects.as_ref().is_none_or(|it| it.contains(&oid));
        let loses = |role| then.role_loses_usable_rights_in(role, now, counts);
        self.may_be(author, then) && !self.may_be(author, now)
            || loses(role)
            || !own.is_superuser(role) && joined.into_iter().any(loses)
    }
}
