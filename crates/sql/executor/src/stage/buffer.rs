//! Gathers a load's records by bucket, so that each batch covers a narrow part of the key space.
//!
//! In the order of their arrival, a batch's records would lie all over it. Each would then cost storage a search
//! through cold memory, and every batch would involve every checker and every range.

use std::collections::VecDeque;

use bytes::Bytes;
use protocol::BUCKETS;
use protocol::Key;

/// What a transaction counts for a write, beside its key and its value.
const RECORD_OVERHEAD_BYTES: usize = 32;

/// A row or an index entry.
pub struct Record {
    pub key: Key,
    pub value: Bytes,
    pub is_unique: bool,
}

pub struct Buffer {
    /// Each in the order of arrival.
    buckets: Vec<VecDeque<Record>>,
    /// The bucket from which the next batch starts. It goes round.
    hand: usize,
    bytes: usize,
}

impl Record {
    fn bytes(&self) -> usize {
        RECORD_OVERHEAD_BYTES + self.key.len() + self.value.len()
    }
}

impl Buffer {
    pub fn new() -> Buffer {
        Buffer { buckets: (0..BUCKETS).map(|_| VecDeque::new()).collect(), hand: 0, bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, record: Record) {
        self.bytes += record.bytes();
        self.buckets[usize::from(record.key.bucket())].push_back(record);
    }

    /// Takes out records of about `bytes` in all, or as many as there are.
    pub fn take_batch(&mut self, bytes: usize) -> Vec<Record> {
        let (left, mut batch) = (self.bytes.saturating_sub(bytes), Vec::new());
        while self.bytes > left {
            let Some(record) = self.buckets[self.hand].pop_front() else {
                self.buckets[self.hand] = VecDeque::new();
                self.hand = (self.hand + 1) % BUCKETS;
                continue;
            };
            self.bytes -= record.bytes();
            batch.push(record);
        }
        batch
    }

    pub fn into_records(self) -> impl Iterator<Item = Record> {
        self.buckets.into_iter().flatten()
    }
}
