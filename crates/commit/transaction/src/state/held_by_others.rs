//! What a transaction learns by finding a row locked: a lock is refused, or a search skips the row and then runs out.
//!
//! In PostgreSQL that is never the lock of a rival who had updated one of the same rows beforehand, since the two take
//! turns there. A delta takes no turn, and no read set has a lock in it. So the two must not both commit:
//!
//! - Whoever has found a row locked counts the rows of its deltas as read. It fails if the rival commits first.
//! - Its commit touches the *turn* of each row that it had updated or locked by then. A rival that holds locks passes
//!   no such touch with its own delta. It looks only when its snapshot moves, which that commit forces.

use super::State;
use super::buffer::{Target, Write};
use crate::{Isolation, Reading};
use protocol::row::Columns;
use protocol::{Key, Seldom, TableId};
use std::collections::BTreeSet;

#[derive(Default)]
pub(super) struct HeldByOthers {
    /// The mark of the writes when the running statement last skipped a row.
    skipped_at: usize,
    /// That up to which it has gone through them since, so that a loop does not do so for each refusal.
    relied_until: usize,
    /// The rows at which it relies on having had its turn.
    turns: Seldom<BTreeSet<Key>>,
}

impl HeldByOthers {
    /// For the beginning of each run of a statement.
    pub fn forget_skips(&mut self) {
        (self.skipped_at, self.relied_until) = (0, 0);
    }

    /// For a rollback of the writes since `mark`.
    pub fn undo_to(&mut self, mark: usize) {
        self.relied_until = self.relied_until.min(mark);
    }
}

impl State {
    /// This alone counts for nothing, or workers that bump one counter and then take a job would all conflict.
    pub(crate) fn note_skip(&mut self) {
        self.held_by_others.skipped_at = self.writes.mark();
    }

    /// For a search that has found fewer rows than it wanted.
    pub(super) fn rely_on_skips(&mut self) {
        let mark = std::mem::take(&mut self.held_by_others.skipped_at);
        self.rely_on_turns_before(mark);
    }

    pub(crate) fn note_lock_is_refused(&mut self) {
        self.rely_on_turns_before(self.writes.mark());
    }

    fn rely_on_turns_before(&mut self, mark: usize) {
        let start = self.held_by_others.relied_until;
        if mark <= start || self.isolation == Isolation::ReadCommitted {
            return;
        }
        self.held_by_others.relied_until = mark.min(self.writes.mark());
        for (row, _) in Vec::from_iter(self.writes.accesses_between(start..mark)) {
            let is_delta = self.writes.get(&row).is_some_and(Write::is_unlocked_delta);
            let is_users = row.table().is_some_and(|table| table >= TableId::FIRST_FOR_USERS);
            if is_delta {
                self.note(Reading::Columns(Columns::ALL), || Target::Key(row.clone()));
            }
            if is_delta || is_users && self.queue_entries.is_lock(&row) {
                self.held_by_others.turns.insert(row);
            }
        }
    }

    /// Due at the commit. A delta at such a row then counts as its replacement, which no other passes unasked.
    pub(crate) fn touch_turns(&mut self, has_keys_for_turns: bool) {
        for row in std::mem::take(&mut *self.held_by_others.turns) {
            // A rollback to a savepoint may have given the row up.
            if self.writes.get(&row).is_some() {
                self.writes.touch(&row);
                if has_keys_for_turns {
                    self.writes.touch(&turn_of(&row));
                }
            }
        }
    }

    pub(crate) fn relies_on_turns(&self) -> bool {
        !self.held_by_others.turns.is_empty()
    }

    /// The turns that must be untouched if its snapshot is to move, each with its row.
    pub(super) fn turns_not_taken(&self) -> Vec<(Key, Key)> {
        let rows = if self.queue_entries.has_locks() { self.writes.unlocked_deltas() } else { Vec::new() };
        rows.into_iter().map(|row| (turn_of(&row), row)).collect()
    }
}

fn turn_of(row: &Key) -> Key {
    Key::new(row.bucket(), TableId::TURNS, &row[1..])
}
