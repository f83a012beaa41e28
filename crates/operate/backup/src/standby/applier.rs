//! Applies segments to a closed cluster, one after another.
//!
//! A segment takes many transactions. It is applied in *steps*, within each of which no key is written twice, so those
//! may commit in any order, or more than once. One row says who is applying, at which step, and which epoch was last whole.
//!
//! Invariant: every transaction requires that row to be as its applier left it. So no commit of an earlier step, or of an
//! earlier applier, can come late. A new applier repeats the unfinished segment from its start, which ends the same.

use super::writes::{Run, Writes};
use crate::Share;
use crate::archive::Store;
use crate::cluster::persist;
use crate::format::{Beginning, Mark};
use crate::restore::{Marker, REQUIRED, numbers_in, remove_marker, row_of};
use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use protocol::{BUCKETS, Epoch, Key, Node, TableId};
use tokio::task::spawn_blocking;
use transaction::{Database, Isolation, Transaction};

/// A cluster with many journals gets two for each.
const COMMITS_AT_ONCE: usize = 8;
/// How many of a segment's files are folded into one step, which bounds the memory.
const FILES_AT_ONCE: usize = 4;
/// Fewer changes are not worth a thread.
const LEAST_SHARE_BYTES: usize = 4 << 20;

/// The row at [`progress_key`].
#[derive(Clone, Copy, PartialEq)]
struct Progress {
    /// Drawn at random by each.
    applier: u64,
    step: u64,
    /// The cluster has all changes through this epoch of its source, and perhaps some of the next segment.
    epoch: Epoch,
}

fn progress_key() -> Key {
    Key::new(0, TableId::RESTORE_CURSORS, b"stream")
}

impl Progress {
    async fn read(transaction: &Transaction) -> transaction::Result<Option<Progress>> {
        let numbers = transaction.get(&[progress_key()], REQUIRED).await?[0].as_deref().and_then(numbers_in);
        Ok(numbers.map(|[applier, step, epoch]| Progress { applier, step, epoch: Epoch(epoch) }))
    }

    fn write(self, transaction: &Transaction) -> transaction::Result<()> {
        transaction.put(progress_key(), row_of([self.applier, self.step, self.epoch.0]))
    }
}

/// The cluster has all of its source's changes through this epoch. Asking deposes nobody.
pub async fn last_whole_epoch(database: &Database, marker: Marker) -> Result<Epoch> {
    let read = async || Progress::read(&database.begin(Isolation::Snapshot)).await;
    Ok(persist(database, read).await?.map_or(marker.epoch, |progress| progress.epoch))
}

#[derive(Debug, thiserror::Error)]
#[error("another command has taken this standby over")]
pub struct Deposed;

/// What followed the last segment that was applied.
pub enum Next {
    /// Another, which has been applied too. It may tell the time.
    Segment(Option<Mark>),
    Nothing,
    Seal,
}

pub struct Applier<'a> {
    database: &'a Database,
    progress: Progress,
}

impl<'a> Applier<'a> {
    /// Deposes any other. The cluster must have all rows as of the `marker`.
    pub async fn take_over(database: &'a Database, marker: Marker, id: u64) -> Result<Applier<'a>> {
        let take = async || {
            let transaction = database.begin(Isolation::Snapshot);
            if Marker::read(&transaction).await? != Some(marker) {
                return Ok(None);
            }
            let epoch = Progress::read(&transaction).await?.map_or(marker.epoch, |last| last.epoch);
            let progress = Progress { applier: id, step: 0, epoch };
            progress.write(&transaction)?;
            transaction.commit().await.map(|_| Some(progress))
        };
        Ok(Applier { database, progress: persist(database, take).await?.ok_or(Deposed)? })
    }

    pub fn epoch(&self) -> Epoch {
        self.progress.epoch
    }

    /// Up to `threads` prepare the transactions, each for some of the buckets.
    pub async fn apply_next(
        &mut self,
        store: &Store<'_>,
        beginning: &Beginning,
        threads: usize,
    ) -> Result<Next> {
        let Some(segment) = store.segment_after(beginning, self.epoch()).await? else {
            return Ok(Next::Nothing);
        };
        let (head, _) = store.read_segment(&segment, 0..0).await?;
        ensure!(head.after == self.epoch(), store.damaged(&segment.name));
        if head.is_seal() {
            return Ok(Next::Seal);
        }
        head.format.map_or(Ok(()), |format| store.ensure_fits(format, &self.database.topology()))?;
        let shares = (head.change_bytes as usize / LEAST_SHARE_BYTES).clamp(1, threads.min(BUCKETS));
        let is_small = head.change_bytes < LEAST_SHARE_BYTES as u64;
        let files = Vec::from_iter(head.pieces.iter().chain([&segment]));
        let mut groups = files.chunks(FILES_AT_ONCE).peekable();
        while let Some(files) = groups.next() {
            let prepare = async |share: Share| {
                let read =
                    try_join_all(files.iter().map(|it| store.read_segment(it, share.positions()))).await?;
                let fold = || Writes::of_slices(read.into_iter().flat_map(|(_, slices)| slices));
                if is_small { fold() } else { spawn_blocking(fold).await? }
            };
            let writes = try_join_all(Share::all_of(shares).map(prepare)).await?;
            self.apply(&writes, if groups.peek().is_none() { head.through } else { self.epoch() }).await?;
        }
        Ok(Next::Segment(head.marks.last().copied()))
    }

    /// No two of `writes` are of the same bucket. Afterwards the cluster has all through `epoch`.
    async fn apply(&mut self, writes: &[Writes], epoch: Epoch) -> Result<()> {
        if writes.iter().any(|it| !it.emptyings.is_empty()) {
            self.step(writes.iter().flat_map(|it| &it.emptyings), self.epoch()).await?;
        }
        self.step(writes.iter().flat_map(|it| &it.rows), epoch).await
    }

    async fn step(&mut self, runs: impl Iterator<Item = &Run>, epoch: Epoch) -> Result<()> {
        stream::iter(runs)
            .map(|run| self.commit(Some(self.progress), |transaction| run.write(transaction)))
            .buffer_unordered(COMMITS_AT_ONCE.max(2 * self.database.topology().journals.len()))
            .try_collect::<()>()
            .await?;
        let next = Progress { step: self.progress.step + 1, epoch, ..self.progress };
        self.commit(Some(next), |transaction| next.write(transaction)).await?;
        self.progress = next;
        Ok(())
    }

    /// Lets clients in. No segment may be unfinished, so the last call of [`Self::apply_next`] must have succeeded.
    pub async fn open_cluster(self) -> Result<()> {
        self.commit(None, |transaction| {
            transaction.delete(progress_key()).and_then(|()| remove_marker(transaction))
        })
        .await
    }

    /// Commits `writes`, which leave the progress as `outcome`. It is so already if an earlier try had an unknown outcome.
    async fn commit(
        &self,
        outcome: Option<Progress>,
        writes: impl Fn(&Transaction) -> transaction::Result<()>,
    ) -> Result<()> {
        let commit = async || {
            let transaction = self.database.begin(Isolation::Snapshot);
            transaction.expect_writes();
            let found = Progress::read(&transaction).await?;
            if found != Some(self.progress) {
                return Ok(found == outcome);
            }
            writes(&transaction)?;
            transaction.commit().await.map(|_| true)
        };
        ensure!(persist(self.database, commit).await?, Deposed);
        Ok(())
    }
}

#[cfg(test)]
mod tests;
