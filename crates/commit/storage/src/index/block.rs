//! A leaf of the tree: the newest versions of some neighbouring keys.
//!
//! Most rows in a cache were read from the engine together, so they share a stamp and have no link. Such a *plain* entry has only
//! the lengths of its key and of its row before them, in a byte each. Any other is a zero, and then the [`Entry`] in full.

use super::entry::{Entry, Link, Stamp, Value};
use super::slots::Slots;
use protocol::KeyRange;
use std::cell::Cell;
use std::ops::Range;

const MOST_ENTRIES: usize = 64;
/// The most room that a block is given to grow in.
const MOST_SPARE_BYTES: usize = 2048;
/// A block's share of the branches above it, and of the allocator's rounding.
const OVERHEAD_BYTES: usize = 256;

#[derive(Default)]
pub struct Block {
    /// In key order, with the offsets of the entries.
    slots: Slots<24>,
    /// Entries in any order, among the remains of those that were replaced.
    heap: Vec<u8>,
    /// Of the entries that have a slot.
    packed_bytes: u32,
    /// How many entries are not deletions.
    rows: u16,
    /// The stamp of its plain entries.
    filled: Stamp,
    /// No entry has a later stamp.
    pub newest: Stamp,
    pub was_read: Cell<bool>,
    /// Whether a key without an entry has no row, from `since` on. Otherwise only the engine knows.
    pub is_complete: bool,
    pub since: Stamp,
    /// Set while the block is queued to be swept, which is due once this stamp has been flushed.
    pub sweep_after: Option<Stamp>,
}

impl Block {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn memory_bytes(&self) -> usize {
        OVERHEAD_BYTES + self.heap.capacity() + self.slots.memory_bytes()
    }

    pub fn is_complete_at(&self, stamp: Stamp) -> bool {
        self.is_complete && self.since <= stamp
    }

    /// The stamp from which it is known to have no rows at all, if it is.
    pub fn empty_since(&self) -> Option<Stamp> {
        (self.is_complete && self.rows == 0).then(|| self.since.max(self.newest))
    }

    #[inline]
    pub fn entry(&self, index: usize) -> Entry<'_> {
        match &self.heap[self.slots.payload(index)..] {
            [key_length @ 1..=u8::MAX, row_length, rest @ ..] => {
                let (key, rest) = rest.split_at((*key_length).into());
                let value = Value::Row(&rest[..(*row_length).into()]);
                Entry { key, stamp: self.filled, link: Link::NONE, value }
            }
            full => Entry::read(&full[1..]),
        }
    }

    /// The lengths of its key and of its row, if it can be a plain entry here.
    #[inline]
    fn plain_lengths(&self, entry: &Entry) -> Option<[u8; 2]> {
        let is_plain = entry.link == Link::NONE && entry.stamp == self.filled && !entry.key.is_empty();
        let (true, Value::Row(row)) = (is_plain, entry.value) else { return None };
        Some([entry.key.len().try_into().ok()?, row.len().try_into().ok()?])
    }

    /// What `entry` takes here.
    #[inline]
    fn bytes_of(&self, entry: &Entry) -> usize {
        match self.plain_lengths(entry) {
            Some(lengths) => lengths.len() + entry.key.len() + entry.row().len(),
            None => 1 + entry.size_bytes(),
        }
    }

    pub fn entries(&self) -> impl DoubleEndedIterator<Item = Entry<'_>> + Clone {
        (0..self.len()).map(|index| self.entry(index))
    }

    #[inline]
    pub fn search(&self, key: &[u8]) -> Result<usize, usize> {
        self.slots.search(key, |index| self.entry(index).key)
    }

    /// Reads the block's own cache lines and those of its slots, and returns nothing of use.
    #[inline]
    pub fn touch(&self) -> usize {
        self.slots.touch()
            ^ self.heap.len()
            ^ usize::from(self.rows)
            ^ usize::from(self.sweep_after.is_some())
    }

    /// Shows `add` a byte of each cache line that a search for `key` reads, and of the `rows` from there on.
    #[inline]
    pub fn list_lines<'a>(&'a self, key: &[u8], rows: usize, mut add: impl FnMut(&'a u8)) {
        let Range { start, end } = self.slots.candidates(key);
        if start == end && rows == 1 {
            // This is where an insertion goes.
            return self.heap.last().into_iter().for_each(add);
        }
        for offset in (start..end.max(start + rows).min(self.len())).map(|index| self.slots.payload(index)) {
            add(&self.heap[offset]);
            add(&self.heap[(offset + 48).min(self.heap.len() - 1)]);
        }
    }

    /// The indexes of the entries among `keys`.
    pub fn among(&self, keys: &KeyRange) -> Range<usize> {
        let first_from = |key: &[u8]| self.search(key).unwrap_or_else(|index| index);
        first_from(&keys.start)..first_from(&keys.end)
    }

    /// `place` is what [`Self::search`] has said of the entry's key.
    #[inline]
    pub fn set(&mut self, place: Result<usize, usize>, entry: Entry) {
        match place {
            Ok(index) => self.replace(index, entry),
            Err(index) if self.has_room_for(&entry) && self.slots.admits(entry.key) => {
                self.insert(index, entry)
            }
            Err(index)
                if self.heap.len() == self.packed_bytes as usize
                    && self.len() > 0
                    && self.slots.admits(entry.key) =>
            {
                let (spare, bytes) = Self::room(self.len(), self.heap.len(), self.spare_for(index));
                self.heap.reserve_exact(self.bytes_of(&entry) + bytes);
                self.slots.reserve(1 + spare);
                self.insert(index, entry);
            }
            Err(index) => self.splice(index..index, entry),
        }
    }

    fn has_room_for(&self, entry: &Entry) -> bool {
        self.heap.len() + self.bytes_of(entry) <= self.heap.capacity()
    }

    #[inline]
    fn insert(&mut self, index: usize, entry: Entry) {
        self.slots.insert(index, entry.key, self.heap.len());
        if let Some(lengths) = self.plain_lengths(&entry) {
            [&lengths[..], entry.key, entry.row()].into_iter().for_each(|it| self.heap.extend_from_slice(it));
        } else {
            self.heap.push(0);
            entry.append_to(&mut self.heap);
        }
        self.count(&entry);
    }

    #[inline]
    fn count(&mut self, entry: &Entry) {
        self.packed_bytes += self.bytes_of(entry) as u32;
        self.rows += u16::from(entry.value != Value::Deleted);
        self.newest = self.newest.max(entry.stamp);
    }

    #[inline]
    fn replace(&mut self, index: usize, entry: Entry) {
        let old = self.entry(index);
        let (old_bytes, was_row) = (self.bytes_of(&old), old.value != Value::Deleted);
        let are_both_full = self.plain_lengths(&old).or(self.plain_lengths(&entry)).is_none();
        let fits_in_place = are_both_full && self.bytes_of(&entry) <= old_bytes;
        if !fits_in_place && !self.has_room_for(&entry) {
            // To copy the heap is far quicker than to pack it afresh, which can wait until a quarter is waste.
            if self.heap.len() - self.packed_bytes as usize + old_bytes > self.heap.len() / 4 {
                return self.splice(index..index + 1, entry);
            }
            self.heap.reserve_exact(self.bytes_of(&entry) + (self.heap.len() / 8).min(MOST_SPARE_BYTES));
        }
        self.packed_bytes -= old_bytes as u32;
        self.rows -= u16::from(was_row);
        if fits_in_place {
            entry.overwrite(&mut self.heap[self.slots.payload(index) + 1..]);
            self.count(&entry);
        } else {
            self.slots.remove(index);
            self.insert(index, entry);
        }
    }

    /// How many more entries to expect, after one at `index`. Rising keys will fill whatever room they are given.
    fn spare_for(&self, index: usize) -> usize {
        if index == self.len() { 3 * self.len() } else { self.len() / 4 }
    }

    /// The slots and the bytes to keep free for up to `spare` entries, beside `count` that take `bytes`.
    fn room(count: usize, bytes: usize, spare: usize) -> (usize, usize) {
        let spare = spare.min((MOST_ENTRIES + 1).saturating_sub(count)).min(MOST_SPARE_BYTES * count / bytes);
        (spare, spare * bytes.div_ceil(count))
    }

    /// Packs the block afresh, with `entry` in place of the `replaced` ones, and with room to grow.
    #[inline(never)]
    fn splice(&mut self, replaced: Range<usize>, entry: Entry) {
        let part = |indexes: Range<usize>| indexes.map(|index| self.entry(index));
        *self = self.with(
            part(0..replaced.start).chain([entry]).chain(part(replaced.end..self.len())),
            self.spare_for(replaced.start),
        );
    }

    /// A block in the same state, with other entries and room for `spare` more.
    fn with<'a>(&self, entries: impl DoubleEndedIterator<Item = Entry<'a>> + Clone, spare: usize) -> Block {
        let Block { is_complete, since, sweep_after, .. } = *self;
        let mut block =
            Block { is_complete, since, sweep_after, was_read: self.was_read.clone(), ..Block::default() };
        if let (Some(first), Some(last)) = (entries.clone().next(), entries.clone().next_back()) {
            block.filled = entries.clone().find(|it| it.link == Link::NONE).unwrap_or(first).stamp;
            let (count, bytes) =
                entries.clone().fold((0, 0), |sum, it| (sum.0 + 1, sum.1 + block.bytes_of(&it)));
            let (spare, spare_bytes) = Self::room(count, bytes, spare);
            block.slots = Slots::between(first.key, last.key, count + spare);
            block.heap = Vec::with_capacity(bytes + spare_bytes);
            entries.for_each(|entry| block.insert(block.len(), entry));
        }
        block
    }

    /// Adds those of the `entries` whose keys it lacks. They are in key order.
    pub fn add_missing<'a>(&mut self, entries: impl Iterator<Item = Entry<'a>>) {
        let (mut own, mut all) = (self.entries().peekable(), Vec::with_capacity(MOST_ENTRIES));
        for entry in entries {
            all.extend(std::iter::from_fn(|| own.next_if(|it| it.key < entry.key)));
            all.push(own.next_if(|it| it.key == entry.key).unwrap_or(entry));
        }
        all.extend(own);
        *self = self.with(all.into_iter(), 0);
    }

    /// How many of the `entries` make a block that has a little room left. One at least.
    pub fn how_many_fit<'a>(entries: impl Iterator<Item = Entry<'a>>, most_bytes: usize) -> usize {
        let totals = entries.scan(0, |bytes, entry| {
            *bytes += entry.size_bytes();
            Some(*bytes)
        });
        totals.take(MOST_ENTRIES * 7 / 8).take_while(|bytes| *bytes <= most_bytes * 7 / 8).count().max(1)
    }

    pub fn retain(&mut self, is_kept: impl Fn(&Entry) -> bool) {
        if !self.entries().all(|entry| is_kept(&entry)) {
            *self = self.with(self.entries().filter(&is_kept), 0);
        }
    }

    pub fn is_overfull(&self, most_bytes: usize) -> bool {
        self.len() > MOST_ENTRIES || (self.len() > 1 && self.packed_bytes as usize > most_bytes)
    }

    /// Takes off the keys from `start` on.
    pub fn split_off(&mut self, start: &[u8]) -> Block {
        let middle = self.search(start).unwrap_or_else(|index| index);
        let part = |indexes: Range<usize>| {
            let mut part = self.with(indexes.map(|index| self.entry(index)), 0);
            // Or else all the blocks that a long fill splits off would be swept for nothing.
            let may_be_litter = |entry: Entry| !matches!(entry.value, Value::Row(_));
            part.sweep_after = part.sweep_after.filter(|_| part.entries().any(may_be_litter));
            part
        };
        let upper = part(middle..self.len());
        *self = part(0..middle);
        upper
    }

    /// Whether the two would make a block that is well short of being split.
    pub fn can_absorb(&self, next: &Block, most_bytes: usize) -> bool {
        let is_small = self.len() + next.len() <= MOST_ENTRIES * 3 / 4
            && (self.packed_bytes + next.packed_bytes) as usize <= most_bytes * 3 / 4;
        self.is_complete == next.is_complete && is_small
    }

    pub fn absorb(&mut self, next: Block) {
        if next.len() > 0 {
            *self = self.with(self.entries().chain(next.entries()), 0);
        }
        self.since = self.since.max(next.since);
        self.sweep_after = self.sweep_after.into_iter().chain(next.sweep_after).min();
        self.was_read.update(|was_read| was_read || next.was_read.get());
    }
}
