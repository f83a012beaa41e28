//! Tells the sequencer how far the journal is committed.
//!
//! A follower knows that one message sooner than its leader does, so as a rule the followers report.
//! In a wide cluster these reports are most of what the sequencer hears, so there the followers take turns, batch by
//! batch. Each also speaks for the other's batches: with its own next report, or after a short wait if none comes.
//!
//! Invariant: a reported position is committed, and is not in the middle of a large entry.

use crate::batch;
use consensus::Group;
use protocol::message::cut::ToSequencer;
use protocol::{Context, Fatal, JournalId, NodeId, Position, Time, Topology};
use std::ops::RangeInclusive;
use std::time::Duration;

/// Every replica repeats its report to every sequencer this often, which makes up for lost messages.
const REPEAT_INTERVAL: Duration = Duration::from_millis(150);

#[derive(Default)]
pub struct Reporter {
    /// The sequencer's leader, and its term.
    sequencer: Option<NodeId>,
    sequencer_term: u64,
    /// The newest committed position at which a cut may fall.
    position: Position,
    /// The newest committed index that has been considered for `position`.
    examined: u64,
    /// When `position` is to be reported, unless it has been.
    report_at: Option<Time>,
    repeat_at: Time,
}

impl Reporter {
    /// A new leader of the sequencer knows nothing of us yet.
    pub fn follow(&mut self, sequencer: NodeId, term: u64) {
        if term > self.sequencer_term {
            (self.sequencer, self.sequencer_term) = (Some(sequencer), term);
            self.report_at = Some(Time::ZERO);
        }
    }

    /// Returns when to call again. A batch that is the other follower's to report waits for up to `out_of_turn`.
    pub fn tick(
        &mut self,
        journal: JournalId,
        group: &Group,
        topology: &Topology,
        out_of_turn: Duration,
        context: &mut Context,
    ) -> Result<Time, Fatal> {
        self.examine(group, out_of_turn, context)?;
        let (position, sequencer_term) = (self.position, self.sequencer_term);
        let report = ToSequencer::Committed { journal, position, sequencer_term };
        let has_news = self.report_at.take_if(|at| *at <= context.now).is_some();
        if context.now >= self.repeat_at {
            self.repeat_at = context.now + REPEAT_INTERVAL;
            self.report_at = None;
            topology.sequencer.iter().for_each(|replica| context.send(*replica, report.clone()));
        } else if let Some(leader) = self.sequencer.filter(|_| has_news) {
            context.send(leader, report);
        }
        Ok(self.repeat_at.min(self.report_at.unwrap_or(Time::NEVER)))
    }

    fn examine(&mut self, group: &Group, out_of_turn: Duration, context: &Context) -> Result<(), Fatal> {
        let committed = group.applied();
        if committed.index <= self.examined {
            return Ok(());
        }
        assert!(committed.term >= self.position.term, "{committed:?} is committed after {:?}", self.position);
        let newly_committed = std::mem::replace(&mut self.examined, committed.index) + 1..=committed.index;
        // An entry that has been trimmed away was covered by a cut, which fell on no piece.
        if !group.read(committed.index, 0)?.first().is_some_and(batch::is_continued) {
            self.position = committed;
            if group.leading().is_none() || !group.followers_see_commits() {
                let wait =
                    if has_turn(context.me, newly_committed, group) { Duration::ZERO } else { out_of_turn };
                self.report_at = Some(self.report_at.unwrap_or(Time::NEVER).min(context.now + wait));
            }
        }
        Ok(())
    }
}

/// Whether `me` is to report any of the batches at `indexes`. One follower has the even ones, and the other the odd.
fn has_turn(me: NodeId, mut indexes: RangeInclusive<u64>, group: &Group) -> bool {
    let mut followers = group.voters().iter().filter(|voter| Some(**voter) != group.leader());
    let place = followers.position(|follower| *follower == me);
    place.is_none_or(|place| indexes.any(|index| index % 2 == place as u64 % 2))
}
