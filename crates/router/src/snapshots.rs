//! Relays many subscribers' requests for snapshots as few of our own.
//!
//! Invariant: nobody is answered by a request that left before theirs arrived, and only with the
//! epoch of a leader that had not been replaced by then.
//!
//! This is Raft's read index, with the router collecting the confirmations. It asks all replicas at
//! once, which saves the round trip in which the leader would ask its followers.

use crate::Config;
use protocol::message::cut::{Testimony, ToSequencer};
use protocol::message::stream::FromRouter;
use protocol::{Context, Epoch, NodeId, Time, Topology};
use rand::Rng;
use std::collections::{BTreeMap, VecDeque};

/// Beyond this many in flight, the next waits for an answer or until patience runs out.
const MOST_IN_FLIGHT: usize = 4;
/// Beyond these, the oldest request or the newest asker is forgotten. Subscribers ask again.
const MOST_REMEMBERED: usize = 64;
const MOST_WAITING: usize = 1 << 14;

struct Request {
    number: u64,
    sent: Time,
    askers: Vec<(NodeId, u64)>,
    testimonies: BTreeMap<NodeId, Testimony>,
}

impl Request {
    /// A later leader would have needed the votes of a majority, one of whom would have told us.
    fn confirmed_epoch(&self) -> Option<Epoch> {
        self.testimonies.values().find_map(|Testimony { term, claim }| {
            let (epoch, voters) = claim.as_ref()?;
            let agrees = |voter: &&NodeId| self.testimonies.get(voter).is_some_and(|said| said.term <= *term);
            (2 * voters.iter().filter(agrees).count() > voters.len()).then_some(*epoch)
        })
    }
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
    pub fn hear(&mut self, from: NodeId, number: u64, testimony: Testimony, context: &mut Context) {
        let Some(last) = self.in_flight.iter().position(|request| request.number == number) else { return };
        self.in_flight[last].testimonies.insert(from, testimony);
        let Some(epoch) = self.in_flight[last].confirmed_epoch() else { return };
        for (node, request) in self.in_flight.drain(..=last).flat_map(|request| request.askers) {
            context.send(node, FromRouter::Snapshot { request, epoch });
        }
    }

    /// The sequencer has a new leader, who did not lead when what is in flight reached it.
    pub fn ask_again(&mut self) {
        self.waiting.extend(self.in_flight.drain(..).flat_map(|request| request.askers));
    }

    pub fn tick(&mut self, topology: &Topology, config: &Config, context: &mut Context) -> Time {
        if self.waiting.is_empty() {
            return Time::NEVER;
        }
        let spacing = if self.in_flight.len() < MOST_IN_FLIGHT {
            config.snapshot_spacing(topology)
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
            testimonies: BTreeMap::new(),
        });
        self.requests += 1;
        for &replica in &topology.sequencer {
            context.send(replica, ToSequencer::GetSnapshot { request: number });
        }
        Time::NEVER
    }
}
