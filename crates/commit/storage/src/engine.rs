//! What storage needs of a disk: an ordered map with atomic writes and cheap snapshots.
//!
//! Invariant: after a crash an engine holds exactly the commits up to some point, and that point is
//! no earlier than the start of the last flush that finished.

pub mod memory;
#[cfg(feature = "rocksdb")]
pub mod rocks;

use bytes::Bytes;
use protocol::KeyRange;
use protocol::codec::Malformed;
use protocol::message::read::Lookup;
use std::ops::ControlFlow;

/// Sorted by what storage does next.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Throw away what is damaged, and get it again from others.
    #[error("storage is corrupt: {0}")]
    Corrupt(String),
    /// Stop the process.
    #[error("storage failed: {0}")]
    Failed(String),
}

impl From<Malformed> for Error {
    fn from(error: Malformed) -> Error {
        Error::Corrupt(error.to_string())
    }
}

pub type Result<T> = std::result::Result<T, Error>;

pub trait Engine {
    type Snapshot: Snapshot;

    /// Like the other writes, it takes effect at the next [`Self::commit`].
    fn put(&mut self, key: &[u8], value: &[u8]);
    fn delete(&mut self, key: &[u8]);
    fn delete_range(&mut self, keys: &KeyRange);

    /// Applies the writes made since the last commit, all or none, without waiting for the disk.
    fn commit(&mut self) -> Result<Self::Snapshot>;

    /// Starts to make every commit so far durable.
    fn start_flush(&mut self) -> Result<()>;
    /// Whether the last flush that was started has finished.
    fn is_flushed(&mut self) -> Result<bool>;

    /// Whether it has fallen so far behind with its own upkeep that commits would soon block.
    fn is_congested(&mut self) -> Result<bool>;

    /// A hint that these are about to be read, one after another.
    fn prefetch<'a>(&self, _lookups: impl Iterator<Item = &'a Lookup>) {}

    /// About how much disk these keys take.
    fn size_bytes(&self, keys: &KeyRange) -> u64;

    /// What its own caches and write buffers hold.
    fn memory_bytes(&self) -> u64 {
        0
    }

    /// Returns keys that include all that `complaint`, from [`Error::Corrupt`], is about. It may fall
    /// back as in a crash. Every snapshot must have been dropped, and an excision or erasure must follow.
    fn locate_damage(&mut self, complaint: &str) -> Result<KeyRange>;

    /// Gets rid of that damage, once its keys have been deleted. First it makes every commit durable.
    fn excise(&mut self, damage: &KeyRange) -> Result<()>;

    /// Forgets everything. Every snapshot must have been dropped.
    fn erase(&mut self) -> Result<()>;
}

/// The engine as one commit left it. Tens of thousands are open at once.
pub trait Snapshot {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>>;

    /// Shows `visit` each key and value in turn, until it breaks off.
    fn scan(
        &self,
        keys: &KeyRange,
        walk: Walk,
        visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<()>;
}

#[derive(Clone, Copy, Default)]
pub struct Walk {
    pub reverse: bool,
    /// Part of a long scan, which should not push other rows out of memory.
    pub bulk: bool,
}
