//! What leaves a starved machine and when, and how the checkers share a hot event.

use crate::fleet::{Fleet, spec};
use protocol::{Generation, Key, KeyRange, PartitionOwner, RangeMap, Role, TableId};

const CALM: u64 = 150;
const STARVED: u64 = 1200;

/// The sequencer is on machines 0 to 2, and leads on 0. Machines 3 to 8 have four checkers each.
fn assigned(partitions: [usize; 6]) -> Fleet {
    let mut fleet = Fleet::new(9, 1, 0);
    fleet.edit(|topology| {
        topology.nodes.retain(|_, node| node.role != Role::Checker);
        let mut owners = Vec::new();
        for (machine, partitions) in (3..).zip(partitions) {
            let checkers = [(); 4].map(|()| topology.add_node(spec(Role::Checker, machine, 0)));
            owners.extend(
                checkers[..partitions].iter().map(|&node| Some(PartitionOwner { node, incarnation: 1 })),
            );
        }
        topology.checkers = RangeMap::even(owners);
    });
    set(&mut fleet, 0..9, CALM);
    fleet
}

fn calm() -> Fleet {
    let mut fleet = assigned([3, 3, 3, 3, 2, 2]);
    fleet.run(20);
    fleet
}

fn set(fleet: &mut Fleet, machines: impl IntoIterator<Item = usize>, micros: u64) {
    fleet.lateness.extend(machines.into_iter().map(|machine| (format!("m{machine}"), micros)));
}

fn partitions(fleet: &Fleet) -> [usize; 6] {
    let topology = fleet.topology();
    let machines = || topology.checkers.values().flatten().map(|owner| &topology.nodes[&owner.node].machine);
    std::array::from_fn(|index| machines().filter(|it| **it == format!("m{}", index + 3)).count())
}

fn moves(fleet: &Fleet) -> u64 {
    fleet.steps().iter().filter(|(name, _)| name.ends_with("_moves_total")).map(|(_, count)| count).sum()
}

#[test]
fn all_partitions_leave_in_one_move_and_some_return_after_a_calm_minute() {
    let mut fleet = calm();
    set(&mut fleet, [3], STARVED);
    fleet.run(1);
    assert_eq!((partitions(&fleet), moves(&fleet)), ([0, 4, 3, 3, 3, 3], 1));
    set(&mut fleet, [3], CALM);
    fleet.run(55);
    assert_eq!(moves(&fleet), 1);
    fleet.run(200);
    assert_eq!((partitions(&fleet), moves(&fleet)), ([3, 3, 3, 3, 2, 2], 2));
}

#[test]
fn when_standbys_run_short_the_worst_machine_is_relieved_first() {
    let mut fleet = calm();
    set(&mut fleet, [3, 4], STARVED);
    set(&mut fleet, [5], STARVED * 3 / 2);
    fleet.run(100);
    assert_eq!((partitions(&fleet), moves(&fleet)), ([1, 3, 0, 4, 4, 4], 1));
}

#[test]
fn short_spells_move_nothing() {
    let mut fleet = calm();
    fleet.calm_tenths = 4..10;
    set(&mut fleet, [0, 3], STARVED);
    fleet.run(100);
    assert_eq!(moves(&fleet), 0);
}

#[test]
fn machines_that_are_starved_in_turns_are_each_relieved_at_once_and_only_once() {
    for seconds in [4, 10, 70] {
        let mut fleet = calm();
        for (turn, machine) in (1..).zip([3, 7, 4, 8, 5, 6, 4, 3, 8, 6, 7, 5].repeat(3)) {
            set(&mut fleet, 3..9, CALM);
            set(&mut fleet, [machine], STARVED);
            fleet.run(1);
            assert_eq!(partitions(&fleet)[machine - 3], 0, "in turn {turn} of {seconds} s");
            fleet.run(seconds - 1);
            // In a long turn, the machine of the last one also gets its share back.
            assert!(
                moves(&fleet) <= turn * if seconds > 60 { 2 } else { 1 },
                "in turn {turn} of {seconds} s"
            );
        }
    }
}

#[test]
fn nothing_flees_to_a_machine_that_is_calm_only_for_the_moment() {
    let mut fleet = assigned([4, 4, 4, 4, 0, 0]);
    set(&mut fleet, [7, 8], STARVED);
    fleet.run(40);
    set(&mut fleet, [7, 8], CALM);
    set(&mut fleet, [3], STARVED);
    fleet.run(10);
    assert_eq!(moves(&fleet), 0);
    fleet.run(30);
    assert_eq!((partitions(&fleet)[0], moves(&fleet)), (0, 1));
}

#[test]
fn nothing_moves_among_machines_that_are_about_as_bad() {
    let mut fleet = calm();
    for (all, worst) in [(CALM / 3, CALM * 5 / 2), (400, 700), (STARVED, STARVED * 2), (9000, 9000)] {
        set(&mut fleet, 0..9, all);
        set(&mut fleet, [0, 3], worst);
        fleet.run(100);
    }
    assert_eq!(moves(&fleet), 0);
}

#[test]
fn a_standby_that_is_not_ready_or_says_nothing_of_its_machine_gets_no_partition() {
    let mut fleet = calm();
    let topology = fleet.topology().clone();
    fleet.unready =
        topology.nodes_in(Role::Checker).filter(|it| topology.nodes[it].machine == "m7").collect();
    fleet.lateness.remove("m8");
    set(&mut fleet, [3], STARVED);
    fleet.run(20);
    assert_eq!(partitions(&fleet), [0, 4, 4, 4, 2, 2]);
}

#[test]
fn partitions_that_starve_whatever_machine_has_them_do_not_go_to_and_fro() {
    let mut fleet = calm();
    for _ in 0..600 {
        for (machine, partitions) in (3..).zip(partitions(&fleet)) {
            set(&mut fleet, [machine], if partitions > 2 { STARVED } else { CALM });
        }
        fleet.run(1);
    }
    assert!(moves(&fleet) <= 20, "{} moves in ten minutes", moves(&fleet));
}

#[test]
fn machines_that_started_late_get_their_share() {
    let mut fleet = assigned([4, 4, 4, 4, 0, 0]);
    fleet.run(100);
    assert_eq!((partitions(&fleet), moves(&fleet)), ([2, 2, 3, 3, 3, 3], 1));
}

#[test]
fn the_leader_is_sent_to_the_calmest_replica_and_is_not_pestered() {
    let mut fleet = calm();
    set(&mut fleet, [0], STARVED);
    set(&mut fleet, [1], CALM * 2);
    fleet.run(1);
    assert_eq!(fleet.heirs, [fleet.topology().sequencer[2]]);
    fleet.run(120);
    assert!(fleet.heirs.len() <= 7, "a leader that stays is asked {} times", fleet.heirs.len());
}

#[test]
fn a_starved_follower_moves_nothing() {
    let mut fleet = calm();
    set(&mut fleet, [1, 2], STARVED);
    fleet.run(100);
    assert_eq!(moves(&fleet), 0);
}

/// The sequencer also has spares, on machines 7 and 8.
fn with_spares() -> Fleet {
    let mut fleet = calm();
    fleet
        .edit(|topology| (7..9).for_each(|machine| _ = topology.add_node(spec(Role::Sequencer, machine, 0))));
    fleet
}

/// Runs for so many seconds, and returns the machines of the sequencer's members.
fn members_after(fleet: &mut Fleet, seconds: u64) -> Vec<usize> {
    for _ in 0..seconds {
        fleet.followers = fleet.topology().nodes_in(Role::Sequencer).skip(1).collect();
        fleet.run(1);
    }
    let topology = fleet.topology();
    topology.sequencer.iter().map(|node| topology.nodes[node].machine[1..].parse().unwrap()).collect()
}

#[test]
fn starved_followers_give_way_to_spares_one_at_a_time_and_become_spares() {
    let mut fleet = with_spares();
    set(&mut fleet, [1], STARVED);
    set(&mut fleet, [2], STARVED * 2);
    assert_eq!(members_after(&mut fleet, 4), [0, 1, 2]);
    assert_eq!(members_after(&mut fleet, 3), [0, 1, 7]);
    assert_eq!(members_after(&mut fleet, 20), [0, 8, 7]);
    set(&mut fleet, [1], CALM);
    set(&mut fleet, [7], STARVED);
    assert_eq!(members_after(&mut fleet, 20), [0, 8, 1]);
    assert_eq!(fleet.topology().nodes_in(Role::Sequencer).count(), 5);
}

#[test]
fn a_starved_follower_stays_while_another_member_is_not_ready() {
    let mut fleet = with_spares();
    fleet.unready = vec![fleet.topology().sequencer[2]];
    set(&mut fleet, [1], STARVED);
    assert_eq!(members_after(&mut fleet, 20), [0, 1, 2]);
}

#[test]
fn followers_that_starve_whatever_machine_has_them_move_ever_more_seldom() {
    let (mut fleet, mut members, mut moves) = (with_spares(), vec![0, 1, 2], 0);
    for _ in 0..600 {
        set(&mut fleet, 0..9, CALM);
        set(&mut fleet, members[1..].to_vec(), STARVED);
        let before = std::mem::replace(&mut members, members_after(&mut fleet, 1));
        moves += u32::from(before != members);
    }
    assert!((3..=14).contains(&moves), "{moves} moves in ten minutes");
}

#[test]
fn followers_keep_ahead_of_starvation_that_wanders() {
    let (mut fleet, mut members) = (with_spares(), vec![0, 1, 2]);
    for spell in 0..8 {
        let starved = members[1 + spell % 2];
        set(&mut fleet, 0..9, CALM);
        set(&mut fleet, [starved], STARVED);
        assert!(!members_after(&mut fleet, 8).contains(&starved), "in spell {spell}");
        members = members_after(&mut fleet, 7);
    }
}

/// An even load of `each` in every bucket, and as much as 32 buckets' more in `hot`.
fn sell(fleet: &mut Fleet, hot: u8, each: u64) {
    let key = |bucket, row| Key::new(bucket, TableId::FIRST_FOR_SQL, &[row]);
    fleet.checked_keys =
        (0..=u8::MAX).map(|bucket| key(bucket, 0)).chain((1..=32).map(|row| key(hot, row))).collect();
    fleet.checks_per_key = each;
}

/// How many buckets each partition has.
fn widths(fleet: &Fleet) -> Vec<usize> {
    let places: Vec<_> = (0..=u8::MAX).map(|bucket| fleet.topology().checkers.index_of(&[bucket])).collect();
    places.chunk_by(|one, next| one == next).map(<[_]>::len).collect()
}

#[test]
fn a_hot_bucket_keeps_its_checker_and_gets_it_to_itself_in_one_move() {
    let mut fleet = calm();
    let owner = |fleet: &Fleet| fleet.topology().checkers.get(&[77]).1;
    let before = (owner(&fleet), partitions(&fleet));
    sell(&mut fleet, 77, 800);
    fleet.run(5);
    let widths = widths(&fleet);
    assert_eq!(widths[fleet.topology().checkers.index_of(&[77])], 1, "{widths:?}");
    assert!(widths.iter().all(|width| *width <= 20), "{widths:?}");
    assert_eq!((owner(&fleet), partitions(&fleet)), before);
    fleet.run(100);
    assert_eq!(fleet.topology().generation, Generation(2));
}

#[test]
fn bounds_stay_while_the_load_is_light_or_even_or_wanders() {
    let mut fleet = calm();
    sell(&mut fleet, 77, 400);
    fleet.run(20);
    fleet.checked_keys.truncate(256);
    fleet.checks_per_key = 100_000;
    fleet.run(20);
    for second in 0..100 {
        sell(&mut fleet, (second / 2 * 37) as u8, 800);
        fleet.run(1);
    }
    assert_eq!(fleet.topology().generation, Generation(1));
}

#[test]
fn keys_are_not_handed_to_a_checker_that_is_not_prepared() {
    let mut fleet = calm();
    let neighbour = fleet.topology().checkers.get(&[80]).1.unwrap().node;
    fleet.unready = vec![neighbour];
    sell(&mut fleet, 77, 800);
    fleet.run(30);
    assert_eq!(fleet.topology().generation, Generation(1));
    fleet.unready.clear();
    fleet.run(10);
    assert_eq!(fleet.topology().generation, Generation(2));
}

#[test]
fn a_bucket_that_would_fill_a_checker_is_divided_until_it_has_been_cool_for_a_minute() {
    let mut fleet = calm();
    let pieces =
        |fleet: &Fleet| fleet.topology().checkers.divide(&KeyRange::with_prefix([77][..].into())).count();
    sell(&mut fleet, 77, 4_000);
    fleet.run(1);
    assert!(pieces(&fleet) > 1, "a checker that is nearly full is relieved within a second");
    fleet.run(100);
    assert_eq!(fleet.topology().generation, Generation(2));
    fleet.checks_per_key = 10;
    fleet.run(50);
    assert!(pieces(&fleet) > 1);
    fleet.run(100);
    assert_eq!((pieces(&fleet), fleet.topology().generation), (1, Generation(3)));
}

#[test]
fn a_bucket_is_divided_before_it_fills_a_slow_checker_and_stays_so_while_it_is_hot() {
    let mut fleet = calm();
    let pieces =
        |fleet: &Fleet| fleet.topology().checkers.divide(&KeyRange::with_prefix([77][..].into())).count();
    sell(&mut fleet, 77, 500);
    fleet.checked_keys.drain(..256);
    fleet.micros_per_check = 20;
    fleet.run(10);
    assert_eq!(fleet.topology().generation, Generation(1), "16,000 a second take a third of its time");
    fleet.micros_per_check = 40;
    fleet.run(2);
    assert!(pieces(&fleet) >= 4, "it has {} pieces", pieces(&fleet));
    fleet.run(200);
    assert_eq!(fleet.topology().generation, Generation(2), "each piece is cool, but the whole is not");
}

#[test]
fn a_crowd_moves_no_bounds_that_have_just_carried_the_load_unless_it_stays_or_is_a_new_hot_event() {
    let seconds_until_moved = |times_as_many: usize| {
        let mut fleet = calm();
        sell(&mut fleet, 77, 2_000);
        fleet.checked_keys.truncate(256);
        fleet.micros_per_check = 15;
        fleet.run(5);
        let owner = fleet.topology().checkers.index_of(&[77]);
        let of_owner = |key: &&Key| fleet.topology().checkers.index_of(key) == owner;
        let own = Vec::from_iter(fleet.checked_keys.iter().filter(of_owner).cloned());
        (1..times_as_many).for_each(|_| fleet.checked_keys.extend(own.iter().cloned()));
        (1..20).find(|_| {
            fleet.run(1);
            fleet.topology().generation > Generation(1)
        })
    };
    assert_eq!([2, 8].map(seconds_until_moved), [Some(11), Some(1)]);
}
