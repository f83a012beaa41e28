//! The routers by way of which a proxy gets its snapshots, if it has no line of its own to the sequencer.
//!
//! A router answers by the same rule as a proxy, so the snapshot is as fresh, and one round trip later. Nothing is
//! hedged here. The next request goes to another router and its answer serves both, and a thread that waits for too
//! long asks a router itself.

use flow::ReplicaSelector;
use protocol::{NodeId, Time, Topology};

#[derive(Default)]
pub struct Relays {
    /// All the routers, in our order of preference. Empty for those that ask the sequencer.
    routers: Vec<NodeId>,
    pub selector: ReplicaSelector<NodeId>,
}

impl Relays {
    /// Gateways prefer the routers in turn, by their `rank`.
    pub fn adopt(&mut self, topology: &Topology, rank: usize) {
        self.routers = topology.shards.values().flatten().copied().collect();
        let first = rank % self.routers.len().max(1);
        self.routers.rotate_left(first);
    }

    pub fn best(&self, now: Time) -> Option<NodeId> {
        self.selector.choose(&self.routers, now)
    }

    /// Whom to send the request with this `number`: the best, and now and then another that is to be measured.
    pub fn choose(&mut self, number: u64, now: Time) -> Vec<NodeId> {
        let Some(best) = self.best(now) else { return Vec::new() };
        self.selector.sent(best, number, now);
        let probed = self.selector.choose_probe(&self.routers, best, now);
        probed.inspect(|router| self.selector.probed(*router, number, now));
        [best].into_iter().chain(probed).collect()
    }
}
