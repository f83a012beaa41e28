//! Merged epochs, kept so that any key range can be cut out of them without copying.
//!
//! Invariant: a run has every epoch after its start, with every committed change to its range.

use protocol::message::cut::Cut;
use protocol::message::stream::Batch;
use protocol::{Change, Changes, ChangesBuilder, Epoch, KeyRange, Topology};
use std::collections::VecDeque;
use std::sync::Arc;

pub struct Merged {
    epoch: Epoch,
    changes: Changes,
    /// Where each change starts.
    offsets: Vec<usize>,
    topology: Option<Arc<Topology>>,
    throttled: bool,
}

impl Merged {
    /// `changes` are in commit order, which the sort keeps within each key.
    pub fn new(cut: &Cut, mut changes: Vec<Change>, capacity_bytes: usize) -> Merged {
        changes.sort_by_key(|change| change.key);
        let mut builder = ChangesBuilder::with_capacity(capacity_bytes);
        let mut offsets = Vec::with_capacity(changes.len());
        for change in changes {
            offsets.push(builder.offset());
            builder.push(change);
        }
        let (epoch, topology, throttled) = (cut.epoch, cut.topology.clone(), cut.throttled);
        Merged { epoch, changes: builder.finish(), offsets, topology, throttled }
    }

    pub fn size_bytes(&self) -> u64 {
        (2 * size_of::<Merged>() + self.changes.as_bytes().len() + size_of_val(&self.offsets[..])) as u64
    }

    fn seek(&self, key: &[u8]) -> usize {
        let index = self.offsets.partition_point(|offset| self.changes.key_at(*offset) < key);
        self.offsets.get(index).copied().unwrap_or(self.changes.as_bytes().len())
    }

    fn within(&self, ranges: &[KeyRange]) -> Changes {
        let spans = ranges.iter().map(|range| self.seek(&range.start)..self.seek(&range.end));
        Changes::concatenate(spans.filter(|span| !span.is_empty()).map(|span| self.changes.between(span)))
    }
}

pub struct Run {
    pub range: KeyRange,
    pub after: Epoch,
    epochs: VecDeque<Merged>,
    pub size_bytes: u64,
}

impl Run {
    pub fn new(range: KeyRange, after: Epoch) -> Run {
        Run { range, after, epochs: VecDeque::new(), size_bytes: 0 }
    }

    pub fn through(&self) -> Epoch {
        self.epochs.back().map_or(self.after, |merged| merged.epoch)
    }

    pub fn push(&mut self, merged: Merged) {
        self.size_bytes += merged.size_bytes();
        self.epochs.push_back(merged);
    }

    /// Forgets the oldest epochs, until it fits and has none up to `stale`.
    pub fn shrink(&mut self, limit_bytes: u64, stale: Epoch) {
        while let Some(oldest) =
            self.epochs.pop_front_if(|oldest| self.size_bytes > limit_bytes || oldest.epoch <= stale)
        {
            self.size_bytes -= oldest.size_bytes();
            self.after = oldest.epoch;
        }
    }

    pub fn has_next(&self, after: Epoch, span: &KeyRange) -> bool {
        self.after <= after && after < self.through() && self.range.covers(span)
    }

    /// Extends `batch` by at least one epoch, and stops once it has `limit_bytes`.
    pub fn fill(&self, batch: &mut Batch, ranges: &[KeyRange], limit_bytes: u64) {
        let first = self.epochs.partition_point(|merged| merged.epoch <= batch.through);
        let mut bytes = 0;
        for merged in self.epochs.range(first..) {
            batch.through = merged.epoch;
            batch.throttled = merged.throttled;
            batch.topologies.extend(merged.topology.clone());
            let changes = merged.within(ranges);
            if !changes.is_empty() {
                bytes += changes.as_bytes().len() as u64;
                batch.epochs.push((merged.epoch, changes));
            }
            if bytes >= limit_bytes {
                break;
            }
        }
    }
}
