//! Merges the files of level 0 with each other, until together they are worth a compaction.
//!
//! A flush has keys from all over the store, so to compact level 0 is to write the whole of the level below again. RocksDB does
//! that for as little as a twentieth of that level, and a store that is changed slowly then writes each row twenty times.

use super::{COMPACTION_NICENESS, DB, extensions};
use crate::engine::{Error, Result};
use rocksdb::{DEFAULT_COLUMN_FAMILY_NAME, properties};
use std::ops::Range;
use std::sync::Arc;
use std::thread::JoinHandle;

/// Level 0 is worth a compaction once the level below is no more than this many times as large.
const MOST_REWRITTEN: usize = 3;

#[derive(Default)]
pub struct Merging {
    /// It tells whether level 0 is worth a compaction.
    job: Option<JoinHandle<Result<bool>>>,
    /// The size of the store when the last job began.
    stored_bytes: u64,
    is_compaction_due: bool,
}

impl Merging {
    /// Returns whether level 0 should be compacted. It `has_enough` files to be looked at.
    pub fn review(&mut self, database: &Arc<DB>, stored_bytes: u64, has_enough: bool) -> Result<bool> {
        if let Some(job) = self.job.take_if(|job| job.is_finished()) {
            self.is_compaction_due = job.join().map_err(|_| Error::Failed("a merge panicked".into()))??;
        }
        self.is_compaction_due &= has_enough;
        if has_enough && !self.is_compaction_due && self.job.is_none() && self.stored_bytes != stored_bytes {
            let (database, thread) = (database.clone(), std::thread::Builder::new().name("merger".into()));
            self.stored_bytes = stored_bytes;
            self.job = Some(thread.spawn(move || merge(&database))?);
        }
        Ok(self.is_compaction_due)
    }

    /// Breaks off a merge. No other can be made until the store has been opened again.
    pub fn stop(&mut self, database: &DB) {
        if let Some(job) = std::mem::take(self).job {
            extensions::forbid_merges(database);
            _ = job.join();
        }
    }
}

fn merge(database: &DB) -> Result<bool> {
    _ = rustix::process::nice(COMPACTION_NICENESS);
    let below = database.property_int_value(properties::BASE_LEVEL)?.unwrap_or(0) as i32;
    let mut files = database.live_files()?;
    files.retain(|file| file.column_family_name == DEFAULT_COLUMN_FAMILY_NAME);
    let below_bytes: usize = files.iter().filter(|file| file.level == below).map(|file| file.size).sum();
    // They are listed newest first.
    files.retain(|file| file.level == 0);
    let sizes = Vec::from_iter(files.iter().map(|file| file.size));
    if MOST_REWRITTEN * sizes.iter().sum::<usize>() >= below_bytes {
        return Ok(true);
    }
    let Some(run) = run_to_merge(&sizes) else { return Ok(false) };
    let complain = |reason: String| match reason.starts_with("Corruption") {
        true => Error::corrupt(reason),
        false => Error::Failed(reason),
    };
    extensions::merge(database, files[run].iter().map(|file| &file.name[..])).map_err(complain)?;
    Ok(false)
}

/// The newest run of files in which none is much larger than those before it together. So a row is merged only a few times.
fn run_to_merge(sizes: &[usize]) -> Option<Range<usize>> {
    let run_from = |start: usize| {
        let mut bytes = sizes[start];
        let joins = |size: &&usize| {
            bytes += **size;
            2 * **size <= 3 * (bytes - **size)
        };
        start..start + 1 + sizes[start + 1..].iter().take_while(joins).count()
    };
    (0..sizes.len()).map(run_from).find(|run| run.len() > 1)
}

#[cfg(test)]
mod tests {
    use super::super::Rocks;
    use super::*;
    use crate::engine::{BatchWriter, Engine, Snapshot};

    #[test]
    fn a_large_file_is_not_written_again_for_a_small_one() {
        assert_eq!(run_to_merge(&[1, 1, 3, 20]), Some(0..3));
        assert_eq!(run_to_merge(&[1, 100, 100, 900]), Some(1..3));
        assert_eq!(run_to_merge(&[1, 100, 300, 900]), None);
    }

    #[test]
    fn the_last_level_is_written_again_only_for_a_third_of_its_size() {
        const ROWS: u32 = 100_000;
        let directory = tempfile::tempdir().unwrap();
        let mut rocks = Rocks::open(directory.path(), 4 << 20).unwrap();
        let row =
            |key: u32, batch: u32| xxhash_rust::xxh3::xxh3_128(&[key, batch].map(u32::to_le_bytes).concat());
        let write = |rocks: &mut Rocks, step: usize, batch: u32| {
            let keys = (batch % 2..ROWS).step_by(step);
            let rows = Vec::from_iter(keys.map(|key| (key.to_be_bytes(), row(key, batch).to_le_bytes())));
            rocks
                .batch_writer()
                .write(&[], rows.iter().map(|(key, row)| (&key[..], Some(&row[..]))))
                .unwrap();
            // Batches that follow each other so quickly would be a load.
            rocks.compaction.forget_batches();
            while rocks.is_congested().unwrap()
                || rocks.merging.job.is_some()
                || rocks.is_compacting().unwrap()
            {
                std::thread::yield_now();
            }
            let files = rocks.database().live_files().unwrap().into_iter();
            Vec::from_iter(files.filter(|file| file.level > 0).map(|file| file.name))
        };
        let loaded = write(&mut rocks, 1, 0);
        for batch in 1..=20 {
            assert_eq!(write(&mut rocks, 100, batch), loaded, "batch {batch}");
            assert!(rocks.level_zero_files().unwrap() <= 5, "batch {batch}");
        }
        let rows = rocks.commit().unwrap();
        for (key, batch) in [(100, 20), (101, 19), (102, 0)] {
            assert_eq!(rows.get(&u32::to_be_bytes(key)).unwrap().unwrap()[..], row(key, batch).to_le_bytes());
        }
        let began = std::time::Instant::now();
        while write(&mut rocks, 10, 21) == loaded {
            assert!(began.elapsed().as_secs() < 60, "level 0 is never compacted");
        }
    }
}
