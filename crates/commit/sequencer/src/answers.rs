//! In a wide cluster, answers to requests for snapshots wait here for a cut.
//!
//! One to a gateway that is sent the cuts then shares the cut's packet. Any other gateway could do nothing with an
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
            let reply = ReadIndex { committed, synced: reply.synced.max(committed.epoch), ..reply };
            context.send(asker, FromSequencer::ReadIndex { request, reply });
        }
        self.0.front().map_or(Time::NEVER, |next| next.due)
    }
}
