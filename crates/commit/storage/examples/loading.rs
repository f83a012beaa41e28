//! What a load costs RocksDB alone: the batches that one storage node would flush, with nothing else around them.
//!
//! The rows are orders with rising ids and one index, from many loaders, whose commits overtake each other a little.
//! Run it under `time`.

use clap::Parser;
use protocol::{Key, KeyRange, TableId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::Duration;
use storage::engine::{BatchWriter, Engine, Result};
use storage::rocks::{Rocks, write_buffer_bytes};

/// Readers keep a snapshot for each of the last so many batches.
const SNAPSHOTS: usize = 70;
const TICKET: &str =
    r#""event": 1204, "price": 8200, "currency": "EUR", "delivery": "mobile_wallet", "resold": false}"#;

#[derive(Parser)]
struct Arguments {
    directory: PathBuf,
    /// Three nodes have all 256, and one of three hundred has three
    #[arg(long, default_value_t = 3)]
    buckets: u16,
    /// In each row. Each adds 130 bytes
    #[arg(long, default_value_t = 8)]
    tickets: usize,
    #[arg(long, default_value_t = 2000)]
    megabytes: usize,
    #[arg(long, default_value_t = 128)]
    memory_megabytes: usize,
    /// How far rows are out of order, as a share of a batch
    #[arg(long, default_value_t = 0.1)]
    disorder: f64,
    /// The index's keys come in no order
    #[arg(long)]
    random_index: bool,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let mut rocks = Rocks::open(directory.path(), arguments.memory_megabytes << 20)?;
    let row_bytes = 60 + 130 * arguments.tickets;
    let batch_rows = (write_buffer_bytes(arguments.memory_megabytes << 20) / row_bytes) as u64;
    let (random, mut snapshots) = (&mut SmallRng::seed_from_u64(0), VecDeque::new());
    for first in (0..((arguments.megabytes << 20) / row_bytes) as u64).step_by(batch_rows as usize) {
        let mut rows = vec![(Key::end(), b"the position in the stream".to_vec())];
        for number in first..first + batch_rows {
            let place = number + random.random_range(0..=(arguments.disorder * batch_rows as f64) as u64);
            let id = place << 16 | number & 0xffff;
            let indexed = if arguments.random_index { random.random() } else { id };
            let mut row = String::new();
            (0..arguments.tickets)
                .for_each(|_| row += &format!(r#"{{"barcode": "{:x}", {TICKET}"#, random.random::<u64>()));
            for (table, id, row) in [(100, id, row.into_bytes()), (101, indexed, id.to_le_bytes().to_vec())] {
                let bucket = random.random_range(0..arguments.buckets) as u8;
                rows.push((Key::new(bucket, TableId(table), &id.to_be_bytes()), row));
            }
        }
        rows.sort_unstable();
        rows.dedup_by(|one, other| one.0 == other.0);
        while rocks.is_congested()? {
            std::thread::sleep(Duration::from_millis(10));
        }
        rocks.batch_writer().write(&[], rows.iter().map(|(key, row)| (&key[..], Some(&row[..]))))?;
        snapshots.push_front(rocks.commit()?);
        snapshots.truncate(SNAPSHOTS);
        // Compaction has a low priority, and would otherwise be left with much to do.
        await_idleness()?;
    }
    let written = std::fs::read_to_string("/proc/self/io")?;
    let written: u64 = written.split_whitespace().nth(3).and_then(|it| it.parse().ok()).unwrap_or(0);
    let (stored, files) =
        (rocks.size_bytes(&KeyRange::all()), directory.path().join("rows").read_dir()?.count());
    println!("{} MB written, {} MB stored in {files} files", written >> 20, stored >> 20);
    Ok(())
}

/// Returns once no other thread is running or waiting for the disk.
fn await_idleness() -> std::io::Result<()> {
    loop {
        std::thread::sleep(Duration::from_millis(5));
        let threads = std::fs::read_dir("/proc/self/task")?.flatten();
        let states = threads.filter_map(|thread| std::fs::read_to_string(thread.path().join("stat")).ok());
        if states.filter(|state| !state.contains(") S ")).count() == 1 {
            return Ok(());
        }
    }
}
