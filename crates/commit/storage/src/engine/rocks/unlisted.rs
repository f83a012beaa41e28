//! Keeps the table files that a store's manifest does not list.
//!
//! RocksDB deletes those when it opens a store. As a rule a crash has left them unfinished. But a manifest that has lost its
//! end looks the same, and then they may be the last copy of their rows.
//!
//! Invariant: RocksDB opens a store for writing only once those files are out of its reach. They stay until the store has
//! made all its ranges durable again, as of the present.

use super::{DB, Result, Rocks, has_less_free, manifest, reserve_bytes, saved};
use rocksdb::Options;
use std::fs::{self, DirEntry, File};
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};

/// With a limit, RocksDB does not open every table file.
const OPEN_FILES: i32 = 20;

pub fn table_files(directory: &Path) -> impl Iterator<Item = DirEntry> + use<> {
    saved::entries(directory).filter(|file| file.path().extension().is_some_and(|it| it == "sst"))
}

impl Rocks {
    pub(super) fn unlisted_directory(&self) -> PathBuf {
        self.directory.with_extension("unlisted")
    }

    pub(super) fn rescue_unlisted_files(&mut self, options: &Options) -> Result<()> {
        let mut files = Vec::from_iter(table_files(&self.directory));
        let stored_bytes = files.iter().filter_map(|file| Some(file.metadata().ok()?.len())).sum();
        let is_disk_full = has_less_free(&self.directory, reserve_bytes(stored_bytes));
        // The remains of a compaction that filled the disk would keep the store from ever flushing again.
        if files.is_empty() || is_disk_full && manifest::is_known_whole(&self.directory) {
            return Ok(());
        }
        let mut options = options.clone();
        options.set_max_open_files(OPEN_FILES);
        let listed = self.listed_files(&options)?;
        files.retain(|file| !listed.contains(&file.path()));
        if files.is_empty() {
            return Ok(());
        }
        let directory = self.unlisted_directory();
        tracing::info!(files = files.len(), "keeping table files that the manifest does not list");
        fs::create_dir_all(&directory)?;
        File::open(self.parent_directory())?.sync_all()?;
        self.has_unlisted_files = true;
        for file in files {
            // A store that starts afresh uses the same names again.
            let name = Path::new(&file.file_name()).with_extension(format!("{}.sst", file.ino()));
            fs::rename(file.path(), directory.join(name))?;
        }
        Ok(File::open(directory)?.sync_all()?)
    }

    fn listed_files(&self, options: &Options) -> Result<protocol::HashSet<PathBuf>> {
        let families = self.stored_families(options);
        let files =
            DB::open_cf_with_opts_for_read_only(options, &self.directory, families, false)?.live_files()?;
        Ok(files.iter().map(|file| self.directory.join(file.name.trim_start_matches('/'))).collect())
    }
}
