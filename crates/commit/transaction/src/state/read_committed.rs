//! READ COMMITTED: a snapshot for each statement.
//!
//! The snapshot moves on without asking anybody, and plain reads are [left behind](super::left_behind). What cannot be is a
//! write, a required read, or a row that was locked to be written. Each keeps a *base*, the snapshot of that moment.
//! A routine may move the snapshot between a row's lock and its write, so the lock needs its own. Before the commit,
//! checkers confirm that each is unchanged from its base to the last snapshot. From there on the transaction is
//! like any other, so neither checkers nor attempts know of this level.
//!
//! Invariant: a transaction commits only if nothing that it wrote or required has changed since the snapshot of
//! the statement that did so. Its locks make that all but certain, and the confirmation makes it certain.

use crate::commit::outcome;
use crate::locks::Skipping;
use crate::locks::queue_entries::MOST_KEYS_AT_ONCE;
use crate::state::buffer::Read;
use crate::state::departures::LogExcerpt;
use crate::state::found_rows::{FirstRun, FoundRows};
use crate::state::snapshot::Grounds;
use crate::state::{Savepoint, State};
use crate::stream::Stream;
use crate::{Error, Isolation, Result, Transaction};
use futures_util::future::try_join;
use governor::Pace;
use protocol::message::check::{Access, QueueMode, ReadWriteSet};
use protocol::row::Columns;
use protocol::{Epoch, Key, NodeId, Seldom, Topology, limits};
use std::collections::BTreeSet;
use std::time::Duration;

/// Bounds the questions that one transaction has at a checker.
pub(super) const ASKED_AT_ONCE: usize = limits::SHORT_QUEUE;

/// Each write puts off the next confirmation by this much, so that a long transaction spends a small and constant
/// share of its time on them.
const DELAY_FOR_EACH_WRITE: Duration = Duration::from_micros(50);

/// A statement that finds new rows to lock at each fresh snapshot would otherwise never end.
const MOST_CATCH_UPS: u32 = 16;

/// Bounds the rows that a write holds for comparison, beside those that it has found.
const REREAD_AT_ONCE: usize = 256;

/// What a transaction's earlier statements have left to be confirmed.
#[derive(Default)]
pub(crate) struct Statements {
    /// Oldest first. Whatever comes after the last is based on the present snapshot.
    bases: Vec<Base>,
    /// Since when nobody must have recorded an outcome under the transaction's public id.
    outcome_base: Option<Epoch>,
    /// The mark of the locks that were held before the present snapshot was asked for.
    pub(super) locks_before_snapshot: u64,
    /// The snapshot from which the transaction has [gone back](super::nesting) to its present one.
    pub(super) newest: Option<Epoch>,
    has_moved_on: bool,
    /// The snapshot has passed another's change of schema, and no checker has said that the transaction's own fit it.
    pub(super) has_passed_unjudged_schema: bool,
    /// The snapshot up to which checkers were last asked to confirm all. It only says when to ask again.
    last_confirmed: Option<Epoch>,
    pub(super) found: Option<Box<FoundRows>>,
    pub(super) first_run: Option<FirstRun>,
    /// What the running statement has read of storage's change log.
    pub(super) log_excerpts: Seldom<Vec<LogExcerpt>>,
    /// A row that the running statement had found has been given another key.
    pub(crate) has_met_move: bool,
    /// A few rows that the running statement wanted together, when one of them changed.
    contested: Seldom<Vec<Key>>,
    /// It can get only some of the rows that it wants, and so [queues last](protocol::message::check::Precedence::Last).
    pub(crate) has_lost_part: bool,
    /// See [`Transaction::note_awaited`].
    awaited: Seldom<BTreeSet<Key>>,
    /// See [`Transaction::pass_others_with_deltas`].
    pub(super) deltas_found_at: Option<Epoch>,
    /// How often the running statement has been started again by [`Transaction::catch_up_with_sharers_of_rows`].
    catch_ups: u32,
    /// See [`Transaction::start_afresh_if_held`].
    pub(super) fresh_starts: u32,
    /// See [`Transaction::reruns`].
    pub(super) reruns: u32,
    /// How often writes or reads have been undone, after which a mark may stand for others than it did.
    undos: u64,
}

/// All that a transaction had done at some moment, and an epoch to which checkers are to confirm it.
pub(super) struct Confirmation {
    base: Base,
    has_outcome: bool,
    undos: u64,
}

/// The snapshot on which some writes and required reads rest: those after the previous base's, up to these marks.
#[derive(Clone, Copy, Debug, Default)]
struct Base {
    snapshot: Epoch,
    writes: usize,
    reads: usize,
    reliances: usize,
}

impl Statements {
    /// Whether the transaction has ever left a snapshot on which something of it was based.
    pub fn has_moved_on(&self) -> bool {
        self.has_moved_on
    }

    /// Whether all that it has done rests on the present snapshot.
    pub(super) fn are_all_confirmed(&self) -> bool {
        self.bases.is_empty()
    }

    pub fn has_gone_back(&self) -> bool {
        self.newest.is_some()
    }

    /// To be called as marks change their meaning. All that was done must have been confirmed up to `snapshot`.
    pub(super) fn forget_marks(&mut self, snapshot: Option<Epoch>) {
        let unconfirmed = self.bases.iter().find(|base| Some(base.snapshot) < snapshot);
        assert!(unconfirmed.is_none(), "{unconfirmed:?} has not been confirmed up to {snapshot:?}");
        self.bases.clear();
        self.undos += 1;
    }

    pub(super) fn begin(&mut self) {
        (self.catch_ups, self.reruns, self.found, self.first_run) = (0, 0, None, None);
        (self.has_met_move, self.fresh_starts) = (false, 0);
        (self.awaited, self.log_excerpts, self.contested, self.has_lost_part) = Default::default();
    }

    pub(crate) fn note_contested(&mut self, rows: &[Key]) {
        if (2..=limits::SHORT_LIST).contains(&rows.len()) {
            *self.contested = rows.to_vec();
        }
    }

    pub(crate) fn note_wanted(&mut self, rows: &[Key]) {
        self.has_lost_part |= (1..self.contested.len()).contains(&rows.len())
            && rows.iter().all(|row| self.contested.contains(row));
    }

    /// All that was done at earlier snapshots is known to be unchanged at the present one.
    pub(super) fn forget_bases(&mut self) {
        self.bases.clear();
        (self.outcome_base, self.has_passed_unjudged_schema) = (None, false);
        // A confirmation that is under way in the background would bring back an older base.
        self.undos += 1;
    }

    pub(super) fn undo_to(&mut self, savepoint: Savepoint) {
        self.undos += 1;
        let is_kept = |base: &Base| {
            base.writes <= savepoint.writes
                && base.reads <= savepoint.reads
                && base.reliances <= savepoint.locks.reliances
        };
        self.bases.truncate(self.bases.partition_point(is_kept) + 1);
        if let Some(last) = self.bases.last_mut() {
            last.writes = last.writes.min(savepoint.writes);
            last.reads = last.reads.min(savepoint.reads);
            last.reliances = last.reliances.min(savepoint.locks.reliances);
        }
    }
}

impl State {
    /// Moves the snapshot, and leaves all that has been done so far based on the old one.
    pub(crate) fn leave_snapshot_for(&mut self, to: Epoch) {
        let from = self.base_on_snapshot();
        let statements = &mut self.statements;
        let to = statements.newest.take().map_or(to, |newest| newest.max(to));
        statements.has_moved_on |= !statements.bases.is_empty() || statements.outcome_base.is_some();
        // News from a checker may have taken the snapshot further than the sequencer now vouches for.
        self.move_snapshot(to.max(from), Grounds::Based);
    }

    fn base_at(&self, snapshot: Epoch) -> Base {
        let reliances = self.queue_entries.savepoint().reliances;
        Base { snapshot, writes: self.writes.mark(), reads: self.reads.mark(), reliances }
    }

    /// Gives all that has no base yet the present snapshot, and returns that.
    fn base_on_snapshot(&mut self) -> Epoch {
        let from = self.snapshot().expect("only a snapshot that has been taken is a base");
        let base = self.base_at(from);
        let statements = &mut self.statements;
        let last = statements.bases.last().copied().unwrap_or_default();
        assert!(
            last.writes <= base.writes && last.reads <= base.reads && last.reliances <= base.reliances,
            "{last:?} has outlived part of its statement, which has been undone to {base:?}"
        );
        let has_locked = self.queue_entries.rows_to_write(last.reliances..base.reliances).next().is_some();
        if base.writes > last.writes || base.reads > last.reads || has_locked {
            statements.bases.push(base);
        }
        statements.outcome_base = statements.outcome_base.or(self.public_id.map(|_| from));
        from
    }

    /// Adds required `reads` that were made at `snapshot`.
    pub(super) fn require_since(&mut self, snapshot: Epoch, reads: impl Iterator<Item = Read>) {
        self.base_on_snapshot();
        reads.for_each(|read| self.reads.push(read));
        self.statements.bases.push(self.base_at(snapshot));
        self.statements.has_moved_on = true;
    }

    /// Returns what [`Self::earlier_read_write_sets`] will now cover, which is to be confirmed to `to` or later.
    pub(super) fn begin_confirmation(&mut self, to: Epoch) -> (Confirmation, Epoch) {
        let snapshot = self.base_on_snapshot();
        let to = self.statements.bases.iter().fold(to.max(snapshot), |to, base| to.max(base.snapshot));
        let base = self.base_at(to);
        (Confirmation { base, has_outcome: self.public_id.is_some(), undos: self.statements.undos }, to)
    }

    /// Gives what was confirmed its new base, which may be later than the snapshot.
    pub(super) fn end_confirmation(&mut self, Confirmation { base, has_outcome, undos }: Confirmation) {
        let statements = &mut self.statements;
        if undos == statements.undos {
            statements.bases.retain(|later| {
                later.writes > base.writes || later.reads > base.reads || later.reliances > base.reliances
            });
            statements.bases.insert(0, base);
            statements.outcome_base = statements.outcome_base.max(has_outcome.then_some(base.snapshot));
        }
    }

    /// The epoch on which the transaction's first writes rest.
    pub(super) fn first_base(&self) -> Option<Epoch> {
        self.statements.bases.first().map(|base| base.snapshot).or(self.snapshot())
    }

    /// One for each base and checker.
    pub(super) fn earlier_read_write_sets(
        &self,
        topology: &Topology,
        pace: &Pace,
    ) -> Vec<(NodeId, ReadWriteSet)> {
        let (mut read_write_sets, mut previous) = (Vec::new(), Base::default());
        for &base in &self.statements.bases {
            let locked = self.queue_entries.rows_to_write(previous.reliances..base.reliances);
            let locked = locked.map(|key| (key.clone(), Access::reading(Columns::ALL)));
            let keys = self.writes.accesses_between(previous.writes..base.writes).chain(locked);
            let keys = pace.over(keys).collect();
            let reads = &self.reads.as_slice()[previous.reads..base.reads];
            read_write_sets.extend(self.read_write_sets_since_at(base.snapshot, keys, reads, topology, pace));
            previous = base;
        }
        if let (Some(id), Some(base)) = (self.public_id, self.statements.outcome_base) {
            let keys = vec![(outcome::key_of(id), Access::reading(Columns::ALL))];
            read_write_sets.extend(self.read_write_sets_since(base, keys, &[], topology));
        }
        read_write_sets
    }

    /// For `SKIP LOCKED` in a statement that has been started again to [catch up](Transaction::catch_up_with_sharers_of_rows):
    /// the indexes of `want` rows that it holds already, or none. To prefer rows that have come free since would
    /// mean catching up again, and in a busy queue without end.
    pub(crate) fn taken_in_earlier_run(
        &self,
        rows: &[impl AsRef<[Key]>],
        want: usize,
        mode: QueueMode,
    ) -> Vec<usize> {
        if self.statements.catch_ups == 0 {
            return Vec::new();
        }
        let is_held = |key| self.queue_entries.holds(key, mode) && self.queue_entries.is_of_statement(key);
        let held: Vec<usize> =
            (0..rows.len()).filter(|&index| rows[index].as_ref().iter().all(is_held)).take(want).collect();
        if held.len() == want { held } else { Vec::new() }
    }

    /// Checkers forget, and a new one knows only the last second. So bases must not grow old.
    pub(super) fn has_old_base(&self, present: Epoch, limit: Duration) -> bool {
        let limit = limit + DELAY_FOR_EACH_WRITE * self.writes.iter().len().try_into().unwrap_or(u32::MAX);
        let oldest = self.statements.bases.iter().map(|base| base.snapshot).min().or(self.snapshot());
        // A loop goes back to its old snapshot for each lock. To confirm all after each would take quadratic time.
        oldest.max(self.statements.last_confirmed).is_some_and(|oldest| present.since(oldest) > limit)
    }
}

impl Transaction {
    /// Under READ COMMITTED, between two statements: takes a snapshot that is no older than any commit
    /// acknowledged before now. [`Self::advance_schema`] then tells whether the catalog has changed.
    pub async fn renew_snapshot(&self) -> Result<()> {
        assert_eq!(self.isolation(), Isolation::ReadCommitted, "only this level forgets its reads");
        self.state().leave_definitions_behind();
        self.take_snapshot_for_statement().await
    }

    /// For a transaction at any level that has locked tables and read nothing: it has yet to see its snapshot. One that
    /// it has imported stays.
    pub async fn renew_first_snapshot(&self) -> Result<()> {
        if self.state().pinned {
            return Ok(());
        }
        let locks = self.state().queue_entries.mark();
        let (fresh, _) = self.database.fresh_epoch(Duration::ZERO).await?;
        self.check_guards(self.snapshot().await?, fresh)?;
        let state = &mut *self.state();
        state.leave_snapshot_for(fresh);
        (state.statements.locks_before_snapshot, state.skipping) = (locks, Skipping::Fresh);
        Ok(())
    }

    /// An epoch that covers every commit acknowledged before now. The snapshot stays as it is.
    pub async fn present(&self) -> Result<Epoch> {
        Ok(self.database.fresh_epoch(Duration::ZERO).await?.0)
    }

    /// Lets the later runs of the statement know that it has waited for `key`.
    pub fn note_awaited(&self, key: &Key) {
        self.state().statements.awaited.insert(key.clone());
    }

    /// Whether the statement has [waited](Self::note_awaited) for `key`, and has yet to lock it.
    pub fn is_awaited(&self, key: &Key) -> bool {
        let state = self.state();
        state.statements.awaited.contains(key) && !state.queue_entries.is_lock(key)
    }

    /// A fresh one, under the same catalog.
    pub async fn take_snapshot_for_statement(&self) -> Result<()> {
        self.take_fresh_snapshot().await?;
        self.state().go_on_to_newest_snapshot();
        let snapshot = self.working_snapshot().await?;
        if self.state().has_old_base(snapshot, self.database.config().confirm_statements_after) {
            let is_large = self.written_bytes() > self.database.config().large_commit_bytes;
            match self.confirm_earlier_statements().await {
                // The bases stay. The commit of such work may [do without](super::vouching) the checkers' past.
                Err(Error::SnapshotTooOld)
                    if is_large || self.has_changed_schema() || !self.changes_anything() =>
                {
                    self.state().statements.last_confirmed = Some(snapshot);
                }
                confirmed => confirmed?,
            }
        }
        Ok(())
    }

    /// Whether any of these keys has been locked since the snapshot was taken. Those who shared such a lock may
    /// have committed meanwhile, and the lock does not tell of it, since they left the key alone.
    pub fn may_have_missed_sharers(&self, keys: &[Key]) -> bool {
        let state = self.state();
        keys.iter()
            .any(|key| state.queue_entries.is_granted_since(key, state.statements.locks_before_snapshot))
    }

    /// Under READ COMMITTED, for a statement that has found all of its rows: what it reads from here on shows the
    /// commits of [those sharers](Self::may_have_missed_sharers). PostgreSQL checks foreign keys in the same way.
    pub async fn look_past_sharers(&self) -> Result<()> {
        assert_eq!(self.isolation(), Isolation::ReadCommitted, "only this level has several snapshots");
        self.take_fresh_snapshot().await
    }

    /// As [`Self::catch_up_with_sharers`], for a statement that may lock other rows each time that it runs.
    pub async fn catch_up_with_sharers_of_rows(&self) -> Result<()> {
        self.state().statements.catch_ups += 1;
        if self.state().statements.catch_ups <= MOST_CATCH_UPS {
            return Err(self.catch_up_with_sharers().await);
        }
        match self.isolation() {
            Isolation::ReadCommitted => Err(Error::Conflict(Key::default())),
            // These levels promise one snapshot and no more. The commit finds out whether a sharer has added a child.
            Isolation::Snapshot | Isolation::Serializable => Ok(()),
        }
    }

    /// Under READ COMMITTED: the present, if the snapshot is so old that checkers may have forgotten what came after it.
    pub fn present_if_snapshot_is_old(&self) -> Option<Epoch> {
        let snapshot = self.state().snapshot();
        let snapshot = snapshot.filter(|_| self.isolation() == Isolation::ReadCommitted)?;
        let present = self.database.stream(Stream::newest_epoch)?.max(snapshot);
        (present.since(snapshot) > self.database.config().confirm_statements_after).then_some(present)
    }

    /// For `keys` that have just been locked at [such a snapshot](Self::present_if_snapshot_is_old). A checker also grants
    /// a key whose change it has forgotten, so this fails with [`Error::Rerun`], at a fresh snapshot, unless it remembers.
    pub async fn catch_up_if_forgotten(&self, keys: &[Key], present: Epoch) -> Result<()> {
        if self.is_grant_in_doubt(keys, present).await? {
            return Err(self.catch_up_with_present().await);
        }
        Ok(())
    }

    /// The same for a write, which may be too large to run again in vain. Where a checker has forgotten, storage compares
    /// the rows. So it runs again only if one has changed, as it would have had the checker remembered.
    pub async fn catch_up_if_stale(&self, keys: &[Key], present: Epoch) -> Result<()> {
        for keys in keys.chunks(MOST_KEYS_AT_ONCE) {
            // Staged rows reach storage after the snapshot, and nobody else can change them.
            let keys = Vec::from_iter(keys.iter().filter(|key| !self.state().staged.contains(key)).cloned());
            if self.is_grant_in_doubt(&keys, present).await? && self.differ_in_storage(&keys).await? {
                return Err(self.catch_up_with_present().await);
            }
        }
        Ok(())
    }

    /// Whether any of `keys` may have been granted although it had changed since the snapshot.
    async fn is_grant_in_doubt(&self, keys: &[Key], present: Epoch) -> Result<bool> {
        let (snapshot, access) = (self.snapshot().await?, Access::reading(Columns::ALL));
        // A later run that holds them all already need not ask, so a slow statement comes to an end.
        let is_first_run = self.state().statements.catch_ups == 0;
        Ok((is_first_run || self.may_have_missed_sharers(keys))
            && self.may_have_conflicted(keys, access, snapshot, present).await?)
    }

    /// Whether what is stored at any of `keys` is now other than at the snapshot.
    async fn differ_in_storage(&self, keys: &[Key]) -> Result<bool> {
        let (snapshot, now) = (self.snapshot().await?, self.present().await?);
        let [before, after] =
            [snapshot, now.max(snapshot)].map(|epoch| self.database.begin_reading_at(epoch));
        before.expect_writes();
        after.expect_writes();
        for keys in keys.chunks(REREAD_AT_ONCE) {
            let (old, new) = try_join(before.get(keys, Columns::ALL), after.get(keys, Columns::ALL)).await?;
            if old != new {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns [`Error::Rerun`], having moved to a fresh snapshot.
    pub async fn catch_up_with_present(&self) -> Error {
        let catch_ups = self.state().statements.catch_ups;
        self.state().statements.catch_ups = catch_ups.max(1);
        self.catch_up_with_sharers().await
    }

    /// Returns [`Error::Rerun`], having moved to a snapshot that [misses no sharer](Self::may_have_missed_sharers).
    pub async fn catch_up_with_sharers(&self) -> Error {
        let rerun = self.restart_statement();
        match self.take_fresh_snapshot().await {
            // At a stronger level, what the transaction has seen may keep the snapshot where it is.
            Err(Error::Conflict(_) | Error::SnapshotTooOld)
                if self.isolation() != Isolation::ReadCommitted =>
            {
                rerun
            }
            taken => taken.err().unwrap_or(rerun),
        }
    }

    /// Moves the snapshot to `to`, by when `key` had changed. The statement must have been undone.
    pub(crate) async fn move_for_rerun(&self, key: Key, to: Epoch) -> Result<()> {
        if self.isolation() != Isolation::ReadCommitted {
            return self.refresh(key, to).await;
        }
        self.database.know_schema_through(to).await?;
        let from = self.working_snapshot().await?;
        self.check_guards(from, to)?;
        self.state().leave_snapshot_for(to);
        self.keep_first_snapshot_readable();
        // The newer catalog must fit the transaction's own changes of schema, which are laid over it.
        let has_own_changes = self.state().schema.has_own_changes;
        if has_own_changes && self.database.schema_log(|log| log.version(from) != log.version(to)) {
            self.state().statements.has_passed_unjudged_schema = true;
            match self.confirm_earlier_statements().await {
                // The bases stay, and the caller compares the two catalogs before it takes up the newer.
                Err(Error::SnapshotTooOld) => {}
                confirmed => confirmed?,
            }
        }
        Ok(())
    }

    pub(crate) async fn take_fresh_snapshot(&self) -> Result<()> {
        let locks = self.state().queue_entries.mark();
        let fresh = self.await_further_snapshot().await?;
        self.state().statements.locks_before_snapshot = locks;
        if fresh <= self.working_snapshot().await? {
            return Ok(());
        }
        self.move_for_rerun(Key::default(), fresh).await
    }

    /// Has the checkers confirm that what earlier statements wrote or required is unchanged at the present
    /// snapshot, which then is its base. It fails only where a lock was lost or never taken.
    pub async fn confirm_earlier_statements(&self) -> Result<()> {
        self.confirm_part_of_earlier_statements(|_| {}).await
    }

    /// The same, for a caller that has other proof of what `narrow` takes out of each read and write set.
    pub(super) async fn confirm_part_of_earlier_statements(
        &self,
        narrow: fn(&mut ReadWriteSet),
    ) -> Result<()> {
        let give_up = self.database.now() + self.database.config().read_timeout;
        'asking: loop {
            let topology = self.database.assigned_topology().await?;
            let to = self.working_snapshot().await?;
            let mut read_write_sets =
                self.go_through(|state, pace| state.earlier_read_write_sets(&topology, pace));
            read_write_sets.iter_mut().for_each(|(_, read_write_set)| narrow(read_write_set));
            while !read_write_sets.is_empty() {
                let some = read_write_sets.split_off(read_write_sets.len().saturating_sub(ASKED_AT_ONCE));
                if let Err(refusal) = self.database.confirm_read_write_sets(some, to).await {
                    self.pause_after(refusal, give_up).await?;
                    continue 'asking;
                }
            }
            let statements = &mut self.state().statements;
            statements.forget_bases();
            statements.last_confirmed = Some(to);
            return Ok(());
        }
    }
}
