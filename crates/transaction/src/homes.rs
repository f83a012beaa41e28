//! Which replica of each range a gateway's machine reads while all is well.
//!
//! Machines mirror each other in threes. Keeping to one of each three, a gateway talks to a third as
//! many machines, in packets that are three times as full.

use protocol::{HashMap, NodeId, RangeId, RangeSpec, Role, Topology};

/// Gateways take the replicas in turn. A range with more replicas than there are gateways has no home.
pub fn homes(topology: &Topology, machine: &str) -> HashMap<RangeId, NodeId> {
    let machine_of = |node: &NodeId| topology.nodes.get(node).map(|spec| &spec.machine[..]);
    let gateways: Vec<_> = topology.nodes_in(Role::Gateway).collect();
    let rank = gateways.iter().position(|gateway| machine_of(gateway) == Some(machine));
    let home = |range: &RangeSpec| {
        let mut replicas = range.replicas.clone();
        replicas.sort_by_key(machine_of);
        let place = rank?.checked_rem(replicas.len()).filter(|_| replicas.len() <= gateways.len())?;
        Some((range.id, replicas[place]))
    };
    topology.ranges.values().filter_map(home).collect()
}
