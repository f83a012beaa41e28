//! Queueing for the rows of earlier deltas, before a lock is taken.
//!
//! A delta takes no lock, and queues only at commit, if it finds its row locked. In a transaction that locks other rows
//! in between, that reverses the order in which the client took them. Nor does a delta make its rivals take turns, as an
//! update does in PostgreSQL. Both lead to cycles of waits that the client has done nothing to deserve.
//!
//! A gateway thread remembers where that has happened. There, a transaction that is about to lock a row first queues
//! for the rows to which it has added, in the order in which it did. One that locks nothing after its deltas never does.
//!
//! Invariant: these queue entries are hints, so nothing depends on them but speed.

use super::queue_entries::Standing;
use crate::state::buffer::Write;
use crate::{Error, Result, Transaction, Wait};
use protocol::message::check::QueueMode;
use protocol::{HashMap, Key, TableId, Time, limits, timing};

/// Only deltas among a transaction's first writes are queued for, since each costs a round trip.
const FIRST_WRITES: usize = limits::SHORT_LIST;

/// Each cycle but the first makes this many transactions take turns at a row. So they take turns only where more than
/// one in this many would otherwise end in a cycle, and a hot counter is not slowed by a cycle now and then.
const TURNS_FOR_A_CYCLE: u32 = 32;

/// Where deltas and locks have lately been in each other's way. A map that is full starts afresh.
#[derive(Default)]
pub(crate) struct Crossings {
    /// When a delta last found its row locked, by table. There deltas queue together, and wait only for locks.
    locked: HashMap<Option<TableId>, Time>,
    /// For rows that clients seem to update in order to take turns: credit from [`TURNS_FOR_A_CYCLE`].
    turns: HashMap<Key, u32>,
}

impl Crossings {
    fn mode_for(&self, key: &Key, now: Time) -> Option<QueueMode> {
        if self.turns.get(key).is_some_and(|turns| *turns > TURNS_FOR_A_CYCLE) {
            return Some(QueueMode::Exclusive);
        }
        self.locked.get(&key.table()).filter(|met| now - **met < timing::IDLE_TIMEOUT).map(|_| QueueMode::Add)
    }
}

impl Transaction {
    /// The rows to which it has added without a lock, oldest first.
    fn rows_of_deltas(&self) -> Vec<Key> {
        let (state, mut rows) = (self.state(), Vec::new());
        for (key, write) in state.writes.since(0).take(FIRST_WRITES) {
            if matches!(write, Write::Add { locked: false, .. })
                && !state.staged.contains(key)
                && !rows.contains(key)
            {
                rows.push(key.clone());
            }
        }
        rows
    }

    /// What it should queue for before it locks the rows `next`.
    pub(super) fn deltas_to_queue_for(&self, next: &[Key]) -> Vec<(Key, QueueMode)> {
        if !self.state().writes.has_deltas()
            || self.database.crossings(|it| it.locked.is_empty() && it.turns.is_empty())
        {
            return Vec::new();
        }
        let now = self.database.now();
        let is_due = |key: &Key| {
            let queue_entries = &self.state().queue_entries;
            let is_held = queue_entries.checker_of(key).is_some() && !queue_entries.is_of_statement(key);
            !is_held && queue_entries.table_over(key).is_none()
        };
        // A row that it has added to, and now locks, keeps its place in the order.
        let with_mode = |key| {
            let mode = self.database.crossings(|it| it.mode_for(&key, now))?;
            let mode = if next.contains(&key) { QueueMode::Exclusive } else { mode };
            Some((key, mode))
        };
        let mut rows = Vec::from_iter(self.rows_of_deltas().into_iter().filter(is_due).filter_map(with_mode));
        while rows.pop_if(|(key, _)| next.contains(key)).is_some() {}
        rows
    }

    /// Fails as [`Self::lock`] does.
    pub(super) async fn queue_for_deltas(&self, rows: Vec<(Key, QueueMode)>, wait: Wait) -> Result<()> {
        self.snapshot().await?;
        for (key, mut mode) in rows {
            if self.state().queue_entries.holds(&key, QueueMode::Add) {
                // An earlier run of the statement has it. Two who upgraded would wait for each other.
                if !self.state().queue_entries.holds(&key, mode) {
                    mode = QueueMode::Add;
                }
            } else if mode == QueueMode::Exclusive {
                // An earlier run may have queued for a row that the holder of this one is about to want.
                self.leave_other_queues(&mut self.state(), &[&key]);
                self.await_keys(std::slice::from_ref(&key), mode, false, wait).await?;
            } else if let Some(news) = self.request_lock(&key, mode, wait).await? {
                news.lock_grant.into_iter().for_each(|lease_id| self.state().hold(&key, mode, lease_id));
                // The row has been replaced. The commit would have to move past that, and with more rows held.
                if !news.rows.is_empty() {
                    self.note_delta_met_lock(&key);
                    self.prepare_rerun(&[&key], mode, news).await?;
                    return Err(Error::Rerun);
                }
            }
            self.state().queue_entries.raise(&key, Standing::Hint, mode);
        }
        Ok(())
    }

    /// Whether a delta or a child has lately found a row of this one's table locked.
    pub(super) fn has_met_lock_near(&self, row: &Key) -> bool {
        let now = self.database.now();
        self.database.crossings(|it| !it.locked.is_empty() && it.mode_for(row, now).is_some())
    }

    pub(crate) fn note_delta_met_lock(&self, key: &Key) {
        let now = self.database.now();
        self.database.crossings(|Crossings { locked, .. }| {
            if locked.len() >= limits::HINTS {
                locked.clear();
            }
            locked.insert(key.table(), now);
        });
    }

    /// To be called when it gives up in a cycle of locks, which might not have formed had its deltas been locks too.
    pub(super) fn note_cycle_after_deltas(&self) {
        let rows = self.rows_of_deltas();
        self.database.crossings(|Crossings { turns, .. }| {
            if turns.len() >= limits::HINTS {
                turns.clear();
            }
            rows.into_iter().for_each(|key| *turns.entry(key).or_default() += TURNS_FOR_A_CYCLE);
        });
    }

    /// To be called at COMMIT, which shows that it has met no cycle.
    pub(crate) fn use_up_turns(&self) {
        if !self.state().writes.has_deltas() || self.database.crossings(|it| it.turns.is_empty()) {
            return;
        }
        for key in self.rows_of_deltas() {
            self.database.crossings(|Crossings { turns, .. }| match turns.get_mut(&key) {
                Some(left @ 2..) => *left -= 1,
                _ => _ = turns.remove(&key),
            });
        }
    }
}
