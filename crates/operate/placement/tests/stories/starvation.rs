//! What leaves a starved machine, and when.

use crate::fleet::{Fleet, spec};
use protocol::{CheckerSeat, RangeMap, Role};

const CALM: u64 = 150;
const STARVED: u64 = 1200;

/// The sequencer is on machines 0 to 2, and leads on 0. Machines 3 to 8 have four checkers each.
fn seated(seats: [usize; 6]) -> Fleet {
    let mut fleet = Fleet::new(9, 1, 0);
    fleet.edit(|topology| {
        topology.nodes.retain(|_, node| node.role != Role::Checker);
        let mut owners = Vec::new();
        for (machine, seats) in (3..).zip(seats) {
            let checkers = [(); 4].map(|()| topology.add_node(spec(Role::Checker, machine, 0)));
            owners.extend(checkers[..seats].iter().map(|&node| Some(CheckerSeat { node, incarnation: 1 })));
        }
        topology.checkers = RangeMap::even(owners);
    });
    set(&mut fleet, 0..9, CALM);
    fleet
}

fn calm() -> Fleet {
    let mut fleet = seated([3, 3, 3, 3, 2, 2]);
    fleet.run(20);
    fleet
}

fn set(fleet: &mut Fleet, machines: impl IntoIterator<Item = usize>, micros: u64) {
    fleet.lateness.extend(machines.into_iter().map(|machine| (format!("m{machine}"), micros)));
}

fn seats(fleet: &Fleet) -> [usize; 6] {
    let topology = fleet.topology();
    let machines = || topology.checkers.values().flatten().map(|seat| &topology.nodes[&seat.node].machine);
    std::array::from_fn(|index| machines().filter(|it| **it == format!("m{}", index + 3)).count())
}

fn moves(fleet: &Fleet) -> u64 {
    fleet.steps().iter().filter(|(name, _)| name.ends_with("_moves_total")).map(|(_, count)| count).sum()
}

#[test]
fn all_seats_leave_in_one_move_and_some_return_after_a_calm_minute() {
    let mut fleet = calm();
    set(&mut fleet, [3], STARVED);
    fleet.run(6);
    assert_eq!((seats(&fleet), moves(&fleet)), ([0, 4, 3, 3, 3, 3], 1));
    set(&mut fleet, [3], CALM);
    fleet.run(55);
    assert_eq!(moves(&fleet), 1);
    fleet.run(200);
    assert_eq!((seats(&fleet), moves(&fleet)), ([3, 3, 3, 3, 2, 2], 2));
}

#[test]
fn when_standbys_run_short_the_worst_machine_is_relieved_first() {
    let mut fleet = calm();
    set(&mut fleet, [3, 4], STARVED);
    set(&mut fleet, [5], STARVED * 3 / 2);
    fleet.run(100);
    assert_eq!((seats(&fleet), moves(&fleet)), ([1, 3, 0, 4, 4, 4], 1));
}

#[test]
fn short_spells_move_nothing() {
    let mut fleet = calm();
    for micros in [STARVED, CALM].repeat(20) {
        set(&mut fleet, [0, 3], micros);
        fleet.run(4);
    }
    assert_eq!(moves(&fleet), 0);
}

#[test]
fn nothing_moves_among_machines_that_are_about_as_bad() {
    let mut fleet = calm();
    for (all, worst) in [(CALM / 3, CALM * 3), (400, 700), (STARVED, STARVED * 2), (9000, 9000)] {
        set(&mut fleet, 0..9, all);
        set(&mut fleet, [0, 3], worst);
        fleet.run(100);
    }
    assert_eq!(moves(&fleet), 0);
}

#[test]
fn a_standby_that_is_not_ready_or_says_nothing_of_its_machine_gets_no_seat() {
    let mut fleet = calm();
    let topology = fleet.topology().clone();
    fleet.unready =
        topology.nodes_in(Role::Checker).filter(|it| topology.nodes[it].machine == "m7").collect();
    fleet.lateness.remove("m8");
    set(&mut fleet, [3], STARVED);
    fleet.run(20);
    assert_eq!(seats(&fleet), [0, 4, 4, 4, 2, 2]);
}

#[test]
fn seats_that_starve_whatever_machine_has_them_do_not_go_to_and_fro() {
    let mut fleet = calm();
    for _ in 0..600 {
        for (machine, seats) in (3..).zip(seats(&fleet)) {
            set(&mut fleet, [machine], if seats > 2 { STARVED } else { CALM });
        }
        fleet.run(1);
    }
    assert!(moves(&fleet) <= 20, "{} moves in ten minutes", moves(&fleet));
}

#[test]
fn machines_that_started_late_get_their_share() {
    let mut fleet = seated([4, 4, 4, 4, 0, 0]);
    fleet.run(100);
    assert_eq!((seats(&fleet), moves(&fleet)), ([2, 2, 3, 3, 3, 3], 1));
}

#[test]
fn the_leader_is_sent_to_the_calmest_replica_and_is_not_pestered() {
    let mut fleet = calm();
    set(&mut fleet, [0], STARVED);
    set(&mut fleet, [1], CALM * 2);
    fleet.run(14);
    assert_eq!(fleet.heirs, [fleet.topology().sequencer[2]]);
}

#[test]
fn a_starved_follower_moves_nothing() {
    let mut fleet = calm();
    set(&mut fleet, [1, 2], STARVED);
    fleet.run(100);
    assert_eq!(moves(&fleet), 0);
}
