//! What it takes to build a lock that outlasts its transaction out of the ordinary queues.
//!
//! Such a lock is a row, and is in no queue. To let the search for deadlocks pass through its holder all the same, the
//! holder's transactions lock a key that names the holder, their *presence*, whenever they wait. Whoever waits for the
//! lock queues for that key.
//!
//! The holder may also [go ahead](Transaction::share_ahead_of_holder) of whoever has been granted the lock's key.
//! So an exclusive lock grant is worth something only if nobody has had the row since a snapshot that is older than
//! the lock grant.

use crate::locks::queue_entries::Standing;
use crate::locks::request::PendingRequest;
use crate::{Error, LockMode, Result, Transaction, Wait};
use protocol::message::check::{
    Access, LockLeaseId, LockRequest, Precedence, Question, QueueMode, Refusal, Reply, WaitLimit,
};
use protocol::{Epoch, Key, Node};

impl Transaction {
    /// Waits as [`Self::lock`] does, and keeps the keys until the statement ends, unless it goes on to lock them.
    pub async fn acquire_grant(&self, keys: &[Key], mode: LockMode, wait: Wait) -> Result<()> {
        self.await_keys(keys, mode.queue_mode(), false, wait).await
    }

    /// The same, where an exclusive lock grant must have been the transaction's at some moment after its snapshot.
    pub async fn acquire_fresh_grant(&self, key: &Key, mode: LockMode, wait: Wait) -> Result<()> {
        if !mode.queue_mode().is_shared() {
            self.snapshot().await?;
            self.state().queue_entries.doubt_grant(key);
        }
        self.acquire_grant(std::slice::from_ref(key), mode, wait).await
    }

    /// For the holder of the row: tries to get to the head of the queue at `key`, so that it can share that without waiting.
    pub async fn share_ahead_of_holder(&self, key: &Key, mode: LockMode) -> Result<()> {
        self.snapshot().await?;
        // It takes two steps, so that a lock request which arrives after the queue entry has been left passes nobody.
        for precedence in [Precedence::None, Precedence::OverAll] {
            let checker = self.database.checker_of(key).await?;
            let request = LockRequest { precedence, ..self.enter_queues(checker, &[key], mode.queue_mode()) };
            let question = Question::Lock { request, wait: WaitLimit::None, check: None };
            let reply = self.database.ask_checker(checker, question).await;
            if !matches!(reply, Some(Reply::Blocked { .. } | Reply::Changed(_))) {
                break;
            }
        }
        Ok(())
    }

    /// Fails unless the lock grant at `key` has been the transaction's ever since it was taken.
    pub async fn confirm_grant(&self, key: &Key) -> Result<()> {
        let lease_id =
            self.state().queue_entries.lease_id_of(key).ok_or_else(|| Error::LockLost(key.clone()))?;
        self.confirm_holdings(|topology| super::lost::gather([(key, lease_id)], topology)).await
    }

    /// Unless the key is locked.
    pub fn give_back_grant(&self, key: &Key) {
        self.leave_queue(key);
    }

    /// Keeps `key` from changing until the transaction ends, whatever became of it between the snapshot and now.
    pub async fn freeze(&self, key: &Key, wait: Wait) -> Result<()> {
        while !self.state().queue_entries.holds(key, QueueMode::Share) {
            if let Some(lease_id) =
                self.request_lock(key, QueueMode::Share, wait).await?.and_then(|news| news.lock_grant)
            {
                self.state().hold(key, QueueMode::Share, lease_id);
            }
        }
        self.count_as_locker(key, QueueMode::Share);
        self.state().queue_entries.raise(key, Standing::Lock, QueueMode::Share);
        Ok(())
    }

    /// Fails with [`Error::Rerun`], having moved the snapshot to `to`, if any of the keys may have changed by then.
    pub(crate) async fn catch_up_if_changed(&self, keys: &[Key], to: Epoch) -> Result<()> {
        self.catch_up_if_changed_after(keys, Epoch::default(), to).await
    }

    /// The same, where it is known that no change up to `from` matters.
    pub async fn catch_up_if_changed_after(&self, keys: &[Key], from: Epoch, to: Epoch) -> Result<()> {
        if !self.may_have_changed(keys, from.max(self.snapshot().await?), to).await? {
            return Ok(());
        }
        let rerun = self.restart_statement();
        self.move_for_rerun(keys[0].clone(), to).await.and(Err(rerun))
    }

    /// False if the checkers know that nobody wrote or touched any of the keys between the two epochs.
    pub async fn may_have_changed(&self, keys: &[Key], from: Epoch, to: Epoch) -> Result<bool> {
        self.may_have_conflicted(keys, Access::EXCLUSIVE, from, to).await
    }

    /// The same, but for the marks of shared locks.
    pub async fn may_have_been_held_alone(&self, keys: &[Key], from: Epoch, to: Epoch) -> Result<bool> {
        self.may_have_conflicted(keys, Access::reading(protocol::row::Columns::ALL), from, to).await
    }

    /// The same, where only what conflicts with `access` counts.
    pub(crate) async fn may_have_conflicted(
        &self,
        keys: &[Key],
        access: Access,
        from: Epoch,
        to: Epoch,
    ) -> Result<bool> {
        Ok(self.has_conflicted(keys, access, from, to).await?.unwrap_or(true))
    }

    /// The same, but `None` if the checkers have forgotten.
    pub(crate) async fn has_conflicted(
        &self,
        keys: &[Key],
        access: Access,
        from: Epoch,
        to: Epoch,
    ) -> Result<Option<bool>> {
        let give_up = self.database.now() + self.database.config().read_timeout;
        if from >= to || keys.is_empty() {
            return Ok(Some(false));
        } else if self.state().copies.have_any_of(keys, from, to) {
            return Ok(Some(true));
        }
        loop {
            let topology = self.database.assigned_topology().await?;
            let reads = keys.iter().map(|key| (key.clone(), access)).collect();
            let read_write_sets = self.state().read_write_sets_since(from, reads, &[], &topology);
            match self.database.confirm_read_write_sets(read_write_sets, to).await {
                Ok(()) => return Ok(Some(false)),
                Err(Refusal::Changed(_)) => return Ok(Some(true)),
                Err(Refusal::TooOld) => return Ok(None),
                Err(refusal) => self.pause_after(refusal, give_up).await?,
            }
        }
    }

    /// From now on it locks `presence` whenever it waits.
    pub fn set_presence(&self, presence: Key) {
        self.state().queue_entries.presence = Some(presence);
    }

    /// Returns at once, unless a transaction with this `presence` is waiting. Then it waits for that one's statement.
    pub async fn wait_behind_presence(&self, presence: &Key, wait: Wait) -> Result<()> {
        self.show_presence();
        let waited = self.request_lock(presence, QueueMode::Share, wait).await;
        self.leave_queue(presence);
        waited.map(drop)
    }

    /// The lock request needs no reply, since others queue behind it whether or not it is granted. It goes with the
    /// statement.
    pub(super) fn show_presence(&self) {
        let Some(key) = self.state().queue_entries.presence.clone() else { return };
        let Some(owner) = self.database.topology().checkers.get(&key).1 else { return };
        let request = self.enter_queues(owner.node, &[&key], QueueMode::Exclusive);
        self.state().hold(&key, QueueMode::Exclusive, LockLeaseId::default());
        let question = Question::Lock { request, wait: WaitLimit::None, check: None };
        PendingRequest::default().ask(&self.database, owner.node, question);
    }
}
