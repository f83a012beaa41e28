//! Stories of one group, told in simulated time.

mod disks;
mod duplicates;
mod reader;
mod storm;
mod tally;
mod world;

use bytes::Bytes;
use consensus::{Disk, FileDisk, Group, MemoryDisk};
use protocol::NodeId;
use protocol::message::replication::{Body, Raft, Replication};
use world::{CLUSTER, Packet, World, ids, tiny};

/// Replica 0 leads.
fn running() -> World {
    let mut world = World::new(0);
    world.commit("first");
    world.run(50);
    assert_eq!(world.leader(), Some(0));
    world
}

/// "paid" is committed on replicas 0 and 1 only. Then 1 gets `disk`, and 0 is cut off.
fn with_the_only_other_copy_lost(disk: impl FnOnce(&World) -> MemoryDisk) {
    let mut world = running();
    let disk = disk(&world);
    world.isolate(2);
    let paid = world.commit("paid");
    world.cut.clear();
    world.isolate(0);
    world.restart_on(1, disk);

    world.run(3000);
    assert_eq!(world.leader(), None, "1 and 2 are a majority, but must not elect a leader without the entry");

    world.cut.clear();
    world.commit("later");
    world.run_until(|world| (0..3).all(|node| world.is_ready(node)));
    assert_eq!(world.group(1).read(paid.index, 0).unwrap(), [(paid, Bytes::from("paid"))]);
}

#[test]
fn an_empty_disk_does_not_vote_a_commit_away() {
    with_the_only_other_copy_lost(|_| MemoryDisk::default());
}

#[test]
fn an_old_disk_does_not_vote_a_commit_away() {
    with_the_only_other_copy_lost(|world| world.disks[1].copy());
}

#[test]
fn an_acknowledgement_from_an_earlier_process_is_not_believed() {
    let mut world = running();
    world.isolate(2);
    world.group(0).propose("unsafe".into());
    let is_acknowledgement = |body: &Body| matches!(body, Body::Raft { message: Raft::Accepted { .. }, .. });
    world.run_until(|world| world.network.iter().any(|packet| is_acknowledgement(&packet.message.body)));
    world.network.iter_mut().for_each(|packet| packet.due += 100);
    let committed = world.group(0).committed();

    world.restart_on(1, MemoryDisk::default());
    world.run(200);
    assert_eq!(world.group(0).committed(), committed, "only one disk has the entry");
}

/// Replica 0 leads. An entry reaches one disk, which is then lost, and only afterwards the disk of `counter`.
fn lose_the_first_copy(mut world: World, counter: usize, forgetter: usize) {
    world.isolate(2);
    world.hung_disk = Some(counter);
    let proposed = world.group(0).propose("unsafe".into()).unwrap();
    world.run(10);
    world.restart_on(forgetter, MemoryDisk::default());
    world.run(10);
    world.hung_disk = None;
    world.run(10);
    assert!(world.group(counter).committed() < proposed.index, "only one disk has the entry");
}

#[test]
fn a_leader_stops_counting_what_a_restarted_follower_had() {
    lose_the_first_copy(running(), 0, 1);
}

#[test]
fn a_replica_does_not_vote_in_a_term_in_which_it_may_have_voted() {
    let mut world = running();
    let old = world.disks[2].copy();
    world.isolate(0);
    let is_vote = |body: &Body| matches!(body, Body::Raft { message: Raft::Vote { trial: false, .. }, .. });
    world.process(0).paused = true;
    world.group(2).hand_over();
    world.run_until(|world| world.network.iter().any(|packet| is_vote(&packet.message.body)));
    world.network.clear();
    let (term, last) = (world.group(1).term(), world.group(1).last());

    world.cut = [(0, 1), (1, 0)].into();
    world.process(0).paused = false;
    world.restart_on(2, old);
    let mut from_the_old_leader = None;
    while !world.group(2).has_rejoined() {
        world.step();
        let stamped = world.network.iter().rfind(|packet| (packet.from, packet.to) == (0, 2));
        from_the_old_leader = stamped.map(|packet| packet.message.clone()).or(from_the_old_leader);
    }
    assert_eq!(world.group(2).term(), term);

    let body = Body::Raft { term, message: Raft::RequestVote { trial: false, last, invited: true } };
    let message = Replication { body, ..from_the_old_leader.unwrap() };
    world.network = vec![Packet { due: 0, from: 0, to: 2, message }];
    world.run_until(|world| world.network.iter().any(|packet| is_vote(&packet.message.body)));
    let is_granted =
        |body: &Body| matches!(body, Body::Raft { message: Raft::Vote { granted: true, .. }, .. });
    assert!(!world.network.iter().any(|packet| is_granted(&packet.message.body)));
}

#[test]
fn a_group_that_restarts_all_at_once_recovers_by_itself() {
    let mut world = running();
    world.isolate(1);
    let paid = world.commit("paid");
    world.cut.clear();
    world.restart_on(0, MemoryDisk::default());
    (1..3).for_each(|node| world.restart_on(node, world.disks[node].clone()));
    world.commit("later");
    assert_eq!(world.group(0).read(paid.index, 0).unwrap(), [(paid, Bytes::from("paid"))]);
}

#[test]
fn empty_disks_never_found_a_group() {
    let mut world = running();
    (0..2).for_each(|node| world.restart_on(node, MemoryDisk::default()));
    world.run(3000);
    assert_eq!(world.leader(), None, "what only those two had is gone, and an operator has to know");

    world.restart_on(2, MemoryDisk::default());
    (0..3).for_each(|node| world.group(node).stop_waiting_for_peers());
    world.run(3000);
    assert_eq!(world.leader(), None);
}

#[test]
fn a_slow_voter_stays_until_its_successor_has_caught_up() {
    let mut world = running();
    let new = world.add_machine();
    (world.hung_disk, world.wanted) = (Some(2), (1, ids(&[0, 1, new])));
    world.run(2000);
    world.hung_disk = None;
    world.kill(1);
    world.commit("with the slow one");
}

#[test]
fn an_operator_can_give_up_on_a_dead_peer() {
    let mut world = running();
    world.kill(2);
    world.restart_on(1, world.disks[1].clone());
    world.run(3000);
    assert_eq!(world.leader(), None);
    world.group(1).stop_waiting_for_peers();
    world.commit("later");
}

#[test]
fn a_process_that_restarts_on_the_disk_that_it_left_needs_no_third_replica() {
    for node in [0, 1] {
        let mut world = running();
        world.kill(2);
        let paid = world.commit("paid");
        world.restart_process_on(node, world.disks[node].clone());
        assert!(world.commit("later") > paid);
    }
}

#[test]
fn one_that_restarts_on_a_copy_from_a_moment_ago_does() {
    let mut world = running();
    world.isolate(2);
    let old = world.disks[1].copy();
    world.commit("paid");
    world.kill(0);
    world.cut.clear();
    for disk in [old.clone(), old] {
        world.restart_process_on(1, disk);
        world.run(3000);
        assert_eq!(world.leader(), None);
    }
}

#[test]
fn a_follower_whose_disk_hangs_is_not_ready() {
    let mut world = running();
    world.hung_disk = Some(1);
    world.commit("on two disks");
    world.run_until(|world| !world.is_ready(1));
    world.hung_disk = None;
    world.run_until(|world| world.is_ready(1));
}

#[test]
fn a_dead_replica_is_replaced_and_then_another_may_die() {
    let mut world = running();
    let trimmed = world.commit("trimmed");
    world.run_until(|world| world.group(0).applied() >= trimmed);
    world.trim(0, trimmed.index);
    world.kill(2);
    let new = world.add_machine();
    world.start(new);
    world.wanted = (1, ids(&[0, 1, new]));
    world.run_until(|world| world.is_ready(new));
    world.kill(0);
    world.commit("later");
    assert_eq!(world.group(new).voters(), ids(&[0, 1, new]));
}

#[test]
fn a_newcomer_catches_up_although_its_source_dies() {
    for source in 0..3 {
        let mut world = running();
        (0..40).for_each(|round| _ = world.commit(&format!("round {round}")));
        world.run(100);
        let new = world.add_machine();
        let staying = (0..3).filter(|node| *node != source);
        world.wanted = (1, ids(&staying.chain([new]).collect::<Vec<_>>()));
        world.run(100);
        world.start(new);
        world.run_until(|world| world.group(new).last().index > 0);
        world.kill(source);
        world.run_until(|world| world.is_ready(new));
    }
}

#[test]
fn a_newcomer_joins_an_idle_group_whose_log_is_trimmed_to_its_end() {
    let mut world = running();
    world.kill(2);
    let new = world.add_machine();
    world.wanted = (1, ids(&[0, 1, new]));
    world.run(1000);
    let end = world.group(0).last();
    (0..2).for_each(|node| world.trim(node, end.index));
    world.start(new);
    world.run_until(|world| world.is_ready(new));
}

#[test]
fn a_voter_that_comes_back_as_it_is_replaced_still_covers_for_another() {
    let mut world = running();
    world.isolate(2);
    world.run(400);
    let new = world.add_machine();
    world.start(new);
    world.wanted = (1, ids(&[0, 1, new]));
    world.cut.clear();
    world.kill(1);
    world.run(1000);
    world.commit("later");
}

#[test]
fn what_a_leaver_helped_to_commit_survives_one_lost_disk() {
    let mut world = running();
    // Replica 2 is silent for long enough to count as dead, so its replacement begins with its removal.
    world.process(2).paused = true;
    world.run(10_400);
    let newcomer = world.add_machine();
    world.wanted = (1, ids(&[0, 1, newcomer]));
    let before = world.group(0).last();
    world.run_until(|world| world.group(0).last() > before);
    assert_eq!(world.group(0).latest_voters(), ids(&[0, 1]));
    // Replica 1 syncs the removal, and its answer is slow.
    let mut slow = Vec::new();
    for _ in 0..4 {
        world.step();
        slow.extend(world.network.extract_if(.., |packet| (packet.from, packet.to) == (1, 0)));
    }
    // Replica 2 wakes, and accepts the removal and the next entry with one answer.
    world.cut.extend([(0, 1), (1, 0)]);
    let paid = world.group(0).propose("paid".into()).unwrap();
    world.run(3);
    world.process(2).paused = false;
    world.run(2);
    let is_partial = |body: &Body| matches!(body, Body::Raft { message: Raft::Accepted { index, .. }, .. } if *index < paid.index);
    for _ in 0..60 {
        world.network.retain(|packet| !is_partial(&packet.message.body));
        world.step();
    }
    let was_committed = world.committed.contains_key(&paid.index);
    // A heartbeat tells replica 1 that the removal is committed.
    world.cut.clear();
    world.network.extend(slow);
    while world.group(1).voters().len() == 3 {
        world.network.retain(|it| !matches!(it.message.body, Body::Raft { message: Raft::Transfer(_), .. }));
        world.step();
    }
    world.network.clear();
    world.restart_on(0, MemoryDisk::default());
    world.run(1000);
    assert!(!was_committed || world.group(1).term_at(paid.index) == Some(paid.term));
}

/// A leaver and its successor may share a machine.
#[test]
fn four_voters_recover_when_two_lose_their_disks_at_once() {
    for are_old in [[false, false], [false, true], [true, true]] {
        let mut world = running();
        let new = world.add_machine();
        world.start(new);
        world.wanted = (1, ids(&[0, 1, 2, new]));
        world.run_until(|world| (0..4).all(|node| world.is_ready(node)));
        let copies = [2, new].map(|node| (node, world.disks[node].copy()));
        for node in [2, new] {
            world.restart_on(node, world.disks[node].clone());
            world.run_until(|world| world.is_ready(node));
        }
        // Of those that keep their disks, only replica 0 has this.
        world.isolate(1);
        let paid = world.commit("paid");
        world.cut.clear();
        world.isolate(0);
        for ((node, copy), is_old) in copies.into_iter().zip(are_old) {
            world.restart_on(node, if is_old { copy } else { MemoryDisk::default() });
        }
        world.wanted = (2, ids(&[0, 1, new]));
        world.run(3000);
        assert_eq!(world.leader(), None, "{are_old:?}");

        world.cut.clear();
        world.commit("later");
        world.run_until(|world| world.is_ready(new));
        assert_eq!(world.group(new).read(paid.index, 0).unwrap(), [(paid, Bytes::from("paid"))]);
    }
}

#[test]
fn a_stale_list_does_not_undo_a_replacement() {
    let mut world = running();
    let new = world.add_machine();
    world.start(new);
    world.wanted = (1, ids(&[new, 1, 2]));
    world.run_until(|world| world.is_ready(new));

    world.wanted = (0, ids(&[0, 1, 2]));
    (0..4).for_each(|node| world.restart_on(node, world.disks[node].clone()));
    world.commit("later");
    world.run(3000);
    assert_eq!(world.group(1).voters(), ids(&[1, 2, new]));
}

#[test]
fn a_stall_costs_no_election_and_a_freeze_or_a_death_costs_one() {
    let mut world = running();
    let term = world.group(0).term();
    for node in 0..3 {
        world.process(node).paused = true;
        world.run(120);
        world.process(node).paused = false;
        world.run(50);
    }
    assert_eq!(world.group(0).leading(), Some(term));

    world.process(0).paused = true;
    assert!(world.run_until(|world| world.leader().is_some()) < 250);
    world.process(0).paused = false;
    world.run(100);

    let leader = world.leader().unwrap();
    world.kill(leader);
    assert!(world.run_until(|world| world.leader().is_some()) < 30);
}

#[test]
fn a_leader_that_is_about_to_stop_hands_over() {
    let mut world = running();
    world.group(0).hand_over();
    assert!(world.run_until(|world| world.leader() == Some(1)) < 10);
}

#[test]
fn a_leader_hands_over_to_the_heir_that_it_is_given_and_may_lead_again() {
    let mut world = running();
    for (leader, heir) in [(0, 2), (2, 0)] {
        world.run(1000);
        world.group(leader).hand_over_to(ids(&[heir])[0]);
        assert!(world.run_until(|world| world.leader() == Some(heir)) < 10);
    }
}

#[test]
fn an_heir_that_is_cut_off_is_forgotten() {
    let mut world = running();
    world.isolate(2);
    world.run(1000);
    world.group(0).hand_over_to(ids(&[2])[0]);
    world.run(1);
    assert!(!world.group(0).is_handing_over());
    world.cut.clear();
    world.run(1000);
    assert_eq!(world.leader(), Some(0));
}

#[test]
fn a_leader_whose_disk_hangs_goes_on_committing_and_then_hands_over() {
    let mut world = running();
    world.hung_disk = Some(0);
    let start = world.millis;
    world.commit("on the followers' disks");
    assert!(world.millis - start < 10);
    world.run_until(|world| world.leader() == Some(1));
}

#[test]
fn a_leader_steps_down_if_all_its_followers_keep_lapsing_but_not_for_one() {
    for (victims, stays) in [([1, 2, 1], false), ([1, 1, 1], true)] {
        let mut world = running();
        let term = world.group(0).term();
        for victim in victims {
            world.cut = [(victim, 0)].into();
            world.run(190);
            world.cut.clear();
            world.run(40);
        }
        assert_eq!(world.group(0).leading() == Some(term), stays, "{victims:?}");
        world.run_until(|world| world.leader().is_some());
    }
}

#[test]
fn a_leader_that_is_cut_off_steps_down() {
    let mut world = running();
    assert!(world.is_confirmed(0));
    world.isolate(0);
    assert!(world.run_until(|world| world.group(0).leading().is_none()) < 300);
}

#[test]
fn a_deaf_leader_resigns() {
    let mut world = running();
    world.cut = [(1, 0), (2, 0)].into();
    assert!(world.run_until(|world| world.leader() == Some(1)) < 300);
}

#[test]
fn a_trimmed_log_reuses_its_files() {
    let mut world = running();
    for round in 0..500 {
        let position = world.commit(&format!("round {round}"));
        world.trim(0, position.index - 1);
    }
    let files = world.disks[0].files().unwrap();
    assert!(files.len() <= 3 && files.iter().all(|(id, _)| id.0 < 6), "{files:?}");
}

#[test]
fn a_real_directory_keeps_its_log_and_its_identity() {
    let directory = tempfile::tempdir().unwrap();
    let open = || FileDisk::open(directory.path().join("log"));
    let mut disk = open().unwrap();
    consensus::format(&mut disk, CLUSTER, NodeId(0), &ids(&[0]), "genesis".into()).unwrap();
    assert!(consensus::format(&mut disk, CLUSTER, NodeId(0), &ids(&[0]), Bytes::new()).is_err());
    assert!(open().is_err(), "the directory is locked");
    drop(disk);

    let refusal = Group::open(tiny(1), Box::new(open().unwrap())).err().unwrap();
    assert_eq!(refusal.0, "this disk belongs to n0 of cluster 7, not to n1 of cluster 7");
    let group = Group::open(tiny(0), Box::new(open().unwrap())).unwrap();
    assert_eq!(group.read(2, 0).unwrap()[0].1, "genesis");
}
