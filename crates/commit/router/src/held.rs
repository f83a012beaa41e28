//! What a router holds of one journal: an unbroken stretch, whose end may not be committed yet.
//!
//! A journal's leader sends entries here before its followers have them. If it then falls, its successor
//! may put others at the same indexes. A term has one leader, whose log only grows, so a position (an
//! index with its term) names one prefix for ever. Comparing terms therefore tells the two apart.
//!
//! Invariant: the entries up to `committed` are the journal's for good. Those after it are from the log
//! of the leader of `through.term`, and count only for a cut that names that same term.
//!
//! A journal that has gone back in time breaks that. So no entry is kept whose [digest](crate::batches) contradicts a
//! cut, and no slice is taken that contradicts the committed ones.

use crate::batches::Batches;
use protocol::Position;
use protocol::message::append::Entry;
use protocol::message::tail::{BatchDigest, Fetch, Slice, SliceDigests};
use std::collections::VecDeque;

#[derive(Default)]
pub struct Held {
    after: u64,
    pub committed: u64,
    pub through: Position,
    /// As far as a cut may go: short of `through` while a large entry is arriving.
    pub finished: Position,
    /// As far as a cut may go without further word from the journal.
    pub settled: Position,
    /// The first committed position that we have been told of in the newest such term.
    term_start: Position,
    /// No entry after this index changes the schema.
    pub schema_changed: u64,
    entries: VecDeque<(u64, Entry)>,
    /// How many entries at the front are merged, and kept only in case a peer router lacks them.
    merged: usize,
    merged_bytes: u64,
    unmerged_bytes: u64,
    /// How many entries have been dropped, because another leader's took their place.
    pub replaced: u64,
    batches: Batches,
    /// That of the last cut which has been merged.
    merged_through: Position,
    /// A batch that a cut covers, in whose place we have been given another.
    disputed: Option<BatchDigest>,
    /// How often entries have been dropped for their digests. That takes a replica which has gone back in time.
    pub contradictions: u64,
}

/// A position whose term is not known. It matches no cut, since terms begin at 1.
fn without_term(index: u64) -> Position {
    Position { index, term: 0 }
}

impl Held {
    /// `position` is one that a cut covers.
    pub fn starting_at(position: Position) -> Held {
        let index = position.index;
        Held {
            after: index,
            committed: index,
            through: position,
            finished: position,
            settled: position,
            batches: Batches::after(index),
            merged_through: position,
            ..Held::default()
        }
    }

    /// Whether the entries here, up to this committed position, are the ones that it names.
    pub fn reaches(&self, position: Position) -> bool {
        // Terms never fall along a log. So this shows that the journal forgot `position`, and gave us other entries.
        if position.term < self.term_start.term && position.index >= self.term_start.index {
            return false;
        }
        position.index <= self.committed
            || position.term == self.through.term && position.index <= self.through.index
    }

    /// Slices may overlap. Returns false for one that would leave a gap, or is of another history.
    pub fn add(&mut self, slice: Slice, digests: Option<SliceDigests>) -> bool {
        if slice.through.index <= self.committed {
            return true;
        }
        if slice.through.term != self.through.term {
            self.drop_uncommitted();
        }
        let agrees = |held: &Held| {
            digests.as_ref().is_none_or(|it| held.batches.agree_with(&slice, it, held.through.index))
        };
        if !agrees(self) {
            self.contradictions += u64::from(self.through.index > self.committed);
            self.drop_uncommitted();
            if !agrees(self) {
                return false;
            }
        }
        if slice.after > self.through.index {
            return false;
        }
        let compared = self.committed;
        for (index, entry) in slice.entries.into_iter().filter(|(index, _)| *index > self.through.index) {
            let earliest = self.entries.back().map_or(0, |(last, _)| *last);
            assert!(
                (earliest..=slice.through.index).contains(&index),
                "entry {index} follows {earliest} in a slice through {:?}",
                slice.through
            );
            self.unmerged_bytes += entry.changes.cost_bytes();
            if entry.changes.iter().any(|change| change.alters_schema()) {
                self.schema_changed = index;
            }
            self.entries.push_back((index, entry));
        }
        if slice.through.index > self.through.index {
            self.batches.extend(digests, self.through.index, slice.through.index);
            self.through = slice.through;
            if !slice.unfinished {
                self.finished = slice.through;
            }
        }
        let committed = slice.committed.min(slice.through);
        self.committed = self.committed.max(committed.index);
        if committed.term > self.term_start.term {
            self.term_start = committed;
        }
        if committed != slice.through || !slice.unfinished {
            self.settled = self.settled.max(committed);
        }
        self.assert_marks_are_in_order();
        self.compare_with_cuts(compared)
    }

    /// A cut that is yet to be merged covers this batch.
    pub fn note_covered(&mut self, digest: BatchDigest) {
        self.batches.note_covered(digest);
        self.compare_with_cuts(digest.position.index.saturating_sub(1));
    }

    /// Drops all that is not merged, and returns false, if a batch beyond `after` would pass for one that a cut covers.
    fn compare_with_cuts(&mut self, after: u64) -> bool {
        let lacking = self.batches.lacking(after, self.through.index).find(|it| self.reaches(it.position));
        if lacking.is_some() {
            (self.disputed, self.contradictions) = (lacking, self.contradictions + 1);
            (self.committed, self.settled) = (self.merged_through.index, self.merged_through);
            self.drop_uncommitted();
        }
        lacking.is_none()
    }

    /// A committed batch, by which a journal's leader can tell whether it has forgotten.
    pub fn proof(&self) -> Option<BatchDigest> {
        self.disputed.or(self.batches.last_through(self.settled.index))
    }

    fn assert_marks_are_in_order(&self) {
        let Held { after, settled, committed, finished, through, .. } = *self;
        assert!(
            after.max(settled.index) <= committed,
            "{after} is dropped and {settled:?} settled, with {committed} committed"
        );
        assert!(
            committed.max(finished.index) <= through.index,
            "{committed} is committed and {finished:?} finished, with {through:?} held"
        );
    }

    pub fn drop_uncommitted(&mut self) {
        while self.entries.len() > self.merged
            && let Some((_, entry)) = self.entries.pop_back_if(|(index, _)| *index > self.committed)
        {
            self.unmerged_bytes -= entry.changes.cost_bytes();
            self.replaced += 1;
        }
        self.batches.truncate(self.committed);
        self.schema_changed = self.schema_changed.min(self.committed);
        self.through = without_term(self.committed);
        if self.finished.index > self.committed {
            self.finished = self.settled;
        }
    }

    pub fn unmerged_through(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.entries.range(self.merged..).take_while(move |(at, _)| *at <= index).map(|(_, entry)| entry)
    }

    pub fn incoming_bytes(&self) -> u64 {
        self.unmerged_bytes
    }

    /// Leaves out a large entry that is still arriving, or it would never get the credit to finish.
    pub fn unmerged_bytes(&self) -> u64 {
        let arriving = self.entries.iter().rev().take_while(|(index, _)| *index > self.finished.index);
        self.unmerged_bytes.saturating_sub(arriving.map(|(_, entry)| entry.changes.cost_bytes()).sum())
    }

    /// A cut at `position` has been merged. Of all that is merged, `spare_bytes` are kept for a peer router.
    pub fn mark_merged(&mut self, position: Position, spare_bytes: u64) {
        assert!(
            self.reaches(position),
            "a cut at {position:?} was merged from a log that ends at {:?}",
            self.through
        );
        self.committed = self.committed.max(position.index);
        self.settled = self.settled.max(position);
        if position.index > self.merged_through.index {
            self.merged_through = position;
            self.disputed.take_if(|it| it.position.index <= position.index);
            // A peer is given no entries without their digests.
            self.after = self.after.max(self.batches.mark_merged(position.index));
        }
        let (count, bytes) = self
            .unmerged_through(position.index)
            .fold((0, 0), |(count, bytes), entry| (count + 1, bytes + entry.changes.cost_bytes()));
        self.merged += count;
        self.merged_bytes += bytes;
        self.unmerged_bytes -= bytes;
        while self.merged_bytes > spare_bytes {
            let (index, entry) = self.entries.pop_front().expect("merged bytes belong to entries");
            self.after = self.after.max(index);
            self.merged -= 1;
            self.merged_bytes -= entry.changes.cost_bytes();
        }
        self.assert_marks_are_in_order();
        assert!(
            self.merged < self.entries.len() || self.unmerged_bytes == 0,
            "all is merged but {} bytes",
            self.unmerged_bytes
        );
    }

    /// As much of what `fetch` asks for as is here, and known to be committed.
    pub fn slice_for_peer(&self, fetch: &Fetch) -> Option<(Slice, Option<SliceDigests>)> {
        let Fetch { journal, after, .. } = *fetch;
        let mut through =
            if self.reaches(fetch.through) { fetch.through } else { without_term(self.committed) };
        if !(self.after..through.index).contains(&after) {
            return None;
        }
        let first = self.entries.partition_point(|(index, _)| *index <= after);
        let (mut entries, mut bytes) = (Vec::<(u64, Entry)>::new(), 0);
        for (index, entry) in self.entries.range(first..) {
            if *index > through.index {
                break;
            }
            if let Some((last, _)) =
                entries.last().filter(|(last, _)| bytes >= fetch.limit_bytes && last < index)
            {
                through = without_term(*last);
                break;
            }
            bytes += entry.changes.cost_bytes();
            entries.push((*index, entry.clone()));
        }
        // A slice that stops short may end inside a large entry, where no cut may fall.
        let unfinished = through != fetch.through;
        let slice = Slice { journal, after, through, committed: through, entries, unfinished };
        Some((slice, self.batches.of_slice(after, through.index)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{JournalId, KeyRange};

    const COMMITTED: Position = Position { index: 3, term: 1 };

    /// The leader of term 1 has sent up to index 6, and committed up to 3.
    fn ahead() -> Held {
        let mut held = Held::default();
        let through = Position { index: 6, term: 1 };
        let (journal, entries) = (JournalId(0), Vec::new());
        assert!(held.add(
            Slice { journal, after: 0, through, committed: COMMITTED, entries, unfinished: false },
            None
        ));
        held
    }

    #[test]
    fn what_is_not_known_to_be_committed_counts_only_in_its_own_term() {
        assert!(ahead().reaches(Position { index: 5, term: 1 }));
        assert!(!ahead().reaches(Position { index: 5, term: 2 }));
    }

    #[test]
    fn a_peer_that_asks_for_another_term_is_given_only_what_is_committed() {
        let through = Position { index: 8, term: 2 };
        let fetch = Fetch {
            id: 1,
            journal: JournalId(0),
            range: KeyRange::all(),
            after: 0,
            through,
            limit_bytes: 100,
        };
        assert_eq!(
            ahead().slice_for_peer(&fetch).map(|(slice, _)| slice.through.index),
            Some(COMMITTED.index)
        );
    }

    fn batch(history: u32, index: u64) -> BatchDigest {
        BatchDigest { position: Position { index, term: 1 }, digest: history }
    }

    /// The batch at `index` of one history, which has none in common with another.
    fn give(held: &mut Held, history: u32, index: u64, is_committed: bool) -> bool {
        let (through, journal, entries) = (batch(history, index).position, JournalId(0), Vec::new());
        let committed = if is_committed { through } else { Position::default() };
        let slice = Slice { journal, after: index - 1, through, committed, entries, unfinished: false };
        let follows = (index > 1).then(|| batch(history, index - 1));
        held.add(slice, Some(SliceDigests { follows, batches: vec![batch(history, index)] }))
    }

    #[test]
    fn a_batch_that_matches_a_cut_vouches_for_none_of_another_history_before_it() {
        for is_committed in [false, true] {
            let mut held = Held::default();
            assert!(give(&mut held, 2, 1, is_committed));
            held.note_covered(batch(1, 2));
            assert!(!give(&mut held, 1, 2, true));
            assert!(!held.reaches(batch(1, 2).position));
        }
    }

    #[test]
    fn the_covered_batches_take_the_place_of_another_historys() {
        let mut held = Held::default();
        assert!(give(&mut held, 2, 1, true) && give(&mut held, 2, 2, true));
        held.note_covered(batch(1, 2));
        assert!(!held.reaches(batch(1, 1).position));
        assert_eq!(held.proof(), Some(batch(1, 2)));
        assert!(give(&mut held, 1, 1, true) && give(&mut held, 1, 2, true));
        assert!(held.reaches(batch(1, 2).position));
    }
}
