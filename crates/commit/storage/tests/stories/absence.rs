//! A node that was away for longer than the journals keep their entries.

use crate::world::Write::{Add, Delete, Empty, Put};
use crate::world::{TABLE, World, key, row};
use crate::{random_writes, stocked};
use protocol::{Epoch, Key};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use std::time::Duration;

/// Node 0 gets none of what `meanwhile` does, and is then told that it is gone.
fn miss(world: &mut World, meanwhile: impl FnOnce(&mut World)) {
    world.starved = vec![0];
    world.run_millis(20);
    meanwhile(world);
    world.run_millis(50);
    (world.trimmed, world.starved) = (world.epoch.before(Duration::from_millis(30)), Vec::new());
}

#[test]
fn it_keeps_its_rows_and_fetches_only_those_that_changed() {
    let (mut world, _) = stocked();
    let mut missed = Epoch(0);
    miss(&mut world, |world| {
        missed = world.commit([(1, Add(5))]);
        world.commit([(1, Add(5)), (2, Delete), (200, Put(7))]);
    });
    assert!(world.verify().agrees());
    assert_eq!([1, 2, 3, 200].map(|at| world.get(0, world.epoch, at)), ["1010", "none", "1000", "7"]);
    assert_eq!(world.get(0, missed, 3), "TooOld", "it cannot answer for the epochs that it missed");
    assert_eq!(world.metric(0, "storage_copied_pages_total"), 0);
    let bytes = 3 * key(0).len() + row(1010).len() + row(7).len();
    assert_eq!(world.metric(0, "storage_caught_up_bytes_total"), bytes as u64);
}

#[test]
fn it_catches_up_under_writes_and_through_crashes_and_further_absences() {
    for seed in 0..10 {
        let (mut world, disks) = stocked();
        let random = &mut SmallRng::seed_from_u64(seed);
        world.run_millis(1_100);
        for _ in 0..3 {
            miss(&mut world, |world| (0..30).for_each(|_| _ = world.commit(random_writes(random))));
            for _ in 0..40 {
                world.commit(random_writes(random));
                world.run_millis(5);
            }
            disks[0].crash(random);
            world.start(0, disks[0].open());
        }
        assert!(world.verify().agrees(), "seed {seed}");
        assert_eq!(world.metric(0, "storage_copied_pages_total"), 0);
    }
}

#[test]
fn it_copies_in_full_only_if_no_peer_remembers() {
    for forgetful in [&[1][..], &[1, 2]] {
        let (mut world, disks) = stocked();
        world.run_millis(1_100);
        world.config.change_log_retention = Duration::from_millis(100);
        forgetful.iter().for_each(|peer| world.start(*peer, disks[*peer as usize].open()));
        miss(&mut world, |world| {
            world.commit([(1, Put(1)), (2, Delete)]);
            world.run_millis(500);
        });
        assert!(world.verify().agrees());
        assert_eq!(world.metric(0, "storage_copied_pages_total") > 0, forgetful.len() == 2);
    }
}

#[test]
fn a_peer_that_joined_during_the_absence_is_not_believed_about_it() {
    let (mut world, _) = stocked();
    miss(&mut world, |world| {
        world.commit([(1, Put(1))]);
        world.rearrange(&[(0, &[0, 1, 2], &[3])]);
        while world.load(3, 0).ranges.is_empty() {}
        world.rearrange(&[(0, &[0, 3], &[])]);
    });
    assert!(world.verify().agrees());
}

#[test]
fn it_learns_of_a_table_that_was_emptied() {
    let (mut world, _) = stocked();
    world.commit_to_table((0..100).map(|number| (number, Put(1))));
    miss(&mut world, |world| _ = world.commit([(0, Empty)]));
    assert!(world.verify().agrees());
    assert_eq!(world.metric(0, "storage_copied_pages_total"), 0);
}

#[test]
fn it_gives_up_on_a_refilled_table_in_all_buckets_at_once() {
    let (mut world, _) = stocked();
    miss(&mut world, |world| {
        world.commit_keys((0..=u8::MAX).map(|bucket| (Key::to_empty(bucket, TABLE), Empty)));
        world.commit_keys((0..=u8::MAX).map(|bucket| (Key::new(bucket, TABLE, b"row"), Put(1))));
    });
    // Two answers for each bucket, with their pauses, would alone take longer.
    world.run_millis(10_000);
    assert!(world.is_ready(0));
    assert!(world.verify().agrees());
}

#[test]
fn a_replica_with_commits_that_an_override_lost_answers_nothing_and_stops() {
    let (mut world, disks) = crate::stocked();
    let kept = world.epoch;
    [0, 3].into_iter().for_each(|node| world.stop(node));
    world.commit([(1, Put(7))]);
    world.run_millis(5_000);
    world.stop(1);
    world.starved = vec![2];
    world.begin_era(kept);
    world.start(0, disks[0].open());
    world.run_millis(50);
    let now = world.epoch;
    assert_eq!([0, 2].map(|node| world.get(node, now, 1)), ["1000", "Elsewhere"]);

    world.starved.clear();
    world.run_millis(50);
    (1..3).for_each(|node| world.start(node, disks[node as usize].open()));
    world.run_millis(50);
    assert_eq!(world.failures, [&protocol::Fatal::saw_lost_commits().0, protocol::FORKED, protocol::FORKED]);
}

#[test]
fn it_is_not_ready_while_it_replays_old_epochs() {
    let (mut world, _) = stocked();
    for (lag_seconds, is_ready) in [(0, true), (5, false), (0, true)] {
        world.lag = Duration::from_secs(lag_seconds);
        world.run_millis(10_000);
        assert_eq!(world.is_ready(0), is_ready, "{lag_seconds} s behind");
    }
}
