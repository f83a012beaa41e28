//! A node's bookkeeping, which is stored in the engine after the last key that a row can have.

use crate::engine::{Engine, Result, Snapshot};
use protocol::{Key, KeyRange, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

#[derive(Clone, Copy)]
pub enum Record {
    Owner,
    Applied,
    Held,
    TopologyVersion,
    /// One for each range, under its first key.
    Replica,
    Gaps,
    LogCoverage,
    RowLogCoverage,
    /// The entries of the change log and of the row log, which are many. They come last.
    Log,
    RowLog,
}

impl Record {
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

    pub fn write(self, suffix: &[u8], value: &impl Serialize, engine: &mut impl Engine) {
        engine.put(&self.key(suffix), &codec::encode(value));
    }
}
