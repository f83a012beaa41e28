//! Tells the sequencer how far the journal is committed.
//!
//! A follower knows that one message sooner than its leader does, so as a rule the followers report.
//!
//! Invariant: a reported position is committed, and is not in the middle of a large entry.

use crate::batch;
use consensus::Group;
use protocol::message::cut::ToSequencer;
use protocol::message::tail::BatchDigest;
use protocol::{ClusterVersion, Context, Fatal, JournalId, NodeId, Position, Time, Topology, timing};
use std::ops::RangeInclusive;
use std::time::Duration;

/// Every replica repeats its report to every sequencer this often, which makes up for lost messages.
const REPEAT_INTERVAL: Duration = timing::STALL.saturating_add(timing::HEARTBEAT);
/// A cut may fall short of the reported position by the batches that are in flight to the routers.
const DIGESTS_IN_A_REPORT: usize = 4;

#[derive(Default)]
pub struct Reporter {
    /// The sequencer's leader, and its term.
    pub sequencer: Option<NodeId>,
    sequencer_term: u64,
    /// The newest committed position at which a cut may fall.
    position: Position,
    /// The last entry before those of its term.
    term_follows: Position,
    /// Those of the last committed batches with entries, the newest first.
    digests: Vec<BatchDigest>,
    /// The newest committed index that has been considered for `position`.
    examined: u64,
    /// `position` has yet to be reported.
    has_news: bool,
    repeated_at: Option<Time>,
}

impl Reporter {
    /// A new leader of the sequencer knows nothing of us yet.
    pub fn follow(&mut self, sequencer: NodeId, term: u64) {
        if term > self.sequencer_term {
            (self.sequencer, self.sequencer_term) = (Some(sequencer), term);
            self.has_news = true;
        }
    }

    /// Returns when to call again.
    pub fn tick(
        &mut self,
        journal: JournalId,
        group: &Group,
        topology: &Topology,
        context: &mut Context,
    ) -> Result<Time, Fatal> {
        self.examine(group)?;
        let (position, sequencer_term) = (self.position, self.sequencer_term);
        let report =
            ToSequencer::Committed { journal, position, term_follows: self.term_follows, sequencer_term };
        let has_news = std::mem::take(&mut self.has_news);
        let send = |replica: NodeId, context: &mut Context| {
            if !self.digests.is_empty() {
                context.send(replica, ToSequencer::Digests(journal, self.digests.clone()));
            }
            context.send(replica, report.clone());
        };
        let interval = if group.is_dozing() { timing::RENEWAL_INTERVAL } else { REPEAT_INTERVAL };
        if self.repeated_at.is_none_or(|last| context.now >= last + interval) {
            self.repeated_at = Some(context.now);
            topology.sequencer.iter().for_each(|replica| send(*replica, context));
        } else if let Some(leader) = self.sequencer.filter(|_| has_news) {
            send(leader, context);
        }
        // A dozing replica makes do with the turns that its heartbeats bring.
        Ok(self.repeated_at.filter(|_| !group.is_dozing()).map_or(Time::NEVER, |last| last + interval))
    }

    /// A router has no digest of the covered batches that it has missed. So the sequencer is shown the last of them,
    /// unless our reports have that anyway. From version 10 on, the router is sent it with the cut.
    pub fn show_last_batch(
        &self,
        journal: JournalId,
        unproved: RangeInclusive<u64>,
        group: &Group,
        topology: &Topology,
        context: &mut Context,
    ) {
        if topology.cluster_version != ClusterVersion::V9 || *unproved.end() > group.applied().index {
            return;
        }
        if let Some(last) = batch::last_digest(unproved, group).filter(|last| !self.digests.contains(last)) {
            for replica in &topology.sequencer {
                context.send(*replica, ToSequencer::Digests(journal, vec![last]));
            }
        }
    }

    fn examine(&mut self, group: &Group) -> Result<(), Fatal> {
        let committed = group.applied();
        if committed.index <= self.examined {
            return Ok(());
        }
        assert!(committed.term >= self.position.term, "{committed:?} is committed after {:?}", self.position);
        self.digest_through(committed.index, group)?;
        self.examined = committed.index;
        let last = group.read(committed.index, 0)?.pop();
        let can_wait =
            committed.index == self.position.index + 1 && last.as_ref().is_some_and(batch::has_only_a_cut);
        // An entry that has been trimmed away was covered by a cut, which fell on no piece.
        if !last.as_ref().is_some_and(batch::is_continued) {
            if committed.term > self.position.term {
                self.term_follows = last_before_term(committed, group);
            }
            self.position = committed;
            self.has_news |= !can_wait && (group.leading().is_none() || !group.followers_see_commits());
        }
        Ok(())
    }

    fn digest_through(&mut self, committed: u64, group: &Group) -> Result<(), Fatal> {
        let mut count = 0;
        for index in (self.examined.max(group.base().index) + 1..=committed).rev() {
            if let Some(batch) = group.read(index, 0)?.pop().filter(batch::has_entries) {
                self.digests.insert(count, batch::digest(&batch));
                count += 1;
            }
            if count == DIGESTS_IN_A_REPORT {
                break;
            }
        }
        self.digests.truncate(DIGESTS_IN_A_REPORT);
        Ok(())
    }
}

/// The last entry of an earlier term than `position`, or the log's base if that has been trimmed.
fn last_before_term(position: Position, group: &Group) -> Position {
    let (mut before, mut within) = (group.base(), position.index);
    while before.index + 1 < within {
        let index = before.index.midpoint(within);
        match group.term_at(index) {
            Some(term) if term < position.term => before = Position { index, term },
            _ => within = index,
        }
    }
    before
}
