//! Those who can get only a part of what they want queue last.
//!
//! A party that has lost one of its seats as a rule takes the others, counts them, and rolls back. A hundred such parties
//! would hold a free seat one after another. Behind somebody who does buy it, they all leave at once.
//!
//! Invariant: nobody is passed who holds the row or is next, and nobody by more than [`MOST_PASSES`] newcomers in one queue.

use super::Queue;
use protocol::TransactionId;

const MOST_PASSES: u8 = 16;

/// The end of a queue that newcomers pass.
#[derive(Default)]
pub struct Last {
    entries: u16,
    /// How often the first of them has been passed, at most.
    passes: u8,
}

impl Queue {
    /// The place of the first entry that may be passed, if there is one.
    fn first_of_last(&self) -> usize {
        self.entries.len().saturating_sub(self.last.entries.into()).max(self.holders() + 1)
    }

    pub(super) fn put_newest_last(&mut self) {
        self.last.entries = self.last.entries.saturating_add(1);
    }

    /// Gives up a waiter's place. False if it has none to give up.
    pub(super) fn go_last(&mut self, transaction: TransactionId) -> bool {
        let ahead = self.entries.len().saturating_sub(self.last.entries.into());
        let place = self.entries.iter().take(ahead).position(|entry| entry.0 == transaction);
        let Some(place) = place.filter(|&place| place > self.holders()) else { return false };
        if self.entries.iter().filter(|entry| entry.0 == transaction).count() > 1 {
            return false;
        }
        self.entries.make_contiguous()[place..].rotate_left(1);
        self.put_newest_last();
        true
    }

    /// For the newest entry.
    pub(super) fn pass_last(&mut self) {
        if self.last.entries == 0 {
            return;
        }
        let newest = self.entries.pop_back().expect("an entry has just been queued");
        let place = self.first_of_last().min(self.entries.len());
        self.last.entries = (self.entries.len() - place) as u16;
        self.entries.insert(place, newest);
        self.last.passes += 1;
        if self.last.passes == MOST_PASSES || self.last.entries == 0 {
            self.last = Last::default();
        }
    }

    /// Must come before the transaction's entries are removed.
    pub(super) fn leave_last(&mut self, transaction: TransactionId) {
        let last = self.entries.iter().rev().take(self.last.entries.into());
        self.last.entries = last.filter(|entry| entry.0 != transaction).count() as u16;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::message::check::QueueMode;

    #[test]
    fn a_partial_loser_is_passed_only_so_often_and_not_once_it_is_next() {
        let id = |number| TransactionId { began: protocol::Epoch(number), ..TransactionId::default() };
        let mut queue = Queue::default();
        for number in 0..40 {
            queue.join(id(number), QueueMode::Exclusive);
            if (1..=3).contains(&number) { queue.put_newest_last() } else { queue.pass_last() }
        }
        let order = Vec::from_iter(queue.entries.iter().map(|entry| entry.0.began.0));
        assert_eq!(order, Vec::from_iter([0, 1].into_iter().chain(4..20).chain([2, 3]).chain(20..40)));
    }
}
