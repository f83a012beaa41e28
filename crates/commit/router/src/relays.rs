//! Those by way of which a proxy gets its snapshots, if it has no line of its own to the sequencer: the sequencer's
//! [spares](crate::spare), or else the routers.
//!
//! A relay answers by the same rule as a proxy, so the snapshot is as fresh, and one round trip later. Nothing is
//! hedged here. The next request goes to another relay and its answer serves both, and a thread that waits for too
//! long asks a router itself.

use crate::spare::is_spare;
use flow::ReplicaSelector;
use protocol::{ClusterVersion, NodeId, Role, Time, Topology};

#[derive(Default)]
pub struct Relays {
    /// In our order of preference, the spares first. Empty for those that ask the sequencer.
    all: Vec<NodeId>,
    spares: usize,
    pub selector: ReplicaSelector<NodeId>,
}

impl Relays {
    /// Gateways prefer those of a kind in turn, by their `rank`.
    pub fn adopt(&mut self, topology: &Topology, rank: usize) {
        let spares = topology.nodes_in(Role::Sequencer).filter(|node| is_spare(*node, topology));
        self.all = spares.filter(|_| topology.cluster_version >= ClusterVersion::V10).collect();
        self.spares = self.all.len();
        self.all.extend(topology.shards.values().flatten());
        let (spares, routers) = self.all.split_at_mut(self.spares);
        [spares, routers].into_iter().for_each(|kind| kind.rotate_left(rank % kind.len().max(1)));
    }

    /// Only a router can relay the cuts too.
    pub fn best_router(&self, now: Time) -> Option<NodeId> {
        self.selector.choose(&self.all[self.spares..], now)
    }

    /// Whom to send the request with this `number`: the best, and now and then another that is to be measured.
    pub fn choose(&mut self, number: u64, now: Time) -> Vec<NodeId> {
        let Some(best) = self.selector.choose(&self.all, now) else { return Vec::new() };
        self.selector.sent(best, number, now);
        let probed = self.selector.choose_probe(&self.all, best, now);
        probed.inspect(|relay| self.selector.probed(*relay, number, now));
        [best].into_iter().chain(probed).collect()
    }
}
