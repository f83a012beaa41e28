//! Zones that go away and come back, and disks that are slow.

use crate::fleet::{Fleet, spec};
use crate::{GB, is_spread_over_zones, selling, uses};
use protocol::{Epoch, NodeId, Role, Topology};

fn machines(topology: &Topology, nodes: &[NodeId]) -> Vec<String> {
    nodes.iter().map(|node| topology.nodes[node].machine.clone()).collect()
}

/// What each machine runs.
fn layout(topology: &Topology) -> Vec<(String, Role)> {
    let mut all: Vec<_> = topology.nodes.values().map(|it| (it.machine.clone(), it.role)).collect();
    all.sort();
    all
}

fn silence_zone(fleet: &mut Fleet, zone: usize) {
    fleet.silent.extend((zone..15).step_by(3).map(|machine| format!("m{machine}")));
}

/// The sequencer has machines of its own, so nothing else keeps them in the cluster.
fn in_three_zones() -> Fleet {
    let mut fleet = selling(12, 3, 3.0 * GB);
    fleet.edit(|topology| {
        topology.nodes.retain(|_, node| node.role != Role::Sequencer);
        topology.sequencer = (12..15).map(|it| topology.add_node(spec(Role::Sequencer, it, 3))).collect();
    });
    fleet.fail_over();
    fleet.settle(100);
    fleet
}

#[test]
fn a_zone_that_comes_back_gets_every_role_again_and_no_range_is_copied() {
    let mut fleet = in_three_zones();
    let (before, copied) = (layout(fleet.topology()), fleet.copied_bytes);
    for zone in [1, 2] {
        silence_zone(&mut fleet, zone);
        fleet.run(120);
        let voters = machines(fleet.topology(), &fleet.topology().sequencer);
        assert!(voters.iter().all(|machine| !fleet.silent.contains(machine)), "{voters:?}");
        fleet.fail_over();
        // They come back one by one.
        while fleet.silent.pop_first().is_some() {
            fleet.run(20);
        }
        fleet.settle(60);
        assert_eq!(layout(fleet.topology()), before);
        assert!(is_spread_over_zones(fleet.topology()) && fleet.topology().stand_ins.is_empty());
    }
    assert_eq!(fleet.copied_bytes, copied);
}

#[test]
fn frequent_elections_put_off_neither_a_repair_nor_the_way_back() {
    let mut fleet = in_three_zones();
    let before = layout(fleet.topology());
    let take_turns = |fleet: &mut Fleet| {
        for turn in 1..=24 {
            fleet.followers = Vec::from_iter((turn % 2 == 1).then_some(fleet.topology().sequencer[0]));
            fleet.run(5);
        }
    };
    silence_zone(&mut fleet, 2);
    take_turns(&mut fleet);
    let voters = machines(fleet.topology(), &fleet.topology().sequencer);
    assert!(voters.iter().all(|machine| !fleet.silent.contains(machine)), "{voters:?}");
    fleet.silent.clear();
    take_turns(&mut fleet);
    assert_eq!(layout(fleet.topology()), before);
}

#[test]
fn a_stand_in_stays_while_another_voter_is_silent() {
    let mut fleet = in_three_zones();
    silence_zone(&mut fleet, 2);
    fleet.run(120);
    let voters = fleet.topology().sequencer.clone();
    fleet.silent = ["m13".into()].into();
    fleet.run(28);
    assert_eq!(fleet.topology().sequencer, voters);
}

#[test]
fn a_zone_that_comes_back_without_one_machine_gets_its_places_on_others() {
    let mut fleet = in_three_zones();
    silence_zone(&mut fleet, 2);
    fleet.run(120);
    fleet.silent.retain(|machine| ["m2", "m14"].contains(&&machine[..]));
    fleet.run(240);
    fleet.settle(100);
    assert!(is_spread_over_zones(fleet.topology()) && !uses(&fleet, "m2") && !uses(&fleet, "m14"));
}

#[test]
fn a_machine_that_dies_while_another_zone_is_away_is_repaired_as_soon_as_ever() {
    let mut fleet = in_three_zones();
    silence_zone(&mut fleet, 2);
    fleet.run(60);
    fleet.silent.insert("m10".into());
    fleet.run(32);
    fleet.settle(60);
    assert!(!uses(&fleet, "m10") && uses(&fleet, "m11"));
}

#[test]
fn a_repair_does_not_wait_for_a_joiner_that_is_off_for_maintenance() {
    let mut fleet = in_three_zones();
    fleet.silent.insert("m10".into());
    let joiner =
        |fleet: &Fleet| fleet.topology().ranges.values().find_map(|it| Some(it.joining.first()?.node));
    while joiner(&fleet).is_none() {
        fleet.run(1);
    }
    let machine = fleet.topology().nodes[&joiner(&fleet).unwrap()].machine.clone();
    fleet.edit(|topology| _ = topology.maintenance.insert(machine.clone(), Epoch(u64::MAX)));
    fleet.silent.insert(machine);
    fleet.run(200);
    assert!(!uses(&fleet, "m10"));
}

#[test]
fn a_slow_disk_loses_its_logs_to_its_own_zone_unless_all_are_slow() {
    let mut fleet = in_three_zones();
    fleet.slow_disks.extend((12..15).map(|machine| format!("m{machine}")));
    fleet.run(60);
    assert_eq!(machines(fleet.topology(), &fleet.topology().sequencer), ["m12", "m13", "m14"]);
    fleet.slow_disks = ["m13".into()].into();
    fleet.run(35);
    assert!(!uses(&fleet, "m13") && is_spread_over_zones(fleet.topology()));
}
