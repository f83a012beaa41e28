//! Finds a machine for a new member of a group, and starts a node there if none is spare.

use crate::survey::Survey;
use protocol::{NodeId, NodeSpec, Role, Topology};
use std::collections::BTreeMap;

/// How many of `others` are in the zone of `candidate`. `None` if one is on its very machine.
pub fn crowding(topology: &Topology, candidate: &NodeSpec, others: &[NodeId]) -> Option<usize> {
    let others = others.iter().filter_map(|other| topology.nodes.get(other));
    let is_apart = others.clone().all(|other| other.machine != candidate.machine);
    is_apart.then(|| others.filter(|other| other.zone.is_some() && other.zone == candidate.zone).count())
}

/// Adds a node like `leaver` on a sound machine that has none of `others`. The machine's supervisor
/// starts it. Prefers a zone of its own, then a machine meant for such work, then an empty one.
pub fn recruit(
    topology: &mut Topology,
    survey: &Survey,
    leaver: NodeId,
    others: &[NodeId],
) -> Option<NodeId> {
    let role = topology.nodes[&leaver].role;
    // A third copy is worth even a machine that is being left, perhaps only for having once been silent.
    let is_urgent = survey.is_dead(leaver) && matches!(role, Role::Sequencer | Role::Journal | Role::Storage);
    let mut machines = BTreeMap::<&str, Vec<(NodeId, &NodeSpec)>>::new();
    for (id, node) in &topology.nodes {
        machines.entry(&node.machine).or_default().push((*id, node));
    }
    let rank = |nodes: &[(NodeId, &NodeSpec)]| {
        let is_left = nodes.iter().all(|(_, node)| node.draining);
        // A node that was recruited in this very round has not been asked anything yet.
        let is_sound = nodes.iter().any(|(id, node)| (is_urgent || !node.draining) && survey.is_sound(*id))
            && nodes.iter().all(|(id, _)| !survey.is_dead(*id));
        let runs = |role| nodes.iter().any(|(_, node)| node.role == role);
        let crowding = crowding(topology, nodes[0].1, others).filter(|_| is_sound)?;
        Some((is_left, crowding, !runs(role), runs(Role::Sequencer), !runs(Role::Storage), nodes.len()))
    };
    let (_, nodes) =
        machines.values().filter_map(|nodes| Some((rank(nodes)?, nodes))).min_by_key(|it| it.0)?;
    let ports = nodes.iter().filter_map(|(_, node)| node.address.rsplit_once(':')?.1.parse::<u16>().ok());
    let (neighbour, port) = (nodes[0].1, ports.max().unwrap_or(0).checked_add(1)?);
    let address = format!("{}:{port}", neighbour.machine);
    Some(topology.add_node(NodeSpec { role, address, draining: false, ..neighbour.clone() }))
}
