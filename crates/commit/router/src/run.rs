//! Merged epochs, kept so that any key range can be cut out of them without copying.
//!
//! Invariant: a run has every epoch after its start, with every committed change to its range.

use crate::packed::{Packed, leading};
use protocol::message::cut::Cut;
use protocol::message::stream::Batch;
use protocol::{Changes, Epoch, KeyRange, Throttled};
use std::collections::VecDeque;

pub struct Merged {
    epoch: Epoch,
    changes: Packed,
    throttled: Throttled,
    /// The same without its very long rows, if it has any.
    outline: Option<Box<Merged>>,
}

impl Merged {
    pub fn new(cut: &Cut, changes: Packed) -> Merged {
        let outline = changes.has_pieces.then(|| Changes::outline_of(|| changes.iter())).flatten();
        let outline = outline.map(|it| Merged::new(cut, Packed::sharing(&[&it], 0)).into());
        Merged { epoch: cut.epoch, changes, throttled: cut.throttled.clone(), outline }
    }

    pub fn size_bytes(&self) -> u64 {
        (2 * size_of::<Merged>() + self.changes.size_bytes() + self.changes.index_bytes()) as u64
            + self.outline.as_ref().map_or(0, |outline| outline.size_bytes())
    }

    /// The offsets between which the changes to each of `ranges` lie. A subscription may have thousands of
    /// ranges, so those that lie between two changes are skipped together.
    fn stretches<'a>(&'a self, mut ranges: &'a [KeyRange]) -> impl Iterator<Item = (usize, usize)> {
        let mut next = 0;
        std::iter::from_fn(move || {
            let key = self.changes.key_at(*self.changes.offsets.get(next)?);
            ranges = &ranges[leading(ranges, |range| &range.end[..] <= key)..];
            let range = ranges.split_off_first()?;
            let first = self.changes.seek(next, &range.start);
            next = self.changes.seek(first, &range.end);
            Some((self.offset(first), self.offset(next)))
        })
    }

    /// The first place at or after `offset` that is between two changes.
    fn boundary(&self, offset: usize) -> usize {
        self.offset(self.changes.offsets.partition_point(|start| *start < offset))
    }

    fn offset(&self, index: usize) -> usize {
        self.changes.offsets.get(index).copied().unwrap_or(self.changes.size_bytes())
    }

    /// The changes to `ranges` after their first `skip` bytes, up to the first that ends past
    /// `limit` more. Also says whether that is all of them.
    fn within(&self, ranges: &[KeyRange], mut skip: usize, mut limit: usize) -> (Changes, bool) {
        let mut is_all = true;
        let parts = self.stretches(ranges).filter_map(|(first, last)| {
            // The subscriber names the place, and a wrong one must not split a change.
            let start = if skip == 0 { first } else { self.boundary(first.saturating_add(skip)) }.min(last);
            let end = if last - start <= limit { last } else { self.boundary(start + limit) };
            (skip, limit) = (skip.saturating_sub(start - first), limit.saturating_sub(end - start));
            is_all &= end == last;
            (start < end).then(|| self.changes.between(start..end))
        });
        (Changes::concatenate(parts.flatten()), is_all)
    }
}

pub struct Run {
    pub range: KeyRange,
    pub after: Epoch,
    epochs: VecDeque<Merged>,
    pub size_bytes: u64,
    /// The epoch and size of the latest giant.
    giant: (Epoch, u64),
}

impl Run {
    pub fn new(range: KeyRange, after: Epoch) -> Run {
        Run { range, after, epochs: VecDeque::new(), size_bytes: 0, giant: (Epoch(0), 0) }
    }

    pub fn through(&self) -> Epoch {
        self.epochs.back().map_or(self.after, |merged| merged.epoch)
    }

    pub fn push(&mut self, merged: Merged, giant_bytes: u64) {
        assert!(self.through() < merged.epoch, "{} came after {}", merged.epoch, self.through());
        if merged.size_bytes() >= giant_bytes {
            self.giant = (merged.epoch, merged.size_bytes());
        }
        self.size_bytes += merged.size_bytes();
        self.epochs.push_back(merged);
    }

    /// Forgets the oldest epochs, until it fits and has none up to `stale`. The latest giant, if
    /// any, is not counted: dropping it before subscribers have it would only mean merging it again.
    pub fn shrink(&mut self, limit_bytes: u64, stale: Epoch) {
        while let Some(oldest) = self.epochs.front() {
            let giant_bytes = if self.giant.0 > self.after { self.giant.1 } else { 0 };
            if self.size_bytes - giant_bytes <= limit_bytes && oldest.epoch > stale {
                break;
            }
            self.size_bytes -= oldest.size_bytes();
            self.after = oldest.epoch;
            self.epochs.pop_front();
        }
        assert!(
            !self.epochs.is_empty() || self.size_bytes == 0,
            "an empty run has {} bytes",
            self.size_bytes
        );
    }

    /// The epoch of the latest giant, if it still has that, and whether it has very long rows.
    pub fn giant(&self) -> Option<(Epoch, bool)> {
        let epoch = Some(self.giant.0).filter(|epoch| *epoch > self.after)?;
        Some((epoch, self.epochs[self.epochs.partition_point(|it| it.epoch < epoch)].outline.is_some()))
    }

    pub fn has_next(&self, after: Epoch, span: &KeyRange) -> bool {
        self.after <= after && after < self.through() && self.range.covers(span)
    }

    /// Extends an empty `batch`, by about `limit_bytes` at most.
    pub fn fill(&self, batch: &mut Batch, ranges: &[KeyRange], as_outlines: bool, limit_bytes: u64) {
        assert!(self.after <= batch.after, "a run after {} cannot continue {}", self.after, batch.after);
        let first = self.epochs.partition_point(|merged| merged.epoch <= batch.through);
        let (mut skip, mut room) = (batch.skipped_bytes as usize, limit_bytes as usize);
        for merged in self.epochs.range(first..) {
            let merged = merged.outline.as_deref().filter(|_| as_outlines).unwrap_or(merged);
            let (changes, is_all) = merged.within(ranges, std::mem::take(&mut skip), room);
            room = room.saturating_sub(changes.as_bytes().len());
            if !changes.is_empty() {
                batch.epochs.push((merged.epoch, changes));
            }
            batch.throttled = merged.throttled.clone();
            if is_all {
                batch.through = merged.epoch;
            }
            if room == 0 {
                break;
            }
        }
    }
}
