//! Estimates where the load falls, from a random sample of the keys lately read or written.
//!
//! The sample is of keys and not of ranges, so it is as good right after a split as before it.

use crate::engine::Engine;
use protocol::{Key, KeyRange, Time};
use rand::Rng;
use std::collections::VecDeque;
use std::time::Duration;

const ONE_IN: u64 = 8;
const WINDOW: Duration = Duration::from_secs(1);
/// When there are more, the oldest go, and the window is shorter.
const MOST_SAMPLES: usize = 1024;
const MOST_QUANTILES: usize = 64;
const LONGEST_MIDDLE: usize = 256;

#[derive(Default)]
pub struct Meter {
    samples: VecDeque<(Time, Key)>,
    /// How many keys to pass over before the next sample.
    gap: u64,
}

impl Meter {
    pub fn count(&mut self, key: &[u8], now: Time, random: &mut impl Rng) {
        if self.gap > 0 {
            self.gap -= 1;
            return;
        }
        self.gap = random.random_range(0..2 * ONE_IN - 1);
        if self.samples.len() == MOST_SAMPLES {
            self.samples.pop_front();
        }
        self.samples.push_back((now, key.into()));
    }

    pub fn reading(&mut self, now: Time) -> Reading<'_> {
        while self.samples.pop_front_if(|(at, _)| now - *at > WINDOW).is_some() {}
        let window = if self.samples.len() == MOST_SAMPLES { now - self.samples[0].0 } else { WINDOW };
        let mut keys: Vec<_> = self.samples.iter().map(|(_, key)| key).collect();
        keys.sort_unstable();
        Reading { keys, window_millis: (window.as_millis() as u64).max(10) }
    }
}

pub struct Reading<'a> {
    /// In order.
    keys: Vec<&'a Key>,
    window_millis: u64,
}

impl Reading<'_> {
    fn within(&self, range: &KeyRange) -> &[&Key] {
        let before = |bound: &Key| self.keys.partition_point(|key| *key < bound);
        &self.keys[before(&range.start)..before(&range.end)]
    }

    pub fn per_second(&self, range: &KeyRange) -> u64 {
        self.within(range).len() as u64 * ONE_IN * 1000 / self.window_millis
    }

    /// Keys that each stand for an equal share of the range's samples.
    pub fn quantiles(&self, range: &KeyRange) -> Vec<Key> {
        let keys = self.within(range);
        let count = (keys.len() / 4).min(MOST_QUANTILES);
        (0..count).map(|index| keys[(2 * index + 1) * keys.len() / (2 * count)].clone()).collect()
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
