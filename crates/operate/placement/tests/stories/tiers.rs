//! Small tables on a few hot machines, and large ones on many cold ones.

use crate::fleet::{Fleet, Table, spec};
use crate::{GB, is_spread_over_zones};
use protocol::{Key, KeyRange, NodeSpec, RangeId, Role, TableId, Tier};

const WALLETS: u32 = 0;
const SEATS: u32 = 2;
const ORDERS: u32 = 3;

fn id(number: u32) -> TableId {
    TableId(TableId::FIRST_FOR_USERS.0 + 10 + 3 * number)
}

/// Each table has its gigabytes and its weight among the reads.
fn fill(fleet: &mut Fleet, tables: &[(f64, f64)]) {
    let table = |(number, &(gb, weight))| (id(number), Table { bytes: gb * GB, weight });
    fleet.tables = (0..).zip(tables).map(table).collect();
}

/// Wallets, inventory, seats, orders and their index, with this share of the history.
fn shop(history: f64) -> [(f64, f64); 5] {
    [(0.4, 5.0), (0.0001, 2.0), (4.5, 5.0), (650.0 * history, 1.0), (77.0 * history, 1.0)]
}

/// A letter for each table: whether all of it is on hot machines, all on cold ones, or some on each.
fn tiers(fleet: &Fleet) -> String {
    let (topology, mut seen) = (fleet.topology(), std::collections::BTreeSet::new());
    for (keys, range) in topology.ranges.pieces() {
        for (table, _) in fleet.table_sizes(keys) {
            seen.extend(range.replicas.iter().map(|node| (table, topology.is_cold(*node))));
        }
    }
    let letter = |table: &TableId| match [false, true].map(|is_cold| seen.contains(&(*table, is_cold))) {
        [true, false] => 'h',
        [false, true] => 'c',
        _ => '?',
    };
    fleet.tables.keys().map(letter).collect()
}

fn small_fleet(tables: &[(f64, f64)]) -> Fleet {
    let mut fleet = Fleet::tiered(3, 2, 12);
    fleet.disk_bytes = Some(25.0 * GB);
    fill(&mut fleet, tables);
    fleet
}

#[test]
fn the_small_tables_are_hot_when_a_restore_ends_and_a_sale_moves_nothing() {
    let mut fleet = Fleet::tiered(18, 9, 129);
    fleet.disk_bytes = Some(23.0 * GB);
    fleet.run(12);
    for second in 1..=60 {
        fill(&mut fleet, &shop(f64::from(second) / 60.0));
        fleet.run(1);
    }
    assert_eq!((&*tiers(&fleet), fleet.topology().misplaced_ranges()), ("hhhcc", 0));
    fleet.run(70);
    let (copied, ranges) = (fleet.copied_bytes, fleet.topology().ranges.pieces().len());
    let fullest = fleet.machine_bytes().into_values().fold(0.0, f64::max);
    println!("{:.1} GB copied, {ranges} ranges, at most {:.1} GB on a machine", copied / GB, fullest / GB);
    assert!(copied < 3.01 * 4.9 * GB && ranges < 2000 && fleet.copysets() == 6 + 43);
    fleet.reads_per_second = 2e6;
    fleet.run(20);
    assert_eq!((&*tiers(&fleet), fleet.copied_bytes), ("hhhcc", copied));
}

#[test]
fn tables_that_a_load_has_announced_as_small_are_never_copied() {
    let mut fleet = Fleet::tiered(6, 5, 42);
    fleet.disk_bytes = Some(23.0 * GB);
    fleet.run(3);
    let sizes = Vec::from_iter((0..).zip(shop(0.3)).map(|(number, (gb, _))| (id(number), (gb * GB) as u64)));
    let edge = placement::first_cold_table(fleet.topology(), &sizes).unwrap();
    fleet.edit(|topology| topology.tier_edges.0 = vec![edge]);
    for second in 1..=60 {
        let mut tables = shop(0.3 * f64::from(second) / 60.0);
        tables[..3].iter_mut().filter(|_| second < 20).for_each(|table| table.0 = 0.0);
        fill(&mut fleet, &tables);
        fleet.run(1);
    }
    assert_eq!((&*tiers(&fleet), fleet.copied_bytes), ("hhhcc", 0.0), "{:?}", fleet.steps());
}

/// A trio that is overloaded for a few seconds sheds ranges. Those used to move back a minute later, amid the sale.
#[test]
fn what_a_burst_has_moved_stays_while_a_sale_goes_on() {
    let mut fleet = Fleet::tiered(18, 5, 18);
    fill(&mut fleet, &shop(0.1)[..4]);
    fleet.run(100);
    fleet.edit(|topology| {
        let mut pieces = Vec::from(topology.ranges.clone());
        let (place, elsewhere) = (2 * 100, pieces[0].1.replicas.clone());
        let (keys, mut sliver) = pieces[place].clone();
        let at = Key::new(100, id(SEATS), &[200]);
        (pieces[place].0.end, sliver.id, sliver.replicas) = (at.clone(), RangeId(1 << 20), elsewhere);
        pieces.insert(place + 1, (KeyRange { start: at, end: keys.end }, sliver));
        topology.ranges = pieces.try_into().unwrap();
    });
    let copied = fleet.copied_bytes;
    fleet.reads_per_second = 700e3;
    fleet.run(100);
    assert_eq!(fleet.copied_bytes, copied, "{:?}", fleet.steps());
    fleet.reads_per_second = 0.0;
    fleet.run(30);
    assert_eq!(fleet.copied_bytes, copied, "the sale may only have paused");
    fleet.run(60);
    assert!(fleet.copied_bytes > copied, "it moves back once the sale has ended");
}

/// An index of that size once filled hot disks of 25 GB.
#[test]
fn a_busy_table_stays_cold_if_its_copy_could_fill_the_hot_disks() {
    let mut fleet = Fleet::tiered(3, 8, 9);
    fleet.disk_bytes = Some(24.0 * GB);
    fill(&mut fleet, &[(0.03, 5.0), (0.001, 2.0), (1.0, 5.0), (45.0, 1.0), (5.4, 1.0)]);
    fleet.reads_per_second = 150e3;
    fleet.run(200);
    assert_eq!(tiers(&fleet), "hhhcc");
}

#[test]
fn the_stores_of_a_machine_are_given_no_more_than_their_one_disk_takes() {
    let mut fleet = Fleet::tiered(3, 1, 6);
    fill(&mut fleet, &[(0.01, 1.0), (30.0, 1.0)]);
    fleet.disk_bytes = Some(20.0 * GB);
    fleet.run(40);
    let store = NodeSpec { tier: Tier::Cold, ..spec(Role::Storage, 9, 3) };
    fleet.edit(|topology| {
        (0..20).for_each(|_| _ = topology.add_node(store.clone()));
        let leavers = topology.nodes.values_mut().filter(|it| ["m3", "m6"].contains(&&*it.machine));
        leavers.filter(|it| it.role == Role::Storage).for_each(|it| it.draining = true);
    });
    fleet.run(100);
    let machines = fleet.machine_bytes();
    assert!(machines.values().all(|bytes| *bytes <= 20.0 * GB), "{machines:?}");
}

#[test]
fn a_pause_in_a_load_does_not_make_its_table_hot() {
    let mut fleet = small_fleet(&[(0.1, 1.0), (30.0, 1.0), (0.0, 0.0)]);
    fleet.run(30);
    for tenths in 1..=10 {
        fleet.tables.get_mut(&id(2)).unwrap().bytes = 0.1 * f64::from(tenths) * GB;
        fleet.run(1);
    }
    fleet.run(20);
    assert_eq!(tiers(&fleet), "hcc");
    fleet.run(70);
    assert_eq!(tiers(&fleet), "hch", "the load has ended");
}

#[test]
fn a_table_that_outgrows_the_hot_machines_leaves_and_a_busy_one_earns_its_place() {
    let mut fleet = small_fleet(&[(0.1, 1.0), (30.0, 1.0), (0.2, 1.0), (0.1, 1.0)]);
    fleet.run(60);
    assert_eq!(tiers(&fleet), "hchh");
    fleet.tables.get_mut(&id(ORDERS)).unwrap().bytes = 15.0 * GB;
    fleet.tables.get_mut(&id(WALLETS)).unwrap().bytes = 0.2 * GB;
    fleet.settle(200);
    assert_eq!(tiers(&fleet), "hchc");

    fleet.tables.insert(id(4), Table { bytes: 3.0 * GB, weight: 10.0 });
    fleet.run(30);
    fleet.reads_per_second = 10_000.0;
    fleet.run(30);
    assert_eq!(tiers(&fleet), "hchcc", "a burst moves nothing large");
    fleet.run(220);
    assert_eq!(tiers(&fleet), "hchch");
    fleet.reads_per_second = 0.0;
    fleet.fail_over();
    fleet.run(30);
    assert_eq!(tiers(&fleet), "hchch", "it stays through a quiet night");
    assert!(is_spread_over_zones(fleet.topology()));
}

#[test]
fn the_edges_stand_while_gateways_probe_and_a_busy_table_fills_the_hot_machines() {
    let mut fleet = small_fleet(&[(0.5, 0.0), (30.0, 1.0), (0.1, 10.0)]);
    fleet.reads_per_second = 10_000.0;
    fleet.run(40);
    let edges = fleet.topology().tier_edges.clone();
    fleet.run(10);
    assert_eq!((&*tiers(&fleet), &fleet.topology().tier_edges), ("hch", &edges));
    fleet.tables.get_mut(&id(2)).unwrap().bytes = 9.8 * GB;
    fleet.run(20);
    assert!(tiers(&fleet).starts_with('h'));
}

#[test]
fn a_lost_machine_is_rebuilt_in_its_own_tier_if_that_has_another() {
    let mut fleet = Fleet::tiered(6, 2, 12);
    fill(&mut fleet, &shop(0.05));
    fleet.tables.get_mut(&id(SEATS)).unwrap().bytes = GB;
    fleet.run(60);
    fleet.silent.extend(["m4", "m10"].map(String::from));
    fleet.run(31);
    fleet.settle(200);
    assert_eq!((&*tiers(&fleet), fleet.topology().misplaced_ranges()), ("hhhcc", 0));

    let mut fleet = small_fleet(&[(0.1, 1.0), (30.0, 1.0)]);
    fleet.run(40);
    fleet.silent.insert("m1".into());
    fleet.run(31);
    fleet.settle(200);
    assert_eq!(tiers(&fleet), "?c");
    fleet.silent.clear();
    fleet.run(60);
    assert_eq!(tiers(&fleet), "hc");
}

#[test]
fn cold_machines_that_join_take_only_the_large_tables_and_give_them_back_when_they_leave() {
    let mut fleet = Fleet::mirrored(3, 2, 3);
    fill(&mut fleet, &shop(0.01));
    fleet.tables.get_mut(&id(SEATS)).unwrap().bytes = 0.2 * GB;
    fleet.tables.get_mut(&id(4)).unwrap().bytes = 3.0 * GB;
    fleet.run(5);
    let store = |machine| NodeSpec { tier: Tier::Cold, ..spec(Role::Storage, machine, 3) };
    fleet.edit(|topology| (3..15).for_each(|machine| _ = topology.add_node(store(machine))));
    fleet.run(150);
    assert_eq!((&*tiers(&fleet), fleet.topology().misplaced_ranges()), ("hhhcc", 0));
    let machines = fleet.machine_bytes();
    assert!((3..15).all(|it| (1.5 * GB..3.2 * GB).contains(&machines[&format!("m{it}")])), "{machines:?}");
    fleet.edit(|topology| topology.nodes.values_mut().for_each(|it| it.draining = it.tier == Tier::Cold));
    fleet.settle(300);
    assert_eq!((&*tiers(&fleet), fleet.topology().tier_edges.0.len()), ("hhhhh", 0));
}

#[test]
fn of_many_small_tables_between_large_ones_the_busy_ones_become_hot_within_seconds() {
    let mut fleet = small_fleet(&[(0.001, 0.0), (3.0, 0.0)].repeat(12));
    fleet.tables.get_mut(&id(22)).unwrap().weight = 1.0;
    fleet.run(130);
    assert_eq!(tiers(&fleet), "hc".repeat(8) + &"cc".repeat(4));
    fleet.reads_per_second = 50_000.0;
    fleet.run(15);
    assert_eq!(&tiers(&fleet)[22..], "hc");
}
