//! Failed syncs, damaged files, and files of a later release.

use crate::running;
use crate::world::{CLUSTER, World, tiny};
use consensus::{Bit, Disk, FileId, Group, MemoryDisk, Operation};
use protocol::Position;
use rand::seq::index::sample;

/// Where the records of a file end, and its padding begins.
fn end_of_records(contents: &[u8]) -> usize {
    let mut end = 0;
    while let Some(length @ 1..) = contents[end..].first_chunk().map(|it| u32::from_le_bytes(*it)) {
        end += 8 + length as usize;
    }
    end
}

fn contents(disk: &MemoryDisk) -> Vec<Vec<u8>> {
    let read = |(file, length)| disk.read_durable(file, length as usize).unwrap();
    disk.files().unwrap().into_iter().map(read).collect()
}

pub fn has(files: Vec<Vec<u8>>, text: &str) -> bool {
    files.iter().any(|file| file.windows(text.len()).any(|window| window == text.as_bytes()))
}

/// Its logs take several files each, and end with "precious".
fn with_long_logs() -> World {
    let mut world = running();
    (0..40).for_each(|number| _ = world.commit(&format!("{number:50}")));
    world.commit("precious");
    world.run(50);
    (0..3).for_each(|node| world.crash(node));
    world
}

const IN_THE_FIRST_FILE: Bit = Bit { file: FileId(1), offset: 40, mask: 1 };

#[test]
fn commits_after_a_failed_sync_outlast_a_loss_of_power() {
    let mut world = running();
    world.disks.iter().for_each(MemoryDisk::fail_next_sync);
    world.disk_speed = 0.0;
    world.group(0).propose("never synced".into());
    world.run(10);
    world.disk_speed = 1.0;
    for node in 0..3 {
        assert!(world.disks[node].has_pending_sync());
        world.disks[node].complete_sync();
        world.disks[node].lose_process(&mut world.random);
        world.start(node);
    }
    let position = world.commit("acknowledged");
    world.run(50);
    for node in 0..3 {
        world.crash(node);
        world.start(node);
        assert_eq!(world.group(node).term_at(position.index), Some(position.term), "on replica {node}");
    }
}

#[test]
fn the_files_beyond_damage_stay_until_the_peers_have_given_their_entries_back() {
    let mut world = with_long_logs();
    let (last_file, _) = *world.disks[0].files().unwrap().last().unwrap();
    world.disks[0].flip(IN_THE_FIRST_FILE);
    world.start(0);
    world.run(500);
    assert!(has(contents(&world.disks[0]), "precious"));

    (1..3).for_each(|node| world.start(node));
    world.run_until(|world| world.is_ready(0));
    world.run(50);
    assert!(world.disks[0].files().unwrap().iter().all(|(file, _)| *file != last_file));
    assert!(world.disks[0].files_set_aside().is_empty() && has(contents(&world.disks[0]), "precious"));
}

#[test]
fn a_log_that_is_damaged_before_its_end_says_so_through_restarts() {
    let mut world = with_long_logs();
    let open = |disk: &MemoryDisk| Group::open(tiny(0), Box::new(disk.copy())).unwrap();
    let whole = open(&world.disks[0]);
    assert_eq!(whole.end_before_damage(), None);
    for ((file, _), bytes) in world.disks[0].files().unwrap().into_iter().zip(contents(&world.disks[0])) {
        for offset in 0..end_of_records(&bytes) {
            let disk = world.disks[0].copy();
            disk.flip(Bit { file, offset, mask: 1 });
            let damaged = open(&disk);
            // Damage to the very last entry looks like a torn write.
            if damaged.last().index + 1 < whole.last().index {
                assert!(damaged.end_before_damage() >= Some(whole.last()), "{file:?} at {offset}");
            }
        }
    }

    world.disks[0].flip(Bit { file: FileId(3), offset: 300, mask: 1 });
    for _ in 0..2 {
        world.restart_on(0, world.disks[0].clone());
        world.run(500);
        assert!(world.group(0).end_before_damage().is_some());
    }
    (1..3).for_each(|node| world.start(node));
    world.run_until(|world| world.is_ready(0));
    world.run(50);
    assert_eq!(open(&world.disks[0]).end_before_damage(), None);
}

/// Flips a bit in the record that has `text`.
fn damage(disk: &MemoryDisk, text: &str) {
    let mut files = disk.files().unwrap().into_iter().zip(contents(disk));
    let bit = files.find_map(|((file, _), bytes)| {
        let offset = bytes.windows(text.len()).position(|window| window == text.as_bytes())?;
        Some(Bit { file, offset, mask: 1 })
    });
    disk.flip(bit.unwrap());
}

#[test]
fn logs_that_are_damaged_in_different_places_repair_each_other() {
    let text = |number: usize| format!("entry {number:40}.");
    for seed in 0..200 {
        let mut world = World::new(seed);
        let mut last = Position::default();
        for number in 0..40 {
            last = world.commit(&text(number));
            if number % 15 == 14 {
                let leader = world.leader().unwrap();
                world.isolate(leader);
                world.run(1000);
                world.cut.clear();
            }
        }
        world.run(1000);
        (0..3).for_each(|node| world.crash(node));
        for (turn, number) in sample(&mut world.random, 40, 6).into_iter().enumerate() {
            damage(&world.disks[turn % 3], &text(number));
        }
        (0..3).for_each(|node| world.start(node));
        world.commit("later");
        world.run(1000);
        for node in 0..3 {
            assert_eq!(world.group(node).term_at(last.index), Some(last.term), "seed {seed}, replica {node}");
        }
    }
}

#[test]
fn entries_beyond_damage_do_not_continue_another_leaders_log() {
    let mut world = running();
    let fork = world.commit("shared").index;
    world.run(50);
    world.isolate(0);
    (0..10).for_each(|number| _ = world.group(0).propose(format!("void {number}").into()).unwrap());
    world.run(50);
    world.crash(0);
    world.commit("chosen");
    damage(&world.disks[0], "void 0");
    world.cut.clear();
    world.start(0);
    world.run_until(|world| {
        let entries = world.group(0).read(fork + 1, u64::MAX).unwrap();
        assert!(!entries.iter().any(|(_, data)| data.starts_with(b"void")), "{entries:?}");
        world.is_ready(0)
    });
}

#[test]
fn a_log_that_damage_has_cut_short_is_not_trimmed() {
    let mut world = with_long_logs();
    world.disks[0].flip(Bit { file: FileId(3), offset: 300, mask: 1 });
    world.start(0);
    world.run(50);
    let (base, applied) = (world.group(0).base(), world.group(0).applied());
    assert!(base < applied, "{base:?}, {applied:?}");
    world.trim(0, applied.index);
    assert_eq!(world.group(0).base(), base);
}

#[test]
fn entries_that_no_peer_has_are_set_aside_for_an_operator() {
    let mut world = with_long_logs();
    world.forget_commits();
    for node in 0..3 {
        world.disks[node].flip(Bit { file: FileId(3), offset: 300, mask: 1 });
        world.start(node);
    }
    world.run(1000);
    assert!(world.disks.iter().all(|disk| has(disk.files_set_aside(), "precious")));
}

#[test]
fn a_sound_record_of_an_unknown_kind_is_refused() {
    let mut disk = running().disks[0].copy();
    let (file, payload) = (FileId(1), [100, 0]);
    let salt = crc32c::crc32c(&(CLUSTER + file.0).to_le_bytes());
    let bytes = [&2u32.to_le_bytes()[..], &crc32c::crc32c_append(salt, &payload).to_le_bytes(), &payload];
    let offset = end_of_records(&contents(&disk)[0]) as u64;
    disk.execute(vec![Operation::Write { file, offset, bytes: bytes.concat() }]).unwrap();
    let before = contents(&disk);
    let refusal = Group::open(tiny(0), Box::new(disk.clone())).err().unwrap();
    assert!(refusal.0.contains("a later one wrote it"), "{refusal}");
    assert!(contents(&disk) == before);
}
