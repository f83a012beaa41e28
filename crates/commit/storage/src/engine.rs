//! What storage needs of a disk: an ordered map with atomic writes and cheap snapshots.
//!
//! Invariant: after a crash an engine holds exactly the commits up to some point, and that point is
//! no earlier than the start of the last flush that finished. It may also hold files that were ingested after that point.

pub mod memory;
#[cfg(feature = "rocksdb")]
pub mod rocks;

use bytes::Bytes;
use protocol::codec::{Malformed, TOO_NEW};
use protocol::{Epoch, FileId, Key, KeyRange};
use std::ops::ControlFlow;
use std::sync::Arc;

/// A value of this length is kept apart from its neighbours. The 256 seeks of a scan take some tens of
/// milliseconds if each ends at one.
pub const LONG_BYTES: usize = 256 << 10;

/// Sorted by what storage does next.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Stop answering for what is damaged, and get it again from others.
    #[error("storage is corrupt: {}", .0.reason)]
    Corrupt(Complaint),
    /// Stop the process, and leave the disk as it is. Bytes that have passed their checksum cannot be decoded.
    #[error("storage has a record that {TOO_NEW}")]
    TooNew,
    /// Stop the process.
    #[error("storage failed: {0}")]
    Failed(String),
    /// Stop the process too, unless the row is known to be out of date.
    #[error("storage failed: {0}")]
    Misfit(String),
    /// Stop the machine, and leave the disk as it is.
    #[error("{}", protocol::FORKED)]
    Forked,
    /// Leave the read to another thread. It needs more than the [`Effort`] that it was allowed.
    #[error("a read would be delayed by {0:?}")]
    Slow(Delay),
}

/// How long a read may keep its thread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Effort {
    /// It may use only what is in memory, and pass over only a few deleted rows.
    Memory,
    /// It may also wait for the disk.
    Disk,
    /// It may also read long rows.
    #[default]
    Any,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delay {
    Disk,
    DeletedRows,
    LongRow,
}

/// What the engine says when it meets damage.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Complaint {
    pub reason: String,
    /// The read that failed. `None` if the engine's own upkeep met the damage.
    pub read: Option<Box<FailedRead>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FailedRead {
    Key(Key),
    Scan { keys: KeyRange, reverse: bool },
}

/// Where the damage is that a [`Complaint`] is about.
pub struct Damage {
    /// The keys that must be deleted before the engine can get rid of the damaged file.
    pub file: KeyRange,
    /// The unreadable keys, with some sound ones on either side. Once these are deleted as ranges, reads pass over the damage.
    pub fences: Vec<KeyRange>,
    /// Where each file begins, and each sound block within the fences. A search for the end of the damage must try these, or
    /// it may step over sound rows.
    pub seams: std::collections::BTreeSet<Key>,
}

impl Error {
    pub fn corrupt(reason: impl Into<String>) -> Error {
        Error::Corrupt(Complaint { reason: reason.into(), read: None })
    }
}

/// All the keys that an engine can have: the rows, and the records after them.
pub fn every_key() -> KeyRange {
    let mut end = Key::end();
    end.extend(&[u8::MAX]);
    KeyRange { start: Key::start(), end }
}

impl From<Malformed> for Error {
    fn from(_: Malformed) -> Error {
        Error::TooNew
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Error {
        Error::Failed(error.to_string())
    }
}

/// How the disk under an engine is used.
#[derive(Clone, Copy, Debug, Default)]
pub struct Space {
    /// Tells file systems apart, also those of other machines. `None` if no other store can share it.
    pub disk: Option<u64>,
    pub total_bytes: u64,
    pub free_bytes: u64,
    /// What would be freed if no snapshot were saved.
    pub saved_bytes: u64,
}

/// The free disk that compaction needs to work in.
pub const fn reserve_bytes(stored_bytes: u64) -> u64 {
    (256 << 20) + stored_bytes / 10
}

pub type Result<T> = std::result::Result<T, Error>;

pub trait Engine: Sized + 'static {
    type Snapshot: Snapshot + Send + Sync + 'static;
    type File: SortedFile;
    type Writer: BatchWriter;

    /// Like the other writes, it takes effect at the next [`Self::commit`].
    fn put(&mut self, key: &[u8], value: &[u8]);
    fn delete(&mut self, key: &[u8]);
    fn delete_range(&mut self, keys: &KeyRange);

    /// Applies the writes made since the last commit, all or none, without waiting for the disk.
    fn commit(&mut self) -> Result<Self::Snapshot>;

    fn batch_writer(&mut self) -> Self::Writer;
    /// Runs `job`, which has such a writer, on a thread of its own. The last one must have ended.
    fn run_writer(&mut self, job: impl FnOnce() + Send + 'static) -> Result<()> {
        job();
        Ok(())
    }
    /// Whether that job's outcome must not be looked at yet. An engine without threads can thus seem to take its time.
    fn is_writer_held(&self) -> bool {
        false
    }

    fn new_scratch(&mut self) -> Result<Arc<dyn Scratch>>;

    /// An empty file, for [`Self::ingest`].
    fn new_file(&mut self) -> Self::File;
    /// Adds the rows of a finished file, for the snapshots of later commits. They are durable at once, whatever becomes
    /// of earlier commits, unless those wrote among these keys: then those are made durable first.
    fn ingest(&mut self, file: Self::File) -> Result<()>;

    /// Returns a job for any thread, which finds what can be lent of the first of `keys`: about `most_bytes` of tables,
    /// in which each key has a value that it has had since `rows`.
    fn lend(
        &self,
        rows: Arc<Self::Snapshot>,
        keys: KeyRange,
        most_bytes: u64,
    ) -> Box<dyn FnOnce() -> Result<Lent> + Send>;
    /// As [`Self::ingest`], for a file of lent tables. False if it cannot take those, and has changed nothing.
    fn ingest_lent(&mut self, file: Self::File) -> Result<bool>;

    /// An empty file for packed bytes. Once those are finished, it is kept under `id`, through restarts.
    fn new_kept_file(&mut self, id: FileId) -> Self::File;
    fn kept_files(&self) -> Vec<FileId>;
    fn discard_kept_file(&mut self, id: FileId);

    /// Starts to make every commit so far durable.
    fn start_flush(&mut self) -> Result<()>;
    /// Whether the last flush that was started has finished.
    fn is_flushed(&mut self) -> Result<bool>;

    /// Makes every commit so far durable, and waits for that.
    fn flush_and_wait(&mut self) -> Result<()>;

    /// Whether it has fallen so far behind with its own upkeep that commits would soon block.
    fn is_congested(&mut self) -> Result<bool>;

    /// Whether the files of one more attachment might congest it. Its own upkeep ends that.
    fn is_crowded(&self) -> Result<bool>;

    /// Whether a file that it ingests now may be kept from the last level, and so be written again.
    fn is_compacting(&self) -> Result<bool>;

    /// A hint that these are about to be read, one after another.
    fn prefetch<'a>(&self, _keys: impl Iterator<Item = &'a [u8]>) {}

    /// Runs `job`, which is a short read, beside the node's own thread. Many can wait for the disk at once.
    fn read_from_disk(&self, job: impl FnOnce() + Send + 'static) {
        job();
    }

    /// Runs `job` beside the node's own thread, and at a lower priority. It may read snapshots, and wait for the disk.
    fn run_in_background(&self, job: impl FnOnce() + Send + 'static) {
        job();
    }

    /// How many such jobs can run at once.
    fn background_threads(&self) -> usize {
        1
    }

    /// About how much disk these keys take.
    fn size_bytes(&self, keys: &KeyRange) -> u64;

    /// `None` if it cannot be measured.
    fn space(&self) -> Option<Space>;

    /// Starts to save a snapshot under the name `epoch`. It forks what has been committed, which makes that durable,
    /// and lets `rewind` change the fork. Only one is saved at a time.
    fn start_saving(&mut self, epoch: Epoch, rewind: impl FnOnce(&mut Self) -> Result<()> + Send + 'static);
    /// The saved snapshot, once it is durable.
    fn poll_saving(&mut self) -> Option<Result<Self::Snapshot>>;
    /// Every snapshot that was saved and not discarded. None of them may be open.
    fn open_saved(&mut self) -> Vec<(Epoch, Self::Snapshot)>;
    /// Removes what saving `epoch` has left, which must not be open.
    fn discard_saved(&mut self, epoch: Epoch);

    /// The part of its memory that it has no use for at its present size, and leaves to the index.
    fn spare_bytes(&self) -> usize {
        0
    }

    /// What its own caches and write buffers hold.
    fn memory_bytes(&self) -> u64 {
        0
    }

    /// Every snapshot must have been dropped. The engine may fall back as in a crash, and it stops compacting until it
    /// is excised, erased or set aside. `None` if the damage was in a saved snapshot. Those have then been discarded.
    fn locate_damage(&mut self, complaint: &Complaint) -> Result<Option<Damage>>;

    /// Gets rid of damaged files, once their keys have been deleted. First it makes every commit durable.
    fn excise(&mut self, files: &[KeyRange]) -> Result<()>;

    /// Forgets everything, saved snapshots too, but not what is set aside. Every snapshot must have been dropped.
    fn erase(&mut self) -> Result<()>;

    /// Like [`Self::erase`], but the store's files stay on the disk, through restarts, until they are discarded.
    fn set_aside(&mut self) -> Result<()>;
    fn has_set_aside(&self) -> bool;
    fn discard_set_aside(&mut self);

    /// Whether it keeps files that it found when it was opened, and that may have rows which it has forgotten.
    fn has_unlisted_files(&self) -> bool;
    fn discard_unlisted_files(&mut self);
}

/// Tables that have the rows of `keys`, as an engine of the same kind can take them in.
pub struct Lent {
    pub keys: KeyRange,
    /// If there are none, these keys cannot be lent.
    pub tables: Vec<Arc<dyn Scratch>>,
    /// See [`protocol::message::probe::Loan`].
    pub has_overlay: bool,
}

impl Lent {
    fn nothing(keys: KeyRange) -> Lent {
        Lent { keys, tables: Vec::new(), has_overlay: false }
    }
}

/// Rows that are written outside the engine, on any thread.
pub trait SortedFile: Send + 'static {
    /// Their keys must rise, and come after all that it has.
    fn append(&mut self, rows: &[(Key, Bytes)]) -> Result<()>;
    /// Makes it durable. It must have some rows.
    fn finish(&mut self) -> Result<()>;

    /// Finishes it, as bytes that an engine of the same kind can take in on another machine. It must have some rows.
    fn pack(self) -> Result<Bytes>;
    /// Fills a [file that is to be kept](Engine::new_kept_file) with the next of such bytes, in place of rows.
    fn append_packed(&mut self, bytes: &[u8]) -> Result<()>;
    /// Makes those durable.
    fn finish_packed(&mut self) -> Result<()>;

    /// Fills it, in place of rows, with the next bytes of the [`Lent`] table at this place, or else of the overlay.
    fn append_lent(&mut self, table: Option<usize>, bytes: &[u8]) -> Result<()>;
    /// Makes those durable. Fails with [`Error::Corrupt`] if they are damaged.
    fn finish_lent(&mut self) -> Result<()>;
}

/// Fills `file` with `rows`, and packs it.
fn pack_rows(
    mut file: impl SortedFile,
    mut rows: impl Iterator<Item = (Key, Bytes)>,
) -> std::io::Result<Bytes> {
    rows.try_for_each(|row| file.append(&[row])).and_then(|()| file.pack()).map_err(std::io::Error::other)
}

/// Makes one commit, on any thread.
pub trait BatchWriter: Send + 'static {
    /// As [`Engine::ingest`], for kept files whose keys do not overlap. They stay kept.
    fn ingest_kept(self, files: &[FileId]) -> Result<()>;

    /// Deletes the `wiped` keys, and then writes the `rows`, whose keys must rise. A row that is `None` is deleted.
    fn write<'a>(
        self,
        wiped: &[KeyRange],
        rows: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> + Clone,
    ) -> Result<()>;
}

/// A file that goes when it is dropped, or when the process ends. One thread appends to it while others read.
pub trait Scratch: Send + Sync {
    fn append(&self, bytes: &[u8]) -> Result<()>;
    fn size_bytes(&self) -> u64;
    fn read(&self, offset: u64, length: usize, effort: Effort) -> Result<Bytes>;
}

/// Rows as one commit left them.
pub trait Snapshot {
    fn get_with(&self, key: &[u8], effort: Effort) -> Result<Option<Bytes>>;

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.get_with(key, Effort::Any)
    }

    /// Shows `visit` each key and value in turn, until it breaks off.
    fn scan(
        &self,
        keys: &KeyRange,
        walk: Walk,
        visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<()>;

    /// As [`Self::scan`], but a value that is so long as to be kept apart is not read, and is shown as `None`.
    fn skim(
        &self,
        keys: &KeyRange,
        walk: Walk,
        mut visit: impl FnMut(&[u8], Option<&[u8]>) -> ControlFlow<()>,
    ) -> Result<()> {
        self.scan(keys, walk, |key, value| visit(key, Some(value)))
    }

    /// As much of `keys` as a scan gets through in some tens of milliseconds, even if all rows there are deleted.
    fn first_part(&self, keys: &KeyRange, _reverse: bool) -> KeyRange {
        keys.clone()
    }

    /// A bulk scan in key order, whose `visit` decodes what it is shown. The first malformed value ends it.
    fn scan_and_decode(
        &self,
        keys: &KeyRange,
        mut visit: impl FnMut(&[u8], &[u8]) -> std::result::Result<ControlFlow<()>, Malformed>,
    ) -> Result<()> {
        let mut outcome = Ok(ControlFlow::Continue(()));
        self.scan(keys, Walk::BULK, |key, value| {
            outcome = visit(key, value);
            *outcome.as_ref().unwrap_or(&ControlFlow::Break(()))
        })?;
        Ok(outcome.map(drop)?)
    }

    /// The first of `keys` that have a value, up to `most` of them.
    fn first_keys(&self, keys: &KeyRange, most: usize) -> Result<Vec<Key>> {
        self.first_keys_with(keys, most, Effort::Any)
    }

    fn first_keys_with(&self, keys: &KeyRange, most: usize, effort: Effort) -> Result<Vec<Key>> {
        let mut found = Vec::new();
        self.scan(keys, Walk { keys_only: true, effort, ..Walk::BULK }, |key, _| {
            found.push(key.into());
            if found.len() < most { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(found)
    }
}

#[derive(Clone, Copy, Default)]
pub struct Walk {
    pub reverse: bool,
    /// Part of a long scan, which should not push other rows out of memory.
    pub bulk: bool,
    /// The values that it is shown may be anything.
    pub keys_only: bool,
    /// It is to find damage, so it reads the files even where the engine's cache has their blocks.
    pub checks_files: bool,
    pub effort: Effort,
}

impl Walk {
    pub const BULK: Walk =
        Walk { reverse: false, bulk: true, keys_only: false, checks_files: false, effort: Effort::Any };
    pub const CHECK: Walk = Walk { checks_files: true, ..Walk::BULK };
}
