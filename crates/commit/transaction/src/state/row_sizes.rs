//! How long the rows are that a statement has read, so that a delta can be charged what it really costs.
//!
//! A delta is a few bytes in a journal, but every replica of storage rewrites the whole row to apply it.

use protocol::{HashMap, Key};

/// A shorter row costs storage little more than its delta does, and is not worth remembering.
const SHORTEST_REMEMBERED_BYTES: usize = 256;
/// Beyond this many rows the shorter ones are forgotten, and their size is estimated.
const MOST_REMEMBERED: usize = 1 << 16;

#[derive(Default)]
pub struct RowSizes {
    bytes: HashMap<Key, usize>,
    /// How often the size from which a row is remembered has been doubled.
    doublings: u32,
}

impl RowSizes {
    fn threshold_bytes(&self) -> usize {
        SHORTEST_REMEMBERED_BYTES << self.doublings
    }

    pub fn note(&mut self, key: &Key, row: &[u8]) {
        if row.len() < self.threshold_bytes() {
            return;
        }
        self.bytes.insert(key.clone(), row.len());
        while self.bytes.len() > MOST_REMEMBERED {
            self.doublings += 1;
            let threshold_bytes = self.threshold_bytes();
            self.bytes.retain(|_, bytes| *bytes >= threshold_bytes);
        }
    }

    #[inline]
    pub fn forget(&mut self) {
        if !self.bytes.is_empty() || self.doublings > 0 {
            *self = RowSizes::default();
        }
    }

    /// Zero for a short row.
    pub fn bytes_of(&self, key: &Key) -> usize {
        let estimate = if self.doublings == 0 { 0 } else { self.threshold_bytes() / 2 };
        self.bytes.get(key).copied().unwrap_or(estimate)
    }
}
