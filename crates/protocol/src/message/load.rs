//! Between placement and storage.

use crate::{Epoch, Key, KeyRange};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLoad {
    /// Ranges larger than this are to say where their middle is.
    pub large_bytes: u64,
}

/// What one storage node keeps, and how busy each part has been in the last second.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    pub applied: Epoch,
    pub durable: Epoch,
    pub ranges: Vec<RangeLoad>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeLoad {
    pub keys: KeyRange,
    /// It has all of the range, and would still have it after a crash.
    pub is_safe: bool,
    pub size_bytes: u64,
    pub reads_per_second: u64,
    pub writes_per_second: u64,
    /// Keys in order, each standing for an equal share of the reads.
    pub read_keys: Vec<Key>,
    /// The key that halves its size, if it is large.
    pub middle: Option<Key>,
}
