//! Whether a replica has been put back together with its memory.
//!
//! A machine that is resumed from a snapshot has the same process, incarnation and witness as when that was taken,
//! and nothing in it shows what it has forgotten. So its peers remember for it. Each replica keeps a *rollback
//! counter*, and each message names the sender's and the highest that the sender knows of the receiver. A rollback
//! counter rises only once a peer has repeated it, so one that was put back cannot make up for the loss while it is
//! alone.
//!
//! Invariant: a replica takes no Raft message with a lower rollback counter than it has heard from that sender. One
//! that hears of a higher rollback counter than its own stops, and leaves no witness.

use super::Group;
use protocol::message::replication::{Body, Raft, Replication, RollbackCounters};
use protocol::{Context, NodeId, Time};

#[derive(Default)]
pub struct RollbackCounter {
    is_repeated: bool,
    /// Each new value of the counter is written to the witness, so they are spaced out.
    rises_at: Time,
    pub is_put_back: bool,
}

/// Each incarnation counts afresh, above all before it.
pub(super) fn first_of_incarnation(number: u64) -> u64 {
    number >> 32 << 32
}

impl Group {
    /// The highest that is known here.
    pub fn rollback_counter_of(&self, replica: NodeId) -> u64 {
        self.log().rollback_counter_of(replica)
    }

    /// Whether a peer, if there is any, has answered this replica since it had `rollback_counter`, and remembers no later
    /// moment of it. The first rise may rest on an earlier answer.
    pub fn is_accepted_since(&self, rollback_counter: u64) -> bool {
        self.voters() == [self.config.me] || self.rollback_counter_of(self.config.me) > rollback_counter + 1
    }

    pub(super) fn rollback_counters_for(&self, peer: NodeId, body: &Body) -> RollbackCounters {
        let me = self.config.me;
        // Followers may have nothing to say to each other, and a replica that has lost its power must learn them again.
        let relays = matches!(body, Body::Raft { message: Raft::Heartbeat { .. }, .. } | Body::Status { .. });
        let others = self.latest_voters().iter().filter(|voter| relays && ![me, peer].contains(voter));
        let others = others.map(|voter| (*voter, self.rollback_counter_of(*voter))).collect();
        RollbackCounters {
            sender: self.rollback_counter_of(me),
            receiver: self.rollback_counter_of(peer),
            others,
        }
    }

    /// Notices if we have been put back, and returns whether the sender may have been. Its message may also just be late.
    /// Stamps go back with the memory, so this does not wait until they agree.
    pub(super) fn compare_rollback_counters(&mut self, from: NodeId, message: &Replication) -> bool {
        let (own, told) = (self.rollback_counter_of(self.config.me), message.rollback_counters.receiver);
        let is_current = message.incarnation >= self.incarnation_of(from);
        if self.has_taken_part() && is_current && first_of_incarnation(told) == first_of_incarnation(own) {
            // One that has yet to rejoin may have forgotten a higher rollback counter, which a third remembers.
            self.rollback_counter.is_repeated |= told == own && matches!(message.body, Body::Raft { .. });
            self.rollback_counter.is_put_back |= told > own;
        }
        message.rollback_counters.sender < self.rollback_counter_of(from)
    }

    pub(super) fn take_rollback_counters(
        &mut self,
        from: NodeId,
        rollback_counters: RollbackCounters,
        body: &Body,
        now: Time,
    ) {
        if let Some(recovery) = &mut self.recovery {
            recovery.rollback_counter_told = recovery.rollback_counter_told.max(rollback_counters.receiver);
        }
        // Word that came by a quicker way would make us drop the messages of a slow leader.
        let takes_others = self.recovery.is_some() || !matches!(body, Body::Status { .. });
        let others = rollback_counters.others.into_iter().filter(|_| takes_others);
        for (replica, rollback_counter) in others.chain([(from, rollback_counters.sender)]) {
            if replica == from || rollback_counter > self.rollback_counter_of(replica) {
                self.note_contact(replica, now);
            }
            self.raft.mut_store().raise_rollback_counter(replica, rollback_counter);
        }
    }

    pub(super) fn start_rollback_counter(&mut self) {
        let first = first_of_incarnation(self.incarnation_of(self.config.me).number);
        self.raft.mut_store().raise_rollback_counter(self.config.me, first);
    }

    /// The witness must be written before the turn ends.
    pub(super) fn advance_rollback_counter(&mut self, context: &mut Context) {
        if context.now >= self.rollback_counter.rises_at
            && std::mem::take(&mut self.rollback_counter.is_repeated)
        {
            self.rollback_counter.rises_at = context.now + self.config.timing.heartbeat * 3 / 4;
            let next = self.rollback_counter_of(self.config.me) + 1;
            self.raft.mut_store().raise_rollback_counter(self.config.me, next);
        }
    }
}
