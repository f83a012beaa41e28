//! Adapts RocksDB's compaction to what the store is going through.

use protocol::timing;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{fs, io};

/// How many files level 0 gathers before they are [merged](super::merging) or compacted. Each slows a scan that misses the cache,
/// but to take many at once saves a third of the work of a load.
const FEW_FILES: i32 = 4;
const CACHED_STORES_FILES: i32 = 12;
pub const MANY_FILES: i32 = 16;
/// A store is being loaded while batches follow each other this soon, and so many have.
const LOADING_INTERVAL: Duration = Duration::from_secs(8);
const LOADING_BATCHES: u32 = 3;

/// RocksDB rewrites each file of the last level once the snapshots from before it have gone, to free what was deleted. That
/// would compress all of a load twice. So it is put off this long…
const REWRITE_DELAY: Duration = timing::CLIENT_ABSENCE.saturating_mul(7);
/// …unless this share of the store has been deleted. Then it goes on for long enough that those snapshots have gone.
const DELETED_SHARE: u64 = 16;
const LEAST_DELETED_BYTES: u64 = 1 << 20;
const REWRITING: Duration = Duration::from_secs(1800);

#[derive(Default)]
pub struct Compaction {
    last_batch: Option<Instant>,
    quick_batches: u32,
    pub deleted: Arc<Deleted>,
    /// The part of that which the present rewriting is for.
    rewritten_bytes: u64,
    rewrites_since: Option<Instant>,
    /// What RocksDB has been told since it was opened.
    told: Option<Settings>,
}

/// About how many bytes have been deleted since the last level was last rewritten. A file keeps that through restarts.
#[derive(Default)]
pub struct Deleted(AtomicU64);

impl Deleted {
    const FILE: &str = "DELETED";

    pub fn load(&self, directory: &Path) {
        let kept = fs::read_to_string(directory.join(Self::FILE)).ok().and_then(|text| text.parse().ok());
        self.0.store(kept.unwrap_or(0), Relaxed);
    }

    pub fn add(&self, bytes: u64, directory: &Path) -> io::Result<()> {
        let total = self.0.fetch_add(bytes, Relaxed).saturating_add(bytes);
        fs::write(directory.join(Self::FILE), total.to_string())
    }
}

#[derive(Clone, Copy, PartialEq)]
pub struct Settings {
    pub level_zero_files: i32,
    /// For the long values. Those may get no further file for days.
    pub long_level_zero_files: i32,
    pub rewrite_delay: Duration,
}

impl Compaction {
    pub const AT_FIRST: Settings = Settings {
        level_zero_files: MANY_FILES,
        long_level_zero_files: FEW_FILES,
        rewrite_delay: REWRITE_DELAY,
    };

    pub fn note_batch(&mut self) {
        self.quick_batches = if self.is_last_batch_recent() { self.quick_batches + 1 } else { 1 };
        self.last_batch = Some(Instant::now());
    }

    fn is_last_batch_recent(&self) -> bool {
        self.last_batch.is_some_and(|last| last.elapsed() < LOADING_INTERVAL)
    }

    #[cfg(test)]
    pub fn forget_batches(&mut self) {
        self.last_batch = None;
    }

    fn is_loading(&self) -> bool {
        self.quick_batches >= LOADING_BATCHES && self.is_last_batch_recent()
    }

    /// Whether so many files in level 0 are to be merged. Readers seldom come to a store that `is_cached` as a whole.
    pub fn wants_merge(&self, files: i32, is_cached: bool) -> bool {
        let least_files = if is_cached { CACHED_STORES_FILES } else { FEW_FILES };
        files >= least_files && !self.is_loading() && self.rewrites_since.is_none()
    }

    /// The settings that RocksDB should have, if it has others. Level 0 may be so large that its compaction `is_due`.
    pub fn review(
        &mut self,
        stored_bytes: u64,
        is_due: bool,
        is_disk_short: impl FnOnce() -> bool,
    ) -> Option<Settings> {
        let newly_deleted = self.deleted.0.load(Relaxed).saturating_sub(self.rewritten_bytes);
        if newly_deleted > LEAST_DELETED_BYTES.max(stored_bytes / DELETED_SHARE) {
            self.rewritten_bytes += newly_deleted;
            self.rewrites_since = Some(Instant::now());
        } else if self.rewrites_since.take_if(|it| it.elapsed() >= REWRITING).is_some() {
            self.deleted.0.store(newly_deleted, Relaxed);
            self.rewritten_bytes = 0;
        }
        let rewrites = self.rewrites_since.is_some();
        let settings = Settings {
            level_zero_files: if rewrites && is_disk_short() {
                1
            } else if (rewrites || is_due) && !self.is_loading() {
                FEW_FILES
            } else {
                MANY_FILES
            },
            long_level_zero_files: if rewrites { 1 } else { FEW_FILES },
            rewrite_delay: if rewrites { Duration::ZERO } else { REWRITE_DELAY },
        };
        (self.told.replace(settings).unwrap_or(Self::AT_FIRST) != settings).then_some(settings)
    }
}
