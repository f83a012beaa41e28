//! Taking a cursor's reads out of the read set, so that the snapshot can move and the cursor can make them again.
//!
//! Invariant: when the statement ends, either the reads have been made again and gave what the client was told, or
//! they count as before at the same snapshot, or the transaction is doomed.

use super::State;
use super::buffer::Read;
use crate::Transaction;
use protocol::Epoch;
use std::ops::Range;

/// Reads whose results a client has seen, and the snapshot at which they held.
pub(super) struct Retraction {
    snapshot: Option<Epoch>,
    reads: Vec<Read>,
}

impl Transaction {
    /// Those reads no longer count. If they `were_shown` to a client, [`Self::confirm_retraction`] must follow.
    pub fn retract_reads(&self, positions: Range<usize>, were_shown: bool) {
        let state = &mut *self.state();
        if were_shown && state.retraction.is_none() {
            let reads = state.reads.iter().take(positions.end).skip(positions.start);
            let reads = reads.filter(|read| !read.required).cloned().collect();
            state.retraction = Some(Box::new(Retraction { snapshot: state.snapshot(), reads }));
        }
        state.reads.retract(positions);
    }

    /// Says that the statement has made the retracted reads again, and that all that was shown still holds.
    pub fn confirm_retraction(&self) {
        self.state().retraction = None;
    }
}

impl State {
    /// For the end of a statement, which has failed if it leaves a retraction.
    pub(super) fn take_retraction_back(&mut self) {
        let Some(retraction) = self.retraction.take() else { return };
        self.is_doomed |= retraction.snapshot != self.snapshot() && !retraction.reads.is_empty();
        retraction.reads.into_iter().for_each(|read| self.reads.push(read));
    }
}
