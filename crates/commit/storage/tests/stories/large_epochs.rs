//! An epoch that takes many turns to apply, and the reads that go on meanwhile.

use crate::world::Write::{Add, Empty, Put};
use crate::world::{World, key};
use crate::{random_writes, scan};
use protocol::message::read::Scan;
use protocol::{Epoch, KeyRange};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use storage::engine::Engine;
use storage::memory::Disk;

/// The one node of this world has begun an epoch that takes it some seconds. Also returns that epoch.
fn amid_a_large_epoch(engine: impl Engine, has_slot: bool) -> (World, Epoch) {
    let mut world = World::new(&[(0, &[0], &[])]);
    (world.config.large_epoch_bytes, world.config.most_foreseen_keys) = (4000, 8);
    world.start(0, engine);
    if has_slot {
        world.add_slot();
    }
    world.commit((1..100).map(|number| (number, Put(1000))));
    world.run_millis(1500);
    let large = world.commit_to_table((0..10_000).map(|number| (number, Put(1))));
    world.run_millis(20);
    (world, large)
}

fn applied(world: &mut World) -> Epoch {
    world.load(0, u64::MAX).applied
}

fn all_rows(world: &mut World) -> Vec<(protocol::Key, bytes::Bytes)> {
    let now = world.epoch;
    while applied(world) < now {}
    world.scan(0, world.epoch, Scan::whole(KeyRange::all())).unwrap()
}

fn others_are_read_meanwhile(engine: impl Engine, has_slot: bool) {
    let ((mut world, large), random) =
        (amid_a_large_epoch(engine, has_slot), &mut SmallRng::seed_from_u64(1));
    for round in 0..10 {
        let writes = random_writes(random).into_iter().filter(|(number, _)| *number > 0);
        let snapshot = world.commit(writes.chain([(100, if round == 0 { Put(0) } else { Add(1) })]));
        if round == 5 {
            world.add_slot();
        }
        let start = random.random_range(1..90);
        let mut expected = Vec::from_iter(
            world.rows.range(key(start)..key(start + 10)).map(|(k, v)| (k.clone(), v.clone())),
        );
        world.commit(random_writes(random));
        let reverse = round % 2 == 1;
        if reverse {
            expected.reverse();
        }
        assert_eq!(world.scan(0, snapshot, Scan { reverse, ..scan(start, start + 10) }), Some(expected));
        assert_eq!(world.get(0, snapshot, 100), round.to_string());
    }
    assert_eq!(world.scan(0, large, scan(0, 1)), None, "its own rows have to wait");
    assert!(applied(&mut world) < large);
    assert_eq!(all_rows(&mut world), Vec::from_iter(world.rows.clone()));
}

#[test]
fn other_keys_are_read_at_later_snapshots_while_a_large_epoch_is_applied() {
    others_are_read_meanwhile(Disk::default().open(), false);
    others_are_read_meanwhile(Disk::default().open(), true);
}

#[cfg(feature = "rocksdb")]
#[test]
fn so_they_are_where_another_thread_commits_it() {
    let directory = tempfile::tempdir().unwrap();
    others_are_read_meanwhile(storage::rocks::Rocks::open(directory.path(), 32 << 20).unwrap(), false);
}

#[test]
fn a_table_that_is_emptied_behind_a_large_epoch_shows_no_old_row() {
    let mut world = World::new(&[(0, &[0], &[])]);
    world.config.large_epoch_bytes = 4000;
    world.start(0, Disk::default().open());
    world.commit_to_table([(1, Put(1))]);
    world.commit((1..5000).map(|number| (number, Put(1))));
    let emptied = world.commit([(0, Empty)]);
    assert!(world.scan(0, emptied, scan(0, 1)).is_none_or(|rows| rows.is_empty()));
}

/// Each size of the write buffer makes it fill at another point of an epoch that takes several turns.
#[test]
fn a_delta_is_applied_once_wherever_the_buffer_fills_during_a_flush() {
    for (kilobytes, has_slot) in (4..40).flat_map(|size| [(size, true), (size, false)]) {
        let (mut world, disk) = (World::new(&[(0, &[0], &[])]), Disk::default());
        (world.config.large_epoch_bytes, world.config.write_buffer_bytes) = (8000, kilobytes << 10);
        world.start(0, disk.open());
        if has_slot {
            world.add_slot();
        }
        world.commit_to_table((1..100).map(|number| (number, Put(0))));
        disk.slow_writers(u32::MAX);
        for _ in 0..10 {
            world.commit_to_table((1..100).map(|number| (number, Add(1))));
            world.run_millis(100);
        }
        disk.slow_writers(0);
        assert!(
            all_rows(&mut world) == Vec::from_iter(world.rows.clone()),
            "rows differ with {kilobytes} KiB"
        );
    }
}

#[test]
fn a_store_whose_flushes_cannot_keep_up_tells_the_sequencer() {
    let (mut world, disk) = (World::new(&[(0, &[0], &[])]), Disk::default());
    world.config.write_buffer_bytes = 8 << 10;
    world.start(0, disk.open());
    world.commit_to_table([(1, Put(0))]);
    world.run_millis(1500);
    disk.slow_writers(u32::MAX);
    let write = |_| {
        world.run_millis(20);
        world.commit_to_table((1..100).map(|number| (number, Put(1))))
    };
    let epochs = Vec::from_iter((0..200).map(write));
    world.run_millis(1500);
    assert!(applied(&mut world) < world.reported, "a short wait for the disk is to hold back no writer");
    assert!(world.reported < epochs[150]);
}

#[test]
fn a_crash_amid_a_large_epoch_keeps_none_of_it() {
    let disk = Disk::default();
    let (mut world, large) = amid_a_large_epoch(disk.open(), false);
    world.run_millis(2000);
    world.stop(0);
    world.starved = vec![0];
    world.start(0, disk.open());
    world.run_millis(20);
    let before = applied(&mut world);
    assert!(before < large);
    assert_eq!(world.scan(0, before, scan(0, 1)), Some(Vec::new()));
    world.starved.clear();
    assert_eq!(all_rows(&mut world), Vec::from_iter(world.rows.clone()));
}

/// The repair asks twice for the present epoch. The stream stalls at each turn of it, so each answer is held up in one of them.
#[test]
fn a_repair_goes_on_after_the_store_has_dropped_its_backlog() {
    for turns in 0..80 {
        let (mut world, disks) = (World::new(&[(0, &[0, 1, 2], &[])]), <[Disk; 3]>::default());
        world.config.write_buffer_bytes = 8 << 10;
        (0..).zip(&disks).for_each(|(number, disk)| world.start(number, disk.open()));
        world.commit([(1, Put(7))]);
        world.run_until_flushed(0);
        assert!(disks[0].corrupt_key(key(1), KeyRange::only(key(1))));
        disks[0].compact();
        let is_found = |_| {
            world.run_millis(5);
            world.metric(0, "storage_keeps_damaged_files") == 1
        };
        assert!((0..1000).any(is_found));
        world.run_millis(5 * turns);

        disks[0].slow_writers(u32::MAX);
        (0..10).for_each(|value| _ = world.commit_to_table((1..100).map(|number| (number, Put(value)))));
        world.run_millis(50);
        world.send(0, protocol::message::admin::Admin::SkipIfBefore(Epoch(u64::MAX)));
        world.run_millis(5);
        disks[0].slow_writers(0);
        world.run_millis(5000);
        assert_eq!(world.metric(0, "storage_overtaken_by_trimming_total"), 1, "after {turns} turns");
        assert!(!disks[0].is_corrupt() && world.is_ready(0), "a stall after {turns} turns ends the repair");
        assert_eq!(world.get(0, world.epoch, 1), "7");
    }
}
