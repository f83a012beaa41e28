//! A run of neighbouring rows, packed into one allocation.

use protocol::codec::{put_bytes, put_varint, take_bytes, take_varint};
use protocol::{Epoch, Key};
use std::cell::Cell;
use std::ops::Range;

/// The newest version of one key.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub key: &'a [u8],
    /// It holds from this epoch on, or from the block's if that is later.
    pub since: Epoch,
    /// `None` if it was deleted a moment ago.
    pub row: Option<&'a [u8]>,
}

impl<'a> Entry<'a> {
    fn write(self, out: &mut Vec<u8>) {
        put_bytes(out, self.key);
        put_varint(out, self.since.0 << 1 | u64::from(self.row.is_some()));
        put_bytes(out, self.row.unwrap_or_default());
    }

    #[inline]
    fn take(input: &mut &'a [u8]) -> Option<Entry<'a>> {
        let (key, stamp, row) = (take_bytes(input).ok()?, take_varint(input).ok()?, take_bytes(input).ok()?);
        Some(Entry { key, since: Epoch(stamp >> 1), row: (stamp & 1 == 1).then_some(row) })
    }
}

pub struct Block {
    pub end: Key,
    /// From this epoch on, a key without an entry has no row.
    pub since: Epoch,
    pub was_read: Cell<bool>,
    /// Entries in key order.
    bytes: Vec<u8>,
}

impl Block {
    pub fn new(end: Key, since: Epoch) -> Block {
        Block { end, since, was_read: Cell::new(false), bytes: Vec::new() }
    }

    pub fn packed_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// With its share of the tree that holds it.
    pub fn memory_bytes(&self) -> usize {
        self.bytes.capacity() + 2 * size_of::<(Key, Block)>()
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        self.with_places().map(|(_, entry)| entry)
    }

    fn with_places(&self) -> impl Iterator<Item = (Range<usize>, Entry<'_>)> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let start = self.bytes.len() - rest.len();
            Entry::take(&mut rest).map(|entry| (start..self.bytes.len() - rest.len(), entry))
        })
    }

    /// The entry of a key, and where it is or would go.
    pub fn find(&self, key: &[u8]) -> (Range<usize>, Option<Entry<'_>>) {
        match self.with_places().find(|(_, entry)| entry.key >= key) {
            Some((place, entry)) if entry.key == key => (place, Some(entry)),
            Some((next, _)) => (next.start..next.start, None),
            None => (self.bytes.len()..self.bytes.len(), None),
        }
    }

    /// Adds an entry that comes after all the others.
    pub fn push(&mut self, entry: Entry) {
        entry.write(&mut self.bytes);
    }

    pub fn set(&mut self, entry: Entry, scratch: &mut Vec<u8>) {
        let (place, old) = self.find(entry.key);
        let last = old.map_or(entry.since, |old| old.since);
        assert!(last <= entry.since, "{:?} is written at {} after {last}", Key::from(entry.key), entry.since);
        scratch.clear();
        entry.write(scratch);
        if self.bytes.len() - place.len() + scratch.len() > self.bytes.capacity() {
            self.bytes.reserve_exact(scratch.len() + self.bytes.len() / 8 + 32);
        }
        let (length, end) = (self.bytes.len(), place.start + scratch.len());
        let new_length = length - place.end + end;
        self.bytes.resize(length.max(new_length), 0);
        self.bytes.copy_within(place.end..length, end);
        self.bytes[place.start..end].copy_from_slice(scratch);
        self.bytes.truncate(new_length);
    }

    /// Forgets that `key` had a row before `epoch`, unless it has been written again.
    pub fn bury(&mut self, key: &[u8], epoch: Epoch) {
        if let (place, Some(Entry { row: None, since, .. })) = self.find(key)
            && since == epoch
        {
            self.bytes.drain(place);
            self.since = self.since.max(epoch);
        }
    }

    /// Takes off the upper half, unless there is only one entry.
    pub fn split(&mut self) -> Option<(Key, Block)> {
        let lower_half =
            self.with_places().skip(1).take_while(|(place, _)| place.start <= self.bytes.len() / 2);
        let (place, entry) = lower_half.last().or_else(|| self.with_places().nth(1))?;
        let start = Key::from(entry.key);
        let (end, bytes) =
            (std::mem::replace(&mut self.end, start.clone()), self.bytes.split_off(place.start));
        self.shrink();
        Some((start, Block { end, since: self.since, was_read: self.was_read.clone(), bytes }))
    }

    pub fn append(&mut self, next: Block) {
        (self.end, self.since) = (next.end, self.since.max(next.since));
        self.bytes.extend(next.bytes);
        self.shrink();
    }

    pub fn shrink(&mut self) {
        self.bytes.shrink_to_fit();
    }
}
