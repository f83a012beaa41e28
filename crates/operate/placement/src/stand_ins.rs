//! Gives a zone back the places that it lost while it was away.
//!
//! When a dead node's successor is in another zone, it is only a *stand-in*. A new node, its *relief*, is added on the
//! dead machine. That keeps the machine in the cluster, and takes over as soon as it has run for long enough. So the
//! cluster returns to the layout that its operator chose, and placement needs no opinion of its own about zones.

use crate::node::Steps;
use crate::sites;
use crate::survey::Survey;
use protocol::{NodeId, Role, Topology};

/// Notes that `successor` takes the place of `leaver`, which is not yet marked as draining for that.
pub fn note_succession(topology: &mut Topology, survey: &Survey, leaver: NodeId, successor: NodeId) {
    let spec = &topology.nodes[&leaver];
    let has_left_zone = survey.is_dead(leaver)
        && !spec.draining
        && spec.zone.is_some()
        && spec.zone != topology.nodes[&successor].zone;
    let (role, machine) = (spec.role, spec.machine.clone());
    let relief = match topology.stand_ins.remove(&leaver) {
        None if has_left_zone => sites::add_on(topology, survey, &machine, role),
        inherited => inherited,
    };
    topology.stand_ins.extend(relief.filter(|relief| *relief != successor).map(|relief| (successor, relief)));
}

/// The relief of `node`, if it has one that can take over now.
pub fn ready_relief(topology: &Topology, survey: &Survey, node: NodeId) -> Option<NodeId> {
    let relief = *topology.stand_ins.get(&node)?;
    let spec = topology.nodes.get(&relief)?;
    // Each kind of change holds commits up for a moment, so the roles go back one after another.
    let turn = match spec.role {
        Role::Sequencer => 0,
        Role::Journal => 2,
        Role::Router => 4,
        _ => 6,
    };
    (survey.has_lasted(relief, turn) && !spec.draining).then_some(relief)
}

/// A stand-in on the machine of a fellow's relief takes that relief for its own. Two such would block each other for ever.
pub fn untangle(topology: &mut Topology, group: &[NodeId]) {
    let machine = |node: NodeId| topology.nodes.get(&node).map(|spec| &spec.machine);
    let pairs = || group.iter().filter_map(|node| Some((*node, *topology.stand_ins.get(node)?)));
    let crossed =
        pairs().find_map(|one| Some((one, pairs().find(|other| machine(other.1) == machine(one.0))?)));
    if let Some((one, other)) = crossed {
        topology.stand_ins.extend([(one.0, other.1), (other.0, one.1)]);
    }
}

/// Lets go of the reliefs that are no longer needed, and moves those whose zones are back without their machines.
pub fn review(topology: &mut Topology, survey: &Survey, steps: &mut Steps) {
    for (stand_in, relief) in topology.stand_ins.clone() {
        let stays = |node| topology.nodes.get(&node).is_some_and(|spec| !spec.draining);
        let fellows = fellows(topology, stand_in);
        let is_in_the_way = |node: &NodeId| {
            !topology.stand_ins.contains_key(node)
                && topology.nodes[node].machine == topology.nodes[&relief].machine
        };
        if !stays(stand_in)
            || !stays(relief)
            || topology.zone_of(stand_in) == topology.zone_of(relief)
            || fellows.iter().any(is_in_the_way)
        {
            topology.stand_ins.remove(&stand_in);
            topology.drain(relief);
        } else if survey.is_dead(relief)
            && topology.zone_of(relief).is_some_and(|zone| survey.zones.has_settled(zone))
            && let Some(other) = sites::recruit_in_zone(topology, survey, relief, &fellows)
        {
            topology.stand_ins.insert(stand_in, other);
            topology.drain(relief);
            steps.count("members_replaced");
        }
    }
}

/// The other members of the node's group or shard.
fn fellows(topology: &Topology, node: NodeId) -> Vec<NodeId> {
    let journals = topology.journals.values().map(|journal| &journal.replicas);
    let groups = journals.chain(topology.shards.values()).chain([&topology.sequencer]);
    groups.filter(|group| group.contains(&node)).flatten().copied().filter(|it| *it != node).collect()
}
