//! Committing: attempts, one after another, until one is not void.
//!
//! An *attempt* collects a grant from each checker that owns one of the transaction's keys, appends the whole
//! write set to one journal, and learns its fate from the order of commits. [`machine`] decides what follows
//! an attempt that did not commit.

pub(crate) mod attempts;
mod early;
mod entry;
pub(crate) mod grants;
pub(crate) mod journals;
mod lanes;
pub(crate) mod machine;
pub(crate) mod outcome;
mod pending;
pub(crate) mod read_write_set;
mod room;
mod unacknowledged;
mod window;

use crate::admission::limiter::Permit;
use crate::commit::attempts::{Attempt, Fate, Void};
use crate::commit::machine::{Machine, Step, Validation};
use crate::state::State;
use crate::state::buffer::Write;
use crate::{Error, Expected, Isolation, Result, Transaction, Wait};
use futures_util::FutureExt;
use futures_util::future::{Either, select};
use governor::Pace;
use protocol::message::check::QueueMode;
use protocol::{Epoch, Key, Node, NodeId, Operation, TableId, rarely, timing};
use std::future::poll_fn;
use std::task::{self, Poll};

/// A serializable commit fails if the rows that it has read keep changing, however harmlessly.
const MOST_COMPARISONS: u32 = 4;
/// Storage may take seconds over a larger write set, so its commit returns only once that is done.
const SLOW_TO_APPLY_BYTES: usize = 16 << 20;

/// It outlasts a journal's election, and holds up a commit that has been cancelled for less than a second.
const VOID_KEPT_WITHIN: std::time::Duration = timing::FAILURE_TIMEOUT.saturating_mul(3);

/// Is ready once the client no longer wants a commit to go on.
pub type Stop<'a> = &'a dyn Fn(&mut task::Context) -> Poll<()>;

/// Only for work during which no attempt is under way.
async fn unless_stopped<T>(stop: Stop<'_>, work: impl Future<Output = Result<T>>) -> Result<T> {
    match select(poll_fn(stop), Box::pin(work)).await {
        Either::Left(_) => Err(Error::Interrupted),
        Either::Right((done, _)) => done,
    }
}

impl Error {
    pub(crate) fn changed(key: Key) -> Error {
        if key.table() == Some(TableId::SCHEMA) { Error::SchemaChanged } else { Error::Conflict(key) }
    }
}

impl Transaction {
    /// Returns the commit's epoch, or `None` if there was nothing to write. Drop the transaction
    /// afterwards, whatever the result.
    pub async fn commit(&self) -> Result<Option<Epoch>> {
        self.commit_unless(&mut None, &|_| Poll::Pending, Wait::Forever).await
    }

    /// As [`Self::commit`]. Between attempts nothing is in doubt, so there it heeds `stop`, and `wait` for each lock.
    ///
    /// `lock_holder` is an internal transaction whose locks are to outlast the attempts. A row's holder may be
    /// waiting for those, so it is dropped before any wait for a row. The commit is then [`Error::Interrupted`]
    /// once it has the row, and may be made again.
    pub async fn commit_unless(
        &self,
        lock_holder: &mut Option<Transaction>,
        stop: Stop<'_>,
        wait: Wait,
    ) -> Result<Option<Epoch>> {
        self.review_early_locks();
        if self.state().membership.has_role() && lock_holder.is_none() {
            return rarely(|| self.commit_in_group(stop, wait)).await;
        }
        self.grouping().leave()?;
        self.commit_alone(lock_holder, stop, wait).await
    }

    pub(crate) async fn commit_alone(
        &self,
        lock_holder: &mut Option<Transaction>,
        stop: Stop<'_>,
        wait: Wait,
    ) -> Result<Option<Epoch>> {
        let mut voided_by = None;
        let mut result = self.make_attempts(lock_holder, stop, wait, &mut voided_by).await;
        if let (Err(error), Some(epoch)) = (&mut result, voided_by)
            && *error != Error::OutcomeUnknown
            && !rarely(|| self.makes_void_final(epoch)).await
        {
            *error = Error::OutcomeUnknown;
        }
        let epoch = result.inspect_err(|error| {
            // Its caller may go on to stage the rows, in commits that need lanes of their own.
            self.leave_lanes(&self.lanes());
            match error {
                Error::Conflict(key) if self.state().writes.get(key).is_some() => self.learn_from_loss(key),
                Error::Conflict(key) => self.note_loss_to_parents_holder(key),
                _ => {}
            }
        })?;
        if let Some(epoch) = epoch.filter(|_| self.state().writes.bytes() > SLOW_TO_APPLY_BYTES) {
            // It has committed, whatever becomes of this.
            _ = unless_stopped(stop, rarely(|| self.await_storage(epoch))).await;
        } else if let Some((epoch, key)) = epoch.zip(self.key_of_long_row()) {
            _ = unless_stopped(stop, rarely(|| self.await_long_row(epoch, key))).await;
        }
        Ok(epoch)
    }

    /// A start of the whole cluster could recover an entry that the cut of `epoch` has made void, unless a journal has that
    /// cut. So no client is told of a failure before then. A retry need not wait, since its own entry names the cut.
    async fn makes_void_final(&self, epoch: Epoch) -> bool {
        let distance = self.database.topology().distance.min(timing::STEP_TIMEOUT);
        self.database.keep_cut_within(epoch, VOID_KEPT_WITHIN + 4 * distance).await.is_ok()
    }

    fn key_of_long_row(&self) -> Option<Key> {
        let piece_bytes = self.database.config().row_piece_bytes;
        if self.state().writes.bytes() <= piece_bytes {
            return None;
        }
        let is_long =
            |write: &Write| matches!(write, Write::Put(row) if Operation::is_outlined(row, piece_bytes));
        self.go_through(|state, pace| {
            pace.over(state.writes.iter()).find(|(_, write)| is_long(write)).map(|(key, _)| key.clone())
        })
    }

    /// Waits, no longer than a read may, until a replica has fetched the row. No stream waits for that, so nothing else
    /// keeps its writer to the pace of storage.
    async fn await_long_row(&self, epoch: Epoch, key: Key) -> Result<()> {
        self.database.begin_reading_at(epoch).size_bytes(vec![protocol::KeyRange::only(key)]).await.map(drop)
    }

    /// Waits until a replica of each bucket that was written has applied `epoch`. Otherwise the client's next read would
    /// wait for that, and a read may wait only two seconds.
    async fn await_storage(&self, epoch: Epoch) -> Result<()> {
        let samples =
            Vec::from_iter(self.state().writes.first_of_each_bucket().cloned().map(protocol::KeyRange::only));
        let reader = self.database.begin_reading_at(epoch);
        let tries = self.state().writes.bytes() / SLOW_TO_APPLY_BYTES;
        for _ in 0..tries {
            reader.read_patiently();
            if !matches!(reader.size_bytes(samples.clone()).await, Err(Error::Unavailable(_))) {
                break;
            }
            reader.end_statement();
        }
        Ok(())
    }

    async fn make_attempts(
        &self,
        lock_holder: &mut Option<Transaction>,
        stop: Stop<'_>,
        wait: Wait,
        voided_by: &mut Option<Epoch>,
    ) -> Result<Option<Epoch>> {
        self.state().check_may_go_on()?;
        self.state().forget_searches();
        self.unpark_permit(&mut self.state());
        self.state().counted.clear();
        if self.should_renew_snapshot() {
            rarely(|| self.renew_snapshot()).await?;
        }
        if self.state().schema.announces {
            self.touch_announcement();
        }
        if self.state().changes_anything() {
            self.touch_unwritten_rows().await;
            self.state().forget_locks_of_own_parents();
            if self.state().relies_on_turns() {
                rarely(|| self.touch_turns()).await?;
            }
        }
        self.check_size()?;
        self.record_outcome();
        self.account_for_intention_locks();
        self.use_up_turns();
        if !self.state().changes_anything() {
            if self.state().queue_entries.has_locks() {
                rarely(|| self.confirm_locks_without_writes()).await?;
            }
            return Ok(None);
        }
        self.snapshot().await?;
        if self.state().statements.has_moved_on() {
            // The check travels beside the confirmation.
            self.check_ahead(&Expected::default());
            rarely(|| self.confirm_earlier_statements()).await?;
        }
        let config = self.database.config();
        let knows_all_reads = self.state().reads.is_complete();
        if self.state().isolation == Isolation::Serializable && !knows_all_reads {
            return Err(Error::TooLarge("reads too many separate rows to be serializable"));
        }
        self.learn(&mut self.state(), true);
        let count = |(key, _): (&Key, &Write)| _ = self.database.cache(|cache| cache.count_write(key));
        self.in_turns(|state, pace| pace.over(state.writes.iter()).for_each(count)).await;
        let mut machine = Machine::new(self.state().validation(), knows_all_reads, config);
        if self.isolation() == Isolation::Serializable && !self.has_changed_schema() {
            machine.comparisons = MOST_COMPARISONS;
        }
        let (lanes, mut give_up, mut hurry_until) = (self.lanes(), None, None);
        if !lanes.is_empty() || governor::is_long() {
            rarely(|| unless_stopped(stop, self.pay_for_commit().map(Ok))).await?;
        }
        loop {
            let permit = match self.checker_to_wait_for().filter(|_| lanes.is_empty()) {
                Some(checker) => rarely(|| unless_stopped(stop, self.await_permit_of(checker))).await?,
                None => None,
            };
            self.database.ensure_unsealed()?;
            if !self.state().loaded_parents.is_empty() {
                self.state().touch_guards_of_unheld_parents();
            }
            self.ensure_room()?;
            self.check_rows_of_deltas().await?;
            if !lanes.is_empty() {
                let waited = rarely(|| unless_stopped(stop, self.enter_lanes(&lanes))).await?;
                [&mut give_up, &mut hurry_until]
                    .into_iter()
                    .flatten()
                    .for_each(|time: &mut protocol::Time| *time = *time + waited);
            }
            let may_hurry = hurry_until.is_none_or(|time| self.database.now() < time);
            let fate = self.attempt_in_lanes(&lanes, &machine, may_hurry, permit).await?;
            let Void { was_cut_short, rests_on } =
                if let Fate::Void(void) = fate { void } else { Void::default() };
            *voided_by = rests_on.max(*voided_by);
            let step = machine.step(fate, &self.state().writes);
            let has_dropped_holder =
                lock_holder.take_if(|_| matches!(step, Step::Rebase(_) | Step::Queue(_))).is_some();
            match step {
                Step::Finish(result) => return result.map(Some),
                Step::Attempt => unless_stopped(stop, async { Ok(()) }).await?,
                Step::Pause(duration) => unless_stopped(stop, self.database.sleep(duration).map(Ok)).await?,
                Step::Rebase(key) => rarely(|| unless_stopped(stop, self.rebase_on(key, wait))).await?,
                Step::Compare(key) => {
                    let passed =
                        rarely(|| unless_stopped(stop, self.pass_harmless_change(key.clone()))).await;
                    passed.inspect_err(|_| self.note_loss_to_parents_holder(&key))?
                }
                Step::ConfirmLocks => rarely(|| self.confirm_locks_and_loaded_parents()).await?,
                Step::Reread => {
                    if give_up.is_some_and(|time| self.database.now() >= time) {
                        return Err(machine.obstacle);
                    }
                    rarely(|| self.reread_at_new_snapshot()).await?;
                    // A million rows take longer than the commit's timeout, and that work is owed an attempt.
                    give_up.get_or_insert(self.database.now() + config.commit_timeout);
                    continue;
                }
                Step::Queue(key) => {
                    rarely(|| {
                        unless_stopped(stop, self.queue_for(key, machine.validation.covers_reads(), wait))
                    })
                    .await?;
                    // A lock may be any time in coming.
                    (give_up, hurry_until) = (None, None);
                }
            }
            if has_dropped_holder {
                return Err(Error::Interrupted);
            }
            let now = self.database.now();
            hurry_until.get_or_insert(now + config.commit_timeout / 2);
            if was_cut_short {
                // It might have committed in its full time, so our hurry must not use up the commit's timeout.
                give_up = None;
            } else if now >= *give_up.get_or_insert(now + config.commit_timeout) {
                return Err(machine.obstacle);
            }
        }
    }

    async fn attempt(
        &self,
        validated: bool,
        voids: u32,
        may_hurry: bool,
        permit: Option<Permit>,
    ) -> Result<Fate> {
        let topology = self.database.assigned_topology().await?;
        if self.state().last_generation.is_some_and(|last| last < topology.generation) {
            return Err(Error::Conflict(Key::default()));
        }
        self.require_membership(&topology)?;
        self.check_public_id(&topology)?;
        self.check_locks_are_known()?;
        self.state().writes.change_list.check_slot_scopes(&topology)?;
        let id = self.state().early_attempt.unwrap_or_else(|| self.database.attempt_id());
        let (config, expected) = (self.database.config(), Expected::default());
        let prepare = |state: &State, pace: &Pace| {
            let mut read_write_sets =
                state.read_write_sets_with(&expected, &topology, validated, config, pace);
            self.database.filtered_tables(|it| it.show_images(state, &expected, &mut read_write_sets));
            let holdings = state.holdings(&topology, pace);
            let change_list = state.change_list(id, &topology, self.database.now(), config.row_piece_bytes);
            let changes = state.changes(
                id,
                &read_write_sets,
                &holdings,
                (self.database.receipt_key(), &change_list),
                config.row_piece_bytes,
                pace,
            );
            (read_write_sets, holdings, changes)
        };
        let (mut read_write_sets, holdings, changes) = self.in_turns(prepare).await;
        if changes.as_bytes().len() > protocol::codec::MAX_WRITE_SET_BYTES {
            // The marks of its shared locks are no part of the write set.
            return Err(Error::TOO_MANY_WRITES);
        }
        let (fate, asked, transaction) = {
            let mut state = self.state();
            state.early_attempt = None;
            state.ask_lock_checkers(&holdings, &topology, &mut read_write_sets);
            state.queue_entries.set_committing(true);
            let asked: Vec<NodeId> = read_write_sets.keys().copied().collect();
            let (transaction, generation) = (state.id, topology.generation);
            (
                self.database.attempt(Attempt {
                    id,
                    transaction,
                    generation,
                    read_write_sets,
                    lease_ids: holdings.iter().map(|it| (it.checker, it.lease_id)).collect(),
                    changes,
                    voids,
                    may_hurry,
                    permit,
                    is_urgent: state.is_internal || state.queue_entries.holds_contested_row,
                    trace: state.trace.clone(),
                }),
                asked,
                transaction,
            )
        };
        let fate = fate.await;
        self.state().queue_entries.set_committing(matches!(fate, Fate::Committed(_) | Fate::Unknown));
        if let Fate::Committed(epoch) = fate {
            self.state().queue_entries.committed = Some(epoch);
            // These see the commit in their streams, and free its locks unasked, unless those have moved.
            let have_moved = self.database.checkers(|checkers| checkers.have_locks_moved(transaction));
            let knows = |checker| !have_moved && asked.contains(&checker);
            self.database.checkers(|checkers| checkers.end_lease(transaction, knows));
            if have_moved {
                rarely(|| self.database.await_releases(timing::FAILURE_TIMEOUT)).await;
            }
        }
        Ok(fate)
    }

    /// Moves the snapshot past the replacement of a row. A position in its queue keeps it from being replaced again.
    async fn rebase_on(&self, key: Key, wait: Wait) -> Result<()> {
        self.note_delta_met_lock(&key);
        let changed = self.queue_for_key(&key, QueueMode::Add, wait).await?;
        let epoch = changed.ok_or(Error::Conflict(key.clone()))?.epoch;
        self.refresh(key, epoch).await
    }

    /// Waits behind those who have queued for a key that this transaction writes without a lock.
    async fn queue_for(&self, key: Key, validated: bool, wait: Wait) -> Result<()> {
        if key.table() == Some(TableId::SCHEMA) && self.state().writes.get(&key).is_none() {
            // Somebody has a turn at the table, which is no lock, and soon lapses.
            return self.queue_for_key(&key, QueueMode::Share, Wait::Forever).await.map(drop);
        }
        if key.is_parent_lock() && self.state().reads.widen_searches_for_children(&key) {
            // A parent's removal waits for no open child.
            return Ok(());
        }
        if key.is_parent_lock() && self.state().writes.get(&key).is_none() {
            // The next attempt finds out whether the holder has committed anything.
            return self.queue_for_key(&key, QueueMode::Add, wait).await.map(drop);
        }
        // Those who wait behind its hint must not pass it now.
        let has_turn = self.state().queue_entries.holds(&key, QueueMode::Hint);
        let adds = !has_turn
            && self.state().writes.get(&key).is_some_and(|write| !write.access(validated).exclusive);
        let mode = if adds { QueueMode::Add } else { QueueMode::Exclusive };
        if adds {
            self.note_delta_met_lock(&key);
        }
        // It was granted the lock and has lost it, and the rival may be waiting for its other rows. To queue again
        // would make a deadlock that is no fault of either.
        if self.state().queue_entries.holds(&key, mode) {
            return Err(Error::Conflict(key));
        }
        // If the row changed, the next attempt finds out whether that matters.
        if let Some(lease_id) = self.queue_for_key(&key, mode, wait).await?.and_then(|news| news.lock_grant) {
            self.state().hold(&key, mode, lease_id);
        }
        Ok(())
    }
}

impl Transaction {
    /// Whether its commit will have anything to write.
    pub fn changes_anything(&self) -> bool {
        self.state().changes_anything()
    }
}

impl State {
    pub(crate) fn changes_anything(&self) -> bool {
        self.writes.changes_anything() || !self.loaded.is_empty()
    }

    /// What a first attempt would ask for, were it made now.
    pub(crate) fn validation(&self) -> Validation {
        Validation::first(self.isolation, self.reads.is_complete() && self.writes.has_deltas())
    }
}
