//! What a session puts back before it runs a statement, a script or a pipeline again.
//!
//! Invariant: a second run finds the session as the first did, and does not repeat what nothing can undo.

use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;

use catalog::{Oid, Sequence};
use planner::expression::Effect;
use types::Value;

use super::{Context, Revocable};

/// Past this many effects, numbers are no longer remembered, and a second run draws new ones.
const MOST_REMEMBERED_NUMBERS: usize = 65_536;
/// The same, for a sequence that has not been set so far.
const MOST_NUMBERS_BEFORE_A_SET: usize = 16;

/// A session as it was before something that may have to be run again.
#[derive(Clone)]
pub struct Mark {
    state: Revocable,
    own_settings: Rc<BTreeSet<String>>,
    sequence_values: Rc<Vec<(Oid, i64)>>,
    notices: usize,
    effects: usize,
    locks: usize,
}

/// The effects that no rollback undoes, such as `setval`, for as long as their statement may be run again.
#[derive(Default)]
pub struct NonTransactionalEffects {
    /// Those of the present run, in order.
    done: Vec<NonTransactionalEffect>,
    /// Those of a discarded run that the present one has not come to.
    ahead: VecDeque<NonTransactionalEffect>,
    /// The sequences that have been set.
    set_sequences: BTreeSet<Counter>,
    /// Those that the present run has set otherwise than any discarded one.
    set_anew: BTreeSet<Counter>,
    /// The incarnations that these runs have made themselves.
    own_incarnations: BTreeSet<u64>,
    /// When the transaction began that drew the first of those numbers.
    pub drawn_since: Option<protocol::Epoch>,
    /// See [`Context::note_replay`].
    is_reported: bool,
}

/// What counts on from one run to the next.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Counter {
    /// A sequence, whatever incarnations others give it meanwhile.
    Shared(Oid),
    /// An incarnation that goes with the run that made it.
    Own(u64),
}

#[derive(PartialEq)]
enum NonTransactionalEffect {
    Call {
        effect: Effect,
        arguments: Vec<Value>,
        result: Value,
    },
    Set {
        counter: Counter,
        to: Setting,
        went_back: bool,
    },
    /// If there is a `Set` of its sequence, before or after it, a second run must be given the same number.
    Draw {
        counter: Counter,
        value: i64,
    },
}

/// The last value, and whether it has been handed out.
type Setting = (i64, bool);

/// What is left to do of a `setval`, after what discarded runs have done.
pub enum SetToDo {
    Nothing { went_back: bool },
    Set { may_go_back: bool },
}

impl Context {
    pub fn mark(&self) -> Mark {
        // Every field is named, so that whoever adds one must decide whether a second run may see the first's.
        let Context {
            state,
            own_settings,
            sequence_values,
            notices,
            effects,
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
            introspection: _,
            is_commands_own: _,
            imposed_rules: _,
            // These follow the transaction, and a statement that has a snapshot cannot change them.
            transaction_time: _,
            statement_time: _,
            is_in_block: _,
            is_alone: _,
            isolation: _,
            has_snapshot: _,
            has_savepoint: _,
            committed_channels: _,
            // Whoever raises one of these lowers it again.
            is_ahead_of_client: _,
            looped_tables: _,
            suspended: _,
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
            newer_catalog: _,
            serials: _,
            draws: _,
            own_positions: _,
            has_many_changes: _,
            has_cursors: _,
            cursors_tables: _,
        } = self;
        Mark {
            state: state.borrow().clone(),
            own_settings: own_settings.borrow().clone(),
            sequence_values: sequence_values.borrow().clone(),
            notices: notices.borrow().len(),
            effects: effects.borrow().done.len(),
            locks: locks.mark(),
        }
    }

    /// The notices that were waiting to be sent at `mark`.
    pub fn notices_before(&self, mark: &Mark) -> Vec<(&'static str, types::Error)> {
        self.notices.borrow().iter().take(mark.notices).cloned().collect()
    }

    /// Undoes what has been done to the session since `mark`, so that it can be run again.
    pub fn go_back_to(&self, mark: &Mark) {
        let Mark { state, own_settings, sequence_values, notices, effects: effects_done, locks } = mark;
        self.locks.go_back_to(*locks);
        self.state.replace(state.clone());
        self.own_settings.replace(own_settings.clone());
        self.sequence_values.replace(sequence_values.clone());
        self.notices.borrow_mut().truncate(*notices);
        let NonTransactionalEffects { done, ahead, set_sequences, set_anew, .. } =
            &mut *self.effects.borrow_mut();
        for recorded in done.drain(done.len().min(*effects_done)..).rev() {
            if let NonTransactionalEffect::Set { counter, .. } = &recorded {
                set_anew.remove(counter);
            }
            if !matches!(recorded, NonTransactionalEffect::Draw { counter, .. } if !set_sequences.contains(&counter))
            {
                ahead.push_front(recorded);
            }
        }
    }

    /// As [`Self::go_back_to`], for a transaction that has been rolled back. What it learned of the catalog stays.
    pub fn go_back_between_transactions(&self, mark: &Mark) {
        let catalog = self.catalog();
        self.go_back_to(mark);
        self.state.borrow_mut().catalog = catalog;
    }

    /// Says whether the statements that follow are ones whose client has been told that they are done.
    pub fn note_replay(&self, is_replay: bool) {
        self.effects.borrow_mut().is_reported = is_replay;
    }

    /// Fails if a discarded run has set a sequence back, and the one that ends here has not. Its client must hear of that.
    #[inline]
    pub fn check_discarded_runs(&self) -> types::Result<()> {
        let effects = self.effects.borrow();
        let is_set_back = |effect: &_| {
            matches!(effect, NonTransactionalEffect::Set { counter: counter @ Counter::Shared(_), went_back: true, .. }
                if !effects.set_anew.contains(counter))
        };
        if !effects.ahead.iter().any(is_set_back) {
            return Ok(());
        }
        let message =
            "could not serialize access, and a sequence has been set back by a try that was given up";
        Err(types::Error::new(types::code::SERIALIZATION_FAILURE, message))
    }

    /// To be called once nothing that the session has run so far can be run again.
    #[inline]
    pub fn forget_effects(&self) {
        let mut effects = self.effects.borrow_mut();
        if !effects.done.is_empty() || !effects.ahead.is_empty() || !effects.own_incarnations.is_empty() {
            *effects = NonTransactionalEffects::default();
        }
    }
}

impl NonTransactionalEffects {
    /// The result of a discarded run's call, if it made the same. The caller then only [notes](Self::note_call) it.
    pub fn earlier_call(&mut self, wanted: Effect, given: &[Value]) -> Option<Value> {
        let is_same = |recorded: &NonTransactionalEffect| matches!(recorded, NonTransactionalEffect::Call { effect, arguments, .. } if *effect == wanted && arguments == given);
        match self.ahead.remove(self.ahead.iter().position(is_same)?)? {
            NonTransactionalEffect::Call { result, .. } => Some(result),
            _ => None,
        }
    }

    pub fn note_call(&mut self, effect: Effect, arguments: &[Value], result: &Value) {
        self.done.push(NonTransactionalEffect::Call {
            effect,
            arguments: arguments.to_vec(),
            result: result.clone(),
        });
    }

    pub fn note_own_incarnation(&mut self, sequence: &Sequence) {
        self.own_incarnations.insert(sequence.incarnation);
    }

    pub fn set_to_do(&mut self, sequence: &Sequence, wanted: Setting) -> SetToDo {
        self.drop_leading_draws();
        let counter = self.counter(sequence);
        match self.first_set_ahead(counter) {
            Some((place, to, went_back)) if to == wanted => {
                self.ahead.remove(place);
                SetToDo::Nothing { went_back }
            }
            Some(_) => SetToDo::Set { may_go_back: false },
            None => SetToDo::Set { may_go_back: !self.is_reported || matches!(counter, Counter::Own(_)) },
        }
    }

    /// Once a sequence has been set otherwise than before, what the discarded run drew from it is of no use.
    pub fn drop_draws(&mut self, sequence: &Sequence) {
        let of = self.counter(sequence);
        self.set_anew.insert(of);
        self.ahead.retain(
            |recorded| !matches!(recorded, NonTransactionalEffect::Draw { counter, .. } if *counter == of),
        );
    }

    pub fn note_set(&mut self, sequence: &Sequence, to: Setting, went_back: bool) {
        let counter = self.counter(sequence);
        self.set_sequences.insert(counter);
        self.done.push(NonTransactionalEffect::Set { counter, to, went_back });
    }

    /// The number that a discarded run drew at this point, if it had set the sequence.
    #[inline]
    pub fn earlier_draw(&mut self, sequence: &Sequence) -> Option<i64> {
        let (next, from) = (self.ahead.front()?, self.counter(sequence));
        match *next {
            NonTransactionalEffect::Draw { counter, value } if counter == from => {
                self.ahead.pop_front().map(|_| value)
            }
            NonTransactionalEffect::Draw { .. } if self.set_sequences.contains(&from) => {
                // The runs have parted, and a number that was kept for later would then come out of order.
                self.drop_leading_draws();
                None
            }
            _ => None,
        }
    }

    /// Whether a discarded run has set the sequence back at a point that the present one has yet to reach.
    #[inline]
    pub fn is_set_back_too_soon(&self, sequence: &Sequence) -> bool {
        !self.ahead.is_empty()
            && self.first_set_ahead(self.counter(sequence)).is_some_and(|(.., went_back)| went_back)
    }

    #[inline]
    pub fn note_draw(&mut self, sequence: &Sequence, value: i64) {
        let counter = self.counter(sequence);
        let has_set = self.set_sequences.contains(&counter);
        if self.done.len() < if has_set { MOST_REMEMBERED_NUMBERS } else { MOST_NUMBERS_BEFORE_A_SET } {
            self.done.push(NonTransactionalEffect::Draw { counter, value });
        }
    }

    fn counter(&self, sequence: &Sequence) -> Counter {
        if self.own_incarnations.contains(&sequence.incarnation) {
            Counter::Own(sequence.incarnation)
        } else {
            Counter::Shared(sequence.oid)
        }
    }

    /// Its place, what it set, and whether that went back.
    fn first_set_ahead(&self, of: Counter) -> Option<(usize, Setting, bool)> {
        self.set_sequences.get(&of)?;
        self.ahead.iter().enumerate().find_map(|(place, recorded)| match *recorded {
            NonTransactionalEffect::Set { counter, to, went_back } if counter == of => {
                Some((place, to, went_back))
            }
            _ => None,
        })
    }

    fn drop_leading_draws(&mut self) {
        while let Some(NonTransactionalEffect::Draw { .. }) = self.ahead.front() {
            self.ahead.pop_front();
        }
    }
}
