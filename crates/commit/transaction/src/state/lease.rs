//! Running a later statement of a transaction without asking whether the schema has changed.
//!
//! Some changes, such as a REVOKE, must stop the next statement of every open transaction. To ask before each
//! statement costs a round trip, with rows locked. So the statement goes by what its gateway has heard, under a
//! *lease*, and the change waits instead. Its author returns only once every thread has [promised to heed
//! it](Database::heed_change), or the cluster's epoch is a [`LEASE`] beyond it.
//!
//! A gateway that was paused or cut off cannot tell that it was not waited for. Two rules cover that, with no clock:
//!
//! - The caller shows nothing of what such a statement has read until [`Transaction::confirm_lease`] has succeeded.
//! - A commit's deadline is within a lease of an epoch up to which the stream has shown no change. So if the author of
//!   a later change has stopped waiting, the entry is void.

use crate::oneshot::Receiver;
use crate::stream::LEASE;
use crate::{Database, Error, Result, Transaction};
use futures_util::future::{Either, select};
use protocol::{Epoch, Node, rarely};
use std::pin::pin;
use std::time::Duration;

/// Present while some statement has relied on the lease, and no later snapshot has shown that it could.
pub(crate) struct Reliance {
    /// The schema version by which the first such statement went.
    version: Epoch,
    /// A snapshot that was asked for after the last such statement had arrived.
    present: Option<Receiver<Result<(Epoch, Duration)>>>,
}

impl Transaction {
    /// Lets the statement that begins now assume that `version` is the newest. False if it has to ask.
    pub fn rely_on_lease(&self, version: Epoch) -> bool {
        if self.database.stream(|stream| stream.end_of_lease(version)).is_none() {
            return false;
        }
        let reliance = &mut self.state().schema.reliance;
        let version = reliance.as_ref().map_or(version, |earlier| earlier.version);
        *reliance = Some(Reliance { version, present: None });
        true
    }

    /// The oldest schema version that a statement has assumed, unless that has been confirmed.
    pub fn leased_version(&self) -> Option<Epoch> {
        self.state().schema.reliance.as_ref().map(|reliance| reliance.version)
    }

    /// Lets the round trip of [`Self::confirm_lease`] run beside the statement's own.
    pub fn begin_confirming_lease(&self) {
        let state = &mut *self.state();
        if let Some(Reliance { present: present @ None, .. }) = &mut state.schema.reliance {
            *present = Some(self.database.fresh_epoch(state.waited));
        }
    }

    /// Whether every statement so far arrived before the author of any change that it has overlooked returned.
    /// If not, the commit will fail, unless the caller finds those changes harmless and [says so](Self::excuse_lease).
    pub async fn confirm_lease(&self) -> Result<bool> {
        self.begin_confirming_lease();
        let asked =
            self.state().schema.reliance.as_mut().and_then(|it| Some((it.version, it.present.take()?)));
        let Some((version, present)) = asked else { return Ok(true) };
        let (present, _) = present.await?;
        self.state().trace.note(format_args!("the schema is known up to {present}"));
        let has_held = self.database.stream(|stream| stream.has_lease_held(version, present));
        if has_held {
            self.excuse_lease();
        }
        Ok(has_held)
    }

    /// Says that no statement so far has overlooked a change that matters.
    pub fn excuse_lease(&self) {
        self.state().schema.reliance = None;
    }

    /// The latest deadline of an attempt that is made now, unless the lease would leave it too little time.
    fn deadline_under_lease(&self, version: Epoch) -> Option<Epoch> {
        let (database, now) = (&self.database, self.database.now());
        let needed = database.attempts(|attempts| attempts.usual_time(database.config())).max(LEASE / 2);
        let (end, present) =
            database.stream(|stream| stream.end_of_lease(version).zip(stream.present(now)))?;
        let is_small = self.state().writes.bytes() <= database.config().large_commit_bytes;
        (is_small && present.after(needed) <= end).then_some(end)
    }

    /// The latest deadline that the next attempt may have, if there is a limit. After a void it needs all its time.
    pub(crate) async fn latest_deadline(&self, voids: u32) -> Result<Option<Epoch>> {
        let Some(version) = self.leased_version() else { return Ok(None) };
        match self.deadline_under_lease(version).filter(|_| voids == 0) {
            None if !rarely(|| self.confirm_lease()).await? => Err(Error::LeaseBroken),
            deadline => Ok(deadline),
        }
    }
}

impl Database {
    /// From now on no statement of this thread overlooks the changes of schema up to `change`.
    pub fn heed_change(&self, change: Epoch) {
        self.schema_lease(|lease| lease.announced = lease.announced.max(change));
    }

    /// Returns once no new statement can overlook the changes of schema that have been committed so far.
    ///
    /// `tell_everyone` gets an epoch to [heed](Self::heed_change) and the version of a topology. It returns whether every
    /// thread of every gateway of that topology has been told. It need not return at all.
    pub async fn enforce_changes(&self, tell_everyone: impl AsyncFn(Epoch, u64) -> bool) -> Result<()> {
        let give_up = self.now() + self.config().commit_timeout;
        while self.try_to_enforce(&tell_everyone).await.is_err() {
            if self.now() >= give_up {
                // The commit is durable, but to say so would promise more than that.
                return Err(Error::OutcomeUnknown);
            }
        }
        Ok(())
    }

    async fn try_to_enforce(&self, tell_everyone: &impl AsyncFn(Epoch, u64) -> bool) -> Result<()> {
        let (present, _) = self.fresh_epoch(Duration::ZERO).await?;
        let change = self.schema_log(|log| log.version(present));
        // A gateway that has just left the topology would not be told, and may not know that it has left.
        let knows_everyone = self.stream(|stream| stream.lockers.are_free_from(&[], change, true));
        let told = pin!(tell_everyone(change, self.topology().version));
        match select(told, pin!(self.reach(change.after(LEASE)))).await {
            Either::Left((true, _)) if knows_everyone => Ok(()),
            Either::Left((_, outlasted)) => outlasted.await.map(drop),
            Either::Right((outlasted, _)) => outlasted.map(drop),
        }
    }
}
