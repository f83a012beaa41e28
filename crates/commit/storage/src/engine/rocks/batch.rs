//! Hands RocksDB a sorted batch as one table file, which costs about half of what a write buffer and its flush do.

use super::file::Table;
use super::long::{self, Staged};
use super::{DB, flush, unlogged};
use crate::engine::{BatchWriter, Result};
use protocol::KeyRange;
use rocksdb::{IngestExternalFileOptions, Options};
use std::fs::File;
use std::io::{self, BufReader};
use std::sync::Arc;

pub struct RocksWriter {
    pub(super) database: Arc<DB>,
    pub(super) options: Options,
    /// `None` while the store has a damaged file. RocksDB reads other files to find a level for a new one.
    pub(super) table: Option<Table>,
}

impl BatchWriter for RocksWriter {
    fn write<'a>(
        self,
        wiped: &[KeyRange],
        rows: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> + Clone,
    ) -> Result<()> {
        let RocksWriter { database, options, table } = self;
        if let Some(mut table) = table
            && write_table(&database, &mut table, wiped, rows.clone())?
        {
            return if table.is_open { ingest(&database, table) } else { Ok(()) };
        }
        // Files cannot be added to both column families in one step, but their write buffers can be flushed in one.
        let mut staged = Staged::default();
        wiped.iter().for_each(|keys| staged.delete_range(&database, &keys.start, &keys.end));
        rows.for_each(|(key, row)| match row {
            Some(row) => staged.put(&database, &options, key, row),
            None => staged.delete(&database, key),
        });
        staged.write(&database, &unlogged())?;
        flush(&database, true)
    }
}

/// Gives up, and returns false, if the batch has to do with a long value.
fn write_table<'a>(
    database: &DB,
    table: &mut Table,
    wiped: &[KeyRange],
    rows: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
) -> Result<bool> {
    let long_family = database.cf_handle(long::FAMILY);
    if long_family.is_some() && !wiped.is_empty() {
        return Ok(false);
    }
    // A file's range deletions leave its own rows alone.
    wiped.iter().try_for_each(|keys| table.add(|file| file.delete_range(&keys.start[..], &keys.end[..])))?;
    for (key, row) in rows {
        let may_have_been_long = long_family.as_ref().is_some_and(|it| database.key_may_exist_cf(it, key));
        match row {
            _ if may_have_been_long || row.is_some_and(long::is_long) => return Ok(false),
            Some(row) => table.add(|file| file.put(key, row))?,
            None => table.add(|file| file.delete(key))?,
        }
    }
    Ok(true)
}

fn ingest(database: &DB, mut table: Table) -> Result<()> {
    table.finish()?;
    // RocksDB's writer drops its file from the page cache. Readers and compaction are about to need it.
    io::copy(&mut BufReader::with_capacity(super::MIB / 4, File::open(&table.path)?), &mut io::sink())?;
    let mut options = IngestExternalFileOptions::default();
    options.set_move_files(true);
    Ok(database.ingest_external_file_opts(&options, vec![&table.path])?)
}
