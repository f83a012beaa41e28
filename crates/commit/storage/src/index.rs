//! The multi-version index: an ordered map in memory that takes every write, in front of the engine.
//!
//! ```text
//! write ──▶ tree       the newest version of each key, flushed or not: write buffer and cache in one
//!       └─▶ write log  every version that is not flushed, each linked to the one before
//!              │ flush, on another thread
//!              ├─▶ engine   the last version of each key, as one sorted file
//!              └─▶ history  all versions, in a scratch file, for the retention
//! ```
//!
//! Invariants:
//! - An entry in the tree is the newest write to its key, and it stays there until it has been flushed.
//! - The engine's newest snapshot has exactly the writes up to the stamp `flushed`. A flush takes all the writes up to
//!   a commit and no others, so a crash leaves the engine at a commit.
//!
//! Writes to one key must come in the order of their stamps. Writes to different keys need not.

mod batch;
mod block;
mod cache;
mod entry;
mod flush;
mod growth;
mod history;
mod log;
mod overlay;
mod rows;
mod slots;
#[cfg(test)]
mod tests;
mod tree;
mod wipes;

pub use batch::Batch;
pub use entry::Stamp;
pub use history::Stored;
pub use rows::{Excerpt, Rows};
pub use tree::WARMED_KEYS;

use crate::Config;
use crate::engine::LONG_BYTES;
use block::Block;
use bytes::Bytes;
use cache::Cache;
use entry::{Entry, Link, Value};
use flush::Flushes;
use growth::Growth;
use log::WriteLog;
use protocol::{Epoch, Key, KeyRange};
use smallvec::SmallVec;
use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::Arc;
use tree::Tree;
use wipes::{Wipe, Wipes};

/// Whether a row is worth keeping in memory once it has been flushed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Caching {
    Keep,
    Bypass,
}

pub struct Index<S> {
    tree: Tree,
    log: WriteLog,
    wipes: Wipes,
    /// A key of each block that has entries to drop once a stamp has been flushed. The write buffer bounds it.
    littered: VecDeque<(Stamp, Key)>,
    cache: Cache,
    /// Its own, and what the engine spares.
    cache_bytes: usize,
    own_cache_bytes: usize,
    flushes: Flushes<S>,
    growth: Growth,
    /// The engine's newest snapshot. `None` while the index is closed.
    base: Option<Arc<S>>,
    /// How often that has been replaced.
    base_number: u64,
    flushed: Stamp,
    /// The writes up to here make a consistent whole.
    committed: Stamp,
    /// For the writes that name no stamp.
    now: Stamp,
}

impl<S> Index<S> {
    /// It must be opened before it is used.
    pub fn new(config: &Config) -> Index<S> {
        let (wipes, littered, cache, flushed, committed, now) = Default::default();
        Index {
            tree: Tree::new(config.cache_block_bytes),
            log: WriteLog::new(),
            wipes,
            littered,
            cache,
            cache_bytes: config.cache_bytes,
            own_cache_bytes: config.cache_bytes,
            flushes: Flushes::new(config.write_buffer_bytes),
            growth: Growth::default(),
            base: None,
            base_number: 0,
            flushed,
            committed,
            now,
        }
    }

    /// The engine's `snapshot` has the rows at `stamp`.
    pub fn open(&mut self, snapshot: S, stamp: Stamp) {
        assert!(self.base.is_none(), "an index is opened twice");
        self.set_base(snapshot);
        self.cache.note_cold(&Key::start(), stamp);
        (self.flushed, self.committed, self.now) = (stamp, stamp, stamp.next());
    }

    fn base(&self) -> &Arc<S> {
        self.base.as_ref().expect("an index is opened before it is used")
    }

    /// What the engine had after the last flush, with the bookkeeping that describes it.
    pub fn flushed_rows(&self) -> Arc<S> {
        self.base().clone()
    }

    fn set_base(&mut self, snapshot: S) {
        (self.base, self.base_number) = (Some(Arc::new(snapshot)), self.base_number + 1);
    }

    /// The rows at a stamp whose history has not been released.
    pub fn at(&self, stamp: Stamp) -> Rows<'_, S> {
        Rows { index: self, stamp, saved: None }
    }

    /// The rows of a saved snapshot, from memory where they have not changed since.
    pub fn over<'a>(&'a self, saved: &'a Arc<S>, stamp: Stamp) -> Rows<'a, S> {
        Rows { index: self, stamp, saved: Some(saved) }
    }

    /// Moves on to a stamp that is later than those of all writes that have named none.
    pub fn next_stamp(&mut self) -> Stamp {
        self.now = self.now.next();
        self.now
    }

    pub fn newest(&self) -> Rows<'_, S> {
        self.at(self.now)
    }

    /// Makes the next searches for the first few dozen of `keys` quicker. Each comes with how many rows are to be read.
    /// Returns the last that it has taken.
    pub fn warm<'a>(&self, keys: impl Iterator<Item = (&'a [u8], usize)>) -> Option<&'a [u8]> {
        let keys: SmallVec<[_; WARMED_KEYS]> = keys.take(WARMED_KEYS).collect();
        if keys.len() > 1 {
            self.tree.warm(&keys);
        }
        keys.last().map(|(key, _)| *key)
    }

    /// Gives the stamp of `epoch` to the writes that name none, until the next commit.
    pub fn enter(&mut self, epoch: Epoch) {
        assert!(self.now < Stamp::of(epoch), "{epoch} is entered at {:?}", self.now);
        self.now = Stamp::of(epoch);
    }

    /// Lets a flush take the writes up to now.
    pub fn commit(&mut self) {
        (self.committed, self.now) = (self.now, self.now.next());
        self.flushes.note_commit(self.committed);
    }

    pub fn put(&mut self, key: &[u8], row: &[u8]) {
        self.write(self.now, key, Some(row.into()), Caching::Keep);
    }

    pub fn put_uncached<'a>(&mut self, key: &[u8], row: impl Into<Cow<'a, [u8]>>) {
        self.write(self.now, key, Some(row.into()), Caching::Bypass);
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.write(self.now, key, None, Caching::Keep);
    }

    pub fn delete_range(&mut self, keys: &KeyRange) {
        let stamp = self.next_stamp();
        self.wipe(stamp, keys);
    }

    /// Deletes what was written to `keys` before `stamp`, in a time that does not depend on how much that is.
    pub fn wipe(&mut self, stamp: Stamp, keys: &KeyRange) {
        assert!(self.committed < stamp, "{keys:?} are wiped at {stamp:?}, after {:?}", self.committed);
        if !keys.is_empty() {
            self.wipes.push(Wipe { keys: keys.clone(), stamp });
            self.flushes.note_wipe();
            self.growth.forget(keys);
        }
    }

    /// `None` deletes the row.
    pub fn write(&mut self, stamp: Stamp, key: &[u8], mut row: Option<Cow<[u8]>>, caching: Caching) {
        assert!(self.committed < stamp, "a write at {stamp:?} comes after {:?}", self.committed);
        let long_row = row.take_if(|row| row.len() >= LONG_BYTES).map(|row| Bytes::from(row.into_owned()));
        let mut entry =
            Entry { key, stamp, link: Link::NONE, value: row.as_deref().map_or(Value::Deleted, Value::Row) };
        self.flushes.note_write(stamp, entry.size_bytes() + long_row.as_ref().map_or(0, Bytes::len));
        if caching == Caching::Bypass && key < &Key::end()[..] {
            self.cache.note_cold(key, stamp);
        }
        let is_apart = long_row.is_some() || (caching == Caching::Bypass && row.is_some());
        let stored_bytes =
            |it: &Entry| if let Value::Row(row) = it.value { key.len() + row.len() } else { 0 };
        let mut growth = long_row.as_ref().map_or(stored_bytes(&entry), Bytes::len) as i64;
        self.edit_entry(key, |block, place, log| {
            match place.map(|index| block.entry(index)) {
                Ok(old) => {
                    assert!(old.stamp <= stamp, "{:?} gets {stamp:?} after {:?}", Key::from(key), old.stamp);
                    entry.link = old.link;
                    growth -= stored_bytes(&old) as i64;
                }
                Err(_) if block.is_complete => entry.link = Link::ABSENT,
                Err(_) => {}
            }
            block.is_complete &= caching == Caching::Keep;
            let link = match long_row {
                Some(row) => log.append_long(entry, row),
                None => log.append(entry),
            };
            Some(Entry { link, value: if is_apart { Value::Apart } else { entry.value }, ..entry })
        });
        self.growth.add(key, growth);
    }

    /// Sets the entry of `key` to what `make` returns, given its block and its place there.
    #[inline]
    fn edit_entry<'a>(
        &mut self,
        key: &[u8],
        make: impl FnOnce(&mut Block, Result<usize, usize>, &mut WriteLog) -> Option<Entry<'a>>,
    ) {
        let block_bytes = self.tree.block_bytes();
        let bound = self.tree.edit(key, |block| {
            let place = block.search(key);
            let entry = make(block, place, &mut self.log)?;
            block.set(place, entry);
            if block.sweep_after.is_none() && cache::is_litter(entry.value, block.is_complete) {
                block.sweep_after = Some(entry.stamp);
                self.littered.push_back((entry.stamp, key.into()));
            }
            // Rising keys never come back to the lower part, so that is left nearly full.
            let middle = if place == Err(block.len() - 1) { block.len() * 7 / 8 } else { block.len() / 2 };
            block.is_overfull(block_bytes).then(|| Key::from(block.entry(middle).key))
        });
        bound.inspect(|bound| self.split_at(bound));
    }

    fn split_at(&mut self, bound: &Key) {
        let leaf = self.tree.leaf(bound, false);
        let littered_start =
            (leaf.block.sweep_after.is_some() && leaf.start != bound).then(|| leaf.start.clone());
        self.tree.split_at(bound);
        for start in littered_start.iter().flat_map(|start| [start, bound]) {
            self.littered.extend(self.tree.block(start).sweep_after.map(|after| (after, start.clone())));
        }
    }

    /// Whether the tree has a row or a deletion among `keys`.
    pub fn has_entries(&self, keys: &KeyRange) -> bool {
        self.tree.leaves(keys, false).any(|leaf| !leaf.block.among(keys).is_empty())
    }

    pub fn tree_bytes(&self) -> usize {
        self.tree.memory_bytes()
    }

    pub fn log_bytes(&self) -> usize {
        self.log.memory_bytes()
    }

    pub fn misses(&self) -> u64 {
        self.cache.misses.get()
    }
}
