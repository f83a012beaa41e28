//! Lets a statement begin before it knows whether a right has been revoked. The question travels beside its reads.
//!
//! A commit that takes a right away returns only once every gateway has been told, or its lease on the schema has
//! run out (see [`Transaction::rely_on_lease`]). So only a gateway that was paused or cut off can overlook it.
//!
//! Invariant: until its rights are confirmed, a statement tells its client nothing, not even a count, and does nothing
//! that a rollback would leave.

use std::rc::{Rc, Weak};

use catalog::{Catalog, Privileges};
use protocol::rarely;
use transaction::{Isolation, Transaction};

use crate::context::Context;
use crate::failure::{Failure, Outcome};
use crate::survey::Question;

/// Present while a statement runs that may be behind, and has not asked for the present.
pub(super) struct Deferred {
    transaction: Weak<Transaction>,
}

impl Context {
    /// Lets the statement that begins now go by what this gateway has heard. However it ends,
    /// [`Self::must_confirm_rights`] must be asked before its client is answered.
    #[inline]
    pub fn defer_rights(&self, transaction: &Rc<Transaction>) {
        // Under READ COMMITTED the statement asks for a snapshot anyway.
        let may_defer = (self.rights.may_be_behind.get() || transaction.leased_version().is_some())
            && self.has_snapshot.get()
            && self.can_lose_rights()
            && transaction.isolation() != Isolation::ReadCommitted
            && transaction.rely_on_lease(self.rights.known_until.get());
        if may_defer {
            transaction.begin_confirming_lease();
        }
        self.rights.deferred.replace(may_defer.then(|| Deferred { transaction: Rc::downgrade(transaction) }));
    }

    #[inline]
    pub(super) fn has_deferred_rights(&self) -> bool {
        self.rights.deferred.borrow().is_some()
    }

    /// Whether [`Self::confirm_lease`] must come before the running statement reads what earlier ones have written.
    #[inline]
    pub fn has_unconfirmed_writes(&self, transaction: &Transaction) -> bool {
        transaction.leased_version().is_some() && !self.has_deferred_rights()
    }

    /// Keeps the next statement from going unconfirmed, after [`Self::confirm_rights`] has failed or been cancelled.
    pub fn stop_deferring_rights(&self) {
        self.rights.deferred.take();
    }

    /// Whether the statement that has just ended must wait for [`Self::confirm_rights`]. That the cluster does not
    /// answer tells nothing of any row.
    #[inline]
    pub fn must_confirm_rights(&self, failure: Option<&Failure>) -> bool {
        let deferred = &mut *self.rights.deferred.borrow_mut();
        deferred.take_if(|_| failure.is_some_and(Failure::is_timeout));
        deferred.is_some()
    }

    /// Fails if the running statement has used a right whose REVOKE had returned before it arrived.
    pub async fn confirm_rights(&self) -> Outcome<()> {
        let transaction = self.rights.deferred.borrow().as_ref().and_then(|it| it.transaction.upgrade());
        let Some(transaction) = transaction else { return Ok(()) };
        rarely(|| self.confirm_lease(&transaction)).await?;
        self.rights.deferred.take();
        self.rights.may_be_behind.set(false);
        Ok(())
    }

    /// The same for all the statements of `transaction` so far.
    pub async fn confirm_lease(&self, transaction: &Transaction) -> Outcome<()> {
        // They stay unsent if this fails, or is cancelled.
        let notices = self.notices.take();
        self.check_overlooked_changes(transaction).await?;
        self.notices.replace(notices);
        Ok(())
    }

    async fn check_overlooked_changes(&self, transaction: &Transaction) -> Outcome<()> {
        let (version, at_snapshot) = (transaction.leased_version(), self.rights.at_snapshot.borrow().clone());
        if transaction.confirm_lease().await? {
            return Ok(());
        }
        // Some change of schema was heard of too late. Most take no right away.
        rarely(|| self.review_rights(transaction)).await?;
        let is_comparable = Some(transaction.schema_version().await?) <= version;
        let Some(assumed) = at_snapshot.filter(|_| is_comparable) else {
            return Err(transaction::Error::SchemaChanged.into());
        };
        if !self
            .rights
            .reduced
            .borrow()
            .as_ref()
            .is_some_and(|it| assumed.loses_lasting_rights_in(&it.newest))
        {
            transaction.excuse_lease();
            return Ok(());
        }
        self.require_standing()?;
        let to_write = Privileges::SELECT | Privileges::INSERT | Privileges::UPDATE | Privileges::DELETE;
        for (table, is_written) in transaction.used_tables().into_iter().filter(|it| assumed.exists(it.0.0)) {
            let wanted = if is_written { to_write } else { Privileges::SELECT };
            self.require(&assumed, self.role(), wanted & assumed.privileges(self.role(), table.0), table.0)?;
        }
        // It may have needed the right for a routine, or as another role. A retry finds out.
        Err(transaction::Error::SchemaChanged.into())
    }

    /// Due after the commit of a transaction that began with the catalog `before`, and has changed it.
    pub async fn enforce_revocations(&self, before: &Catalog) -> Outcome<()> {
        if !before.loses_lasting_rights_in(&self.catalog()) {
            return Ok(());
        }
        let tell_everyone = async |change, topology_version| {
            self.services.host.survey(&Question::Heed { change, topology_version }).await.is_complete()
        };
        Ok(self.services.database.enforce_changes(tell_everyone).await?)
    }
}
