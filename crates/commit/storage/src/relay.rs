//! Passes gateways' lookups on to cold stores, and the answers back.
//!
//! Lookups leave on a beat, so those of many gateways share a packet. Nothing is kept beyond that, and a relay can only delay
//! or lose a message.

use protocol::message::read::Relayed;
use protocol::{Context, NodeId, Time, limits, timing};

#[derive(Default)]
pub struct Relay {
    /// They leave early once there are very many.
    waiting: Vec<(NodeId, Relayed)>,
    next_beat: Time,
    pub lookups: u64,
}

impl Relay {
    pub fn pass(&mut self, to: NodeId, lookup: Relayed) {
        self.lookups += 1;
        self.waiting.push((to, lookup));
    }

    pub fn tick(&mut self, context: &mut Context) -> Time {
        if self.waiting.is_empty() {
            return Time::NEVER;
        } else if context.now < self.next_beat && self.waiting.len() < limits::BACKLOG {
            return self.next_beat;
        }
        self.next_beat = context.now + timing::RELAYS_BEAT;
        self.waiting.drain(..).for_each(|(to, lookup)| context.send(to, lookup));
        Time::NEVER
    }
}
