//! Tells placement where the reads and the bytes are.

use crate::engine::Engine;
use protocol::message::read::Lookup;
use protocol::{Key, KeyRange, Time};
use rand::Rng;

const MOST_SAMPLES: usize = 1024;
const MOST_QUANTILES: usize = 128;
const LONGEST_MIDDLE: usize = 256;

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
        Lookup::Scan(scan) => scan.range.clone(),
    }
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
