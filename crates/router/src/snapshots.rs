//! Relays many subscribers' requests for snapshots as few of our own.
//!
//! Invariant: nobody is answered by a request that left before theirs arrived.

use crate::Config;
use protocol::message::cut::ToSequencer;
use protocol::message::stream::FromRouter;
use protocol::{Context, Epoch, NodeId, Time};
use rand::Rng;
use std::collections::VecDeque;

/// Beyond this many in flight, the next waits for an answer or until patience runs out.
const MOST_IN_FLIGHT: usize = 4;
/// Beyond these, the oldest request or the newest asker is forgotten. Subscribers ask again.
const MOST_REMEMBERED: usize = 64;
const MOST_WAITING: usize = 1 << 14;

struct Request {
    number: u64,
    sent: Time,
    askers: Vec<(NodeId, u64)>,
}

#[derive(Default)]
pub struct Snapshots {
    waiting: Vec<(NodeId, u64)>,
    in_flight: VecDeque<Request>,
    pub requests: u64,
}

impl Snapshots {
    pub fn ask(&mut self, node: NodeId, request: u64) {
        if self.waiting.len() < MOST_WAITING {
            self.waiting.push((node, request));
        }
    }

    /// An answer is also good for all who were sent earlier.
    pub fn answer(&mut self, number: u64, epoch: Epoch, context: &mut Context) {
        let Some(last) = self.in_flight.iter().position(|request| request.number == number) else { return };
        for (node, request) in self.in_flight.drain(..=last).flat_map(|request| request.askers) {
            context.send(node, FromRouter::Snapshot { request, epoch });
        }
    }

    /// The sequencer has a new leader, who knows nothing of what is in flight.
    pub fn ask_again(&mut self) {
        self.waiting.extend(self.in_flight.drain(..).flat_map(|request| request.askers));
    }

    pub fn tick(&mut self, leader: Option<NodeId>, config: &Config, context: &mut Context) -> Time {
        let Some(leader) = leader.filter(|_| !self.waiting.is_empty()) else { return Time::NEVER };
        let spacing = if self.in_flight.len() < MOST_IN_FLIGHT {
            config.snapshot_spacing
        } else {
            config.fetch_patience
        };
        let due = self.in_flight.back().map_or(Time::ZERO, |last| last.sent + spacing);
        if context.now < due {
            return due;
        }
        if self.in_flight.len() == MOST_REMEMBERED {
            self.in_flight.pop_front();
        }
        let number = context.random.random();
        self.in_flight.push_back(Request {
            number,
            sent: context.now,
            askers: std::mem::take(&mut self.waiting),
        });
        self.requests += 1;
        context.send(leader, ToSequencer::GetSnapshot { request: number });
        Time::NEVER
    }
}
