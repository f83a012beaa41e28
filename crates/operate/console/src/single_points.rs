//! The machines and zones whose loss alone would stop the cluster.

use protocol::{NodeId, Role, Topology};
use std::collections::{BTreeMap, BTreeSet};

/// Some groups of one kind, each of which has to go on working.
struct Kind {
    /// How to say that some of them would stop.
    describe: fn(usize, usize) -> String,
    needs_majority: bool,
    groups: Vec<Vec<NodeId>>,
}

fn kinds(topology: &Topology) -> [Kind; 6] {
    let staying =
        |role| vec![topology.nodes_in(role).filter(|node| !topology.nodes[node].draining).collect()];
    let kind = |describe, needs_majority, groups| Kind { describe, needs_majority, groups };
    let journals = topology.journals.values().filter(|it| it.open).map(|it| it.replicas.clone());
    let ranges = topology.ranges.values().map(|it| it.replicas.clone());
    [
        kind(|_, _| "a quorum of the sequencer".into(), true, vec![topology.sequencer.clone()]),
        kind(|some, all| format!("a quorum of {some} of {all} journals"), true, journals.collect()),
        // With one replica left, the journals cannot be trimmed, and in time they are full.
        kind(|some, all| format!("a quorum of {some} of {all} storage ranges"), true, ranges.collect()),
        kind(
            |some, all| format!("the routers of {some} of {all} shards"),
            false,
            topology.shards.values().cloned().collect(),
        ),
        kind(|_, _| "every checker".into(), false, staying(Role::Checker)),
        kind(|_, _| "every gateway".into(), false, staying(Role::Gateway)),
    ]
}

/// Zones come first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place<'a> {
    Zone(&'a str),
    Machine(&'a str),
}

/// One line for each, given which nodes are working. What has stopped already is left out.
pub fn single_points(topology: &Topology, works: impl Fn(NodeId) -> bool) -> Vec<String> {
    let mut losses = BTreeMap::<Place, Vec<String>>::new();
    for Kind { describe, needs_majority, groups } in kinds(topology) {
        let mut stopped = BTreeMap::<Place, usize>::new();
        for group in &groups {
            let needed = if needs_majority { group.len().min(protocol::REPLICAS) / 2 + 1 } else { 1 };
            let working: Vec<_> = group.iter().copied().filter(|node| works(*node)).collect();
            for place in fatal_places(topology, &working, needed) {
                *stopped.entry(place).or_default() += 1;
            }
        }
        for (place, count) in stopped {
            losses.entry(place).or_default().push(describe(count, groups.len()));
        }
    }
    let line = |(place, lost): (Place, Vec<String>)| {
        let place = match place {
            Place::Zone(zone) => format!("zone {zone}"),
            Place::Machine(machine) => machine.to_owned(),
        };
        format!("the cluster would not survive the loss of {place}, which would cost it {}", lost.join(", "))
    };
    losses.into_iter().map(line).collect()
}

/// Those without which fewer than `needed` of the `working` nodes are left.
fn fatal_places<'a>(topology: &'a Topology, working: &[NodeId], needed: usize) -> BTreeSet<Place<'a>> {
    let Some(to_spare) = working.len().checked_sub(needed) else { return BTreeSet::new() };
    let mut counts = BTreeMap::<Place, usize>::new();
    for spec in working.iter().filter_map(|node| topology.nodes.get(node)) {
        for place in spec.zone.as_deref().map(Place::Zone).into_iter().chain([Place::Machine(&spec.machine)])
        {
            *counts.entry(place).or_default() += 1;
        }
    }
    counts.into_iter().filter(|(_, count)| *count > to_spare).map(|(place, _)| place).collect()
}
