//! How a leader finds out that the sequencer's log has forgotten cuts, or a journal's log entries.
//!
//! Every other node shows the newest cut that it knows of. A leader has all committed cuts, unless it has been deposed
//! or a majority has forgotten. So a cut that it lacks at first only puts it *in doubt*, during which it covers no entry.
//! If a cut that it proposes afterwards commits, it had not been deposed, and the loss is proved. No clock is needed.
//!
//! A journal's loss is proved in the same way, because a deposed leader may have cuts that an override has dropped.

use protocol::message::cut::{Cut, Losses};
use protocol::{Ancestry, CutId, Epoch, JournalId, Link, NodeId, Relation, Timeline, codec};
use xxhash_rust::xxh3::xxh3_64;

pub struct Continuity {
    pub timeline: Timeline,
    /// Up to the last cut that we proposed, since followers tell others of a commit before we know of it.
    ancestry: Ancestry,
    /// All that this leader has found lacking, proved or not.
    suspected: Losses,
    /// While some of that is unproved: the epoch of the last cut that we had proposed when we heard of it.
    doubted_after: Option<Epoch>,
}

impl Continuity {
    /// `ancestry` is that of the cuts of earlier terms.
    pub fn new(mut ancestry: Ancestry, term: u64, nonce: u32) -> Continuity {
        let timeline = Timeline { term, since: ancestry.newest().epoch.next(), nonce };
        ancestry.enter(timeline);
        Continuity { timeline, ancestry, suspected: Losses::default(), doubted_after: None }
    }

    /// `node` has seen `cut`.
    pub fn check(&mut self, node: NodeId, cut: CutId) -> Relation {
        let relation = self.ancestry.relation_of(cut);
        if matches!(relation, Relation::Ahead | Relation::Diverged) {
            self.suspect_cut(node, cut.epoch);
        }
        relation
    }

    /// `node` knows of a cut of `epoch`, which we lack.
    pub fn suspect_cut(&mut self, node: NodeId, epoch: Epoch) {
        if self.suspected.note_cut(node, epoch) {
            self.doubted_after = Some(self.ancestry.newest().epoch);
        }
    }

    /// Whether the cut that brought in some topology is of our history. `None` if it or any other may have been forgotten.
    pub fn check_origin(
        &mut self,
        (timeline, epoch): (Timeline, Epoch),
        witness: Option<NodeId>,
    ) -> Option<bool> {
        let cut = self.ancestry.identify(timeline, epoch);
        let relation = match witness {
            Some(node) => self.check(node, cut),
            None => self.ancestry.relation_of(cut),
        };
        let is_known = matches!(relation, Relation::Within | Relation::Overridden);
        (is_known && self.suspected.cuts.is_empty()).then_some(relation == Relation::Within)
    }

    /// `journal` lacks the entry at `index`, which one of our cuts covers.
    pub fn suspect_journal(&mut self, journal: JournalId, index: u64) {
        if self.suspected.note_entry(journal, index) {
            self.doubted_after = Some(self.ancestry.newest().epoch);
        }
    }

    pub fn is_in_doubt(&self) -> bool {
        self.doubted_after.is_some()
    }

    /// For a leader that may make no cut. Any entry that it proposes from now on proves these losses, by committing.
    pub fn take_doubt(&mut self) -> Option<Losses> {
        self.doubted_after.take().map(|_| self.suspected.clone())
    }

    /// Whether a doubt waits for a cut that has yet to be proposed.
    pub fn needs_a_cut(&self) -> bool {
        self.doubted_after == Some(self.ancestry.newest().epoch)
    }

    /// Ties a new cut to the last that was proposed.
    pub fn link(&self, mut cut: Cut) -> Cut {
        cut.link =
            Link { timeline: self.timeline, previous_digest: self.ancestry.newest().digest, digest: 0 };
        cut.link.digest = xxh3_64(&codec::encode(&cut)) as u32;
        cut
    }

    pub fn note_proposal(&mut self, cut: &Cut) {
        self.ancestry.push(cut.id());
    }

    /// Our cut of `epoch` has committed, which proves the `losses` that we suspected before proposing it.
    pub fn note_commit(&mut self, epoch: Epoch, losses: &mut Losses) {
        if self.doubted_after.take_if(|proposed| *proposed < epoch).is_some() {
            losses.merge(self.suspected.clone());
        }
    }
}
