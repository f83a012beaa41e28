//! What a statement remembers of its earlier runs, when it has had to wait and is run again at a newer snapshot.
//!
//! Under READ COMMITTED it keeps to the snapshot of its first run, as in PostgreSQL. At the other levels the whole
//! transaction moves to the newer snapshot, so the statement takes every row that is there.

use super::buffer::{SHARED, Write};
use crate::read::holds::InUse;
use crate::{Error, Isolation, LockMode, Result, Transaction};
use protocol::message::check::Access;
use protocol::{Epoch, Key};
use std::collections::BTreeSet;
use std::rc::Rc;

/// A statement that has found new rows in more looks than this is up against a stream of them, and fails.
const MOST_GROWTHS: u32 = 32;
/// A statement that has started afresh this often fails. A routine may do so once for each row of a loop.
const MOST_FRESH_STARTS: u32 = 128;

/// The rows of a statement's last look.
pub struct FoundRows {
    keys: BTreeSet<Key>,
    /// The present look has taken other rows too.
    has_newcomers: bool,
    /// How many looks have.
    growths: u32,
}

/// The snapshot at which a statement had found its rows when it first had to be run again for one of them.
#[derive(Clone)]
pub struct FirstRun {
    pub snapshot: Epoch,
    _in_use: Rc<InUse>,
}

impl FoundRows {
    /// For a statement that has found these `keys`, and has to look again.
    pub fn new(keys: Vec<Key>, earlier: Option<FoundRows>) -> FoundRows {
        let growths = earlier.map_or(0, |it| it.growths);
        FoundRows { keys: keys.into_iter().collect(), has_newcomers: false, growths }
    }

    pub fn contains(&self, key: &Key) -> bool {
        self.keys.contains(key)
    }

    /// For each row that the statement meets on looking again. Fails if it keeps meeting new ones.
    pub fn note(&mut self, key: &Key) -> Result<()> {
        if !self.has_newcomers && !self.keys.contains(key) {
            (self.has_newcomers, self.growths) = (true, self.growths + 1);
        }
        if self.growths > MOST_GROWTHS { Err(Error::Conflict(key.clone())) } else { Ok(()) }
    }
}

impl Transaction {
    /// Must come before a new row is put at `key`, which would hide from those who wait that its last was deleted.
    pub fn note_new_row(&self, key: &Key) -> Result<()> {
        self.state().writes.moves.note_new_row(key);
        let is_deleted = matches!(self.state().writes.get(key), Some(Write::Delete));
        if is_deleted { self.retire(key) } else { Ok(()) }
    }

    /// Under READ COMMITTED: where `locking` would have the statement run again, only the snapshot moves. After
    /// [`Error::Rerun`] the caller must then follow its own rows to the newer snapshot, and nothing else.
    pub async fn lock_apart<T>(&self, locking: impl Future<Output = T>) -> T {
        assert_eq!(self.isolation(), Isolation::ReadCommitted, "only this level has several snapshots");
        let start = {
            let state = &mut *self.state();
            let start = (
                state.statement_reads,
                state.statement_writes,
                state.queue_entries.reliances_before_statement,
                state.left_behind.before_statement,
            );
            (state.statement_reads, state.statement_writes) = (state.reads.mark(), state.writes.mark());
            state.queue_entries.keep_reliances();
            state.left_behind.begin_statement();
            start
        };
        let locked = locking.await;
        let state = &mut *self.state();
        (
            state.statement_reads,
            state.statement_writes,
            state.queue_entries.reliances_before_statement,
            state.left_behind.before_statement,
        ) = start;
        locked
    }

    /// Keeps `found` for the next run of the statement, and returns what its last run has left.
    pub fn swap_found_rows(&self, found: Option<FoundRows>) -> Option<FoundRows> {
        std::mem::replace(&mut self.state().statements.found, found.map(Box::new)).map(|found| *found)
    }

    pub fn first_run_at(&self, snapshot: Epoch) -> FirstRun {
        assert_eq!(self.isolation(), Isolation::ReadCommitted, "only this level has several snapshots");
        FirstRun { snapshot, _in_use: Rc::new(self.database.use_snapshot(snapshot)) }
    }

    /// Leaves READ COMMITTED, for a lone statement that makes deltas. If it has to find its rows, as its `first_run`
    /// does, the commit fails once one of them has been deleted, even to be inserted again.
    pub fn pass_others_with_deltas(&self, first_run: Option<&FirstRun>) {
        self.set_isolation(Isolation::Snapshot);
        self.state().statements.deltas_found_at = first_run.map(|it| it.snapshot);
    }

    /// Must come before each attempt. Checkers refuse a delta whose row has been replaced since the snapshot, but the
    /// snapshot may then move past that.
    pub(crate) async fn check_rows_of_deltas(&self) -> Result<()> {
        let (found_at, snapshot) = {
            let state = self.state();
            (state.statements.deltas_found_at, state.snapshot())
        };
        let Some(found_at) = found_at.filter(|&it| Some(it) < snapshot) else { return Ok(()) };
        let is_delta = |(key, write): (&Key, &Write)| matches!(write, Write::Add { .. }).then(|| key.clone());
        let rows = Vec::from_iter(self.state().writes.iter().filter_map(is_delta));
        let present = Box::pin(self.follow_rows(&rows, found_at)).await?;
        let gone = rows.into_iter().zip(present).find(|(row, now)| Some(row) != now.as_ref());
        gone.map_or(Ok(()), |(row, _)| Err(Error::Conflict(row)))
    }

    /// Keeps it for the later runs of the client's statement.
    pub fn set_first_run(&self, first_run: Option<FirstRun>) {
        self.state().statements.first_run = first_run;
    }

    /// Fails with [`Error::Rerun`] if, between the two epochs, another may have had a lock of these `keys` that keeps
    /// out one in `mode`. The next run then keeps to nothing that the earlier ones have found.
    pub async fn start_afresh_if_held(
        &self,
        keys: &[Key],
        mode: LockMode,
        from: Epoch,
        to: Epoch,
    ) -> Result<()> {
        let access = if mode == LockMode::SharedUpdate { SHARED } else { Access::EXCLUSIVE };
        if !self.may_have_conflicted(keys, access, from, to).await? {
            return Ok(());
        }
        self.state().statements.fresh_starts += 1;
        if self.state().statements.fresh_starts > MOST_FRESH_STARTS {
            return Err(Error::Conflict(keys[0].clone()));
        }
        self.set_first_run(None);
        self.swap_found_rows(None);
        Err(self.restart_statement())
    }

    /// How often the statement has [started afresh](Self::start_afresh_if_held).
    pub fn fresh_starts(&self) -> u32 {
        self.state().statements.fresh_starts
    }

    /// For the end of a routine's statement that has started afresh by itself. Each such statement has its own bound.
    pub fn forget_fresh_starts_beyond(&self, count: u32) {
        self.state().statements.fresh_starts = count;
    }

    #[inline]
    pub fn first_run(&self) -> Option<FirstRun> {
        self.state().statements.first_run.clone()
    }
}
