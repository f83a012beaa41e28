//! What a transaction learns by finding a row locked: a lock is refused, a wait is given up, or a search skips the row and then runs out.
//!
//! In PostgreSQL that is never the lock of a rival who had updated one of the same rows beforehand, since the two take
//! turns there. A delta takes no turn, and no read set has a lock in it. So the two must not both commit:
//!
//! - Whoever has found a row locked counts the rows of its deltas as read. It fails if the rival commits first.
//! - Its commit touches the *turn* of each row that it had updated or locked by then. A rival that may hold a key passes
//!   no such touch with its own delta. It looks only when its snapshot moves, which that commit forces.

use super::State;
use super::buffer::{Target, Write};
use crate::{Error, Isolation, Reading, Result, Transaction};
use protocol::row::Columns;
use protocol::{ClusterVersion, Key, Seldom, TableId};

#[derive(Default)]
pub(super) struct HeldByOthers {
    /// The mark of the writes when the running statement last skipped a row.
    skipped_at: usize,
    /// That when it began to wait for a lock which it has not got.
    waiting_at: usize,
    /// A rollback may have freed a key for which a rival had been refused.
    has_rolled_back: bool,
    /// That up to which it has gone through them, so that a loop does not do so for each refusal.
    relied_until: usize,
    /// The rows at which it relies on having had its turn, each with whether it had only added to that.
    turns: Seldom<Vec<(Key, bool)>>,
    turns_before_statement: usize,
}

impl HeldByOthers {
    pub fn begin_statement(&mut self) {
        (self.skipped_at, self.waiting_at, self.turns_before_statement) = (0, 0, self.turns.len());
    }

    pub fn undo_statement(&mut self) {
        (self.skipped_at, self.relied_until) = (0, 0);
        if self.turns.len() > self.turns_before_statement {
            self.turns.truncate(self.turns_before_statement);
        }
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

    pub(crate) fn note_wait_for_lock(&mut self, is_over: bool) {
        self.held_by_others.waiting_at = if is_over { 0 } else { self.writes.mark() };
    }

    /// Due before a rollback to a savepoint, which is the only way on from a wait that was cancelled or ended in a deadlock.
    pub(super) fn rely_on_wait_given_up(&mut self) {
        self.held_by_others.has_rolled_back = true;
        let mark = std::mem::take(&mut self.held_by_others.waiting_at);
        self.rely_on_turns_before(mark.min(self.writes.mark()));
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
                self.held_by_others.turns.push((row, is_delta));
            }
        }
    }

    pub(crate) fn relies_on_turns(&self) -> bool {
        !self.held_by_others.turns.is_empty()
    }

    /// The turns that must be untouched if its snapshot is to move, each with its row.
    pub(super) fn turns_not_taken(&self) -> Vec<(Key, Key)> {
        let mut rows = self.writes.unlocked_deltas();
        // Any other write may have come with a hint that keeps others out, as a child's does at its parent.
        let may_have_held = self.queue_entries.has_locks()
            || self.queue_entries.is_any_asked_for
            || self.held_by_others.has_rolled_back
            || self.writes.iter().len() > rows.len();
        if !may_have_held {
            rows.clear();
        }
        rows.into_iter().map(|row| (turn_of(&row), row)).collect()
    }
}

impl Transaction {
    /// For a lock that is kept outside the checkers, or one that was refused before the statement had made its writes.
    pub fn note_lock_is_refused(&self) {
        self.state().note_lock_is_refused();
    }

    /// For a wait that the checkers know nothing of.
    pub fn note_wait_for_lock(&self) {
        self.state().note_wait_for_lock(false);
    }

    /// Due at the commit. It replaces the rows to which it has added, since another's delta would pass a delta unasked.
    pub(crate) async fn touch_turns(&self) -> Result<()> {
        let mut turns = std::mem::take(&mut *self.state().held_by_others.turns);
        // A rollback to a savepoint gives a lock up. But a delta never had the turn that it stood for.
        turns.retain(|(row, is_delta)| *is_delta || self.state().writes.get(row).is_some());
        let mut rows = Vec::from_iter(turns.into_iter().map(|(row, _)| row));
        rows.iter().filter(|row| self.state().writes.get(row).is_none()).for_each(|row| self.touch(row));
        if self.database.cluster_version() >= ClusterVersion::V11 {
            rows.iter().for_each(|row| self.touch(&turn_of(row)));
        }
        rows.retain(|row| matches!(self.state().writes.get(row), Some(Write::Add { .. })));
        for (key, row) in rows.iter().zip(self.get(&rows, Columns::ALL).await?) {
            self.put(key.clone(), row.ok_or_else(|| Error::Conflict(key.clone()))?)?;
        }
        Ok(())
    }
}

fn turn_of(row: &Key) -> Key {
    Key::new(row.bucket(), TableId::TURNS, &row[1..])
}
