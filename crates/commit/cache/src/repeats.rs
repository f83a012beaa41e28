//! Tells the misses that have lately happened before from those that have not. Only the first kind would have hit.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU16, Ordering};

/// A missed key is remembered for about this many further misses.
pub const REMEMBERED_MISSES: usize = 1 << 16;

/// The fingerprints of missed keys, which all readers share. No answer depends on it, so they may race.
pub struct Repeats(Box<[AtomicU16]>);

impl Default for Repeats {
    fn default() -> Repeats {
        Repeats((0..REMEMBERED_MISSES).map(|_| AtomicU16::new(0)).collect())
    }
}

impl Repeats {
    /// Returns whether `key` has lately been noted.
    pub fn note(&self, key: &[u8]) -> bool {
        let hash = protocol::HashMap::<(), ()>::default().hasher().hash_one(key);
        let (slot, fingerprint) = (&self.0[hash as usize % REMEMBERED_MISSES], (hash >> 48) as u16 | 1);
        let is_repeat = slot.load(Ordering::Relaxed) == fingerprint;
        if !is_repeat {
            slot.store(fingerprint, Ordering::Relaxed);
        }
        is_repeat
    }
}
