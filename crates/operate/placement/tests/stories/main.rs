//! What placement promises, on a model of a fleet. Run with `--nocapture` for the figures.

mod fleet;
mod partitions;
mod tiers;
mod zones;

use fleet::{Fleet, spec};
use protocol::{Epoch, Join, JournalId, NodeId, NodeSpec, Role, Topology};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeSet;

const GB: f64 = 1e9;

fn selling(machines: usize, zones: usize, data_bytes: f64) -> Fleet {
    let mut fleet = Fleet::new(machines, (machines / 6).min(48), zones);
    (fleet.data_bytes, fleet.reads_per_second) = (data_bytes, 5000.0 * machines as f64);
    fleet
}

fn members(topology: &Topology) -> impl Iterator<Item = &Vec<NodeId>> {
    let ranges = topology.ranges.values().map(|range| &range.replicas);
    let journals = topology.journals.values().map(|journal| &journal.replicas);
    ranges.chain(journals).chain(topology.shards.values()).chain([&topology.sequencer])
}

fn uses(fleet: &Fleet, machine: &str) -> bool {
    members(fleet.topology()).flatten().any(|node| fleet.topology().nodes[node].machine == machine)
}

fn is_spread_over_zones(topology: &Topology) -> bool {
    let zones =
        |group: &[NodeId]| group.iter().map(|node| &topology.nodes[node].zone).collect::<BTreeSet<_>>().len();
    members(topology).all(|group| zones(group) == group.len().min(3))
}

fn is_even(fleet: &Fleet) -> bool {
    let (least, most) = fleet.fullness();
    0.7 < least && most < 1.3
}

fn drain(topology: &mut Topology, which: impl Fn(NodeId, &str) -> bool) {
    topology.nodes.iter_mut().for_each(|(id, node)| node.draining |= which(*id, &node.machine));
}

#[test]
fn a_healthy_even_cluster_is_left_alone() {
    for (machines, reads_each) in [(6, 0.0), (6, 5000.0), (48, 30.0), (48, 5000.0), (300, 5000.0)] {
        let mut fleet = selling(machines, 3, 0.5 * GB);
        fleet.reads_per_second = reads_each * machines as f64;
        fleet.run(100);
        assert_eq!(fleet.topology().version, 0, "{machines} machines: {:?}", fleet.steps());
    }
}

#[test]
fn balancing_comes_to_an_end_although_some_buckets_are_far_fuller_than_the_rest() {
    for seed in 0..40 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut fleet = Fleet::new(random.random_range(4..=7), 1, 1);
        (fleet.config.least_node_bytes, fleet.config.rounds_until_cool) =
            (random.random_range(1..400) << 20, 5);
        fleet.lumps = (0..random.random_range(1..=6))
            .map(|_| (random.random(), random.random_range(0.0..0.15 * GB)))
            .collect();
        fleet.fail_over();
        fleet.run(400);
        let version = fleet.topology().version;
        fleet.run(50);
        assert_eq!(fleet.topology().version, version, "seed {seed}: {:?}", fleet.steps());
    }
}

#[test]
fn an_even_load_moves_nothing_although_storage_is_slow_to_report_the_ranges_that_were_cut() {
    let mut fleet = Fleet::new(27, 4, 1);
    fleet.lagging = (0..12).map(|machine| format!("m{machine}")).collect();
    for _ in 0..400 {
        fleet.data_bytes += 0.1 * GB;
        fleet.run(1);
    }
    fleet.run(100);
    assert!(fleet.topology().ranges.pieces().len() > 80, "{:?}", fleet.steps());
    assert_eq!(fleet.copied_bytes, 0.0, "{:?}", fleet.steps());
}

/// Loads 120 GB into nine trios of machines, and calls `disturb` before every fifth second. Returns the bytes copied.
fn copied_during_a_load(mut disturb: impl FnMut(&mut Fleet, &mut SmallRng)) -> f64 {
    let (mut fleet, mut random) = (Fleet::new(27, 4, 1), SmallRng::seed_from_u64(0));
    fleet.reads_per_second = 20_000.0;
    for _ in 0..240 {
        disturb(&mut fleet, &mut random);
        fleet.data_bytes += 0.5 * GB;
        fleet.run(5);
    }
    (fleet.stalled, fleet.bloat) = Default::default();
    fleet.settle(120);
    println!("{:.1} GB copied: {:?}", fleet.copied_bytes / GB, fleet.steps());
    fleet.copied_bytes
}

fn machines_of_trio(trio: usize) -> [String; 3] {
    [0, 1, 2].map(|member| format!("m{}", 3 * trio + member))
}

#[test]
fn a_load_moves_little_although_stalls_make_the_other_nodes_look_hot() {
    let copied_bytes = copied_during_a_load(|fleet, random| {
        fleet.stalled = (0..9).filter(|_| random.random_bool(0.3)).flat_map(machines_of_trio).collect();
    });
    assert!(copied_bytes < 1.0 * GB);
}

#[test]
fn a_load_moves_little_although_compaction_falls_behind_here_and_there() {
    let copied_bytes = copied_during_a_load(|fleet, random| {
        let trio = machines_of_trio(random.random_range(0..9));
        fleet.bloat.retain(|_, _| random.random_bool(0.8));
        fleet.bloat.extend(trio.map(|machine| (machine, 1.45)));
    });
    assert!(copied_bytes < 1.0 * GB);
}

#[test]
fn a_trio_that_is_behind_with_a_load_is_given_no_ranges() {
    let mut fleet = Fleet::new(27, 4, 1);
    fleet.bloat.extend(machines_of_trio(4).map(|machine| (machine, 0.3)));
    for _ in 0..100 {
        fleet.data_bytes += 0.7 * GB;
        fleet.run(1);
    }
    assert_eq!(fleet.copied_bytes, 0.0, "{:?}", fleet.steps());
}

#[test]
fn a_sale_on_a_large_history_moves_only_its_hot_keys() {
    let mut fleet = Fleet::new(27, 4, 1);
    for _ in 0..20 {
        fleet.data_bytes += 2.0 * GB;
        fleet.run(3);
    }
    (fleet.reads_per_second, fleet.hot_share) = (80_000.0, 0.25);
    fleet.run(30);
    println!("{:.1} GB copied, busiest {:.2}: {:?}", fleet.copied_bytes / GB, fleet.busiest(), fleet.steps());
    assert!(fleet.busiest() < 2.0 && fleet.copied_bytes < 1.0 * GB);
}

#[test]
fn congested_stores_are_given_repairs_and_no_other_copies() {
    let mut fleet = selling(12, 0, GB);
    (fleet.reads_per_second, fleet.hot_share, fleet.is_congested) = (60_000.0, 0.25, true);
    fleet.run(20);
    assert_eq!(fleet.copied_bytes, 0.0, "{:?}", fleet.steps());
    fleet.silent.insert("m4".into());
    fleet.run(60);
    let steps = fleet.steps();
    assert!(
        fleet.copied_bytes > 0.0 && steps.iter().all(|(step, _)| !step.contains("moves_for")),
        "{steps:?}"
    );
    fleet.is_congested = false;
    fleet.run(20);
    assert!(fleet.steps().iter().any(|(step, _)| step.contains("moves_for_load")), "{:?}", fleet.steps());
}

#[test]
fn a_sale_moves_nothing_because_many_stores_answer_late() {
    let mut fleet = selling(48, 3, 2.0 * GB);
    fleet.run(5);
    fleet.stalled = (0..7).flat_map(machines_of_trio).collect();
    fleet.run(40);
    assert_eq!(fleet.topology().version, 0, "{:?}", fleet.steps());
}

#[test]
fn a_pause_moves_nothing_however_often_it_comes() {
    let mut fleet = selling(12, 0, GB);
    for _ in 0..5 {
        fleet.silent.insert("m4".into());
        fleet.run(25);
        fleet.silent.clear();
        fleet.run(15);
    }
    assert_eq!(fleet.topology().version, 0, "{:?}", fleet.steps());
}

#[test]
fn a_machine_under_maintenance_is_not_replaced_until_its_time_is_up() {
    let mut fleet = selling(12, 0, GB);
    fleet.edit(|topology| _ = topology.maintenance.insert("m4".into(), Epoch(300_000)));
    fleet.silent.insert("m4".into());
    fleet.run(290);
    assert_eq!(fleet.steps(), []);
    fleet.run(50);
    fleet.settle(60);
    assert!(!uses(&fleet, "m4") && fleet.topology().maintenance.is_empty());
}

#[test]
fn a_full_disk_is_given_no_ranges() {
    let mut fleet = selling(6, 0, 3.0 * GB);
    fleet.full.insert("m6".into());
    fleet.edit(|topology| (6..8).for_each(|machine| _ = topology.add_node(spec(Role::Storage, machine, 0))));
    fleet.silent.insert("m4".into());
    fleet.run(120);
    let topology = fleet.topology();
    let replicas = topology.ranges.values().flat_map(|range| range.all_replicas());
    let machines: BTreeSet<_> = replicas.map(|node| &topology.nodes[&node].machine[..]).collect();
    assert_eq!(Vec::from_iter(machines), ["m0", "m1", "m2", "m3", "m5", "m7"]);
}

#[test]
fn rows_are_refused_while_most_replicas_have_full_disks() {
    let mut fleet = selling(3, 0, GB);
    for (full, named) in [(&["m0"][..], 0), (&["m0", "m2"], 2), (&["m2"], 0)] {
        fleet.full = full.iter().map(|machine| machine.to_string()).collect();
        fleet.run(5);
        assert_eq!(fleet.topology().machines_too_full_for(&[7]).map_or(0, |it| it.len()), named, "{full:?}");
    }
}

#[test]
fn a_node_that_seems_dead_stays_until_every_slot_has_passed_its_row_log() {
    let mut fleet = selling(6, 0, GB);
    let leaver = fleet.topology().nodes_in(Role::Storage).last().unwrap();
    let id = protocol::AttemptId { gateway: leaver, number: 1 };
    let slot = |after| protocol::Slot { id, after, scope: None, state: Default::default() };
    fleet.edit(|topology| _ = topology.slots.insert("feed".into(), slot(Epoch(0))));
    fleet.silent.insert(fleet.topology().nodes[&leaver].machine.clone());
    fleet.edit(|topology| topology.drain(leaver));
    fleet.run(120);
    assert!(!members(fleet.topology()).flatten().any(|node| *node == leaver));
    fleet.fail_over();
    fleet.run(60);
    assert!(fleet.topology().nodes.contains_key(&leaver), "it may only be cut off");
    let present = fleet.epoch();
    fleet.edit(|topology| _ = topology.slots.insert("feed".into(), slot(present)));
    fleet.run(3);
    assert!(!fleet.topology().nodes.contains_key(&leaver));
}

#[test]
fn a_replica_stays_until_its_heir_has_the_row_log() {
    let mut fleet = selling(6, 0, GB);
    let leaver = fleet.topology().nodes_in(Role::Storage).last().unwrap();
    fleet.unlogged = fleet.topology().nodes_in(Role::Storage).filter(|node| *node != leaver).collect();
    let ranges_on =
        |fleet: &Fleet| fleet.topology().ranges.values().filter(|it| it.replicas.contains(&leaver)).count();
    let before = ranges_on(&fleet);
    fleet.edit(|topology| topology.drain(leaver));
    fleet.run(60);
    assert!(before > 0 && ranges_on(&fleet) >= before);
    fleet.unlogged.clear();
    fleet.run(120);
    assert!(!fleet.topology().nodes.contains_key(&leaver));
}

#[test]
fn silent_replicas_stay_in_their_range_while_no_other_has_the_row_log() {
    let mut fleet = selling(9, 0, GB);
    let (keys, range) = fleet.topology().ranges.pieces().last().unwrap().clone();
    let (old, (id, state)) = (range.replicas, Default::default());
    let slot = protocol::Slot { id, after: fleet.epoch(), scope: None, state };
    fleet.edit(|topology| _ = topology.slots.insert("feed".into(), slot.clone()));
    fleet.unlogged = fleet.topology().nodes_in(Role::Storage).filter(|node| !old.contains(node)).collect();
    fleet.edit(|topology| old.iter().for_each(|node| topology.drain(*node)));
    fleet.run(60);
    let replicas = |fleet: &Fleet| fleet.topology().ranges.get(&keys.start).1.replicas.clone();
    fleet.silent = old.iter().map(|node| fleet.topology().nodes[node].machine.clone()).collect();
    fleet.run(20);
    assert_eq!(replicas(&fleet), old, "they may be back soon");
    fleet.run(120);
    let (kept, new): (Vec<_>, Vec<_>) = replicas(&fleet).into_iter().partition(|node| old.contains(node));
    assert_eq!(
        (kept, new.len()),
        (old.clone(), 1),
        "one serves the rows, and two would let the journals go on"
    );
    let range = fleet.topology().ranges.get(&keys.start);
    let has_rows = |join: &&protocol::Join| !fleet.copying.contains_key(&(join.node, range.0.start.clone()));
    assert_eq!(range.1.joining.iter().filter(has_rows).count(), 2, "the rows have three copies all the same");
    let machine = fleet.topology().nodes[&new[0]].machine.clone();
    for seconds in [3, 60] {
        fleet.silent.insert(machine.clone());
        fleet.run(seconds);
        fleet.silent.remove(&machine);
        fleet.run(30);
        assert_eq!(replicas(&fleet), [&old[..], &new].concat(), "after a silence of {seconds} s");
    }
    for is_slot_dropped in [false, true] {
        fleet.edit(|topology| topology.slots.retain(|_, _| !is_slot_dropped));
        fleet.run(30);
        assert_eq!(replicas(&fleet).iter().any(|node| old.contains(node)), !is_slot_dropped);
        assert_eq!(replicas(&fleet).len(), if is_slot_dropped { 3 } else { 4 });
    }
}

#[test]
fn a_slot_that_has_outrun_the_row_log_keeps_no_dead_node() {
    let mut fleet = selling(6, 0, GB);
    let leaver = fleet.topology().nodes_in(Role::Storage).last().unwrap();
    let slot = protocol::Slot {
        id: Default::default(),
        after: fleet.epoch(),
        scope: None,
        state: Default::default(),
    };
    fleet.edit(|topology| _ = topology.slots.insert("feed".into(), slot.clone()));
    fleet.silent.insert(fleet.topology().nodes[&leaver].machine.clone());
    fleet.edit(|topology| topology.drain(leaver));
    fleet.row_log_overrun = slot.after;
    fleet.run(90);
    assert!(fleet.topology().nodes.contains_key(&leaver), "the slot is still within the bounds");
    fleet.row_log_overrun = slot.after.next();
    fleet.run(3);
    assert!(!fleet.topology().nodes.contains_key(&leaver));
}

#[test]
fn a_slot_keeps_a_drained_node_only_until_every_replica_has_the_row_log() {
    let mut fleet = selling(6, 0, GB);
    let storage: Vec<_> = fleet.topology().nodes_in(Role::Storage).collect();
    let leaver = storage[storage.len() - 1];
    let (id, state) = Default::default();
    let slot = protocol::Slot { id, after: fleet.epoch(), scope: None, state };
    fleet.edit(|topology| _ = topology.slots.insert("feed".into(), slot.clone()));
    fleet.unlogged = storage.clone();
    fleet.edit(|topology| topology.drain(leaver));
    fleet.run(120);
    assert!(!members(fleet.topology()).flatten().any(|node| *node == leaver));
    assert!(fleet.topology().nodes.contains_key(&leaver), "it may have the only copy");
    fleet.unlogged = vec![storage[0]];
    fleet.run(3);
    assert!(fleet.topology().nodes.contains_key(&leaver), "one copy is missing");
    fleet.unlogged.clear();
    fleet.run(30);
    assert!(!fleet.topology().nodes.contains_key(&leaver));
}

#[test]
fn a_drained_node_stays_while_a_long_reader_may_need_its_past() {
    let mut fleet = selling(6, 0, GB);
    let leaver = fleet.topology().nodes_in(Role::Storage).last().unwrap();
    fleet.holds_history = true;
    fleet.edit(|topology| topology.drain(leaver));
    fleet.run(60);
    assert!(!members(fleet.topology()).flatten().any(|node| *node == leaver));
    assert!(fleet.topology().nodes.contains_key(&leaver));
    fleet.silent.insert(fleet.topology().nodes[&leaver].machine.clone());
    fleet.run(3);
    assert!(fleet.topology().nodes.contains_key(&leaver), "it has only missed a few rounds");
    fleet.silent.clear();
    fleet.holds_history = false;
    fleet.run(3);
    assert!(!fleet.topology().nodes.contains_key(&leaver));
}

#[test]
fn placement_that_is_cut_off_from_most_machines_condemns_none() {
    let mut fleet = selling(12, 0, GB);
    fleet.silent.extend((1..12).map(|machine| format!("m{machine}")));
    fleet.run(100);
    assert_eq!(fleet.topology().version, 0);
}

#[test]
fn any_number_of_machines_that_hold_nothing_may_be_off() {
    let mut fleet = Fleet::new(3, 1, 0);
    fleet.edit(|topology| {
        (3..9).for_each(|machine| _ = topology.add_node(spec(Role::Gateway, machine, 0)));
        topology
            .nodes_in(Role::Gateway)
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|node| topology.drain(node));
        topology.add_node(spec(Role::Gateway, 0, 0));
    });
    fleet.silent.extend((3..9).map(|machine| format!("m{machine}")));
    fleet.run(10);
    assert_eq!(fleet.topology().nodes_in(Role::Gateway).count(), 1);
}

#[test]
fn the_last_gateway_stays_until_another_serves() {
    let mut fleet = Fleet::new(3, 1, 0);
    fleet.edit(|topology| {
        let [old, _] = [0, 3].map(|machine| topology.add_node(spec(Role::Gateway, machine, 0)));
        topology.drain(old);
    });
    fleet.silent.insert("m3".into());
    fleet.run(60);
    assert_eq!(fleet.topology().nodes_in(Role::Gateway).count(), 2);
    fleet.silent.clear();
    fleet.run(3);
    assert_eq!(fleet.topology().nodes_in(Role::Gateway).count(), 1);
}

#[test]
fn a_replica_that_answers_is_replaced_if_its_disk_hangs_or_it_keeps_crashing() {
    for role in [Role::Journal, Role::Storage, Role::Router] {
        let mut fleet = selling(6, 0, GB);
        let victim = fleet.topology().nodes_in(role).next().unwrap();
        fleet.ailing.push(victim);
        fleet.run(90);
        assert!(!members(fleet.topology()).flatten().any(|node| *node == victim), "{role}");
    }
}

#[test]
fn a_dead_machine_is_replaced_and_then_another() {
    let mut fleet = selling(9, 3, 3.0 * GB);
    for machine in ["m1", "m2"] {
        fleet.silent.insert(machine.into());
        fleet.run(32);
        fleet.fail_over();
        fleet.run(32);
        fleet.settle(60);
        assert!(!uses(&fleet, machine) && is_spread_over_zones(fleet.topology()));
    }
    let checkers: Vec<_> = fleet.topology().nodes_in(Role::Checker).collect();
    assert!(checkers.len() == 1 && fleet.topology().nodes[&checkers[0]].machine != "m2");
}

#[test]
fn storage_is_started_on_another_machine_if_no_other_has_any() {
    let mut fleet = Fleet::new(3, 1, 0);
    fleet.edit(|topology| _ = topology.add_node(spec(Role::Gateway, 3, 0)));
    fleet.silent.insert("m2".into());
    fleet.run(30);
    fleet.settle(20);
    assert!(!uses(&fleet, "m2") && placement::is_settled(fleet.topology(), |_| true));
    let addresses: BTreeSet<_> =
        fleet.topology().nodes.values().filter(|it| it.machine == "m3").map(|it| &it.address).collect();
    assert_eq!(addresses.len(), fleet.topology().nodes.values().filter(|it| it.machine == "m3").count());
}

#[test]
fn a_machine_that_has_lost_all_its_nodes_is_remembered_until_its_key_is_refused() {
    let mut fleet = Fleet::new(3, 1, 0);
    fleet.edit(|topology| {
        topology.cluster_version = protocol::ClusterVersion::V10;
        topology.add_node(spec(Role::Gateway, 3, 0));
    });
    fleet.silent.insert("m2".into());
    fleet.run(30);
    fleet.settle(20);
    assert!(fleet.topology().nodes.values().all(|it| it.machine != "m2"));
    assert_eq!(fleet.topology().removals.get("m2"), Some(&protocol::Removal::Begun));
}

#[test]
fn a_lost_zone_is_covered_for_and_used_again_when_it_returns() {
    let mut fleet = Fleet::new(12, 1, 3);
    let before = fleet.topology().clone();
    fleet.silent.extend(["m2", "m5", "m8", "m11"].map(String::from));
    fleet.run(60);
    let topology = fleet.topology();
    let logs = topology.journals.values().map(|it| &it.replicas).chain([&topology.sequencer]);
    for node in logs.chain(topology.shards.values()).flatten() {
        assert!(
            !fleet.silent.contains(&topology.nodes[node].machine),
            "only ranges wait, but {node} does too"
        );
    }
    fleet.run(1740);
    assert!(fleet.topology().ranges == before.ranges, "its ranges wait for half an hour");
    fleet.run(30);
    fleet.settle(30);
    assert!(!uses(&fleet, "m5"));
    fleet.silent.clear();
    fleet.run(20);
    fleet.settle(30);
    let zones = |nodes: &[NodeId]| {
        nodes.iter().map(|it| &fleet.topology().nodes[it].zone).collect::<BTreeSet<_>>().len()
    };
    assert!(fleet.topology().ranges.values().all(|range| zones(&range.replicas) == 3) && is_even(&fleet));
}

#[test]
fn the_cluster_grows_fourfold_and_shrinks_back() {
    for data_bytes in [0.0, 0.3 * GB, 5.0 * GB] {
        let mut fleet = selling(6, 3, data_bytes);
        fleet.settle(10);
        let (last_old, _) = fleet.topology().highest_ids();
        fleet.edit(|topology| {
            (6..24).for_each(|machine| _ = topology.add_node(spec(Role::Storage, machine, 3)));
            let replicas = (6..9).map(|machine| topology.add_node(spec(Role::Journal, machine, 3))).collect();
            topology.found_journal(replicas);
            for (role, machine) in
                [(Role::Router, 9), (Role::Router, 10), (Role::Checker, 11), (Role::Checker, 12)]
            {
                topology.add_node(spec(role, machine, 3));
            }
        });
        let seconds = fleet.settle(60);
        println!(
            "{data_bytes} bytes: grown in {seconds} s, {:.2?} full, {:?}",
            fleet.fullness(),
            fleet.steps()
        );
        assert!(
            placement::is_settled(fleet.topology(), |_| true)
                && is_even(&fleet)
                && is_spread_over_zones(fleet.topology())
        );
        assert!(fleet.copied_bytes <= 3.0 * data_bytes, "three quarters of three copies have to move");
        assert_eq!(
            (fleet.topology().shards.pieces().len(), fleet.topology().checkers.pieces().len()),
            (2, 2)
        );

        fleet.edit(|topology| drain(topology, |node, _| node > last_old));
        let seconds = fleet.settle(90);
        fleet.run(100);
        println!(
            "shrunk in {seconds} s, {} ranges, {:?}",
            fleet.topology().ranges.pieces().len(),
            fleet.steps()
        );
        assert!(placement::is_settled(fleet.topology(), |_| true) && is_even(&fleet));
        assert_eq!(fleet.topology().nodes.keys().last(), Some(&last_old));
    }
}

#[test]
fn a_death_is_made_good_when_moves_have_taken_every_other_machine() {
    let mut fleet = Fleet::new(5, 1, 0);
    fleet.silent.insert("m2".into());
    fleet.edit(|topology| {
        let storage: Vec<_> = topology.nodes_in(Role::Storage).collect();
        let moves =
            [(3, 0), (4, 1)].map(|(to, from)| Join { node: storage[to], replaces: Some(storage[from]) });
        topology.ranges.values_mut().for_each(|range| range.joining = moves.into());
    });
    fleet.run(30);
    fleet.settle(20);
    assert!(!uses(&fleet, "m2") && is_even(&fleet));
}

#[test]
fn a_death_is_made_good_when_a_drain_has_taken_the_last_other_machine() {
    let mut fleet = Fleet::new(4, 1, 0);
    fleet.silent.insert("m2".into());
    fleet.edit(|topology| {
        let storage: Vec<_> = topology.nodes_in(Role::Storage).collect();
        drain(topology, |node, _| node == storage[1]);
        let join = Join { node: storage[3], replaces: Some(storage[1]) };
        topology.ranges.values_mut().for_each(|range| range.joining = vec![join]);
    });
    fleet.run(30);
    fleet.settle(20);
    assert!(!uses(&fleet, "m2"));
}

/// It may have been given up for dead, and have come back.
#[test]
fn a_machine_that_is_being_left_is_used_if_a_dead_replica_has_nowhere_else_to_go() {
    let mut fleet = Fleet::new(3, 1, 0);
    fleet.silent.insert("m2".into());
    fleet.edit(|topology| _ = topology.add_node(NodeSpec { draining: true, ..spec(Role::Journal, 3, 0) }));
    fleet.run(30);
    fleet.settle(20);
    assert!(!uses(&fleet, "m2"));
}

#[test]
fn a_newcomer_that_dies_before_it_has_joined_its_group_is_replaced_in_turn() {
    let mut fleet = Fleet::new(6, 1, 0);
    let sequencer = fleet.topology().sequencer.clone();
    fleet.edit(|topology| drain(topology, |node, _| node == sequencer[2]));
    fleet.run(2);
    let machine = fleet.topology().nodes[&fleet.topology().sequencer[2]].machine.clone();
    fleet.unready = sequencer.clone();
    fleet.silent.insert(machine.clone());
    fleet.run(40);
    assert!(!uses(&fleet, &machine));
    assert!(fleet.topology().nodes.contains_key(&sequencer[2]), "it is still a voter");
}

/// Its leader may be a former member. The list could then move on until it named no voter at all.
#[test]
fn a_group_that_no_listed_member_leads_keeps_its_list() {
    let mut fleet = Fleet::new(9, 2, 0);
    let listed = |fleet: &Fleet| fleet.topology().journals[&JournalId(1)].replicas.clone();
    let before = listed(&fleet);
    (fleet.unready, fleet.followers) = (before.clone(), before.clone());
    fleet.silent.insert(fleet.topology().nodes[&before[2]].machine.clone());
    fleet.run(60);
    assert_eq!(listed(&fleet), before);
    fleet.followers.remove(0);
    fleet.run(5);
    assert!(!listed(&fleet).contains(&before[2]));
}

#[test]
fn a_drained_machine_gives_up_every_role() {
    let mut fleet = selling(6, 0, GB);
    fleet.edit(|topology| drain(topology, |_, machine| machine == "m1"));
    fleet.settle(60);
    assert!(fleet.topology().nodes.values().all(|node| node.machine != "m1") && is_even(&fleet));
}

#[test]
fn a_hot_event_is_spread_within_ten_seconds_and_gathered_again() {
    for (machines, reads_each) in [(48, 100.0), (48, 5000.0), (300, 5000.0)] {
        let mut fleet = selling(machines, 3, 0.05 * GB * machines as f64);
        fleet.reads_per_second = reads_each * machines as f64;
        fleet.run(5);
        let calm = fleet.topology().ranges.pieces().len();
        fleet.hot_share = 0.25;
        let busiest: Vec<_> = (0..15).map(|_| (fleet.run(1), fleet.busiest()).1).collect();
        println!("{machines} machines: {busiest:.1?}, {:?}", fleet.steps());
        assert!(busiest[0] > 4.0 && busiest[9..].iter().all(|busiest| *busiest < 2.0));
        fleet.run(100);
        let version = fleet.topology().version;
        fleet.run(100);
        assert!(fleet.topology().version <= version + 2, "a steady rush is churned: {:?}", fleet.steps());

        fleet.hot_share = 0.0;
        fleet.run(200);
        let ranges = &fleet.topology().ranges;
        println!("{calm} ranges before, {} after, {:?}", ranges.pieces().len(), fleet.steps());
        assert!(
            ranges.values().all(|range| range.replicas.len() == 3)
                && ranges.pieces().len() <= calm + calm / 4
        );
    }
}

#[test]
fn a_hot_event_is_spread_before_any_row_log_is_copied_and_no_copy_of_that_is_dropped() {
    let mut fleet = selling(48, 3, 2.4 * GB);
    fleet.run(5);
    let before = fleet.topology().ranges.clone();
    let hot = &before.get(&[fleet::HOT_BUCKET, 1]).1.replicas;
    fleet.unlogged = fleet.topology().nodes_in(Role::Storage).filter(|node| !hot.contains(node)).collect();
    fleet.hot_share = 0.25;
    let busiest: Vec<_> = (0..15).map(|_| (fleet.run(1), fleet.busiest()).1).collect();
    println!("{busiest:.1?}, {:?}", fleet.steps());
    assert!(busiest[9..].iter().all(|it| *it < 0.6 * busiest[0]));
    for (keys, range) in fleet.topology().ranges.pieces() {
        let had_log = &before.get(&keys.start).1.replicas == hot;
        assert!(!had_log || hot.iter().all(|node| range.replicas.contains(node)), "{keys:?}: {range:?}");
    }
    fleet.unlogged.clear();
    fleet.run(15);
    assert!(fleet.busiest() < 2.0, "{}", fleet.busiest());
    fleet.hot_share = 0.0;
    fleet.run(200);
    assert!(fleet.topology().ranges.values().all(|range| range.replicas.len() == 3));
}

/// With three machines a hot row cannot have a fourth replica, so its nodes shed all else.
#[test]
fn what_is_moved_away_in_a_burst_is_not_moved_back_in_the_lull() {
    let mut fleet = Fleet::new(3, 1, 0);
    fleet.edit(|topology| (3..90).for_each(|node| _ = topology.add_node(spec(Role::Storage, node % 3, 0))));
    (fleet.data_bytes, fleet.reads_per_second) = (GB, 450_000.0);
    let mut copied_in_bursts = |count| {
        let before = fleet.copied_bytes;
        for hot_share in [0.8, 0.0].repeat(count) {
            fleet.hot_share = hot_share;
            fleet.run(10);
        }
        fleet.copied_bytes - before
    };
    copied_in_bursts(10);
    let copied = copied_in_bursts(10);
    assert!(copied < 0.1 * GB, "{copied} bytes are copied for nothing");
}

#[test]
fn a_hot_event_is_spread_over_machines_that_go_on_mirroring_each_other() {
    for (machines, nodes_each, reads) in [(60, 5, 0.75e6), (75, 4, 1.5e6)] {
        let mut fleet = Fleet::mirrored(machines, nodes_each, 3);
        (fleet.data_bytes, fleet.reads_per_second) = (10.0 * GB, reads);
        fleet.run(5);
        assert_eq!(fleet.topology().version, 0, "{:?}", fleet.steps());
        let calm = fleet.busiest_machine();

        fleet.hot_share = 187e3 / reads;
        let busiest: Vec<_> = (0..10).map(|_| (fleet.run(1), fleet.busiest_machine()).1).collect();
        let spread_by = fleet.topology().version;
        println!("{machines} machines, {spread_by} changes: {calm} reads/s, then {busiest:?}");
        assert!(busiest[0] > 3.0 * calm && busiest[6..].iter().all(|busiest| *busiest < 1.2 * calm));
        fleet.run(80);
        assert!(fleet.topology().version <= spread_by + 2, "a steady rush is churned: {:?}", fleet.steps());
        assert_eq!(fleet.copysets(), machines / 3);
    }
}

#[test]
fn nodes_that_are_too_hot_to_answer_in_time_are_relieved_too() {
    let mut fleet = selling(48, 3, GB);
    fleet.run(5);
    (fleet.hot_share, fleet.overload) = (0.25, Some(10_000.0));
    fleet.run(10);
    assert!(fleet.busiest() < 2.0);
}

#[test]
fn a_thousand_machines_with_three_terabytes() {
    let mut fleet = Fleet::new(1000, 48, 3);
    fleet.data_bytes = 3000.0 * GB;
    let seconds = fleet.settle(600);
    let ranges = fleet.topology().ranges.pieces().len();
    println!("even in {seconds} s: {ranges} ranges, {:.2?} full, {:?}", fleet.fullness(), fleet.steps());
    assert!(ranges > 5000 && is_even(&fleet));

    fleet.silent.extend((0..20).map(|machine| format!("m{}", 4 + 48 * machine)));
    fleet.run(30);
    let seconds = fleet.settle(60);
    println!("twenty machines rebuilt in {seconds} s");
    assert!(
        fleet.silent.iter().all(|machine| !uses(&fleet, machine)) && is_spread_over_zones(fleet.topology())
    );

    (fleet.reads_per_second, fleet.hot_share) = (5e6, 0.25);
    let busiest: Vec<_> = (0..12).map(|_| (fleet.run(1), fleet.busiest()).1).collect();
    println!("{busiest:.1?}, {:?}", fleet.steps());
    assert!(busiest[11] < 2.0);
}
