//! Locking rows: waiting for a contested row, instead of doing all the work and aborting.
//!
//! A *lock* lasts until its transaction ends. If a fault takes it away, [`lost`] sees to it that the commit fails.
//! A *hint* stands in the same queues, and promises nothing. The rules are in `docs/isolation.md`.

mod advisory;
pub(crate) mod backoff;
pub(crate) mod checkers;
mod delta_order;
pub(crate) mod earlier_deltas;
mod escalation;
mod foreseen;
pub(crate) mod hand_over;
pub(crate) mod intention;
pub(crate) mod loaded_parents;
pub(crate) mod lockers;
pub(crate) mod lost;
pub(crate) mod marks;
mod parents;
mod picking;
pub(crate) mod queue_entries;
pub(crate) mod regaining;
pub(crate) mod request;
mod stripes;
pub(crate) mod turn;
mod waiting;

use crate::admission::backlog::Backlog;
use crate::locks::queue_entries::{Ahead, MOST_KEYS_AT_ONCE, Standing};
use crate::locks::request::PendingRequest;
use crate::locks::waiting::Waited;
use crate::state::buffer::Sharing;
use crate::{Error, Isolation, LockMode, Result, Transaction};
use protocol::message::check::{LockRequest, News, Question, QueueMode, Reply, WaitLimit};
use protocol::{Epoch, Key, Node, Topology, rarely};
use std::time::Duration;

pub(crate) use picking::Skipping;

/// A transaction that copies a table is to need little memory, so it [escalates](Transaction::escalate) beyond this.
pub const MOST_LOCKS_OF_BULK_WORK: usize = 1 << 18;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    Forever,
    For(Duration),
    No,
}

impl Transaction {
    /// Says that the statement is about to read these rows, and to lock those that it wants. The
    /// lock request then travels beside the read, which saves a round trip.
    pub fn request_locks_ahead(&self, keys: &[Key], mode: LockMode) {
        match mode {
            LockMode::Child => return self.request_parent_locks(keys),
            LockMode::UpdateParent => {
                let keys = parents::with_parent_locks(keys, &self.state());
                return self.request_locks_ahead(&keys, LockMode::Update);
            }
            _ => {}
        }
        self.state().note_first_lock(keys, mode);
        self.claim_foreseen_lock(keys, mode);
        if !self.deltas_to_queue_for(keys).is_empty() || self.will_wait_for_leader(keys, mode.queue_mode()) {
            return;
        }
        self.settle_intention_locks(|key| keys.contains(key));
        let wanted = self.still_to_request(keys, mode.queue_mode(), mode == LockMode::Write);
        let backs_off = self.backs_off(keys);
        let (topology, mode) = (self.database.topology(), mode.queue_mode());
        let Some(keys) = by_partition(&wanted, &topology).next() else { return };
        let is_known = self.state().queue_entries.ahead.as_mut().is_some_and(|ahead| {
            ahead.is_reached |= ahead.covers(keys, mode);
            ahead.covers(keys, mode)
        });
        let Some(owner) = topology.checkers.get(keys[0]).1.filter(|_| self.has_snapshot() && !is_known)
        else {
            return;
        };
        let is_newcomer = self.state().queue_entries.is_empty();
        // A checker that is behind hears only of the rows that turn out to be wanted.
        if is_newcomer && !self.database.backlog(owner.node, Backlog::try_admit) {
            return;
        }
        // Any other could be in a deadlock, and must hear at once whom it waits for.
        let wait = if is_newcomer && !backs_off { WaitLimit::UntilChanged } else { WaitLimit::None };
        let (precedence, mut pending) = (self.precedence_of_expected(keys), PendingRequest::default());
        let request = LockRequest { precedence, ..self.enter_queues(owner.node, keys, mode) };
        let check = self.check_with_lock_request(owner.node, keys, mode);
        pending.ask(&self.database, owner.node, Question::Lock { request, wait, check });
        self.state().queue_entries.ahead = Some(Ahead::new(keys, mode, pending, true));
    }

    /// Takes back what was requested ahead. Must come before a wait that no search for deadlocks can see.
    pub fn withdraw_lock_requests(&self) {
        self.leave_unwanted_queues(&mut self.state());
    }

    /// Queues for rows that the statement has read. Fails with [`Error::Rerun`] if one has
    /// changed and the snapshot could follow, so call it before the client sees any result.
    ///
    /// [`LockMode::Child`] waits only for what has been [requested ahead](Self::request_locks_ahead), and never fails for
    /// [`Wait::No`]. Its commit waits for the rest.
    pub async fn lock(&self, keys: &[Key], mode: LockMode, wait: Wait) -> Result<()> {
        if matches!(mode, LockMode::Child | LockMode::ChildAtCommit) {
            return self.share_parents(keys, mode, wait).await;
        } else if mode == LockMode::Removal {
            self.note_removals(keys);
            return Ok(());
        }
        let earlier = self.deltas_to_queue_for(keys);
        if !earlier.is_empty() && !keys.is_empty() && wait != Wait::No {
            rarely(|| self.queue_for_deltas(earlier, wait)).await?;
        }
        let originals = self.state().staged.originals_of(keys);
        let keys = originals.as_deref().unwrap_or(keys);
        if originals.is_some() && self.locks_held() + keys.len() > MOST_LOCKS_OF_BULK_WORK {
            rarely(|| self.escalate(keys)).await?;
        }
        if self.holds_old_rows() {
            rarely(|| self.require_unchanged_since_fetch(keys)).await?;
        }
        let both = (mode == LockMode::UpdateParent).then(|| parents::with_parent_locks(keys, &self.state()));
        let is_late = both.is_some() && wait == Wait::Forever && self.has_just_taken_rows_first(keys);
        let keys = both.as_deref().unwrap_or(keys);
        if is_late {
            rarely(|| self.take_parent_locks_first(keys)).await?;
        }
        self.await_keys(keys, mode.queue_mode(), mode == LockMode::Write, wait).await?;
        self.in_slices(keys).for_each(|key| self.note_locked(key, mode, Standing::Lock));
        Ok(())
    }

    /// As [`Self::lock`], for keys on which nothing rests that the statement has done so far. Under READ COMMITTED a wait
    /// then only moves the snapshot.
    pub async fn lock_and_go_on(&self, keys: &[Key], mode: LockMode, wait: Wait) -> Result<()> {
        while self.isolation() == Isolation::ReadCommitted {
            match self.lock_apart(self.lock(keys, mode, wait)).await {
                Err(Error::Rerun) => {}
                locked => return locked,
            }
        }
        self.lock(keys, mode, wait).await
    }

    /// Queues for `keys` until they are granted, as [`Self::lock`] would. Until it locks them, which then costs nothing, it may give them back.
    pub async fn acquire_grants(&self, keys: &[Key], mode: LockMode, wait: Wait) -> Result<()> {
        let originals = self.state().staged.originals_of(keys);
        let keys = originals.as_deref().unwrap_or(keys);
        if originals.is_some() && self.locks_held() + keys.len() > MOST_LOCKS_OF_BULK_WORK {
            rarely(|| self.escalate(keys)).await?;
        }
        self.await_keys(keys, mode.queue_mode(), mode == LockMode::Write, wait).await
    }

    /// Gives back the lock grants at those of `keys` that it has not locked.
    pub fn give_back_grants(&self, keys: &[Key]) {
        let state = &mut *self.state();
        let originals = state.staged.originals_of(keys);
        self.leave_unwritten_among(state, originals.as_deref().unwrap_or(keys));
    }

    /// As [`Self::lock`], for rows that the statement wants under whatever keys they get.
    pub async fn lock_found(&self, keys: &[Key], mode: LockMode, wait: Wait) -> Result<()> {
        let found_at = {
            let state = self.state();
            state.snapshot().filter(|_| state.statements.has_met_move && wait != Wait::No)
        };
        let locked = self.lock(keys, mode, wait).await;
        if let (Err(Error::Rerun), Some(found_at)) = (&locked, found_at) {
            rarely(|| self.chase_rows(keys.to_vec(), found_at, mode, wait)).await?;
        }
        locked
    }

    /// Before a rerun: queues for the new keys of the rows that have moved since `found_at`, until they are held. A rival
    /// that keeps moving a row would have it again before the rerun had come that far.
    async fn chase_rows(
        &self,
        mut keys: Vec<Key>,
        mut found_at: Epoch,
        mode: LockMode,
        wait: Wait,
    ) -> Result<()> {
        while let Some(moved) = self.keys_after_moves(&keys, found_at).await? {
            (keys, found_at) = (moved, self.snapshot().await?);
            match self.await_keys(&keys, mode.queue_mode(), mode == LockMode::Write, wait).await {
                Err(Error::Rerun) => {}
                awaited => return awaited,
            }
        }
        Ok(())
    }

    /// As [`Self::lock`], where the lock grant only spares somebody a failure at commit. The commit does not ask whether it
    /// has lasted. To lock the same keys afterwards costs nothing.
    ///
    /// [`LockMode::Child`] shares the existence of these parents, and never has the statement run again.
    /// [`LockMode::ChildAtCommit`] only notes them. Either way they count as [a load's](loaded_parents).
    pub async fn hint(&self, keys: &[Key], mode: LockMode, wait: Wait) -> Result<()> {
        if matches!(mode, LockMode::Child | LockMode::ChildAtCommit) {
            return rarely(|| self.queue_for_existence(keys, mode, wait)).await;
        }
        // Its round trip would keep a whole group waiting.
        if matches!(mode, LockMode::Write | LockMode::WriteRest) && self.state().membership.is_follower() {
            return Ok(());
        }
        self.state().statements.has_lost_part |= mode == LockMode::WriteRest;
        let mode = if mode == LockMode::WriteRest { LockMode::Write } else { mode };
        match self.await_keys(keys, mode.queue_mode(), mode == LockMode::Write, wait).await {
            // The checker may be full of those who wait for the client's transaction that this one serves.
            Err(Error::Unavailable("a checker")) if self.state().is_internal => return Ok(()),
            awaited => awaited?,
        }
        self.in_slices(keys).for_each(|key| self.note_locked(key, mode, Standing::Hint));
        Ok(())
    }

    /// Gives back the [hints](Self::hint) that `work` takes, once it has succeeded. It must write nothing.
    pub async fn with_brief_hints<E>(
        &self,
        work: impl Future<Output = std::result::Result<(), E>>,
    ) -> std::result::Result<(), E> {
        let before = self.state().queue_entries.savepoint();
        work.await?;
        self.leave_queues_since(before);
        Ok(())
    }

    /// Returns once all the keys are held, at least provisionally.
    async fn await_keys(&self, keys: &[Key], mode: QueueMode, is_write: bool, wait: Wait) -> Result<()> {
        // To give up on a row is an answer, which a tentative snapshot may not give.
        if wait == Wait::Forever {
            self.working_snapshot().await?
        } else {
            self.snapshot().await?
        };
        if let Some(row) = self.hot_row(keys, mode, wait) {
            rarely(|| self.gather_at(row)).await?;
        }
        let generation = self.database.generation();
        self.state().require_whole_rows(keys)?;
        self.settle_intention_locks(|key| keys.contains(key));
        if self.state().statements.has_gone_back() {
            rarely(|| self.catch_up_with_inner_locks(keys)).await?;
        }
        if !self.state().queue_entries.tables.is_empty() {
            rarely(|| self.catch_up_with_tables(keys)).await?;
        }
        self.state().statements.note_wanted(keys);
        let mut last_awaited = None;
        while let Some(awaited) = self.lock_in_key_order(keys, mode, is_write, wait).await? {
            // It waits for that row alone, so a cycle that remains is the client's own.
            if self.backs_off(keys) {
                rarely(|| self.await_head_of_queue(&awaited, mode, wait)).await?;
                continue;
            }
            rarely(|| self.request_lock(&awaited, mode, wait)).await?;
            // To keep the row puts it out of order with others who lock these rows at once. But if it has lost the
            // same row before, a queue of rivals may be waiting to take it in turn, each to end in a deadlock.
            let is_in_vain = self.state().queue_entries.has_met_deadlock;
            if last_awaited.replace(awaited.clone()) != Some(awaited) && !is_in_vain {
                self.leave_unwritten_among(&mut self.state(), keys);
            }
        }
        if self.isolation() == Isolation::ReadCommitted && self.database.topology().generation != generation {
            // After a long wait, a new checker could not confirm writes that rest on the statement's snapshot.
            return Err(rarely(|| self.catch_up_with_sharers()).await);
        }
        self.lead_at(keys, mode);
        Ok(())
    }

    /// Returns the row that it was waiting for, if it had to give the others back.
    async fn lock_in_key_order(
        &self,
        statement: &[Key],
        mode: QueueMode,
        is_write: bool,
        wait: Wait,
    ) -> Result<Option<Key>> {
        loop {
            let times_given_way = self.state().queue_entries.times_given_way;
            let mut wanted = self.still_to_request(statement, mode, is_write);
            let gate = self.gate_of(statement);
            if let Some(gate) = gate {
                wanted.sort_by_key(|&key| key != gate);
            }
            let mut rest = &wanted[..];
            while !rest.is_empty() {
                let topology = self.database.assigned_topology().await?;
                let next = if Some(rest[0]) == gate { &rest[..1] } else { rest };
                let keys = by_partition(next, &topology).next().expect("some keys are left");
                let waited = self.request_lock_among(keys, statement, mode, wait).await;
                if let Err(Error::LockNotAvailable(_)) = waited {
                    self.state().note_lock_is_refused();
                }
                match waited? {
                    Waited::Granted(_) => rest = &rest[keys.len()..],
                    Waited::Divided => {}
                    Waited::GaveWay(awaited) => return Ok(Some(awaited)),
                    Waited::Changed(news) => {
                        self.state().statements.note_contested(statement);
                        rarely(|| self.prepare_rerun(keys, mode, news)).await?;
                        return Err(Error::Rerun);
                    }
                }
            }
            // Otherwise it may have given back some of the first keys while it waited for a later one.
            if self.state().queue_entries.times_given_way == times_given_way {
                return Ok(None);
            }
        }
    }

    /// Whether the transaction has locked `key` against all others, and its snapshot shows what earlier holders did.
    pub fn holds_exclusively(&self, key: &Key) -> bool {
        let state = &*self.state();
        let crate::state::State { queue_entries, statements, .. } = state;
        let is_from_later = statements.has_gone_back()
            && state.snapshot().is_some_and(|it| queue_entries.is_held_from_after(key, it));
        queue_entries.holds(key, QueueMode::Exclusive) && queue_entries.is_lock(key) && !is_from_later
    }

    /// Says that the client has asked for a lock for its own sake, and so may act on it outside the database.
    pub fn note_lock_is_asked_for(&self) {
        self.state().queue_entries.is_any_asked_for = true;
    }

    pub fn has_asked_for_locks(&self) -> bool {
        self.state().queue_entries.is_any_asked_for
    }

    /// Whether a lock request has been answered since the last call. That tells what others have done since the snapshot.
    pub fn take_news_of_locks(&self) -> bool {
        std::mem::take(&mut self.state().queue_entries.has_news)
    }

    /// Whether it holds any lock, as opposed to hints.
    pub fn has_locks(&self) -> bool {
        self.state().queue_entries.has_locks()
    }

    /// Whether it has locked `key` in any mode.
    pub fn has_locked(&self, key: &Key) -> bool {
        self.state().queue_entries.is_lock(key)
    }

    /// How many keys the transaction has locked.
    pub fn locks_held(&self) -> usize {
        self.observed_state().queue_entries.held()
    }

    /// How many of those are no user's rows: names, tables and advisory locks.
    pub fn system_locks_held(&self) -> usize {
        self.state().queue_entries.held_of_system()
    }

    /// Fails with [`Error::Rerun`] if a lock request that was sent ahead has brought newer rows than the statement has read.
    /// It has not wanted the old ones, and so has not looked at the reply.
    pub(crate) async fn follow_unread_news(&self) -> Result<()> {
        let unread = {
            let state = &mut *self.state();
            let snapshot = state.snapshot().filter(|_| state.can_refresh());
            snapshot.and_then(|snapshot| state.queue_entries.ahead.as_mut()?.take_news(snapshot))
        };
        let Some((keys, mode, news)) = unread else { return Ok(()) };
        self.prepare_rerun(&Vec::from_iter(&keys), mode, news).await?;
        Err(Error::Rerun)
    }

    /// Leaves the rows and the lock grant where the statement will look for them, so that as a rule it
    /// runs again without a round trip. Everyone behind it in the queue is spared that wait too.
    async fn prepare_rerun(&self, keys: &[&Key], mode: QueueMode, news: News) -> Result<()> {
        self.undo_statement();
        if self.state().predictor.has_checked_ahead() {
            // That check was of the old rows. The next run makes another, beside its lookups.
            self.abandon_early_checks(&mut self.state());
        }
        self.move_for_rerun(keys[0].clone(), news.epoch).await.inspect_err(|error| match error {
            Error::Conflict(key) if keys.contains(&key) => self.learn_from_loss(key),
            _ => {}
        })?;
        let mut state = self.state();
        // The snapshot may have gone further, to that of a routine's statement. The news says nothing of that epoch.
        if state.snapshot() != Some(news.epoch) {
            return Ok(());
        }
        news.rows.into_iter().for_each(|(key, row)| state.nearby.keep(key, row));
        let pending = news
            .lock_grant
            .map(|lease_id| PendingRequest::answered(Reply::Granted(lease_id)))
            .unwrap_or_default();
        state.queue_entries.ahead = Some(Ahead::new(keys, mode, pending, false));
        Ok(())
    }

    fn note_locked(&self, key: &Key, mode: LockMode, standing: Standing) {
        if standing == Standing::Lock {
            self.count_as_locker(key, mode.queue_mode());
        }
        self.state().queue_entries.raise(key, standing, mode.queue_mode());
        self.rely_on_table_over(key, standing);
        match mode {
            LockMode::Write if self.isolation() == Isolation::ReadCommitted => {
                self.state().queue_entries.note_row_to_write(key)
            }
            LockMode::Write | LockMode::WriteRest | LockMode::SharedWrite => {}
            LockMode::Update => self.state().writes.touch(key),
            LockMode::UpdateParent => {
                let state = &mut *self.state();
                state.writes.touch(key);
                state.schema.guards_all = true;
            }
            LockMode::Child | LockMode::ChildAtCommit | LockMode::Removal => {
                unreachable!("{key:?} is a row, and a child shares only its parent lock")
            }
            LockMode::Share => self.require_while_locked(key.clone(), marks::sharing_of(key)),
            LockMode::ShareAndMark => self.require_while_locked(key.clone(), Some(Sharing::Row)),
            LockMode::SharedUpdate => self.state().writes.touch_shared(key),
        }
    }
}

/// The first of some keys that are in order, in one group for each checker.
fn by_partition<'a>(keys: &'a [&'a Key], topology: &Topology) -> impl Iterator<Item = &'a [&'a Key]> {
    keys[..keys.len().min(MOST_KEYS_AT_ONCE)]
        .chunk_by(|first, next| topology.checkers.get(first).0.contains(next))
}
