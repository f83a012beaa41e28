//! Going through millions of reads and writes without keeping the thread from its other sessions.
//!
//! Invariant: whenever the thread is given up, other sessions may look at the state, and nobody else changes it. So a pass that
//! only reads keeps it borrowed throughout, and one that changes it borrows it anew for each slice.

use super::{Savepoint, State};
use crate::Transaction;
use governor::{Pace, STEPS_PER_SLICE};
use protocol::{Key, rarely, timing};
use std::cell::Ref;

const MOST_UNBROKEN_STEPS: usize = 4 * governor::STEPS_PER_TURN;

impl State {
    /// Whether to give back the locks since `start` would take more than one slice.
    pub(crate) fn has_locked_much_since(&self, start: Savepoint) -> bool {
        self.queue_entries.steps_since(start.locks) >= STEPS_PER_SLICE
    }
}

impl Transaction {
    /// For whatever another session may ask, which can come in the middle of [a pass](Self::in_turns).
    pub(crate) fn observed_state(&self) -> Ref<'_, State> {
        self.state.borrow()
    }

    /// The transaction itself must do nothing else until this returns. `pass` must take no step while it has borrowed a part
    /// of the database.
    #[inline]
    pub(crate) async fn in_turns<T>(&self, pass: impl FnOnce(&State, &Pace) -> T) -> T {
        let steps = {
            let state = self.observed_state();
            state.writes.iter().len() + state.reads.mark()
        };
        let pass = |pace: &Pace| pass(&self.observed_state(), pace);
        if steps <= MOST_UNBROKEN_STEPS {
            return pass(&Pace::default());
        }
        rarely(|| governor::in_turns(|| self.database.sleep(timing::RESOLUTION), pass)).await
    }

    /// The same without an `await`, for code that a session runs.
    #[inline]
    pub(crate) fn go_through<T>(&self, pass: impl FnOnce(&State, &Pace) -> T) -> T {
        pass(&self.observed_state(), &Pace::giving_way())
    }

    /// Lets other sessions run between two slices of a change.
    pub(crate) fn give_way(&self) {
        // This keeps out a confirmation in the background, which would meet a half-changed state.
        let _state = self.observed_state();
        governor::give_way();
    }

    /// Goes through any number of `items`, for a caller that changes the state with each.
    #[inline]
    pub(crate) fn in_slices<'a, T>(&self, items: &'a [T]) -> impl Iterator<Item = &'a T> {
        items.iter().enumerate().map(|(place, item)| {
            if (place + 1).is_multiple_of(STEPS_PER_SLICE) {
                self.give_way();
            }
            item
        })
    }

    /// Undoes all but a slice of the writes since `mark`, and passes on the keys from which it has taken a delta back.
    #[inline]
    pub(super) fn undo_most_writes(&self, mark: usize, mut note_counted: impl FnMut(&mut State, Key)) {
        while self.state().writes.count_since(mark) > STEPS_PER_SLICE {
            let mut state = self.state();
            let counted = state.writes.undo_newest(STEPS_PER_SLICE);
            counted.into_iter().for_each(|key| note_counted(&mut state, key));
            drop(state);
            self.give_way();
        }
    }

    /// As [`State::undo_statement`], for a statement of any size.
    pub(crate) fn undo_statement(&self) {
        if !self.state().is_between_statements {
            let (writes, locks) = self
                .go_through(|state, _| (state.statement_writes, state.queue_entries.start_of_statement()));
            self.undo_most_writes(writes, |_, _| {});
            self.stop_relying_on_most(locks);
        }
        self.state().undo_statement();
    }

    /// For one that has ended. To drop it would free all its writes and locks at once.
    #[inline]
    pub(super) fn leave_litter(&self, state: &mut State) {
        if state.writes.iter().len() + state.queue_entries.held() > MOST_UNBROKEN_STEPS {
            self.database.add_litter(state.writes.take_apart().chain(state.queue_entries.take_apart()));
        }
    }
}
