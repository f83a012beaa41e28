//! Finds a machine for a new member of a group, and starts a node there if none is spare.

use crate::survey::Survey;
use protocol::{NodeId, NodeSpec, Role, Topology};
use std::collections::{BTreeMap, BTreeSet};

/// How many of `others` are in the zone of `candidate`. `None` if one is on its very machine.
pub fn crowding(topology: &Topology, candidate: &NodeSpec, others: &[NodeId]) -> Option<usize> {
    let others = others.iter().filter_map(|other| topology.nodes.get(other));
    let is_apart = others.clone().all(|other| other.machine != candidate.machine);
    is_apart.then(|| others.filter(|other| other.zone.is_some() && other.zone == candidate.zone).count())
}

/// Adds a node like `leaver` on a sound machine that has none of `others`. The machine's supervisor
/// starts it. Prefers a zone of its own, then the leaver's, then a machine meant for such work, then an empty one.
pub fn recruit(
    topology: &mut Topology,
    survey: &Survey,
    leaver: NodeId,
    others: &[NodeId],
) -> Option<NodeId> {
    recruit_where(topology, survey, leaver, others, |_| true)
}

/// As [`recruit`], but only on another machine of the leaver's zone.
pub fn recruit_in_zone(
    topology: &mut Topology,
    survey: &Survey,
    leaver: NodeId,
    others: &[NodeId],
) -> Option<NodeId> {
    let left = topology.nodes[&leaver].clone();
    recruit_where(topology, survey, leaver, others, |it| it.zone == left.zone && it.machine != left.machine)
}

fn recruit_where(
    topology: &mut Topology,
    survey: &Survey,
    leaver: NodeId,
    others: &[NodeId],
    is_allowed: impl Fn(&NodeSpec) -> bool,
) -> Option<NodeId> {
    let role = topology.nodes[&leaver].role;
    // A third copy is worth even a machine that is slow, is under maintenance, or is being left, perhaps only for having
    // once been silent.
    let is_urgent = survey.is_dead(leaver) && matches!(role, Role::Sequencer | Role::Journal | Role::Storage);
    let mut machines = BTreeMap::<&str, Vec<(NodeId, &NodeSpec)>>::new();
    for (id, node) in &topology.nodes {
        machines.entry(&node.machine).or_default().push((*id, node));
    }
    let rank = |nodes: &[(NodeId, &NodeSpec)]| {
        let is_left = nodes.iter().all(|(_, node)| node.draining);
        let is_poor = nodes
            .iter()
            .any(|(id, node)| survey.has_slow_disk(*id) || topology.maintenance.contains_key(&node.machine));
        // A node that was recruited in this very round has not been asked anything yet.
        let is_sound = nodes.iter().any(|(id, node)| (is_urgent || !node.draining) && survey.is_sound(*id))
            && nodes.iter().all(|(id, _)| !survey.is_dead(*id))
            && (is_urgent || !is_poor);
        let runs = |role| nodes.iter().any(|(_, node)| node.role == role);
        let crowding =
            crowding(topology, nodes[0].1, others).filter(|_| is_sound && is_allowed(nodes[0].1))?;
        let is_abroad = nodes[0].1.zone != topology.nodes[&leaver].zone;
        Some((
            is_left,
            crowding,
            is_poor,
            is_abroad,
            !runs(role),
            runs(Role::Sequencer),
            !runs(Role::Storage),
            nodes.len(),
        ))
    };
    let (_, machine) = machines.iter().filter_map(|(machine, nodes)| Some((rank(nodes)?, *machine))).min()?;
    let machine = machine.to_owned();
    add_on(topology, survey, &machine, role)
}

/// Adds a node to a machine that has some already. Its port is one that was vacated if possible, since a machine with an
/// empty disk looks for the cluster only on the first few.
pub fn add_on(topology: &mut Topology, survey: &Survey, machine: &str, role: Role) -> Option<NodeId> {
    let mut nodes = topology.nodes.values().filter(|node| node.machine == machine);
    let port_of = |node: &NodeSpec| node.address.rsplit_once(':')?.1.parse::<u16>().ok();
    let taken = BTreeSet::from_iter(nodes.clone().filter_map(port_of));
    let is_free = |port: &u16| !taken.contains(port) && !survey.other_ports.contains(port);
    let vacated = topology.nodes.values().filter_map(port_of).filter(is_free).min();
    let next = (*taken.last().unwrap_or(&1)..=u16::MAX).find(is_free)?;
    let (neighbour, port) = (nodes.next()?, vacated.map_or(next, |vacated| vacated.min(next)));
    let address = format!("{}:{port}", neighbour.machine);
    Some(topology.add_node(NodeSpec { role, address, draining: false, ..neighbour.clone() }))
}
