//! How two histories of one cluster are told apart.
//!
//! If a majority of the sequencer's replicas forget their last cuts, as when disks are restored from images, the next
//! leader uses the same epochs for other cuts. So an epoch alone does not name a cut, and a [`CutId`] does.
//!
//! Invariant: every `CutId` that leaves the sequencer is that of a committed cut. So if the sequencer's log lacks one,
//! the log has forgotten it. The argument is in journal/a-second-history.md.

use crate::message::cut::ToSequencer;
use crate::{Context, Epoch, Era, NodeId, Report, Time, Topology, limits, timing};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

/// Beyond this many timelines the oldest is forgotten, and its cuts are taken on trust.
const MOST_TIMELINES: usize = 1024;
/// Beyond this many cuts the oldest digest is forgotten, and that cut is judged by its timeline alone.
const MOST_DIGESTS: usize = limits::LONG_QUEUE;

/// The run of cuts that one leader of the sequencer made. The default stands for the cuts of format 7, which had none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timeline {
    /// The leader's Raft term.
    pub term: u64,
    /// The epoch after the last cut of earlier leaders.
    pub since: Epoch,
    /// Drawn at random, because a group that has forgotten uses its terms again too.
    pub nonce: u32,
}

/// What ties a cut to those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    pub timeline: Timeline,
    pub previous_digest: u32,
    /// A hash of all else in the cut. It tells histories apart within one timeline, which a leader continues if it is
    /// put back with its memory.
    pub digest: u32,
}

/// Names one cut, and with it all cuts before. Within one history, a later cut's is greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CutId {
    pub timeline: Timeline,
    pub epoch: Epoch,
    pub digest: u32,
}

impl CutId {
    /// See [`Basis::metric`].
    pub fn metric(self, topology: &Topology) -> (&'static str, u64) {
        Basis { era: self.timeline.era(), epoch: self.epoch }.metric(topology)
    }
}

/// The newest cut that something may depend on: an entry, a grant, or the word that an attempt is void. It is that of
/// a committed cut, and needs no digest, since a snapshot has none. See journal/recovering-uncovered-entries.md.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Basis {
    /// It comes first, so that no cut which an override has dropped seems newer than one that it has kept.
    pub era: Era,
    pub epoch: Epoch,
}

impl Basis {
    /// As a node's [`Report::SEEN_EPOCH`]. A cut that an override has dropped proves nothing any more.
    pub fn metric(self, topology: &Topology) -> (&'static str, u64) {
        (Report::SEEN_EPOCH, if topology.has_lost(self.era, self.epoch) { 0 } else { self.epoch.0 })
    }
}

impl Timeline {
    pub fn era(self) -> Era {
        Era::of(self.term)
    }

    /// Gives a timeline of format 7 the era of its cut. Any other has that already.
    pub fn in_era(self, era: Era) -> Timeline {
        Timeline { term: self.term.max(era.first_number()), ..self }
    }

    /// Whether no history can have both this timeline as far as `epoch` and `other` as far as `other_epoch`.
    /// Timelines of different eras are left to [`crate::Topology::has_lost`].
    pub fn contradicts(self, epoch: Epoch, other: Timeline, other_epoch: Epoch) -> bool {
        let is_before = self.term < other.term && epoch.max(self.since) < other.since;
        let is_after = other.term < self.term && other_epoch.max(other.since) < self.since;
        self != other && self.era() == other.era() && !is_before && !is_after
    }
}

/// How a cut stands to one history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relation {
    /// The history has the cut.
    Within,
    /// The cut may be of the history's future.
    Ahead,
    /// An operator's override has dropped the cut. Whoever has built on it stops when it learns of the new era.
    Overridden,
    /// The cut is of another history.
    Diverged,
}

/// Enough of one history to say whether a cut belongs to it.
#[derive(Clone, Default)]
pub struct Ancestry {
    /// Oldest first.
    timelines: Vec<Timeline>,
    /// Those of the newest cuts, oldest first and without a gap.
    digests: VecDeque<(Epoch, u32)>,
    newest: CutId,
}

impl Ancestry {
    /// `timelines` are those up to the cut `newest`.
    pub fn new(timelines: Vec<Timeline>, newest: CutId) -> Ancestry {
        Ancestry { timelines, digests: [(newest.epoch, newest.digest)].into(), newest }
    }

    pub fn newest(&self) -> CutId {
        self.newest
    }

    pub fn timelines_through(&self, epoch: Epoch) -> &[Timeline] {
        &self.timelines[..self.timelines.partition_point(|timeline| timeline.since <= epoch)]
    }

    /// Notes that the cuts from now on are of `timeline`.
    pub fn enter(&mut self, timeline: Timeline) {
        if timeline.since > self.timelines.last().map_or(Epoch(0), |last| last.since) {
            self.timelines.drain(..self.timelines.len().saturating_sub(MOST_TIMELINES - 1));
            self.timelines.push(timeline);
        }
    }

    /// Adds the cut that follows the newest.
    pub fn push(&mut self, cut: CutId) {
        self.enter(cut.timeline);
        self.digests.drain(..self.digests.len().saturating_sub(MOST_DIGESTS - 1));
        self.digests.push_back((cut.epoch, cut.digest));
        self.newest = cut;
    }

    /// Names a cut whose digest is not known, so that it is judged by its timeline and its epoch alone.
    pub fn identify(&self, timeline: Timeline, epoch: Epoch) -> CutId {
        let index = self.digests.binary_search_by_key(&epoch, |(epoch, _)| *epoch);
        CutId { timeline, epoch, digest: index.map_or(0, |index| self.digests[index].1) }
    }

    pub fn relation_of(&self, cut: CutId) -> Relation {
        if cut == self.newest || cut.epoch == Epoch(0) {
            return Relation::Within;
        }
        let own = self.timelines_through(cut.epoch).last();
        if own.is_some_and(|own| own.era() > cut.timeline.era()) {
            Relation::Overridden
        } else if cut.timeline.contradicts(cut.epoch, self.newest.timeline, self.newest.epoch) {
            Relation::Diverged
        } else if cut.epoch > self.newest.epoch {
            Relation::Ahead
        } else if own.is_some_and(|own| *own != cut.timeline) || self.lacks_digest(cut) {
            Relation::Diverged
        } else {
            Relation::Within
        }
    }

    /// Whether `cut` is older than all our digests, and so is judged by its timeline alone.
    pub fn is_too_old(&self, cut: CutId) -> bool {
        cut.timeline.since > Epoch(0) && self.digests.front().is_some_and(|(oldest, _)| cut.epoch < *oldest)
    }

    fn lacks_digest(&self, cut: CutId) -> bool {
        // Format 7 had no digests.
        let has_digest = cut.timeline.since > Epoch(0);
        let is_recent = self.digests.front().is_some_and(|(oldest, _)| *oldest <= cut.epoch);
        has_digest && is_recent && self.digests.binary_search(&(cut.epoch, cut.digest)).is_err()
    }
}

/// Shows the sequencer now and then which cuts a Raft replica knows of. Other nodes do that by way of their routers,
/// and when the roll is called.
#[derive(Debug, Default)]
pub struct CutsSeen {
    /// The first that this process knew of, as a rule from its disk. It is kept, since `newest` may be of a second history.
    first: Option<CutId>,
    newest: CutId,
    show_at: Time,
}

impl CutsSeen {
    pub fn note(&mut self, cut: CutId) {
        self.first.get_or_insert(cut);
        // A cut of a second history must not take the place of our proof.
        if !cut.timeline.contradicts(cut.epoch, self.newest.timeline, self.newest.epoch) {
            self.newest = self.newest.max(cut);
        }
    }

    pub fn newest(&self) -> CutId {
        self.newest
    }

    /// For when the sequencer has a new leader.
    pub fn show_soon(&mut self) {
        self.show_at = Time::ZERO;
    }

    /// It asks for no turn of its own, since a Raft replica has several a second.
    pub fn tick(&mut self, sequencer: &[NodeId], context: &mut Context) {
        if context.now < self.show_at {
            return;
        }
        self.show_at = context.now + timing::RENEWAL_INTERVAL;
        let me = context.me;
        for replica in sequencer.iter().filter(|replica| **replica != me) {
            context.send(*replica, self.message());
        }
    }

    pub fn shown(&self) -> [CutId; 2] {
        [self.first.unwrap_or_default(), self.newest]
    }

    /// A roll call also waits for one that has seen none.
    pub fn message(&self) -> ToSequencer {
        ToSequencer::Seen(self.shown())
    }
}

/// What all threads of one gateway have seen. They are visitors, so their proxy answers a roll call for them.
#[derive(Clone, Debug, Default)]
pub struct SharedCutsSeen(Arc<Mutex<CutsSeen>>);

impl SharedCutsSeen {
    pub fn lock(&self) -> MutexGuard<'_, CutsSeen> {
        self.0.lock().expect("no holder of this lock panics")
    }
}

#[cfg(test)]
mod tests {
    use super::Relation::*;
    use super::*;

    const FIRST: Timeline = Timeline { term: 2, since: Epoch(1), nonce: 7 };
    const SECOND: Timeline = Timeline { term: 3, since: Epoch(21), nonce: 8 };

    fn cut(timeline: Timeline, epoch: u64) -> CutId {
        CutId { timeline, epoch: Epoch(epoch), digest: epoch as u32 }
    }

    fn history() -> Ancestry {
        let mut ancestry = Ancestry::default();
        [cut(FIRST, 10), cut(FIRST, 20), cut(SECOND, 30), cut(SECOND, 40)]
            .into_iter()
            .for_each(|it| ancestry.push(it));
        ancestry
    }

    #[test]
    fn a_cut_is_told_from_another_of_the_same_epoch() {
        let cases = [
            (cut(FIRST, 20), Within),
            (cut(SECOND, 30), Within),
            (cut(SECOND, 50), Ahead),
            (cut(Timeline { term: 4, since: Epoch(41), nonce: 9 }, 50), Ahead),
            (cut(FIRST, 30), Diverged),
            (cut(FIRST, 50), Diverged),
            (cut(Timeline { nonce: 9, ..SECOND }, 30), Diverged),
            (CutId { digest: 0, ..cut(SECOND, 30) }, Diverged),
            (cut(SECOND, 35), Diverged),
        ];
        for (cut, relation) in cases {
            assert_eq!(history().relation_of(cut), relation, "{cut:?}");
        }
    }

    #[test]
    fn a_cut_whose_digest_is_forgotten_is_judged_by_its_timeline() {
        let ancestry = Ancestry::new(vec![FIRST, SECOND], cut(SECOND, 40));
        assert_eq!(ancestry.relation_of(cut(FIRST, 20)), Within);
        assert_eq!(ancestry.relation_of(cut(Timeline { nonce: 9, ..FIRST }, 20)), Diverged);
    }

    #[test]
    fn the_origin_of_a_topology_is_judged_without_a_digest() {
        let ancestry = history();
        let origins = [(FIRST, 20), (SECOND, 40), (SECOND, 50), (Timeline { nonce: 9, ..SECOND }, 30)];
        assert_eq!(
            origins.map(|(timeline, epoch)| ancestry.relation_of(ancestry.identify(timeline, Epoch(epoch)))),
            [Within, Within, Ahead, Diverged]
        );
    }

    #[test]
    fn an_override_excuses_only_the_cuts_that_it_dropped() {
        let mut ancestry = history();
        ancestry.enter(Timeline { term: Era(1).first_number() + 1, since: Epoch(41), nonce: 9 });
        assert_eq!(ancestry.relation_of(cut(SECOND, 50)), Overridden);
        assert_eq!(ancestry.relation_of(cut(FIRST, 30)), Diverged);
    }

    #[test]
    fn a_cut_of_format_7_belongs_before_the_first_timeline() {
        let old = |epoch| CutId { epoch: Epoch(epoch), ..CutId::default() };
        let mut ancestry = Ancestry::new(Vec::new(), old(10));
        [old(20), cut(SECOND, 30)].into_iter().for_each(|it| ancestry.push(it));
        assert_eq!(
            [5, 15, 20, 25].map(|it| ancestry.relation_of(old(it))),
            [Within, Within, Within, Diverged]
        );
    }
}
