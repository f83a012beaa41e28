//! A table file that is written outside the store, and then moved into it.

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

/// It is removed when it is dropped. Once it has been ingested, the store has it under another name.
pub struct RocksFile {
    pub(super) path: PathBuf,
    writer: Writer,
    is_open: bool,
}

impl RocksFile {
    pub(super) fn new(path: PathBuf, options: Options) -> RocksFile {
        RocksFile {
            path,
            writer: Writer::new(options, |options| SstFileWriter::create(options)),
            is_open: false,
        }
    }
}

impl SortedFile for RocksFile {
    fn append(&mut self, rows: &[(Key, Bytes)]) -> Result<()> {
        let RocksFile { path, writer, is_open } = self;
        if !std::mem::replace(is_open, true) {
            std::fs::create_dir_all(path.parent().expect("it lies in a directory"))?;
            writer.with_dependent(|_, writer| writer.open(&*path))?;
        }
        Ok(writer.with_dependent_mut(|_, writer| {
            rows.iter().try_for_each(|(key, row)| writer.put(&key[..], row))
        })?)
    }

    fn finish(&mut self) -> Result<()> {
        Ok(self.writer.with_dependent_mut(|_, writer| writer.finish())?)
    }
}

impl Drop for RocksFile {
    fn drop(&mut self) {
        // What is left behind goes at the next start.
        _ = std::fs::remove_file(&self.path);
    }
}
