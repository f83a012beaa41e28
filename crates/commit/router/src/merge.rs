//! Merges all journals into one commit order.
//!
//! Invariant: an epoch leaves whole, and only once we hold every entry that its cut covers. What a
//! cut does not cover belongs to a later epoch, so a silent journal holds nobody back.

use crate::Config;
use crate::held::Held;
use crate::packed::Packed;
use crate::run::Merged;
use protocol::message::cut::{Cut, DigestedCut};
use protocol::message::tail::{BatchDigest, Fetch, Slice, SliceDigests};
use protocol::{JournalId, KeyRange, Position};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// A large epoch shares the stretches that are at least this part of what makes it large.
const SHARED_PART: usize = 512;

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
    pub fn add_cut(&mut self, DigestedCut { cut, digests }: DigestedCut) -> bool {
        let follows = cut.follows(self.newest()) && cut.epoch > cut.previous;
        if follows {
            self.cuts.push_back(cut);
            for (journal, digest) in digests {
                self.journals.entry(journal).or_default().note_covered(digest);
            }
        }
        follows
    }

    /// Slices may overlap. Returns false for one that would leave a gap, or is of another history.
    pub fn add_slice(&mut self, slice: Slice, digests: Option<SliceDigests>) -> bool {
        self.journals.entry(slice.journal).or_default().add(slice, digests)
    }

    /// See [`Held::proof`].
    pub fn proof(&self, journal: JournalId) -> Option<BatchDigest> {
        self.journals.get(&journal)?.proof()
    }

    /// See [`Held::contradictions`].
    pub fn contradictions(&self) -> u64 {
        self.journals.values().map(|held| held.contradictions).sum()
    }

    pub fn drop_uncommitted(&mut self, journal: JournalId) {
        self.journals.get_mut(&journal).into_iter().for_each(Held::drop_uncommitted);
    }

    /// The end of what we hold of a journal, committed or not.
    pub fn held(&self, journal: JournalId) -> Position {
        self.journals.get(&journal).map_or(Position::default(), |held| held.through)
    }

    /// The index up to which what we hold of a journal is known to be committed.
    pub fn committed(&self, journal: JournalId) -> u64 {
        self.journals.get(&journal).map_or(0, |held| held.committed)
    }

    /// The last entry of a journal that we hold whole, and know to be committed.
    pub fn settled(&self, journal: JournalId) -> Position {
        self.journals.get(&journal).map_or(Position::default(), |held| held.settled)
    }

    /// Whether we hold some pieces of a journal's large entry, and not the last.
    pub fn is_amid_large_entry(&self, journal: JournalId) -> bool {
        self.journals.get(&journal).is_some_and(|held| held.finished.index < held.through.index)
    }

    /// Whether we hold all of a journal that `cut` covers.
    pub fn holds(&self, journal: JournalId, cut: &Cut) -> bool {
        self.reaches(journal, cut.position(journal))
    }

    fn reaches(&self, journal: JournalId, position: Position) -> bool {
        self.journals.get(&journal).map_or(position.index == 0, |held| held.reaches(position))
    }

    pub fn unmerged_bytes(&self, journal: JournalId) -> u64 {
        self.journals.get(&journal).map_or(0, Held::unmerged_bytes)
    }

    /// Of all entries that are not merged, whole or not.
    pub fn incoming_bytes(&self) -> u64 {
        self.journals.values().map(Held::incoming_bytes).sum()
    }

    /// How many entries have come to us and then been replaced by another leader's.
    pub fn replaced_entries(&self) -> u64 {
        self.journals.values().map(|held| held.replaced).sum()
    }

    /// What we hold and no cut has covered yet.
    pub fn uncovered(&self) -> Vec<(JournalId, Position)> {
        self.beyond_cuts(|held| held.finished)
    }

    /// The part of that which is known to be committed.
    pub fn uncovered_and_committed(&self) -> Vec<(JournalId, Position)> {
        self.beyond_cuts(|held| held.settled)
    }

    fn beyond_cuts(&self, position: impl Fn(&Held) -> Position) -> Vec<(JournalId, Position)> {
        let held = self.journals.iter().map(|(journal, held)| (*journal, position(held)));
        held.filter(|(journal, through)| through.index > self.newest().position(*journal).index).collect()
    }

    /// Whether anything that no cut has covered changes the schema.
    pub fn holds_uncovered_schema_change(&self) -> bool {
        self.journals
            .iter()
            .any(|(journal, held)| held.schema_changed > self.newest().position(*journal).index)
    }

    /// What `cut` covers and we do not hold.
    pub fn lacking(&self, cut: &Cut) -> impl Iterator<Item = (JournalId, Position)> {
        cut.positions.iter().copied().filter(|(journal, position)| !self.reaches(*journal, *position))
    }

    pub fn can_merge(&self) -> bool {
        self.cuts.front().is_some_and(|cut| self.lacking(cut).next().is_none())
    }

    /// Merges the next epoch, if we have all of it. Of each journal's merged entries, `spare_bytes`
    /// are kept for [`Self::slice_for_peer`].
    pub fn merge_next(&mut self, spare_bytes: u64, config: &Config) -> Option<Merged> {
        if !self.can_merge() {
            return None;
        }
        let cut = self.cuts.pop_front()?;
        assert_eq!(cut.previous, self.merged.epoch, "the cut of {} leaves a gap", cut.epoch);
        assert!(cut.generation >= self.merged.generation, "the cut of {} has an old generation", cut.epoch);
        let (mut changes, mut bytes) = (Vec::new(), 0);
        for (journal, held) in &self.journals {
            for entry in held.unmerged_through(cut.position(*journal).index) {
                if entry.commits_at(cut.epoch, cut.generation) {
                    changes.push(&entry.changes);
                    bytes += entry.changes.as_bytes().len();
                } else {
                    self.void_entries += 1;
                }
            }
        }
        let large_bytes = config.large_epoch_bytes() as usize;
        let packed = if bytes < large_bytes {
            Packed::copy_of(&changes)
        } else {
            Packed::sharing(&changes, large_bytes / SHARED_PART)
        };
        let merged = Merged::new(&cut, packed);
        for (journal, held) in &mut self.journals {
            let (old, new) = (self.merged.position(*journal), cut.position(*journal));
            // A journal that has been removed has no position.
            assert!(
                old <= new || new.index == 0,
                "the cut of {} takes {journal} from {old:?} to {new:?}",
                cut.epoch
            );
            held.mark_merged(new, spare_bytes);
        }
        if let Some(difference) = &cut.topology {
            let removed = |journal: &JournalId| {
                difference.removes(*journal) && self.merged.positions.iter().any(|(id, _)| id == journal)
            };
            self.journals.retain(|journal, _| !removed(journal));
        }
        self.merged = cut;
        Some(merged)
    }

    pub fn slice_for_peer(&self, fetch: &Fetch) -> Option<(Slice, Option<SliceDigests>)> {
        self.journals.get(&fetch.journal).filter(|_| fetch.range == self.range)?.slice_for_peer(fetch)
    }
}
