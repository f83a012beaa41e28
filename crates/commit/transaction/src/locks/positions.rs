//! The queues in which a transaction stands, and leaving them.
//!
//! Invariant: a [lock](Standing::Lock) is given back only at the transaction's end, or by a rollback to a savepoint
//! from before it became a lock.

use crate::Transaction;
use crate::locks::request::Inquiry;
use crate::state::State;
use crate::state::buffer::Write;
use protocol::message::check::{Claim, ClaimMode, LockLeaseId, Precedence};
use protocol::{Epoch, Key, NodeId, TableId};
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};

/// The most keys in one message about locks, so that no checker is kept from its other work for long.
pub(crate) const MOST_KEYS_AT_ONCE: usize = 16_384;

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

/// Nothing that a statement does here takes longer for the places that earlier ones have taken.
#[derive(Default)]
pub struct Places {
    places: BTreeMap<Key, Place>,
    /// How many places are not held.
    queued: usize,
    /// How many are locks, and how many are held on keys that are no user's rows.
    locks: usize,
    held_of_system: usize,
    /// The keys that have been asked for since [`Transaction::leave_unwanted_places`] last looked.
    asked: SmallVec<[Key; 2]>,
    /// The number and key of each grant to the running statement, oldest first. The place may have been left since.
    granted: SmallVec<[(u64, Key); 2]>,
    /// What the transaction has come to rely on, oldest first. A second run may rely on what the first was granted.
    reliances: SmallVec<[Reliance; 2]>,
    /// How many of those stay if the statement is undone.
    pub reliances_before_statement: usize,
    /// See [`Transaction::borrow_lock`].
    borrowed: BTreeSet<Key>,
    /// The keys that are held as [`ClaimMode::Table`], each with an epoch after which nobody else has had its rows.
    pub tables: BTreeMap<Key, Epoch>,
    /// The users' tables in which it has ever had a lock.
    pub locked_tables: SmallVec<[TableId; 4]>,
    /// Whoever has had a lock that conflicts with one of its own has one of these among those.
    pub tables_of_rivals: SmallVec<[TableId; 4]>,
    /// The same for its [locks on new keys](Transaction::lock_new_keys).
    pub tables_of_new_keys: Vec<TableId>,
    /// The epoch of its commit, once that is known.
    pub committed: Option<Epoch>,
    has_lease: bool,
    is_committing: bool,
    /// It has been granted a row that changed while it waited.
    holds_contested_row: bool,
    /// How many locks have been granted so far, upgrades included.
    grants: u64,
    grants_before_statement: u64,
    /// Some grant to the running statement was an upgrade.
    has_upgraded: bool,
    pub ahead: Option<Ahead>,
    /// See [`Transaction::note_lock_is_asked_for`].
    pub is_any_asked_for: bool,
    /// See [`Transaction::take_news_of_locks`].
    pub has_news: bool,
    /// How often places have been given back to break a cycle of our own making.
    pub times_given_way: u32,
    /// Its present claim will not wait, and so is not shown as if it did.
    pub is_only_trying: bool,
    /// The running statement has been in a cycle that was not of our making, so to give way is of no use.
    pub has_met_deadlock: bool,
    /// How often the running statement has given way because it is [shy](super::shyness).
    pub shy_tries: u32,
    /// See [`super::turns`].
    pub presence: Option<Key>,
}

/// A step that a rollback takes back.
enum Reliance {
    /// With what the key was held as before.
    Raised(Key, Standing, ClaimMode),
    Borrowed(Key),
}

/// The locks of a savepoint.
#[derive(Clone, Copy, Debug, Default)]
pub struct Locked {
    grants: u64,
    reliances: usize,
}

/// A claim that was made before the statement got to its lock: beside the read of its rows, or
/// before a rerun.
pub struct Ahead {
    /// In order.
    keys: SmallVec<[Key; 2]>,
    mode: ClaimMode,
    pub inquiry: Inquiry,
    /// The statement has got as far as reading these rows.
    pub is_reached: bool,
}

impl Ahead {
    pub fn new(keys: &[&Key], mode: ClaimMode, inquiry: Inquiry, is_reached: bool) -> Ahead {
        Ahead { keys: keys.iter().copied().cloned().collect(), mode, inquiry, is_reached }
    }

    pub fn covers(&self, keys: &[&Key], mode: ClaimMode) -> bool {
        self.mode == mode && keys.iter().all(|key| self.has(key))
    }

    /// Given that it covers them.
    pub fn is_only_for(&self, keys: &[&Key]) -> bool {
        self.keys.len() == keys.len()
    }

    fn has(&self, key: &Key) -> bool {
        self.keys.binary_search(key).is_ok()
    }
}

/// A lock as an operator is shown it.
#[derive(Clone, Debug)]
pub struct RowLock {
    pub key: Key,
    pub mode: ClaimMode,
    pub is_granted: bool,
}

struct Place {
    checker: NodeId,
    /// `None` until its turn has come with the row unchanged.
    hold: Option<Hold>,
    /// The mode that was last asked for.
    wanted: ClaimMode,
    changes_seen: u8,
}

#[derive(Clone, Copy)]
struct Hold {
    standing: Standing,
    mode: ClaimMode,
    /// It may have been granted more than it has come to rely on.
    needed_mode: ClaimMode,
    /// The last under which it is known to have been held ever since it was granted.
    lease_id: LockLeaseId,
    /// That from which the key was unchanged when it was first granted.
    snapshot: Epoch,
    /// The numbers of the grants by which it was first held, and by which it got its present mode.
    first_grant: u64,
    last_grant: u64,
}

impl Place {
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

impl Places {
    /// Stands for the locks that have been granted so far.
    pub fn mark(&self) -> u64 {
        self.grants
    }

    pub fn savepoint(&self) -> Locked {
        Locked { grants: self.grants, reliances: self.reliances.len() }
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
        self.places.get(key)?.hold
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
                Reliance::Raised(key, standing, mode) => {
                    // A hint may have been left since, and the key taken anew.
                    let hold = self.places.get_mut(&key).and_then(|place| place.hold.as_mut());
                    let Some(hold) = hold.filter(|hold| hold.standing != Standing::Provisional) else {
                        continue;
                    };
                    self.locks -= usize::from(hold.standing == Standing::Lock && standing != Standing::Lock);
                    (hold.standing, hold.needed_mode) = (standing, mode);
                    keys.push(key);
                }
            }
        }
        keys
    }

    /// Whether the running statement is the first to hold the key, or to queue for it.
    pub fn is_of_statement(&self, key: &Key) -> bool {
        self.places.get(key).is_some_and(|place| {
            place.hold.is_none() || place.is_first_granted_after(self.grants_before_statement)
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
    pub fn raise(&mut self, key: &Key, standing: Standing, mode: ClaimMode) {
        let hold = self.places.get_mut(key).and_then(|place| place.hold.as_mut());
        let Some(hold) = hold.filter(|hold| hold.mode.includes(mode)) else { return };
        assert!(standing != Standing::Lock || hold.mode != ClaimMode::Hint, "{key:?} may be another's");
        let before = (hold.standing, hold.needed_mode);
        self.locks += usize::from(standing == Standing::Lock && hold.standing != Standing::Lock);
        let is_only_mode = hold.standing == Standing::Provisional || hold.needed_mode == mode;
        hold.needed_mode = if is_only_mode { mode } else { hold.mode };
        hold.standing = hold.standing.max(standing);
        if before != (hold.standing, hold.needed_mode) && hold.mode != ClaimMode::Hint {
            self.reliances.push(Reliance::Raised(key.clone(), before.0, before.1));
        }
    }

    pub fn is_lock(&self, key: &Key) -> bool {
        self.places.get(key).is_some_and(|place| place.is(Standing::Lock))
    }

    pub fn has_locks(&self) -> bool {
        self.locks > 0
    }

    pub fn locks(&self) -> impl Iterator<Item = (&Key, LockLeaseId)> {
        let holds = self.places.iter().filter_map(|(key, place)| Some((key, place.hold?)));
        holds.filter(|(_, hold)| hold.standing == Standing::Lock).map(|(key, hold)| (key, hold.lease_id))
    }

    pub fn lock_modes(&self) -> impl Iterator<Item = (&Key, ClaimMode)> {
        let locks = self.places.iter().filter(|(_, place)| place.is(Standing::Lock));
        locks.filter_map(|(key, place)| Some((key, place.hold?.mode)))
    }

    /// The key's checker has said that it has been held from its grant into `lease_id`.
    pub fn note_lease_id(&mut self, key: &Key, lease_id: LockLeaseId) {
        if let Some(hold) = self.places.get_mut(key).and_then(|place| place.hold.as_mut()) {
            hold.lease_id = lease_id;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn checker_of(&self, key: &Key) -> Option<NodeId> {
        self.places.get(key).map(|place| place.checker)
    }

    /// Whether it holds the key, or queues for it, as more than a [`ClaimMode::Hint`].
    pub fn has_claimed(&self, key: &Key) -> bool {
        self.places.get(key).is_some_and(|place| place.wanted != ClaimMode::Hint)
    }

    pub fn held(&self) -> usize {
        self.places.len() - self.queued
    }

    /// How many of the keys that it holds are no user's rows.
    pub fn held_of_system(&self) -> usize {
        self.held_of_system
    }

    /// How often it has been told that the row changed while it waited.
    pub fn changes_seen(&self, key: &Key) -> u8 {
        self.places.get(key).map_or(0, |place| place.changes_seen)
    }

    pub fn note_change(&mut self, key: &Key) {
        self.places
            .get_mut(key)
            .into_iter()
            .for_each(|place| place.changes_seen = place.changes_seen.saturating_add(1));
    }

    pub fn holds(&self, key: &Key, mode: ClaimMode) -> bool {
        self.hold_of(key).is_some_and(|hold| hold.mode.includes(mode))
    }

    pub fn queue(&mut self, key: &Key, checker: NodeId, wanted: ClaimMode) {
        let mut is_new = false;
        let place = self.places.entry(key.clone()).or_insert_with(|| {
            (self.queued, is_new) = (self.queued + 1, true);
            Place { checker, hold: None, wanted, changes_seen: 0 }
        });
        // Somebody may have passed the hint, so all that is left of it is the place in the queue.
        if place.hold.take_if(|hold| hold.mode == ClaimMode::Hint && wanted != ClaimMode::Hint).is_some() {
            self.queued += 1;
        }
        if is_new || place.wanted != wanted {
            self.asked.push(key.clone());
        }
        (place.checker, place.wanted) = (checker, wanted);
    }

    /// Keeps only its position at `key`, unless it has come to rely on the turn. The next claim is then a real question.
    pub fn doubt_turn(&mut self, key: &Key) {
        self.ahead.take_if(|ahead| ahead.has(key));
        let Some(place) = self.places.get_mut(key) else { return };
        if place.hold.take_if(|hold| hold.standing == Standing::Provisional).is_some() {
            self.queued += 1;
            self.held_of_system -= usize::from(is_of_system(key));
            self.asked.push(key.clone());
        }
    }

    fn hold(&mut self, key: &Key, mode: ClaimMode, lease_id: LockLeaseId, snapshot: Epoch) {
        if self.holds(key, mode) {
            return;
        }
        let place =
            self.places.get_mut(key).unwrap_or_else(|| panic!("a turn at {key:?} has outlived its place"));
        self.grants += 1;
        self.granted.push((self.grants, key.clone()));
        self.has_upgraded |= place.hold.is_some();
        self.holds_contested_row |= place.changes_seen > 0;
        place.hold = Some(match place.hold {
            // The checker makes an exclusive lock of two modes together. The first lease id stays, or a loss would
            // be hidden.
            Some(hold) => Hold { mode: ClaimMode::Exclusive, last_grant: self.grants, ..hold },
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
    /// free its places when they see the commit, or when the attempt is void and its lease has run out.
    pub fn set_committing(&mut self, is_committing: bool) {
        self.is_committing = is_committing;
    }

    fn remove(&mut self, key: &Key) -> Option<NodeId> {
        let place = self.places.remove(key)?;
        self.queued -= usize::from(place.hold.is_none());
        self.locks -= usize::from(place.is(Standing::Lock));
        self.held_of_system -= usize::from(place.hold.is_some() && is_of_system(key));
        self.tables.remove(key);
        // Its reply would be taken for a turn that is no longer ours.
        self.ahead.take_if(|ahead| ahead.has(key));
        Some(place.checker)
    }
}

impl State {
    /// The key's turn has come. It is held [provisionally](Standing::Provisional), unless it was held before.
    pub(crate) fn hold(&mut self, key: &Key, mode: ClaimMode, lease_id: LockLeaseId) {
        self.places.hold(key, mode, lease_id, self.snapshot.expect("a claim names a snapshot"));
    }

    /// In order, so that two statements cannot deadlock by claiming the same rows. A row that the transaction has
    /// staged needs no lock, since nobody else can see it. Nor does it need one to write a row that it has put.
    pub(super) fn still_to_claim<'a>(
        &self,
        keys: &'a [Key],
        mode: ClaimMode,
        is_write: bool,
    ) -> SmallVec<[&'a Key; 4]> {
        let is_own = |key| {
            self.places.holds(key, mode)
                || self.staged.contains(key)
                || self.places.table_over(key).is_some()
                || is_write
                    && matches!(self.writes.get(key), Some(Write::Put(_)))
                    && !self.places.places.contains_key(key)
        };
        let mut keys: SmallVec<[&Key; 4]> = keys.iter().filter(|key| !is_own(key)).collect();
        keys.sort_unstable();
        keys.dedup();
        keys
    }
}

impl Transaction {
    /// For operators: each row lock that it holds, and each that it has asked for and not been granted.
    pub fn row_locks(&self) -> Vec<RowLock> {
        let (places, mut locks) = (&self.state().places, Vec::new());
        for (key, place) in &places.places {
            locks.extend(place.hold.map(|hold| RowLock {
                key: key.clone(),
                mode: hold.mode,
                is_granted: true,
            }));
            if !places.holds(key, place.wanted) && !places.is_only_trying {
                locks.push(RowLock { key: key.clone(), mode: place.wanted, is_granted: false });
            }
        }
        locks
    }

    /// Notes that it relies on a lock that is its session's. A rollback takes that back as it would a lock of its own.
    pub fn borrow_lock(&self, key: &Key) {
        let places = &mut self.state().places;
        if places.borrowed.insert(key.clone()) {
            places.reliances.push(Reliance::Borrowed(key.clone()));
        }
    }

    pub fn has_borrowed(&self, key: &Key) -> bool {
        self.state().places.borrowed.contains(key)
    }

    /// Whether its end has to give back any lock.
    pub fn has_locks_to_release(&self) -> bool {
        let places = &self.state().places;
        places.has_locks() && !places.is_committing
    }

    pub(crate) fn enter_queues(&self, checker: NodeId, keys: &[&Key], mode: ClaimMode) -> Claim {
        let mut state = self.state();
        keys.iter().for_each(|key| state.places.queue(key, checker, mode));
        state.places.has_lease = true;
        self.database.checkers(|checkers| checkers.lease(state.id, checker));
        let snapshot = state.snapshot.expect("rows are read before they are claimed");
        let (keys, holds_contested_row) =
            (keys.iter().copied().cloned().collect(), state.places.holds_contested_row);
        Claim {
            transaction: state.id,
            snapshot,
            mode,
            keys,
            holds_contested_row,
            passes_hints: false,
            is_errand: state.is_errand,
            precedence: Precedence::None,
        }
    }

    /// Leaves the queues in which it waits, and takes back the upgrades that it waits for.
    pub(crate) fn leave_unwanted_places(&self, state: &mut State) {
        state.places.ahead = None;
        let asked = std::mem::take(&mut state.places.asked);
        self.downgrade_if(state, asked.iter().cloned(), Place::awaits_upgrade);
        if state.places.queued > 0 {
            self.leave_if(state, asked, |_, place| place.hold.is_none());
        }
    }

    /// Before a wait for `awaited`: leaves the queues of the rows that were claimed ahead and have not been wanted.
    pub(super) fn leave_other_queues(&self, state: &mut State, awaited: &[&Key]) {
        if state.places.queued > 0 {
            let asked = state.places.asked.clone();
            self.leave_if(state, asked, |key, place| {
                place.hold.is_none() && awaited.binary_search(&key).is_err()
            });
        }
    }

    /// Says that a routine's statement has ended, and so does not want the rows that it has read and not locked.
    pub fn end_inner_statement(&self) {
        let state = &mut *self.state();
        if let Some(Ahead { keys, .. }) = state.places.ahead.take_if(|ahead| ahead.is_reached) {
            self.downgrade_if(state, keys.iter().cloned(), Place::awaits_upgrade);
            self.leave_if(state, keys, |_, place| place.hold.is_none());
        }
        let Places { places, asked, .. } = &mut state.places;
        asked.retain(|key| {
            places.get(key).is_some_and(|place| place.hold.is_none() || place.awaits_upgrade())
        });
    }

    /// Between two statements: leaves all that the first has not come to rely on.
    pub(crate) fn settle_places(&self, state: &mut State) {
        self.leave_unwanted_places(state);
        (state.places.has_met_deadlock, state.places.shy_tries) = (false, 0);
        let mark = std::mem::replace(&mut state.places.grants_before_statement, state.places.grants);
        self.leave_provisional_places(state, mark);
        let granted = std::mem::take(&mut state.places.granted);
        if std::mem::take(&mut state.places.has_upgraded) {
            self.downgrade_if(state, granted.into_iter().map(|(_, key)| key), Place::is_stronger_than_needed);
        }
        state.places.keep_reliances();
    }

    /// Leaves the keys that have been granted since `mark`, and are neither locks nor hints.
    pub(super) fn leave_provisional_places(&self, state: &mut State, mark: u64) {
        if state.places.held() > state.places.locks {
            let granted: SmallVec<[Key; 4]> = state.places.granted_since(mark).collect();
            self.leave_if(state, granted, |_, place| {
                place.is(Standing::Provisional) && place.is_first_granted_after(mark)
            });
        }
    }

    /// After a rollback to `savepoint`: gives back what it did not rely on then, and a lock that was shared then is shared
    /// again. The claim that tells others "in progress" stays.
    pub(crate) fn leave_places_since(&self, state: &mut State, savepoint: Locked) {
        let mut newer = state.places.stop_relying_since(savepoint.reliances);
        newer.extend(state.places.granted_since(savepoint.grants));
        for key in newer.iter().filter(|key| !is_row(key)) {
            state.places.raise(key, Standing::Hint, ClaimMode::Exclusive);
        }
        self.leave_if(state, newer.iter().cloned(), |_, place| place.is(Standing::Provisional));
        self.downgrade_if(state, newer, Place::is_stronger_than_needed);
    }

    /// Puts some locks back in the mode in which they are needed.
    fn downgrade_if(
        &self,
        state: &mut State,
        keys: impl IntoIterator<Item = Key>,
        is_unwanted: impl Fn(&Place) -> bool,
    ) {
        let mut downgraded = BTreeMap::<NodeId, Vec<_>>::new();
        for key in keys {
            let Some(place) = state.places.places.get_mut(&key).filter(|place| is_unwanted(place)) else {
                continue;
            };
            let hold = place.hold.as_mut().expect("only a lock that is held is upgraded");
            (hold.mode, place.wanted, hold.last_grant) =
                (hold.needed_mode, hold.needed_mode, hold.first_grant);
            downgraded.entry(place.checker).or_default().push((key, hold.mode));
        }
        for (checker, keys) in downgraded {
            self.abandon_early_checks(state);
            self.database.checkers(|checkers| checkers.downgrade(state.id, checker, keys));
        }
    }

    /// Whether `key` is one that the statement has taken on its way to others, and could give back unnoticed.
    pub(super) fn is_taken_early(state: &State, key: &Key) -> bool {
        state.places.is_of_statement(key) && !state.places.is_lock(key) && state.writes.get(key).is_none()
    }

    /// Leaves those of `keys` that have been [taken early](Self::is_taken_early), and every queue in which it is still waiting.
    pub(super) fn leave_unwritten_among(&self, state: &mut State, keys: &[Key]) {
        let early: Vec<Key> = keys.iter().filter(|key| Self::is_taken_early(state, key)).cloned().collect();
        self.leave_if(state, early, |_, _| true);
        self.leave_unwanted_places(state);
    }

    /// Keeps its locks, and its position in the queue of `awaited`, unless it holds that row in a weaker mode.
    /// Returns whether there was anything else.
    pub(super) fn leave_all_but_locks_and_keep_waiting(&self, state: &mut State, awaited: &Key) -> bool {
        let is_unwanted = |(key, place): &(&Key, &Place)| {
            is_row(key) && !place.is(Standing::Lock) && (*key != awaited || place.hold.is_some())
        };
        let keys: Vec<Key> = state.places.places.iter().filter(is_unwanted).map(|it| it.0.clone()).collect();
        let has_any = !keys.is_empty();
        self.leave_if(state, keys, |_, _| true);
        has_any
    }

    /// Unless it is a lock.
    pub(crate) fn leave_place(&self, key: &Key) {
        self.leave_if(&mut self.state(), [key.clone()], |_, place| !place.is(Standing::Lock));
    }

    fn leave_if(
        &self,
        state: &mut State,
        keys: impl IntoIterator<Item = Key>,
        is_unwanted: impl Fn(&Key, &Place) -> bool,
    ) {
        let mut left = BTreeMap::<NodeId, Vec<Key>>::new();
        for key in keys {
            if state.places.places.get(&key).is_some_and(|place| is_unwanted(&key, place))
                && let Some(checker) = state.places.remove(&key)
            {
                left.entry(checker).or_default().push(key);
            }
        }
        if left.is_empty() {
            return;
        }
        self.abandon_early_checks(state);
        // The lease goes with the last place, so that the transaction's end needs no second message.
        if state.places.is_empty() {
            return self.leave_all_places(state);
        }
        for (checker, keys) in left {
            // A checker looks for them from the newest back.
            for keys in keys.rchunks(MOST_KEYS_AT_ONCE) {
                self.database.checkers(|checkers| checkers.release(state.id, checker, keys.to_vec()));
            }
        }
    }

    pub(crate) fn leave_all_places(&self, state: &mut State) {
        if std::mem::take(&mut state.places.has_lease) {
            self.database.checkers(|checkers| checkers.end_lease(state.id, |_| state.places.is_committing));
        }
    }
}

/// False for the key whose lock tells others that the transaction is in progress.
fn is_row(key: &Key) -> bool {
    key.table() != Some(TableId::OUTCOMES)
}

fn is_of_system(key: &Key) -> bool {
    key.table() < Some(TableId::FIRST_FOR_USERS)
}
