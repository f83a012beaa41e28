//! Applies segments to a closed cluster, one after another.
//!
//! A segment takes many transactions. It is applied in *steps*, within each of which no key is written twice, so those
//! may commit in any order, or more than once. One row says who is applying, at which step, and which epoch was last whole.
//!
//! Invariant: every transaction requires that row to be as its applier left it. So no commit of an earlier step, or of an
//! earlier applier, can come late. A new applier repeats the unfinished segment from its start, which ends the same.

use crate::archive::Store;
use crate::cluster::persist;
use crate::format::{Beginning, Mark, changes_in};
use crate::restore::{Marker, REQUIRED, RUN_BYTES, numbers_in, remove_marker, row_of};
use crate::snapshot::Folded;
use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use protocol::{AttemptId, BUCKETS, Change, Epoch, Key, Operation, TableId};
use transaction::{Database, Isolation, Transaction};

const COMMITS_AT_ONCE: usize = 8;
/// A checker judges each deletion, so one counts toward a transaction's size as a row of this length.
const DELETION_BYTES: usize = 256;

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

    pub async fn apply_next(&mut self, store: &Store<'_>, beginning: &Beginning) -> Result<Next> {
        let Some(segment) = store.segment_after(beginning, self.epoch()).await? else {
            return Ok(Next::Nothing);
        };
        let (head, slices) = store.read_segment(&segment, 0..BUCKETS).await?;
        ensure!(head.after == self.epoch(), store.damaged(&segment.name));
        if head.is_seal() {
            return Ok(Next::Seal);
        }
        for piece in &head.pieces {
            self.apply(fold(store.read_segment(piece, 0..BUCKETS).await?.1)?, self.epoch()).await?;
        }
        self.apply(fold(slices)?, head.through).await?;
        Ok(Next::Segment(head.marks.last().copied()))
    }

    /// Afterwards the cluster has all through `epoch`.
    async fn apply(&mut self, Folded { rows, emptied }: Folded, epoch: Epoch) -> Result<()> {
        ensure!(
            !rows.contains_key(&Key::unfinished_restore()),
            "the backup's cluster is itself being restored"
        );
        if !emptied.is_empty() {
            let deletions =
                emptied.into_iter().filter_map(|(bucket, table)| Some((Key::to_empty(bucket, table?), None)));
            self.step(deletions, self.epoch()).await?;
        }
        // The other keys are about the source's own transactions.
        self.step(rows.into_iter().filter(|(key, _)| key.table() >= Some(TableId::FIRST_FOR_SQL)), epoch)
            .await
    }

    async fn step(
        &mut self,
        mut changes: impl Iterator<Item = (Key, Option<Bytes>)>,
        epoch: Epoch,
    ) -> Result<()> {
        let runs = std::iter::from_fn(|| {
            let (mut run, mut bytes) = (Vec::new(), 0);
            while bytes < RUN_BYTES
                && let Some((key, row)) = changes.next()
            {
                bytes += key.len() + row.as_ref().map_or(DELETION_BYTES, Bytes::len);
                run.push((key, row));
            }
            (!run.is_empty()).then_some(run)
        });
        stream::iter(runs)
            .map(|run| self.write(run))
            .buffer_unordered(COMMITS_AT_ONCE)
            .try_collect::<()>()
            .await?;
        let next = Progress { step: self.progress.step + 1, epoch, ..self.progress };
        self.commit(Some(next), |transaction| next.write(transaction)).await?;
        self.progress = next;
        Ok(())
    }

    async fn write(&self, run: Vec<(Key, Option<Bytes>)>) -> Result<()> {
        // As in any restore, checkers need not see the rows.
        let loads = run.iter().filter_map(|(key, row)| {
            Some(Change { key, attempt: AttemptId::default(), operation: Operation::Load(row.as_ref()?) })
        });
        let (loads, deletions) = (loads.collect(), run.iter().filter(|(_, row)| row.is_none()));
        let write = |transaction: &Transaction| {
            transaction.load(&loads)?;
            deletions.clone().try_for_each(|(key, _)| transaction.delete(key.clone()))
        };
        self.commit(Some(self.progress), write).await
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

fn fold(slices: Vec<Bytes>) -> Result<Folded> {
    let mut folded = Folded::default();
    for slice in slices {
        changes_in(&slice)?.into_iter().for_each(|change| folded.apply(change, None));
    }
    Ok(folded)
}

#[cfg(test)]
mod tests {
    use super::*;
    use transaction::Reading;

    const MARKER: Marker = Marker { backup: 1, epoch: Epoch(5) };
    const TABLE: TableId = TableId::FIRST_FOR_USERS;

    fn key(name: &str) -> Key {
        if name == "*" { Key::to_empty(0, TABLE) } else { Key::new(0, TABLE, name.as_bytes()) }
    }

    fn folded(changes: &[(&str, Option<&'static str>)]) -> Folded {
        let mut folded = Folded::default();
        changes
            .iter()
            .for_each(|(name, row)| folded.apply((Epoch(6), key(name), row.map(Bytes::from)), None));
        folded
    }

    #[test]
    fn a_deposed_applier_writes_nothing_and_its_successor_goes_on_from_the_last_whole_epoch() {
        let mut cluster = simulator::Cluster::start();
        let database = cluster.add_gateway();
        cluster.block_on(async {
            MARKER.close_cluster(&database).await.unwrap();
            let mut first = Applier::take_over(&database, MARKER, 1).await.unwrap();
            first.apply(folded(&[("a", Some("old")), ("b", Some("old"))]), Epoch(7)).await.unwrap();
            let mut second = Applier::take_over(&database, MARKER, 2).await.unwrap();
            assert_eq!(second.epoch(), Epoch(7));
            second
                .apply(folded(&[("c", Some("lost")), ("*", None), ("b", Some("new"))]), Epoch(9))
                .await
                .unwrap();
            assert!(first.apply(folded(&[("a", Some("late"))]), Epoch(8)).await.unwrap_err().is::<Deposed>());
            second.open_cluster().await.unwrap();
            assert!(first.apply(folded(&[("b", None)]), Epoch(8)).await.unwrap_err().is::<Deposed>());
            assert!(Applier::take_over(&database, MARKER, 3).await.is_err());
            let rows =
                database.begin(Isolation::Snapshot).get(&["a", "b", "c"].map(key), Reading::Untracked).await;
            assert_eq!(rows.unwrap()[..], [None, Some("new".into()), None]);
        });
    }
}
