//! A node's bookkeeping, which is stored in the engine after the last key that a row can have.

use crate::engine::{Error, Result, Snapshot, every_key};
use crate::index::Index;
use protocol::{Epoch, Key, KeyRange, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::ops::RangeInclusive;

/// The numbers are stored, so none may change or be used again.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Record {
    Owner = 0,
    Applied = 1,
    Held = 2,
    TopologyVersion = 3,
    /// One for each range, under its first key.
    Replica = 4,
    Gaps = 5,
    LogCoverage = 6,
    RowLogCoverage = 7,
    /// The entries of the change log and of the row log, which are many. They come last.
    Log = 8,
    RowLog = 9,
}

impl Record {
    /// The kind with the highest number.
    const LAST: Record = Record::RowLog;

    /// Fails if the store has a record of a kind that only a later release knows. To go on would leave that out of date.
    pub fn refuse_unknown_kinds(rows: &impl Snapshot) -> Result<()> {
        let unknown = KeyRange { start: Record::LAST.all().end, ..every_key() };
        if rows.first_keys(&unknown, 1)?.is_empty() { Ok(()) } else { Err(Error::TooNew) }
    }

    /// For a log whose entries are filed by epoch: the epochs that may have entries among `keys`.
    pub fn epochs_among(self, keys: &KeyRange) -> Option<RangeInclusive<Epoch>> {
        let (entries, prefix) = (keys.intersection(&self.all())?, self.key(&[]));
        let epoch_at = |bound: &Key| {
            let Some(name) = bound.strip_prefix(&prefix[..]) else { return Epoch(u64::MAX) };
            Epoch(u64::from_be_bytes(std::array::from_fn(|index| name.get(index).copied().unwrap_or(0))))
        };
        Some(epoch_at(&entries.start)..=epoch_at(&entries.end))
    }

    pub fn key(self, suffix: &[u8]) -> Key {
        let mut key = Key::end();
        key.extend(&[self as u8]);
        key.extend(suffix);
        key
    }

    pub fn all(self) -> KeyRange {
        KeyRange::with_prefix(self.key(&[]))
    }

    /// The keys of every record but the logs' entries.
    pub fn all_but_log() -> KeyRange {
        KeyRange { start: Key::end(), end: Record::Log.key(&[]) }
    }

    pub fn read<T: DeserializeOwned>(self, suffix: &[u8], rows: &impl Snapshot) -> Result<Option<T>> {
        Ok(rows.get(&self.key(suffix))?.map(|bytes| codec::decode(&bytes)).transpose()?)
    }

    pub fn write(self, suffix: &[u8], value: &impl Serialize, index: &mut Index<impl Snapshot>) {
        index.put(&self.key(suffix), &codec::encode(value));
    }
}
