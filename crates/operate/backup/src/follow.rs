//! Continuous backup: adds every change after a full backup's snapshot to its archive.
//!
//! Invariant: the cluster is told to let go of a change only once a segment holds it. The archive alone says where to
//! resume, so this may be killed at any moment, and started again on any machine.

mod parts;

use crate::archive::{Archive, Store};
use crate::cluster::{Cluster, persist};
use crate::format::{Beginning, Mark, Piece, Slices};
use crate::standby::set_standing;
use crate::take::{drop_slot, mark, slot_prefix};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use parts::{EpochParts, Overflow, Parts};
use protocol::{Epoch, KeyRange, Node, Standing};
use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;
use tokio::sync::mpsc::{self, Sender};
use tokio::task::spawn_blocking;
use transaction::{Database, Error, LogBatch, LogQuery, LogReader, Tables};

/// How finely a restore can tell times apart.
const MARK_INTERVAL: Duration = Duration::from_millis(10);
/// Marks that wait for their segment, which is a few hours' worth. Beyond that no more are taken.
const MOST_MARKS: usize = 1_000_000;
/// A segment ends early at this size.
const SEGMENT_BYTES: usize = 256 << 20;
/// Advancing a slot changes the topology, which every node hears of.
const ADVANCE_INTERVAL: Duration = Duration::from_secs(15);

/// A segment's name was taken: by a second command, or by a request of this one that had seemed to fail.
#[derive(Debug, thiserror::Error)]
#[error("another process is adding to this backup")]
pub struct Rival;

/// Writes a segment every `interval`, until something fails or `interruption` ends. If it meets the archive's seal, it
/// seals the cluster too, and returns the last epoch that the archive has.
pub fn follow(
    cluster: &Cluster,
    archive: &Archive,
    beginning: &Beginning,
    interval: Duration,
    interruption: impl Future<Output = anyhow::Error>,
) -> Result<Epoch> {
    let slot = beginning.slot.as_deref().context("this backup is not continuous")?;
    let outcome = cluster.visit(async |database| {
        let follower =
            Follower { database, store: archive.open()?, beginning, slot, marks: RefCell::default() };
        let end = tokio::select! {
            never = follower.keep_time() => match never {},
            error = interruption => return Err(error),
            end = follower.copy_stream(interval, cluster.threads) => end?,
        };
        set_standing(database, Standing::Sealed).await.map(|()| end)
    });
    outcome.map_err(|error| match error.downcast_ref() {
        Some(Error::HistoryLost) => anyhow::anyhow!(
            "the cluster no longer has the changes that follow {archive}. It can be restored up to where it ends. \
             Release it with --stop, and begin a new backup elsewhere"
        ),
        _ => error,
    })
}

/// Tells the cluster to keep no more changes for this archive. Returns false if it was keeping none.
pub fn stop_following(cluster: &Cluster, archive: &Archive) -> Result<bool> {
    cluster.visit(async |database| {
        if let Some((beginning, _)) = async { archive.open().ok()?.beginning().await.ok()? }.await {
            return drop_slot(database, beginning.slot).await;
        }
        // The archive has been deleted or moved. Its path may be given with the end of its slot's name.
        let (exact, prefix) = (format!("backup:{archive}"), slot_prefix(archive));
        let slots = persist(database, async || database.slots().await).await?.into_keys();
        let mut slots: Vec<_> = slots.filter(|slot| *slot == exact || slot.starts_with(&prefix)).collect();
        let names = Vec::from_iter(slots.iter().map(|slot| slot.trim_start_matches("backup:"))).join(", ");
        ensure!(slots.len() < 2, "several backups were begun at {archive}; give --to one of {names}");
        drop_slot(database, slots.pop()).await
    })
}

/// The changes of one file of the archive, on their way there.
struct Lot {
    parts: Parts,
    /// If the file is a segment and not a piece, the epoch that it ends with.
    ends_segment: Option<Epoch>,
}

/// What has become of a [`Lot`].
enum Packed {
    /// It is stored, and begins in this epoch.
    Piece(Epoch, Piece),
    /// It can be stored once all before it is, and ends with this epoch.
    Segment(Epoch, Slices),
}

struct Follower<'a> {
    database: &'a Database,
    store: Store<'a>,
    beginning: &'a Beginning,
    slot: &'a str,
    /// Those that are in no segment yet, oldest first.
    marks: RefCell<VecDeque<Mark>>,
}

impl Follower<'_> {
    async fn keep_time(&self) -> Infallible {
        loop {
            if self.marks.borrow().len() < MOST_MARKS
                && let Ok(mark) = mark(self.database).await
            {
                let mut marks = self.marks.borrow_mut();
                match marks.back_mut().filter(|last| last.epoch == mark.epoch) {
                    // Nothing was committed between the two, so one mark says all that both would.
                    Some(last) => last.asked = mark.asked,
                    None => marks.push_back(mark),
                }
            }
            self.database.sleep(MARK_INTERVAL).await;
        }
    }

    /// Returns once the archive is sealed, with its last epoch. Reading, packing and storing go on side by side, and
    /// the reading waits while `threads` lots are under way.
    async fn copy_stream(&self, interval: Duration, threads: usize) -> Result<Epoch> {
        let stored = match self.store.segments(self.beginning).await?.last() {
            Some(last) => self.store.read_segment(last, 0..0).await?.0.through,
            None => self.beginning.epoch(),
        };
        self.advance_slot(stored).await?;
        let (sender, mut receiver) = mpsc::channel(1);
        let lots = stream::poll_fn(|task| receiver.poll_recv(task));
        tokio::select! {
            Err(error) = self.read_log(stored, interval, sender) => Err(error),
            end = self.store_segments(stored, lots.map(|lot| self.pack(lot)).buffered(threads)) => end,
        }
    }

    async fn read_log(&self, after: Epoch, interval: Duration, lots: Sender<Lot>) -> Result<Infallible> {
        let (database, overflow) = (self.database, &Overflow::default());
        let query = LogQuery { keys: KeyRange::all(), tables: Tables::All };
        let mut log = database.read_log(query, after).without_old_rows();
        loop {
            let (began, after) = (database.now(), log.position());
            let goal = self.marks.borrow().back().map_or(after, |mark| mark.epoch);
            let (mut parts, mut segment_bytes) = (Parts::default(), 0);
            while log.position() < goal && segment_bytes < SEGMENT_BYTES {
                for (_, epoch) in self.next_batch(&mut log, goal, overflow, &lots).await?.epochs {
                    // The earlier epochs must come before the pieces of one that has overflowed.
                    if parts.is_full() || epoch.has_overflowed() && parts.first_epoch().is_some() {
                        lots.send(Lot { parts: std::mem::take(&mut parts), ends_segment: None }).await?;
                    }
                    segment_bytes += epoch.all_bytes;
                    parts.append(epoch.last_parts);
                }
            }
            if log.position() > after {
                lots.send(Lot { parts, ends_segment: Some(log.position()) }).await?;
            }
            if log.position() >= goal {
                database.sleep(interval.saturating_sub(database.now() - began).max(MARK_INTERVAL)).await;
            }
        }
    }

    /// The reading stops whenever a large epoch overflows, so a slow store does not let its pieces pile up.
    async fn next_batch<'a>(
        &self,
        log: &mut LogReader<EpochParts<'a>>,
        goal: Epoch,
        overflow: &'a Overflow,
        lots: &Sender<Lot>,
    ) -> Result<LogBatch<EpochParts<'a>>> {
        let begin = |epoch| EpochParts::new(epoch, overflow);
        loop {
            let batch = {
                let mut next = pin!(persist(self.database, async || log.next_into(goal, begin).await));
                let until_piece = poll_fn(|task| match next.as_mut().poll(task) {
                    Poll::Pending if !overflow.borrow().is_empty() => Poll::Ready(None),
                    polled => polled.map(Some),
                });
                until_piece.await
            };
            for parts in overflow.take() {
                lots.send(Lot { parts, ends_segment: None }).await?;
            }
            if let Some(batch) = batch {
                return batch;
            }
        }
    }

    async fn pack(&self, Lot { parts, ends_segment }: Lot) -> Result<Packed> {
        let first = parts.first_epoch().unwrap_or_default();
        let slices = spawn_blocking(|| Slices::pack(parts.into_changes())).await?;
        Ok(match ends_segment {
            Some(through) => Packed::Segment(through, slices),
            None => Packed::Piece(first, self.store.put_piece(self.beginning, slices).await?),
        })
    }

    async fn store_segments(
        &self,
        mut stored: Epoch,
        files: impl Stream<Item = Result<Packed>>,
    ) -> Result<Epoch> {
        let (database, mut files) = (self.database, pin!(files));
        // A large epoch's pieces may come before the end of an earlier segment.
        let mut pieces = BTreeMap::<Epoch, Vec<Piece>>::new();
        let mut advance_at = database.now() + ADVANCE_INTERVAL;
        loop {
            let (through, slices) = match files.next().await.context("the log is no longer read")?? {
                Packed::Segment(through, slices) => (through, slices),
                Packed::Piece(first, piece) => {
                    pieces.entry(first).or_default().push(piece);
                    continue;
                }
            };
            let own = pieces.extract_if(..=through, |_, _| true).flat_map(|(_, pieces)| pieces).collect();
            let count = self.marks.borrow().partition_point(|mark| mark.epoch <= through);
            let marks = self.marks.borrow_mut().drain(..count).collect();
            self.store.raise_format(database.topology().cluster_version.format());
            if !self.store.put_segment(self.beginning, stored..through, marks, own, slices).await? {
                let (end, is_sealed) = self.store.end(self.beginning).await?;
                ensure!(is_sealed, Rival);
                return Ok(end);
            }
            stored = through;
            if database.now() >= advance_at {
                self.advance_slot(stored).await?;
                advance_at = database.now() + ADVANCE_INTERVAL;
            }
        }
    }

    async fn advance_slot(&self, stored: Epoch) -> Result<()> {
        let advance = async || self.database.advance_slot(self.slot, stored, Bytes::new()).await;
        ensure!(
            persist(self.database, advance).await?,
            "this backup has been stopped; begin a new one elsewhere"
        );
        Ok(())
    }
}
