//! Three ways to keep versions in RocksDB, under five minutes of one node's share of a sale.
//!
//! `cargo run --release -p storage --example layouts -- DIRECTORY`

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rocksdb::{BlockBasedOptions, Cache, DB, DBCompressionType, Options, ReadOptions, Snapshot, WriteBatch};
use std::time::{Duration, Instant};

const ROWS: u64 = 2_000_000;
const HOT_ROWS: u64 = 4_000;
const EPOCHS: u64 = 60_000;
const EPOCHS_PER_FLUSH: u64 = 3_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Layout {
    /// `key · !epoch → row`.
    EpochInKey,
    /// `key → epoch · row`, and what it replaced in a second column family, as above.
    HeadAndHistory,
    /// `key → row`, and a RocksDB snapshot for each epoch.
    Snapshots,
}

/// Only even numbers are stored.
fn key(number: u64) -> Vec<u8> {
    [&[7, 0, 0, 0, 20][..], &number.to_be_bytes()].concat()
}

fn versioned(key: &[u8], epoch: u64) -> Vec<u8> {
    [key, &(!epoch).to_be_bytes()].concat()
}

fn epoch_of(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(bytes[..8].try_into().unwrap())
}

struct Store<'a> {
    layout: Layout,
    database: &'a DB,
    snapshots: Vec<Snapshot<'a>>,
}

impl Store<'_> {
    fn apply(&mut self, epoch: u64, numbers: &[u64]) {
        let (mut batch, history) = (WriteBatch::new(), self.database.cf_handle("history").unwrap());
        for (key, row) in
            numbers.iter().map(|number| (key(*number), [epoch ^ number, 0].map(u64::to_le_bytes).concat()))
        {
            match self.layout {
                Layout::EpochInKey => batch.put(versioned(&key, epoch), row),
                Layout::Snapshots => batch.put(key, row),
                Layout::HeadAndHistory => {
                    if let Some(old) = self.database.get_pinned(&key).unwrap() {
                        batch.put_cf(history, versioned(&key, epoch_of(&old)), &old[8..]);
                    }
                    batch.put(key, [&epoch.to_be_bytes()[..], &row].concat());
                }
            }
        }
        self.database.write_without_wal(batch).unwrap();
        if self.layout == Layout::Snapshots {
            self.snapshots.truncate(epoch as usize);
            self.snapshots.push(self.database.snapshot());
        }
    }

    fn bounded(&self, end: Vec<u8>) -> ReadOptions {
        let mut options = ReadOptions::default();
        options.set_iterate_upper_bound(end);
        options
    }

    fn seek_version(&self, family: &str, key: &[u8], epoch: u64) -> bool {
        let mut options = self.bounded([key, &[255; 9]].concat());
        options.set_prefix_same_as_start(true);
        let mut rows = self.database.raw_iterator_cf_opt(self.database.cf_handle(family).unwrap(), options);
        rows.seek(versioned(key, epoch));
        rows.valid()
    }

    fn get(&self, number: u64, epoch: u64) -> usize {
        let key = key(number);
        usize::from(match self.layout {
            Layout::EpochInKey => self.seek_version("default", &key, epoch),
            Layout::Snapshots => self.snapshots[epoch as usize].get_pinned(key).unwrap().is_some(),
            Layout::HeadAndHistory => (self.database.get_pinned(&key).unwrap())
                .is_some_and(|head| epoch_of(&head) <= epoch || self.seek_version("history", &key, epoch)),
        })
    }

    fn scan_ten(&self, first: u64, epoch: u64) -> usize {
        let mut options = self.bounded(key(first + 20));
        options.set_total_order_seek(true);
        self.snapshots.get(epoch as usize).inspect(|snapshot| options.set_snapshot(snapshot));
        let (mut rows, mut found) = (self.database.raw_iterator_opt(options), 0);
        rows.seek(key(first));
        while let Some((key, value)) = rows.item() {
            match self.layout {
                Layout::Snapshots => found += 1,
                Layout::HeadAndHistory => {
                    found += usize::from(epoch_of(value) <= epoch || self.seek_version("history", key, epoch))
                }
                Layout::EpochInKey if !epoch_of(&key[13..]) > epoch => {}
                Layout::EpochInKey => {
                    let past = [&key[..13], &[255; 9]].concat();
                    found += 1;
                    // A few steps are cheaper than a seek, as inside RocksDB.
                    if (0..8).all(|_| {
                        rows.next();
                        rows.key().is_some_and(|key| key < &past[..])
                    }) {
                        rows.seek(past);
                    }
                    continue;
                }
            }
            rows.next();
        }
        found
    }
}

fn options(versioned: bool) -> Options {
    let (mut options, mut table) = (Options::default(), BlockBasedOptions::default());
    table.set_block_cache(&Cache::new_lru_cache(384 << 20));
    table.set_bloom_filter(10.0, false);
    table.set_whole_key_filtering(!versioned);
    options.set_block_based_table_factory(&table);
    options.create_if_missing(true);
    options.create_missing_column_families(true);
    options.set_atomic_flush(true);
    options.set_compression_type(DBCompressionType::Lz4);
    options.set_memtable_prefix_bloom_ratio(0.02);
    options.set_memtable_whole_key_filtering(!versioned);
    if versioned {
        options.set_prefix_extractor(rocksdb::SliceTransform::create_fixed_prefix(13));
    }
    options
}

fn measure(layout: Layout, directory: &std::path::Path) {
    let families = [("default", options(layout == Layout::EpochInKey)), ("history", options(true))];
    let database = DB::open_cf_with_opts(&options(false), directory, families).unwrap();
    let mut store = Store { layout, database: &database, snapshots: Vec::new() };
    let random = &mut SmallRng::seed_from_u64(1);
    (0..ROWS).map(|row| 2 * row).collect::<Vec<_>>().chunks(1000).for_each(|rows| store.apply(0, rows));
    let mut spent = [Duration::ZERO; 6];
    for epoch in 1..=EPOCHS {
        let mut written: Vec<_> =
            (0..50).map(|n| 2 * random.random_range(0..if n < 20 { HOT_ROWS } else { ROWS })).collect();
        written.sort();
        written.dedup();
        let (hot, cold) =
            (2 * random.random_range(0..HOT_ROWS - 10), 2 * random.random_range(HOT_ROWS..ROWS - 10));
        let (other, snapshot) = (2 * random.random_range(0..ROWS), epoch.saturating_sub(2));
        let mut started = Instant::now();
        let mut lap =
            |index: usize| spent[index] += std::mem::replace(&mut started, Instant::now()).elapsed();
        store.apply(epoch, &written);
        lap(0);
        assert_eq!(store.get(other, snapshot), 1);
        lap(1);
        assert_eq!(store.get(cold + 1, snapshot), 0);
        lap(2);
        assert_eq!(store.get(hot ^ 512, snapshot), 1);
        lap(3);
        assert_eq!(store.scan_ten(cold, snapshot), 10);
        lap(4);
        assert_eq!(store.scan_ten(hot, snapshot), 10);
        lap(5);
        if epoch % EPOCHS_PER_FLUSH == 0 {
            database
                .flush_cfs_opt(
                    &["default", "history"].map(|name| database.cf_handle(name).unwrap()),
                    &Default::default(),
                )
                .unwrap();
        }
    }
    spent[0] /= 50;
    let micros = spent.map(|spent| format!("{:.1}", spent.as_secs_f64() * 1e6 / EPOCHS as f64));
    println!("| {layout:?} | {} |", micros.join(" | "));
}

fn main() {
    let parent = std::env::args().nth(1).expect("a directory to work in");
    println!("| µs | write a row | get | get absent | get hot | scan ten | scan ten hot |");
    for layout in [Layout::EpochInKey, Layout::HeadAndHistory, Layout::Snapshots] {
        measure(layout, tempfile::tempdir_in(&parent).unwrap().path());
    }
}
