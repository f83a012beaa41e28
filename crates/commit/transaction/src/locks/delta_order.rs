//! Locking the rows of deltas, once their order could be seen.
//!
//! In PostgreSQL the transactions that update a row take turns. So the numbers that they then draw from a sequence are
//! in the order of their commits, and a reader can follow a wallet's entries by `id > last`. A delta takes no turn.
//!
//! Invariant: a transaction draws an ordered number only while it holds the row of each of its deltas, and it keeps each
//! such lock for as long as that delta stands.

use super::by_partition;
use super::queue_entries::Standing;
use super::waiting::Waited;
use crate::{Error, LockMode, Result, Transaction, Wait};
use protocol::message::check::QueueMode;
use protocol::{Key, rarely};

impl Transaction {
    /// Must come before the transaction draws a number that tells its place among others. If a row has changed, the
    /// snapshot follows, and if that cannot be, it fails as the commit would have. The statement goes on with the rows that it
    /// has [fetched](crate::state::fetched), and is run again only if it comes to lock or add to one that may be outdated.
    /// Returns the rows that it has locked.
    pub async fn lock_rows_of_deltas(&self, wait: Wait) -> Result<Vec<Key>> {
        self.note_ordered_draw(None);
        let rows = self.state().own_unlocked_deltas();
        if !rows.is_empty() {
            rarely(|| self.await_rows_of_deltas(&rows, wait)).await?;
            rows.iter().for_each(|key| self.note_locked(key, LockMode::Update, Standing::Lock));
        }
        Ok(rows)
    }

    /// All take their rows in the order of the keys, so transfers in opposite directions make no cycle.
    async fn await_rows_of_deltas(&self, rows: &[Key], wait: Wait) -> Result<()> {
        self.snapshot().await?;
        loop {
            let wanted = self.still_to_request(rows, QueueMode::Exclusive, false);
            let topology = self.database.assigned_topology().await?;
            let Some(keys) = by_partition(&wanted, &topology).next() else { return Ok(()) };
            let waited = self.request_lock_among(keys, &[], QueueMode::Exclusive, wait).await;
            if let Err(Error::Conflict(_)) = waited {
                self.note_cycle_after_deltas();
            }
            if let Waited::Changed(news) = waited? {
                self.note_ordered_draw(Some(keys[0]));
                self.refresh(keys[0].clone(), news.epoch).await?;
                if let Some(lease_id) = news.lock_grant {
                    keys.iter().for_each(|key| self.state().hold(key, QueueMode::Exclusive, lease_id));
                }
            }
        }
    }
}
