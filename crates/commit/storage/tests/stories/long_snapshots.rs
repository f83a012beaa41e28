//! Snapshots that their readers hold beyond the retention.

use crate::stocked;
use crate::world::World;
use crate::world::Write::{Delete, Empty, Put};
use protocol::message::admin::Admin;
use protocol::message::read::{Hold, Scan};
use protocol::{Epoch, KeyRange, Message};
use std::time::Duration;
use storage::engine::Space;

/// Renews the hold at node 0 every second.
fn hold_for(world: &mut World, snapshot: Epoch, seconds: u64) {
    for _ in 0..seconds {
        world.send(0, Hold { snapshot });
        world.run_millis(1_000);
    }
}

#[test]
fn a_held_snapshot_outlasts_the_retention_until_the_hold_lapses() {
    let (mut world, _) = stocked();
    let old = world.commit([(1, Put(1))]);
    world.commit([(1, Put(2))]);
    world.run_millis(20);
    world.send(0, Hold { snapshot: old });
    world.run_millis(59_000);
    assert_eq!(world.get(0, old, 1), "1");
    world.run_millis(2_000);
    assert_eq!(world.get(0, old, 1), "TooOld");
    assert_eq!(world.metric(0, "storage_snapshots_saved"), 0);
}

/// Between the snapshot and its hold, rows are written, a table is emptied and a range moves away.
fn survives(mut world: World, restart: impl Fn(&mut World)) {
    restart(&mut world);
    let old = world.commit_to_table((0..100).map(|number| (number, Put(1))));
    let rows = Some(world.rows.clone().into_iter().collect());
    world.commit([(0, Empty), (1, Put(2)), (2, Delete), (20_000, Put(3))]);
    world.run_millis(50);
    world.rearrange(&[(0, &[0, 1, 2], &[]), (50, &[1, 2], &[]), (60, &[0, 1, 2], &[])]);
    world.run_millis(50);
    while world.metric(0, "storage_snapshots_saved") == 0 {
        world.send(0, Hold { snapshot: old });
        world.run_millis(5);
        // Saving may take real time, in which the world's must not run away.
        std::thread::sleep(Duration::from_millis(1));
    }
    world.commit((0..50).map(|number| (number, Put(4))));
    hold_for(&mut world, old, 12);
    restart(&mut world);
    hold_for(&mut world, old, 1);
    assert_eq!(world.scan(0, old, Scan::whole(KeyRange::all())), rows);
    assert_eq!(world.get(0, world.epoch, 1), "4");

    world.run_millis(61_000);
    restart(&mut world);
    assert_eq!(world.get(0, old, 1), "TooOld", "a lapsed hold leaves nothing on disk");
}

#[test]
fn a_held_snapshot_survives_a_move_and_a_restart() {
    let (world, disks) = stocked();
    survives(world, |world| world.start(0, disks[0].open()));
}

#[cfg(feature = "rocksdb")]
#[test]
fn a_held_snapshot_survives_on_rocksdb() {
    let directory = tempfile::tempdir().unwrap();
    survives(stocked().0, |world| crate::on_rocksdb::restart(world, directory.path()));
}

#[test]
fn nodes_that_are_asked_together_save_at_times_of_their_own() {
    let (mut world, _) = stocked();
    let old = world.commit([(1, Put(1))]);
    world.run_millis(2_000);
    (0..3).for_each(|node| world.send(node, Hold { snapshot: old }));
    let mut counts = Vec::new();
    for _ in 0..100 {
        world.run_millis(5);
        counts.push((0..3).map(|node| world.metric(node, "storage_snapshots_saved")).sum::<u64>());
    }
    counts.dedup();
    assert_eq!(counts, [0, 1, 2, 3]);
}

#[test]
fn a_node_that_is_behind_saves_only_the_snapshots_that_last() {
    let (mut world, _) = stocked();
    world.lag = Duration::from_secs(1);
    world.run_millis(3_000);
    let old = world.epoch.before(world.lag + Duration::from_millis(50));
    hold_for(&mut world, old, 4);
    assert_eq!(world.metric(0, "storage_snapshots_held"), 1);
    assert_eq!(world.metric(0, "storage_snapshots_saved"), 0);
    hold_for(&mut world, old, 3);
    assert_eq!(world.metric(0, "storage_snapshots_saved"), 1);
}

#[test]
fn the_snapshots_of_readers_that_have_ended_do_not_keep_a_later_one_from_being_saved() {
    let (mut world, disks) = stocked();
    for _ in 0..20 {
        let snapshot = world.commit([(1, Put(1))]);
        hold_for(&mut world, snapshot, 2);
    }
    let old = world.commit([(1, Put(2))]);
    world.commit([(1, Put(3))]);
    // By then the first four have lapsed, and the other sixteen have not.
    hold_for(&mut world, old, 28);
    assert_eq!(world.metric(0, "storage_snapshots_saved"), 1);
    world.start(0, disks[0].open());
    hold_for(&mut world, old, 1);
    assert_eq!(world.get(0, old, 1), "2");
}

#[test]
fn a_hold_ends_at_the_lifetime_however_often_it_is_renewed() {
    let (mut world, disks) = stocked();
    world.config.snapshot_lifetime = Duration::from_secs(15);
    world.start(0, disks[0].open());
    let old = world.commit([(1, Put(1))]);
    world.commit([(1, Put(2))]);
    hold_for(&mut world, old, 14);
    assert_eq!(world.get(0, old, 1), "1");
    hold_for(&mut world, old, 2);
    assert_eq!(world.get(0, old, 1), "TooOld");
}

#[test]
fn a_hold_ends_before_it_fills_the_disk() {
    let (mut world, disks) = stocked();
    let old = world.commit([(1, Put(1))]);
    world.commit([(1, Put(2))]);
    hold_for(&mut world, old, 12);
    assert!(world.load(0, 0).holds_history);
    disks[0].set_space(Space { disk: None, total_bytes: 1 << 40, free_bytes: 1 << 20, saved_bytes: 1 << 39 });
    hold_for(&mut world, old, 6);
    assert_eq!(world.get(0, old, 1), "TooOld");
    assert_eq!(world.load(0, 0).room_bytes, Some(0));
}

#[test]
fn old_versions_give_way_before_they_fill_the_disk() {
    let (mut world, disk) = (World::new(&[(0, &[0], &[])]), storage::memory::Disk::default());
    world.config = storage::Config { write_buffer_bytes: 1 << 20, ..Default::default() };
    disk.set_space(Space { disk: None, total_bytes: 1 << 40, free_bytes: 1 << 20, saved_bytes: 0 });
    world.start(0, disk.open());
    let old = world.commit([(1, Put(1))]);
    for round in 0..200 {
        world.commit((0..10_000).map(|number| (number, Put(round))));
        world.run_millis(20);
    }
    world.run_until_flushed(0);
    let bytes = world.metric(0, "storage_history_bytes");
    assert!((8 << 20..=16 << 20).contains(&bytes), "old versions take {bytes} bytes");
    assert_eq!([old, world.epoch].map(|epoch| world.get(0, epoch, 1)), ["TooOld", "199"]);
}

#[test]
fn a_verification_that_takes_longer_than_the_retention_holds_its_epoch() {
    let (mut world, _) = stocked();
    world.commit((0..u16::MAX / 2).map(|number| (number, Put(1))));
    world.run_millis(5_000);
    let verdict = world.verify();
    let took = world.epoch.since(verdict.epoch);
    assert!(verdict.agrees() && took > 2 * world.config.retention, "after {took:?}: {verdict}");
}

#[test]
fn many_young_snapshots_are_saved_before_a_planned_restart() {
    let (mut world, disks) = stocked();
    let snapshots = [1, 2, 3, 4, 5, 6].map(|value| world.commit([(1, Put(value))]));
    let last = world.commit([(1, Put(7))]);
    world.run_millis(20);
    snapshots.into_iter().for_each(|snapshot| world.send(0, Hold { snapshot }));
    let answers = [(); 20].map(|()| {
        world.run_millis(100);
        world.send(0, Admin::SaveSnapshots(last));
        world.reply()
    });
    assert!(matches!(answers[0], Message::Admin(Admin::UnsavedSnapshots(6))));
    assert!(matches!(answers[19], Message::Admin(Admin::UnsavedSnapshots(0))));
    world.start(0, disks[0].open());
    world.run_millis(100);
    assert_eq!(snapshots.map(|snapshot| world.get(0, snapshot, 1)), ["1", "2", "3", "4", "5", "6"]);
}
