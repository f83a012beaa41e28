//! READ COMMITTED within a routine: a snapshot for each of its statements, and then its caller's again.
//!
//! The caller may have more to read, so the snapshot goes back. Whatever is written keeps the snapshot at which it was
//! made as its [base](super::read_committed), so the commit needs to know nothing of this.
//!
//! Invariant: the snapshot is behind an earlier one only until the client's statement ends.

use super::{Savepoint, State};
use crate::read::holds::InUse;
use crate::state::snapshot::Grounds;
use crate::{Error, Isolation, Result, Transaction};
use protocol::{Epoch, Key};

/// The snapshot of a statement while one of its routine's runs.
pub struct Outer {
    snapshot: Epoch,
    locks_before_snapshot: u64,
    _in_use: InUse,
}

impl State {
    pub(super) fn go_on_to_newest_snapshot(&mut self) {
        if let Some(newest) = self.statements.newest {
            self.leave_snapshot_for(newest);
        }
    }
}

impl Transaction {
    /// Takes a fresh snapshot. Unless the statement is to be run again, [`Self::return_to`] must follow.
    pub async fn begin_inner_statement(&self) -> Result<Outer> {
        let outer = self.keep_snapshot().await?;
        self.take_snapshot_for_statement().await?;
        Ok(outer)
    }

    /// Under READ COMMITTED, runs a part of a statement at a fresh snapshot. At any other level, just runs it.
    pub async fn at_own_snapshot<T, E: From<Error>>(
        &self,
        part: impl Future<Output = std::result::Result<T, E>>,
    ) -> std::result::Result<T, E> {
        if self.isolation() != Isolation::ReadCommitted {
            return part.await;
        }
        let outer = self.begin_inner_statement().await?;
        part.await.inspect(|_| self.return_to(outer))
    }

    /// The present snapshot, to [return to](Self::return_to) should it move.
    async fn keep_snapshot(&self) -> Result<Outer> {
        assert_eq!(self.isolation(), Isolation::ReadCommitted, "only this level has several snapshots");
        let snapshot = self.snapshot().await?;
        let locks_before_snapshot = self.state().statements.locks_before_snapshot;
        Ok(Outer { snapshot, locks_before_snapshot, _in_use: self.database.use_snapshot(snapshot) })
    }

    pub fn return_to(&self, outer: Outer) {
        let state = &mut *self.state();
        state.go_on_to_newest_snapshot();
        let newest = state.snapshot().expect("the inner statement had one");
        if newest > outer.snapshot {
            // A lock grant that came at the newer snapshot would not tell that its row has changed since the older.
            self.leave_unwanted_queues(state);
            state.leave_snapshot_for(newest);
            state.move_snapshot(outer.snapshot, Grounds::Returned);
            state.statements.locks_before_snapshot = outer.locks_before_snapshot;
        }
    }

    /// Undoes a routine's statement that began at `start`, to run it again. Unlike a rollback, this gives back no key.
    pub fn undo_inner_statement(&self, start: Savepoint) {
        let state = &mut *self.state();
        state.undo_unseen(start);
        state.queue_entries.undo_since(start.locks);
    }

    /// A key that a routine has locked may have changed between its caller's snapshot and its own. To find it locked
    /// would not tell the caller of that.
    pub(crate) async fn catch_up_with_inner_locks(&self, keys: &[Key]) -> Result<()> {
        let (snapshot, newest) = (self.snapshot().await?, self.state().statements.newest);
        let is_doubtful = |key: &&Key| self.state().queue_entries.is_held_from_after(key, snapshot);
        let doubtful: Vec<Key> = keys.iter().filter(is_doubtful).cloned().collect();
        self.catch_up_if_changed(&doubtful, newest.unwrap_or(snapshot)).await
    }
}
