//! Table files that are written outside the store, and then moved into it.

use super::long;
use crate::engine::{Result, SortedFile};
use bytes::Bytes;
use protocol::Key;
use rocksdb::{Options, SstFileWriter};
use std::path::PathBuf;

self_cell::self_cell! {
    struct Writer {
        owner: Options,
        #[covariant]
        dependent: SstFileWriter,
    }
}

/// A table for each column family.
pub struct RocksFile {
    pub(super) short: Table,
    pub(super) long: Table,
}

/// It is removed when it is dropped. Once it has been ingested, the store has it under another name.
pub(super) struct Table {
    pub path: PathBuf,
    writer: Writer,
    pub is_open: bool,
}

impl RocksFile {
    pub(super) fn new(path: PathBuf, options: Options) -> RocksFile {
        let long = Table::new(path.with_extension("long.sst"), long::options(&options));
        RocksFile { short: Table::new(path, options), long }
    }
}

impl SortedFile for RocksFile {
    fn append(&mut self, rows: &[(Key, Bytes)]) -> Result<()> {
        for (key, row) in rows {
            if long::is_long(row) {
                self.long.put(key, row)?;
                self.short.put(key, long::STAND_IN)?;
            } else {
                self.short.put(key, row)?;
            }
        }
        Ok(())
    }

    fn finish(&mut self) -> Result<()> {
        if self.long.is_open {
            self.long.finish()?;
        }
        self.short.finish()
    }
}

impl Table {
    pub fn new(path: PathBuf, options: Options) -> Table {
        Table { path, writer: Writer::new(options, |options| SstFileWriter::create(options)), is_open: false }
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        self.add(|writer| writer.put(key, value))
    }

    pub fn add(
        &mut self,
        write: impl FnOnce(&mut SstFileWriter) -> std::result::Result<(), rocksdb::Error>,
    ) -> Result<()> {
        let Table { path, writer, is_open } = self;
        if !std::mem::replace(is_open, true) {
            std::fs::create_dir_all(path.parent().expect("it lies in a directory"))?;
            writer.with_dependent(|_, writer| writer.open(&*path))?;
        }
        Ok(writer.with_dependent_mut(|_, writer| write(writer))?)
    }

    pub fn finish(&mut self) -> Result<()> {
        Ok(self.writer.with_dependent_mut(|_, writer| writer.finish())?)
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        // What is left behind goes at the next start.
        _ = std::fs::remove_file(&self.path);
    }
}
