//! Saved snapshots: forks of the store that share its files by hard links.
//!
//! Invariant: a directory that is named for an epoch alone is complete, and on disk. A fork has a suffix while
//! it is being made and while it is being removed, and whatever has one at a start is removed.

use super::{DB, Engine, Error, Result, Rocks, RocksSnapshot, SCANNERS_NICENESS, extensions};
use protocol::{Epoch, HashSet};
use rocksdb::Options;
use rocksdb::checkpoint::Checkpoint;
use std::fs::{self, DirEntry, File};
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

pub const DIRECTORY_NAME: &str = "saved-snapshots";
const OPEN_FILES: i32 = 256;

pub struct Saved {
    directory: PathBuf,
    options: Options,
    saving: Option<JoinHandle<Result<RocksSnapshot>>>,
}

impl Saved {
    /// The forks share the block cache that is in `options`. The one that is being rewound takes `buffer_bytes` besides.
    pub fn new(parent: &Path, mut options: Options, buffer_bytes: usize) -> Saved {
        options.create_if_missing(false);
        // One half is flushed while the other fills.
        options.set_max_write_buffer_number(2);
        options.set_write_buffer_size(buffer_bytes / 2);
        // Compaction would turn shared files into copies.
        options.set_disable_auto_compactions(true);
        options.set_max_open_files(OPEN_FILES);
        Saved { directory: parent.join(DIRECTORY_NAME), options, saving: None }
    }

    fn path(&self, epoch: Epoch) -> PathBuf {
        self.directory.join(epoch.0.to_string())
    }

    pub fn start(
        &mut self,
        live: Arc<DB>,
        epoch: Epoch,
        rewind: impl FnOnce(&mut Rocks) -> Result<()> + Send + 'static,
    ) {
        assert!(self.saving.is_none(), "{epoch} is to be saved while another snapshot is");
        let (directory, path, options) = (self.directory.clone(), self.path(epoch), self.options.clone());
        let save = move || {
            let partial = path.with_extension("partial");
            fs::create_dir_all(&directory)?;
            Checkpoint::new(&*live)?.create_checkpoint(&partial)?;
            drop(live);
            let mut fork = open_fork(&partial, &options)?;
            rewind(&mut fork)?;
            fork.flush(true)?;
            drop(fork);
            fs::rename(&partial, &path)?;
            File::open(&directory)?.sync_all()?;
            open_fork(&path, &options)?.commit()
        };
        self.saving = Some(thread::spawn(move || {
            _ = rustix::process::nice(SCANNERS_NICENESS);
            let saved = save();
            extensions::release_free_memory();
            saved
        }));
    }

    pub fn poll(&mut self) -> Option<Result<RocksSnapshot>> {
        self.saving.as_ref()?.is_finished().then(|| self.wait())?
    }

    /// Waits for the snapshot that is being saved, if any.
    pub fn wait(&mut self) -> Option<Result<RocksSnapshot>> {
        let outcome = self.saving.take()?.join();
        Some(outcome.unwrap_or_else(|_| Err(Error::Failed("saving a snapshot panicked".into()))))
    }

    /// Opens every complete fork. One that cannot be opened is removed, since its peers have it too.
    pub fn open_all(&mut self) -> Vec<(Epoch, RocksSnapshot)> {
        // A store that is loaded again has forgotten the one that is being saved.
        self.wait();
        let open = |path: &Path| {
            let epoch = Epoch(path.file_name()?.to_str()?.parse().ok()?);
            let opened = open_fork(path, &self.options).and_then(|mut fork| fork.commit());
            let complain = |error: &Error| tracing::warn!(%epoch, %error, "cannot open a saved snapshot");
            Some((epoch, opened.inspect_err(complain).ok()?))
        };
        let paths: Vec<_> = entries(&self.directory).map(|entry| entry.path()).collect();
        let open_or_remove = |path: PathBuf| {
            let opened = open(&path);
            if opened.is_none() {
                remove(&path);
            }
            opened
        };
        paths.into_iter().filter_map(open_or_remove).collect()
    }

    pub fn discard(&self, epoch: Epoch) {
        remove(&self.path(epoch));
        remove(&self.path(epoch).with_extension("partial"));
    }

    pub fn discard_all(&mut self) {
        self.wait();
        entries(&self.directory).collect::<Vec<_>>().iter().for_each(|entry| remove(&entry.path()));
    }

    /// The size of the files that only forks have, and not the store in `live`.
    pub fn own_bytes(&self, live: &Path) -> u64 {
        let mut files = entries(&self.directory).flat_map(|fork| entries(&fork.path())).peekable();
        if files.peek().is_none() {
            return 0;
        }
        let mut counted: HashSet<u64> = entries(live).map(|file| file.ino()).collect();
        files
            .filter(|file| counted.insert(file.ino()))
            .filter_map(|file| Some(file.metadata().ok()?.len()))
            .sum()
    }
}

impl Drop for Saved {
    /// The thread that saves keeps the store open.
    fn drop(&mut self) {
        self.wait();
    }
}

fn open_fork(path: &Path, options: &Options) -> Result<Rocks> {
    let mut fork = Rocks::closed(path.to_owned(), options.clone(), 0);
    fork.open_database()?;
    fork.check_all_opened()?;
    Ok(fork)
}

pub fn entries(directory: &Path) -> impl Iterator<Item = DirEntry> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten()
}

/// Freeing gigabytes can take seconds, so it is left to another thread. What that fails to remove goes at the next start.
fn remove(path: &Path) {
    let doomed = path.with_extension("removed");
    if fs::rename(path, &doomed).is_ok() {
        thread::spawn(move || fs::remove_dir_all(doomed));
    }
}
