//! Whether a replica has been put back together with its memory.
//!
//! A machine that is resumed from a snapshot has the same life, tenure and witness as when that was taken, and nothing
//! in it shows what it has forgotten. So its peers remember for it. Each replica counts a *pulse*, and each message
//! names the sender's and the highest that the sender knows of the receiver. A pulse rises only once a peer has repeated
//! it, so one that was put back cannot make up for the loss while it is alone.
//!
//! Invariant: a replica takes no Raft message with a lower pulse than it has heard from that sender. One that hears of
//! a higher pulse than its own stops, and leaves no witness.

use super::Group;
use protocol::message::replication::{Body, Pulses, Raft, Replication};
use protocol::{Context, NodeId, Time};

#[derive(Default)]
pub struct Pulse {
    is_repeated: bool,
    /// Each new pulse is written to the witness, so they are spaced out.
    rises_at: Time,
    pub is_put_back: bool,
}

/// Each tenure counts afresh, above all before it.
pub(super) fn first_of_tenure(number: u64) -> u64 {
    number >> 32 << 32
}

impl Group {
    /// The highest that is known here.
    pub fn pulse_of(&self, replica: NodeId) -> u64 {
        self.log().pulse_of(replica)
    }

    pub(super) fn pulses_for(&self, peer: NodeId, body: &Body) -> Pulses {
        let me = self.config.me;
        // Followers may have nothing to say to each other, and a replica that has lost its power must learn them again.
        let relays = matches!(body, Body::Raft { message: Raft::Heartbeat { .. }, .. } | Body::Status { .. });
        let others = self.latest_voters().iter().filter(|voter| relays && ![me, peer].contains(voter));
        let others = others.map(|voter| (*voter, self.pulse_of(*voter))).collect();
        Pulses { sender: self.pulse_of(me), receiver: self.pulse_of(peer), others }
    }

    /// Notices if we have been put back, and returns whether the sender may have been. Its message may also just be late.
    /// Stamps go back with the memory, so this does not wait until they agree.
    pub(super) fn compare_pulses(&mut self, from: NodeId, message: &Replication) -> bool {
        let (own, told) = (self.pulse_of(self.config.me), message.pulses.receiver);
        let is_current = message.tenure >= self.tenure_of(from);
        if self.recovery.is_none() && is_current && first_of_tenure(told) == first_of_tenure(own) {
            // One that has yet to rejoin may have forgotten a higher pulse, which a third remembers.
            self.pulse.is_repeated |= told == own && matches!(message.body, Body::Raft { .. });
            self.pulse.is_put_back |= told > own;
        }
        message.pulses.sender < self.pulse_of(from)
    }

    pub(super) fn take_pulses(&mut self, from: NodeId, pulses: Pulses, body: &Body) {
        if let Some(recovery) = &mut self.recovery {
            recovery.pulse_told = recovery.pulse_told.max(pulses.receiver);
        }
        // Word that came by a quicker way would make us drop the messages of a slow leader.
        let takes_others = self.recovery.is_some() || !matches!(body, Body::Status { .. });
        let others = pulses.others.into_iter().filter(|_| takes_others);
        for (replica, pulse) in others.chain([(from, pulses.sender)]) {
            self.raft.mut_store().raise_pulse(replica, pulse);
        }
    }

    pub(super) fn start_pulse(&mut self) {
        let first = first_of_tenure(self.tenure_of(self.config.me).number);
        self.raft.mut_store().raise_pulse(self.config.me, first);
    }

    /// The witness must be written before the turn ends.
    pub(super) fn advance_pulse(&mut self, context: &mut Context) {
        if context.now >= self.pulse.rises_at && std::mem::take(&mut self.pulse.is_repeated) {
            self.pulse.rises_at = context.now + self.config.timing.heartbeat * 3 / 4;
            let next = self.pulse_of(self.config.me) + 1;
            self.raft.mut_store().raise_pulse(self.config.me, next);
        }
    }
}
