//! What a session puts back before it runs a statement, a script or a pipeline again.
//!
//! Invariant: a second run finds the session as the first did, and does not repeat what nothing can undo.

use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;

use catalog::Oid;
use planner::expression::Effect;
use types::Value;

use super::{Context, Revocable};

/// Past this many deeds, numbers are no longer remembered, and a second run draws new ones.
const MOST_REMEMBERED_NUMBERS: usize = 65_536;
/// The same, for a sequence that has not been set so far.
const MOST_NUMBERS_BEFORE_A_SET: usize = 16;

/// A session as it was before something that may have to be run again.
pub struct Mark {
    state: Revocable,
    own_settings: Rc<BTreeSet<String>>,
    sequence_values: Rc<Vec<(Oid, i64)>>,
    notices: usize,
    deeds: usize,
    locks: usize,
}

/// The effects that no rollback undoes, such as `setval`, for as long as their statement may be run again.
#[derive(Default)]
pub struct Deeds {
    /// Those of the present run, in order.
    done: Vec<Deed>,
    /// Those of a discarded run that the present one has not come to.
    ahead: VecDeque<Deed>,
    /// The incarnations of the sequences that have been set.
    set_sequences: BTreeSet<u64>,
}

#[derive(PartialEq)]
enum Deed {
    Call {
        effect: Effect,
        arguments: Vec<Value>,
        result: Value,
    },
    Set {
        incarnation: u64,
        last: i64,
        called: bool,
    },
    /// If there is a `Set` of its sequence, before or after it, a second run must be given the same number.
    Draw {
        incarnation: u64,
        value: i64,
    },
}

/// What a discarded run did to a sequence that is now to be set.
#[derive(PartialEq)]
pub(crate) enum EarlierSet {
    None,
    Same,
    Different,
}

impl Context {
    pub fn mark(&self) -> Mark {
        // Every field is named, so that whoever adds one must decide whether a second run may see the first's.
        let Context {
            state,
            own_settings,
            sequence_values,
            notices,
            deeds,
            locks,
            // No statement changes these.
            services: _,
            process_id: _,
            user: _,
            login: _,
            gave_password: _,
            database: _,
            database_name: _,
            initial_settings: _,
            run_utility: _,
            grants_by_default: _,
            // These follow the transaction, and a statement that has a snapshot cannot change them.
            transaction_time: _,
            statement_time: _,
            isolation: _,
            has_snapshot: _,
            committed_channels: _,
            // Whoever raises one of these lowers it again.
            is_ahead_of_client: _,
            routines_may_change_schema: _,
            could_rewrite_online: _,
            // `state` says how many of them count.
            deferred: _,
            // A second run must ask for the same name, or it would wait for a new lock each time.
            temporary_schema_number: _,
            // An export ends with its transaction, and a second run gives it another name.
            exports: _,
            // These change no answer.
            rights: _,
            activity: _,
            volatile_reads: _,
            serials: _,
        } = self;
        Mark {
            state: state.borrow().clone(),
            own_settings: own_settings.borrow().clone(),
            sequence_values: sequence_values.borrow().clone(),
            notices: notices.borrow().len(),
            deeds: deeds.borrow().done.len(),
            locks: locks.mark(),
        }
    }

    /// Undoes what has been done to the session since `mark`, so that it can be run again.
    pub fn go_back_to(&self, mark: &Mark) {
        let Mark { state, own_settings, sequence_values, notices, deeds: deeds_done, locks } = mark;
        self.locks.go_back_to(*locks);
        self.state.replace(state.clone());
        self.own_settings.replace(own_settings.clone());
        self.sequence_values.replace(sequence_values.clone());
        self.notices.borrow_mut().truncate(*notices);
        let Deeds { done, ahead, set_sequences } = &mut *self.deeds.borrow_mut();
        for deed in done.drain(done.len().min(*deeds_done)..).rev() {
            if !matches!(deed, Deed::Draw { incarnation, .. } if !set_sequences.contains(&incarnation)) {
                ahead.push_front(deed);
            }
        }
    }

    /// As [`Self::go_back_to`], for a transaction that has been rolled back. What it learned of the catalog stays.
    pub fn go_back_between_transactions(&self, mark: &Mark) {
        let catalog = self.catalog();
        self.go_back_to(mark);
        self.state.borrow_mut().catalog = catalog;
    }

    /// To be called once nothing that the session has run so far can be run again.
    #[inline]
    pub fn forget_deeds(&self) {
        let mut deeds = self.deeds.borrow_mut();
        if !deeds.done.is_empty() || !deeds.ahead.is_empty() {
            *deeds = Deeds::default();
        }
    }
}

impl Deeds {
    /// The result of a discarded run's call, if it made the same. The caller then only [notes](Self::note_call) it.
    pub(crate) fn earlier_call(&mut self, wanted: Effect, given: &[Value]) -> Option<Value> {
        let is_same = |deed: &Deed| matches!(deed, Deed::Call { effect, arguments, .. } if *effect == wanted && arguments == given);
        match self.ahead.remove(self.ahead.iter().position(is_same)?)? {
            Deed::Call { result, .. } => Some(result),
            _ => None,
        }
    }

    pub(crate) fn note_call(&mut self, effect: Effect, arguments: &[Value], result: &Value) {
        self.done.push(Deed::Call { effect, arguments: arguments.to_vec(), result: result.clone() });
    }

    pub(crate) fn earlier_set(&mut self, incarnation: u64, last: i64, called: bool) -> EarlierSet {
        self.drop_leading_draws();
        let is_of_sequence =
            |deed: &Deed| matches!(deed, Deed::Set { incarnation: it, .. } if *it == incarnation);
        let Some(place) = self.ahead.iter().position(is_of_sequence) else { return EarlierSet::None };
        if self.ahead[place] == (Deed::Set { incarnation, last, called }) {
            self.ahead.remove(place);
            return EarlierSet::Same;
        }
        EarlierSet::Different
    }

    /// Once a sequence has been set otherwise than before, what the discarded run drew from it is of no use.
    pub(crate) fn drop_draws(&mut self, of: u64) {
        self.ahead.retain(|deed| !matches!(deed, Deed::Draw { incarnation, .. } if *incarnation == of));
    }

    pub(crate) fn note_set(&mut self, incarnation: u64, last: i64, called: bool) {
        self.set_sequences.insert(incarnation);
        self.done.push(Deed::Set { incarnation, last, called });
    }

    /// The number that a discarded run drew at this point, if it had set the sequence.
    #[inline]
    pub(crate) fn earlier_draw(&mut self, from: u64) -> Option<i64> {
        match *self.ahead.front()? {
            Deed::Draw { incarnation, value } if incarnation == from => self.ahead.pop_front().map(|_| value),
            Deed::Draw { .. } if self.has_set(from) => {
                // The runs have parted, and a number that was kept for later would then come out of order.
                self.drop_leading_draws();
                None
            }
            _ => None,
        }
    }

    #[inline]
    pub(crate) fn note_draw(&mut self, incarnation: u64, value: i64) {
        let most =
            if self.has_set(incarnation) { MOST_REMEMBERED_NUMBERS } else { MOST_NUMBERS_BEFORE_A_SET };
        if self.done.len() < most {
            self.done.push(Deed::Draw { incarnation, value });
        }
    }

    fn has_set(&self, incarnation: u64) -> bool {
        self.set_sequences.contains(&incarnation)
    }

    fn drop_leading_draws(&mut self) {
        while let Some(Deed::Draw { .. }) = self.ahead.front() {
            self.ahead.pop_front();
        }
    }
}
