//! What a storage node promises, seen from its messages.

mod absence;
mod attachments;
#[cfg(feature = "rocksdb")]
mod damage;
mod large_epochs;
mod loans;
mod long_rows;
mod long_snapshots;
mod world;

use protocol::message::probe::{Finding, LogPosition, Question};
use protocol::message::read::{Answer, Lookup, Read, ReadReply, Scan};
use protocol::message::row_log::{ReadLog, Tables};
use protocol::row::{Filter, Test};
use protocol::{Epoch, KeyRange, KeySet, Message, Timeline};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::time::Duration;
use storage::memory::Disk;
use world::Write::{Add, Delete, Empty, Put, Touch};
use world::{World, Write, key, row};

/// Nodes 0 to 2 keep a hundred rows, and node 3 is spare.
fn stocked() -> (World, [Disk; 4]) {
    let (mut world, disks) = (World::new(&[(0, &[0, 1, 2], &[])]), <[Disk; 4]>::default());
    (0..).zip(&disks).for_each(|(number, disk)| world.start(number, disk.open()));
    world.commit((0..100).map(|number| (number, Put(1000))));
    world.run_millis(50);
    (world, disks)
}

fn scan(start: u16, end: u16) -> Scan {
    Scan { limit: 1000, ..Scan::whole(KeyRange { start: key(start), end: key(end) }) }
}

fn random_writes(random: &mut SmallRng) -> Vec<(u16, Write)> {
    let write = |random: &mut SmallRng| {
        *[Put(random.random_range(0..9)), Add(1), Add(-2), Delete, Touch].choose(random).unwrap()
    };
    (0..random.random_range(0..8)).map(|_| (random.random_range(0..100), write(random))).collect()
}

#[test]
fn each_snapshot_sees_its_own_epoch_whole() {
    let (mut world, _) = stocked();
    let before = world.epoch;
    let after = world.commit([(1, Add(-2)), (1, Add(-3)), (2, Delete), (3, Touch), (4, Put(7)), (4, Add(1))]);
    assert_eq!([1, 2, 3, 4].map(|at| world.get(0, after, at)), ["995", "none", "1000", "8"]);
    assert_eq!([1, 2, 3, 4].map(|at| world.get(0, before, at)), ["1000"; 4]);
    assert_eq!(world.get(0, Epoch(0), 1), "none");
}

#[test]
fn a_read_waits_a_little_for_its_epoch_and_no_longer() {
    let (mut world, _) = stocked();
    assert_eq!(world.get(0, Epoch(world.epoch.0 + 100), 1), "1000");
    let asked = world.epoch;
    assert_eq!(world.get(0, Epoch(asked.0 + 1000), 1), "Elsewhere");
    assert!(world.epoch.0 <= asked.0 + 10, "a replica that is far behind says so at once");
    world.starved = vec![0];
    assert_eq!(world.get(0, Epoch(world.epoch.0 + 100), 1), "Elsewhere");
}

#[test]
fn a_reader_of_another_history_is_sent_elsewhere() {
    let (mut world, _) = stocked();
    for (nonce, is_refused) in [(0, false), (1, true)] {
        let (timeline, snapshot) = (Timeline { nonce, ..Timeline::default() }, world.epoch);
        world.send(
            0,
            Read { id: 0, era: Default::default(), timeline, snapshot, lookup: Lookup::Key(key(1)) },
        );
        let Message::ReadReply(reply) = world.reply() else { panic!("not a reply to a read") };
        assert_eq!(matches!(reply.answer, Answer::Elsewhere), is_refused, "{:?}", reply.answer);
    }
}

#[test]
fn versions_are_dropped_after_the_retention() {
    let (mut world, _) = stocked();
    let old = world.commit([(1, Put(1))]);
    world.commit([(1, Put(2))]);
    world.run_millis(9_000);
    assert_eq!(world.get(0, old, 1), "1");
    world.run_millis(2_000);
    assert_eq!(world.get(0, old, 1), "TooOld");
    assert_eq!(world.metric(0, "storage_versions"), 1);
}

#[test]
fn a_table_is_emptied_at_once_by_every_node_that_has_part_of_it() {
    for rows in [10, 200] {
        let mut world = World::new(&[(0, &[0], &[])]);
        (0..2).for_each(|number| world.start(number, Disk::default().open()));
        world.run_millis(50);
        world.share_table_with(1, 5);
        world.commit_to_table((0..rows).map(|number| (number, Put(1))));
        world.run_millis(500);
        let (still, after) = (world.epoch, world.commit([(0, Empty)]));
        let count = |world: &mut World, epoch| {
            let ranges = world.ranges();
            let scans = (0..).zip(ranges).map(|(node, keys)| world.scan(node, epoch, Scan::whole(keys)));
            scans.map(|rows| rows.unwrap().len()).sum::<usize>()
        };
        assert_eq!([count(&mut world, still), count(&mut world, after)], [usize::from(rows), 0]);
    }
}

#[test]
fn a_point_read_overtakes_a_long_scan() {
    let (mut world, _) = stocked();
    world.send(
        0,
        Read {
            id: 1,
            era: Default::default(),
            timeline: Default::default(),
            snapshot: world.epoch,
            lookup: Lookup::Scan(scan(0, 100)),
        },
    );
    assert_eq!(world.get(0, world.epoch, 1), "1000");
    let Message::ReadReply(reply) = world.reply() else { panic!("not a reply to a read") };
    assert!(matches!(reply.answer, Answer::Page(page) if page.rows.len() == 8));
}

#[test]
fn a_short_scan_overtakes_a_bulk_one_of_the_same_size() {
    let (mut world, _) = stocked();
    let snapshot = world.epoch;
    world.send(
        0,
        Read {
            id: 1,
            era: Default::default(),
            timeline: Default::default(),
            snapshot,
            lookup: Lookup::Scan(Scan { bulk: true, ..scan(0, 1) }),
        },
    );
    world.send(
        0,
        Read {
            id: 2,
            era: Default::default(),
            timeline: Default::default(),
            snapshot,
            lookup: Lookup::Scan(scan(1, 2)),
        },
    );
    assert!(matches!(world.reply(), Message::ReadReply(reply) if reply.id == 2));
    assert!(matches!(world.reply(), Message::ReadReply(reply) if reply.id == 1));
}

#[test]
fn a_long_scan_that_is_asked_for_again_is_done_once() {
    let (mut world, _) = stocked();
    let read = Read {
        id: 1,
        era: Default::default(),
        timeline: Default::default(),
        snapshot: world.epoch,
        lookup: Lookup::Scan(scan(0, 100)),
    };
    (0..3).for_each(|_| world.send(0, read.clone()));
    world.reply();
    assert_eq!(world.metric(0, "storage_long_scans_total"), 1);
}

#[test]
fn a_crowd_of_scans_that_are_a_little_too_long_is_answered_in_short_turns() {
    let mut world = World::new(&[(0, &[0], &[])]);
    let usual = storage::Config::default();
    world.config = storage::Config { cache_bytes: 1 << 20, ..usual };
    world.start(0, Disk::default().open());
    let snapshot = world.commit((0..100).map(|number| (number, Put(1))));
    world.run_millis(50);
    for id in 0..200 {
        let lookup = Lookup::Scan(scan(0, 85));
        world.send(0, Read { id, era: Default::default(), timeline: Default::default(), snapshot, lookup });
    }
    let turns = Vec::from_iter((0..10).map(|_| world.replies_after_a_turn()));
    let is_whole = |reply: &Message| matches!(reply, Message::ReadReply(ReadReply { answer: Answer::Page(page), .. }) if page.rows.len() == 85);
    assert_eq!(turns.iter().flatten().filter(|reply| is_whole(reply)).count(), 200);
    assert!(turns.iter().all(|replies| replies.len() <= 50), "the stream has to wait for all of a turn");
}

#[test]
fn replicas_that_take_longer_to_answer_than_verify_to_ask_again_are_verified() {
    let mut world = World::new(&[(0, &[0, 1, 2], &[])]);
    (world.config.long_scan_rows_per_turn, world.config.page_rows) = (1, 1000);
    (0..3).for_each(|number| world.start(number, Disk::default().open()));
    world.commit((0..300).map(|number| (number, Put(1))));
    assert!(world.verify().agrees());
}

#[test]
fn a_filter_leaves_rows_out() {
    let (mut world, _) = stocked();
    let epoch = world.commit([(50, Put(5))]);
    let filters = vec![Filter { column: 0, test: Test::Between { low: 0, high: 9, scale: 0 } }];
    assert_eq!(world.scan(0, epoch, Scan { filters, ..scan(0, 100) }), Some(vec![(key(50), row(5))]));
}

#[test]
fn scans_jump_the_taken_head_of_a_queue_but_miss_no_row_that_is_given_back() {
    let mut world = World::new(&[(0, &[0], &[])]);
    world.config.short_scan_rows = 8;
    world.start(0, Disk::default().open());
    world.commit((0..1000).map(|number| (number, Put(i64::from(number < 900)))));
    let filters = vec![Filter { column: 0, test: Test::Between { low: 0, high: 0, scale: 0 } }];
    let first_free = Lookup::Scan(Scan { filters, limit: 1, ..scan(0, 1000) });
    let ask = |world: &mut World, epoch| match world.read(0, epoch, first_free.clone()) {
        Answer::Page(page) => page.rows.first().map(|(key, _)| key.clone()),
        refusal => panic!("{refusal:?}"),
    };
    let before = world.epoch;
    let pages = (0..10)
        .take_while(|_| {
            let now = world.epoch;
            ask(&mut world, now).is_none()
        })
        .count();
    assert_eq!(pages, 2, "the first two get only a short way, and teach the node");

    let given_back = world.commit([(500, Add(-1))]);
    let taken_again = world.commit([(500, Put(1))]);
    assert_eq!(ask(&mut world, given_back), Some(key(500)));
    assert_ne!(ask(&mut world, taken_again), Some(key(500)));
    assert_eq!(ask(&mut world, before), None, "what was learned says nothing of earlier epochs");
}

#[test]
fn reads_that_the_disk_cannot_keep_up_with_are_sent_elsewhere() {
    let (mut world, disks) = stocked();
    (world.config.cache_bytes, world.config.most_disk_reads, world.config.most_queued_disk_reads) = (0, 2, 3);
    world.start(0, disks[0].copy().open());
    // The engine takes only some snapshots to be on the disk.
    let refusals = (0..10).map(|_| {
        world.commit([(1, Add(1))]);
        world.run_until_flushed(0);
        let snapshot = world.epoch;
        world.run_millis(20);
        (0..8).for_each(|id| {
            world.send(
                0,
                Read {
                    id,
                    era: Default::default(),
                    timeline: Default::default(),
                    snapshot,
                    lookup: Lookup::Key(key(id as u16)),
                },
            )
        });
        let is_refusal = |reply| matches!(reply, Message::ReadReply(it) if matches!(it.answer, Answer::Busy));
        (0..8).map(|_| is_refusal(world.reply())).filter(|is_refused| *is_refused).count()
    });
    assert_eq!(refusals.max(), Some(8 - 2 - 3));
}

#[test]
fn a_crash_is_made_good_by_replay() {
    let (mut world, disks) = stocked();
    world.run_millis(1_100);
    let epoch = world.commit([(1, Add(1))]);
    world.run_millis(10);
    world.start(0, disks[0].copy().open());
    assert!(world.verify().agrees());
    assert_eq!(world.get(0, epoch, 1), "1001");
    assert_eq!(world.metric(0, "storage_copied_pages_total"), 0);
}

#[test]
fn a_snapshot_that_a_restart_has_lost_is_called_too_old() {
    let (mut world, disks) = stocked();
    let lost = world.commit([(1, Put(1))]);
    world.run_millis(10);
    world.commit([(1, Put(2))]);
    world.run_millis(1_100);
    world.start(0, disks[0].copy().open());
    assert_eq!([0, 1].map(|node| world.get(node, lost, 1)), ["TooOld", "1"]);
    assert_eq!(world.get(0, world.epoch, 1), "2");
}

#[test]
fn an_empty_disk_is_not_mistaken_for_an_empty_range() {
    let (mut world, _) = stocked();
    world.trimmed = Epoch(10);
    world.start(0, Disk::default().open());
    assert_eq!(world.get(0, world.epoch, 99), "Elsewhere");
    assert!(world.verify().agrees());
    assert_eq!(world.get(0, world.epoch, 99), "1000");
}

#[test]
fn a_range_moves_while_it_is_written_and_the_copy_survives_a_crash() {
    let (mut world, disks) = stocked();
    let random = &mut SmallRng::seed_from_u64(1);
    world.config.copy_bytes_per_second = 1_875;
    world.start(3, disks[3].open());
    world.run_millis(50);
    world.rearrange(&[(0, &[0, 1, 2], &[3])]);
    for _ in 0..300 {
        world.commit(random_writes(random));
        world.run_millis(5);
    }
    assert!(world.load(3, 0).ranges.is_empty());
    world.start(3, disks[3].copy().open());
    world.run_millis(20);
    assert_ne!(world.get(3, world.epoch, 0), "Elsewhere", "the first page was flushed");
    while world.load(3, 0).ranges.is_empty() {
        world.commit(random_writes(random));
    }
    world.rearrange(&[(0, &[1, 2, 3], &[])]);
    assert!(world.verify().agrees());
    assert_eq!(world.get(0, world.epoch, 1), "Elsewhere");
    assert_eq!(world.metric(0, "storage_disk_bytes"), 0);
}

#[test]
fn a_large_range_is_copied_as_files_through_writes_and_crashes() {
    let (mut world, disks) = stocked();
    let random = &mut SmallRng::seed_from_u64(2);
    (world.config.copy_file_bytes, world.config.copy_bytes_per_second) = (100, 2_000);
    world.start(3, disks[3].open());
    world.run_millis(50);
    world.rearrange(&[(0, &[0, 1, 2], &[3])]);
    while world.metric(3, "storage_copied_files_total") < 2 {
        world.commit(random_writes(random));
        world.run_millis(5);
    }
    // The files are on disk, and the commits that tell of them are not. Their rows must not come back to life.
    let crashed = disks[3].copy();
    world.stop(3);
    world.commit((0..100).step_by(2).map(|number| (number, Delete)));
    world.start(3, crashed.open());
    while world.load(3, 0).ranges.is_empty() {
        world.commit(random_writes(random));
    }
    world.rearrange(&[(0, &[1, 2, 3], &[])]);
    assert!(world.verify().agrees() && world.metric(3, "storage_copied_files_total") > 0);
}

#[test]
fn a_table_that_is_emptied_while_it_is_copied_as_a_file_stays_empty() {
    for delay_millis in (0..300).step_by(10) {
        let (mut world, disks) = stocked();
        world.commit_to_table((0..100).map(|number| (number, Put(1))));
        world.config.copy_file_bytes = 2_000;
        world.start(3, disks[3].open());
        world.run_millis(50);
        world.rearrange(&[(0, &[0, 1, 2], &[3])]);
        world.run_millis(delay_millis);
        world.commit([(0, Empty)]);
        world.commit_to_table([(7, Put(2))]);
        world.run_millis(2_000);
        world.rearrange(&[(0, &[1, 2, 3], &[])]);
        assert!(world.verify().agrees() && world.metric(3, "storage_copied_files_total") > 0);
    }
}

#[test]
fn a_range_that_comes_back_is_not_read_from_what_the_cache_kept_of_it() {
    let (mut world, disks) = stocked();
    world.config.swept_blocks_per_turn = 0;
    world.start(3, disks[3].open());
    for balance in [7, 8] {
        world.rearrange(&[(0, &[0, 1, 2], &[])]);
        world.commit((0..100).map(|number| (number, Put(balance))));
        world.rearrange(&[(0, &[0, 1, 2], &[3])]);
        world.run_millis(500);
        assert!((0..100).all(|key| world.get(3, world.epoch, key) == balance.to_string()));
    }
}

#[test]
fn a_copy_is_not_called_safe_before_it_is_flushed() {
    let (mut world, disks) = stocked();
    disks[3].hold_flushes(true);
    world.rearrange(&[(0, &[0, 1, 2], &[3])]);
    world.run_millis(1_000);
    assert_eq!(world.get(3, world.epoch, 99), "1000");
    assert!(world.load(3, 0).ranges.is_empty());
    disks[3].hold_flushes(false);
    world.run_millis(50);
    assert!(!world.load(3, 0).ranges.is_empty());
}

#[test]
fn nor_are_the_rows_of_a_founder_that_joins_its_own_range_again() {
    let (mut world, disks) = (World::new(&[(0, &[0, 1, 2], &[])]), <[Disk; 3]>::default());
    disks[0].hold_flushes(true);
    (0..).zip(&disks).for_each(|(number, disk)| world.start(number, disk.open()));
    world.commit([(1, Put(1))]);
    world.run_millis(50);
    assert!(!world.load(0, 0).ranges.is_empty(), "a replica would replay the journals");
    world.rearrange(&[(0, &[1, 2], &[0])]);
    world.run_millis(50);
    assert!(world.load(0, 0).ranges.is_empty());
    disks[0].hold_flushes(false);
    world.run_millis(1_100);
    assert!(!world.load(0, 0).ranges.is_empty());
}

#[test]
fn a_copy_returns_to_a_source_that_was_silent_when_the_other_dies_or_loses_its_disk() {
    for loses_disk in [false, true] {
        let (mut world, disks) = stocked();
        world.run_millis(1_100);
        world.config.copy_bytes_per_second = 1_000;
        world.start(3, disks[3].open());
        (1..=2).for_each(|number| world.stop(number));
        world.rearrange(&[(0, &[1, 2], &[3])]);
        world.run_millis(5_000);
        world.start(2, disks[2].open());
        while world.metric(3, "storage_copied_pages_total") == 0 {
            world.run_millis(5);
        }
        world.stop(2);
        world.start(1, disks[1].open());
        if loses_disk {
            world.run_millis(50);
            (world.trimmed, world.starved) = (Epoch(10), vec![2]);
            world.start(2, Disk::default().open());
        }
        assert!(world.load(3, 0).ranges.is_empty());
        world.run_millis(30_000);
        assert!(!world.load(3, 0).ranges.is_empty(), "the copy is stuck");
    }
}

#[test]
fn a_page_of_the_row_log_ends_where_its_range_left_the_node() {
    let mut world = World::new(&[(0, &[0, 1, 2], &[]), (50, &[0, 1, 2], &[])]);
    (0..3).for_each(|number| world.start(number, Disk::default().open()));
    world.add_slot();
    world.run_millis(50);
    let logged = world.commit_to_table([(1, Put(1))]);
    world.run_millis(50);
    world.rearrange(&[(0, &[1, 2], &[]), (50, &[0, 1, 2], &[])]);
    world.run_millis(50);
    let missed = world.commit_to_table([(1, Put(2))]);
    world.run_millis(50);

    let (keys, from) = (KeySet::from_iter([world.ranges().remove(0)]), LogPosition::start_of(logged));
    let question = ReadLog { keys: keys.clone(), tables: Tables::All, from, wants_old_rows: true };
    let Some(Finding::RowLog(page)) = world.probe(0, missed, Question::RowLog(question)) else {
        panic!("no page of the log")
    };
    assert_eq!((page.keys, Vec::from_iter(page.changes.iter().map(|it| it.0))), (keys, vec![logged]));
    assert!(page.rest.epoch <= missed, "its reader would skip {missed}, and go on at {:?}", page.rest);
}

#[test]
fn a_split_and_a_merge_copy_nothing() {
    let (mut world, _) = stocked();
    world.run_until_flushed(0);
    let middle = world.load(0, 0).ranges[0].middle.clone().unwrap();
    assert!(key(39) < middle && middle < key(60), "{middle:?}");
    for layout in [&[(0, &[0, 1, 2][..], &[][..]), (50, &[0, 1, 2], &[])][..], &[(0, &[0, 1, 2], &[])]] {
        world.rearrange(layout);
        world.commit([(1, Add(1)), (99, Add(1))]);
        assert!(world.verify().agrees());
    }
    assert_eq!(world.metric(0, "storage_copied_pages_total"), 0);
}

#[test]
fn a_bad_block_is_never_served_and_gets_repaired() {
    let (mut world, disks) = stocked();
    world.trimmed = Epoch(10);
    world.run_until_flushed(0);
    (0..20).for_each(|seed| disks[0].corrupt(&mut SmallRng::seed_from_u64(seed)));
    assert!(world.verify().agrees());
    assert_eq!(world.metric(0, "storage_corruptions_total"), 1);
}

/// The peers have the newest row only in memory, and it goes bad as they write it.
#[test]
fn a_damaged_file_is_kept_until_its_peers_have_read_what_they_had_yet_to_flush() {
    let mut world = World::new(&[(0, &[0, 1, 2], &[])]);
    let (disks, file) = (<[Disk; 3]>::default(), KeyRange { start: key(0), end: key(100) });
    world.config.cache_bytes = 0;
    (0..).zip(&disks).for_each(|(number, disk)| world.start(number, disk.open()));
    world.commit([(1, Put(1))]);
    (0..3).for_each(|number| world.run_until_flushed(number));
    world.config.flush_interval = Duration::from_secs(10);
    (1..3).for_each(|number| world.start(number, disks[number as usize].open()));
    world.commit([(2, Put(2))]);
    world.run_until_flushed(0);
    world.trimmed = world.epoch;

    disks[1..].iter().for_each(|disk| assert!(!disk.corrupt_key(key(2), file.clone())));
    assert!(disks[0].corrupt_key(key(1), file));
    disks[0].compact();
    world.run_millis(30_000);
    for number in 0..3 {
        assert_eq!([1, 2].map(|at| world.get(number, world.epoch, at)), ["1", "2"], "node {number}");
    }
    assert!(!disks.iter().any(Disk::is_corrupt));
}

#[test]
fn a_full_disk_or_another_nodes_stops_the_process() {
    let (mut world, disks) = stocked();
    disks[0].set_full(true);
    world.run_millis(1_100);
    world.start(2, disks[1].copy().open());
    world.run_millis(5);
    assert!(
        world.failures[0].contains("no space") && world.failures[1].contains("n1"),
        "{:?}",
        world.failures
    );
}

#[test]
fn verify_notices_another_order_even_when_the_rows_agree() {
    let (mut world, _) = stocked();
    world.mislead(0, &[(1, Add(1)), (1, Add(2))], &[(1, Add(2)), (1, Add(1))]);
    assert!(world.verify().ranges[0].differs());
}

#[test]
fn verify_notices_other_rows_even_when_the_order_agrees() {
    let (mut world, _) = stocked();
    world.mislead(0, &[(1, Put(1))], &[(1, Put(2))]);
    world.run_millis(50);
    world.rearrange(&[(0, &[0, 1, 2], &[]), (50, &[0, 1, 2], &[])]);
    assert_eq!(world.verify().ranges.iter().map(|range| range.agrees()).collect::<Vec<_>>(), [false, true]);
}

#[test]
fn verify_does_not_pass_a_silent_replica() {
    let (mut world, _) = stocked();
    world.stop(2);
    assert!(!world.verify().agrees());
}

#[test]
fn verify_waits_for_a_repair_and_reads_again_only_what_it_could_not_compare() {
    let (mut world, disks) = stocked();
    world.start(3, disks[3].open());
    world.rearrange(&[(0, &[0, 1], &[]), (50, &[0, 1, 2], &[])]);
    world.run_millis(50);
    world.stop(2);
    let verdict = world.verify_beside(|world| {
        world.run_millis(20_000);
        world.rearrange(&[(0, &[0, 1], &[]), (50, &[0, 1, 2], &[3])]);
        world.run_millis(30_000);
        world.rearrange(&[(0, &[0, 1], &[]), (50, &[0, 1, 3], &[])]);
    });
    let epochs = Vec::from_iter(verdict.ranges.iter().map(|range| range.epoch));
    assert!(verdict.agrees() && epochs.len() == 2 && epochs[0] == verdict.epoch, "{verdict}");
    assert!(epochs[1] > verdict.epoch && verdict.to_string().contains("(100 rows)"), "{verdict}");
}

#[test]
fn one_sweep_gives_the_checksum_of_many_pages() {
    let (mut world, disks) = stocked();
    (world.config.sweep_pages, world.config.page_rows) = (1, 1000);
    world.start(0, disks[0].open());
    (world.config.sweep_pages, world.config.page_rows) = (100, 8);
    world.start(1, disks[1].open());
    world.run_millis(500);
    let (epoch, keys) = (world.epoch, KeyRange { start: key(0), end: key(100) });
    let [whole, swept] = [0, 1].map(|node| world.probe(node, epoch, Question::Sweep(keys.clone())));
    assert!(matches!(whole, Some(Finding::Contents { contents, rest: None }) if contents.rows == 100));
    assert_eq!(whole, swept);
}

/// Random scans at random epochs, while node 0 is restarted by `restart` and node 3 comes and goes.
fn scans_match_the_model(world: &mut World, seed: u64, mut restart: impl FnMut(&mut World, &mut SmallRng)) {
    let random = &mut SmallRng::seed_from_u64(seed);
    let (mut past, mut answered) = (Vec::new(), 0);
    for _ in 0..300 {
        match random.random_range(0..50) {
            0 => restart(world, random),
            1 => world.rearrange(&[(0, &[0, 1, 2], &[]), (random.random_range(1..99), &[0, 1, 2], &[3])]),
            2 => world.trimmed = world.epoch.before(std::time::Duration::from_millis(100)),
            _ => past.push((world.commit(random_writes(random)), world.rows.clone())),
        }
        let Some((epoch, rows)) = past[past.len().saturating_sub(5)..].choose(random) else { continue };
        let (start, length) = (random.random_range(0..10) * 10, random.random_range(0..30));
        let scan = Scan {
            reverse: random.random(),
            limit: random.random_range(1..20),
            ..scan(start, start + length)
        };
        let Some(mut found) = world.scan(*[0, 3].choose(random).unwrap(), *epoch, scan.clone()) else {
            continue;
        };
        if scan.reverse {
            found.reverse();
        }
        let expected =
            rows.range(scan.range.start..scan.range.end).map(|(key, row)| (key.clone(), row.clone()));
        assert_eq!(found, expected.collect::<Vec<_>>(), "seed {seed}");
        answered += 1;
    }
    assert!(answered > 50, "seed {seed}: only {answered} scans were answered");
    world.rearrange(&[(0, &[0, 1, 2], &[3])]);
    world.run_millis(1_000);
    world.rearrange(&[(0, &[0, 1, 2, 3], &[])]);
    let verdict = world.verify();
    assert!(verdict.agrees(), "seed {seed}: {verdict}");
}

#[test]
fn scans_match_the_model_through_crashes_and_moves() {
    for seed in 0..40 {
        let (mut world, disks) = stocked();
        scans_match_the_model(&mut world, seed, |world, random| {
            disks[0].crash(random);
            world.start(0, disks[0].open());
        });
    }
}

#[cfg(feature = "rocksdb")]
mod on_rocksdb {
    use super::*;
    use std::path::Path;
    use storage::rocks::Rocks;

    pub fn restart(world: &mut World, directory: &Path) {
        world.stop(0);
        world.start(0, Rocks::open(directory, 32 << 20).unwrap());
    }

    #[test]
    fn scans_match_the_model_through_restarts() {
        let ((mut world, _), directory) = (stocked(), tempfile::tempdir().unwrap());
        restart(&mut world, directory.path());
        scans_match_the_model(&mut world, 0, |world, _| restart(world, directory.path()));
    }

    #[test]
    fn a_replica_is_rebuilt_from_files_through_writes_and_restarts() {
        let ((mut world, _), directory) = (stocked(), tempfile::tempdir().unwrap());
        let random = &mut SmallRng::seed_from_u64(3);
        (world.config.copy_file_bytes, world.trimmed) = (100, Epoch(10));
        for _ in 0..3 {
            restart(&mut world, directory.path());
            while world.metric(0, "storage_copied_files_total") == 0 {
                world.commit(random_writes(random));
                world.run_millis(5);
            }
        }
        assert!(world.verify().agrees());
    }

    #[test]
    fn a_store_that_outgrows_its_memory_knows_which_reads_need_the_disk() {
        use storage::engine::{Delay, Effort, Engine, Error, Snapshot};
        let directory = tempfile::tempdir().unwrap();
        let mut engine = Rocks::open(directory.path(), 1).unwrap();
        engine.put(&key(1), &row(1));
        let unflushed = engine.commit().unwrap();
        assert!(!engine.is_congested().unwrap() && !engine.has_outgrown_memory());
        assert_eq!(unflushed.get_with(&key(1), Effort::Memory).unwrap(), Some(row(1)));
        drop(unflushed);
        engine.start_flush().unwrap();
        while !engine.is_flushed().unwrap() {
            std::thread::yield_now();
        }
        assert!(!engine.is_congested().unwrap() && engine.has_outgrown_memory());
        let rows = engine.commit().unwrap();
        assert!(matches!(rows.get_with(&key(1), Effort::Memory), Err(Error::Slow(Delay::Disk))));
        assert_eq!(rows.get(&key(1)).unwrap(), Some(row(1)));
        assert_eq!(rows.get_with(&key(1), Effort::Memory).unwrap(), Some(row(1)));
    }

    /// The first is written, and the second comes in a file. Each has a short row before it.
    fn store_with_long_rows(directory: &Path, long: &bytes::Bytes) -> Rocks {
        use storage::engine::{Engine, SortedFile};
        let mut engine = Rocks::open(directory, 32 << 20).unwrap();
        engine.put(&key(10), &row(1));
        engine.put(&key(20), long);
        drop(engine.commit().unwrap());
        let mut file = engine.new_file();
        file.append(&[(key(30), row(3)), (key(40), long.clone())]).and_then(|()| file.finish()).unwrap();
        engine.ingest(file).unwrap();
        flush(&mut engine);
        drop(engine);
        Rocks::open(directory, 32 << 20).unwrap()
    }

    fn flush(engine: &mut impl storage::engine::Engine) {
        engine.start_flush().unwrap();
        while !engine.is_flushed().unwrap() {
            std::thread::yield_now();
        }
    }

    #[test]
    fn rows_that_come_in_key_order_go_straight_to_the_last_level() {
        use storage::engine::{BatchWriter, Engine, Snapshot};
        let (directory, row) = (tempfile::tempdir().unwrap(), noise(1000));
        let mut engine = Rocks::open(directory.path(), 32 << 20).unwrap();
        let key =
            |bucket, number: u32| protocol::Key::new(bucket, protocol::TableId(99), &number.to_be_bytes());
        for first in [0, 3000, 6000] {
            let run = |bucket| (first..first + 3000).map(move |number| key(bucket, number));
            let keys = Vec::from_iter(run(1).chain([key(2, 0)]).chain(run(3)));
            engine.batch_writer().write(&[], keys.iter().map(|key| (&key[..], Some(&row[..])))).unwrap();
        }
        assert_eq!(engine.commit().unwrap().first_keys(&KeyRange::all(), usize::MAX).unwrap().len(), 18_001);
        drop(engine);
        let database = rocksdb::DB::open(&Default::default(), directory.path().join("rows")).unwrap();
        let files = database.live_files().unwrap();
        assert_eq!(files.iter().filter(|file| (file.level, file.num_entries) == (6, 3000)).count(), 6);
    }

    fn noise(bytes: usize) -> bytes::Bytes {
        let mut noise = vec![0; bytes];
        SmallRng::seed_from_u64(1).fill(&mut noise[..]);
        noise.into()
    }

    #[test]
    fn a_scan_reads_no_long_row_that_is_beyond_its_keys() {
        use rocksdb::perf::{PerfContext, PerfMetric, PerfStatsLevel, set_perf_stats};
        use storage::engine::{Engine, Snapshot};
        let directory = tempfile::tempdir().unwrap();
        let rows = store_with_long_rows(directory.path(), &noise(2 << 20)).commit().unwrap();
        set_perf_stats(PerfStatsLevel::EnableCount);
        let mut counters = PerfContext::default();
        counters.reset();
        for (start, end, count) in [(10, 15, 1), (15, 20, 0), (25, 35, 1), (35, 40, 0)] {
            let keys = KeyRange { start: key(start), end: key(end) };
            assert_eq!(rows.first_keys(&keys, 9).unwrap().len(), count);
        }
        assert!(counters.metric(PerfMetric::BlockReadByte) < 1 << 20);
    }

    #[test]
    fn long_rows_are_read_measured_replaced_and_deleted_like_any() {
        use storage::engine::{Engine, Snapshot, Walk};
        let (directory, long) = (tempfile::tempdir().unwrap(), noise(2 << 20));
        let mut engine = store_with_long_rows(directory.path(), &long);
        let lengths = |rows: &<Rocks as Engine>::Snapshot| {
            let mut lengths = Vec::new();
            let visit = |key: &[u8], row: &[u8]| {
                assert!(rows.get(key).unwrap().is_some_and(|same| same == row));
                lengths.push(row.len());
                std::ops::ControlFlow::Continue(())
            };
            rows.scan(&KeyRange::all(), Walk::default(), visit).unwrap();
            lengths
        };
        let (before, short) = (engine.commit().unwrap(), row(1).len());
        assert!(engine.size_bytes(&KeyRange::all()) > 4 << 20);
        let like_a_stand_in = b"\xff\x00its value is long";
        engine.put(&key(10), like_a_stand_in);
        engine.put(&key(20), &row(2));
        engine.put(&key(30), &long);
        engine.delete_range(&KeyRange { start: key(35), end: key(45) });
        engine.put(&key(50), &long);
        engine.delete(&key(50));
        let after = engine.commit().unwrap();
        flush(&mut engine);
        assert_eq!(lengths(&before), [short, long.len(), short, long.len()]);
        assert_eq!(lengths(&after), [like_a_stand_in.len(), short, long.len()]);
    }

    #[test]
    fn a_bad_block_costs_only_the_rows_of_its_file() {
        let ((mut world, _), directory) = (stocked(), tempfile::tempdir().unwrap());
        restart(&mut world, directory.path());
        world.commit((0..2000).map(|number| (number, Put(7))));
        world.run_until_flushed(0);
        world.stop(0);

        let mut options = rocksdb::Options::default();
        options.set_target_file_size_base(1);
        let database = rocksdb::DB::open(&options, directory.path().join("rows")).unwrap();
        let mut thoroughly = rocksdb::CompactOptions::default();
        thoroughly.set_bottommost_level_compaction(rocksdb::BottommostLevelCompaction::Force);
        database.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &thoroughly);
        let mut files = database.live_files().unwrap();
        drop(database);
        files.sort_by(|left, right| left.start_key.cmp(&right.start_key));
        let path = format!("{}/rows{}", directory.path().display(), files[1].name);
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[100] ^= 1;
        std::fs::write(&path, bytes).unwrap();

        world.trimmed = Epoch(10);
        restart(&mut world, directory.path());
        world.commit((0..2000).map(|number| (number, Add(1))));
        assert!(world.verify().agrees());
        let row_bytes = (key(0).len() + row(8).len()) as u64;
        // The bad block has all rows of the file but the last. Just those are fetched at once, and the file once it is deleted.
        world.run_millis(3000);
        assert!(world.verify().agrees() && !Path::new(&path).exists());
        assert_eq!(world.metric(0, "storage_copied_bytes_total"), (2 * files[1].num_entries - 1) * row_bytes);
        assert_eq!(world.metric(0, "storage_corruptions_total"), 1);
    }

    #[test]
    fn a_flipped_bit_in_any_file_is_repaired() {
        for name in [".sst", "MANIFEST", "CURRENT"] {
            let ((mut world, _), directory) = (stocked(), tempfile::tempdir().unwrap());
            restart(&mut world, directory.path());
            world.run_until_flushed(0);
            world.stop(0);
            // Without the note, which 0.4.0 does not write, the manifest's spare is of no use.
            std::fs::remove_file(directory.path().join("rows/SYNCED")).unwrap();
            let files =
                std::fs::read_dir(directory.path().join("rows")).unwrap().map(|file| file.unwrap().path());
            for path in files.filter(|path| path.to_string_lossy().contains(name)) {
                let mut bytes = std::fs::read(&path).unwrap();
                let place = bytes.len() / 8;
                bytes[place] ^= 1;
                std::fs::write(&path, bytes).unwrap();
            }
            world.trimmed = Epoch(10);
            restart(&mut world, directory.path());
            assert!(world.verify().agrees(), "{name}");
            assert!(world.metric(0, "storage_copied_pages_total") > 0, "{name}");
        }
    }
}
