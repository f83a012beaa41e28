//! Merges all journals into one commit order.
//!
//! Invariant: an epoch leaves whole, and only once we hold every entry that its cut covers. What a
//! cut does not cover belongs to a later epoch, so a silent journal holds nobody back.

use crate::run::Merged;
use protocol::message::append::Entry;
use protocol::message::cut::Cut;
use protocol::message::tail::{Fetch, Slice};
use protocol::{JournalId, KeyRange, Position};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// An unbroken stretch of one journal.
#[derive(Default)]
struct Held {
    after: u64,
    through: Position,
    /// As far as a cut may go: short of `through` while a large entry is arriving.
    finished: Position,
    entries: VecDeque<(u64, Entry)>,
    /// How many entries at the front are merged, and kept only in case a twin lacks them.
    merged: usize,
    merged_bytes: u64,
    unmerged_bytes: u64,
}

impl Held {
    fn starting_at(position: Position) -> Held {
        Held { after: position.index, through: position, finished: position, ..Held::default() }
    }

    fn unmerged_through(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.entries.range(self.merged..).take_while(move |(at, _)| *at <= index).map(|(_, entry)| entry)
    }

    fn mark_merged(&mut self, index: u64) {
        let (count, bytes) = self
            .unmerged_through(index)
            .fold((0, 0), |(count, bytes), entry| (count + 1, bytes + entry.changes.cost_bytes()));
        self.merged += count;
        self.merged_bytes += bytes;
        self.unmerged_bytes -= bytes;
    }

    fn keep_at_most(&mut self, bytes: u64) {
        while self.merged_bytes > bytes {
            let (index, entry) = self.entries.pop_front().expect("merged bytes belong to entries");
            self.after = index;
            self.merged -= 1;
            self.merged_bytes -= entry.changes.cost_bytes();
        }
    }
}

pub struct Merger {
    pub range: KeyRange,
    merged: Arc<Cut>,
    /// Waiting for their entries, without a gap from `merged` on.
    cuts: VecDeque<Arc<Cut>>,
    journals: BTreeMap<JournalId, Held>,
    pub void_entries: u64,
}

impl Merger {
    pub fn after(cut: Arc<Cut>, range: KeyRange) -> Merger {
        let journals =
            cut.positions.iter().map(|&(journal, position)| (journal, Held::starting_at(position)));
        Merger { range, journals: journals.collect(), merged: cut, cuts: VecDeque::new(), void_entries: 0 }
    }

    pub fn merged(&self) -> &Cut {
        &self.merged
    }

    pub fn waiting(&self) -> &VecDeque<Arc<Cut>> {
        &self.cuts
    }

    pub fn newest(&self) -> &Cut {
        self.cuts.back().unwrap_or(&self.merged)
    }

    /// Takes only the very next cut, and says whether this was it.
    pub fn add_cut(&mut self, cut: Arc<Cut>) -> bool {
        let follows = cut.previous == self.newest().epoch && cut.epoch > cut.previous;
        if follows {
            self.cuts.push_back(cut);
        }
        follows
    }

    /// Slices may overlap. Returns false for one that would leave a gap.
    pub fn add_slice(&mut self, slice: Slice) -> bool {
        let held = self.journals.entry(slice.journal).or_default();
        if slice.after > held.through.index {
            return false;
        }
        for (index, entry) in slice.entries.into_iter().filter(|(index, _)| *index > held.through.index) {
            held.unmerged_bytes += entry.changes.cost_bytes();
            held.entries.push_back((index, entry));
        }
        if slice.through.index > held.through.index {
            held.through = slice.through;
            if !slice.unfinished {
                held.finished = slice.through;
            }
        }
        true
    }

    pub fn held(&self, journal: JournalId) -> Position {
        self.journals.get(&journal).map_or(Position::default(), |held| held.through)
    }

    /// Leaves out a large entry that is still arriving, or it would never get the credit to finish.
    pub fn unmerged_bytes(&self, journal: JournalId) -> u64 {
        let Some(held) = self.journals.get(&journal) else { return 0 };
        let arriving = held.entries.iter().rev().take_while(|(index, _)| *index > held.finished.index);
        held.unmerged_bytes.saturating_sub(arriving.map(|(_, entry)| entry.changes.cost_bytes()).sum())
    }

    /// What we hold and no cut has covered yet.
    pub fn uncovered(&self) -> impl Iterator<Item = (JournalId, Position)> {
        let held = self.journals.iter().map(|(journal, held)| (*journal, held.finished));
        held.filter(|(journal, through)| through.index > self.newest().position(*journal).index)
    }

    /// What `cut` covers and we do not hold.
    pub fn lacking(&self, cut: &Cut) -> impl Iterator<Item = (JournalId, Position)> {
        cut.positions.iter().copied().filter(|(journal, position)| self.held(*journal).index < position.index)
    }

    pub fn can_merge(&self) -> bool {
        self.cuts.front().is_some_and(|cut| self.lacking(cut).next().is_none())
    }

    /// Merges the next epoch, if we have all of it. Of each journal's merged entries, `spare_bytes`
    /// are kept for [`Self::slice_for_twin`].
    pub fn merge_next(&mut self, spare_bytes: u64) -> Option<Merged> {
        if !self.can_merge() {
            return None;
        }
        let cut = self.cuts.pop_front()?;
        let (mut changes, mut bytes) = (Vec::new(), 0);
        for (journal, held) in &self.journals {
            for entry in held.unmerged_through(cut.position(*journal).index) {
                if entry.commits_at(cut.epoch, cut.generation) {
                    changes.extend(entry.changes.iter());
                    bytes += entry.changes.as_bytes().len();
                } else {
                    self.void_entries += 1;
                }
            }
        }
        let merged = Merged::new(&cut, changes, bytes);
        for (journal, held) in &mut self.journals {
            held.mark_merged(cut.position(*journal).index);
            held.keep_at_most(spare_bytes);
        }
        if let Some(topology) = &cut.topology {
            let removed = |journal: &JournalId| {
                !topology.journals.contains_key(journal)
                    && self.merged.positions.iter().any(|(id, _)| id == journal)
            };
            self.journals.retain(|journal, _| !removed(journal));
        }
        self.merged = cut;
        Some(merged)
    }

    pub fn slice_for_twin(&self, fetch: &Fetch) -> Option<Slice> {
        let Fetch { journal, after, .. } = *fetch;
        let held = self
            .journals
            .get(&journal)
            .filter(|held| fetch.range == self.range && (held.after..held.through.index).contains(&after))?;
        let unfinished = held.finished != held.through;
        let mut slice = Slice { journal, after, through: held.through, unfinished, entries: Vec::new() };
        let mut bytes = 0;
        for (index, entry) in held.entries.range(held.entries.partition_point(|(index, _)| *index <= after)..)
        {
            if let Some((last, _)) =
                slice.entries.last().filter(|(last, _)| bytes >= fetch.limit_bytes && last < index)
            {
                // We do not know its term, but no cut will be made from an unfinished slice.
                (slice.through.index, slice.unfinished) = (*last, true);
                break;
            }
            bytes += entry.changes.cost_bytes();
            slice.entries.push((*index, entry.clone()));
        }
        Some(slice)
    }
}
