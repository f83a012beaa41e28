//! What followers may conclude from each other's syncs.

use crate::world::{World, ids};

/// Replica 0 leads.
fn running() -> World {
    let mut world = World::with(0, true);
    world.commit("first");
    world.run(50);
    assert_eq!(world.leader(), Some(0));
    world
}

#[test]
fn a_follower_knows_before_its_leader() {
    let mut world = running();
    world.isolate(2);
    let paid = world.commit("paid");
    assert_eq!([0, 1].map(|node| world.group(node).committed()), [paid.index - 1, paid.index]);
}

#[test]
fn followers_commit_what_their_leader_sent_just_before_it_froze() {
    let mut world = running();
    let paid = world.group(0).propose("paid".into()).unwrap();
    world.step();
    world.process(0).paused = true;
    world.run(5);
    assert_eq!([1, 2].map(|node| world.group(node).applied()), [paid, paid]);
}

#[test]
fn a_follower_counts_only_what_is_synced() {
    for hung in [0, 1] {
        let mut world = running();
        world.isolate(2);
        world.hung_disk = Some(hung);
        let proposed = world.group(0).propose("unsafe".into()).unwrap();
        world.run(100);
        assert!(world.group(1).committed() < proposed.index, "only one disk has the entry");
    }
}

#[test]
fn a_follower_stops_counting_what_a_restarted_peer_had() {
    crate::lose_the_first_copy(running(), 1, 0);
}

#[test]
fn a_follower_waits_for_its_leaders_word_while_the_voters_are_changing() {
    let mut world = running();
    let newcomer = world.add_machine();
    world.start(newcomer);
    world.wanted = (1, ids(&[0, 1, 2, newcomer]));
    let is_promotion =
        |world: &mut World| world.group(0).metrics().contains(&("raft_member_changes_total".into(), 2));
    world.run_until(is_promotion);
    // Only replica 1 is sent what follows the promotion.
    (1..3).for_each(|node| world.process(node).paused = true);
    world.cut.extend([(0, 2), (0, newcomer)]);
    let proposed = world.group(0).propose("unsafe".into()).unwrap();
    world.run(5);
    // It does not hear that replica 2 has made the promotion count.
    world.cut.extend([(0, 1), (2, 1)]);
    world.process(2).paused = false;
    world.run(5);
    world.process(1).paused = false;
    world.run(5);
    assert_eq!((world.group(1).last(), world.group(0).voters().len()), (proposed, 4));
    assert!(world.group(1).committed() < proposed.index, "only two of four disks have the entry");
}
