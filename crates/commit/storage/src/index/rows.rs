//! Reads the index at one stamp.

use super::Index;
use super::entry::{Entry, Link, Stamp, Value};
use super::history::Stored;
use super::overlay::{self, Found, in_order};
use crate::engine::{Delay, Effort, Error, Result, Snapshot, Walk};
use bytes::Bytes;
use protocol::{Key, KeyRange, KeySet, limits};
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;

/// A scan that has had to fetch more rows than this one by one scans the engine for the rest.
const MOST_FETCHED_ROWS: usize = 16;
/// Passing over an entry in memory costs about this many times less than reading a row does.
const PASSED_PER_ROW: usize = 8;

/// The rows at one stamp, for the node's own thread.
pub struct Rows<'a, S> {
    pub(super) index: &'a Index<S>,
    pub(super) stamp: Stamp,
    /// A saved snapshot of that stamp, which then stands in for the engine.
    pub(super) saved: Option<&'a Arc<S>>,
}

impl<'a, S: Snapshot> Rows<'a, S> {
    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    /// Whether [`Self::stored`] is all there is to them.
    pub fn are_flushed(&self) -> bool {
        self.stamp <= self.index.flushed
    }

    /// What the disk has of them.
    pub fn stored(&self) -> Stored<S> {
        match self.saved {
            Some(saved) => Stored { snapshot: saved.clone(), history: None },
            None => self.index.stored_at(self.stamp),
        }
    }

    /// Goes back from a key's newest version to the reader's.
    #[inline]
    fn resolve(&self, newest: Entry<'a>) -> Found<'a> {
        match newest.value {
            _ if newest.stamp > self.stamp => self.search_log(newest.link),
            _ if self.index.wipes.hide(newest.key, newest.stamp, self.stamp) => Found::Nothing,
            Value::Row(row) => Found::Row(row),
            Value::Deleted => Found::Nothing,
            Value::Apart => self.search_log(newest.link),
        }
    }

    fn search_log(&self, mut link: Link) -> Found<'a> {
        let Index { log, wipes, flushed, .. } = self.index;
        if self.stamp < *flushed {
            return Found::Unknown;
        }
        while let Some((version, long_row)) = log.get(link).filter(|(version, _)| version.stamp > *flushed) {
            match version.value {
                _ if version.stamp > self.stamp => link = version.link,
                _ if wipes.hide(version.key, version.stamp, self.stamp) => return Found::Nothing,
                Value::Row(row) => return Found::Row(row),
                Value::Deleted => return Found::Nothing,
                Value::Apart => return Found::Shared(long_row.expect("its chunk is closed").clone()),
            }
        }
        if link == Link::ABSENT { Found::Nothing } else { Found::Unknown }
    }

    /// For a key that has no unflushed version as old as the reader.
    fn fetch(&self, key: &[u8], effort: Effort) -> Result<Option<Bytes>> {
        let is_wiped = self.index.wipes.hide(key, self.index.flushed, self.stamp);
        if is_wiped { Ok(None) } else { self.stored().get_with(key, effort) }
    }

    fn wiped(&self, keys: &KeyRange) -> KeySet {
        self.index.wipes.hidden(keys, self.index.flushed, self.stamp)
    }

    /// Goes through `keys` for as long as the blocks are complete. Continues with what they could not do.
    fn scan_blocks(
        &self,
        keys: &KeyRange,
        walk: Walk,
        visit: &mut impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<ControlFlow<(), KeyRange>> {
        let (tree, mut start, mut end) = (&self.index.tree, &keys.start, self.index.tree.end_within(keys));
        let (mut fetched, mut passed) = (0, 0);
        while start < end {
            let mut leaf = tree.leaf(if walk.reverse { end } else { start }, walk.reverse);
            let block = leaf.block;
            if !block.is_complete_at(self.stamp) || fetched > MOST_FETCHED_ROWS {
                return Ok(Continue(KeyRange { start: start.clone(), end: end.clone() }));
            } else if passed > PASSED_PER_ROW * limits::KEYS_PER_TURN && walk.effort != Effort::Any {
                return Err(Error::Slow(Delay::DeletedRows));
            }
            block.was_read.update(|was_read| was_read || !walk.bulk);
            if block.empty_since().is_some_and(|since| since <= self.stamp) {
                leaf = tree.widen_empty(leaf, self.stamp);
            } else {
                for entry in in_order(block.among(keys), walk.reverse).map(|index| block.entry(index)) {
                    let mut found = self.resolve(entry);
                    if let Found::Unknown = found {
                        fetched += 1;
                        found = self.fetch(entry.key, walk.effort)?.map_or(Found::Nothing, Found::Shared);
                    }
                    match found.row() {
                        Some(row) if visit(entry.key, row).is_break() => return Ok(Break(())),
                        Some(_) => {}
                        None => passed += 1,
                    }
                }
            }
            if walk.reverse { end = leaf.start } else { start = leaf.end }
        }
        Ok(Break(()))
    }

    /// Prepares a scan of `keys` for another thread, with a copy of their unflushed writes. That work is bounded by
    /// `most_rows` and `most_bytes`, so the excerpt may have only the keys that the scan comes to first.
    pub fn excerpt(
        &self,
        asked: &KeyRange,
        reverse: bool,
        most_rows: usize,
        most_bytes: usize,
    ) -> Excerpt<S> {
        let (mut keys, mut changed, mut work, mut bytes) = (asked.clone(), Vec::new(), 0, 0);
        let flushed = self.index.flushed;
        let mut end_at = |bound: Key| *(if reverse { &mut keys.start } else { &mut keys.end }) = bound;
        for leaf in self.index.tree.leaves(asked, reverse).take_while(|_| !self.are_flushed()) {
            if work > PASSED_PER_ROW * most_rows || bytes > most_bytes {
                end_at(if reverse { leaf.end } else { leaf.start }.clone());
                break;
            }
            work += PASSED_PER_ROW;
            if leaf.block.newest <= flushed {
                continue;
            }
            work += leaf.block.len();
            let entries = in_order(leaf.block.among(asked), reverse).map(|index| leaf.block.entry(index));
            for entry in entries.filter(|entry| entry.stamp > flushed) {
                let found = match self.resolve(entry) {
                    Found::Row(row) => Found::Shared(Bytes::copy_from_slice(row)),
                    Found::Shared(row) => Found::Shared(row),
                    Found::Nothing => Found::Nothing,
                    Found::Unknown => continue,
                };
                (work, bytes) = (work + PASSED_PER_ROW / 2, bytes + found.row().map_or(0, <[u8]>::len));
                changed.push((entry.key.into(), found));
            }
        }
        if reverse {
            changed.reverse();
        }
        Excerpt { stored: self.stored(), wiped: self.wiped(&keys), keys, changed }
    }
}

impl<S: Snapshot> Snapshot for Rows<'_, S> {
    #[inline]
    fn get_with(&self, key: &[u8], effort: Effort) -> Result<Option<Bytes>> {
        let block = self.index.tree.block(key);
        let found = match block.search(key) {
            Ok(index) => self.resolve(block.entry(index)),
            Err(_) if block.is_complete_at(self.stamp) => Found::Nothing,
            Err(_) => {
                self.index.note_miss(key);
                return self.fetch(key, effort);
            }
        };
        block.was_read.set(true);
        found.or_else(|| self.fetch(key, effort))
    }

    fn scan(
        &self,
        keys: &KeyRange,
        walk: Walk,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<()> {
        let Continue(rest) = self.scan_blocks(keys, walk, &mut visit)? else { return Ok(()) };
        if !walk.bulk {
            self.index.note_miss(&rest.start);
        }
        if self.are_flushed() {
            return self.stored().scan(&rest, walk, visit);
        }
        let later = self.index.tree.leaves(&rest, walk.reverse).flat_map(|leaf| {
            in_order(leaf.block.among(&rest), walk.reverse).map(move |index| {
                let entry = leaf.block.entry(index);
                Ok((
                    entry.key,
                    if entry.stamp > self.index.flushed { self.resolve(entry) } else { Found::Unknown },
                ))
            })
        });
        overlay::scan((&**self.index.base(), &self.wiped(&rest)), later, (&rest, walk), &mut visit)
    }
}

/// The rows of some keys at one stamp, for any thread. What has been flushed comes from the disk, and not from the cache.
pub struct Excerpt<S> {
    pub keys: KeyRange,
    stored: Stored<S>,
    wiped: KeySet,
    /// In key order.
    changed: Vec<(Key, Found<'static>)>,
}

impl<S: Snapshot> Snapshot for Excerpt<S> {
    fn first_part(&self, keys: &KeyRange, reverse: bool) -> KeyRange {
        self.stored.snapshot.first_part(keys, reverse)
    }

    fn get_with(&self, key: &[u8], effort: Effort) -> Result<Option<Bytes>> {
        let found = match self.changed.binary_search_by(|(changed, _)| changed[..].cmp(key)) {
            Ok(index) => self.changed[index].1.clone(),
            Err(_) if self.wiped.around(key).is_some() => Found::Nothing,
            Err(_) => Found::Unknown,
        };
        found.or_else(|| self.stored.get_with(key, effort))
    }

    fn scan(
        &self,
        keys: &KeyRange,
        walk: Walk,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<()> {
        let first_from = |bound: &Key| self.changed.partition_point(|(key, _)| key < bound);
        let changed =
            in_order(self.changed[first_from(&keys.start)..first_from(&keys.end)].iter(), walk.reverse);
        let later = changed.map(|(key, it)| Ok((&key[..], it.row().map_or(Found::Nothing, Found::Row))));
        overlay::scan((&self.stored, &self.wiped), later, (keys, walk), &mut visit)
    }
}
