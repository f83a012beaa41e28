//! Finds out which keys a damaged table file has made unreadable, and gets rid of such files.
//!
//! RocksDB names the file, but not the keys of its bad block. Those are found by seeking around the read that failed.
//! A range deletion over them then makes reads pass over the block. Compaction would still read it, so that stays off
//! for as long as the file is there.

use super::{Borrowed, DB, Rocks, extensions};
use crate::bisect::{boundary, nearest};
use crate::engine::{Complaint, Damage, Engine, Error, FailedRead, Result, every_key};
use protocol::{Key, KeyRange};
use rocksdb::{LiveFile, ReadOptions};
use std::fs;
use std::ops::ControlFlow::{Break, Continue};
use std::path::{Path, PathBuf};

/// A store that is set aside is named `rows.damaged-1`, or by the next free number.
const SET_ASIDE_EXTENSION: &str = "damaged-";
/// A failed scan is repeated for this many rows at most, which is far more than any one scan looks at.
const MOST_ROWS_REPEATED: usize = 1 << 20;

impl Rocks {
    pub(super) fn find_damage(&mut self, complaint: &Complaint) -> Result<Damage> {
        // A compaction that has met a bad block stops all writes until the store is opened again.
        self.close();
        let mut options = self.options.clone();
        options.set_disable_auto_compactions(true);
        self.open_around_damage(options)?;
        self.has_damaged_file = true;

        // RocksDB will not delete a file of level 0 by itself, so that costs the whole store, as an unknown one does.
        let files = self.database().live_files()?;
        let file = files.iter().find(|file| complaint.reason.contains(&file.name) && file.level > 0);
        let rows = self.database().snapshot();
        // A bad block may still be sound in the cache.
        let fence = extensions::past_the_cache(|| {
            Some(fence_around(&rows, point_of_failure(&rows, complaint.read.as_deref()?)?))
        });
        let blocks = fence.iter().flat_map(|keys| block_starts(self.database(), keys));
        let sound_blocks = blocks.filter(|start| is_readable(&rows, start));
        let seams = files.iter().filter_map(keys_of).map(|keys| keys.start).chain(sound_blocks).collect();
        Ok(Damage {
            file: file.and_then(keys_of).unwrap_or_else(every_key),
            fences: Vec::from_iter(fence),
            seams,
        })
    }

    pub(super) fn delete_files(&mut self, files: &[KeyRange]) -> Result<()> {
        self.saved.wait();
        self.flush_and_wait()?;
        let database = self.database();
        let mut damaged = database.live_files()?;
        damaged.retain(|file| file.level > 0 && keys_of(file).is_some_and(|keys| files.contains(&keys)));
        for file in &damaged {
            if let (Some(family), Some(first), Some(last)) =
                (database.cf_handle(&file.column_family_name), &file.start_key, &file.end_key)
            {
                database.delete_file_in_range_cf(&family, first, last)?;
            }
        }
        // It will not delete a file that shares a key with the next. This names no file, so the whole store will go.
        if database.live_files()?.iter().any(|file| damaged.iter().any(|it| it.name == file.name)) {
            return Err(Error::corrupt("a damaged file cannot be deleted by itself"));
        }
        let compacting = [("disable_auto_compactions", "false")];
        self.families().try_for_each(|family| database.set_options_cf(&family, &compacting))?;
        self.has_damaged_file = false;
        if self.unopened_file.is_some() {
            self.close();
            self.open_database()?;
        }
        Ok(())
    }

    /// Closes the store and renames its directory.
    pub(super) fn move_store_to(&mut self, directory: &Path) -> Result<()> {
        self.close();
        self.saved.discard_all();
        self.has_damaged_file = false;
        fs::rename(&self.directory, directory)
            .map_err(|error| Error::Failed(format!("cannot move {}: {error}", self.directory.display())))
    }

    pub(super) fn next_set_aside_directory(&self) -> PathBuf {
        let mut names =
            (1..).map(|count| self.directory.with_extension(format!("{SET_ASIDE_EXTENSION}{count}")));
        names.find(|name| !name.exists()).expect("the names never end")
    }

    pub(super) fn stores_set_aside(&self) -> Vec<PathBuf> {
        let paths = fs::read_dir(self.parent_directory()).into_iter().flatten().flatten().map(|it| it.path());
        paths
            .filter(|path| {
                path.extension().is_some_and(|it| it.to_string_lossy().starts_with(SET_ASIDE_EXTENSION))
            })
            .collect()
    }
}

fn keys_of(file: &LiveFile) -> Option<KeyRange> {
    let (first, last) = (file.start_key.as_deref()?, file.end_key.as_deref()?);
    Some(KeyRange { start: first.into(), end: Key::from(last).successor() })
}

/// Each of `keys` at which a seek moves on to another block of some file. RocksDB takes sizes from the files' indexes
/// alone, so they change at just those keys, whether or not the blocks can be read.
fn block_starts(database: &DB, keys: &KeyRange) -> impl Iterator<Item = Key> {
    let offset = |key: &[u8]| database.get_approximate_sizes(&[rocksdb::Range::new(&keys.start, key)])[0];
    std::iter::successors(Some(keys.start.clone()), move |start| {
        let (own, rest) = (offset(start), KeyRange { start: start.clone(), end: keys.end.clone() });
        // Within a bad part of an index the offset is a guess, so the next may be less.
        Some(boundary(&rest, |key| offset(key) != own).1).filter(|next| *next < keys.end)
    })
}

fn is_readable(rows: &Borrowed, key: &Key) -> bool {
    let keys = KeyRange::only(key.clone());
    super::walk_through(rows, ReadOptions::default(), &keys, false, |_, _| Break(())).is_ok()
}

/// The last key that `read` gets to. `None` if it does not fail again.
fn point_of_failure(rows: &Borrowed, read: &FailedRead) -> Option<Key> {
    let (keys, reverse) = match read {
        FailedRead::Key(key) => return Some(key.clone()),
        FailedRead::Scan { keys, reverse } => (keys, *reverse),
    };
    let (mut last, mut left) = (if reverse { &keys.end } else { &keys.start }.clone(), 0..MOST_ROWS_REPEATED);
    let outcome = super::walk_through(rows, ReadOptions::default(), keys, reverse, |key, _| {
        last = key.into();
        left.next().map_or(Break(()), |_| Continue(()))
    });
    outcome.is_err().then_some(last)
}

/// The run of keys around `origin` from which a step in either direction reads a bad block. So it includes the readable
/// key on each side, where a scan meets the range deletion and jumps, before it would have stepped into the block.
fn fence_around(rows: &Borrowed, origin: Key) -> KeyRange {
    let is_clear = |key: &[u8]| {
        let (mut forward, mut backward) = (rows.raw_iterator(), rows.raw_iterator());
        forward.seek(key);
        if forward.valid() {
            forward.next();
        }
        backward.seek_for_prev(key);
        if backward.valid() {
            backward.prev();
        }
        forward.status().is_ok() && backward.status().is_ok()
    };
    if is_clear(&origin) {
        // The damage is in its long value, which is kept apart.
        return KeyRange::only(origin);
    }
    let all = every_key();
    KeyRange { start: nearest(&origin, &all.start, is_clear), end: nearest(&origin, &all.end, is_clear) }
}
