//! What `SKIP LOCKED` has read in its search for candidates.
//!
//! It may pass over any candidate, so others may change those, or take them away. But the client has been told that no
//! other row matched. Only a refresh asks about these reads, since a commit shows the client nothing newer.
//!
//! Invariant: the snapshot moves past no change that could give an earlier search a new candidate.

use super::State;
use super::buffer::Read;
use super::refresh::seen;
use protocol::{Key, Seldom};
use std::collections::BTreeMap;

/// No further reads are kept, and once a statement has ended with so many, the snapshot can no longer move.
const MOST_READS: usize = 1 << 18;

#[derive(Default)]
pub(super) struct Searches {
    reads: Vec<Read>,
    before_statement: usize,
    /// The rows that met all of a search's conditions, each with how many reads had been made by then.
    candidates: Seldom<BTreeMap<Key, usize>>,
}

impl Searches {
    pub fn reads(&self) -> &[Read] {
        &self.reads
    }

    pub fn is_complete(&self) -> bool {
        self.reads.len() < MOST_READS
    }

    pub fn push(&mut self, read: Read) {
        if self.is_complete() {
            self.reads.push(read);
        }
    }

    /// The read that was pushed when there were `count`, if it was kept.
    pub fn added_since(&mut self, count: usize) -> Option<&mut Read> {
        self.reads.get_mut(count)
    }

    pub fn begin_statement(&mut self) {
        self.before_statement = self.reads.len();
    }

    pub fn undo_statement(&mut self) {
        if self.reads.len() > self.before_statement {
            self.reads.truncate(self.before_statement);
            self.candidates.retain(|_, reads| *reads <= self.before_statement);
        }
    }

    /// The reads to which a change at `key` may matter.
    pub fn covering<'a>(&'a self, key: &'a Key) -> impl Iterator<Item = &'a Read> {
        let excused = self.candidates.get(key).copied().unwrap_or(0);
        self.reads[excused..].iter().filter(|read| read.target.contains(key))
    }
}

impl State {
    pub(crate) fn note_candidates<'a>(&mut self, keys: impl Iterator<Item = &'a Key>) {
        let searches = &mut self.searches;
        if searches.reads.len() > searches.before_statement && searches.candidates.len() < MOST_READS {
            searches.candidates.extend(keys.map(|key| (key.clone(), searches.reads.len())));
        }
    }

    /// For a transaction that will show its client nothing more.
    pub(crate) fn forget_searches(&mut self) {
        self.searches = Searches::default();
    }
}

impl Read {
    /// Whether a search that made this read might have had one more candidate, given the `new` row for the `old`.
    pub(super) fn may_gain_candidate(&self, old: Option<&[u8]>, new: Option<&[u8]>) -> bool {
        match [old, new].map(|row| row.filter(|row| self.selects(row))) {
            [_, None] => false,
            [None, Some(_)] => true,
            // A condition that is not among the filters may have rejected it.
            [Some(old), Some(new)] => !seen(old, self.columns).eq(seen(new, self.columns)),
        }
    }
}
