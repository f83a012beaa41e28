//! Which replica of each range a gateway's machine reads while all is well.
//!
//! Machines mirror each other in threes. Keeping to one of each three, a gateway talks to a third as
//! many machines, in packets that are three times as full.

use protocol::{HashMap, NodeId, RangeId, RangeSpec, Role, Topology};

/// With this many gateways at each replica, one more at some of them hardly matters.
const MANY: usize = 8;

/// Gateways take the replicas in turn. Those that are left over have no home, and read from all alike.
pub fn homes(topology: &Topology, machine: &str) -> HashMap<RangeId, NodeId> {
    let machine_of = |node: &NodeId| topology.nodes.get(node).map(|spec| &spec.machine[..]);
    let gateways: Vec<_> = topology.nodes_in(Role::Gateway).collect();
    let rank = gateways.iter().position(|gateway| machine_of(gateway) == Some(machine));
    let home = |range: &RangeSpec| {
        let mut replicas = range.replicas.clone();
        replicas.sort_by_key(machine_of);
        let (rank, each) = (rank?, gateways.len().checked_div(replicas.len())?);
        (rank < each * replicas.len() || each >= MANY).then(|| (range.id, replicas[rank % replicas.len()]))
    };
    topology.ranges.values().filter_map(home).collect()
}
