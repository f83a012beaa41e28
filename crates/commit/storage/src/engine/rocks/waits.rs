//! Decides whether the node's own thread may read files.
//!
//! RocksDB cannot tell beforehand whether a block is in the page cache. If it is, reading it takes a fifth of what it costs to
//! hand the read to another thread. If it is not, every other reader waits for the disk too. So the thread goes ahead until a read has
//! really waited for the disk, and then keeps off the files for a multiple of that time.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// A quicker read is not worth asking the kernel about.
const SUSPECT: Duration = Duration::from_micros(60);
/// So readers keep the thread waiting for the disk for one part in this many of its time.
const ABSTINENCE_PER_WAIT: u32 = 8;
const LONGEST_ABSTINENCE: Duration = protocol::timing::MAX_DELAY;

pub struct DiskWaits {
    origin: Instant,
    /// Counted from `origin`.
    abstains_until_micros: AtomicU64,
    /// What the thread had read from the disk when the kernel was last asked.
    read_sectors: AtomicU64,
}

impl DiskWaits {
    pub fn new() -> DiskWaits {
        DiskWaits { origin: Instant::now(), abstains_until_micros: 0.into(), read_sectors: 0.into() }
    }

    /// Runs `read`, and tells it whether it must keep off the files.
    pub fn watch<T>(&self, read: impl FnOnce(bool) -> T) -> T {
        let began = self.origin.elapsed();
        if began < Duration::from_micros(self.abstains_until_micros.load(Relaxed)) {
            return read(true);
        }
        let (outcome, took) = (read(false), self.origin.elapsed() - began);
        let has_read_disk = |sectors| self.read_sectors.swap(sectors, Relaxed) != sectors;
        if took > SUSPECT && has_read_disk(super::extensions::sectors_read_by_thread()) {
            self.abstain_for((took * ABSTINENCE_PER_WAIT).min(LONGEST_ABSTINENCE));
        }
        outcome
    }

    pub fn abstain_for(&self, duration: Duration) {
        let until = self.origin.elapsed() + duration;
        self.abstains_until_micros.store(until.as_micros() as u64, Relaxed);
    }
}
