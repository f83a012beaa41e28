//! Which replica of each range a gateway's machine reads while all is well.
//!
//! Machines mirror each other in threes. Keeping to one of each three, a gateway talks to a third as
//! many machines, in packets that are three times as full.

use protocol::{HashMap, NodeId, RangeId, RangeSpec, Role, Topology};

/// With this many gateways at each replica, one more at some of them hardly matters.
const MANY: usize = 8;

/// Gateways take the replicas in turn. Those that are left over have no home, and read from all alike.
///
/// They keep to their own zones, unless that would leave some replica without readers.
///
/// Each home comes with the replica that stands in while its machine is [slow](super::slow_machines). The gateways that
/// share a home take the others in turn.
pub fn homes(topology: &Topology, machine: &str) -> HashMap<RangeId, [NodeId; 2]> {
    let machine_of = |node: &NodeId| topology.nodes.get(node).map(|spec| &spec.machine[..]);
    let mut zones = HashMap::<_, Vec<_>>::default();
    topology.nodes_in(Role::Gateway).for_each(|it| zones.entry(topology.zone_of(it)).or_default().push(it));
    let with_rank =
        |gateways: Vec<NodeId>| (gateways.iter().position(|it| machine_of(it) == Some(machine)), gateways);
    let everywhere = with_rank(topology.nodes_in(Role::Gateway).collect());
    let zone = everywhere.0.and_then(|rank| topology.zone_of(everywhere.1[rank]));
    let nearby = with_rank(zones.get(&zone).cloned().unwrap_or_default());
    let home = |range: &RangeSpec| {
        let (mut replicas, is_near) =
            (range.replicas.clone(), |node: &NodeId| topology.zone_of(*node) == zone);
        let stays_near = replicas.iter().any(is_near)
            && replicas.iter().all(|it| zones.contains_key(&topology.zone_of(*it)));
        replicas.retain(|node| !stays_near || is_near(node));
        replicas.sort_by_key(machine_of);
        let &(rank, ref gateways) = if stays_near { &nearby } else { &everywhere };
        let (rank, each) = (rank?, gateways.len().checked_div(replicas.len())?);
        let stand_in = rank + 1 + (rank / replicas.len()).checked_rem(replicas.len() - 1).unwrap_or(0);
        let both = [rank, stand_in].map(|place| replicas[place % replicas.len()]);
        (rank < each * replicas.len() || each >= MANY).then_some((range.id, both))
    };
    topology.ranges.values().filter_map(home).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{NodeSpec, RangeMap};

    /// The zone of each gateway's home, if the gateways are in these zones and the replicas in a, b and c.
    fn zones_read(gateways: &str) -> String {
        let mut topology = Topology::empty(1);
        let mut add = |role, machine: String, zone: char| {
            topology.add_node(NodeSpec { zone: Some(zone.into()), ..NodeSpec::new(role, "", machine) })
        };
        gateways.char_indices().for_each(|(number, zone)| _ = add(Role::Gateway, number.to_string(), zone));
        let replicas = "abc".chars().map(|zone| add(Role::Storage, zone.into(), zone)).collect();
        topology.ranges = RangeMap::even(vec![RangeSpec { replicas, ..RangeSpec::default() }]);
        let home = |number: usize| homes(&topology, &number.to_string())[&RangeId::default()][0];
        (0..gateways.len()).filter_map(|number| topology.zone_of(home(number))).collect()
    }

    #[test]
    fn gateways_read_in_their_own_zones_unless_a_replica_would_be_idle() {
        assert_eq!(zones_read("ccba"), "ccba");
        assert_eq!(zones_read("aaa"), "abc");
    }
}
