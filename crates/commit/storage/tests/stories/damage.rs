//! Damaged files on RocksDB: nothing that may be the last copy is deleted.

use super::*;
use protocol::message::probe::{Finding, LogPosition, Question};
use protocol::message::row_log::{ReadLog, Tables};
use protocol::{Key, KeyRange, KeySet};
use std::path::{Path, PathBuf};
use storage::engine::Engine;
use storage::rocks::Rocks;
use tempfile::TempDir;

const ROWS: u16 = 4000;

fn open(directory: &TempDir) -> Rocks {
    Rocks::open(directory.path(), 32 << 20).unwrap()
}

/// Three replicas that have flushed their rows and stopped. The journals no longer have those rows.
fn flushed() -> (World, [TempDir; 3]) {
    flushed_after(|world| {
        world.commit((0..ROWS).map(|number| (number, Put(i64::from(number) * 0x1234_5678_9abc))));
    })
}

fn flushed_after(write: impl FnOnce(&mut World)) -> (World, [TempDir; 3]) {
    let mut world = World::new(&[(0, &[0, 1, 2], &[])]);
    (world.config.page_rows, world.config.long_scan_rows_per_turn) = (200, 200);
    // So that all is in one file.
    world.config.write_buffer_bytes = 8 << 20;
    let directories = [(); 3].map(|()| tempfile::tempdir().unwrap());
    (0..).zip(&directories).for_each(|(number, directory)| world.start(number, open(directory)));
    write(&mut world);
    world.run_millis(50);
    (0..3).for_each(|number| world.run_until_flushed(number));
    (0..3).for_each(|number| world.stop(number));
    world.trimmed = Epoch(1);
    (world, directories)
}

fn files(directory: &Path, part: &str) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries.filter(|it| it.file_name().to_string_lossy().contains(part)).map(|it| it.path()).collect()
}

/// Flips a bit so many thousandths of the way through the largest table file.
fn damage(directory: &TempDir, thousandths: usize) -> PathBuf {
    let tables = files(&directory.path().join("rows"), ".sst").into_iter();
    let path = tables.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut bytes = std::fs::read(&path).unwrap();
    let offset = (bytes.len() - 1) * thousandths / 1000;
    bytes[offset] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    path
}

/// Flushes take real time, so this cannot be a fixed number of turns.
fn run_until_repaired(world: &mut World) {
    let is_repaired = |world: &World| {
        let state = |number| {
            ["keeps_damaged_files", "ranges_copying", "ranges"]
                .map(|name| world.metric(number, &format!("storage_{name}")))
        };
        (0..3).all(|number| state(number) == [0, 0, 1])
    };
    let started = std::time::Instant::now();
    // Verifying may itself find damage, or end just as a store is erased.
    while [is_repaired(world), world.verify().agrees(), is_repaired(world)] != [true; 3] {
        assert!(started.elapsed().as_secs() < 60, "no repair: {} {:?}", world.verify(), world.failures);
    }
}

fn assert_has_every_row(world: &mut World, number: u64) {
    for reverse in [false, true] {
        let mut rows = world.scan(number, world.epoch, Scan { reverse, ..scan(0, ROWS) }).unwrap();
        rows.sort();
        assert!(rows == Vec::from_iter(world.rows.clone()), "node {number} has {} rows", rows.len());
    }
}

#[test]
fn replicas_that_are_all_damaged_in_different_blocks_repair_each_other() {
    let (mut world, directories) = flushed();
    for (number, directory) in directories.iter().enumerate() {
        damage(directory, 100 + 200 * number);
        world.start(number as u64, open(directory));
    }
    world.commit((0..ROWS).step_by(700).map(|number| (number, Add(1))));
    run_until_repaired(&mut world);
    for number in 0..3 {
        assert_has_every_row(&mut world, number);
        assert_eq!(world.metric(number, "storage_corruptions_total"), 1);
    }
}

/// The first replica has the only sound log, and would erase it for a bad row that its peers can both read.
#[test]
fn a_row_log_is_kept_until_a_peer_has_read_its_own() {
    let mut from = LogPosition::start_of(Epoch(0));
    let (mut world, directories) = flushed_after(|world| {
        world.add_slot();
        from.epoch = world.epoch.next();
        world.run_millis(10);
        for start in (0..ROWS).step_by(200) {
            world.commit_to_table((start..start + 200).map(|it| (it, Put(i64::from(it) * 0x1234_5678_9abc))));
        }
        world.run_millis(200);
    });
    start_damaged_at(&mut world, &directories, [100, 750, 750]);
    assert_eq!(count_logged_changes(&mut world, 1, from), usize::from(ROWS));
    assert_eq!(world.metric(1, "storage_corruptions_total"), 1);
}

#[test]
fn row_logs_that_are_all_damaged_in_different_parts_of_one_epoch_repair_each_other() {
    let mut from = LogPosition::start_of(Epoch(0));
    let (mut world, directories) = flushed_after(|world| {
        world.add_slot();
        from.epoch = world.epoch.next();
        world.run_millis(10);
        world.commit_to_table((0..ROWS * 10).map(|it| (it, Put(i64::from(it) * 0x1234_5678_9abc))));
        world.run_millis(5000);
    });
    start_damaged_at(&mut world, &directories, [700, 800, 900]);
    for number in 0..3 {
        assert_eq!(count_logged_changes(&mut world, number, from.clone()), usize::from(ROWS * 10));
        assert!(world.metric(number, "storage_corruptions_total") > 0);
    }
}

#[test]
fn a_row_log_that_a_full_disk_has_trimmed_is_fetched_again() {
    let (mut world, disks) =
        (World::new(&[(0, &[0, 1, 2], &[])]), [(); 3].map(|()| storage::memory::Disk::default()));
    world.config.row_log_trim_interval = std::time::Duration::from_millis(100);
    (0..).zip(&disks).for_each(|(number, disk)| world.start(number, disk.open()));
    world.add_slot();
    let from = LogPosition::start_of(world.epoch.next());
    world.run_millis(10);
    for free_bytes in [1 << 20, 1 << 39] {
        disks[0].set_space(storage::engine::Space {
            disk: None,
            total_bytes: 1 << 40,
            free_bytes,
            saved_bytes: 0,
        });
        for number in 0..100 {
            world.commit_to_table([(number + 100 * u16::from(free_bytes > 1 << 20), Put(1))]);
            world.run_millis(100);
        }
        assert_eq!(world.load(0, 0).row_log_overrun >= from.epoch, free_bytes == 1 << 20);
    }
    assert_eq!(count_logged_changes(&mut world, 0, from), 200);
}

/// Returns once the replicas agree.
fn start_damaged_at(world: &mut World, directories: &[TempDir; 3], thousandths: [usize; 3]) {
    for ((number, directory), thousandths) in (0..).zip(directories).zip(thousandths) {
        // One file, in which the rows come first and the log last.
        let database = rocksdb::DB::open(&Default::default(), directory.path().join("rows")).unwrap();
        database.compact_range(None::<&[u8]>, None::<&[u8]>);
        drop(database);
        damage(directory, thousandths);
        world.start(number, open(directory));
    }
    run_until_repaired(world);
}

fn count_logged_changes(world: &mut World, number: u64, mut from: LogPosition) -> usize {
    let (end, started, mut changes) = (world.epoch, std::time::Instant::now(), 0);
    while from.epoch <= end {
        assert!(started.elapsed().as_secs() < 60, "the log has a hole at {from:?}");
        let question = ReadLog {
            keys: KeySet::from_iter([KeyRange::all()]),
            tables: Tables::All,
            from: from.clone(),
            wants_old_rows: true,
        };
        let Some(Finding::RowLog(page)) = world.probe(number, end, Question::RowLog(question)) else {
            continue;
        };
        assert!(page.lost.is_empty(), "the log is lost at {from:?}");
        if page.awaited.is_empty() && !page.keys.is_empty() {
            changes += page.changes.iter().flat_map(|(_, changes)| changes.iter()).count();
            from = page.rest;
        }
    }
    changes
}

#[test]
fn the_last_replica_answers_for_its_sound_blocks_through_restarts() {
    for reverse in [false, true] {
        let (mut world, directories) = flushed();
        let file = damage(&directories[0], 100);
        damage(&directories[0], 500);
        for _ in 0..2 {
            world.stop(0);
            world.start(0, open(&directories[0]));
            for start in (0..ROWS).step_by(150) {
                world.run_millis(100);
                world.read_and_ignore(0, Lookup::Scan(Scan { reverse, ..scan(start, start + 150) }));
            }
            world.run_millis(5000);
            let answers = (0..ROWS).step_by(40).map(|number| world.get(0, world.epoch, number));
            let refused = answers.filter(|answer| answer == "Elsewhere").count();
            assert!((2..=12).contains(&refused), "{refused} of 100 rows are refused");
            assert!(file.exists() && world.metric(0, "storage_corruptions_total") <= 2);
        }
    }
}

#[test]
fn damage_anywhere_in_a_table_file_is_repaired() {
    for thousandths in (0..700).step_by(140).chain((700..=1000).step_by(15)) {
        let (mut world, directories) = flushed();
        damage(&directories[0], thousandths);
        (0..).zip(&directories).for_each(|(number, directory)| world.start(number, open(directory)));
        run_until_repaired(&mut world);
        assert_has_every_row(&mut world, 0);
    }
}

#[test]
fn a_store_that_cannot_be_opened_is_kept_until_its_rows_are_durable_elsewhere() {
    let (mut world, directories) = flushed();
    let name = damage(&directories[0], 1000).file_name().unwrap().to_owned();
    for _ in 0..2 {
        world.stop(0);
        world.start(0, open(&directories[0]));
        world.run_millis(5000);
        assert!(directories[0].path().join("rows.damaged-1").join(&name).exists());
        assert_eq!(world.metric(0, "storage_keeps_damaged_files"), 1);
    }
    (1..3).for_each(|number| world.start(number, open(&directories[number as usize])));
    run_until_repaired(&mut world);
    assert_has_every_row(&mut world, 0);
}

#[test]
fn unlisted_files_are_kept_until_the_store_has_caught_up_and_flushed() {
    let ((mut world, directories), disk) = (flushed(), storage::memory::Disk::default());
    disk.add_unlisted_files();
    world.start(0, disk.open());
    world.run_millis(5000);
    assert!(disk.has_unlisted_files());
    (1..3).for_each(|number| world.start(number, open(&directories[number as usize])));
    run_until_repaired(&mut world);
    world.run_until_flushed(0);
    assert!(!disk.has_unlisted_files());
}

/// By itself, RocksDB takes the first of these for a torn end and deletes the table, and never returns from the second.
#[test]
fn a_damaged_header_in_the_manifest_costs_no_table_file() {
    let (length_bit, kind_bit) = ((5, 0x40), (6, 0x04));
    for (offset, mask) in [length_bit, kind_bit] {
        let (mut world, directories) = flushed();
        let rows = directories[0].path().join("rows");
        let (path, tables) = (files(&rows, "MANIFEST").remove(0), files(&rows, ".sst").len());
        let mut bytes = std::fs::read(&path).unwrap();
        let length =
            |start: &usize| 7 + usize::from(u16::from_le_bytes([bytes[start + 4], bytes[start + 5]]));
        let next = |start: &usize| Some(start + length(start)).filter(|next| *next < bytes.len());
        let names_a_table = std::iter::successors(Some(0), next).max_by_key(length).unwrap();
        bytes[names_a_table + offset] ^= mask;
        std::fs::write(rows.join("SPARE"), &bytes).unwrap();
        std::fs::write(&path, bytes).unwrap();

        world.start(0, open(&directories[0]));
        assert_eq!(files(&rows.with_extension("damaged-1"), ".sst").len(), tables);
        (1..3).for_each(|number| world.start(number, open(&directories[number as usize])));
        run_until_repaired(&mut world);
        assert_has_every_row(&mut world, 0);
    }
}

#[test]
fn a_record_of_a_later_release_stops_the_process_and_changes_nothing() {
    // One is of an unknown kind, and the other is the record of gaps in an unknown form.
    for kind in [100, 5] {
        let ((mut world, directories), mut record) = (flushed(), Key::end());
        record.extend(&[kind]);
        let mut engine = open(&directories[0]);
        engine.put(&record, &[0, 1, 2]);
        drop(engine.commit().unwrap());
        drop(engine);
        let tables = || files(&directories[0].path().join("rows"), ".sst");
        let before = tables();
        world.start(0, open(&directories[0]));
        world.run_millis(50);
        assert!(world.failures[0].contains("a later one wrote it"), "{:?}", world.failures);
        assert_eq!(tables(), before);
    }
}

/// The old one's last sync may have failed, so that only the page cache has its end.
#[test]
fn every_start_writes_a_new_manifest() {
    let (_, [directory, ..]) = flushed();
    let current = || std::fs::read_to_string(directory.path().join("rows/CURRENT")).unwrap();
    let before = current();
    drop(open(&directory));
    assert_ne!(current(), before);
}

#[test]
fn table_files_have_the_pinned_format() {
    let (_, [directory, ..]) = flushed();
    let bytes = std::fs::read(&files(&directory.path().join("rows"), ".sst")[0]).unwrap();
    // A table ends with the number of its format, and then with eight bytes of magic.
    assert_eq!(bytes[bytes.len() - 12..][..4], 7u32.to_le_bytes());
}

#[test]
fn damage_among_deleted_rows_costs_none_of_the_live_ones_around_them() {
    let (mut world, directories) = flushed();
    for (number, directory) in (0..).zip(&directories) {
        world.start(number, open(directory));
    }
    world.commit((10..ROWS - 10).map(|number| (number, Delete)));
    world.run_millis(50);
    (0..3).for_each(|number| world.run_until_flushed(number));
    for (number, directory) in (0..).zip(&directories) {
        world.stop(number);
        damage(directory, 100 + 200 * number as usize);
        world.start(number, open(directory));
    }
    run_until_repaired(&mut world);
    for number in 0..3 {
        assert_has_every_row(&mut world, number);
        assert_eq!(world.metric(number, "storage_corruptions_total"), 1);
    }
}

#[test]
fn verifying_finds_damage_to_a_block_that_is_cached() {
    let (mut world, directories) = flushed();
    (0..).zip(&directories).for_each(|(number, directory)| world.start(number, open(directory)));
    world.run_millis(100);
    assert_has_every_row(&mut world, 0);
    (0..ROWS).step_by(20).for_each(|number| _ = world.get(0, world.epoch, number));
    damage(&directories[0], 300);
    run_until_repaired(&mut world);
    assert_eq!(world.metric(0, "storage_corruptions_total"), 1);
}
