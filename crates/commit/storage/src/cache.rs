//! The newest rows of as much of the key space as fits in memory, in front of the engine.
//!
//! Invariant: a block knows about every key between its bounds, and is told of every write to those
//! that are held. So it answers scans and absent keys as well as point reads, and is never stale.
//!
//! It keeps one version of each row, with the epoch that wrote it. A reader whose snapshot is older
//! gets that one row from the engine, where so recent a version is still in memory too.
//!
//! An empty store starts out wholly cached, and stays so as it grows until the memory is used up.
//! After that the blocks that nobody reads make way, and a sample of the misses brings others in.

mod block;

use crate::engine::{Result, Snapshot, Walk};
use block::{Block, Entry};
use bytes::Bytes;
use protocol::{Epoch, Key, KeyRange, limits};
use smallvec::SmallVec;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::ControlFlow;
use std::time::Duration;

/// A deleted key is remembered for about as long as a short transaction's snapshot lasts, and while
/// there are not too many. Then readers with an older snapshot lose the use of its block.
const MOURNING: Duration = crate::SHORT_TRANSACTION;
/// A fill costs as much as a few misses, so one miss in so many makes one. Whatever is hot soon gets in.
const MISSES_PER_FILL: u64 = 8;
const MISSES_PER_FILL_WHEN_FULL: u64 = 64;
const FILL_ROWS: usize = 32;
/// A scan that finds more rows than this to be newer than its snapshot leaves the rest to the engine.
const MOST_NEWER_ROWS: usize = 16;

pub struct Cache {
    /// By first key. They never overlap.
    blocks: BTreeMap<Key, Block>,
    block_bytes: usize,
    most_bytes: usize,
    used_bytes: usize,
    /// Where eviction goes on.
    hand: Key,
    deleted: VecDeque<(Epoch, Key)>,
    /// Where to fill a block next. A later wish takes the place of an earlier.
    wish: RefCell<Option<Key>>,
    pub misses: Cell<u64>,
    scratch: Vec<u8>,
}

impl Cache {
    pub fn new(most_bytes: usize, block_bytes: usize) -> Cache {
        let (blocks, hand, deleted, wish, misses, scratch) = Default::default();
        Cache { blocks, block_bytes, most_bytes, used_bytes: 0, hand, deleted, wish, misses, scratch }
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes
    }

    /// Whether taking more in would soon push something out.
    pub fn is_full(&self) -> bool {
        self.used_bytes > self.most_bytes / 8 * 7
    }

    /// Whether the rows of bulk loads are to be taken in. A small table is then ready for use, whereas a large one
    /// would cost more to cache than to store, and push out what is hot.
    pub fn has_room_for_loads(&self) -> bool {
        self.used_bytes < self.most_bytes / 64
    }

    /// Reads as of `epoch`, going to the engine's `rows` of that epoch for whatever is not here.
    pub fn over<'a, S>(&'a self, rows: &'a S, epoch: Epoch) -> Cached<'a, S> {
        Cached { cache: self, rows, epoch }
    }

    pub fn knows(&self, key: &[u8]) -> bool {
        self.block(key).is_some()
    }

    fn block(&self, key: &[u8]) -> Option<(&Key, &Block)> {
        let last = self.blocks.range::<[u8], _>((Unbounded, Included(key))).next_back();
        last.filter(|(_, block)| key < &block.end[..])
    }

    /// Changes the block that has `key`, if there is one.
    fn edit<T>(&mut self, key: &[u8], change: impl FnOnce(&mut Block, &mut Vec<u8>) -> T) -> Option<T> {
        let (_, block) = self.blocks.range_mut::<[u8], _>((Unbounded, Included(key))).next_back()?;
        (key < &block.end[..]).then(|| {
            self.used_bytes -= block.memory_bytes();
            let outcome = change(block, &mut self.scratch);
            self.used_bytes += block.memory_bytes();
            outcome
        })
    }

    fn insert(&mut self, start: Key, mut block: Block) {
        block.shrink();
        self.used_bytes += block.memory_bytes();
        assert!(self.blocks.insert(start, block).is_none(), "blocks overlap");
    }

    fn remove(&mut self, start: &Key) -> Block {
        let block = self.blocks.remove(start).expect("a block starts here");
        self.used_bytes -= block.memory_bytes();
        block
    }

    pub fn write(&mut self, key: &[u8], row: Option<&[u8]>, epoch: Epoch) {
        let block_bytes = self.block_bytes;
        let edited = self.edit(key, |block, scratch| {
            block.set(Entry { key, since: epoch, row }, scratch);
            (block.packed_bytes() > block_bytes).then(|| block.split()).flatten()
        });
        let Some(upper_half) = edited else { return };
        upper_half.into_iter().for_each(|(start, block)| self.insert(start, block));
        if row.is_none() {
            self.deleted.push_back((epoch, key.into()));
        }
        self.keep_within_bounds(epoch);
    }

    /// Takes in `keys`, of which it has none, given all their rows as they are from `since` on.
    pub fn cover<'a>(
        &mut self,
        keys: KeyRange,
        rows: impl Iterator<Item = (&'a Key, &'a Bytes)>,
        since: Epoch,
    ) {
        let last = self.blocks.range::<Key, _>(..&keys.end).next_back();
        assert!(last.is_none_or(|(_, block)| block.end <= keys.start), "part of {keys:?} is cached already");
        let (mut start, mut block) = (keys.start, Block::new(keys.end.clone(), since));
        for (key, row) in rows {
            if block.packed_bytes() > self.block_bytes * 3 / 4 {
                block.end = key.clone();
                let full = std::mem::replace(&mut block, Block::new(keys.end.clone(), since));
                self.insert(std::mem::replace(&mut start, key.clone()), full);
            }
            block.push(Entry { key, since: Epoch(0), row: Some(row) });
        }
        self.insert(start, block);
        self.keep_within_bounds(since);
    }

    /// Drops every block that has any of `keys`.
    pub fn forget(&mut self, keys: &KeyRange) {
        self.forget_some(keys, usize::MAX);
    }

    /// Drops up to `most` of those blocks. Returns whether more may be left.
    pub fn forget_some(&mut self, keys: &KeyRange, most: usize) -> bool {
        let first = self.block(&keys.start).map_or(&keys.start, |(start, _)| start).clone();
        let doomed = self.blocks.extract_if(first..keys.end.clone(), |_, _| true).take(most);
        doomed.map(|(_, block)| self.used_bytes -= block.memory_bytes()).count() == most
    }

    pub fn take_wish(&mut self) -> Option<Key> {
        self.wish.get_mut().take().filter(|key| !self.knows(key))
    }

    /// Reads a few rows from the start of `keys`, up to the first long one. The engine's `rows` hold from `since` until now.
    pub fn fill(&mut self, mut keys: KeyRange, rows: &impl Snapshot, since: Epoch) -> Result<()> {
        if let Some((next, _)) = self.blocks.range::<Key, _>(&keys.start..&keys.end).next() {
            keys.end = next.clone();
        }
        let (mut found, mut bytes, mut end) = (Vec::new(), 0, keys.end.clone());
        rows.skim(&keys, Walk::default(), |key, row| {
            let Some(row) = row.filter(|_| found.len() < FILL_ROWS && bytes <= FILL_ROWS * self.block_bytes)
            else {
                end = key.into();
                return ControlFlow::Break(());
            };
            bytes += row.len();
            found.push((Key::from(key), Bytes::copy_from_slice(row)));
            ControlFlow::Continue(())
        })?;
        if keys.start < end {
            self.cover(KeyRange { end, ..keys }, found.iter().map(|(key, row)| (key, row)), since);
        }
        Ok(())
    }

    fn keep_within_bounds(&mut self, now: Epoch) {
        while self.deleted.len() > limits::HINTS
            || self.deleted.front().is_some_and(|it| it.0 < now.before(MOURNING))
        {
            let (epoch, key) = self.deleted.pop_front().expect("it is not empty");
            self.edit(&key, |block, _| block.bury(&key, epoch));
            self.join_if_sparse(&key);
        }
        assert!(
            !self.blocks.is_empty() || self.used_bytes == 0,
            "an empty cache has {} bytes",
            self.used_bytes
        );
        // Second chance: the hand goes round, and takes the blocks unread since it last came by.
        while self.used_bytes > self.most_bytes {
            let mut onward =
                self.blocks.range::<Key, _>((Excluded(&self.hand), Unbounded)).chain(&self.blocks);
            let (start, block) = onward.next().expect("only blocks use memory");
            self.hand = start.clone();
            if !block.was_read.replace(false) {
                self.remove(&self.hand.clone());
            }
        }
    }

    /// So that a queue's consumed head does not become a long trail of empty blocks.
    fn join_if_sparse(&mut self, key: &[u8]) {
        let mut backwards = self.blocks.range::<[u8], _>((Unbounded, Included(key))).rev();
        let (Some((start, block)), Some((earlier_start, earlier))) = (backwards.next(), backwards.next())
        else {
            return;
        };
        if earlier.end == *start && earlier.packed_bytes() + block.packed_bytes() <= self.block_bytes / 2 {
            let (start, earlier_start) = (start.clone(), earlier_start.clone());
            let block = self.remove(&start);
            self.edit(&earlier_start, |earlier, _| earlier.append(block));
        }
    }

    fn note_miss(&self, key: &[u8]) {
        self.misses.update(|misses| misses + 1);
        if self.misses.get().is_multiple_of(if self.is_full() {
            MISSES_PER_FILL_WHEN_FULL
        } else {
            MISSES_PER_FILL
        }) {
            self.wish.replace(Some(key.into()));
        }
    }
}

pub struct Cached<'a, S> {
    cache: &'a Cache,
    rows: &'a S,
    epoch: Epoch,
}

impl<S: Snapshot> Cached<'_, S> {
    /// Goes through `rest` for as long as the blocks are adjacent and new enough, and leaves in it
    /// what they could not do.
    fn scan_blocks<'a>(
        &self,
        blocks: impl Iterator<Item = (&'a Key, &'a Block)>,
        rest: &mut KeyRange,
        walk: Walk,
        visit: &mut impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>> {
        let mut newer_rows = 0;
        for (start, block) in blocks {
            let is_next = if walk.reverse { block.end >= rest.end } else { *start <= rest.start };
            if !is_next || block.since > self.epoch || newer_rows > MOST_NEWER_ROWS {
                break;
            }
            block.was_read.update(|was_read| was_read || !walk.bulk);
            let wanted = block.entries().skip_while(|entry| entry.key < &rest.start[..]);
            let mut entries: SmallVec<[_; 48]> =
                wanted.take_while(|entry| entry.key < &rest.end[..]).collect();
            if walk.reverse {
                entries.reverse();
            }
            for Entry { key, since, row } in entries {
                let older = if since > self.epoch { Some(self.rows.get(key)?) } else { None };
                newer_rows += usize::from(older.is_some());
                if older.as_ref().map_or(row, Option::as_deref).is_some_and(|row| visit(key, row).is_break())
                {
                    return Ok(ControlFlow::Break(()));
                }
            }
            if walk.reverse {
                rest.end = start.clone()
            } else {
                rest.start = block.end.clone()
            }
            if rest.is_empty() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}

impl<S: Snapshot> Snapshot for Cached<'_, S> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let Some((_, block)) = self.cache.block(key) else {
            self.cache.note_miss(key);
            return self.rows.get(key);
        };
        block.was_read.set(true);
        let (_, entry) = block.find(key);
        match entry.map_or(block.since, |entry| entry.since.max(block.since)) <= self.epoch {
            true => Ok(entry.and_then(|entry| entry.row).map(Bytes::copy_from_slice)),
            false => self.rows.get(key),
        }
    }

    fn scan(
        &self,
        keys: &KeyRange,
        walk: Walk,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<()> {
        let (blocks, mut rest) = (&self.cache.blocks, keys.clone());
        let flow = if walk.reverse {
            self.scan_blocks(blocks.range::<Key, _>(..&keys.end).rev(), &mut rest, walk, &mut visit)?
        } else {
            // Most scans end in their first block, and need no second search of the tree.
            let later =
                std::iter::once_with(|| blocks.range::<Key, _>((Excluded(&keys.start), Unbounded))).flatten();
            self.scan_blocks(
                self.cache.block(&keys.start).into_iter().chain(later),
                &mut rest,
                walk,
                &mut visit,
            )?
        };
        if flow.is_break() {
            return Ok(());
        } else if !walk.bulk {
            self.cache.note_miss(&rest.start);
        }
        self.rows.scan(&rest, walk, visit)
    }
}
