//! Locking several rows without waiting for one while holding another.
//!
//! A statement takes its rows in the order of their keys. Clients that take the same rows one by one have an order
//! of their own, so the two keep meeting in cycles, and each takes some tenths of a second to find. Where that has
//! happened of late, a statement *backs off*: if a row is busy, it gives back the others at once, waits for that
//! one, and tries again.
//!
//! Invariant: it backs off only so many times, so a stream of rivals cannot starve it.

use crate::state::existence_key;
use crate::{Result, Transaction, Wait};
use protocol::message::check::QueueMode;
use protocol::{HashMap, Key, TableId, Time};
use std::time::Duration;

const REMEMBERED_FOR: Duration = Duration::from_secs(30);
const MOST_TRIES: u32 = 64;
/// A statement with more keys would seldom find them all free.
const MOST_KEYS: usize = 256;

/// When a statement last had to give way in a cycle, by table.
#[derive(Default)]
pub(crate) struct Cycles(HashMap<Option<TableId>, Time>);

impl Transaction {
    pub(super) fn note_cycle_at(&self, key: &Key) {
        let now = self.database.now();
        self.database.cycles(|Cycles(tables)| {
            tables.retain(|_, met| now - *met < REMEMBERED_FOR);
            tables.insert(key.table(), now);
        });
    }

    pub(super) fn backs_off(&self, statement: &[Key]) -> bool {
        let [first, others @ ..] = statement else { return false };
        if others.is_empty() || others.len() >= MOST_KEYS || self.state().queue_entries.backoffs >= MOST_TRIES
        {
            return false;
        }
        let now = self.database.now();
        let is_recent = |met: &Time| now - *met < REMEMBERED_FOR;
        self.database.cycles(|Cycles(tables)| {
            statement.iter().any(|key| tables.get(&key.table()).is_some_and(is_recent))
        }) && *others != [existence_key(first)]
    }

    /// News of a change does not end this wait, since the next try would lose the queue entry.
    pub(super) async fn await_head_of_queue(&self, key: &Key, mode: QueueMode, wait: Wait) -> Result<()> {
        while self.request_lock(key, mode, wait).await?.is_some_and(|news| news.lock_grant.is_none()) {}
        Ok(())
    }
}
