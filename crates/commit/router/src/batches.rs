//! The digests of the batches that a router holds of one journal, and of those that its cuts cover.
//!
//! A journal that has gone back in time may fill the same positions again, in the same term. From there on every batch
//! with entries differs, since each entry names its attempt. So one digest that matches vouches for all before it that
//! came from the same log, and each slice shows that it continues the log which the last one came from.

use protocol::limits;
use protocol::message::tail::{BatchDigest, Slice, SliceDigests};
use std::collections::VecDeque;

#[derive(Default)]
pub struct Batches {
    /// By rising index. Of those that are merged, [`limits::BACKLOG`] are kept. The others are bounded by the tail's credit.
    held: VecDeque<BatchDigest>,
    /// `held` has every batch with entries after this index. Nothing is known of those before.
    pub known_after: u64,
    /// By rising index: at most one from each cut that waits.
    covered: VecDeque<BatchDigest>,
}

impl Batches {
    pub fn after(index: u64) -> Batches {
        Batches { known_after: index, ..Batches::default() }
    }

    fn between(&self, after: u64, through: u64) -> impl DoubleEndedIterator<Item = &BatchDigest> {
        let count = |index| self.held.partition_point(|it| it.position.index <= index);
        self.held.range(count(after.min(through))..count(through))
    }

    pub fn last_through(&self, index: u64) -> Option<BatchDigest> {
        self.between(0, index).next_back().copied()
    }

    /// Whether `slice` is from the same log as what is held up to `end`, as far as the two overlap or meet.
    pub fn agree_with(&self, slice: &Slice, digests: &SliceDigests, end: u64) -> bool {
        let shown_after = digests.follows.map_or(slice.after, |it| it.position.index.saturating_sub(1));
        let (after, through) = (shown_after.max(self.known_after), end.min(slice.through.index));
        let shown = digests.follows.iter().chain(&digests.batches);
        shown
            .filter(|it| after < it.position.index && it.position.index <= through)
            .eq(self.between(after, through))
    }

    /// What was held up to `end` now goes up to `through`.
    pub fn extend(&mut self, digests: Option<SliceDigests>, end: u64, through: u64) {
        match digests {
            Some(digests) => {
                self.held.extend(digests.batches.into_iter().filter(|it| it.position.index > end))
            }
            None => self.known_after = through,
        }
    }

    pub fn truncate(&mut self, through: u64) {
        while self.held.pop_back_if(|it| it.position.index > through).is_some() {}
        self.known_after = self.known_after.min(through);
    }

    pub fn note_covered(&mut self, digest: BatchDigest) {
        self.covered.push_back(digest);
    }

    /// The batches in that stretch which a cut covers, and which are not among those held.
    pub fn lacking(&self, after: u64, through: u64) -> impl Iterator<Item = BatchDigest> {
        let first = self.covered.partition_point(|it| it.position.index <= after.max(self.known_after));
        let covered = self.covered.range(first..).take_while(move |it| it.position.index <= through);
        covered.copied().filter(|it| self.last_through(it.position.index) != Some(*it))
    }

    /// Everything up to `index` has been merged. Returns the index up to which digests have been dropped for room.
    pub fn mark_merged(&mut self, index: u64) -> u64 {
        while self.covered.pop_front_if(|it| it.position.index <= index).is_some() {}
        let surplus =
            self.held.partition_point(|it| it.position.index <= index).saturating_sub(limits::BACKLOG);
        let dropped = self.held.drain(..surplus).next_back().map_or(0, |it| it.position.index);
        self.known_after = self.known_after.max(dropped);
        dropped
    }

    /// Those of a slice of what is held.
    pub fn of_slice(&self, after: u64, through: u64) -> Option<SliceDigests> {
        (after >= self.known_after).then(|| SliceDigests {
            follows: self.between(self.known_after, after).next_back().copied(),
            batches: self.between(after, through).copied().collect(),
        })
    }
}
