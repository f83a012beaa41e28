//! Which rows a write or a locking query is about, when it has had to wait and looks again at a newer snapshot.
//!
//! Under READ COMMITTED it keeps to those that it found first, as in PostgreSQL. A row that was deleted and inserted
//! again is not one of them. One that was given another key is [followed](super::moves). Where that fails, it cannot be
//! told from a new one. So whoever moves a row also touches markers that tell roughly where to, and every row there counts.
//!
//! Invariant: a statement does not go on finding new rows without end.

use super::buffer::{SHARED, Write};
use super::{existence_key, row_beside};
use crate::locks::queue_entries::MOST_KEYS_AT_ONCE;
use crate::read::holds::InUse;
use crate::{Error, Isolation, LockMode, Result, Transaction};
use protocol::message::check::{Access, Question, Reply};
use protocol::{Epoch, Key, Node};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

/// A statement that has found new rows in this many runs is up against a stream of them, and fails.
const MOST_GROWTHS: u32 = 32;
/// Likewise for one that has started afresh. It is more, since a routine may do so once for each row of a loop.
const MOST_FRESH_STARTS: u32 = 128;

/// The rows of a statement's last look.
pub struct FoundRows {
    keys: BTreeSet<Key>,
    /// That at which they had those keys.
    snapshot: Epoch,
    /// That of its first look.
    first_snapshot: Epoch,
    _in_use: InUse,
    /// Those that had been deleted by then are no longer among `keys`.
    sifted_at: Epoch,
    /// The present keys, if any, of those that had left theirs by then. `None` once they could not be followed.
    moved: Option<BTreeMap<Key, Option<Key>>>,
    /// The markers that the present look has asked about, and whether each has been touched.
    touched: BTreeMap<Key, bool>,
    /// The present look has taken other rows too.
    has_newcomers: bool,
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

    /// The key that a row of the last look has in the present one, unless it has been deleted or lost track of.
    pub fn key_now(&self, key: &Key) -> Option<&Key> {
        match self.moved.as_ref().and_then(|moved| moved.get(key)) {
            Some(now) => now.as_ref(),
            None => self.keys.get(key),
        }
    }

    /// Whether any look has taken rows that the first did not find.
    pub fn has_grown(&self) -> bool {
        self.growths > 0
    }
}

impl Transaction {
    /// Must go with giving a row another key, for those who wait for it. No two of these conflict.
    pub fn note_move(&self, markers: &[Key]) {
        markers.iter().for_each(|marker| self.state().writes.touch_shared(marker));
    }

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
            sifted_at: snapshot,
            moved: (self.isolation() == Isolation::ReadCommitted).then(BTreeMap::new),
            touched: BTreeMap::new(),
            has_newcomers: false,
            growths,
        }
    }

    /// Keeps `found` for the next run of the statement, and returns what its last run has left.
    pub fn swap_found_rows(&self, found: Option<FoundRows>) -> Option<FoundRows> {
        std::mem::replace(&mut self.state().statements.found, found)
    }

    /// Whether the statement is to change a row that it meets on looking again. To move a row there touches all `markers`,
    /// of which the first is the table's own.
    pub async fn is_about(&self, found: &mut FoundRows, key: &Key, markers: &[Key]) -> Result<bool> {
        // The statement may be run again after it has locked its rows, and may have had to give them back meanwhile.
        if self.isolation() == Isolation::ReadCommitted && found.sifted_at != self.snapshot().await? {
            self.sift(found, &markers[..1]).await?;
        }
        if found.keys.contains(key) || found.moved.is_some() {
            return Ok(found.keys.contains(key));
        }
        for marker in markers.iter().filter(|_| self.isolation() == Isolation::ReadCommitted) {
            if !found.touched.contains_key(marker) {
                let (only, now) = (std::slice::from_ref(marker), self.snapshot().await?);
                found.touched.insert(marker.clone(), self.may_have_changed(only, found.snapshot, now).await?);
            }
            if !found.touched[marker] {
                return Ok(false);
            }
        }
        found.growths += u32::from(!std::mem::replace(&mut found.has_newcomers, true));
        if found.growths > MOST_GROWTHS { Err(Error::Conflict(key.clone())) } else { Ok(true) }
    }

    async fn sift(&self, found: &mut FoundRows, markers: &[Key]) -> Result<()> {
        let (rows, now) = (Vec::from_iter(found.keys.iter().cloned()), self.snapshot().await?);
        let followed = match found.moved {
            Some(_) => self.follow_rows(&rows, found.snapshot, markers).await?,
            None => None,
        };
        let Some(keys) = followed else {
            self.leave_out_deleted(&mut found.keys, found.snapshot).await?;
            (found.sifted_at, found.moved, found.touched) = (now, None, BTreeMap::new());
            return Ok(());
        };
        (found.keys, found.snapshot, found.sifted_at) = (keys.iter().flatten().cloned().collect(), now, now);
        found.moved =
            Some(rows.into_iter().zip(keys).filter(|(row, now)| Some(row) != now.as_ref()).collect());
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
            (state.statements.deltas_found_at, state.snapshot)
        };
        let Some(found_at) = found_at.filter(|&it| Some(it) < snapshot) else { return Ok(()) };
        let is_delta = |(key, write): (&Key, &Write)| matches!(write, Write::Add { .. }).then(|| key.clone());
        let rows = BTreeSet::from_iter(self.state().writes.iter().filter_map(is_delta));
        let mut lasting = rows.clone();
        Box::pin(self.leave_out_deleted(&mut lasting, found_at)).await?;
        rows.difference(&lasting).next().map_or(Ok(()), |key| Err(Error::Conflict(key.clone())))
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

    #[inline]
    pub fn first_run(&self) -> Option<FirstRun> {
        self.state().statements.first_run.clone()
    }

    /// False if the rows of that run may be under other keys by now. `markers` are those of their tables.
    pub async fn may_keep_to(&self, first_run: &FirstRun, markers: &[Key]) -> Result<bool> {
        Ok(!self.may_have_changed(markers, first_run.snapshot, self.snapshot().await?).await?)
    }

    /// Keeps those of `rows` that have not been deleted since `from`, even to be inserted again.
    pub async fn leave_out_deleted(&self, rows: &mut BTreeSet<Key>, from: Epoch) -> Result<()> {
        let (to, mut paused) = (self.snapshot().await?, Duration::ZERO);
        let asked = Vec::from_iter(rows.iter().flat_map(|key| [key.clone(), existence_key(key)]));
        let mut rest = &asked[..];
        while let Some(first) = rest.first() {
            let topology = self.database.assigned_topology().await?;
            let (range, owner) = topology.checkers.get(first);
            let count = rest.partition_point(|key| range.contains(key)).min(MOST_KEYS_AT_ONCE);
            let question = Question::Deleted { keys: rest[..count].to_vec(), from, to };
            match self
                .database
                .ask_checker(owner.expect("every partition has a checker").node, question)
                .await
            {
                Some(Reply::Deleted(keys)) => {
                    for key in keys {
                        _ = rows.remove(&key) || rows.remove(&row_beside(&key));
                    }
                    rest = &rest[count..];
                }
                None if self.database.topology().generation == topology.generation => {
                    return Err(Error::Unavailable("a checker"));
                }
                _ => self.database.pause_for_move(&mut paused).await?,
            }
        }
        Ok(())
    }
}
