//! Ids for transactions, so that a client that lost its connection can ask what became of one.
//!
//! A transaction with an id writes "committed" under it. Whoever asks and finds nothing there writes
//! "aborted". The two conflict like any two writes, so the answer is final either way.
//! The answer stands for an acknowledgement, so one that is only read also [waits for a journal](super::unacknowledged).
//! Anybody may ask about an id that is reserved but has not been handed out. It is then "aborted" too, and is never used.
//! A sealed cluster can write nothing. Its "aborted" is final because no earlier id commits once the seal is undone.
//!
//! A standby or a restored cluster has its source's rows but not its outcomes, so it must not take the source's ids for its
//! own. Each cluster therefore records the blocks of ids that it reserves, and answers for no other id. It numbers them from
//! a random *origin*, and uses a small random part of each block, so that two clusters do not reserve the same id.

use crate::state::buffer::Write;
use crate::{Database, Error, Isolation, LockMode, Reading, Result, Transaction, Wait};
use bytes::Bytes;
use protocol::message::read::Scan;
use protocol::row::{self, Cell, Columns};
use protocol::{Epoch, Key, KeyRange, Node, Standing, TableId, Topology, limits, timing};
use std::ops::Range;
use std::time::Duration;

/// An id is its block's number, then this many bits of counter. That number is the origin plus the snapshot of the reservation.
const COUNTER_BITS: u32 = 22;
/// How many of a block's ids are reserved.
const IDS_PER_BLOCK: u64 = 1 << 16;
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

/// Has a row if this cluster reserved the block. It sorts among the block's outcomes, and so is swept with them.
fn key_of_block(block: u64) -> Key {
    let mut key = key_of(block << COUNTER_BITS);
    key.extend(b"block");
    key
}

/// The keys in one bucket that belong to these blocks.
fn keys_of_blocks(bucket: u8, blocks: Range<u64>) -> KeyRange {
    let bound = |block: u64| Key::new(bucket, TableId::OUTCOMES, &(block << COUNTER_BITS).to_be_bytes());
    KeyRange { start: bound(blocks.start), end: bound(blocks.end) }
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

    /// An attempt under an older topology is void anyway.
    pub(crate) fn check_public_id(&self, topology: &Topology) -> Result<()> {
        let lapsed = self
            .public_id_if_assigned()
            .filter(|&id| self.database.reserved_at(id) < Some(topology.unsealed));
        lapsed.map_or(Ok(()), |id| Err(Error::Conflict(key_of(id))))
    }

    /// Whether this cluster is known to have reserved `id`.
    async fn is_reserved(&self, id: u64) -> Result<bool> {
        let block = block_of(id);
        if block >= ORIGINS.start {
            return Ok(self.database.ids_of_block(block).contains(&id)
                && self.get(&[key_of_block(block)], Reading::Untracked).await?[0].is_some());
        }
        // Release 0.3 recorded no blocks, and wrote "aborted" for any cluster's id. Only a commit shows that a block is ours.
        let mut ranges = Vec::from_iter((0..=u8::MAX).map(|bucket| keys_of_blocks(bucket, block..block + 1)));
        while !ranges.is_empty() {
            let scans =
                Vec::from_iter(ranges.drain(..).map(|range| Scan { limit: 16, ..Scan::whole(range) }));
            for page in self.scan(&scans, Reading::Untracked).await? {
                if page.rows.iter().any(|(_, row)| *row == record(true)) {
                    return Ok(true);
                }
                ranges.extend(page.rest);
            }
        }
        Ok(false)
    }
}

impl Database {
    /// The lower half of a cluster's id is drawn anew at each founding.
    fn origin_of_ids(&self) -> u64 {
        let spacing = (ORIGINS.end - ORIGINS.start) >> u32::BITS;
        ORIGINS.start + u64::from(self.topology().cluster as u32) * spacing
    }

    /// The ids that this cluster hands out if it reserves `block`.
    fn ids_of_block(&self, block: u64) -> Range<u64> {
        let chance = Key::bucket_for(&(self.topology().cluster ^ block).to_be_bytes());
        let first = (block << COUNTER_BITS) + u64::from(chance) * IDS_PER_BLOCK % (1 << COUNTER_BITS);
        first..first + IDS_PER_BLOCK
    }

    /// `None` for an id from before the origin.
    fn reserved_at(&self, id: u64) -> Option<Epoch> {
        let origin = if block_of(id) < ORIGINS.start { 0 } else { self.origin_of_ids() };
        block_of(id).checked_sub(origin).filter(|_| block_of(id) != 0).map(Epoch)
    }

    /// What became of a transaction, asked at any gateway. `None` if it was over a day ago, or in another cluster.
    pub async fn outcome(&self, id: u64) -> Result<Option<Outcome>> {
        let Some(reserved_at) = self.reserved_at(id) else { return Ok(None) };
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
            transaction.read_ahead(key_of_block(block_of(id)));
            let found = transaction.get(&key, Columns::ALL).await?.remove(0);
            if found == Some(record(true)) {
                return self.keep_cut(snapshot).await.map(|()| Some(Outcome::Committed));
            } else if !transaction.is_reserved(id).await? {
                return Ok(None);
            } else if found.is_some() {
                return self.keep_cut(snapshot).await.map(|()| Some(Outcome::Aborted));
            }
            // Without the lock grant, the commit would queue behind the transaction, which may be the one that is asking.
            match transaction.acquire_grant(&key, LockMode::Write, Wait::No).await {
                Err(Error::LockNotAvailable(_)) => return Ok(Some(Outcome::InProgress)),
                locked => locked?,
            }
            let topology = self.topology();
            if topology.standing == Standing::Sealed {
                let is_final = reserved_at < topology.since && topology.since <= snapshot;
                return if is_final { Ok(Some(Outcome::Aborted)) } else { Err(Error::Rerun) };
            }
            transaction.put(key_of(id), record(false))?;
            transaction.commit().await.map(|_| Some(Outcome::Aborted))
        })
        .await
    }

    async fn next_public_id(&self, now: Epoch) -> Result<u64> {
        let origin = self.origin_of_ids();
        loop {
            let unsealed = self.topology().unsealed;
            let is_live = |reserved_at| reserved_at >= unsealed && now.since(reserved_at) < BLOCK_LIFETIME;
            let usable =
                |block: &mut Range<u64>| block.next().filter(|&id| is_live(Epoch(block_of(id) - origin)));
            if let Some(id) = self.public_ids(usable) {
                // A block may lapse after its first id, so blocks differ in where they begin to count.
                if (id + block_of(id)).is_multiple_of(SWEEP_EVERY) {
                    // A sweep that fails leaves its work to a later one.
                    let _ = self.sweep(key_of(id).bucket()).await;
                }
                return Ok(id);
            }
            // Of two transactions that write one key from the same snapshot, only one commits. So the snapshot names the block.
            // Sessions that wait here behind one another all use the first one's block.
            let reservation = [Key::new(0, TableId::OUTCOMES, b"\xffblock")];
            self.retry(async |transaction| {
                if self.public_ids(|block| usable(&mut block.clone())).is_some() {
                    return Ok(());
                }
                transaction.hint(&reservation, LockMode::Write, Wait::Forever).await?;
                let number = origin + transaction.snapshot().await?.0;
                transaction.put(reservation[0].clone(), Bytes::new())?;
                transaction.put(key_of_block(number), Bytes::new())?;
                transaction.commit().await?;
                let ids = self.ids_of_block(number);
                self.public_ids(|block| *block = ids);
                Ok(())
            })
            .await?;
        }
    }

    async fn sweep(&self, bucket: u8) -> Result<()> {
        let transaction = self.begin(Isolation::Snapshot);
        let first_kept = transaction.snapshot().await?.before(RETENTION).0;
        let scans = [0, self.origin_of_ids()].map(|origin| {
            let range = keys_of_blocks(bucket, origin..origin + first_kept);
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
