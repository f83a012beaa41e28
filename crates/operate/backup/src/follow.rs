//! Continuous backup: adds every change after a full backup's snapshot to its archive.
//!
//! Invariant: the cluster is told to let go of a change only once a segment holds it. The archive alone says where to
//! resume, so this may be killed at any moment, and started again on any machine.

use crate::archive::{Archive, Store};
use crate::cluster::{Cluster, persist};
use crate::format::{Beginning, Change, Mark, Piece, change_bytes};
use crate::standby::set_standing;
use crate::take::{drop_slot, mark, slot_prefix};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use protocol::{Epoch, KeyRange, Node, Standing, TableId};
use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;
use transaction::{Arrival, Database, Error, Gather, LogBatch, LogQuery, LogReader, RowChange, Tables};

/// How finely a restore can tell times apart.
const MARK_INTERVAL: Duration = Duration::from_millis(10);
/// Marks that wait for their segment, which is a few hours' worth. Beyond that no more are taken.
const MOST_MARKS: usize = 1_000_000;
/// A segment ends early at this size.
const SEGMENT_BYTES: usize = 64 << 20;
/// An epoch may be of any size, so its changes are stored in pieces of this one as they come.
const PIECE_BYTES: usize = 16 << 20;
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
            end = follower.copy_stream(interval) => end?,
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

/// Changes that are to be stored as pieces, each lot being of one epoch.
type Outbox = RefCell<Vec<(Epoch, Vec<Change>)>>;

/// The last changes of one epoch. A backup has no use for the rows that were deleted or replaced.
struct Gathered<'a> {
    epoch: Epoch,
    changes: Vec<Change>,
    bytes: usize,
    outbox: &'a Outbox,
}

impl Gather for Gathered<'_> {
    type Row = Bytes;

    fn keep(&mut self, Arrival { row, is_old, .. }: Arrival) -> Bytes {
        if is_old { Bytes::new() } else { Bytes::copy_from_slice(&row) }
    }

    fn add(&mut self, RowChange { key, after, .. }: RowChange) {
        if matches!(key.table(), Some(TableId::CHANGE_LISTS | TableId::PLACES)) {
            return;
        }
        let change = (self.epoch, key, after);
        self.bytes += change_bytes(&change);
        self.changes.push(change);
        if self.bytes >= PIECE_BYTES {
            self.finish();
            self.outbox.borrow_mut().push((self.epoch, std::mem::take(&mut self.changes)));
            self.bytes = 0;
        }
    }

    fn finish(&mut self) {
        self.changes.sort_by(|left, right| left.1.cmp(&right.1));
    }
}

/// Reads the log, and stores the pieces of large epochs on the way.
struct Reader<'a> {
    log: LogReader<Gathered<'a>>,
    outbox: &'a Outbox,
    /// Those of the epochs that are in no segment yet.
    pieces: BTreeMap<Epoch, Vec<Piece>>,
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

    /// Returns once the archive is sealed, with its last epoch.
    async fn copy_stream(&self, interval: Duration) -> Result<Epoch> {
        let database = self.database;
        let mut stored = match self.store.segments(self.beginning).await?.last() {
            Some(last) => self.store.read_segment(last, 0..0).await?.0.through,
            None => self.beginning.epoch(),
        };
        let outbox = &Outbox::default();
        let log = database.read_log(LogQuery { keys: KeyRange::all(), tables: Tables::All }, stored);
        let mut reader = Reader { log, outbox, pieces: BTreeMap::new() };
        let mut advance_at = database.now();
        loop {
            if database.now() >= advance_at {
                self.advance_slot(stored).await?;
                advance_at = database.now() + ADVANCE_INTERVAL;
            }
            let began = database.now();
            let goal = self.marks.borrow().back().map_or(stored, |mark| mark.epoch);
            let (mut through, mut pieces, mut changes, mut bytes) = (stored, Vec::new(), Vec::new(), 0);
            while through < goal && bytes < SEGMENT_BYTES {
                let batch = self.next_batch(&mut reader, goal).await?;
                through = batch.through;
                for (epoch, last) in batch.epochs {
                    if let Some(first) = reader.pieces.remove(&epoch) {
                        // The earlier epochs must come before them.
                        pieces
                            .push(self.store.put_piece(self.beginning, std::mem::take(&mut changes)).await?);
                        bytes += first.len() * PIECE_BYTES;
                        pieces.extend(first);
                    }
                    changes.extend(last.changes);
                    bytes += last.bytes;
                }
            }
            if through > stored {
                let count = self.marks.borrow().partition_point(|mark| mark.epoch <= through);
                let marks = self.marks.borrow_mut().drain(..count).collect();
                self.store.raise_format(database.topology().cluster_version.format());
                let is_new =
                    self.store.put_segment(self.beginning, stored..through, marks, pieces, changes).await?;
                if !is_new {
                    let (end, is_sealed) = self.store.end(self.beginning).await?;
                    ensure!(is_sealed, Rival);
                    return Ok(end);
                }
                stored = through;
            }
            if through >= goal {
                database.sleep(interval.saturating_sub(database.now() - began).max(MARK_INTERVAL)).await;
            }
        }
    }

    /// The reading stops while a piece is stored, so a slow store does not let them pile up.
    async fn next_batch<'a>(&self, reader: &mut Reader<'a>, goal: Epoch) -> Result<LogBatch<Gathered<'a>>> {
        let Reader { log, outbox, pieces } = reader;
        let begin = |epoch| Gathered { epoch, changes: Vec::new(), bytes: 0, outbox };
        loop {
            let batch = {
                let mut next = pin!(persist(self.database, async || log.next_into(goal, begin).await));
                let until_piece = poll_fn(|task| match next.as_mut().poll(task) {
                    Poll::Pending if !outbox.borrow().is_empty() => Poll::Ready(None),
                    polled => polled.map(Some),
                });
                until_piece.await
            };
            for (epoch, changes) in outbox.take() {
                let piece = self.store.put_piece(self.beginning, changes).await?;
                pieces.entry(epoch).or_default().push(piece);
            }
            if let Some(batch) = batch {
                return batch;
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
