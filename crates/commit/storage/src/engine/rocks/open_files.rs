//! Keeps a store within its process's limit on open files.
//!
//! RocksDB keeps every table open, which is quickest and finds a damaged one at the start. Only a store with many is told to
//! close those that it has not used lately. Each load through files adds up to 256, however small it is.

use super::{DB, LAST_LEVEL, extensions, families};
use crate::engine::Result;
use rocksdb::{Options, properties};
use rustix::process::{Resource, getrlimit};
use std::path::Path;

/// How many tables may be open, for a store that has so many. `None` while all may. The rest of the limit is for
/// connections, loans and saved snapshots.
fn bound_for(tables: usize) -> Option<i32> {
    let limit = getrlimit(Resource::Nofile).current?;
    (tables as u64 > limit / 4).then(|| i32::try_from(limit / 2).unwrap_or(i32::MAX))
}

/// For opening the store in `directory`.
pub fn bounded(options: &Options, directory: &Path) -> Options {
    let mut options = options.clone();
    if let Some(bound) = bound_for(std::fs::read_dir(directory).map_or(0, Iterator::count)) {
        options.set_max_open_files(bound);
    }
    options
}

/// For a store that is open.
pub fn review(database: &DB) -> Result<()> {
    let mut tables = 0;
    for family in families(database) {
        for level in 0..=LAST_LEVEL {
            let files = database.property_value_cf(&family, properties::num_files_at_level(level))?;
            tables += files.and_then(|files| files.parse().ok()).unwrap_or(0);
        }
    }
    bound_for(tables).inspect(|bound| extensions::bound_open_files(database, *bound));
    Ok(())
}
