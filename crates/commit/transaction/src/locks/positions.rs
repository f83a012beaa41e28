//! The queues in which a transaction stands, and leaving them.

use crate::Transaction;
use crate::locks::request::Inquiry;
use crate::state::State;
use crate::state::buffer::Write;
use protocol::message::check::{Claim, ClaimMode};
use protocol::{Key, NodeId};
use smallvec::SmallVec;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

/// A transaction claims no more rows than this. It meets its rivals for the rest at commit.
const MAX_PLACES: usize = 16_384;

#[derive(Default)]
pub struct Places {
    places: BTreeMap<Key, Place>,
    /// How many places are not held.
    queued: usize,
    /// Shared with the lease, which lapses if this stays false.
    activity: Option<Rc<Cell<bool>>>,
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

struct Place {
    checker: NodeId,
    /// `None` until its turn has come with the row unchanged.
    held: Option<ClaimMode>,
    saw_change: bool,
}

impl Places {
    pub fn note_activity(&mut self) {
        if let Some(activity) = &self.activity {
            activity.set(true);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    /// Whether the transaction holds the key, or queues for it.
    pub fn contains(&self, key: &Key) -> bool {
        self.places.contains_key(key)
    }

    pub fn checker_of(&self, key: &Key) -> Option<NodeId> {
        self.places.get(key).map(|place| place.checker)
    }

    pub fn held(&self) -> usize {
        self.places.len() - self.queued
    }

    pub fn saw_change(&self, key: &Key) -> bool {
        self.places.get(key).is_some_and(|place| place.saw_change)
    }

    pub fn note_change(&mut self, key: &Key) {
        self.places.get_mut(key).into_iter().for_each(|place| place.saw_change = true);
    }

    pub fn holds(&self, key: &Key, mode: ClaimMode) -> bool {
        let held = self.places.get(key).and_then(|place| place.held);
        held == Some(mode) || held == Some(ClaimMode::Exclusive)
    }

    pub fn queue(&mut self, key: &Key, checker: NodeId) {
        let place = self.places.entry(key.clone()).or_insert_with(|| {
            self.queued += 1;
            Place { checker, held: None, saw_change: false }
        });
        place.checker = checker;
    }

    pub fn hold(&mut self, key: &Key, mode: ClaimMode) {
        if let Some(place) = self.places.get_mut(key) {
            self.queued -= usize::from(place.held.replace(mode).is_none());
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
        let mut keys: SmallVec<_> =
            keys.iter().filter(|key| !is_own(key) && !self.staged.contains(key)).collect();
        keys.sort_unstable();
        keys.dedup();
        keys.truncate(MAX_PLACES.saturating_sub(self.places.held()));
        keys
    }
}

impl Transaction {
    /// For operators: each row lock that it holds, with its mode, and each that it is queued for, without.
    pub fn row_locks(&self) -> Vec<(Key, Option<ClaimMode>)> {
        self.state().places.places.iter().map(|(key, place)| (key.clone(), place.held)).collect()
    }

    pub(crate) fn enter_queues(&self, checker: NodeId, keys: &[&Key], mode: ClaimMode) -> Claim {
        let mut state = self.state();
        keys.iter().for_each(|key| state.places.queue(key, checker));
        let activity = state.places.activity.get_or_insert_default().clone();
        activity.set(true);
        self.database.checkers(|checkers| checkers.lease(state.id, checker, activity));
        let snapshot = state.snapshot.expect("rows are read before they are claimed");
        Claim { transaction: state.id, snapshot, mode, keys: keys.iter().copied().cloned().collect() }
    }

    pub(crate) fn leave_unwanted_places(&self, state: &mut State) {
        state.places.ahead = None;
        if state.places.queued > 0 {
            let left = state.places.remove_if(|_, place| place.held.is_none());
            self.leave(state, left);
        }
    }

    /// After a rollback to a savepoint. The claim that tells others "in progress" stays.
    pub(crate) fn leave_unwritten_places(&self, state: &mut State) {
        let State { places, writes, .. } = state;
        let left = places.remove_if(|key, place| {
            is_row(key) && place.held != Some(ClaimMode::Share) && writes.get(key).is_none()
        });
        self.leave(state, left);
    }

    /// Leaves those of `keys` that have not been written, and every queue in which it is still waiting.
    pub(super) fn leave_unwritten_among(&self, state: &mut State, keys: &[Key]) {
        let State { places, writes, .. } = state;
        let keys: BTreeSet<&Key> = keys.iter().filter(|key| writes.get(key).is_none()).collect();
        let left = places.remove_if(|key, place| place.held.is_none() || keys.contains(key));
        self.leave(state, left);
    }

    /// Keeps only its position in the queue of `awaited`, unless it holds that row in a weaker mode.
    pub(super) fn leave_rows_but_keep_waiting(&self, state: &mut State, awaited: &Key) {
        let left =
            state.places.remove_if(|key, place| is_row(key) && (key != awaited || place.held.is_some()));
        self.leave(state, left);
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
        if state.places.activity.take().is_some() {
            self.database.checkers(|checkers| checkers.end_lease(state.id, |_| false));
        }
    }
}

/// False for the key whose lock tells others that the transaction is in progress.
fn is_row(key: &Key) -> bool {
    key.table() != Some(protocol::TableId::OUTCOMES)
}
