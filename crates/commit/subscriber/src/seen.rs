//! Which history a subscriber has been told about.
//!
//! Invariant: it takes no batch, snapshot or cut that contradicts an earlier one, so its owner never mixes two histories.
//! It shows its newest cut in every subscription, and a router passes on to the sequencer any that it does not know.

use protocol::{CutId, Epoch, Timeline, limits};

#[derive(Default)]
pub struct Seen {
    /// All that the owner has been streamed is of the history up to this cut.
    cut: CutId,
    /// Each timeline that has been heard of, oldest first, with its newest known epoch. The oldest makes way.
    timelines: Vec<(Timeline, Epoch)>,
}

impl Seen {
    pub fn cut(&self) -> CutId {
        self.cut
    }

    /// The newest that has been heard of.
    pub fn timeline(&self) -> Timeline {
        self.timelines.last().map(|(timeline, _)| *timeline).unwrap_or_default()
    }

    /// Whether somebody who has followed `timeline` as far as `epoch` is in another history.
    pub fn contradicts(&self, timeline: Timeline, epoch: Epoch) -> bool {
        timeline != self.timeline()
            && self.timelines.iter().any(|(known, through)| timeline.contradicts(epoch, *known, *through))
    }

    /// Notes that `timeline` reaches `epoch`. Returns false, and notes nothing, if that is of another history.
    pub(crate) fn admit(&mut self, timeline: Timeline, epoch: Epoch) -> bool {
        if self.contradicts(timeline, epoch) {
            return false;
        }
        match self.timelines.binary_search_by_key(&timeline, |(known, _)| *known) {
            Ok(index) => self.timelines[index].1 = self.timelines[index].1.max(epoch),
            Err(index) => {
                self.timelines.insert(index, (timeline, epoch));
                self.timelines.drain(..self.timelines.len().saturating_sub(limits::SHORT_LIST));
            }
        }
        true
    }

    /// Like [`Self::admit`], for a cut from the owner's disk, or from a router that has compared our history with its own.
    pub(crate) fn admit_checked(&mut self, cut: CutId) -> bool {
        let is_admitted = self.admit(cut.timeline, cut.epoch);
        if is_admitted {
            self.cut = self.cut.max(cut);
        }
        is_admitted
    }

    /// Like [`Self::admit`], for a cut that comes straight from the sequencer. Nobody has compared it with our history,
    /// so one of a new timeline must not take the place of the cut that we show.
    pub(crate) fn admit_unchecked(&mut self, cut: CutId) -> bool {
        match cut.timeline == self.cut.timeline {
            true => self.admit_checked(cut),
            false => self.admit(cut.timeline, cut.epoch),
        }
    }
}
