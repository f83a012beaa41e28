//! In a wide cluster, answers to requests for snapshots wait here for a cut.
//!
//! If many gateways are sent the cuts, an answer to one of those then shares the cut's packet. Any other gateway could do nothing with an
//! answer that shows an uncommitted cut, so it is answered once that is committed.
//!
//! Invariant: an answer vouches for what the replica had synced after the request came. To hold it back is only to
//! delay a message, and to add word of a commit.

use protocol::message::cut::{FromSequencer, ReadIndex, Snapshot};
use protocol::{Context, NodeId, Time, limits, timing};
use std::collections::VecDeque;
use std::time::Duration;

/// No answer waits for longer.
pub const LONGEST_WAIT: Duration = timing::LONGEST_BEAT.saturating_add(timing::LONGEST_BEAT);

struct Answer {
    asker: NodeId,
    request: u64,
    reply: ReadIndex,
    due: Time,
}

/// Oldest first. Beyond [`limits::BACKLOG`], the oldest leave at once.
#[derive(Default)]
pub struct HeldAnswers(VecDeque<Answer>);

impl HeldAnswers {
    pub fn hold(&mut self, asker: NodeId, request: u64, reply: ReadIndex, now: Time) {
        self.0.push_back(Answer { asker, request, reply, due: now + LONGEST_WAIT });
    }

    /// Sends those that need not wait any more, now that `committed` is. Returns when to call again.
    pub fn release(&mut self, committed: Snapshot, context: &mut Context) -> Time {
        loop {
            let is_full = self.0.len() > limits::BACKLOG;
            let is_due = |it: &mut Answer| {
                let has_its_cut = committed > it.reply.committed && committed.epoch >= it.reply.synced;
                has_its_cut || is_full || context.now >= it.due
            };
            let Some(Answer { asker, request, reply, .. }) = self.0.pop_front_if(is_due) else { break };
            let reply = match reply.committed.epoch < reply.synced {
                true => ReadIndex { committed, synced: reply.synced.max(committed.epoch), ..reply },
                // It has waited only for company, and the older cut makes the better snapshot.
                false => reply,
            };
            context.send(asker, FromSequencer::ReadIndex { request, reply });
        }
        self.0.front().map_or(Time::NEVER, |next| next.due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{Epoch, Message};
    use std::task::Waker;

    /// Holds an answer of a replica that has committed epoch 1 and synced epoch 3. Returns the two epochs that it
    /// names, if it leaves once `committed` is, so long `after`.
    fn released(committed: u64, after: Duration) -> Option<(u64, u64)> {
        let (mut held, mut context) =
            (HeldAnswers::default(), Context::new(NodeId(1), 0, Waker::noop().clone()));
        let (voters, incarnations, rollback_counters) = Default::default();
        let reply = ReadIndex {
            voters,
            incarnations,
            rollback_counters,
            committed: Snapshot::at(Epoch(1)),
            synced: Epoch(3),
        };
        held.hold(NodeId(2), 0, reply, context.now);
        context.now = context.now + after;
        held.release(Snapshot::at(Epoch(committed)), &mut context);
        match context.outbox.pop()? {
            (_, Message::FromSequencer(FromSequencer::ReadIndex { reply, .. })) => {
                Some((reply.committed.epoch.0, reply.synced.0))
            }
            other => panic!("{other:?} is no answer"),
        }
    }

    #[test]
    fn an_answer_waits_for_its_cut_and_never_hides_what_was_synced() {
        assert_eq!(released(2, Duration::ZERO), None);
        assert_eq!(released(4, Duration::ZERO), Some((4, 4)));
        assert_eq!(released(2, LONGEST_WAIT), Some((2, 3)));
    }
}
