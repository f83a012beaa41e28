//! Tells the sequencer how far the journal is committed.
//!
//! A follower knows that one message sooner than its leader does, so as a rule the followers report.
//!
//! Invariant: a reported position is committed, and is not in the middle of a large entry.

use crate::batch;
use consensus::Group;
use protocol::message::cut::ToSequencer;
use protocol::{Context, Fatal, JournalId, NodeId, Position, Time, Topology, timing};
use std::time::Duration;

/// Every replica repeats its report to every sequencer this often, which makes up for lost messages.
const REPEAT_INTERVAL: Duration = timing::STALL.saturating_add(timing::HEARTBEAT);

#[derive(Default)]
pub struct Reporter {
    /// The sequencer's leader, and its term.
    pub sequencer: Option<NodeId>,
    sequencer_term: u64,
    /// The newest committed position at which a cut may fall.
    position: Position,
    /// The last entry before those of its term.
    term_follows: Position,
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
        let interval = if group.is_dozing() { timing::RENEWAL_INTERVAL } else { REPEAT_INTERVAL };
        if self.repeated_at.is_none_or(|last| context.now >= last + interval) {
            self.repeated_at = Some(context.now);
            topology.sequencer.iter().for_each(|replica| context.send(*replica, report.clone()));
        } else if let Some(leader) = self.sequencer.filter(|_| has_news) {
            context.send(leader, report);
        }
        // A dozing replica makes do with the turns that its heartbeats bring.
        Ok(self.repeated_at.filter(|_| !group.is_dozing()).map_or(Time::NEVER, |last| last + interval))
    }

    fn examine(&mut self, group: &Group) -> Result<(), Fatal> {
        let committed = group.applied();
        if committed.index <= self.examined {
            return Ok(());
        }
        assert!(committed.term >= self.position.term, "{committed:?} is committed after {:?}", self.position);
        self.examined = committed.index;
        // An entry that has been trimmed away was covered by a cut, which fell on no piece.
        if !group.read(committed.index, 0)?.first().is_some_and(batch::is_continued) {
            if committed.term > self.position.term {
                self.term_follows = last_before_term(committed, group);
            }
            self.position = committed;
            self.has_news |= group.leading().is_none() || !group.followers_see_commits();
        }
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
