//! Two machines that stand for one replica.

use crate::reader::Reader;
use crate::running;
use crate::world::{World, ids};
use consensus::{MemoryDisk, PUT_BACK, REPLACED, SUPERSEDED};
use protocol::FORKED;

/// Replica 2 is given to another machine, on `disk`, while the first runs on.
fn replaced(disk: impl FnOnce(&World) -> MemoryDisk) -> World {
    let mut world = running();
    world.replace(2, disk(&world));
    world.run_until(|world| world.is_ready(2));
    world
}

/// Leaves the old machine alone with `peer`. The world's own checks notice if those two commit anything.
fn split(world: &mut World, peer: usize) {
    let others = (0..world.disks.len()).filter(|other| ![peer, 2].contains(other));
    world.cut.extend(others.flat_map(|other| [(peer, other), (other, peer)]));
    world.duplicate.as_mut().unwrap().side = [peer].into();
    world.commit("with the new machine");
    world.run(3000);
    assert_eq!(world.group(peer).leader(), None);
    assert!(world.duplicate.as_ref().unwrap().process.is_none(), "the old machine has stopped");
}

#[test]
fn a_replaced_machine_makes_no_majority() {
    split(&mut replaced(|_| MemoryDisk::default()), 1);
}

#[test]
fn nor_does_one_that_was_cloned() {
    split(&mut replaced(|world| world.disks[2].copy()), 1);
}

#[test]
fn nor_once_both_its_peers_have_restarted() {
    let mut world = replaced(|_| MemoryDisk::default());
    (0..2).for_each(|node| world.restart_on(node, world.disks[node].clone()));
    world.run_until(|world| (0..3).all(|node| world.is_ready(node)));
    split(&mut world, 1);
}

#[test]
fn nor_with_a_voter_that_has_never_heard_its_successor() {
    let mut world = running();
    let new = world.add_machine();
    world.start(new);
    world.run_until(|world| world.group(new).has_rejoined());
    world.cut = [(2, new), (new, 2)].into();
    world.replace(2, MemoryDisk::default());
    world.run_until(|world| world.is_ready(2));
    world.wanted = (1, ids(&[0, new, 2]));
    world.run_until(|world| world.is_ready(new));
    world.cut.clear();
    split(&mut world, new);
}

#[test]
fn nor_for_a_reader_with_a_voter_that_does_not_know_of_its_removal() {
    let mut world = running();
    let before = world.group(0).last();
    world.isolate(1);
    world.run(400);
    world.wanted = (1, ids(&[0, 2]));
    world.run_until(|world| world.group(2).last() > before);
    world.cut.insert((0, 2));
    world.run(10);
    world.replace(2, MemoryDisk::default());
    world.cut.remove(&(0, 2));
    world.commit("paid");
    Reader::ask(&world, 1.0).listen(&mut world);
}

#[test]
fn an_earlier_disk_does_not_take_the_place_of_a_successor_that_runs() {
    let mut world = replaced(|_| MemoryDisk::default());
    let incarnation = world.group(2).incarnation_of(ids(&[2])[0]);
    world.as_duplicate(|world, node| world.restart_on(node, world.disks[node].clone()));
    // They take the connections from each other.
    for round in 0..60 {
        world.duplicate.as_mut().unwrap().side = if round % 2 == 0 { [0, 1].into() } else { [].into() };
        world.run(110);
    }
    assert_eq!(world.complaints, [REPLACED]);
    assert_eq!(world.group(0).incarnation_of(ids(&[2])[0]), incarnation);
}

#[test]
fn nor_after_it_has_long_been_alone_with_a_peer_that_cannot_hear_the_successor() {
    let mut world = replaced(|_| MemoryDisk::default());
    let incarnation = world.group(2).incarnation_of(ids(&[2])[0]);
    split(&mut world, 1);
    world.as_duplicate(|world, node| world.start(node));
    world.run(5000);
    world.cut.clear();
    for round in 0..20 {
        world.duplicate.as_mut().unwrap().side = if round % 2 == 0 { [0, 1].into() } else { [].into() };
        world.run(330);
    }
    assert_eq!(world.complaints, [SUPERSEDED, REPLACED]);
    assert_eq!(world.group(0).incarnation_of(ids(&[2])[0]), incarnation);
}

#[test]
fn an_earlier_disk_catches_up_if_its_successor_is_gone() {
    let mut world = replaced(|_| MemoryDisk::default());
    let paid = world.commit("paid");
    let earlier = world.duplicate.take().unwrap().disk.copy();
    world.restart_on(2, earlier);
    world.run_until(|world| world.is_ready(2) && world.group(2).applied() >= paid);
}

#[test]
fn an_operator_cannot_force_a_replica_that_knows_that_it_has_forgotten() {
    for is_empty in [true, false] {
        let mut world = running();
        let earlier = if is_empty { MemoryDisk::default() } else { world.disks[1].copy() };
        world.restart_on(1, world.disks[1].clone());
        world.run_until(|world| world.is_ready(1));
        world.isolate(2);
        let paid = world.commit("paid");
        world.kill(0);
        world.cut.clear();
        world.restart_on(1, earlier);
        world.run(100);
        assert!(world.group(1).has_forgotten());
        world.group(1).stop_waiting_for_peers();
        world.run(5000);
        assert_eq!(world.leader(), None);

        world.start(0);
        world.run_until(|world| {
            (0..3).all(|node| world.is_ready(node) && world.group(node).applied() >= paid)
        });
    }
}

/// Replica 0 commits with 1 alone and goes silent. Replica 1 restarts, on its disk or an image of it, and is forced.
fn forced(is_old: bool) -> World {
    forced_after(is_old, |world| {
        let paid = world.commit("paid");
        // The next entry tells its disk of that commit.
        world.run_until(|world| world.group(0).applied() >= paid);
        world.commit("paid too");
    })
}

fn forced_after(is_old: bool, commits: impl FnOnce(&mut World)) -> World {
    let mut world = running();
    let old = world.disks[1].copy();
    world.isolate(2);
    commits(&mut world);
    world.run(10);
    world.process(0).paused = true;
    world.cut.clear();
    world.restart_on(1, if is_old { old } else { world.disks[1].clone() });
    if is_old {
        world.forget_commits();
    }
    world.run(100);
    world.group(1).stop_waiting_for_peers();
    (0..5).for_each(|_| _ = world.commit("later"));
    world
}

#[test]
fn a_replica_with_commits_that_an_override_lost_never_takes_part() {
    let mut world = forced_after(true, |world| {
        world.commit("paid");
        world.commit("paid too");
    });
    world.process(0).paused = false;
    world.run(500);
    world.restart_on(0, world.disks[0].clone());
    world.run(5000);
    assert_eq!(world.complaints, [FORKED, FORKED]);
    world.restart_on(0, MemoryDisk::default());
    world.run_until(|world| world.is_ready(0));
}

#[test]
fn one_whose_disk_cannot_tell_that_they_were_commits_keeps_a_copy() {
    let mut world = forced_after(true, |world| _ = world.commit("paid"));
    world.restart_on(0, world.disks[0].clone());
    world.run_until(|world| world.is_ready(0));
    assert!(crate::disks::has(world.disks[0].files_set_aside(), "paid"));
    assert!(world.group(0).read(1, u64::MAX).unwrap().iter().all(|(_, data)| data != "paid"));
}

#[test]
fn one_that_was_given_up_at_no_loss_comes_back() {
    let mut world = forced(false);
    world.restart_on(0, world.disks[0].clone());
    world.run_until(|world| world.is_ready(0));
    assert!(world.complaints.is_empty());
}

#[test]
fn so_does_a_leader_with_entries_that_no_follower_took() {
    let mut world = running();
    world.commit("paid");
    world.run(10);
    world.isolate(0);
    (0..3).for_each(|_| assert!(world.group(0).propose("never acknowledged".into()).is_some()));
    world.run(20);
    world.crash(0);
    world.cut.clear();
    world.restart_on(1, world.disks[1].clone());
    world.run(100);
    world.group(1).stop_waiting_for_peers();
    let later = world.commit("later");
    world.start(0);
    world.run(5000);
    assert!(world.complaints.is_empty() && world.group(0).applied() >= later, "{:?}", world.complaints);
}

#[test]
fn an_override_that_did_nothing_lapses() {
    let mut world = running();
    (0..3).for_each(|node| world.crash(node));
    world.start(1);
    world.group(1).stop_waiting_for_peers();
    world.run(3000);
    world.start(2);
    world.run(3000);
    assert!(!world.group(1).has_rejoined());
}

#[test]
fn a_second_override_does_not_hide_what_the_first_lost() {
    let mut world = forced(true);
    world.restart_on(1, world.disks[1].clone());
    world.run(100);
    world.group(1).stop_waiting_for_peers();
    world.commit("later still");
    world.restart_on(0, world.disks[0].clone());
    world.run(5000);
    assert_eq!(world.complaints, [FORKED]);
}

#[test]
fn nor_does_a_successor_that_has_come_and_gone() {
    let mut world = forced(true);
    let forked = world.disks[0].copy();
    world.restart_on(0, MemoryDisk::default());
    world.run_until(|world| world.is_ready(0));
    world.restart_on(0, forked);
    world.run(5000);
    assert_eq!(world.complaints, [FORKED]);
}

#[test]
fn one_that_came_back_and_is_given_up_again_is_judged_by_the_second_override() {
    let mut world = forced(false);
    world.restart_on(0, world.disks[0].clone());
    world.run_until(|world| world.is_ready(0));
    world.commit("with all three");
    world.run(100);
    world.kill(0);
    world.commit("without it");
    world.restart_on(1, world.disks[1].clone());
    world.run(100);
    world.group(1).stop_waiting_for_peers();
    world.commit("later still");
    world.start(0);
    world.run_until(|world| world.is_ready(0));
    assert!(world.complaints.is_empty());
}

#[test]
fn nor_does_a_successor_that_was_given_up_too() {
    let mut world = forced(true);
    let forked = world.disks[0].copy();
    world.restart_on(0, MemoryDisk::default());
    world.run_until(|world| world.is_ready(0));
    world.kill(0);
    world.restart_on(1, world.disks[1].clone());
    world.run(100);
    world.group(1).stop_waiting_for_peers();
    world.commit("later still");
    world.restart_on(0, forked);
    world.run(5000);
    assert_eq!(world.complaints, [FORKED]);
}

#[test]
fn the_disk_whose_image_was_forced_has_another_history_too() {
    let mut world = running();
    let image = world.disks[1].copy();
    world.isolate(2);
    (0..2).for_each(|_| _ = world.commit("paid"));
    world.kill(0);
    world.cut.clear();
    let forked = world.disks[1].copy();
    world.restart_on(1, image);
    world.forget_commits();
    world.run(100);
    world.group(1).stop_waiting_for_peers();
    world.commit("later");
    world.forget_commits();
    world.restart_on(1, forked);
    world.run(5000);
    assert_eq!(world.complaints, [FORKED]);
}

#[test]
fn a_machine_that_is_put_back_with_its_memory_makes_no_majority_with_a_laggard() {
    for (node, other, laggard) in [(0, 1, 2), (1, 0, 2), (1, 2, 0)] {
        let mut world = running();
        let image = world.image_of(node);
        world.run(100);
        world.isolate(laggard);
        world.run(500);
        let paid = world.commit("paid");
        world.kill(other);
        world.put_back(node, image);
        // However long it is alone, and although the laggard has only its witness to remember by.
        world.run(3000);
        world.restart_process_on(laggard, world.disks[laggard].clone());
        world.cut.clear();
        world.run(3000);
        assert_eq!((world.leader(), &world.complaints[..]), (None, &[PUT_BACK.to_owned()][..]));

        world.restart_process_on(node, world.disks[node].clone());
        world.run(3000);
        assert_eq!(world.leader(), None);
        world.start(other);
        world.run_until(|world| (0..3).all(|it| world.is_ready(it) && world.group(it).applied() >= paid));
    }
}

#[test]
fn it_is_noticed_by_peers_that_have_lost_their_power() {
    let mut world = running();
    let image = world.image_of(0);
    world.run(100);
    world.commit("paid");
    world.run(10);
    (1..3).for_each(|node| world.crash(node));
    world.put_back(0, image);
    (1..3).for_each(|node| world.start(node));
    world.run(500);
    assert_eq!(world.complaints, [PUT_BACK]);
}

#[test]
fn its_rollback_counter_does_not_catch_up_on_the_word_of_a_peer_that_has_lost_its_power() {
    let mut world = running();
    world.hung_disk = Some(2);
    let image = world.image_of(1);
    world.commit("paid");
    world.run(200);
    world.isolate(2);
    world.restart_process_on(2, world.disks[2].copy());
    world.hung_disk = None;
    world.crash(0);
    world.put_back(1, image);
    world.start(0);
    world.run(3000);
    world.kill(0);
    world.cut.clear();
    world.run(3000);
    assert_eq!((world.leader(), &world.complaints[..]), (None, &[PUT_BACK.to_owned()][..]));
}
