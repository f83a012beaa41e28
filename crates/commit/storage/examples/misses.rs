//! What a read costs that the index cannot answer, when the files are in the page cache.
//!
//! The rows are seats, which come as a load's files. Then some are sold, in batches as a store would flush them.

use bytes::Bytes;
use clap::Parser;
use protocol::{FileId, Key, KeyRange, NodeId, TableId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::ops::ControlFlow::Continue;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use storage::engine::{BatchWriter, Effort, Engine, Error, Result, Snapshot, SortedFile, Walk};
use storage::rocks::{Rocks, pack_file};

const SEATS_PER_EVENT: u32 = 50_000;
const READS: u32 = 100_000;

#[derive(Parser)]
struct Arguments {
    directory: PathBuf,
    #[arg(long, default_value_t = 256)]
    events: u32,
    /// Hexadecimal digits in each row, besides its ten bytes
    #[arg(long, default_value_t = 0)]
    digits: usize,
    #[arg(long, default_value_t = 3)]
    batches: usize,
    #[arg(long, default_value_t = 200_000)]
    batch_rows: usize,
    #[arg(long, default_value_t = 256)]
    memory_megabytes: usize,
}

fn key(event: u32, seat: u32) -> Key {
    Key::new(event as u8, TableId(100), &[event.to_be_bytes(), seat.to_be_bytes()].concat())
}

fn row(digits: usize, random: &mut SmallRng) -> Bytes {
    let price = 500 * random.random_range(4..40u64);
    let text = (0..digits).map(|_| b"0123456789abcdef"[random.random_range(0..16)]);
    [2, 1].into_iter().chain(price.to_le_bytes()).chain(text).collect()
}

fn main() -> Result<()> {
    let Arguments { directory, events, digits, batches, batch_rows, memory_megabytes } = Arguments::parse();
    let directory = tempfile::tempdir_in(directory)?;
    let mut rocks = Rocks::open(directory.path(), memory_megabytes << 20)?;
    let random = &mut SmallRng::seed_from_u64(0);
    let files = Vec::from_iter((0..events).map(|it| FileId { gateway: NodeId(1), number: it.into() }));
    for (event, id) in (0..).zip(&files) {
        let mut file = rocks.new_kept_file(*id);
        let mut rows = (0..SEATS_PER_EVENT).map(|seat| (key(event, seat), row(digits, random)));
        file.append_packed(&pack_file(&mut rows)?)?;
        file.finish_packed()?;
    }
    rocks.batch_writer().ingest_kept(&files)?;
    let seat =
        |random: &mut SmallRng| (random.random_range(0..events), random.random_range(0..SEATS_PER_EVENT));
    let row_bytes = rocks.size_bytes(&KeyRange::all()) as f64 / f64::from(events * SEATS_PER_EVENT);
    print!("{row_bytes:.1} bytes a row");
    for batches in [0, batches] {
        for _ in 0..batches {
            let sold = (0..batch_rows).map(|_| (seat(random), row(digits + 8, random)));
            let sold = BTreeMap::from_iter(sold.map(|((event, seat), row)| (key(event, seat), row)));
            rocks.batch_writer().write(&[], sold.iter().map(|(key, row)| (&key[..], Some(&row[..]))))?;
        }
        while rocks.is_congested()? || rocks.is_compacting()? {
            std::thread::sleep(Duration::from_millis(10));
        }
        let (rows, walk) = (rocks.commit()?, Walk { effort: Effort::Memory, ..Walk::default() });
        let mut time = |read: &dyn Fn(u32, u32) -> Result<()>| {
            let began = Instant::now();
            for (event, seat) in (0..READS).map(|_| seat(random)) {
                while let Err(error) = read(event, seat) {
                    assert!(matches!(error, Error::Slow(_)), "{error}");
                }
            }
            (began.elapsed() / READS).as_secs_f64() * 1e6
        };
        let get =
            |key: Key, exists| rows.get_with(&key, Effort::Memory).map(|it| assert_eq!(it.is_some(), exists));
        let mut round = || {
            let row = time(&|event, seat| get(key(event, seat), true));
            let absent = time(&|event, seat| get(key(event, seat).successor(), false));
            let scan = time(&|event, seat| {
                rows.scan(&KeyRange { start: key(event, seat), end: key(event, seat + 10) }, walk, |_, _| {
                    Continue(())
                })
            });
            format!("a row {row:.1}, none {absent:.1}, ten rows {scan:.1}")
        };
        round();
        print!("; µs after {batches} batches: {}", round());
    }
    println!();
    Ok(())
}
