//! What `SKIP LOCKED` has read in its search for candidates.
//!
//! It may pass over any candidate, so others may change those, or take them away. But the client has been told that no
//! other row matched. A commit shows the client nothing newer, so as a rule only a refresh asks about these reads.
//!
//! Invariants: the snapshot moves past no change that could give an earlier search a new candidate. And a delta passes
//! another only if no search that ran out of rows could have gained one.

use super::State;
use super::buffer::Read;
use super::refresh::seen;
use protocol::message::check::RangeRead;
use protocol::row::Filter;
use protocol::{Key, KeyRange, Seldom};
use std::collections::BTreeMap;

/// No further reads are kept, and once a statement has ended with so many, the snapshot can no longer move.
const MOST_READS: usize = 1 << 18;

#[derive(Default)]
pub(super) struct Searches {
    reads: Vec<Read>,
    before_statement: usize,
    /// How many had been made when a search last found fewer rows than it wanted.
    exhausted: usize,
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
            self.exhausted = self.exhausted.min(self.before_statement);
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

    pub(crate) fn note_search_is_exhausted(&mut self) {
        self.searches.exhausted = self.searches.reads.len();
        self.rely_on_skips();
    }

    /// For a transaction that will show its client nothing more. It keeps what its deltas depend on.
    pub(crate) fn forget_searches(&mut self) {
        if self.searches.exhausted == 0 || !self.writes.has_deltas() {
            self.searches = Searches::default();
        } else if self.searches.is_complete() {
            self.searches.reads.truncate(self.searches.exhausted);
            self.searches.candidates.values_mut().for_each(|it| *it = self.searches.exhausted.min(*it));
        } else {
            self.reads.give_up();
        }
    }

    /// Where the searches that ran out of rows have found none: their keys, less the candidates, which may change freely.
    pub(crate) fn absences(&self) -> impl Iterator<Item = RangeRead> {
        let Searches { reads, exhausted, candidates, .. } = &self.searches;
        reads[..*exhausted].iter().enumerate().flat_map(|(place, read)| {
            let (whole, filters) = (read.target.range(), read.selection.as_ref().map(|it| &it.filters));
            let found = candidates.range::<Key, _>(super::past::bounds(&whole)).filter(|it| *it.1 > place);
            let starts = [whole.start.clone()].into_iter().chain(found.clone().map(|it| it.0.successor()));
            let ends = found.map(|it| it.0.clone()).chain([whole.end.clone()]);
            let gaps = starts.zip(ends).map(|(start, end)| KeyRange { start, end });
            let gap_as_read = |range| RangeRead {
                range,
                columns: filters.map_or(read.columns, |it| Filter::columns(it)),
                filters: filters.cloned().unwrap_or_default(),
            };
            Vec::from_iter(gaps.filter(|gap| !gap.is_empty()).map(gap_as_read))
        })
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
