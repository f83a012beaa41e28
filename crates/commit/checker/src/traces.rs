//! What is left of forgotten changes: the hash of the key, and the epoch. At a tenth of the size of
//! history, it lets a slow transaction commit on a busy table if its own rows were left alone.
//!
//! Invariant: every forgotten change after `start` has left a trace. Keys that share a hash can
//! only refuse each other.

use protocol::{Epoch, HashMap};

/// Each trace misses the processor's caches. In a loop over this many, the misses overlap.
const FILED_AT_ONCE: usize = 64;

pub struct Traces {
    /// Those that are yet to go into `newer`, oldest first.
    unfiled: Vec<(u64, Epoch)>,
    /// When the newer is full, the older is emptied and they change places.
    newer: HashMap<u64, Epoch>,
    older: HashMap<u64, Epoch>,
    last_of_older: Epoch,
    start: Epoch,
}

impl Traces {
    pub fn starting_after(start: Epoch) -> Traces {
        Traces {
            unfiled: Vec::new(),
            newer: HashMap::default(),
            older: HashMap::default(),
            last_of_older: start,
            start,
        }
    }

    /// Changes must come oldest first.
    pub fn leave(&mut self, hash: u64, epoch: Epoch, capacity: usize) {
        assert!(self.last_of_older <= epoch, "a trace of {epoch} came after one of {}", self.last_of_older);
        self.unfiled.push((hash, epoch));
        if self.unfiled.len() < FILED_AT_ONCE && self.newer.len() + self.unfiled.len() < capacity / 2 {
            return;
        }
        if self.newer.is_empty() {
            // Growing step by step would pause the checker at each.
            self.newer.reserve(capacity / 2);
        }
        self.newer.extend(self.unfiled.drain(..));
        if self.newer.len() >= capacity / 2 {
            self.start = std::mem::replace(&mut self.last_of_older, epoch);
            self.older.clear();
            std::mem::swap(&mut self.newer, &mut self.older);
        }
    }

    /// Whether a change of the key after `snapshot` has been forgotten. `None` if there is no telling.
    pub fn show_change(&self, hash: u64, snapshot: Epoch) -> Option<bool> {
        let unfiled = self.unfiled.iter().rfind(|(other, _)| *other == hash).map(|(_, epoch)| epoch);
        let last = unfiled.or(self.newer.get(&hash)).or(self.older.get(&hash));
        (snapshot >= self.start).then(|| last.is_some_and(|&changed| changed > snapshot))
    }
}
