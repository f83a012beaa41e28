//! The queues in which a transaction stands, and leaving them.
//!
//! Invariant: a [lock](Standing::Lock) is given back only at the transaction's end, or by a rollback to a savepoint
//! from before it became a lock.

use crate::Transaction;
use crate::locks::request::PendingRequest;
use crate::state::State;
use crate::state::buffer::Write;
use governor::{Pace, STEPS_PER_SLICE};
use protocol::message::check::{LockLeaseId, LockRequest, News, Precedence, QueueMode};
use protocol::{Epoch, Key, NodeId, Seldom, TableId, TransactionId};
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};

/// The most keys in one message about locks, so that no checker is kept from its other work for long.
pub(crate) const MOST_KEYS_AT_ONCE: usize = 16_384;

/// The keys whose queues a transaction has left, by their checkers.
type Left = BTreeMap<NodeId, Vec<Key>>;

/// What a key is held as.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// The running statement has not come to rely on it yet, or has been undone since. It goes when that ends.
    Provisional,
    /// The gateway's own idea, to spare somebody a failure. It may go at any time, and nobody is told.
    Hint,
    /// A client may rely on it, so the commit fails unless it has been held without a break.
    Lock,
}

/// Nothing that a statement does here takes longer for the queue entries that earlier ones have taken.
#[derive(Default)]
pub struct QueueEntries {
    by_key: BTreeMap<Key, QueueEntry>,
    /// How many queue entries are not held.
    queued: usize,
    /// How many are locks, and how many are held on keys that are no user's rows.
    locks: usize,
    held_of_system: usize,
    /// The keys that have been asked for since [`Transaction::leave_unwanted_queues`] last looked.
    asked: SmallVec<[Key; 2]>,
    /// The number and key of each grant to the running statement, oldest first. The queue entry may have been left since.
    granted: SmallVec<[(u64, Key); 2]>,
    /// What the transaction has come to rely on, oldest first. A second run may rely on what the first was granted.
    reliances: SmallVec<[Reliance; 2]>,
    /// How many of those stay if the statement is undone.
    pub reliances_before_statement: usize,
    /// See [`Transaction::borrow_lock`].
    borrowed: Seldom<BTreeSet<Key>>,
    /// The keys that are held as [`QueueMode::Table`], each with an epoch after which nobody else has had its rows.
    pub tables: BTreeMap<Key, Epoch>,
    /// The users' tables in which it has ever had a lock.
    pub locked_tables: SmallVec<[TableId; 4]>,
    /// Whoever has had a lock that conflicts with one of its own has one of these among those.
    pub tables_of_rivals: SmallVec<[TableId; 4]>,
    /// The same for its [locks on new keys](Transaction::lock_new_keys).
    pub tables_of_new_keys: Seldom<Vec<TableId>>,
    /// The epoch of its commit, once that is known.
    pub committed: Option<Epoch>,
    has_lease: bool,
    is_committing: bool,
    /// It has been granted a row that changed while it waited.
    pub holds_contested_row: bool,
    /// How many locks have been granted so far, upgrades included.
    grants: u64,
    grants_before_statement: u64,
    /// Some grant to the running statement was an upgrade.
    has_upgraded: bool,
    /// Some of the keys that it has `asked` for were held already.
    has_asked_for_upgrade: bool,
    pub ahead: Option<Ahead>,
    pub(super) foreseen: Option<Box<super::foreseen::ForeseenLock>>,
    /// The running statement's, at most one for each of its queue entries.
    pub(super) for_parents: Seldom<Vec<super::parents::Requested>>,
    /// See [`Transaction::note_lock_is_asked_for`].
    pub is_any_asked_for: bool,
    /// See [`Transaction::take_news_of_locks`].
    pub has_news: bool,
    /// How long it has queued since it last [caught up with the schema](Transaction::catch_up_with_schema).
    pub waited: std::time::Duration,
    /// How often queue entries have been given back to break a cycle of our own making.
    pub times_given_way: u32,
    /// Its present lock request will not wait, and so is not shown as if it did.
    pub is_only_trying: bool,
    /// The running statement has been in a cycle that was not of our making, so to give way is of no use.
    pub has_met_deadlock: bool,
    /// How often the running statement has [backed off](super::backoff).
    pub backoffs: u32,
    /// See [`super::advisory`].
    pub presence: Option<Key>,
    /// That of the [stripes](super::stripes) for which it asked last.
    pub gate: Option<Box<Key>>,
}

/// A step that a rollback takes back.
enum Reliance {
    /// With what the key was held as before.
    Raised(Key, Standing, QueueMode),
    Borrowed(Key),
    /// See [`QueueEntries::note_row_to_write`].
    RowToWrite(Key),
}

/// The locks of a savepoint.
#[derive(Clone, Copy, Debug, Default)]
pub struct Locked {
    grants: u64,
    pub reliances: usize,
}

/// A lock request that was made before the statement got to its lock: beside the read of its rows, or
/// before a rerun.
pub struct Ahead {
    /// In order.
    keys: SmallVec<[Key; 2]>,
    mode: QueueMode,
    pub pending: PendingRequest,
    /// The statement has got as far as reading these rows.
    pub is_reached: bool,
}

impl Ahead {
    pub fn new(keys: &[&Key], mode: QueueMode, pending: PendingRequest, is_reached: bool) -> Ahead {
        Ahead { keys: keys.iter().copied().cloned().collect(), mode, pending, is_reached }
    }

    pub fn covers(&self, keys: &[&Key], mode: QueueMode) -> bool {
        self.mode == mode && keys.iter().all(|key| self.has(key))
    }

    /// Whether it has been told of a change, and that others are still ahead of it.
    pub fn is_behind_others(&self) -> bool {
        !self.pending.is_open()
    }

    /// Whether it has been told that the rows are its own, be they changed or not.
    pub fn is_granted(&self) -> bool {
        self.pending.has_grant()
    }

    /// Given that it covers them.
    pub fn is_only_for(&self, keys: &[&Key]) -> bool {
        self.keys.len() == keys.len()
    }

    /// See [`PendingRequest::take_news`]. With it come the keys and the mode that were asked for.
    pub fn take_news(&mut self, snapshot: Epoch) -> Option<(SmallVec<[Key; 2]>, QueueMode, News)> {
        self.pending.take_news(snapshot).map(|news| (self.keys.clone(), self.mode, news))
    }

    fn has(&self, key: &Key) -> bool {
        self.keys.binary_search(key).is_ok()
    }
}

/// A lock as an operator is shown it.
#[derive(Clone, Debug)]
pub struct RowLock {
    pub key: Key,
    pub mode: QueueMode,
    pub is_granted: bool,
}

struct QueueEntry {
    checker: NodeId,
    /// `None` until its lock has been granted with the row unchanged.
    hold: Option<Hold>,
    /// The mode that was last asked for.
    wanted: QueueMode,
    changes_seen: u8,
}

#[derive(Clone, Copy)]
struct Hold {
    standing: Standing,
    mode: QueueMode,
    /// It may have been granted more than it has come to rely on.
    needed_mode: QueueMode,
    /// The last under which it is known to have been held ever since it was granted.
    lease_id: LockLeaseId,
    /// That from which the key was unchanged when it was first granted.
    snapshot: Epoch,
    /// The numbers of the grants by which it was first held, and by which it got its present mode.
    first_grant: u64,
    last_grant: u64,
}

impl QueueEntry {
    fn is(&self, standing: Standing) -> bool {
        self.hold.is_some_and(|hold| hold.standing == standing)
    }

    fn awaits_upgrade(&self) -> bool {
        self.hold.is_some_and(|hold| !hold.mode.includes(self.wanted))
    }

    fn is_stronger_than_needed(&self) -> bool {
        self.hold.is_some_and(|hold| hold.mode != hold.needed_mode)
    }

    fn is_first_granted_after(&self, mark: u64) -> bool {
        self.hold.is_some_and(|hold| hold.first_grant > mark)
    }
}

impl QueueEntries {
    /// Stands for the locks that have been granted so far.
    pub fn mark(&self) -> u64 {
        self.grants
    }

    pub fn savepoint(&self) -> Locked {
        Locked { grants: self.grants, reliances: self.reliances.len() }
    }

    /// The savepoint at which the running statement began.
    pub fn start_of_statement(&self) -> Locked {
        Locked { grants: self.grants_before_statement, reliances: self.reliances_before_statement }
    }

    /// Under READ COMMITTED: the row has been read and locked at the present snapshot, and may be written at a later one.
    pub fn note_row_to_write(&mut self, key: &Key) {
        if !is_of_system(key) && self.is_lock(key) {
            self.reliances.push(Reliance::RowToWrite(key.clone()));
        }
    }

    /// The rows that were [noted](Self::note_row_to_write) between two savepoints.
    pub fn rows_to_write(&self, reliances: std::ops::Range<usize>) -> impl Iterator<Item = &Key> {
        self.reliances[reliances].iter().filter_map(|reliance| match reliance {
            Reliance::RowToWrite(key) => Some(key),
            Reliance::Raised(..) | Reliance::Borrowed(_) => None,
        })
    }

    /// Has an undo of the statement leave what it relies on so far.
    pub fn keep_reliances(&mut self) {
        self.reliances_before_statement = self.reliances.len();
    }

    /// The key of the table that it holds in place of `row`, if it does.
    pub fn table_over(&self, row: &Key) -> Option<(&Key, &Epoch)> {
        self.tables.range::<Key, _>(..=row).next_back().filter(|(table, _)| row.starts_with(table))
    }

    fn hold_of(&self, key: &Key) -> Option<Hold> {
        self.by_key.get(key)?.hold
    }

    fn granted_since(&self, mark: u64) -> impl Iterator<Item = Key> {
        let first = self.granted.partition_point(|(number, _)| *number <= mark);
        self.granted[first..].iter().map(|(_, key)| key.clone())
    }

    /// Nobody has been told of the keys that the statement has taken. If it wants them again, it finds them held.
    pub fn undo_statement(&mut self) {
        self.stop_relying_since(self.reliances_before_statement);
    }

    /// The same for a part of the statement.
    pub fn undo_since(&mut self, start: Locked) {
        self.stop_relying_since(start.reliances);
    }

    /// Returns the keys that are now needed less than they were.
    fn stop_relying_since(&mut self, count: usize) -> Vec<Key> {
        let mut keys = Vec::new();
        self.reliances_before_statement = self.reliances_before_statement.min(count);
        for reliance in self.reliances.drain(count.min(self.reliances.len())..).rev() {
            match reliance {
                Reliance::Borrowed(key) => _ = self.borrowed.remove(&key),
                Reliance::RowToWrite(_) => {}
                Reliance::Raised(key, standing, mode) => {
                    // A hint may have been left since, and the key taken anew.
                    let hold = self.by_key.get_mut(&key).and_then(|entry| entry.hold.as_mut());
                    let Some(hold) = hold.filter(|hold| hold.standing != Standing::Provisional) else {
                        continue;
                    };
                    self.locks -= usize::from(hold.standing == Standing::Lock && standing != Standing::Lock);
                    (hold.standing, hold.needed_mode) = (standing, mode);
                    keys.push(key);
                }
            }
        }
        // The transaction keeps its id, and so the hint that tells others "in progress".
        keys.iter()
            .filter(|key| !is_row(key))
            .for_each(|key| self.raise(key, Standing::Hint, QueueMode::Exclusive));
        keys
    }

    /// Whether the running statement is the first to hold the key, or to queue for it.
    pub fn is_of_statement(&self, key: &Key) -> bool {
        self.by_key.get(key).is_some_and(|entry| {
            entry.hold.is_none() || entry.is_first_granted_after(self.grants_before_statement)
        })
    }

    /// Whether the lock on `key` was granted, or upgraded, after `mark`.
    pub fn is_granted_since(&self, key: &Key, mark: u64) -> bool {
        let key = self.table_over(key).map_or(key, |(table, _)| table);
        self.hold_of(key).is_some_and(|hold| hold.last_grant > mark)
    }

    /// Whether `key` is held, and may have changed between `snapshot` and its grant.
    pub fn is_held_from_after(&self, key: &Key, snapshot: Epoch) -> bool {
        self.hold_of(key).is_some_and(|hold| hold.snapshot > snapshot)
    }

    pub fn lease_id_of(&self, key: &Key) -> Option<LockLeaseId> {
        self.hold_of(key).map(|hold| hold.lease_id)
    }

    /// Has the key count as `standing` at least, if it is held in `mode`.
    pub fn raise(&mut self, key: &Key, standing: Standing, mode: QueueMode) {
        let hold = self.by_key.get_mut(key).and_then(|entry| entry.hold.as_mut());
        let Some(hold) = hold.filter(|hold| hold.mode.includes(mode)) else { return };
        assert!(standing != Standing::Lock || hold.mode != QueueMode::Hint, "{key:?} may be another's");
        let before = (hold.standing, hold.needed_mode);
        self.locks += usize::from(standing == Standing::Lock && hold.standing != Standing::Lock);
        let is_only_mode = hold.standing == Standing::Provisional || hold.needed_mode == mode;
        hold.needed_mode = if is_only_mode { mode } else { hold.mode };
        hold.standing = hold.standing.max(standing);
        if before != (hold.standing, hold.needed_mode) && hold.mode != QueueMode::Hint {
            self.reliances.push(Reliance::Raised(key.clone(), before.0, before.1));
        }
    }

    pub fn is_lock(&self, key: &Key) -> bool {
        self.by_key.get(key).is_some_and(|entry| entry.is(Standing::Lock))
    }

    pub fn is_hint(&self, key: &Key) -> bool {
        self.by_key.get(key).is_some_and(|entry| entry.is(Standing::Hint))
    }

    /// At most so many keys are concerned by a rollback to `savepoint`.
    pub fn steps_since(&self, savepoint: Locked) -> usize {
        self.reliances.len().saturating_sub(savepoint.reliances) + self.granted.len()
    }

    /// For a transaction that has ended. Each step of the result frees one entry.
    pub(crate) fn take_apart(&mut self) -> impl Iterator<Item = ()> + use<> {
        let QueueEntries { by_key, reliances, .. } = std::mem::take(self);
        by_key.into_iter().map(drop).chain(reliances.into_iter().map(drop))
    }

    pub fn has_much_to_settle(&self) -> bool {
        self.asked.len() + self.granted.len() > STEPS_PER_SLICE
    }

    pub fn has_locks(&self) -> bool {
        self.locks > 0
    }

    pub fn locks(&self) -> impl Iterator<Item = (&Key, LockLeaseId)> {
        let holds = self.by_key.iter().filter_map(|(key, entry)| Some((key, entry.hold?)));
        holds.filter(|(_, hold)| hold.standing == Standing::Lock).map(|(key, hold)| (key, hold.lease_id))
    }

    pub fn lock_modes(&self) -> impl Iterator<Item = (&Key, QueueMode)> {
        let locks = self.by_key.iter().filter(|(_, entry)| entry.is(Standing::Lock));
        locks.filter_map(|(key, entry)| Some((key, entry.hold?.mode)))
    }

    /// The key's checker has said that it has been held from its grant into `lease_id`.
    pub fn note_lease_id(&mut self, key: &Key, lease_id: LockLeaseId) {
        if let Some(hold) = self.by_key.get_mut(key).and_then(|entry| entry.hold.as_mut()) {
            hold.lease_id = lease_id;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.by_key.is_empty()
    }

    pub fn checker_of(&self, key: &Key) -> Option<NodeId> {
        self.by_key.get(key).map(|entry| entry.checker)
    }

    /// Whether it holds the key, or queues for it, as more than a [`QueueMode::Hint`].
    pub fn has_requested(&self, key: &Key) -> bool {
        self.by_key.get(key).is_some_and(|entry| entry.wanted != QueueMode::Hint)
    }

    pub fn held(&self) -> usize {
        self.by_key.len() - self.queued
    }

    /// How many of the keys that it holds are no user's rows.
    pub fn held_of_system(&self) -> usize {
        self.held_of_system
    }

    /// Whether it stands in no other queues than those of `keys`.
    pub fn are_only_at(&self, keys: &[&Key]) -> bool {
        keys.iter().filter(|key| self.by_key.contains_key(**key)).count() >= self.by_key.len()
    }

    /// How often it has been told that the row changed while it waited.
    pub fn changes_seen(&self, key: &Key) -> u8 {
        self.by_key.get(key).map_or(0, |entry| entry.changes_seen)
    }

    pub fn note_change(&mut self, key: &Key) {
        self.by_key
            .get_mut(key)
            .into_iter()
            .for_each(|entry| entry.changes_seen = entry.changes_seen.saturating_add(1));
    }

    pub fn holds(&self, key: &Key, mode: QueueMode) -> bool {
        self.hold_of(key).is_some_and(|hold| hold.mode.includes(mode))
    }

    /// Whether it holds the key in this `mode` and wants no other, or has no queue entry there if that is `None`.
    pub fn has_only(&self, key: &Key, mode: Option<QueueMode>) -> bool {
        let modes = self.by_key.get(key).map(|entry| (entry.hold.map(|hold| hold.mode), entry.wanted));
        modes == mode.map(|mode| (Some(mode), mode))
    }

    pub fn queue(&mut self, key: &Key, checker: NodeId, wanted: QueueMode) {
        let mut is_new = false;
        let entry = self.by_key.entry(key.clone()).or_insert_with(|| {
            (self.queued, is_new) = (self.queued + 1, true);
            QueueEntry { checker, hold: None, wanted, changes_seen: 0 }
        });
        // Somebody may have passed the hint, so all that is left of it is its queue entry.
        if entry.hold.take_if(|hold| hold.mode == QueueMode::Hint && wanted != QueueMode::Hint).is_some() {
            self.queued += 1;
            self.held_of_system -= usize::from(is_of_system(key));
        }
        if is_new || entry.wanted != wanted {
            self.asked.push(key.clone());
            self.has_asked_for_upgrade |= entry.hold.is_some();
        }
        (entry.checker, entry.wanted) = (checker, wanted);
    }

    /// Keeps only its position at `key`, unless it has come to rely on the lock grant. The next lock request is
    /// then a real question.
    pub fn doubt_grant(&mut self, key: &Key) {
        self.ahead.take_if(|ahead| ahead.has(key));
        let Some(entry) = self.by_key.get_mut(key) else { return };
        if entry.hold.take_if(|hold| hold.standing == Standing::Provisional).is_some() {
            self.queued += 1;
            self.held_of_system -= usize::from(is_of_system(key));
            self.asked.push(key.clone());
        }
    }

    fn hold(&mut self, key: &Key, mode: QueueMode, lease_id: LockLeaseId, snapshot: Epoch) {
        if self.holds(key, mode) {
            return;
        }
        let entry = self
            .by_key
            .get_mut(key)
            .unwrap_or_else(|| panic!("a grant at {key:?} has outlived its queue entry"));
        self.grants += 1;
        self.granted.push((self.grants, key.clone()));
        self.has_upgraded |= entry.hold.is_some();
        self.holds_contested_row |= entry.changes_seen > 0;
        entry.hold = Some(match entry.hold {
            // The checker makes an exclusive lock of two modes together. The first lease id stays, or a loss would
            // be hidden.
            Some(hold) if hold.lease_id == LockLeaseId::default() && key.is_parent_lock() => {
                Hold { mode: QueueMode::Exclusive, last_grant: self.grants, lease_id, ..hold }
            }
            Some(hold) => Hold { mode: QueueMode::Exclusive, last_grant: self.grants, ..hold },
            None => {
                self.queued -= 1;
                self.held_of_system += usize::from(is_of_system(key));
                let (standing, first_grant) = (Standing::Provisional, self.grants);
                Hold {
                    standing,
                    mode,
                    needed_mode: mode,
                    lease_id,
                    snapshot,
                    first_grant,
                    last_grant: first_grant,
                }
            }
        });
    }

    /// For as long as an attempt may commit, or once one has, the transaction's end gives nothing back. Its checkers
    /// free its queue entries when they see the commit, or when the attempt is void and its lease has run out.
    pub fn set_committing(&mut self, is_committing: bool) {
        self.is_committing = is_committing;
    }

    fn remove_if(&mut self, key: &Key, is_unwanted: impl Fn(&QueueEntry) -> bool, left: &mut Left) {
        if self.by_key.get(key).is_some_and(is_unwanted)
            && let Some(checker) = self.remove(key)
        {
            left.entry(checker).or_default().push(key.clone());
        }
    }

    fn remove(&mut self, key: &Key) -> Option<NodeId> {
        let entry = self.by_key.remove(key)?;
        self.queued -= usize::from(entry.hold.is_none());
        self.locks -= usize::from(entry.is(Standing::Lock));
        self.held_of_system -= usize::from(entry.hold.is_some() && is_of_system(key));
        self.tables.remove(key);
        // Its reply would be taken for a lock grant that is no longer ours.
        self.ahead.take_if(|ahead| ahead.has(key));
        if !self.for_parents.is_empty() {
            self.for_parents.retain(|requested| requested.keys.binary_search(key).is_err());
        }
        Some(entry.checker)
    }
}

impl State {
    /// The key's lock has been granted. It is held [provisionally](Standing::Provisional), unless it was held before.
    pub(crate) fn hold(&mut self, key: &Key, mode: QueueMode, lease_id: LockLeaseId) {
        self.queue_entries.hold(
            key,
            mode,
            lease_id,
            self.snapshot().expect("a lock request names a snapshot"),
        );
    }

    /// The rows that it has locked since `savepoint`, and to which it still adds. A number that was drawn under such a
    /// lock outlasts a rollback, so [the lock](super::delta_order) does too.
    fn locks_of_deltas_since(&self, savepoint: Locked, pace: &Pace) -> Vec<Key> {
        let raised = pace.over(self.queue_entries.reliances.iter().skip(savepoint.reliances));
        let is_kept =
            |key| matches!(self.writes.get(key), Some(Write::Add { .. })) && self.queue_entries.is_lock(key);
        let kept = raised.filter_map(|reliance| match reliance {
            Reliance::Raised(key, ..) if is_kept(key) => Some(key.clone()),
            _ => None,
        });
        kept.collect()
    }
}

impl Transaction {
    /// In order, so that two statements cannot deadlock by locking the same rows. A row that the transaction has
    /// staged needs no lock, since nobody else can see it. Nor does it need one to write a row that it has put.
    pub(super) fn still_to_request<'a>(
        &self,
        keys: &'a [Key],
        mode: QueueMode,
        is_write: bool,
    ) -> SmallVec<[&'a Key; 4]> {
        self.go_through(|state, pace| {
            let is_own = |key| {
                state.queue_entries.holds(key, mode)
                    || state.staged.contains(key)
                    || state.queue_entries.table_over(key).is_some()
                    || is_write
                        && matches!(state.writes.get(key), Some(Write::Put(_)))
                        && !state.queue_entries.by_key.contains_key(key)
            };
            let mut keys: SmallVec<[&Key; 4]> = pace.over(keys).filter(|key| !is_own(key)).collect();
            keys.sort_unstable_by(|one, other| pace.compare(one, other));
            keys.dedup_by(|one, other| pace.compare(one, other).is_eq());
            keys
        })
    }

    /// For operators: at `most` so many of the locks that it has asked for and not been granted, the newest first.
    /// It may hold millions, and this takes no longer for them.
    pub fn awaited_locks(&self, most: usize) -> Vec<RowLock> {
        let State { queue_entries: entries, membership, .. } = &*self.observed_state();
        let awaited = |key: &Key, mode| RowLock { key: key.clone(), mode, is_granted: false };
        let mut locks =
            Vec::from_iter(membership.awaited_row().map(|row| awaited(row, QueueMode::Exclusive)));
        let possible = if entries.has_asked_for_upgrade { most } else { entries.queued.min(most) };
        let (mut seen, possible) = (BTreeSet::new(), if entries.is_only_trying { 0 } else { possible });
        // A wait is for the latest request.
        let latest = entries.asked.iter().rev().take(MOST_KEYS_AT_ONCE);
        let unmet = latest.filter_map(|key| {
            // A statement that waits has taken up what it had requested ahead.
            let entry =
                entries.by_key.get(key).filter(|_| !entries.ahead.as_ref().is_some_and(|it| it.has(key)))?;
            let is_unmet = entry.hold.is_none() || entry.awaits_upgrade();
            (is_unmet && seen.insert(key)).then(|| awaited(key, entry.wanted))
        });
        locks.extend(unmet.take(possible));
        locks
    }

    /// For operators: the locks that it holds, be it `among` some keys or at all, and at `most` so many.
    pub fn granted_locks(&self, among: Option<&BTreeSet<&Key>>, most: usize) -> Vec<RowLock> {
        let by_key = &self.observed_state().queue_entries.by_key;
        let granted = |(key, entry): (&Key, &QueueEntry)| {
            entry.hold.map(|hold| RowLock { key: key.clone(), mode: hold.mode, is_granted: true })
        };
        match among {
            Some(keys) if keys.len() < by_key.len() => {
                keys.iter().filter_map(|key| granted(by_key.get_key_value(*key)?)).take(most).collect()
            }
            _ => {
                let entries = by_key.iter().filter(|(key, _)| among.is_none_or(|keys| keys.contains(key)));
                entries.filter_map(granted).take(most).collect()
            }
        }
    }

    /// Notes that it relies on a lock that is its session's. A rollback takes that back as it would a lock of its own.
    pub fn borrow_lock(&self, key: &Key) {
        let queue_entries = &mut self.state().queue_entries;
        if queue_entries.borrowed.insert(key.clone()) {
            queue_entries.reliances.push(Reliance::Borrowed(key.clone()));
        }
    }

    /// Before a commit that has other proof that nobody has passed its locks in `table`: they need not have lasted.
    pub fn demote_to_hints(&self, table: TableId) {
        let QueueEntries { by_key, locks, .. } = &mut self.state().queue_entries;
        let entries = by_key.iter_mut().filter(|(key, _)| key.table() == Some(table));
        for hold in entries.filter_map(|(_, entry)| entry.hold.as_mut()) {
            *locks -= usize::from(hold.standing == Standing::Lock);
            hold.standing = hold.standing.min(Standing::Hint);
        }
    }

    pub fn has_borrowed(&self, key: &Key) -> bool {
        self.state().queue_entries.borrowed.contains(key)
    }

    /// Whether its end has to give back any lock, or its group has just done so.
    pub fn has_locks_to_release(&self) -> bool {
        let State { queue_entries, membership, .. } = &*self.state();
        queue_entries.has_locks() && !queue_entries.is_committing || membership.has_lost_its_group()
    }

    pub(crate) fn enter_queues(&self, checker: NodeId, keys: &[&Key], mode: QueueMode) -> LockRequest {
        self.give_up_foreseen_lock(&mut self.state());
        keys.iter().for_each(|key| self.state().queue_entries.queue(key, checker, mode));
        self.lock_request(checker, keys, mode)
    }

    /// Its lease at `checker` is renewed from now on.
    pub(super) fn lock_request(&self, checker: NodeId, keys: &[&Key], mode: QueueMode) -> LockRequest {
        let mut state = self.state();
        state.queue_entries.has_lease = true;
        self.database.checkers(|checkers| checkers.lease(state.id, checker));
        let snapshot = state.snapshot().expect("rows are read before they are locked");
        let (keys, holds_contested_row) =
            (keys.iter().copied().cloned().collect(), state.queue_entries.holds_contested_row);
        LockRequest {
            transaction: state.id,
            snapshot,
            mode,
            keys,
            holds_contested_row,
            passes_hints: false,
            is_internal: state.is_internal,
            precedence: Precedence::None,
        }
    }

    /// Leaves the queues in which it waits, and takes back the upgrades that it waits for.
    pub(crate) fn leave_unwanted_queues(&self, state: &mut State) {
        self.give_up_foreseen_lock(state);
        (state.queue_entries.ahead, state.queue_entries.has_asked_for_upgrade) = (None, false);
        let asked = std::mem::take(&mut state.queue_entries.asked);
        if asked.iter().any(|key| state.queue_entries.by_key.get(key).is_some_and(QueueEntry::awaits_upgrade))
        {
            self.downgrade_if(state, asked.iter().cloned(), QueueEntry::awaits_upgrade);
        }
        if state.queue_entries.queued > 0 {
            self.leave_if(state, asked, |_, entry| entry.hold.is_none());
        }
    }

    /// Before a wait for `awaited`: leaves the queues of the rows that were requested ahead and have not been wanted.
    pub(super) fn leave_other_queues(&self, state: &mut State, awaited: &[&Key]) {
        if state.queue_entries.queued > 0 {
            let asked = state.queue_entries.asked.clone();
            self.leave_if(state, asked, |key, entry| {
                entry.hold.is_none() && awaited.binary_search(&key).is_err()
            });
        }
    }

    /// Says that a routine's statement has ended, and so does not want the rows that it has read and not locked.
    pub fn end_inner_statement(&self) {
        let state = &mut *self.state();
        if let Some(Ahead { keys, .. }) = state.queue_entries.ahead.take_if(|ahead| ahead.is_reached) {
            self.downgrade_if(state, keys.iter().cloned(), QueueEntry::awaits_upgrade);
            self.leave_if(state, keys, |_, entry| entry.hold.is_none());
        }
        let QueueEntries { by_key, asked, .. } = &mut state.queue_entries;
        asked.retain(|key| {
            by_key.get(key).is_some_and(|entry| entry.hold.is_none() || entry.awaits_upgrade())
        });
    }

    /// Between two statements: leaves all that the first has not come to rely on.
    #[inline]
    pub(crate) fn settle_queue_entries(&self, state: &mut State) {
        self.give_up_foreseen_lock(state);
        let entries = &mut state.queue_entries;
        (entries.has_met_deadlock, entries.backoffs) = (false, 0);
        let mark = std::mem::replace(&mut entries.grants_before_statement, entries.grants);
        if entries.ahead.is_some() || !entries.asked.is_empty() || !entries.granted.is_empty() {
            self.leave_needless_queues(state, mark);
        }
        state.queue_entries.keep_reliances();
    }

    /// Does in slices whatever part of [`Self::settle_queue_entries`] grows with the statement.
    pub(crate) fn settle_most_queue_entries(&self) {
        let mark = self.state().queue_entries.grants_before_statement;
        let (mut unmet, mut provisional, mut upgraded) = (SmallVec::new(), Vec::new(), SmallVec::new());
        self.go_through(|State { queue_entries: entries, .. }, pace| {
            let is_unmet = |entry: &QueueEntry| entry.hold.is_none() || entry.awaits_upgrade();
            let asked =
                pace.over(&entries.asked).filter(|key| entries.by_key.get(*key).is_some_and(is_unmet));
            unmet.extend(asked.cloned());
            if entries.held() > entries.locks || entries.has_upgraded {
                for grant @ (_, key) in pace.over(&entries.granted) {
                    let Some(entry) = entries.by_key.get(key) else { continue };
                    provisional.extend(entry.is(Standing::Provisional).then(|| key.clone()));
                    upgraded.extend(entry.is_stronger_than_needed().then(|| grant.clone()));
                }
            }
        });
        self.leave_in_slices(&provisional, |entry| entry.is_first_granted_after(mark));
        self.leave_in_slices(&unmet, |entry| entry.hold.is_none());
        let entries = &mut self.state().queue_entries;
        (entries.asked, entries.granted) = (unmet, upgraded);
    }

    /// For a statement that has asked for locks. Those up to `mark` were granted before it.
    #[inline(never)]
    fn leave_needless_queues(&self, state: &mut State, mark: u64) {
        self.leave_unwanted_queues(state);
        self.leave_provisional_queues(state, mark);
        let granted = std::mem::take(&mut state.queue_entries.granted);
        if std::mem::take(&mut state.queue_entries.has_upgraded) {
            self.downgrade_if(
                state,
                granted.into_iter().map(|(_, key)| key),
                QueueEntry::is_stronger_than_needed,
            );
        }
    }

    /// Leaves the keys that have been granted since `mark`, and are neither locks nor hints.
    pub(super) fn leave_provisional_queues(&self, state: &mut State, mark: u64) {
        if state.queue_entries.held() > state.queue_entries.locks {
            let granted: SmallVec<[Key; 4]> = state.queue_entries.granted_since(mark).collect();
            self.leave_if(state, granted, |_, entry| {
                entry.is(Standing::Provisional) && entry.is_first_granted_after(mark)
            });
        }
    }

    /// After a rollback to `savepoint`: gives back what it did not rely on then, and a lock that was shared then is shared
    /// again. The lock request that tells others "in progress" stays.
    pub(crate) fn leave_queues_since(&self, savepoint: Locked) {
        let of_deltas = self.go_through(|state, pace| state.locks_of_deltas_since(savepoint, pace));
        let mut newer = self.stop_relying_on_most(savepoint);
        newer.extend(self.state().queue_entries.stop_relying_since(savepoint.reliances));
        for key in self.in_slices(&of_deltas) {
            self.state().queue_entries.raise(key, Standing::Lock, QueueMode::Exclusive);
        }
        self.go_through(|state, pace| {
            newer.extend(pace.over(state.queue_entries.granted_since(savepoint.grants)));
            if state.keeps_starting_again() {
                // A table's new grant has the statement run again, so its handler must not lose what an earlier run got.
                newer.retain(|key| {
                    !is_of_system(key) || state.queue_entries.is_granted_since(key, savepoint.grants)
                });
            }
        });
        self.leave_in_slices(&newer, |entry| entry.is(Standing::Provisional));
        // A checker goes through all of a transaction's keys for each message, so those are long.
        for (place, keys) in newer.chunks(MOST_KEYS_AT_ONCE).enumerate() {
            if place > 0 {
                self.give_way();
            }
            self.downgrade_if(&mut self.state(), keys.iter().cloned(), QueueEntry::is_stronger_than_needed);
        }
    }

    /// Takes back all but a slice of what it has come to rely on since `savepoint`. Returns the keys that are now needed less.
    pub(crate) fn stop_relying_on_most(&self, savepoint: Locked) -> Vec<Key> {
        let mut keys = Vec::new();
        while self.state().queue_entries.reliances.len() > savepoint.reliances + STEPS_PER_SLICE {
            let mut state = self.state();
            let rest = state.queue_entries.reliances.len() - STEPS_PER_SLICE;
            keys.extend(state.queue_entries.stop_relying_since(rest));
            drop(state);
            self.give_way();
        }
        keys
    }

    /// Puts some locks back in the mode in which they are needed.
    fn downgrade_if(
        &self,
        state: &mut State,
        keys: impl IntoIterator<Item = Key>,
        is_unwanted: impl Fn(&QueueEntry) -> bool,
    ) {
        let mut downgraded = BTreeMap::<NodeId, Vec<_>>::new();
        for key in keys {
            let Some(entry) = state.queue_entries.by_key.get_mut(&key).filter(|entry| is_unwanted(entry))
            else {
                continue;
            };
            let hold = entry.hold.as_mut().expect("only a lock that is held is upgraded");
            (hold.mode, entry.wanted, hold.last_grant) =
                (hold.needed_mode, hold.needed_mode, hold.first_grant);
            downgraded.entry(entry.checker).or_default().push((key, hold.mode));
        }
        for (checker, keys) in downgraded {
            self.abandon_early_checks(state);
            self.database.checkers(|checkers| checkers.downgrade(state.id, checker, keys));
        }
    }

    /// Whether `key` is one that the statement has taken on its way to others, and could give back unnoticed.
    pub(super) fn is_taken_early(state: &State, key: &Key) -> bool {
        state.queue_entries.is_of_statement(key)
            && !state.queue_entries.is_lock(key)
            && state.writes.get(key).is_none()
    }

    /// Leaves those of `keys` that have been [taken early](Self::is_taken_early), and every queue in which it is still waiting.
    pub(super) fn leave_unwritten_among(&self, state: &mut State, keys: &[Key]) {
        let early: Vec<Key> = keys.iter().filter(|key| Self::is_taken_early(state, key)).cloned().collect();
        self.leave_if(state, early, |_, _| true);
        self.leave_unwanted_queues(state);
    }

    /// Keeps its locks, and its position in the queue of `awaited`, unless it holds that row in a weaker mode.
    /// Returns whether there was anything else.
    pub(super) fn leave_all_but_locks_and_keep_waiting(&self, state: &mut State, awaited: &Key) -> bool {
        let is_unwanted = |(key, entry): &(&Key, &QueueEntry)| {
            is_row(key) && !entry.is(Standing::Lock) && (*key != awaited || entry.hold.is_some())
        };
        let keys: Vec<Key> =
            state.queue_entries.by_key.iter().filter(is_unwanted).map(|it| it.0.clone()).collect();
        let has_any = !keys.is_empty();
        self.leave_if(state, keys, |_, _| true);
        has_any
    }

    /// Unless it is a lock.
    pub(crate) fn leave_queue(&self, key: &Key) {
        self.leave_if(&mut self.state(), [key.clone()], |_, entry| !entry.is(Standing::Lock));
    }

    fn leave_if(
        &self,
        state: &mut State,
        keys: impl IntoIterator<Item = Key>,
        is_unwanted: impl Fn(&Key, &QueueEntry) -> bool,
    ) {
        let mut left = Left::new();
        for key in keys {
            state.queue_entries.remove_if(&key, |entry| is_unwanted(&key, entry), &mut left);
        }
        if self.has_to_name(state, &left) {
            self.release(state.id, left, || {});
        }
    }

    /// The same for any number of keys.
    fn leave_in_slices(&self, keys: &[Key], is_unwanted: impl Fn(&QueueEntry) -> bool) {
        let mut left = Left::new();
        self.in_slices(keys)
            .for_each(|key| self.state().queue_entries.remove_if(key, &is_unwanted, &mut left));
        if self.has_to_name(&mut self.state(), &left) {
            self.release(self.id(), left, || self.give_way());
        }
    }

    /// Does what follows from having `left` some queues. Returns whether their checkers have yet to be told which.
    fn has_to_name(&self, state: &mut State, left: &Left) -> bool {
        if left.is_empty() {
            return false;
        }
        self.abandon_early_checks(state);
        // The lease goes with the last queue entry, so that the transaction's end needs no second message.
        if state.queue_entries.is_empty() {
            self.leave_all_queues(state);
        }
        !state.queue_entries.is_empty()
    }

    fn release(&self, id: TransactionId, left: Left, between_long_messages: impl Fn()) {
        for (checker, keys) in left {
            // A checker looks for them from the newest back.
            for keys in keys.rchunks(MOST_KEYS_AT_ONCE) {
                self.database.checkers(|checkers| checkers.release(id, checker, keys.to_vec()));
                if keys.len() > STEPS_PER_SLICE {
                    between_long_messages();
                }
            }
        }
    }

    pub(crate) fn leave_all_queues(&self, state: &mut State) {
        if std::mem::take(&mut state.queue_entries.has_lease) {
            self.database
                .checkers(|checkers| checkers.end_lease(state.id, |_| state.queue_entries.is_committing));
        }
    }
}

/// False for the key whose lock tells others that the transaction is in progress.
fn is_row(key: &Key) -> bool {
    key.table() != Some(TableId::OUTCOMES)
}

fn is_of_system(key: &Key) -> bool {
    key.table() < Some(TableId::FIRST_FOR_USERS) && !key.is_parent_lock()
}
