//! Which rows a write or a locking query is about, when it has had to wait and looks again at a newer snapshot.
//!
//! Under READ COMMITTED it keeps to those that it found first, as in PostgreSQL. A row that was deleted and inserted
//! again is not one of them. One that was given another key is [followed](super::following).
//!
//! At the other levels the whole transaction moves to the newer snapshot, so the statement takes every row that is there.
//!
//! Invariant: under READ COMMITTED, a statement never takes a row that its first look did not find.

use super::buffer::{SHARED, Write};
use crate::read::holds::InUse;
use crate::{Error, Isolation, LockMode, Result, Transaction};
use protocol::message::check::Access;
use protocol::{Epoch, Key};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

/// A statement that has found new rows in more looks than this is up against a stream of them, and fails.
const MOST_GROWTHS: u32 = 32;
/// A statement that has started afresh this often fails. A routine may do so once for each row of a loop.
const MOST_FRESH_STARTS: u32 = 128;

/// The rows of a statement's last look.
pub struct FoundRows {
    keys: BTreeSet<Key>,
    /// That at which they had those keys.
    snapshot: Epoch,
    /// That of its first look.
    first_snapshot: Epoch,
    _in_use: InUse,
    /// The present keys, if any, of those that had left theirs by `snapshot`.
    moved: BTreeMap<Key, Option<Key>>,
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
    pub fn first_snapshot(&self) -> Epoch {
        self.first_snapshot
    }

    /// The key that a row of the last look has in the present one, unless it has been deleted.
    pub fn key_now(&self, key: &Key) -> Option<&Key> {
        match self.moved.get(key) {
            Some(now) => now.as_ref(),
            None => self.keys.get(key),
        }
    }
}

impl Transaction {
    /// Must come before a new row is put at `key`, which would hide from those who wait that its last was deleted.
    pub fn note_new_row(&self, key: &Key) -> Result<()> {
        let is_deleted = matches!(self.state().writes.get(key), Some(Write::Delete));
        if is_deleted { self.retire(key) } else { Ok(()) }
    }

    /// Under READ COMMITTED: where `locking` would have the statement run again, only the snapshot moves. After
    /// [`Error::Rerun`] the caller must then find its own rows again, and nothing else.
    pub async fn lock_apart<T>(&self, locking: impl Future<Output = T>) -> T {
        assert_eq!(self.isolation(), Isolation::ReadCommitted, "only this level has several snapshots");
        let start = {
            let state = &mut *self.state();
            let start = (
                state.statement_reads,
                state.statement_writes,
                state.queue_entries.reliances_before_statement,
            );
            (state.statement_reads, state.statement_writes) = (state.reads.mark(), state.writes.mark());
            state.queue_entries.keep_reliances();
            start
        };
        let locked = locking.await;
        let state = &mut *self.state();
        (state.statement_reads, state.statement_writes, state.queue_entries.reliances_before_statement) =
            start;
        locked
    }

    /// For a statement that has found these `keys` at `snapshot`, and has to look again.
    pub fn found_rows(&self, keys: Vec<Key>, snapshot: Epoch, earlier: Option<FoundRows>) -> FoundRows {
        let (first_snapshot, growths) = earlier.map_or((snapshot, 0), |it| (it.first_snapshot, it.growths));
        FoundRows {
            keys: keys.into_iter().collect(),
            snapshot,
            first_snapshot,
            _in_use: self.database.use_snapshot(first_snapshot),
            moved: BTreeMap::new(),
            has_newcomers: false,
            growths,
        }
    }

    /// Keeps `found` for the next run of the statement, and returns what its last run has left.
    pub fn swap_found_rows(&self, found: Option<FoundRows>) -> Option<FoundRows> {
        std::mem::replace(&mut self.state().statements.found, found.map(Box::new)).map(|found| *found)
    }

    /// Whether the statement is to change a row that it meets on looking again.
    pub async fn is_about(&self, found: &mut FoundRows, key: &Key) -> Result<bool> {
        if self.isolation() != Isolation::ReadCommitted {
            if !found.has_newcomers && !found.keys.contains(key) {
                (found.has_newcomers, found.growths) = (true, found.growths + 1);
            }
            return if found.growths > MOST_GROWTHS { Err(Error::Conflict(key.clone())) } else { Ok(true) };
        }
        // The statement may be run again after it has locked its rows, and may have had to give them back meanwhile.
        if found.snapshot != self.snapshot().await? {
            self.sift(found).await?;
        }
        Ok(found.keys.contains(key))
    }

    async fn sift(&self, found: &mut FoundRows) -> Result<()> {
        let (rows, now) = (Vec::from_iter(found.keys.iter().cloned()), self.snapshot().await?);
        let keys = self.follow_rows(&rows, found.snapshot).await?;
        (found.keys, found.snapshot) = (keys.iter().flatten().cloned().collect(), now);
        found.moved = rows.into_iter().zip(keys).filter(|(row, now)| Some(row) != now.as_ref()).collect();
        Ok(())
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
