//! Keeps long values apart from the others, in a second column family.
//!
//! A seek reads the whole of the block that it ends at, even if that has none of the keys that are wanted. So a value of
//! many megabytes among the rest would be read by every scan that begins or ends near it. Here it is read only by its key.
//!
//! Invariant: a key has the [`STAND_IN`] in the first family only while it has a value in the second. The two are
//! written in one batch, and flushed together. The second is made when the first long value comes.

use super::{DB, Error, Result};
use crate::engine::LONG_BYTES;
use rocksdb::{BoundColumnFamily, DBPinnableSlice, Options, ReadOptions, WriteBatch, WriteOptions};
use std::collections::BTreeSet;
use std::sync::Arc;

pub const FAMILY: &str = "long";
/// What the first family has in place of a long value.
pub const STAND_IN: &[u8] = b"\xff\x00its value is long";
/// A false positive costs a needless deletion.
const FILTER_BITS_PER_KEY: f64 = 24.0;

pub type Family<'a> = Arc<BoundColumnFamily<'a>>;

/// A value that looks like the stand-in is kept apart too.
pub fn is_long(value: &[u8]) -> bool {
    value.len() >= LONG_BYTES || value == STAND_IN
}

/// The keys are few, so their filters stay in memory, where every write can ask them.
pub fn options(of_first_family: &Options) -> Options {
    let (mut options, mut table) = (of_first_family.clone(), super::table_options());
    table.disable_cache();
    table.set_bloom_filter(FILTER_BITS_PER_KEY, false);
    options.set_level_zero_file_num_compaction_trigger(super::Compaction::AT_FIRST.long_level_zero_files);
    options.set_block_based_table_factory(&table);
    options.get_options_from_string(format!("{}=0", super::REWRITE_DELAY)).expect("RocksDB has this option")
}

pub fn family_or_new<'a>(database: &'a DB, of_first_family: &Options) -> Result<Family<'a>> {
    if database.cf_handle(FAMILY).is_none() {
        database.create_cf(FAMILY, &options(of_first_family))?;
    }
    Ok(database.cf_handle(FAMILY).expect("it has been made"))
}

/// The value of a key that has the stand-in.
pub fn read<'a>(database: &DB, rows: &'a super::Borrowed, key: &[u8]) -> Result<DBPinnableSlice<'a>> {
    let read = |family: Family| rows.get_pinned_cf_opt(&family, key, ReadOptions::default());
    let value = database.cf_handle(FAMILY).map(read).transpose()?.flatten();
    value
        .ok_or_else(|| Error::corrupt(format!("the long value of {:?} is missing", protocol::Key::from(key))))
}

/// The writes since the last commit.
#[derive(Default)]
pub struct Staged {
    batch: WriteBatch,
    /// The keys to which they give long values.
    long_keys: BTreeSet<Vec<u8>>,
    /// The second family could not be made, so they must not be committed.
    failure: Option<Error>,
}

impl Staged {
    pub fn with_capacity(bytes: usize) -> Staged {
        Staged { batch: WriteBatch::with_capacity_bytes(bytes), ..Staged::default() }
    }

    pub fn put(&mut self, database: &DB, options: &Options, key: &[u8], value: &[u8]) {
        if !is_long(value) {
            self.delete_long(database, key);
            return self.batch.put(key, value);
        }
        match family_or_new(database, options) {
            Ok(family) => self.batch.put_cf(&family, key, value),
            Err(error) => self.failure = Some(error),
        }
        self.batch.put(key, STAND_IN);
        self.long_keys.insert(key.to_vec());
    }

    pub fn delete(&mut self, database: &DB, key: &[u8]) {
        self.delete_long(database, key);
        self.batch.delete(key);
    }

    pub fn delete_range(&mut self, database: &DB, start: &[u8], end: &[u8]) {
        if let Some(family) = database.cf_handle(FAMILY) {
            self.batch.delete_range_cf(&family, start, end);
        }
        self.batch.delete_range(start, end);
    }

    pub fn write(self, database: &DB, options: &WriteOptions) -> Result<()> {
        self.failure.map_or(Ok(()), Err)?;
        Ok(database.write_opt(self.batch, options)?)
    }

    fn delete_long(&mut self, database: &DB, key: &[u8]) {
        if let Some(family) = database.cf_handle(FAMILY)
            && (self.long_keys.remove(key) || database.key_may_exist_cf(&family, key))
        {
            self.batch.delete_cf(&family, key);
        }
    }
}
