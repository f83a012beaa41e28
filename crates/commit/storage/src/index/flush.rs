//! Moves the index's writes to the engine, and keeps what older readers need of them.

use super::Index;
use super::batch::Batch;
use super::entry::Stamp;
use super::history::{History, Stored};
use crate::engine::{BatchWriter, Engine, Error, Result, Scratch};
use protocol::{FileId, KeyRange, KeySet, limits};
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError, sync_channel};

/// Each wipe makes reads among its keys slower, so this many are a reason to flush.
const MOST_WIPES: usize = limits::BACKLOG;
/// A scratch file is freed only as a whole. So another is begun after this many bytes, or this many flushes.
const SCRATCH_FILE_BYTES: u64 = 16 << 20;
const SCRATCH_FILE_FLUSHES: usize = 64;
/// Each is kept open, so in a long history each has at least this share of it.
const SCRATCH_FILE_SHARE: u64 = 32;

pub struct Flushes<S> {
    buffer_bytes: usize,
    /// The bytes of the writes that are not committed, by stamp.
    uncommitted: VecDeque<(Stamp, usize)>,
    /// The bytes and wipes that the next flush would take.
    committed_bytes: usize,
    wipes: usize,
    /// Of all writes that are not flushed.
    unflushed_bytes: usize,
    /// Of the last flush that has ended.
    last_bytes: usize,
    /// The flush that is under way, with its bytes.
    running: Option<(Receiver<Result<History>>, usize)>,
    /// Attached files are on their way into the engine. No flush runs meanwhile.
    ingesting: Option<Receiver<Result<()>>>,
    /// Oldest first: the writes of each flush, and the engine's snapshots from before it and after it.
    past: VecDeque<(Arc<History>, [Arc<S>; 2])>,
    /// The file that takes the next history, and how many it has.
    scratch: Option<(Arc<dyn Scratch>, usize)>,
}

impl<S> Flushes<S> {
    pub fn new(buffer_bytes: usize) -> Flushes<S> {
        let (uncommitted, committed_bytes, wipes, unflushed_bytes, running, past, scratch) =
            Default::default();
        Flushes {
            buffer_bytes,
            uncommitted,
            committed_bytes,
            wipes,
            unflushed_bytes,
            running,
            last_bytes: 0,
            ingesting: None,
            past,
            scratch,
        }
    }

    #[inline]
    pub fn note_write(&mut self, stamp: Stamp, bytes: usize) {
        self.unflushed_bytes += bytes;
        match self.uncommitted.binary_search_by_key(&stamp, |(stamp, _)| *stamp) {
            Ok(index) => self.uncommitted[index].1 += bytes,
            Err(index) => self.uncommitted.insert(index, (stamp, bytes)),
        }
    }

    pub fn note_wipe(&mut self) {
        self.wipes += 1;
    }

    pub fn note_commit(&mut self, committed: Stamp) {
        while let Some((_, bytes)) = self.uncommitted.pop_front_if(|(stamp, _)| *stamp <= committed) {
            self.committed_bytes += bytes;
        }
    }

    fn history_bytes(&self) -> u64 {
        self.past.iter().map(|(history, _)| history.size_bytes).sum()
    }

    fn next_scratch(&mut self, engine: &mut impl Engine) -> Result<Arc<dyn Scratch>> {
        let most_bytes = SCRATCH_FILE_BYTES.max(self.history_bytes() / SCRATCH_FILE_SHARE);
        let (file, flushes) = match self.scratch.take() {
            Some(it) if it.0.size_bytes() < most_bytes && it.1 < SCRATCH_FILE_FLUSHES => it,
            _ => (engine.new_scratch()?, 0),
        };
        Ok(self.scratch.insert((file, flushes + 1)).0.clone())
    }
}

impl<S> Index<S> {
    /// Whether enough has been committed for a flush. Until that has begun, writers should wait.
    pub fn is_buffer_full(&self) -> bool {
        self.flushes.committed_bytes >= self.flushes.buffer_bytes || self.has_many_wipes()
    }

    pub fn has_many_wipes(&self) -> bool {
        self.flushes.wipes >= MOST_WIPES
    }

    pub fn is_flushing(&self) -> bool {
        self.flushes.running.is_some()
    }

    pub fn is_ingesting(&self) -> bool {
        self.flushes.ingesting.is_some()
    }

    /// Whether even those should wait who write little, and could otherwise be kept out by the others for ever.
    pub fn is_buffer_overfull(&self) -> bool {
        self.flushes.running.is_some() && self.flushes.committed_bytes >= 2 * self.flushes.buffer_bytes
    }

    pub(super) fn unflushed_bytes(&self) -> usize {
        self.flushes.unflushed_bytes
    }

    /// What the next flush may come to. One large epoch is as a rule followed by another.
    pub(super) fn expected_bytes(&self) -> usize {
        self.flushes.unflushed_bytes.max(self.flushes.last_bytes)
    }

    /// How many snapshots of the engine it keeps.
    pub fn snapshots(&self) -> usize {
        self.flushes.past.len() + usize::from(self.base.is_some())
    }

    /// The disk that old versions take.
    pub fn history_bytes(&self) -> u64 {
        self.flushes.history_bytes()
    }

    /// The oldest stamp that could still be read if old versions took `bytes` at most. `None` if they take no more.
    pub fn oldest_within(&self, mut bytes: u64) -> Option<Stamp> {
        let mut histories = self.flushes.past.iter().map(|(history, _)| history);
        let too_many =
            histories.rfind(|it| bytes.checked_sub(it.size_bytes).map(|left| bytes = left).is_none());
        too_many.map(|history| history.through)
    }

    pub(super) fn stored_at(&self, stamp: Stamp) -> Stored<S> {
        if stamp >= self.flushed {
            return Stored { snapshot: self.base().clone(), history: None };
        }
        let past = &self.flushes.past;
        let found = past.get(past.partition_point(|(history, _)| history.through <= stamp));
        let Some((history, [before, after])) = found.filter(|(history, _)| history.after <= stamp) else {
            panic!("{stamp:?} is read after its history was released");
        };
        Stored { snapshot: before.clone(), history: Some((history.clone(), stamp, after.clone())) }
    }

    fn batch(&mut self) -> Batch {
        let (after, through) = (self.flushed, self.committed);
        let wipes = self.wipes.iter().filter(|wipe| after < wipe.stamp && wipe.stamp <= through);
        Batch { after, through, wipes: wipes.cloned().collect(), chunks: self.log.share() }
    }

    /// Waits for other threads, and lets go of the engine's snapshots. Returns what was committed and may not be flushed.
    pub fn close(mut self) -> Batch {
        self.flushes.running.take().inspect(|(outcome, _)| _ = outcome.recv());
        self.flushes.ingesting.take().inspect(|outcome| _ = outcome.recv());
        self.cache.abandon_fills();
        self.batch()
    }

    /// Whether the engine can be given a file of these keys now. A flush must not delete them afterwards, and
    /// the snapshot that has the file must not have the writes of a flush that is under way.
    pub fn can_ingest(&self, keys: &KeyRange) -> bool {
        self.flushes.running.is_none() && !self.wipes.overlaps(keys)
    }

    /// Whether [`Self::can_ingest`] needs another flush first.
    pub fn has_unflushed_wipe(&self, keys: &KeyRange) -> bool {
        self.wipes.among(keys).any(|wipe| wipe.stamp > self.flushed)
    }
}

impl<S: Send + Sync + 'static> Index<S> {
    /// Starts to hand all that is committed to the engine, with what `finish` adds. No other flush may be under way.
    pub fn start_flush(&mut self, engine: &mut impl Engine, finish: impl FnOnce(&mut Batch)) -> Result<()> {
        assert!(!self.is_flushing() && !self.is_ingesting(), "the engine would have two writers");
        self.commit();
        let (mut batch, scratch, writer) =
            (self.batch(), self.flushes.next_scratch(engine)?, engine.batch_writer());
        finish(&mut batch);
        let ((sender, receiver), page_bytes) = (sync_channel(1), 2 * self.tree.block_bytes());
        self.flushes.running = Some((receiver, std::mem::take(&mut self.flushes.committed_bytes)));
        self.flushes.wipes = 0;
        self.growth.note_flush_started();
        engine.run_writer(move || _ = sender.send(batch.flush(writer, scratch, page_bytes)))
    }

    /// Returns whether no flush is under way any more.
    pub fn poll_flush(&mut self, engine: &mut impl Engine<Snapshot = S>) -> Result<bool> {
        let Some((outcome, bytes)) = &self.flushes.running else { return Ok(true) };
        if engine.is_writer_held() {
            return Ok(false);
        }
        let history = match outcome.try_recv() {
            Ok(history) => history?,
            Err(TryRecvError::Empty) => return Ok(false),
            Err(TryRecvError::Disconnected) => return Err(Error::Failed("a flush panicked".into())),
        };
        let snapshot = engine.commit()?;
        self.flushes.unflushed_bytes -= bytes;
        self.flushes.last_bytes = *bytes;
        (self.flushed, self.flushes.running) = (history.through, None);
        let before = self.base().clone();
        self.set_base(snapshot);
        self.flushes.past.push_back((Arc::new(history), [before, self.base().clone()]));
        self.log.release(self.flushed, self.flushes.buffer_bytes);
        self.growth.note_flush_ended();
        Ok(true)
    }

    /// Lets go of the histories that are only of stamps before `oldest`, but for those with a stamp that `is_held`.
    pub fn release_history(
        &mut self,
        oldest: Stamp,
        is_held: impl Fn(Range<Stamp>) -> bool,
        engine: &impl Engine,
    ) {
        let is_needed = |it: &History| oldest < it.through || is_held(it.after..it.through);
        let past = &mut self.flushes.past;
        if past.iter().take_while(|(it, _)| it.through <= oldest).any(|(it, _)| !is_needed(it)) {
            let released: VecDeque<_>;
            (*past, released) = past.drain(..).partition(|(it, _)| is_needed(it));
            // Freeing a large file takes tens of milliseconds.
            let histories = Vec::from_iter(released.into_iter().map(|(history, _)| history));
            engine.run_in_background(move || drop(histories));
        }
    }

    /// Adds the rows of a file to keys that have none. See [`Self::can_ingest`].
    pub fn ingest<E: Engine<Snapshot = S>>(
        &mut self,
        keys: &KeyRange,
        file: E::File,
        engine: &mut E,
    ) -> Result<()> {
        engine.ingest(file)?;
        self.note_ingested(std::slice::from_ref(keys), engine)
    }

    /// The engine has just been given files of these keys.
    pub fn note_ingested(
        &mut self,
        spans: &[KeyRange],
        engine: &mut impl Engine<Snapshot = S>,
    ) -> Result<()> {
        self.set_base(engine.commit()?);
        for keys in spans {
            self.edit_blocks(keys, usize::MAX, |block| block.is_complete = false);
            self.cache.note_cold(&keys.start, self.flushed);
        }
        Ok(())
    }

    /// As [`Self::ingest`], for kept files, and on another thread, since that takes several syncs.
    pub fn start_ingesting(&mut self, files: Vec<FileId>, engine: &mut impl Engine) -> Result<()> {
        let ((sender, receiver), writer) = (sync_channel(1), engine.batch_writer());
        self.flushes.ingesting = Some(receiver);
        engine.run_writer(move || _ = sender.send(writer.ingest_kept(&files)))
    }

    /// How that has ended, if it has. After a failure the `keys` of those files may have any of their rows.
    pub fn poll_ingesting(
        &mut self,
        keys: &KeySet,
        engine: &mut impl Engine<Snapshot = S>,
    ) -> Result<Option<Result<()>>> {
        let ingesting = self.flushes.ingesting.as_ref().filter(|_| !engine.is_writer_held());
        let outcome = match ingesting.map(Receiver::try_recv) {
            Some(Ok(outcome)) => outcome,
            None | Some(Err(TryRecvError::Empty)) => return Ok(None),
            Some(Err(TryRecvError::Disconnected)) => {
                return Err(Error::Failed("an ingestion panicked".into()));
            }
        };
        self.flushes.ingesting = None;
        self.note_ingested(keys.ranges(), engine)?;
        Ok(Some(outcome))
    }
}
