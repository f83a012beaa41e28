//! The engine on RocksDB.
//!
//! The journals are the write-ahead log, so RocksDB's own is off. A batch is added as one file, or else
//! flushed from all column families at once, which is the engine's invariant.

mod batch;
mod compaction;
mod damage;
mod extensions;
mod file;
mod kept;
mod lending;
mod long;
mod manifest;
mod merging;
mod pool;
mod reused;
mod saved;
mod scratch;
mod unlisted;
mod unopened;
mod waits;

use super::{
    Complaint, Damage, Delay, Effort, Engine, Error, FailedRead, Lent, Result, Scratch, Snapshot, Space,
    Walk, reserve_bytes,
};
use crate::bisect::boundary;
use batch::RocksWriter;
use bytes::Bytes;
use compaction::{Compaction, Settings};
pub use file::{RocksFile, pack_file};
use kept::KeptFiles;
use long::{Family, STAND_IN, Staged};
use merging::Merging;
use pool::Pool;
use protocol::{Epoch, FileId, Key, KeyRange};
use reused::ReusedIterator;
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, ChecksumType, DBCompressionType, DEFAULT_COLUMN_FAMILY_NAME,
    DataBlockIndexType, ErrorKind, FlushOptions, IngestExternalFileOptions, LogLevel, Options, ReadOptions,
    ReadTier, WriteBatch, WriteOptions, properties,
};
use saved::Saved;
use scratch::ScratchFile;
use std::ops::ControlFlow::{self, Break, Continue};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::thread::JoinHandle;
use waits::DiskWaits;

type DB = rocksdb::DB;

const MIB: usize = 1 << 20;
/// RocksDB's number for the format of its table files. To raise it is a change of the stored format.
const TABLE_FORMAT_VERSION: i32 = 7;
const LAST_LEVEL: usize = 6;
const WRITE_BUFFERS: u64 = 4;
/// RocksDB slows writers down at twice as many files in level 0, and stops them at thrice.
const CONGESTED_FILES: i32 = 2 * compaction::MANY_FILES + 4;
/// Of compaction that is overdue, which takes disk space as well.
const CONGESTED_BYTES: u64 = 16 << 30;
/// How many reads may wait for the disk at once.
const DISK_READERS: usize = 16;
/// On a busy core, this gives a thread for bulk scans or for a flush a third of the share of any other.
const SCANNERS_NICENESS: i32 = 5;
/// And this gives compaction a tenth.
const COMPACTION_NICENESS: i32 = 10;
/// Zstandard at its quickest. A block is too small to show what a table's rows have in common, so each file has a
/// dictionary, which is taken from its beginning. To train one would cost as much as to compress ten megabytes.
/// Blocks of twice the usual size compress better still, and halve the index.
const COLD_COMPRESSION: [(&str, &str); 3] = [
    ("bottommost_compression", "kZSTD"),
    (
        "bottommost_compression_opts",
        "{enabled=true;level=1;max_dict_bytes=16384;zstd_max_train_bytes=32768;use_zstd_dict_trainer=false;max_dict_buffer_bytes=4194304}",
    ),
    ("block_based_table_factory", "{block_size=8192}"),
];
/// How many deleted rows and old versions a scan of limited effort may pass over to get to its next row.
const MOST_SKIPPED_KEYS: u64 = 128;
/// Scans have to step over deleted rows, so a file is compacted out of turn if nearly all of this many
/// neighbouring keys in it are deleted.
const DELETED_RUN_KEYS: usize = 16_384;
/// Each one makes reads of its write buffer slower, so a buffer that has this many is flushed.
const MOST_RANGE_DELETIONS: usize = 1024;

const LEVEL_ZERO_FILES: &str = "level0_file_num_compaction_trigger";
const REWRITE_DELAY: &str = "bottommost_file_compaction_delay";

pub struct Rocks {
    /// `None` only while it is being erased or opened again.
    database: Option<Arc<DB>>,
    directory: PathBuf,
    options: Options,
    unlogged: WriteOptions,
    staged: Staged,
    writing: Option<JoinHandle<()>>,
    tuning: Option<JoinHandle<()>>,
    is_congested: bool,
    memory_bytes: u64,
    /// Whether the store has outgrown its memory.
    is_large: bool,
    /// What its block cache goes without.
    spare_bytes: usize,
    compaction: Compaction,
    merging: Merging,
    disk_readers: Pool,
    waits: Arc<DiskWaits>,
    iterator: Arc<ReusedIterator>,
    /// How many it has made, which tells them apart.
    snapshots: u64,
    /// Without them, jobs for the background are run at once.
    scanners: Option<Pool>,
    saved: Saved,
    /// How many files have been begun for ingestion, which names them.
    files_begun: u64,
    /// Compaction is off while the store has a file that is known to be damaged.
    has_damaged_file: bool,
    unopened_file: Option<Complaint>,
    has_set_aside: bool,
    has_unlisted_files: bool,
    /// It could not be opened as it was.
    pub was_damaged: bool,
}

impl Rocks {
    /// Opens or creates a store that uses about `memory_bytes`, and threads in proportion. One that
    /// is too damaged to open is set aside.
    pub fn open(directory: &Path, memory_bytes: usize) -> Result<Rocks> {
        start_compaction_threads(memory_bytes)?;
        let mut rocks = Rocks::closed(directory.join("rows"), options(memory_bytes), memory_bytes);
        _ = std::fs::remove_dir_all(rocks.incoming_directory());
        _ = std::fs::remove_dir_all(rocks.erased_directory());
        rocks.kept().open()?;
        rocks.has_set_aside = !rocks.stores_set_aside().is_empty();
        rocks.has_unlisted_files = rocks.unlisted_directory().exists();
        // The file that names the manifest has no checksum, so damage there shows only as a file that is missing.
        let is_damage = |error: &Error| match error {
            Error::Failed(reason) => {
                reason.contains("No such file") && directory.join("rows/CURRENT").exists()
            }
            _ => matches!(error, Error::Corrupt(_)),
        };
        match rocks.open_database() {
            Err(error) if is_damage(&error) => {
                tracing::error!(%error, "setting this replica's files aside, and starting afresh");
                rocks.was_damaged = true;
                rocks.set_aside()?;
            }
            opened => opened?,
        }
        rocks.adapt_to_size()?;
        Ok(rocks)
    }

    /// Gives it `threads` for bulk scans.
    pub fn with_scanners(mut self, threads: usize) -> Rocks {
        self.scanners = Some(Pool::new("scanner", threads, SCANNERS_NICENESS));
        self
    }

    /// Whether most of its rows are taken to be on the disk alone.
    pub fn has_outgrown_memory(&self) -> bool {
        self.is_large
    }

    fn closed(directory: PathBuf, options: Options, memory_bytes: usize) -> Rocks {
        Rocks {
            database: None,
            saved: Saved::new(
                directory.parent().unwrap_or(&directory),
                options.clone(),
                write_buffer_bytes(memory_bytes),
            ),
            directory,
            options,
            unlogged: unlogged(),
            writing: None,
            tuning: None,
            staged: Staged::default(),
            is_congested: false,
            memory_bytes: memory_bytes as u64,
            is_large: false,
            spare_bytes: 0,
            compaction: Compaction::default(),
            merging: Merging::default(),
            disk_readers: Pool::new("disk reader", DISK_READERS, 0),
            waits: Arc::new(DiskWaits::new()),
            iterator: Arc::default(),
            snapshots: 0,
            scanners: None,
            files_begun: 0,
            has_damaged_file: false,
            unopened_file: None,
            has_set_aside: false,
            has_unlisted_files: false,
            was_damaged: false,
        }
    }

    fn incoming_directory(&self) -> PathBuf {
        self.directory.with_extension("incoming")
    }

    fn kept(&self) -> KeptFiles {
        KeptFiles::beside(&self.directory)
    }

    fn next_incoming_path(&mut self) -> PathBuf {
        self.files_begun += 1;
        self.incoming_directory().join(format!("{}.sst", self.files_begun))
    }

    fn erased_directory(&self) -> PathBuf {
        self.directory.with_extension("erased")
    }

    fn parent_directory(&self) -> &Path {
        self.directory.parent().unwrap_or(&self.directory)
    }

    /// RocksDB writes and syncs a new manifest whenever it opens a store. So nothing rests on an earlier one, whose
    /// last sync may have failed. A table file whose sync fails is never named in a manifest.
    fn open_database(&mut self) -> Result<()> {
        self.open_around_damage(self.options.clone())?;
        // RocksDB syncs the store's own directory, but not the entry that leads to it.
        Ok(std::fs::File::open(self.parent_directory())?.sync_all()?)
    }

    fn open_with(&mut self, options: &Options) -> Result<()> {
        self.compaction = Compaction::default();
        self.compaction.deleted.load(&self.directory);
        self.was_damaged |= manifest::mend(&self.directory)?;
        manifest::check(&self.directory)?;
        self.rescue_unlisted_files(options)?;
        let families = self.stored_families(options);
        self.database = Some(Arc::new(DB::open_cf_with_opts(options, &self.directory, families)?));
        manifest::note_end(&self.directory)
    }

    fn stored_families(&self, options: &Options) -> Vec<(&'static str, Options)> {
        // Whatever keeps them from being listed, opening will tell of it.
        let names = DB::list_cf(options, &self.directory).unwrap_or_default();
        let long =
            names.iter().any(|name| name == long::FAMILY).then(|| (long::FAMILY, long::options(options)));
        [(DEFAULT_COLUMN_FAMILY_NAME, options.clone())].into_iter().chain(long).collect()
    }

    fn families(&self) -> impl Iterator<Item = Family<'_>> {
        families(self.database())
    }

    fn flush(&self, must_wait: bool) -> Result<()> {
        flush(self.database(), must_wait)
    }

    fn close(&mut self) {
        self.staged = Staged::default();
        self.iterator.discard();
        self.await_threads();
        self.saved.wait();
        if let Some(database) = self.database.take() {
            drop(Arc::into_inner(database).expect("every snapshot has been dropped"));
        }
    }

    /// They keep the store open.
    fn await_threads(&mut self) {
        self.await_writer();
        _ = self.tuning.take().map(JoinHandle::join);
        self.database.as_ref().inspect(|database| self.merging.stop(database));
    }

    /// Its job tells how it went.
    fn await_writer(&mut self) {
        _ = self.writing.take().map(JoinHandle::join);
    }

    fn database(&self) -> &Arc<DB> {
        self.database.as_ref().expect("an engine that failed to erase is not used again")
    }

    /// RocksDB tells of a failed flush or compaction only by refusing a write.
    fn check_background(&self) -> Result<()> {
        self.check_all_opened()?;
        if self.property(properties::BACKGROUND_ERRORS)? > 0 {
            self.database().write_opt(WriteBatch::new(), &self.unlogged)?;
        }
        Ok(())
    }

    /// The page cache is taken to hold a few times as much as we do.
    /// Beyond that, most of the store is cold and is read from the disk. The last level, which has nine tenths
    /// of it, is then worth a slower compression.
    fn adapt_to_size(&mut self) -> Result<()> {
        let stored_bytes = self.property(properties::LIVE_SST_FILES_SIZE)?;
        if !self.is_large && stored_bytes > 4 * self.memory_bytes {
            tracing::info!("the store has outgrown its memory, so its oldest rows will be compressed harder");
            self.database().set_options(&COLD_COMPRESSION)?;
            self.options = cold(&mut self.options)?;
            self.is_large = true;
            // Until something is known of the page cache, its reads are taken to need the disk.
            self.waits.abstain_for(protocol::timing::IDLE_TIMEOUT);
        }
        // The index has a row a few times sooner than the block cache does. So a small store keeps little more here than its
        // filters, its indexes and its newest files.
        let most_cached = block_cache_bytes(self.memory_bytes as usize);
        let row_bytes = self.size_bytes(&KeyRange::all());
        let cached = (row_bytes as usize / 2).clamp(most_cached / 3, most_cached);
        if std::mem::replace(&mut self.spare_bytes, most_cached - cached) != most_cached - cached {
            extensions::resize_cache(self.database(), cached);
        }
        let files = self.database().property_value(properties::num_files_at_level(0))?;
        let files = files.and_then(|files| files.parse().ok()).unwrap_or(0);
        let is_sound = !self.has_damaged_file && self.unopened_file.is_none();
        let wants_merge = is_sound && self.compaction.wants_merge(files, row_bytes < self.memory_bytes / 4);
        let is_due = self.merging.review(&self.database().clone(), stored_bytes, wants_merge)?;
        let is_disk_short = || has_less_free(&self.directory, 2 * reserve_bytes(stored_bytes));
        if let Some(Settings { level_zero_files, long_level_zero_files, rewrite_delay }) =
            self.compaction.review(stored_bytes, is_due, is_disk_short)
        {
            let database = self.database().clone();
            let (files, seconds) = (level_zero_files.to_string(), rewrite_delay.as_secs().to_string());
            // RocksDB syncs a file of its options. Should that fail, the old ones serve too.
            let earlier = self.tuning.take();
            self.tuning = Some(std::thread::spawn(move || {
                _ = earlier.map(JoinHandle::join);
                _ = database.set_options(&[(LEVEL_ZERO_FILES, &files), (REWRITE_DELAY, &seconds)]);
                if let Some(long) = database.cf_handle(long::FAMILY) {
                    _ = database
                        .set_options_cf(&long, &[(LEVEL_ZERO_FILES, &long_level_zero_files.to_string())]);
                }
            }));
        }
        Ok(())
    }

    fn level_zero_files(&self) -> Result<i32> {
        self.families().try_fold(0, |most, family| {
            let files = self.database().property_value_cf(&family, properties::num_files_at_level(0))?;
            Ok(most.max(files.and_then(|files| files.parse().ok()).unwrap_or(0)))
        })
    }

    /// Its highest value in any family.
    fn property(&self, name: &properties::PropName) -> Result<u64> {
        self.property_by_family(name).try_fold(0, |most, value| Ok(value?.max(most)))
    }

    fn property_by_family(&self, name: &properties::PropName) -> impl Iterator<Item = Result<u64>> {
        self.families()
            .map(move |family| Ok(self.database().property_int_value_cf(&family, name)?.unwrap_or(0)))
    }

    /// For writing, which needs `self.staged` too.
    fn staging(&mut self) -> (&mut Staged, &DB, &Options) {
        let database = self.database.as_ref().expect("an engine that failed to erase is not used again");
        (&mut self.staged, database, &self.options)
    }
}

impl Drop for Rocks {
    fn drop(&mut self) {
        self.await_threads();
    }
}

/// A file system's own id would not do, since the machines that are made from one image share that.
fn file_system_of(directory: &Path) -> Option<u64> {
    let boot = std::fs::read("/proc/sys/kernel/random/boot_id").ok()?;
    let device = std::os::unix::fs::MetadataExt::dev(&directory.metadata().ok()?);
    Some(xxhash_rust::xxh3::xxh3_64_with_seed(&boot, device))
}

fn has_less_free(directory: &Path, bytes: u64) -> bool {
    rustix::fs::statvfs(directory).is_ok_and(|disk| disk.f_bavail * disk.f_frsize < bytes)
}

fn families(database: &DB) -> impl Iterator<Item = Family<'_>> {
    [DEFAULT_COLUMN_FAMILY_NAME, long::FAMILY].into_iter().filter_map(|name| database.cf_handle(name))
}

/// To flush one family alone would let a crash keep half of a commit.
fn flush(database: &DB, must_wait: bool) -> Result<()> {
    let (families, mut options) = (Vec::from_iter(families(database)), FlushOptions::new());
    options.set_wait(must_wait);
    Ok(database.flush_cfs_opt(&Vec::from_iter(&families), &options)?)
}

/// With only one, level 0 would take it all during a load, and the next level would swell.
fn compaction_threads(memory_bytes: usize) -> i32 {
    (memory_bytes / (512 * MIB)).clamp(3, 8) as i32 - 1
}

/// RocksDB's threads have the priority of the thread that starts them. Its own low priority is so low that they could starve.
fn start_compaction_threads(memory_bytes: usize) -> Result<()> {
    let mut environment = rocksdb::Env::new()?;
    let starter = std::thread::Builder::new().spawn(move || {
        _ = rustix::process::nice(COMPACTION_NICENESS);
        environment.set_low_priority_background_threads(compaction_threads(memory_bytes));
    })?;
    starter.join().map_err(|_| Error::Failed("cannot start the threads for compaction".into()))
}

fn unlogged() -> WriteOptions {
    let mut options = WriteOptions::new();
    options.disable_wal(true);
    options
}

/// What all table files have in common. Without this, a newer RocksDB would write files that an earlier release cannot read.
fn table_options() -> BlockBasedOptions {
    let mut table = BlockBasedOptions::default();
    table.set_format_version(TABLE_FORMAT_VERSION);
    table.set_checksum_type(ChecksumType::XXH3);
    table
}

/// The size of batch that an engine with this much memory is tuned for. It leaves room for two of them.
pub fn write_buffer_bytes(memory_bytes: usize) -> usize {
    (memory_bytes / 8).clamp(2 * MIB, 128 * MIB)
}

fn block_cache_bytes(memory_bytes: usize) -> usize {
    memory_bytes.saturating_sub(2 * write_buffer_bytes(memory_bytes)).max(MIB)
}

fn cold(options: &mut Options) -> Result<Options> {
    let by_name = COLD_COMPRESSION.map(|(name, value)| format!("{name}={value}")).join(";");
    Ok(options.get_options_from_string(by_name)?)
}

fn options(memory_bytes: usize) -> Options {
    let write_buffer = write_buffer_bytes(memory_bytes);
    let mut table = table_options();
    table.set_bloom_filter(10.0, false);
    table.set_data_block_index_type(DataBlockIndexType::BinaryAndHash);
    // Indexes and filters count against the cache, in parts small enough to be read on demand.
    table.set_cache_index_and_filter_blocks(true);
    table.set_pin_l0_filter_and_index_blocks_in_cache(true);
    table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_partition_filters(true);

    // Or the blocks of the files that compaction deletes would stay until they had filled the cache.
    let uncache = "uncache_aggressiveness=300";
    let delay = Compaction::AT_FIRST.rewrite_delay.as_secs();
    let by_name =
        format!("{uncache};{REWRITE_DELAY}={delay};memtable_max_range_deletions={MOST_RANGE_DELETIONS}");
    let mut options = Options::default();
    options.set_block_based_table_factory(&table);
    let cache_bytes = block_cache_bytes(memory_bytes);
    let options = options.get_options_from_string(format!("{by_name};{}", extensions::options(cache_bytes)));
    let mut options = options.expect("RocksDB has these options");
    options.create_if_missing(true);
    options.set_atomic_flush(true);
    options.set_compression_type(DBCompressionType::Lz4);
    options.add_compact_on_deletion_collector_factory(DELETED_RUN_KEYS, DELETED_RUN_KEYS / 4 * 3, 0.0);
    options.set_write_buffer_size(write_buffer);
    options.set_max_write_buffer_number(WRITE_BUFFERS as i32);
    options.set_allow_concurrent_memtable_write(false);
    options.set_max_bytes_for_level_base(4 * write_buffer as u64);
    options.set_target_file_size_base(write_buffer.clamp(16 * MIB, 64 * MIB) as u64);
    options.set_level_zero_file_num_compaction_trigger(Compaction::AT_FIRST.level_zero_files);
    options.set_level_zero_slowdown_writes_trigger(2 * CONGESTED_FILES);
    options.set_level_zero_stop_writes_trigger(3 * CONGESTED_FILES);
    options.set_max_background_jobs(compaction_threads(memory_bytes) + 1);
    options.set_max_file_opening_threads(1);
    // A journal may share the disk, and its syncs must not queue behind a whole file of ours.
    options.set_bytes_per_sync(MIB as u64);
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_manifest_preallocation_size(64 << 10);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(2);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    options
}

impl Engine for Rocks {
    type Snapshot = RocksSnapshot;
    type File = RocksFile;
    type Writer = RocksWriter;

    fn put(&mut self, key: &[u8], value: &[u8]) {
        let (staged, database, options) = self.staging();
        staged.put(database, options, key, value);
    }

    fn delete(&mut self, key: &[u8]) {
        let (staged, database, _) = self.staging();
        staged.delete(database, key);
    }

    fn delete_range(&mut self, keys: &KeyRange) {
        let (staged, database, _) = self.staging();
        staged.delete_range(database, &keys.start, &keys.end);
    }

    fn commit(&mut self) -> Result<RocksSnapshot> {
        std::mem::take(&mut self.staged).write(self.database(), &self.unlogged)?;
        let owned = Owned::new(self.database().clone(), |database| database.snapshot());
        self.snapshots += 1;
        Ok(RocksSnapshot {
            owned,
            number: self.snapshots,
            waits: self.waits.clone(),
            iterator: self.iterator.clone(),
        })
    }

    fn batch_writer(&mut self) -> RocksWriter {
        self.compaction.note_batch();
        RocksWriter {
            database: self.database().clone(),
            options: self.options.clone(),
            path: (!self.has_damaged_file).then(|| self.next_incoming_path()),
            deleted: self.compaction.deleted.clone(),
            kept: self.kept(),
        }
    }

    fn run_writer(&mut self, job: impl FnOnce() + Send + 'static) -> Result<()> {
        self.await_writer();
        let job = move || {
            _ = rustix::process::nice(SCANNERS_NICENESS);
            job();
        };
        self.writing = Some(std::thread::Builder::new().name("flusher".into()).spawn(job)?);
        Ok(())
    }

    fn new_scratch(&mut self) -> Result<Arc<dyn Scratch>> {
        Ok(Arc::new(ScratchFile::create_in(self.parent_directory())?))
    }

    fn new_file(&mut self) -> RocksFile {
        RocksFile::new(self.next_incoming_path(), self.options.clone())
    }

    fn ingest(&mut self, file: RocksFile) -> Result<()> {
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        // The long values go first, or a crash could leave their stand-ins alone.
        if file.long.is_open {
            let family = long::family_or_new(self.database(), &self.options)?;
            self.database().ingest_external_file_cf_opts(&family, &options, vec![&file.long.path])?;
        }
        Ok(self.database().ingest_external_file_opts(&options, vec![&file.short.path])?)
    }

    fn lend(
        &self,
        rows: Arc<RocksSnapshot>,
        keys: KeyRange,
        most_bytes: u64,
    ) -> Box<dyn FnOnce() -> Result<Lent> + Send> {
        let options = self.options.clone();
        Box::new(move || lending::lend(&rows, keys, most_bytes, options))
    }

    fn ingest_lent(&mut self, file: RocksFile) -> Result<bool> {
        // RocksDB reads other files to find a level for a new one.
        Ok(!self.has_damaged_file && lending::ingest(&file, self.database())?)
    }

    fn new_kept_file(&mut self, id: FileId) -> RocksFile {
        let mut file = self.new_file();
        file.kept_as = Some(self.kept().path_of(id));
        file
    }

    fn kept_files(&self) -> Vec<FileId> {
        self.kept().list()
    }

    fn discard_kept_file(&mut self, id: FileId) {
        let kept = self.kept();
        self.run_in_background(move || kept.discard(id));
    }

    fn start_flush(&mut self) -> Result<()> {
        self.flush(false)
    }

    fn is_flushed(&mut self) -> Result<bool> {
        self.check_background()?;
        Ok(self.property(properties::NUM_IMMUTABLE_MEM_TABLE)? == 0)
    }

    fn flush_and_wait(&mut self) -> Result<()> {
        self.await_writer();
        self.flush(true)
    }

    fn is_congested(&mut self) -> Result<bool> {
        self.check_background()?;
        self.adapt_to_size()?;
        self.iterator.discard();
        // Once it is behind, it waits for every flush, or `is_flushed` might never see them all done.
        let most_unflushed = if self.is_congested { 0 } else { WRITE_BUFFERS - 3 };
        let needs_compaction = self.property(properties::ESTIMATE_PENDING_COMPACTION_BYTES)?
            > CONGESTED_BYTES
            || self.level_zero_files()? >= CONGESTED_FILES;
        self.is_congested = self.property(properties::NUM_IMMUTABLE_MEM_TABLE)? > most_unflushed
            || (needs_compaction && !self.has_damaged_file);
        Ok(self.is_congested)
    }

    /// So many files have set off a compaction, and beside that every further file lands in level 0 too.
    fn is_crowded(&self) -> Result<bool> {
        Ok(self.is_congested || !self.has_damaged_file && self.level_zero_files()? >= compaction::MANY_FILES)
    }

    /// RocksDB ingests no file below a compaction that spans its keys, and one from level 0 spans them all.
    fn is_compacting(&self) -> Result<bool> {
        Ok(self.property(properties::NUM_RUNNING_COMPACTIONS)?
            + self.property(properties::COMPACTION_PENDING)?
            > 0)
    }

    /// A turn then waits for its slowest read from the disk, and not for the sum of them. Errors are
    /// left for the real reads to find.
    fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        let Some(readers) = self.is_large.then_some(&self.disk_readers) else { return };
        let (keys, (unfinished, all_finished)) = (Vec::from_iter(keys.map(Key::from)), channel::<()>());
        for share in keys.chunks(keys.len().div_ceil(readers.threads()).max(1)) {
            let (share, database, unfinished) = (share.to_vec(), self.database().clone(), unfinished.clone());
            readers.run(move || {
                share.iter().for_each(|key| _ = database.get_pinned(&key[..]));
                // In this order, since the engine may be closed as soon as all have finished.
                drop(database);
                drop(unfinished);
            });
        }
        drop(unfinished);
        _ = all_finished.recv();
    }

    fn read_from_disk(&self, job: impl FnOnce() + Send + 'static) {
        self.disk_readers.run(job);
    }

    fn run_in_background(&self, job: impl FnOnce() + Send + 'static) {
        match &self.scanners {
            Some(scanners) => scanners.run(job),
            None => job(),
        }
    }

    fn background_threads(&self) -> usize {
        self.scanners.as_ref().map_or(1, Pool::threads)
    }

    fn size_bytes(&self, keys: &KeyRange) -> u64 {
        let range = [rocksdb::Range::new(&keys.start, &keys.end)];
        self.families().map(|family| self.database().get_approximate_sizes_cf(&family, &range)[0]).sum()
    }

    fn space(&self) -> Option<Space> {
        let disk = rustix::fs::statvfs(&self.directory).ok()?;
        Some(Space {
            disk: file_system_of(&self.directory),
            total_bytes: disk.f_blocks * disk.f_frsize,
            free_bytes: disk.f_bavail * disk.f_frsize,
            saved_bytes: self.saved.own_bytes(&self.directory),
        })
    }

    fn start_saving(&mut self, epoch: Epoch, rewind: impl FnOnce(&mut Self) -> Result<()> + Send + 'static) {
        self.saved.start(self.database().clone(), epoch, rewind);
    }

    fn poll_saving(&mut self) -> Option<Result<RocksSnapshot>> {
        self.saved.poll()
    }

    fn open_saved(&mut self) -> Vec<(Epoch, RocksSnapshot)> {
        self.saved.open_all()
    }

    fn discard_saved(&mut self, epoch: Epoch) {
        self.saved.discard(epoch);
    }

    fn spare_bytes(&self) -> usize {
        self.spare_bytes
    }

    fn memory_bytes(&self) -> u64 {
        let parts = [properties::BLOCK_CACHE_USAGE, properties::SIZE_ALL_MEM_TABLES];
        parts.into_iter().flat_map(|part| self.property_by_family(part)).flatten().sum()
    }

    fn locate_damage(&mut self, complaint: &Complaint) -> Result<Option<Damage>> {
        if complaint.reason.contains(saved::DIRECTORY_NAME) {
            self.saved.discard_all();
            return Ok(None);
        }
        self.find_damage(complaint).map(Some)
    }

    fn excise(&mut self, files: &[KeyRange]) -> Result<()> {
        self.delete_files(files)
    }

    fn erase(&mut self) -> Result<()> {
        // Moved away first, so that a crash cannot leave half a store to be opened.
        let erased = self.erased_directory();
        _ = std::fs::remove_dir_all(&erased);
        self.move_store_to(&erased)?;
        std::fs::remove_dir_all(&erased)?;
        self.open_database()
    }

    fn set_aside(&mut self) -> Result<()> {
        self.move_store_to(&self.next_set_aside_directory())?;
        self.has_set_aside = true;
        self.open_database()
    }

    fn has_set_aside(&self) -> bool {
        self.has_set_aside
    }

    fn discard_set_aside(&mut self) {
        self.has_set_aside = false;
        // Freeing gigabytes can take seconds. What this fails to remove is found again at the next start.
        let stores = self.stores_set_aside();
        std::thread::spawn(move || stores.iter().try_for_each(std::fs::remove_dir_all));
    }

    fn has_unlisted_files(&self) -> bool {
        self.has_unlisted_files
    }

    fn discard_unlisted_files(&mut self) {
        self.has_unlisted_files = false;
        // Only these, since the store may be opened again before they have gone.
        let directory = self.unlisted_directory();
        let files = Vec::from_iter(unlisted::table_files(&directory).map(|file| file.path()));
        std::thread::spawn(move || {
            files.iter().try_for_each(std::fs::remove_file).and(std::fs::remove_dir(directory))
        });
    }
}

type Borrowed<'a> = rocksdb::SnapshotWithThreadMode<'a, DB>;

self_cell::self_cell! {
    struct Owned {
        owner: Arc<DB>,
        #[covariant]
        dependent: Borrowed,
    }
}

pub struct RocksSnapshot {
    owned: Owned,
    number: u64,
    waits: Arc<DiskWaits>,
    iterator: Arc<ReusedIterator>,
}

impl RocksSnapshot {
    fn database(&self) -> &DB {
        self.owned.borrow_owner()
    }

    /// Runs `read`, and tells it whether it must keep off the files.
    fn read_with<T>(&self, effort: Effort, read: impl FnOnce(bool) -> T) -> T {
        if effort == Effort::Memory { self.waits.watch(read) } else { read(false) }
    }

    fn long_value(&self, key: &[u8], effort: Effort) -> Result<rocksdb::DBPinnableSlice<'_>> {
        if effort != Effort::Any {
            return Err(Error::Slow(Delay::LongRow));
        }
        long::read(self.owned.borrow_owner(), self.owned.borrow_dependent(), key)
            .map_err(|error| error.during(FailedRead::Key(key.into())))
    }

    /// Shows `visit` the stand-in for each long value.
    fn walk(
        &self,
        keys: &KeyRange,
        walk: Walk,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<()> {
        let read = |must_avoid_files: bool| {
            let is_short = walk.effort == Effort::Memory && !walk.bulk && !walk.checks_files;
            let rest;
            let keys = if is_short && !walk.reverse && !must_avoid_files {
                let Continue(left) = self.iterator.walk(self, keys, &mut visit) else { return Ok(()) };
                rest = left;
                &rest
            } else {
                keys
            };
            let mut options = read_options(walk.effort, must_avoid_files);
            options.fill_cache(!walk.bulk);
            let read = || walk_through(self.owned.borrow_dependent(), options, keys, walk.reverse, visit);
            if walk.checks_files { extensions::past_the_cache(read) } else { read() }
        };
        self.read_with(walk.effort, read)
            .map_err(|error| error.during(FailedRead::Scan { keys: keys.clone(), reverse: walk.reverse }))
    }
}

impl Snapshot for RocksSnapshot {
    fn get_with(&self, key: &[u8], effort: Effort) -> Result<Option<Bytes>> {
        let value = self.read_with(effort, |must_avoid_files| {
            self.owned.borrow_dependent().get_pinned_opt(key, read_options(effort, must_avoid_files))
        });
        let value = match value.map_err(|error| Error::from(error).during(FailedRead::Key(key.into())))? {
            Some(value) if *value == *STAND_IN => Some(self.long_value(key, effort)?),
            short => short,
        };
        Ok(value.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn scan(
        &self,
        keys: &KeyRange,
        walk: Walk,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<()> {
        let mut outcome = Ok(());
        self.walk(keys, walk, |key, value| match value {
            STAND_IN if !walk.keys_only => {
                self.long_value(key, walk.effort).map(|long| visit(key, &long)).unwrap_or_else(|error| {
                    outcome = Err(error);
                    Break(())
                })
            }
            short => visit(key, short),
        })?;
        outcome
    }

    fn first_part(&self, keys: &KeyRange, reverse: bool) -> KeyRange {
        let is_large = |start: &[u8], end: &[u8]| {
            self.owned.borrow_owner().get_approximate_sizes(&[rocksdb::Range::new(start, end)])[0]
                > MIB as u64
        };
        // A single row may be as large as that, so the part is the shortest that is large.
        match (is_large(&keys.start, &keys.end), reverse) {
            (false, _) => keys.clone(),
            (true, false) => {
                KeyRange { end: boundary(keys, |end| is_large(&keys.start, end)).1, ..keys.clone() }
            }
            (true, true) => {
                KeyRange { start: boundary(keys, |start| !is_large(start, &keys.end)).0, ..keys.clone() }
            }
        }
    }

    fn skim(
        &self,
        keys: &KeyRange,
        walk: Walk,
        mut visit: impl FnMut(&[u8], Option<&[u8]>) -> ControlFlow<()>,
    ) -> Result<()> {
        self.walk(keys, walk, |key, value| visit(key, Some(value).filter(|value| *value != STAND_IN)))
    }
}

fn read_options(effort: Effort, must_avoid_files: bool) -> ReadOptions {
    let mut options = ReadOptions::default();
    if effort != Effort::Any {
        options.set_max_skippable_internal_keys(MOST_SKIPPED_KEYS);
    }
    if must_avoid_files {
        options.set_read_tier(ReadTier::BlockCache);
    }
    options
}

fn walk_through(
    snapshot: &Borrowed,
    mut options: ReadOptions,
    keys: &KeyRange,
    reverse: bool,
    mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
) -> Result<()> {
    options.set_iterate_range(&keys.start[..]..&keys.end[..]);
    let mut rows = snapshot.raw_iterator_opt(options);
    if reverse {
        rows.seek_to_last()
    } else {
        rows.seek(&keys.start[..])
    }
    while rows.item().is_some_and(|(key, value)| visit(key, value).is_continue()) {
        if reverse { rows.prev() } else { rows.next() }
    }
    Ok(rows.status()?)
}

impl Error {
    /// Notes which read has met the damage.
    fn during(mut self, read: FailedRead) -> Error {
        if let Error::Corrupt(complaint) = &mut self {
            complaint.read = Some(read.into());
        }
        self
    }
}

impl From<rocksdb::Error> for Error {
    fn from(error: rocksdb::Error) -> Error {
        match error.kind() {
            // A record of the manifest is decoded only once it has passed its checksum.
            ErrorKind::Corruption if error.as_ref().contains("VersionEdit: unknown tag") => Error::TooNew,
            ErrorKind::Incomplete if error.as_ref().contains("keys skipped") => {
                Error::Slow(Delay::DeletedRows)
            }
            ErrorKind::Incomplete => Error::Slow(Delay::Disk),
            ErrorKind::Corruption => Error::corrupt(error.into_string()),
            _ => Error::Failed(error.into_string()),
        }
    }
}
