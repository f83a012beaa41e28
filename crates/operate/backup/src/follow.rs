//! Continuous backup: adds every change after a full backup's snapshot to its archive.
//!
//! Invariant: the cluster is told to let go of a change only once a segment holds it, and is found to join those before
//! it. The archive alone says where to resume, so this may be killed at any moment, and started again on any machine.

mod parts;

use crate::archive::{Archive, FailedRequest};
use crate::claim::Call;
use crate::cluster::{Cluster, may_pass, persist};
use crate::format::{Beginning, Heir, Mark, Piece, Slices};
use crate::stream::Stream;
use crate::switch::{STOPPED, changes_after, explain_loss, fresh_topology, seal_cluster};
use crate::take::mark;
use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use parts::{EpochParts, Overflow, Parts};
use protocol::{Epoch, Node, timing};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::future::{poll_fn, ready};
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;
use tokio::sync::mpsc::{self, Sender};
use tokio::task::spawn_blocking;
use transaction::{Database, Error, LogBatch, LogReader};

/// How finely a restore can tell times apart.
const MARK_INTERVAL: Duration = Duration::from_millis(10);
/// Marks that wait for their segment, which is a few hours' worth. Beyond that no more are taken.
const MOST_MARKS: usize = 1_000_000;
/// A segment ends early at this size.
const SEGMENT_BYTES: usize = 256 << 20;
/// Advancing a slot changes the topology, which every node hears of.
const ADVANCE_INTERVAL: Duration = Duration::from_secs(15);
/// An old primary is to meet the seal within a second.
pub(crate) const SEAL_INTERVAL: Duration = Duration::from_millis(400);
/// A look for the seal does not wait for the earlier ones, which may hang from an outage. It is given up after so many more.
const LOOKS_AT_ONCE: u32 = 16;
pub(crate) const LOOK_TIMEOUT: Duration = SEAL_INTERVAL.saturating_mul(LOOKS_AT_ONCE);

/// A segment's name was taken: by a second command, or by a request of this one that had seemed to fail.
#[derive(Debug, thiserror::Error)]
#[error("another process is adding to this backup")]
struct Rival;

/// What one call of [`follow`] leaves to the next.
#[derive(Default)]
pub struct Following {
    /// Those that are in no segment yet, oldest first.
    marks: RefCell<VecDeque<Mark>>,
    /// A request that was given up may yet store its segment.
    has_stray_request: Cell<bool>,
}

/// Writes a segment every `interval`, through any outage of the store, until something else fails or `interruption`
/// ends. If it meets a claim or the archive's seal, it seals the cluster, and returns the last epoch that the archive has.
pub fn follow(
    cluster: &Cluster,
    archive: &Archive,
    beginning: &Beginning,
    interval: Duration,
    Following { marks, has_stray_request }: &Following,
    interruption: impl Future<Output = anyhow::Error>,
) -> Result<Epoch> {
    let outcome = cluster.visit(async |database| {
        let stream = Stream::new(archive, beginning)?;
        let follower = Follower::new(database, &stream, marks, cluster.threads)?;
        let copy = async {
            loop {
                match follower.copy_stream(interval, Epoch(u64::MAX)).await {
                    Err(error) if error.is::<Rival>() && has_stray_request.take() => {}
                    Err(error) if error.is::<FailedRequest>() => {
                        tracing::warn!("{error:#}; trying again");
                        has_stray_request.set(true);
                        database.sleep(timing::RENEWAL_INTERVAL).await;
                    }
                    outcome => return outcome,
                }
            }
        };
        let follow = async {
            let outcome = tokio::select! {
                never = follower.keep_time() => match never {},
                () = follower.await_seal() => Ok(()),
                () = follower.await_claim() => Ok(()),
                outcome = copy => outcome.map(drop),
            };
            follower.finish(outcome).await
        };
        tokio::select! {
            error = interruption => Err(error),
            outcome = follow => outcome,
        }
    });
    has_stray_request.set(true);
    outcome.map_err(|error| explain_loss(error, archive))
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

pub(crate) struct Follower<'a> {
    database: &'a Database,
    stream: &'a Stream<'a>,
    beginning: &'a Beginning,
    slot: &'a str,
    marks: &'a RefCell<VecDeque<Mark>>,
    threads: usize,
}

impl<'a> Follower<'a> {
    pub fn new(
        database: &'a Database,
        stream: &'a Stream<'a>,
        marks: &'a RefCell<VecDeque<Mark>>,
        threads: usize,
    ) -> Result<Follower<'a>> {
        Ok(Follower { database, stream, beginning: stream.beginning, slot: stream.slot()?, marks, threads })
    }
}

impl Follower<'_> {
    async fn keep_time(&self) -> Infallible {
        loop {
            if self.marks.borrow().len() < MOST_MARKS
                && let Ok(mark) = mark(self.database).await
            {
                self.note(mark);
            }
            self.database.sleep(MARK_INTERVAL).await;
        }
    }

    fn note(&self, mark: Mark) {
        let mut marks = self.marks.borrow_mut();
        match marks.back_mut().filter(|last| last.epoch == mark.epoch) {
            // Nothing was committed between the two, so one mark says all that both would.
            Some(last) => last.asked = mark.asked,
            None => marks.push_back(mark),
        }
    }

    /// It is for the copy to report a store that fails.
    async fn await_seal(&self) {
        let look = async |()| {
            let end = async { self.stream.glance()?.end(self.beginning).await };
            matches!(tokio::time::timeout(LOOK_TIMEOUT, end).await, Ok(Ok((_, true))))
        };
        let ticks = stream::repeat(()).then(|()| tokio::time::sleep(SEAL_INTERVAL));
        ticks.map(look).buffer_unordered(LOOKS_AT_ONCE as usize + 1).any(ready).await;
    }

    /// Answers questions meanwhile.
    async fn await_claim(&self) {
        loop {
            match Call::next(self.stream).await {
                Call { is_claim: true, .. } => return,
                question => {
                    if let Err(error) = question.answer(self.database, self.stream).await {
                        tracing::warn!("cannot answer a standby: {error:#}");
                    }
                }
            }
        }
    }

    /// Whatever has ended the copy, a cluster that has been claimed or replaced is not left open.
    async fn finish(&self, mut outcome: Result<()>) -> Result<Epoch> {
        if outcome.as_ref().is_err_and(|error| error.downcast_ref() == Some(&STOPPED)) {
            bail!(STOPPED);
        }
        loop {
            let store = self.stream.open().await?;
            ensure!(store.heir(self.beginning).await? != Some(Heir::Nobody), STOPPED);
            let (end, is_sealed) = store.end(self.beginning).await?;
            if is_sealed {
                seal_cluster(self.database, self.stream.archive, self.slot).await?;
            }
            match Call::find(&store, self.beginning).await?.filter(|call| call.is_claim) {
                Some(claim) => {
                    outcome = claim
                        .obey(self.database, self.stream, async || self.catch_up().await)
                        .await
                        .map(drop);
                    if outcome.as_ref().is_err_and(may_pass) {
                        return outcome.map(|()| end);
                    }
                }
                None if is_sealed => return Ok(end),
                // Somebody else has handed over since the look above.
                None if store.end(self.beginning).await?.1 => {}
                None => {
                    return Err(outcome
                        .err()
                        .unwrap_or_else(|| anyhow!("the cluster cannot hand over to its standby")));
                }
            }
        }
    }

    /// Stores what has been committed so far. If somebody else is doing the same, it may return before that.
    pub async fn catch_up(&self) -> Result<()> {
        let now = persist(self.database, async || mark(self.database).await).await?;
        self.note(now);
        match self.copy_stream(MARK_INTERVAL, now.epoch).await {
            Err(error) if !error.is::<Rival>() => Err(explain_loss(error, self.stream.archive)),
            _ => Ok(()),
        }
    }

    /// Returns once the archive is sealed, or reaches `goal`, with its last epoch. Reading, packing and storing go on
    /// side by side, and the reading waits while `threads` lots are under way.
    async fn copy_stream(&self, interval: Duration, goal: Epoch) -> Result<Epoch> {
        let topology = fresh_topology(self.database).await?;
        let released = topology.slots.get(self.slot).context(STOPPED)?.after.max(self.beginning.epoch());
        let (stored, is_sealed) = self.stream.open().await?.end(self.beginning).await?;
        if is_sealed || stored >= goal {
            return Ok(stored);
        }
        ensure!(stored >= released, Error::HistoryLost);
        self.stream.open().await?.keep_to_history(self.beginning, &topology, stored, stored).await?;
        self.release(released, stored).await?;
        self.marks.borrow_mut().retain(|mark| mark.epoch >= stored);
        let (sender, mut receiver) = mpsc::channel(1);
        let lots = stream::poll_fn(|task| receiver.poll_recv(task));
        let stored = Cell::new(stored);
        tokio::select! {
            Err(error) = self.read_log(stored.get(), interval, sender) => Err(error),
            Err(error) = self.keep_releasing(stored.get(), &stored) => Err(error),
            end = self.store_segments(&stored, goal, lots.map(|lot| self.pack(lot)).buffered(self.threads)) => end,
        }
    }

    async fn read_log(&self, after: Epoch, interval: Duration, lots: Sender<Lot>) -> Result<Infallible> {
        let (database, overflow) = (self.database, &Overflow::default());
        let mut log = changes_after(database, after);
        loop {
            let (began, after) = (database.now(), log.position());
            let goal = self.marks.borrow().back().map_or(after, |mark| mark.epoch);
            // Whoever stores these epochs must know of the starts among them.
            fresh_topology(database).await?;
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
            None => Packed::Piece(first, self.stream.open().await?.put_piece(self.beginning, slices).await?),
        })
    }

    async fn store_segments(
        &self,
        stored: &Cell<Epoch>,
        goal: Epoch,
        files: impl futures_util::Stream<Item = Result<Packed>>,
    ) -> Result<Epoch> {
        let (database, mut files) = (self.database, pin!(files));
        // A large epoch's pieces may come before the end of an earlier segment.
        let mut pieces = BTreeMap::<Epoch, Vec<Piece>>::new();
        while stored.get() < goal {
            let (through, slices) = match files.next().await.context("the log is no longer read")?? {
                Packed::Segment(through, slices) => (through, slices),
                Packed::Piece(first, piece) => {
                    pieces.entry(first).or_default().push(piece);
                    continue;
                }
            };
            let own = pieces.extract_if(..=through, |_, _| true).flat_map(|(_, pieces)| pieces).collect();
            let count = self.marks.borrow().partition_point(|mark| mark.epoch <= through);
            let marks = self.marks.borrow().range(..count).copied().collect();
            let store = self.stream.open().await?;
            let topology = database.topology();
            store.keep_to_history(self.beginning, &topology, stored.get(), through).await?;
            store.raise_format(topology.cluster_version.format());
            if !store.put_segment(self.beginning, stored.get()..through, marks, own, slices).await? {
                let (end, is_sealed) = store.end(self.beginning).await?;
                ensure!(is_sealed, Rival);
                return Ok(end);
            }
            self.marks.borrow_mut().drain(..count);
            stored.set(through);
        }
        Ok(stored.get())
    }

    async fn keep_releasing(&self, mut released: Epoch, stored: &Cell<Epoch>) -> Result<Infallible> {
        loop {
            self.database.sleep(ADVANCE_INTERVAL).await;
            let through = stored.get();
            self.release(released, through).await?;
            released = through;
        }
    }

    /// Lets the cluster drop the changes through `stored`. It has been told so of those through `released`.
    async fn release(&self, released: Epoch, stored: Epoch) -> Result<()> {
        let store = self.stream.open().await?;
        ensure!(store.heir(self.beginning).await? != Some(Heir::Nobody), STOPPED);
        store.ensure_unbroken(self.beginning, released..stored).await?;
        // The lookouts go by this, since a backup may have been moved.
        let place = Bytes::from(self.stream.archive.to_string());
        let advance = async || self.database.advance_slot(self.slot, stored, place.clone()).await;
        ensure!(persist(self.database, advance).await?, STOPPED);
        Ok(())
    }
}
