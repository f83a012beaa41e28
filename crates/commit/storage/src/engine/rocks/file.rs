//! Table files that are written outside the store, and then moved into it.
//!
//! Packed for another machine, a file is the length of its first table, that table, and the table of long values if it has one.

use super::{extensions, long};
use crate::engine::{Error, Result, SortedFile};
use bytes::Bytes;
use protocol::Key;
use rocksdb::{Options, SstFileWriter};
use rustix::fs::{MemfdFlags, memfd_create};
use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

/// A file's rows are narrow if those that it is given first take less than this each, with their keys.
const NARROW_BYTES: usize = 40;
/// A block of narrow rows shows by itself what they have in common. A dictionary, which is seldom in the processor's
/// cache, would only slow its readers.
const NARROW_COMPRESSION: &str =
    "bottommost_compression_opts={enabled=true;level=1;max_dict_bytes=0;zstd_max_train_bytes=0}";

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
    /// Those that a peer has lent. The first table is then their overlay.
    pub(super) lent: Vec<Table>,
    /// Once packed bytes have begun to come, how many of the first table's are left.
    short_bytes_left: Option<u64>,
    /// Where its first table goes once those have all come.
    pub(super) kept_as: Option<PathBuf>,
    /// The files in memory that have its tables, if no store has a place for them.
    _memory: Vec<OwnedFd>,
}

/// It is removed when it is dropped. Once it has been ingested, the store has it under another name.
pub(super) struct Table {
    pub path: PathBuf,
    writer: Writer,
    pub is_open: bool,
}

/// Makes a file for these engines.
pub fn pack_file(rows: &mut dyn Iterator<Item = (Key, Bytes)>) -> std::io::Result<Bytes> {
    crate::engine::pack_rows(RocksFile::for_sending().map_err(std::io::Error::other)?, rows)
}

impl RocksFile {
    pub(super) fn new(path: PathBuf, options: Options) -> RocksFile {
        let long = Table::new(long_table_beside(&path), long::options(&options));
        RocksFile {
            short: Table::new(path, options),
            long,
            lent: Vec::new(),
            short_bytes_left: None,
            kept_as: None,
            _memory: Vec::new(),
        }
    }

    /// A file that is to be [packed](SortedFile::pack). It is compressed as for the last level, which it will seldom leave.
    pub fn for_sending() -> Result<RocksFile> {
        let new = || memfd_create("rows", MemfdFlags::CLOEXEC).map_err(std::io::Error::from);
        let (memory, options) = (vec![new()?, new()?], super::cold(&mut super::options(0))?);
        let path = |place: usize| PathBuf::from(format!("/proc/self/fd/{}", memory[place].as_raw_fd()));
        let (long, short) = (Table::new(path(0), long::options(&options)), Table::new(path(1), options));
        Ok(RocksFile {
            short,
            long,
            lent: Vec::new(),
            short_bytes_left: None,
            kept_as: None,
            _memory: memory,
        })
    }

    fn begun_tables(&self) -> impl Iterator<Item = &Table> {
        [&self.short, &self.long].into_iter().filter(|table| table.is_open)
    }
}

impl SortedFile for RocksFile {
    fn append(&mut self, rows: &[(Key, Bytes)]) -> Result<()> {
        let bytes = || rows.iter().map(|(key, row)| key.len() + row.len()).sum::<usize>();
        if !self.short.is_open && bytes() < rows.len() * NARROW_BYTES {
            let options =
                self.short.writer.borrow_owner().clone().get_options_from_string(NARROW_COMPRESSION)?;
            self.short.writer = writer(options);
        }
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

    fn pack(mut self) -> Result<Bytes> {
        self.finish()?;
        let mut packed = fs::metadata(&self.short.path)?.len().to_le_bytes().to_vec();
        for table in self.begun_tables() {
            File::open(&table.path)?.read_to_end(&mut packed)?;
        }
        Ok(packed.into())
    }

    fn append_packed(&mut self, bytes: &[u8]) -> Result<()> {
        let (left, bytes) = match (self.short_bytes_left, bytes.split_first_chunk()) {
            (Some(left), _) => (left, bytes),
            (None, Some((length, rest))) => (u64::from_le_bytes(*length), rest),
            (None, None) => return Err(Error::Failed("a file's first piece is too short".into())),
        };
        let (short, long) = bytes.split_at(left.min(bytes.len() as u64) as usize);
        self.short_bytes_left = Some(left - short.len() as u64);
        self.short.append_bytes(short)?;
        self.long.append_bytes(long)
    }

    fn append_lent(&mut self, table: Option<usize>, bytes: &[u8]) -> Result<()> {
        let Some(place) = table else { return self.short.append_bytes(bytes) };
        if place == self.lent.len() {
            self.lent
                .push(Table::new(self.short.path.with_extension(format!("{place}.sst")), Options::default()));
        }
        self.lent[place].append_bytes(bytes)
    }

    fn finish_lent(&mut self) -> Result<()> {
        for table in self.lent.iter().chain(self.begun_tables()) {
            File::open(&table.path)?.sync_all()?;
            if !extensions::is_sound(&table.path) {
                return Err(Error::corrupt("a block of a lent table does not match its checksum"));
            }
        }
        Ok(())
    }

    fn finish_packed(&mut self) -> Result<()> {
        if self.short_bytes_left != Some(0) || !self.short.is_open {
            return Err(Error::Failed("a file ends too soon".into()));
        }
        self.begun_tables().try_for_each(|table| File::open(&table.path)?.sync_all())?;
        let path = self.kept_as.as_ref().expect("only a file that is to be kept takes packed bytes");
        let folder = path.parent().expect("it lies in a directory");
        // The first table's name says that the file is whole, so that comes last.
        for (table, path) in [(&self.long, &long_table_beside(path)), (&self.short, path)] {
            if table.is_open {
                fs::rename(&table.path, path)?;
                File::open(folder)?.sync_all()?;
            }
        }
        Ok(())
    }
}

pub(super) fn long_table_beside(first: &Path) -> PathBuf {
    first.with_extension("long.sst")
}

fn writer(options: Options) -> Writer {
    Writer::new(options, |options| SstFileWriter::create(options))
}

impl Table {
    pub fn new(path: PathBuf, options: Options) -> Table {
        Table { path, writer: writer(options), is_open: false }
    }

    fn append_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        if !std::mem::replace(&mut self.is_open, true) {
            fs::create_dir_all(self.path.parent().expect("it lies in a directory"))?;
        }
        Ok(File::options().create(true).append(true).open(&self.path)?.write_all(bytes)?)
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
