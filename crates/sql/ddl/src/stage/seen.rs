//! Tells, in bounded memory, which of a load's unique keys are certainly new, so that those need no lookup.
//!
//! Invariant: a key that has been inserted is never taken for new. Beyond some tens of millions of keys in no
//! order, more and more are suspected, which costs lookups and never a right answer.

use std::hash::BuildHasher;

use protocol::{HashMap, Key, TableId};

/// A key sets this many bits, all in one word, so that it costs one cache miss.
const BITS_PER_KEY: u32 = 4;
/// So many are filed at once, which lets their cache misses overlap.
const MOST_UNFILED: usize = 1024;

pub struct Seen {
    /// Of each index in each bucket. Most loads come in the order of their primary key.
    highest: HashMap<(u8, Option<TableId>), Key>,
    /// A blocked Bloom filter.
    words: Vec<u64>,
    /// The hashes of keys that were the highest so far, and are not in the filter yet.
    unfiled: Vec<u64>,
}

impl Seen {
    pub fn new(filter_bytes: usize) -> Seen {
        Seen {
            highest: HashMap::default(),
            unfiled: Vec::new(),
            words: vec![0; filter_bytes.div_ceil(size_of::<u64>())],
        }
    }

    /// Returns whether `key` may have been inserted before.
    pub fn insert(&mut self, key: &Key) -> bool {
        let hash = foldhash::quality::FixedState::default().hash_one(key);
        let highest = self.highest.entry((key.bucket(), key.table())).or_default();
        let is_highest = key > highest;
        if !is_highest || self.unfiled.len() == MOST_UNFILED {
            self.unfiled.drain(..).for_each(|hash| _ = file(&mut self.words, hash));
        }
        if is_highest {
            highest.clone_from(key);
            self.unfiled.push(hash);
        }
        !is_highest && file(&mut self.words, hash)
    }
}

/// Sets the bits of `hash`, and returns whether all were set before.
fn file(words: &mut [u64], hash: u64) -> bool {
    let mask = (0..BITS_PER_KEY).fold(0, |mask, bit| mask | 1u64 << (hash >> (6 * bit) & 63));
    let word = &mut words[(hash >> 32) as usize % words.len()];
    std::mem::replace(word, *word | mask) & mask == mask
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(number: u32) -> Key {
        Key::new(number as u8, TableId(20), &number.to_be_bytes())
    }

    #[test]
    fn every_repeat_is_suspected_and_few_new_keys_are() {
        let mut seen = Seen::new(64 << 10);
        let suspected = (0..20_000).rev().filter(|&number| seen.insert(&key(number))).count();
        assert!(suspected < 40, "{suspected} new keys were suspected");
        assert!((0..20_000).all(|number| seen.insert(&key(number))));
    }

    #[test]
    fn rising_keys_are_new_even_when_the_filter_is_full() {
        let mut seen = Seen::new(8);
        assert!((0..20_000).all(|number| !seen.insert(&key(number))));
    }

    #[test]
    fn a_key_that_has_not_been_filed_yet_is_suspected_too() {
        let mut seen = Seen::new(64 << 10);
        assert_eq!([1, 2, 2, 1].map(|number| seen.insert(&key(number))), [false, false, true, true]);
    }
}
