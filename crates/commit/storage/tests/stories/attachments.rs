//! Rows that come as a file, and that an epoch attaches.

use crate::stocked;
use crate::world::Write::{Add, Delete, Put};
use crate::world::{World, Write, row, table_key};
use bytes::Bytes;
use protocol::message::probe::{FilePiece, Finding, LogPosition, Probe, Question};
use protocol::message::read::{Hold, Scan};
use protocol::message::row_log::{ReadLog, Tables};
use protocol::{Attachment, Epoch, FileId, Key, KeyRange, KeySet, Message};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::ops::Range;
use storage::engine::{Engine, SortedFile};
use storage::memory::MemoryFile;
use xxhash_rust::xxh3::xxh3_64;

type Rows = Vec<(Key, Bytes)>;

struct File {
    attachment: Attachment,
    rows: Rows,
}

impl File {
    /// Every other key of the table among `numbers` gets a row of `value`, which also names the file.
    fn of(numbers: Range<u16>, value: i64) -> File {
        let keys = KeyRange { start: table_key(numbers.start), end: table_key(numbers.end) };
        let file = Some(FileId { number: value as u64, ..FileId::default() });
        let rows = numbers.step_by(2).map(|number| (table_key(number), row(value))).collect();
        File { attachment: Attachment { keys, file }, rows }
    }

    fn pieces(&self, mut file: impl SortedFile) -> [FilePiece; 2] {
        file.append(&self.rows).unwrap();
        let (packed, file) = (file.pack().unwrap(), self.attachment.file.unwrap());
        let (middle, checksum) = (packed.len() / 2, Some(xxh3_64(&packed)));
        [
            FilePiece { file, offset: 0, bytes: packed.slice(..middle), checksum: None },
            FilePiece { file, offset: middle as u64, bytes: packed.slice(middle..), checksum },
        ]
    }

    fn send(&self, world: &mut World, nodes: &[u64]) {
        for node in nodes {
            assert!(self.pieces(MemoryFile::default()).into_iter().all(|piece| takes(world, *node, piece)));
        }
    }

    fn attach(&self, world: &mut World, writes: &[(u16, Write)]) -> Epoch {
        world.attach(&self.attachment, &self.rows, writes)
    }
}

fn takes(world: &mut World, node: u64, piece: FilePiece) -> bool {
    let (era, timeline, snapshot) = Default::default();
    world.send(node, Probe { id: 0, era, timeline, snapshot, question: Question::TakeFile(piece) });
    matches!(world.reply(), Message::ProbeReply(reply) if reply.finding == Some(Finding::Received))
}

fn model(world: &World) -> Option<Rows> {
    Some(world.rows.clone().into_iter().collect())
}

fn scan(world: &mut World, node: u64, epoch: Epoch) -> Option<Rows> {
    world.scan(node, epoch, Scan::whole(KeyRange::all()))
}

fn scan_now(world: &mut World, node: u64) -> Option<Rows> {
    scan(world, node, world.epoch)
}

#[test]
fn a_file_replaces_its_keys_at_its_epoch_and_before_that_epochs_writes() {
    let (mut world, _) = stocked();
    world.commit_to_table((0..40).map(|number| (number, Put(1))));
    for (numbers, value) in [(10..30, 2), (50..90, 3)] {
        let (file, before) = (File::of(numbers, value), model(&world));
        file.send(&mut world, &[0, 1, 2]);
        world.run_millis(20);
        // Readers may name the epochs that the stream skips.
        world.epoch.0 += 3;
        let epoch = file.attach(&mut world, &[(5, Add(1)), (12, Add(5)), (14, Delete), (52, Add(1))]);
        let attached = model(&world);
        let later = world.commit_to_table([(16, Add(1)), (54, Add(1))]);
        world.run_millis(500);
        // Later reads come from the cache.
        for _ in 0..3 {
            assert_eq!(scan(&mut world, 0, later), model(&world));
            assert_eq!(scan(&mut world, 0, epoch), attached);
            assert_eq!(scan(&mut world, 0, Epoch(epoch.0 - 1)), before);
        }
    }
    assert!(world.verify().agrees());
    assert_eq!(world.metric(0, "storage_attached_files_total"), 2);
    assert_eq!(world.metric(0, "storage_copied_pages_total"), 0);
}

#[test]
fn earlier_epochs_do_not_see_the_table_that_is_borrowed_for_a_file_which_has_not_come() {
    let ((mut world, disks), file) = (stocked(), File::of(0..40, 2));
    disks.iter().for_each(|disk| disk.lend_tables());
    // The copier has its turn between this flush, which lacks the earlier epoch, and the next.
    disks[0].hold_flushes(true);
    world.run_millis(1_500);
    let (earlier, before) = (world.commit([(1, Put(7))]), model(&world));
    file.send(&mut world, &[1, 2]);
    world.starved.push(0);
    file.attach(&mut world, &[]);
    world.run_millis(300);
    world.starved.clear();
    world.run_millis(500);
    disks[0].hold_flushes(false);
    world.run_millis(500);
    assert!(world.metric(0, "storage_borrowed_bytes_total") > 0);
    assert_eq!(scan_now(&mut world, 0), model(&world));
    assert_eq!(scan(&mut world, 0, earlier), before);
}

/// The changes of `key` in the row log of `node` at `epoch`, if it has the log of that key there.
fn logged(world: &mut World, node: u64, key: &Key, epoch: Epoch) -> Option<usize> {
    let (keys, from) = (KeySet::from_iter([KeyRange::only(key.clone())]), LogPosition::start_of(epoch));
    let question = Question::RowLog(ReadLog { keys, tables: Tables::All, from, wants_old_rows: true });
    let Some(Finding::RowLog(page)) = world.probe(node, epoch, question) else { panic!("no page") };
    (!page.keys.is_empty()).then(|| page.changes.iter().flat_map(|(_, changes)| changes.iter()).count())
}

#[test]
fn keys_whose_file_has_not_come_are_logged_until_a_change_needs_their_rows() {
    let ((mut world, _), file, key) = (stocked(), File::of(0..40, 2), table_key(2));
    world.add_slot();
    world.run_millis(100);
    file.send(&mut world, &[1, 2]);
    world.starved.extend([1, 2]);
    file.attach(&mut world, &[]);
    world.run_millis(500);
    let quiet = world.commit([(1, Put(7))]);
    let changed = world.commit_to_table([(2, Add(1))]);
    world.run_millis(100);
    assert_eq!([quiet, changed].map(|epoch| logged(&mut world, 0, &key, epoch)), [Some(0), None]);
    world.starved.clear();
    world.run_millis(5000);
    assert_eq!(
        logged(&mut world, 0, &key, changed),
        Some(2),
        "a peer has the change, and the row that it found"
    );
}

#[test]
fn other_keys_are_read_while_a_file_waits_for_its_flush() {
    let ((mut world, disks), file) = (stocked(), File::of(0..40, 2));
    file.send(&mut world, &[0, 1, 2]);
    disks[0].hold_flushes(true);
    let epoch = file.attach(&mut world, &[]);
    let later = world.commit([(1, Put(7))]);
    world.run_millis(200);
    assert_eq!(world.get(0, later, 1), "7");
    assert_eq!(scan(&mut world, 0, later), None);
    assert_eq!(world.probe(0, epoch, Question::Holds(file.attachment.keys.clone())), None);
    disks[0].hold_flushes(false);
    world.run_millis(200);
    assert_eq!(scan(&mut world, 0, later), model(&world));
    let keys = file.attachment.keys;
    assert_eq!(world.probe(0, epoch, Question::Holds(keys.clone())), Some(Finding::Durable(vec![keys])));
}

#[test]
fn a_store_has_room_only_once_it_has_taken_in_every_file() {
    let ((mut world, disks), file) = (stocked(), File::of(0..40, 2));
    let to_come = Epoch(world.epoch.0 + 1_000_000);
    assert_eq!(world.probe(0, Epoch(0), Question::Crowded), Some(Finding::Crowded(false)));
    assert_eq!(world.probe(0, to_come, Question::Crowded), None);
    file.send(&mut world, &[0, 1, 2]);
    disks[0].hold_flushes(true);
    let epoch = file.attach(&mut world, &[]);
    world.run_millis(200);
    assert_eq!(world.probe(0, Epoch(0), Question::Crowded), None, "another builder waits too");
    disks[0].hold_flushes(false);
    world.run_millis(200);
    assert_eq!(world.probe(0, epoch, Question::Crowded), Some(Finding::Crowded(false)));
    disks[0].set_crowded(true);
    assert_eq!(world.probe(0, epoch, Question::Crowded), Some(Finding::Crowded(true)));
}

#[test]
fn a_file_waits_for_compaction_only_while_no_read_waits_for_it() {
    let ((mut world, disks), file) = (stocked(), File::of(0..40, 2));
    file.send(&mut world, &[0, 1, 2]);
    disks[0].set_compacting(true);
    file.attach(&mut world, &[]);
    world.run_millis(1_000);
    assert_eq!(world.metric(0, "storage_attached_files_total"), 0);
    assert_eq!(scan_now(&mut world, 0), model(&world));
}

#[test]
fn all_replicas_may_lose_power_at_any_moment_after_they_have_taken_a_file() {
    for millis in 0..40 {
        let ((mut world, disks), file) = (stocked(), File::of(0..40, 2));
        file.send(&mut world, &[0, 1, 2]);
        file.attach(&mut world, &[]);
        world.run_millis(millis);
        (0..3).for_each(|node| world.start(node, disks[node as usize].copy().open()));
        world.run_millis(500);
        assert_eq!(scan_now(&mut world, 0), model(&world), "after {millis} ms");
    }
}

#[test]
fn a_replica_copies_the_rows_of_a_file_that_its_disk_has_lost() {
    let ((mut world, disks), file) = (stocked(), File::of(0..40, 2));
    file.send(&mut world, &[0, 1, 2]);
    disks[0].lose_kept_files();
    file.attach(&mut world, &[]);
    world.run_millis(2000);
    assert_eq!(scan_now(&mut world, 0), model(&world));
    assert!(disks.iter().all(|disk| disk.open().kept_files().is_empty()));
}

#[test]
fn a_crash_just_after_a_file_went_in_does_not_show_its_rows_too_early() {
    for (turns, has_rows) in (0..30).flat_map(|turns| [(turns, false), (turns, true)]) {
        let ((mut world, disks), file) = (stocked(), File::of(0..40, 2));
        world.commit_to_table((0..3).filter(|_| has_rows).map(|number| (number, Put(1))));
        world.epoch.0 += 10;
        file.send(&mut world, &[0, 1, 2]);
        let (before, epoch) = (model(&world), file.attach(&mut world, &[]));
        world.run_millis(5 * turns);
        world.starved = vec![0];
        world.start(0, disks[0].copy().open());
        world.run_millis(20);
        for earlier in (epoch.0 - 10..epoch.0).map(Epoch) {
            let rows = scan(&mut world, 0, earlier);
            assert!(rows.is_none() || rows == before, "at {earlier}, after {turns} turns");
        }
    }
}

#[test]
fn a_replica_copies_the_rows_of_a_file_that_came_in_part_or_damaged() {
    let ((mut world, _), file) = (stocked(), File::of(0..40, 2));
    let [first, last] = file.pieces(MemoryFile::default());
    file.send(&mut world, &[0]);
    assert!(!takes(&mut world, 1, last.clone()), "its beginning has not come");
    assert!(takes(&mut world, 1, first.clone()) && takes(&mut world, 2, first));
    assert!(!takes(&mut world, 2, FilePiece { checksum: Some(0), ..last }));
    file.attach(&mut world, &[]);
    world.run_millis(2000);
    assert!(world.verify().agrees());
    for node in [1, 2] {
        assert_eq!(scan_now(&mut world, node), model(&world));
        assert_eq!(world.metric(node, "storage_attached_files_total"), 0);
    }
}

#[test]
fn keys_whose_file_nobody_has_are_refused_until_they_are_attached_again() {
    let ((mut world, _), file) = (stocked(), File::of(0..40, 2));
    let epoch = file.attach(&mut world, &[]);
    world.run_millis(500);
    assert_eq!(scan_now(&mut world, 0), None);
    let holds = world.probe(0, epoch, Question::Holds(file.attachment.keys.clone()));
    assert_eq!(holds, Some(Finding::Durable(Vec::new())));
    world.attach(&Attachment { file: None, ..file.attachment }, &[], &[]);
    world.run_millis(500);
    assert_eq!(scan_now(&mut world, 0), model(&world));
    assert!(world.verify().agrees());
}

#[test]
fn a_replica_that_was_away_learns_of_a_file_from_the_change_log() {
    let ((mut world, _), file) = (stocked(), File::of(0..40, 2));
    // The attachment's key comes before the range of node 3.
    world.share_table_with(3, 20);
    world.run_millis(500);
    file.send(&mut world, &[0, 1, 2]);
    world.starved = vec![3];
    world.run_millis(20);
    file.attach(&mut world, &[]);
    world.run_millis(500);
    (world.trimmed, world.starved) = (Epoch(world.epoch.0 - 30), Vec::new());
    world.run_millis(2000);
    let keys = KeyRange { start: table_key(20), end: table_key(40) };
    assert_eq!(world.scan(3, world.epoch, Scan::whole(keys)), Some(file.rows[10..].to_vec()));
    assert_eq!(world.metric(3, "storage_overtaken_by_trimming_total"), 1);
}

#[test]
fn a_saved_snapshot_has_the_rows_that_a_file_replaced() {
    let ((mut world, disks), file) = (stocked(), File::of(10..60, 2));
    let (old, before) = (world.commit_to_table((0..40).map(|number| (number, Put(1)))), model(&world));
    file.send(&mut world, &[0, 1, 2]);
    file.attach(&mut world, &[]);
    world.run_millis(300);
    while world.metric(0, "storage_snapshots_saved") == 0 {
        world.send(0, Hold { snapshot: old });
        world.run_millis(5);
    }
    world.start(0, disks[0].open());
    world.run_millis(50);
    assert_eq!(scan(&mut world, 0, old), before);
}

#[test]
fn no_answer_is_wrong_through_files_writes_crashes_and_a_move() {
    for seed in 0..40 {
        let ((mut world, disks), random) = (stocked(), &mut SmallRng::seed_from_u64(seed));
        let (mut past, joined_at) = (Vec::new(), random.random_range(0..12));
        disks[1].slow_writers(3);
        for round in 0..12 {
            let writes = |random: &mut SmallRng| {
                Vec::from_iter(
                    (0..6).map(|kind| (random.random_range(0..120), [Put(9), Add(1), Delete][kind % 3])),
                )
            };
            let start = random.random_range(0..80);
            let file = File::of(start..start + random.random_range(8..40), 100 + round);
            // Node 2 never fails, so some replica has every file.
            file.send(
                &mut world,
                &Vec::from_iter((0..4).filter(|node| *node == 2 || random.random_ratio(3, 4))),
            );
            if round == joined_at {
                world.share_table_with(3, 60);
            }
            for step in 0..6 {
                let epoch = match step {
                    2 => file.attach(&mut world, &writes(random)),
                    _ => world.commit_to_table(writes(random)),
                };
                past.push((epoch, model(&world)));
                world.run_millis(random.random_range(0..30));
                if random.random_ratio(1, 12) {
                    let node = [0, 1, 3][random.random_range(0..3)];
                    disks[node].crash(random);
                    world.stop(node as u64);
                    world.start(node as u64, disks[node].open());
                }
            }
            let (epoch, rows) = &past[random.random_range(past.len().saturating_sub(12)..past.len())];
            let found = scan(&mut world, random.random_range(0..3), *epoch);
            assert!(found.is_none() || found == *rows, "seed {seed}, at {epoch}");
        }
        world.run_millis(3000);
        assert!(world.verify().agrees() && world.failures.is_empty(), "seed {seed}");
        (0..3).for_each(|node| assert_eq!(scan_now(&mut world, node), model(&world), "seed {seed}"));
        let joined = KeyRange { start: table_key(60), end: Key::end() };
        let rows = model(&world).map(|rows| rows.into_iter().filter(|it| joined.contains(&it.0)).collect());
        assert_eq!(world.scan(3, world.epoch, Scan::whole(joined)), rows, "seed {seed}");
    }
}

#[cfg(feature = "rocksdb")]
#[test]
fn rocksdb_takes_a_file_with_a_long_row_and_keeps_it_through_a_restart() {
    let ((mut world, _), directory, mut file) =
        (stocked(), tempfile::tempdir().unwrap(), File::of(0..400, 2));
    crate::on_rocksdb::restart(&mut world, directory.path());
    file.rows[7].1 = vec![7; storage::engine::LONG_BYTES].into();
    let pieces = file.pieces(storage::rocks::RocksFile::for_sending().unwrap());
    assert!(pieces.into_iter().all(|piece| takes(&mut world, 0, piece)));
    let (before, epoch) = (model(&world), file.attach(&mut world, &[(2, Add(1))]));
    world.run_until_flushed(0);
    assert_eq!(world.metric(0, "storage_attached_files_total"), 1);
    assert_eq!(scan(&mut world, 0, Epoch(epoch.0 - 1)), before);
    crate::on_rocksdb::restart(&mut world, directory.path());
    world.run_millis(50);
    assert_eq!(scan_now(&mut world, 0), model(&world));
}
