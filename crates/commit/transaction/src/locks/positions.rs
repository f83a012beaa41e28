//! The queues in which a transaction stands, and leaving them.

use crate::Transaction;
use crate::locks::request::Inquiry;
use crate::state::State;
use crate::state::buffer::Write;
use protocol::message::check::{Claim, ClaimMode};
use protocol::{Key, NodeId, TableId};
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};

/// A transaction claims no more of its users' rows than this. It meets its rivals for the rest at commit.
const MAX_PLACES: usize = 16_384;

#[derive(Default)]
pub struct Places {
    places: BTreeMap<Key, Place>,
    /// How many places are not held.
    queued: usize,
    /// An upgrade has been asked for since [`Transaction::leave_unwanted_places`] last looked.
    may_await_upgrade: bool,
    has_lease: bool,
    /// It has been granted a row that changed while it waited.
    holds_contested_row: bool,
    /// How many locks have been granted so far, upgrades included.
    grants: u32,
    grants_before_statement: u32,
    pub ahead: Option<Ahead>,
    /// How often locks have been given back to break a cycle of our own making.
    pub times_given_way: u32,
}

/// A claim that was made before the statement got to its lock: beside the read of its rows, or
/// before a rerun.
pub struct Ahead {
    /// In order.
    keys: SmallVec<[Key; 2]>,
    mode: ClaimMode,
    pub inquiry: Inquiry,
}

impl Ahead {
    pub fn new(keys: &[&Key], mode: ClaimMode, inquiry: Inquiry) -> Ahead {
        Ahead { keys: keys.iter().copied().cloned().collect(), mode, inquiry }
    }

    pub fn covers(&self, keys: &[&Key], mode: ClaimMode) -> bool {
        self.mode == mode && keys.iter().all(|key| self.keys.binary_search(key).is_ok())
    }

    /// Given that it covers them.
    pub fn is_only_for(&self, keys: &[&Key]) -> bool {
        self.keys.len() == keys.len()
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
    held: Option<ClaimMode>,
    /// The mode in which it was first held.
    first_held: Option<ClaimMode>,
    /// The mode that was last asked for.
    wanted: ClaimMode,
    changes_seen: u8,
    is_promised: bool,
    /// The numbers of the grants by which it was first held, and by which it got its present mode.
    first_grant: u32,
    last_grant: u32,
}

impl Place {
    fn awaits_upgrade(&self) -> bool {
        self.held.is_some_and(|held| held != self.wanted && held != ClaimMode::Exclusive)
    }
}

impl Places {
    /// Stands for the locks that have been granted so far.
    pub fn mark(&self) -> u32 {
        self.grants
    }

    pub fn begin_statement(&mut self) {
        self.grants_before_statement = self.grants;
    }

    /// Whether the running statement is the first to hold the key, or to queue for it.
    pub fn is_of_statement(&self, key: &Key) -> bool {
        self.places
            .get(key)
            .is_some_and(|place| place.held.is_none() || place.first_grant > self.grants_before_statement)
    }

    /// Whether the lock on `key` was granted, or upgraded, after `mark`.
    pub fn is_granted_since(&self, key: &Key, mark: u32) -> bool {
        self.places.get(key).is_some_and(|place| place.last_grant > mark)
    }

    pub fn promise(&mut self, key: &Key) {
        self.places.get_mut(key).into_iter().for_each(|place| place.is_promised = true);
    }

    /// The locks that the client has asked for.
    pub fn promised(&self) -> impl Iterator<Item = &Key> {
        self.places.iter().filter(|(_, place)| place.is_promised).map(|(key, _)| key)
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn checker_of(&self, key: &Key) -> Option<NodeId> {
        self.places.get(key).map(|place| place.checker)
    }

    pub fn held(&self) -> usize {
        self.places.len() - self.queued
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
        let held = self.places.get(key).and_then(|place| place.held);
        held == Some(mode) || held == Some(ClaimMode::Exclusive)
    }

    pub fn queue(&mut self, key: &Key, checker: NodeId, wanted: ClaimMode) {
        let place = self.places.entry(key.clone()).or_insert_with(|| {
            self.queued += 1;
            Place {
                checker,
                held: None,
                first_held: None,
                wanted,
                changes_seen: 0,
                is_promised: false,
                first_grant: 0,
                last_grant: 0,
            }
        });
        place.checker = checker;
        place.wanted = wanted;
        self.may_await_upgrade |= place.held.is_some();
    }

    pub fn hold(&mut self, key: &Key, mode: ClaimMode) {
        if !self.holds(key, mode)
            && let Some(place) = self.places.get_mut(key)
        {
            self.grants = self.grants.saturating_add(1);
            place.last_grant = self.grants;
            self.holds_contested_row |= place.changes_seen > 0;
            // The checker makes an exclusive lock of two modes together.
            let mode = if place.held.is_some_and(|held| held != mode) { ClaimMode::Exclusive } else { mode };
            if place.held.replace(mode).is_none() {
                place.first_held = Some(mode);
                place.first_grant = self.grants;
                self.queued -= 1;
            }
        }
    }

    fn remove_if(&mut self, unwanted: impl Fn(&Key, &Place) -> bool) -> BTreeMap<NodeId, Vec<Key>> {
        let mut left = BTreeMap::<_, Vec<_>>::new();
        for (key, place) in self.places.extract_if(.., |key, place| unwanted(key, place)) {
            self.queued -= usize::from(place.held.is_none());
            left.entry(place.checker).or_default().push(key);
        }
        left
    }
}

impl State {
    /// In order, so that two statements cannot deadlock by claiming the same rows. A row that the transaction has
    /// itself inserted or staged needs no lock, since nobody else can see it.
    pub(super) fn still_to_claim<'a>(&self, keys: &'a [Key], mode: ClaimMode) -> SmallVec<[&'a Key; 4]> {
        let is_own =
            |key| self.places.holds(key, mode) || matches!(self.writes.get(key), Some(Write::Put(_)));
        let mut keys: SmallVec<[&Key; 4]> =
            keys.iter().filter(|key| !is_own(key) && !self.staged.contains(key)).collect();
        keys.sort_unstable();
        keys.dedup();
        // A lock on a name, on a table or on nothing at all is taken for its own sake, so it is never left out.
        let mut room = MAX_PLACES.saturating_sub(self.places.held());
        keys.retain(|key| {
            key.table() < Some(TableId::FIRST_FOR_USERS)
                || room.checked_sub(1).map(|left| room = left).is_some()
        });
        keys
    }
}

impl Transaction {
    /// For operators: each row lock that it holds, and each that it has asked for and not been granted.
    pub fn row_locks(&self) -> Vec<RowLock> {
        let (places, mut locks) = (&self.state().places, Vec::new());
        for (key, place) in &places.places {
            locks.extend(place.held.map(|mode| RowLock { key: key.clone(), mode, is_granted: true }));
            if !places.holds(key, place.wanted) {
                locks.push(RowLock { key: key.clone(), mode: place.wanted, is_granted: false });
            }
        }
        locks
    }

    pub(crate) fn enter_queues(&self, checker: NodeId, keys: &[&Key], mode: ClaimMode) -> Claim {
        let mut state = self.state();
        keys.iter().for_each(|key| state.places.queue(key, checker, mode));
        state.places.has_lease = true;
        self.database.checkers(|checkers| checkers.lease(state.id, checker));
        let snapshot = state.snapshot.expect("rows are read before they are claimed");
        let (keys, holds_contested_row) =
            (keys.iter().copied().cloned().collect(), state.places.holds_contested_row);
        Claim { transaction: state.id, snapshot, mode, keys, holds_contested_row }
    }

    pub(crate) fn leave_unwanted_places(&self, state: &mut State) {
        state.places.ahead = None;
        if state.places.queued > 0 {
            let left = state.places.remove_if(|_, place| place.held.is_none());
            self.leave(state, left);
        }
        if std::mem::take(&mut state.places.may_await_upgrade) {
            self.downgrade_if(state, Place::awaits_upgrade);
        }
    }

    /// After a rollback to the savepoint at `mark`: a lock that was shared then is shared again.
    pub(crate) fn undo_upgrades_since(&self, state: &mut State, mark: u32) {
        self.downgrade_if(state, |place| place.first_grant <= mark && place.last_grant > mark);
    }

    /// Puts some locks back in the mode in which they were first held.
    fn downgrade_if(&self, state: &mut State, is_unwanted: impl Fn(&Place) -> bool) {
        let mut downgraded = BTreeMap::<NodeId, Vec<_>>::new();
        for (key, place) in state.places.places.iter_mut().filter(|(_, place)| is_unwanted(place)) {
            let mode = place.first_held.expect("only a lock that is held is upgraded");
            (place.held, place.wanted) = (Some(mode), mode);
            place.last_grant = place.first_grant;
            downgraded.entry(place.checker).or_default().push((key.clone(), mode));
        }
        for (checker, keys) in downgraded {
            self.abandon_early_checks(state);
            self.database.checkers(|checkers| checkers.downgrade(state.id, checker, keys));
        }
    }

    /// After a rollback to the savepoint at `mark`. The claim that tells others "in progress" stays, and so does a
    /// lock that the client had asked for before then.
    pub(crate) fn leave_unwritten_places(&self, state: &mut State, mark: u32) {
        let State { places, writes, .. } = state;
        let left = places.remove_if(|key, place| {
            let is_earlier = place.is_promised && place.first_grant <= mark;
            is_row(key) && !is_earlier && place.held != Some(ClaimMode::Share) && writes.get(key).is_none()
        });
        self.leave(state, left);
    }

    /// Gives back the rows that were first locked after `mark`.
    pub(crate) fn leave_places_since(&self, state: &mut State, mark: u32) {
        let left = state.places.remove_if(|key, place| is_row(key) && place.first_grant > mark);
        self.leave(state, left);
    }

    /// Leaves those of `keys` that the statement has locked and not written, and every queue in which it is still waiting.
    pub(super) fn leave_unwritten_among(&self, state: &mut State, keys: &[Key]) {
        let State { places, writes, .. } = state;
        let keys: BTreeSet<&Key> =
            keys.iter().filter(|key| places.is_of_statement(key) && writes.get(key).is_none()).collect();
        let left = places.remove_if(|key, place| place.held.is_none() || keys.contains(key));
        self.leave(state, left);
    }

    /// Keeps the locks that the client has asked for, and its position in the queue of `awaited`, unless it holds that
    /// row in a weaker mode. Returns whether there was anything else.
    pub(super) fn leave_unpromised_rows_but_keep_waiting(&self, state: &mut State, awaited: &Key) -> bool {
        let left = state.places.remove_if(|key, place| {
            is_row(key) && !place.is_promised && (key != awaited || place.held.is_some())
        });
        let has_left_any = !left.is_empty();
        self.leave(state, left);
        has_left_any
    }

    pub(crate) fn leave_place(&self, key: &Key) {
        let state = &mut *self.state();
        let left = state.places.remove_if(|other, _| other == key);
        self.leave(state, left);
    }

    fn leave(&self, state: &mut State, places: BTreeMap<NodeId, Vec<Key>>) {
        if !places.is_empty() {
            self.abandon_early_checks(state);
        }
        // The lease goes with the last place, so that the transaction's end needs no second message.
        if !places.is_empty() && state.places.is_empty() {
            return self.leave_all_places(state);
        }
        for (checker, keys) in places {
            self.database.checkers(|checkers| checkers.release(state.id, checker, keys));
        }
    }

    pub(crate) fn leave_all_places(&self, state: &mut State) {
        if std::mem::take(&mut state.places.has_lease) {
            self.database.checkers(|checkers| checkers.end_lease(state.id, |_| false));
        }
    }
}

/// False for the key whose lock tells others that the transaction is in progress.
fn is_row(key: &Key) -> bool {
    key.table() != Some(TableId::OUTCOMES)
}
