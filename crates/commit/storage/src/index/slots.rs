//! Searches a few dozen sorted keys, as a rule without reading any but the one that is found.
//!
//! A search costs what its cache misses cost. So the prefix that all keys share is kept inline, and the next few bytes of each
//! key, its *head*, in one array. That is read from end to end, which lets the processor fetch all its lines at once.

use std::cmp::Ordering;
use std::ops::Range;

const MOST_PREFIX_BYTES: usize = 23;

/// Each slot has a head in its upper bits, and a number of the owner's in the lower `PAYLOAD_BITS`.
#[derive(Default)]
pub struct Slots<const PAYLOAD_BITS: u32> {
    slots: Vec<u64>,
    prefix: [u8; MOST_PREFIX_BYTES],
    prefix_length: u8,
}

/// The eight bytes of `key` from `start` on, padded with zeros, as a number that sorts like them.
#[inline]
pub fn word_at(key: &[u8], start: usize) -> u64 {
    let rest = key.get(start..).unwrap_or_default();
    match (rest.first_chunk(), key.last_chunk()) {
        (Some(word), _) => u64::from_be_bytes(*word),
        (None, Some(last)) => u64::from_be_bytes(*last).unbounded_shl(8 * (8 - rest.len() as u32)),
        (None, None) => u64::from_be_bytes(std::array::from_fn(|at| rest.get(at).copied().unwrap_or(0))),
    }
}

impl<const PAYLOAD_BITS: u32> Slots<PAYLOAD_BITS> {
    const PAYLOAD: u64 = (1 << PAYLOAD_BITS) - 1;

    /// Empty, and ready to be given keys from `first` to `last`.
    pub fn between(first: &[u8], last: &[u8], capacity: usize) -> Self {
        let shared = first.iter().zip(last).take(MOST_PREFIX_BYTES).take_while(|(a, b)| a == b).count();
        let mut prefix = [0; MOST_PREFIX_BYTES];
        prefix[..shared].copy_from_slice(&first[..shared]);
        Slots { slots: Vec::with_capacity(capacity), prefix, prefix_length: shared as u8 }
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.slots.capacity() * size_of::<u64>()
    }

    #[inline]
    pub fn payload(&self, index: usize) -> usize {
        (self.slots[index] & Self::PAYLOAD) as usize
    }

    fn prefix(&self) -> &[u8] {
        &self.prefix[..self.prefix_length.into()]
    }

    #[inline]
    fn head(&self, key: &[u8]) -> u64 {
        word_at(key, self.prefix_length.into()) & !Self::PAYLOAD
    }

    /// Whether `key` can be inserted.
    pub fn admits(&self, key: &[u8]) -> bool {
        key.starts_with(self.prefix())
    }

    #[inline]
    pub fn insert(&mut self, index: usize, key: &[u8], payload: usize) {
        assert!(payload as u64 <= Self::PAYLOAD, "{payload} does not fit in a slot");
        self.slots.insert(index, self.head(key) | payload as u64);
    }

    pub fn reserve(&mut self, more: usize) {
        self.slots.reserve_exact(more);
    }

    pub fn remove(&mut self, index: usize) {
        self.slots.remove(index);
    }

    /// Reads a word of each cache line, and returns nothing of use.
    #[inline]
    pub fn touch(&self) -> usize {
        self.slots
            .iter()
            .step_by(8)
            .chain(self.slots.last())
            .fold(self.prefix_length.into(), |sum, it| sum ^ *it as usize)
    }

    /// The indexes of the keys that cannot be told from `key` without reading them.
    #[inline]
    pub fn candidates(&self, key: &[u8]) -> Range<usize> {
        if self.prefix_length > 0 {
            match key.get(..self.prefix_length.into()).unwrap_or(key).cmp(self.prefix()) {
                Ordering::Less => return 0..0,
                Ordering::Greater => return self.len()..self.len(),
                Ordering::Equal => {}
            }
        }
        let head = self.head(key);
        // One slot of each cache line, and then those of one line.
        let line = 8 * self.slots.chunks_exact(8).filter(|line| line[7] < head).count();
        let low = line + self.slots[line..].iter().take(8).filter(|slot| **slot < head).count();
        let high = low + self.slots[low..].iter().take_while(|it| **it & !Self::PAYLOAD == head).count();
        low..high
    }

    /// As a slice's `binary_search`.
    #[inline]
    pub fn search<'a>(&self, key: &[u8], key_at: impl Fn(usize) -> &'a [u8]) -> Result<usize, usize> {
        let Range { start: mut low, end: mut high } = self.candidates(key);
        while low < high {
            let middle = low.midpoint(high);
            match key_at(middle).cmp(key) {
                Ordering::Less => low = middle + 1,
                Ordering::Greater => high = middle,
                Ordering::Equal => return Ok(middle),
            }
        }
        Err(low)
    }
}
