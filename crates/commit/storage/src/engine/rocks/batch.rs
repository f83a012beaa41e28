//! Hands RocksDB a sorted batch as table files, which it takes in all at once.
//!
//! As a rule there is one file, which goes to level 0. But a long run of rows between which the store has none gets a file of its own. That
//! can go straight to the last level, so a load or an index build in key order is written once and never compacted.

use super::compaction::Deleted;
use super::file::Table;
use super::kept::KeptFiles;
use super::long::{self, Staged};
use super::{DB, LAST_LEVEL, MIB, MOST_SKIPPED_KEYS, families, flush, manifest, unlogged};
use crate::engine::{BatchWriter, Error, LONG_BYTES, Result};
use crate::version::table_prefix;
use protocol::{FileId, Key, KeyRange};
use rocksdb::{DBCompressionType, IngestExternalFileOptions, Options, ReadOptions, properties};
use rustix::process::{Resource, getrlimit};
use std::fs::File;
use std::io::{self, BufReader};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// A shorter run is not worth a file.
const LEAST_RUN_BYTES: usize = 2 * MIB;
/// Each file is kept open. Once the last level has this many, runs are left to compaction, which makes larger ones.
const MOST_FILES: u64 = 8192;
/// So many of a batch's deleted rows are looked up, to learn what they took.
const SAMPLED_ROWS: usize = 32;
/// A row is counted as this much at least, since its tombstone slows scans.
const LEAST_DELETED_ROW_BYTES: u64 = 128;

pub struct RocksWriter {
    pub(super) database: Arc<DB>,
    pub(super) options: Options,
    /// What the names of its files begin with. `None` while the store has a damaged file, since RocksDB
    /// reads other files to find a level for a new one.
    pub(super) path: Option<PathBuf>,
    pub(super) deleted: Arc<Deleted>,
    pub(super) kept: KeptFiles,
}

type Row<'a> = (&'a [u8], Option<&'a [u8]>);

/// What a first look at a batch shows.
#[derive(Default)]
struct Survey {
    bytes: usize,
    deleted_rows: u64,
    /// Some of their keys, evenly spaced: one in two to the power of `thinnings`.
    deleted_sample: Vec<Key>,
    thinnings: u32,
    /// Whether it writes a long value, or may replace one.
    has_long: bool,
    /// The indexes of the rows of each run that is to have its own file.
    runs: Vec<Range<usize>>,
}

impl Survey {
    fn note_deleted(&mut self, key: &[u8]) {
        if self.deleted_rows.trailing_zeros() >= self.thinnings {
            self.deleted_sample.push(key.into());
        }
        if self.deleted_sample.len() > SAMPLED_ROWS {
            self.deleted_sample = self.deleted_sample.drain(..).step_by(2).collect();
            self.thinnings += 1;
        }
        self.deleted_rows += 1;
    }
}

impl BatchWriter for RocksWriter {
    fn ingest_kept(self, files: &[FileId]) -> Result<()> {
        let links = self.path.ok_or_else(|| Error::Failed("the store has a damaged file".into()))?;
        self.kept.ingest(files, &links, &self.database, &self.options)?;
        manifest::note_end(self.database.path())
    }

    fn write<'a>(self, wiped: &[KeyRange], rows: impl Iterator<Item = Row<'a>> + Clone) -> Result<()> {
        let (database, survey) = (&*self.database, self.survey(wiped, rows.clone()));
        self.deleted.add(self.deleted_bytes(wiped, &survey), database.path())?;
        if let Some(path) = self.path.as_ref().filter(|_| !survey.has_long) {
            self.write_files(path, &survey.runs, wiped, rows)?;
            return manifest::note_end(database.path());
        }
        // Files cannot be added to both column families in one step, but their write buffers can be flushed in one.
        let mut staged = Staged::with_capacity(survey.bytes + survey.bytes / 8);
        wiped.iter().for_each(|keys| staged.delete_range(database, &keys.start, &keys.end));
        rows.for_each(|(key, row)| match row {
            Some(row) => staged.put(database, &self.options, key, row),
            None => staged.delete(database, key),
        });
        staged.write(database, &unlogged())?;
        flush(database, true)?;
        manifest::note_end(database.path())
    }
}

impl RocksWriter {
    /// About how much disk the rows take that a batch is about to delete. Errors are left for the real reads to find.
    fn deleted_bytes(&self, wiped: &[KeyRange], survey: &Survey) -> u64 {
        let database = &*self.database;
        let ranges = Vec::from_iter(wiped.iter().map(|keys| rocksdb::Range::new(&keys.start, &keys.end)));
        let wiped_bytes: u64 =
            families(database).flat_map(|it| database.get_approximate_sizes_cf(&it, &ranges)).sum();
        let row_bytes = |key: &Key| match (database.get_pinned(&key[..]), database.cf_handle(long::FAMILY)) {
            (Ok(Some(row)), Some(family)) if *row == *long::STAND_IN => {
                let sizes =
                    database.get_approximate_sizes_cf(&family, &[rocksdb::Range::new(key, &key.successor())]);
                sizes[0].max(LONG_BYTES as u64)
            }
            (Ok(Some(row)), _) => LEAST_DELETED_ROW_BYTES.max(row.len() as u64),
            _ => LEAST_DELETED_ROW_BYTES,
        };
        wiped_bytes + (survey.deleted_sample.iter().map(row_bytes).sum::<u64>() << survey.thinnings)
    }

    fn survey<'a>(&self, wiped: &[KeyRange], rows: impl Iterator<Item = Row<'a>>) -> Survey {
        let (database, mut rows) = (&self.database, rows.enumerate().peekable());
        let long_family = database.cf_handle(long::FAMILY);
        let mut survey = Survey { has_long: long_family.is_some() && !wiped.is_empty(), ..Survey::default() };
        let files = database.property_value(properties::num_files_at_level(LAST_LEVEL)).ok().flatten();
        let most_files = getrlimit(Resource::Nofile).current.map_or(MOST_FILES, |it| MOST_FILES.min(it / 4));
        // The files must not overlap, and the last one has the wipes. The logs are trimmed all the time, but they come after all rows.
        let may_divide = files.and_then(|files| files.parse().ok()).is_some_and(|it: u64| it < most_files)
            && wiped.iter().all(|keys| keys.start >= Key::end());
        while let Some(&(start, (first, _))) = rows.peek() {
            let (before, mut end, mut last) = (survey.bytes, start, first);
            while let Some((_, (key, row))) =
                rows.next_if(|(_, it)| table_prefix(it.0) == table_prefix(first))
            {
                survey.bytes += key.len() + row.map_or(0, <[u8]>::len);
                if row.is_none() {
                    survey.note_deleted(key);
                }
                survey.has_long = survey.has_long
                    || row.is_some_and(long::is_long)
                    || long_family.as_ref().is_some_and(|family| database.key_may_exist_cf(family, key));
                (end, last) = (end + 1, key);
            }
            let is_long_run = survey.bytes - before >= LEAST_RUN_BYTES && *last < *Key::end();
            if may_divide && is_long_run && self.has_no_rows(first, last) {
                survey.runs.push(start..end);
            }
        }
        survey
    }

    fn has_no_rows(&self, first: &[u8], last: &[u8]) -> bool {
        let mut options = ReadOptions::default();
        options.set_iterate_upper_bound(&Key::from(last).successor()[..]);
        options.set_max_skippable_internal_keys(MOST_SKIPPED_KEYS);
        let mut rows = self.database.raw_iterator_opt(options);
        rows.seek(first);
        !rows.valid() && rows.status().is_ok()
    }

    fn write_files<'a>(
        &self,
        path: &Path,
        runs: &[Range<usize>],
        wiped: &[KeyRange],
        mut rows: impl Iterator<Item = Row<'a>>,
    ) -> Result<()> {
        // A file's writer takes the last level's compression, which is wasted on one that will soon be compacted.
        let mut passing = self.options.clone();
        passing.set_bottommost_compression_type(DBCompressionType::Lz4);
        passing.set_bottommost_compression_options(0, 0, 0, 0, false);
        let (mut tables, mut written) = (Vec::new(), 0);
        let mut write = |count: usize, is_run: bool, wiped: &[KeyRange]| -> Result<()> {
            let options = if is_run { &self.options } else { &passing };
            let mut table = Table::new(path.with_extension(format!("{}.sst", tables.len())), options.clone());
            // A file's range deletions leave its own rows alone.
            wiped
                .iter()
                .try_for_each(|it| table.add(|file| file.delete_range(&it.start[..], &it.end[..])))?;
            rows.by_ref().take(count).try_for_each(|(key, row)| match row {
                Some(row) => table.add(|file| file.put(key, row)),
                None => table.add(|file| file.delete(key)),
            })?;
            if table.is_open {
                table.finish()?;
                if !is_run {
                    // RocksDB's writer drops its file from the page cache. Readers and compaction are about to need it.
                    io::copy(
                        &mut BufReader::with_capacity(MIB / 4, File::open(&table.path)?),
                        &mut io::sink(),
                    )?;
                }
                tables.push(table);
            }
            Ok(())
        };
        for run in runs {
            write(run.start - written, false, &[])?;
            write(run.len(), true, &[])?;
            written = run.end;
        }
        write(usize::MAX, false, wiped)?;
        if tables.is_empty() {
            return Ok(());
        }
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        Ok(self.database.ingest_external_file_opts(&options, tables.iter().map(|it| &it.path).collect())?)
    }
}
