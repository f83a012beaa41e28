//! Tells, in bounded memory, which of a load's unique keys are certainly new, so that those need no lookup.
//!
//! Invariant: a key that has been inserted is never taken for new. Beyond some tens of millions of keys in no
//! order, more and more are suspected, which costs lookups and never a right answer.

use std::hash::BuildHasher;

use protocol::{HashMap, Key, TableId};

/// A key sets this many bits, all in one word, so that it costs one cache miss.
const BITS_PER_KEY: u32 = 4;

pub struct Seen {
    /// Of each index in each bucket. Most loads come in the order of their primary key.
    highest: HashMap<(u8, Option<TableId>), Key>,
    /// A blocked Bloom filter.
    words: Vec<u64>,
}

impl Seen {
    pub fn new(filter_bytes: usize) -> Seen {
        Seen { highest: HashMap::default(), words: vec![0; filter_bytes.div_ceil(size_of::<u64>())] }
    }

    /// Returns whether `key` may have been inserted before.
    pub fn insert(&mut self, key: &Key) -> bool {
        let hash = foldhash::quality::FixedState::default().hash_one(key);
        let mask = (0..BITS_PER_KEY).fold(0, |mask, bit| mask | 1u64 << (hash >> (6 * bit) & 63));
        let place = (hash >> 32) as usize % self.words.len();
        let is_in_filter = self.words[place] & mask == mask;
        self.words[place] |= mask;

        let highest = self.highest.entry((key.bucket(), key.table())).or_default();
        if key > highest {
            highest.clone_from(key);
            return false;
        }
        is_in_filter
    }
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
}
