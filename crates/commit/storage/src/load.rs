//! Tells placement and clients where the reads and the bytes are.

use crate::engine::{Engine, Result, Snapshot, Walk};
use protocol::message::read::{Lookup, Scan};
use protocol::{Key, KeyRange, Time};
use rand::Rng;
use std::ops::ControlFlow;

const MOST_SAMPLES: usize = 1024;
const MOST_QUANTILES: usize = 128;
const LONGEST_MIDDLE: usize = 256;
/// The engine's estimate is in whole blocks of files, and so is of no use for less than this.
const LEAST_ESTIMATED_BYTES: u64 = 4 << 10;

/// Counts reads, and keeps an even sample of their keys. It knows nothing of ranges, so it is as
/// good right after a split as before it.
#[derive(Default)]
pub struct Meter {
    since: Time,
    reads: u64,
    samples: Vec<KeyRange>,
}

impl Meter {
    pub fn count(&mut self, lookup: &Lookup, random: &mut impl Rng) {
        self.reads += 1;
        if self.samples.len() < MOST_SAMPLES {
            self.samples.push(span(lookup));
        } else if let Some(sample) = self.samples.get_mut(random.random_range(0..self.reads) as usize) {
            *sample = span(lookup);
        }
    }

    /// The reads per second since the last time, and samples that each stand for an equal share of them.
    pub fn take(&mut self, now: Time) -> (u64, Vec<KeyRange>) {
        let Meter { since, reads, mut samples } =
            std::mem::replace(self, Meter { since: now, ..Meter::default() });
        samples.sort_unstable();
        let count = samples.len().min(MOST_QUANTILES);
        let quantiles =
            (0..count).map(|index| samples[(2 * index + 1) * samples.len() / (2 * count)].clone());
        (reads * 1000 / ((now - since).as_millis() as u64).max(100), quantiles.collect())
    }
}

fn span(lookup: &Lookup) -> KeyRange {
    match lookup {
        Lookup::Key(key) => KeyRange::only(key.clone()),
        Lookup::Scan(Scan { range, .. }) | Lookup::Size(range) => range.clone(),
    }
}

/// About how much disk `keys` take. A few rows are counted instead, at their size before compression.
pub fn size_bytes(engine: &impl Engine, rows: &impl Snapshot, keys: &KeyRange) -> Result<u64> {
    let mut counted = 0;
    rows.scan(keys, Walk { reverse: false, bulk: true }, |key, row| {
        counted += (key.len() + row.len()) as u64;
        if counted < LEAST_ESTIMATED_BYTES { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    Ok(if counted < LEAST_ESTIMATED_BYTES { counted } else { counted.max(engine.size_bytes(keys)) })
}

/// A key that divides a range's disk space about in half, found one byte at a time.
pub fn middle(engine: &impl Engine, keys: &KeyRange) -> Key {
    let total = engine.size_bytes(keys);
    let size_before = |key: &Key| {
        let before = KeyRange { start: Key::start(), end: key.clone() };
        before.intersection(keys).map_or(0, |before| engine.size_bytes(&before))
    };
    let extended = |key: &Key, byte: u8| Key::from(&[&key[..], &[byte]].concat()[..]);
    let bytes: Vec<u8> = (1..=u8::MAX).collect();
    let mut middle = Key::start();
    while middle.len() < LONGEST_MIDDLE && size_before(&middle) < total * 2 / 5 {
        let byte = bytes.partition_point(|byte| size_before(&extended(&middle, *byte)) <= total / 2);
        middle = extended(&middle, byte as u8);
    }
    middle
}
