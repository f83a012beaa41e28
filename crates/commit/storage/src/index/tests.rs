//! Compares the index with a map for each epoch, while flushes, fills, sweeps and evictions come at random.

use super::*;
use crate::engine::memory::{Disk, Memory, MemoryFile, MemorySnapshot};
use crate::engine::{Engine, Snapshot, SortedFile, Walk};
use crate::pace::Pace;
use protocol::{Context, KeySet, NodeId, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::ops::ControlFlow;

type Model = BTreeMap<Key, Bytes>;

fn file_of(key: &Key) -> MemoryFile {
    let mut file = MemoryFile::default();
    file.append(&[(key.clone(), Bytes::from("row"))]).unwrap();
    file
}

/// Some keys are prefixes of others, and some differ only beyond what a head holds.
fn random_key(random: &mut SmallRng) -> Key {
    let mut key = vec![random.random_range(0..6)];
    key.resize([1, 2, 9, 30][random.random_range(0..4)], 0);
    key.extend((0..random.random_range(0..3)).map(|_| random.random_range(0..3u8)));
    key[..].into()
}

fn random_keys(random: &mut SmallRng) -> KeyRange {
    let (one, other) = (random_key(random), random_key(random));
    KeyRange { start: one.clone().min(other.clone()), end: one.max(other).successor() }
}

fn assert_scan(rows: &impl Snapshot, model: &Model, keys: &KeyRange, reverse: bool) {
    let mut found = Vec::new();
    let visit = |key: &[u8], row: &[u8]| {
        found.push((Key::from(key), Bytes::copy_from_slice(row)));
        ControlFlow::Continue(())
    };
    rows.scan(keys, Walk { reverse, ..Walk::default() }, visit).unwrap();
    let expected = model.range::<Key, _>(&keys.start..&keys.end).map(|(key, row)| (key.clone(), row.clone()));
    assert!(found.into_iter().eq(overlay::in_order(expected, reverse)), "{keys:?}, reverse: {reverse}");
}

fn write_epoch(index: &mut Index<MemorySnapshot>, model: &mut Model, stamp: Stamp, random: &mut SmallRng) {
    if random.random_ratio(1, 12) {
        let keys = random_keys(random);
        index.wipe(stamp, &keys);
        model.retain(|key, _| !keys.contains(key));
    }
    for _ in 0..random.random_range(0..12) {
        let length = if random.random_ratio(1, 500) { LONG_BYTES } else { random.random_range(0..40) };
        let (key, row) =
            (random_key(random), random.random_ratio(2, 3).then(|| vec![random.random(); length]));
        let caching = if random.random_ratio(1, 20) { Caching::Bypass } else { Caching::Keep };
        index.write(stamp, &key, row.as_deref().map(Cow::from), caching);
        match row {
            Some(row) => model.insert(key, row.into()),
            None => model.remove(&key),
        };
    }
}

fn context() -> Context {
    Context::new(NodeId(1), 0, std::task::Waker::noop().clone())
}

fn open(config: &Config) -> (Index<MemorySnapshot>, Memory) {
    let (mut index, mut engine) = (Index::new(config), Disk::default().open());
    index.open(engine.commit().unwrap(), Stamp::of(Epoch(0)));
    index.note_empty(&KeyRange::all());
    (index, engine)
}

#[test]
fn every_epoch_matches_the_model() {
    for seed in 0..200 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (cache_bytes, cache_block_bytes) =
            (1 << random.random_range(8..18), 1 << random.random_range(5..13));
        let (mut index, mut engine) = open(&Config { cache_bytes, cache_block_bytes, ..Config::default() });
        let (mut models, mut applied) = (vec![Model::new()], 0);
        for epoch in 1..150 {
            models.push(models[epoch - 1].clone());
            write_epoch(&mut index, &mut models[epoch], Stamp::of(Epoch(epoch as u64)), random);
            // The others have been written ahead.
            while applied < epoch && random.random_ratio(2, 3) {
                applied += 1;
                index.enter(Epoch(applied as u64));
                index.commit();
            }
            if random.random_ratio(1, 5) && index.poll_flush(&mut engine).unwrap() {
                index.start_flush(&mut engine, |_| {}).unwrap();
                assert_scan(&engine.commit().unwrap(), &models[applied], &KeyRange::all(), false);
            }
            index
                .learn_from_misses(
                    &KeySet::from_iter([KeyRange::all()]),
                    &engine,
                    &Pace::default(),
                    &context(),
                )
                .unwrap();
            index.sweep(random.random_range(0..4));
            index.evict();
            for age in [0, 1, 4, 30] {
                let read = epoch.saturating_sub(random.random_range(0..=age));
                let (rows, model) = (index.at(Stamp::of(Epoch(read as u64))), &models[read]);
                let (key, keys, reverse) = (random_key(random), random_keys(random), random.random());
                assert!(
                    rows.get(&key).unwrap().as_ref() == model.get(&key),
                    "seed {seed}: {key:?} at {read}"
                );
                assert_scan(&rows, model, &keys, reverse);
                let excerpt = rows.excerpt(&keys, reverse, random.random_range(0..30), 500);
                assert!(!excerpt.keys.is_empty() && keys.covers(&excerpt.keys));
                assert_scan(&excerpt, model, &excerpt.keys, reverse);
            }
        }
    }
}

#[test]
fn a_file_that_comes_as_soon_as_it_may_changes_no_other_row_and_loses_none_of_its_own() {
    let (mut index, mut engine) = open(&Config { cache_bytes: 0, ..Config::default() });
    let copied = KeyRange::only(b"copied"[..].into());
    let mut file = Some(file_of(&copied.start));
    let before = index.next_stamp();
    index.delete_range(&copied);
    index.put(b"other", b"row");
    for step in 0..6 {
        if let Some(file) = file.take_if(|_| index.can_ingest(&copied)) {
            index.ingest(&copied, file, &mut engine).unwrap();
        }
        match step % 3 {
            0 => index.start_flush(&mut engine, |_| {}).unwrap(),
            1 => assert!(!index.can_ingest(&copied) && index.poll_flush(&mut engine).unwrap()),
            _ => while index.sweep(16) {},
        }
    }
    assert_eq!(index.newest().get(&copied.start).unwrap(), Some("row".into()));
    assert_eq!(index.at(before).get(b"other").unwrap(), None);
}

#[test]
fn a_file_that_is_ready_during_a_flush_shows_older_readers_none_of_that_flush() {
    let (mut index, mut engine) = open(&Config { cache_bytes: 0, ..Config::default() });
    let copied = KeyRange::only(b"copied"[..].into());
    let before = index.next_stamp();
    index.next_stamp();
    index.put(b"other", b"row");
    index.start_flush(&mut engine, |_| {}).unwrap();
    while !index.can_ingest(&copied) {
        assert!(index.poll_flush(&mut engine).unwrap());
    }
    index.ingest(&copied, file_of(&copied.start), &mut engine).unwrap();
    assert!(index.poll_flush(&mut engine).unwrap());
    while index.sweep(16) {}
    assert_eq!(index.at(before).get(b"other").unwrap(), None);
}

#[test]
fn a_queue_and_a_load_leave_no_memory_behind() {
    let (mut index, mut engine) = open(&Config::default());
    let key = |table: u8, number: u64| [&[table][..], &number.to_be_bytes()].concat();
    for number in 0..50_000 {
        index.put(&key(1, number + 10), b"job");
        index.delete(&key(1, number));
        index.put_uncached(&key(2, number), b"row");
        index.commit();
        if number % 1000 == 999 {
            index.start_flush(&mut engine, |_| {}).unwrap();
            assert!(index.poll_flush(&mut engine).unwrap());
            while index.sweep(16) {}
        }
    }
    assert!(index.tree_bytes() + index.log_bytes() < 4096, "{} bytes", index.tree_bytes());
}

#[test]
fn the_history_of_a_load_is_far_smaller_than_its_rows_and_still_has_them() {
    let (mut index, mut engine) = open(&Config { cache_bytes: 0, ..Config::default() });
    let stamps = Vec::from_iter((0..=u8::MAX).map(|number| {
        let stamp = index.next_stamp();
        index.put_uncached(&[number], vec![number; 1000]);
        stamp
    }));
    index.next_stamp();
    index.put_uncached(&[7], vec![0; 1000]);
    index.start_flush(&mut engine, |_| {}).unwrap();
    assert!(index.poll_flush(&mut engine).unwrap());
    while index.sweep(16) {}
    assert!(index.history_bytes() < 10_000, "{} bytes", index.history_bytes());
    let model =
        Model::from_iter((0..=100).map(|number| (Key::from(&[number][..]), vec![number; 1000].into())));
    assert_scan(&index.at(stamps[100]), &model, &KeyRange::all(), false);
}

#[test]
fn a_scan_of_the_past_takes_a_wide_row_from_the_engine_between_older_ones() {
    let (mut index, mut engine) = open(&Config { cache_bytes: 0, ..Config::default() });
    let mut stamps = Vec::new();
    for numbers in [[0, 2], [1, 3]] {
        for number in numbers {
            stamps.push(index.next_stamp());
            index.put_uncached(&[number], vec![number; 1000]);
        }
        index.start_flush(&mut engine, |_| {}).unwrap();
        assert!(index.poll_flush(&mut engine).unwrap());
    }
    while index.sweep(16) {}
    let model = Model::from_iter((0..=2).map(|number| (Key::from(&[number][..]), vec![number; 1000].into())));
    for reverse in [false, true] {
        assert_scan(&index.at(stamps[2]), &model, &KeyRange::all(), reverse);
    }
}

/// How many of 20,000 rows that came as a file are in memory, once the index has been left alone.
fn rows_warmed(cache_bytes: usize) -> usize {
    let (mut index, mut engine) = open(&Config { cache_bytes, ..Config::default() });
    let row = |number: u32| (Key::from(&number.to_be_bytes()[..]), Bytes::from(vec![number as u8; 100]));
    let (rows, mut file) = (Vec::from_iter((0..20_000).map(row)), MemoryFile::default());
    file.append(&rows).unwrap();
    index.ingest(&KeyRange::all(), file, &mut engine).unwrap();
    index.put(&rows[7].0, b"newer");
    let (held, pace) = (KeySet::from_iter([KeyRange::all()]), Pace::default());
    for _ in 0..1_000 {
        index.learn_from_misses(&held, &engine, &pace, &context()).unwrap();
        index.warm_up(&held, &engine, &pace, &context());
    }
    assert_eq!(index.warm_up(&held, &engine, &pace, &context()), Time::NEVER);
    let mut model = Model::from_iter(rows.clone());
    model.insert(rows[7].0.clone(), "newer".into());
    assert_scan(&index.newest(), &model, &KeyRange::all(), false);
    rows.iter().filter(|(key, _)| index.knows(key)).count()
}

#[test]
fn an_idle_store_warms_itself_as_far_as_its_rows_fit() {
    assert_eq!(rows_warmed(8 << 20), 20_000);
    assert!((10_000..20_000).contains(&rows_warmed(3 << 20)));
}

#[test]
fn a_narrow_row_that_was_read_in_takes_little_more_than_its_bytes_and_is_not_swept() {
    let (mut index, mut engine) = open(&Config::default());
    let row = |number: u64| (Key::from(&number.to_be_bytes()[..]), Bytes::from(vec![number as u8; 12]));
    let (rows, mut file) = (Vec::from_iter((0..20_000).map(row)), MemoryFile::default());
    file.append(&rows).unwrap();
    index.ingest(&KeyRange::all(), file, &mut engine).unwrap();
    index.delete(&row(20_000).0);
    let (held, pace) = (KeySet::from_iter([KeyRange::all()]), Pace::default());
    for _ in 0..100 {
        index.learn_from_misses(&held, &engine, &pace, &context()).unwrap();
        index.warm_up(&held, &engine, &pace, &context());
    }
    assert!(rows.iter().all(|(key, _)| index.knows(key)));
    assert!(index.tree_bytes() < rows.len() * (20 + 16), "{} bytes", index.tree_bytes());
    index.start_flush(&mut engine, |_| {}).unwrap();
    assert!(index.poll_flush(&mut engine).unwrap());
    let swept = std::iter::repeat_with(|| index.sweep(1)).take_while(|has_more| *has_more).count();
    assert!(swept < 2 * rows.len() / 1000, "{swept} blocks");
}
