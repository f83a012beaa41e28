//! Ids for transactions, so that a client that lost its connection can ask what became of one.
//!
//! A transaction with an id writes "committed" under it. Whoever asks and finds nothing there writes
//! "aborted". The two conflict like any two writes, so the answer is final either way.
//! Anybody may ask about an id that has not been handed out yet. It is then "aborted" too, and is never used.
//!
//! A standby or a restored cluster has its source's rows but not its outcomes, so it must not take the source's ids for its
//! own. Each cluster therefore numbers its blocks of ids from an *origin* of its own.

use crate::state::buffer::Write;
use crate::{Database, Error, Isolation, LockMode, Reading, Result, Transaction, Wait};
use bytes::Bytes;
use protocol::message::read::Scan;
use protocol::row::{self, Cell, Columns};
use protocol::{Epoch, Key, KeyRange, Node, TableId, limits, timing};
use std::ops::Range;
use std::time::Duration;

/// An id is its block's number, then this many bits of counter. That number is the origin plus the epoch of the reservation.
const COUNTER_BITS: u32 = 22;
/// They span 17 years of epochs, and leave room for 34 more. A lower block is of release 0.3, whose origin was 0.
const ORIGINS: Range<u64> = 1 << 39..1 << 40;
const BLOCK_LIFETIME: Duration = Duration::from_secs(600);
const RETENTION: Duration = timing::CLIENT_ABSENCE;
/// One id in this many also pays for deleting expired outcomes, four times as many.
const SWEEP_EVERY: u64 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    InProgress,
    Committed,
    Aborted,
}

pub(crate) fn key_of(id: u64) -> Key {
    let columns = id.to_be_bytes();
    Key::new(Key::bucket_for(&columns), TableId::OUTCOMES, &columns)
}

fn record(committed: bool) -> Bytes {
    row::from_cells([Cell::integer(committed.into())])
}

fn block_of(id: u64) -> u64 {
    id >> COUNTER_BITS
}

impl Transaction {
    /// The id for [`Database::outcome`]. It fits a positive `i64`, and no other transaction has it.
    pub async fn public_id(&self) -> Result<u64> {
        if let Some(id) = self.public_id_if_assigned() {
            return Ok(id);
        }
        for _ in 0..limits::RETRIES {
            let id = self.database.next_public_id(self.snapshot().await?).await?;
            let key = [key_of(id)];
            // While the lock lasts, whoever asks hears "in progress" and leaves this transaction be.
            if self.hint_if_free(&key[0]).await? && self.get(&key, Reading::Untracked).await?[0].is_none() {
                self.state().public_id = Some(id);
                return Ok(id);
            }
            // Somebody has asked about this id, and perhaps about millions after it. Nobody can have
            // asked about a block that is still to be reserved.
            self.database.public_ids(|block| {
                if block_of(block.start) == block_of(id) {
                    *block = 0..0;
                }
            });
        }
        Err(Error::Unavailable("the table of outcomes"))
    }

    pub fn public_id_if_assigned(&self) -> Option<u64> {
        self.state().public_id
    }

    pub(crate) fn record_outcome(&self) {
        if let Some(id) = self.public_id_if_assigned() {
            self.state().writes.set(key_of(id), Write::Put(record(true)));
        }
    }
}

impl Database {
    /// The lower half of a cluster's id is drawn anew at each founding.
    fn origin_of_ids(&self) -> u64 {
        let spacing = (ORIGINS.end - ORIGINS.start) >> u32::BITS;
        ORIGINS.start + u64::from(self.topology().cluster as u32) * spacing
    }

    /// Epoch 0, at which no block is reserved, for an id from before the origin.
    fn reserved_at(&self, id: u64) -> Epoch {
        let origin = if block_of(id) < ORIGINS.start { 0 } else { self.origin_of_ids() };
        Epoch(block_of(id).saturating_sub(origin))
    }

    /// What became of a transaction, asked at any gateway. `None` if it was over a day ago, or in another cluster.
    pub async fn outcome(&self, id: u64) -> Result<Option<Outcome>> {
        let reserved_at = self.reserved_at(id);
        if reserved_at == Epoch(0) {
            return Ok(None);
        }
        let key = [key_of(id)];
        self.retry(async |transaction| {
            let snapshot = transaction.snapshot().await?;
            let has_later_origin = block_of(id) >= ORIGINS.start && reserved_at > snapshot.after(RETENTION);
            if has_later_origin || reserved_at < snapshot.before(RETENTION) {
                return Ok(None);
            }
            if reserved_at > snapshot {
                return Err(Error::InTheFuture("the transaction id"));
            }
            if let Some(found) = &transaction.get(&key, Columns::ALL).await?[0] {
                return Ok(Some(if *found == record(true) { Outcome::Committed } else { Outcome::Aborted }));
            }
            // Without the lock grant, the commit would queue behind the transaction, which may be the one that is asking.
            match transaction.acquire_grant(&key, LockMode::Write, Wait::No).await {
                Err(Error::LockNotAvailable(_)) => return Ok(Some(Outcome::InProgress)),
                locked => locked?,
            }
            transaction.put(key_of(id), record(false))?;
            transaction.commit().await.map(|_| Some(Outcome::Aborted))
        })
        .await
    }

    async fn next_public_id(&self, now: Epoch) -> Result<u64> {
        let origin = self.origin_of_ids();
        loop {
            let usable = |block: &mut Range<u64>| {
                block.next().filter(|&id| now.since(Epoch(block_of(id) - origin)) < BLOCK_LIFETIME)
            };
            if let Some(id) = self.public_ids(usable) {
                if id % SWEEP_EVERY == SWEEP_EVERY - 1 {
                    // A sweep that fails leaves its work to a later one.
                    let _ = self.sweep(key_of(id).bucket()).await;
                }
                return Ok(id);
            }
            // Two writes of one key never commit in the same epoch, so the epoch names the block.
            // Sessions that wait here behind one another all use the first one's block.
            let reservation = [Key::new(0, TableId::OUTCOMES, b"\xffblock")];
            self.retry(async |transaction| {
                if self.public_ids(|block| usable(&mut block.clone())).is_some() {
                    return Ok(());
                }
                transaction.hint(&reservation, LockMode::Write, Wait::Forever).await?;
                transaction.put(reservation[0].clone(), Bytes::new())?;
                let epoch = transaction.commit().await?.expect("the transaction writes");
                let number = origin + epoch.0;
                self.public_ids(|block| *block = number << COUNTER_BITS..(number + 1) << COUNTER_BITS);
                Ok(())
            })
            .await?;
        }
    }

    async fn sweep(&self, bucket: u8) -> Result<()> {
        let transaction = self.begin(Isolation::Snapshot);
        let first_kept = transaction.snapshot().await?.before(RETENTION).0;
        let bound = |block: u64| Key::new(bucket, TableId::OUTCOMES, &(block << COUNTER_BITS).to_be_bytes());
        let scans = [0, self.origin_of_ids()].map(|origin| {
            let range = KeyRange { start: bound(origin), end: bound(origin + first_kept) };
            Scan { limit: 4 * SWEEP_EVERY as u32, ..Scan::whole(range) }
        });
        for (key, _) in transaction.scan(&scans, Columns::NONE).await?.into_iter().flat_map(|page| page.rows)
        {
            transaction.delete(key)?;
        }
        transaction.commit().await.map(drop)
    }

    /// Runs a transaction of our own, which is safe to repeat, until it gets past its rivals.
    async fn retry<T>(&self, body: impl AsyncFn(&Transaction) -> Result<T>) -> Result<T> {
        for _ in 1..limits::RETRIES {
            match body(&self.begin_internal()).await {
                Err(Error::Rerun | Error::Conflict(_) | Error::SchemaChanged | Error::SnapshotTooOld) => {}
                // The caller's own transaction has not been sent anywhere.
                Err(Error::OutcomeUnknown) => break,
                result => return result,
            }
        }
        Err(Error::Unavailable("the table of outcomes"))
    }
}
