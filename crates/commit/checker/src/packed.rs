//! The history of keys that changed once and that nobody has asked about since, without their slots.
//!
//! Nearly every key is such a one. With slots they would fill hundreds of megabytes, through which each new slot is scattered,
//! and a key would miss the processor's caches some twenty times between its arrival and being forgotten.
//!
//! Invariant: a key's history is in one place. While it is packed, the key has no slot. Making the slot unpacks it.

use crate::history::OnlyChange;
use crate::keys::Slot;
use hashbrown::HashTable;
use protocol::Epoch;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

/// A longer key keeps its slot.
pub const LONGEST_KEY: usize = 47;

#[derive(Clone, Copy)]
struct Entry {
    change: OnlyChange,
    length: u8,
    bytes: [u8; LONGEST_KEY],
}

impl Entry {
    fn key(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
    }
}

/// Those of one table in one bucket, numbered in the order of their epochs. The numbers wrap around.
#[derive(Default)]
pub struct Packed {
    entries: VecDeque<Entry>,
    first_number: u32,
    /// Half of each key's hash, and its number. Those that are forgotten stay until they are as many as the others.
    index: HashTable<(u32, u32)>,
    /// The slots that have been made since, which must last until their changes are forgotten.
    unpacked: BTreeMap<u32, Rc<Slot>>,
    /// So many of the newest entries are known to be among those.
    newest_unpacked: usize,
}

/// The table takes bits from both ends of a hash.
fn widen(half: u32) -> u64 {
    u64::from(half) << u32::BITS | u64::from(half)
}

impl Packed {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    fn entry(&self, number: u32) -> Option<&Entry> {
        self.entries.get(number.wrapping_sub(self.first_number) as usize)
    }

    pub fn key(&self, number: u32) -> &[u8] {
        self.entry(number).expect("it is not forgotten").key()
    }

    /// Returns the entry's number.
    pub fn push(&mut self, slot: &Slot, change: OnlyChange) -> u32 {
        let (first, count) = (self.first_number, self.entries.len() as u32);
        if self.index.len() > 2 * count as usize {
            self.index.retain(|(_, number)| number.wrapping_sub(first) < count);
        }
        let (half, number, mut bytes) = (slot.hash as u32, first.wrapping_add(count), [0; LONGEST_KEY]);
        bytes[..slot.key.len()].copy_from_slice(&slot.key);
        self.entries.push_back(Entry { change, length: slot.key.len() as u8, bytes });
        self.index.insert_unique(widen(half), (half, number), |(half, _)| widen(*half));
        self.newest_unpacked = 0;
        number
    }

    /// Gives a new slot its history, if that is here.
    pub fn unpack(&mut self, slot: &Rc<Slot>) {
        let half = slot.hash as u32;
        let alike = self.index.iter_hash(widen(half)).filter(|(other, _)| *other == half);
        let mut entries = alike.filter_map(|&(_, number)| Some((number, self.entry(number)?)));
        if let Some((number, entry)) = entries.find(|(_, entry)| *entry.key() == *slot.key) {
            slot.record.replace(entry.change.into());
            self.unpacked.insert(number, slot.clone());
        }
    }

    /// The next key, from the newest back, that changed after `epoch` and may have no slot. The caller must make that.
    pub fn next_to_unpack(&mut self, epoch: Epoch) -> Option<protocol::Key> {
        let entry =
            self.entries.iter().nth_back(self.newest_unpacked).filter(|it| it.change.epoch > epoch)?;
        self.newest_unpacked += 1;
        Some(entry.key().into())
    }

    /// Returns the slot of the oldest, if it has been unpacked.
    pub fn forget_oldest(&mut self) -> Option<Rc<Slot>> {
        let number = self.first_number;
        self.entries.pop_front();
        self.first_number = number.wrapping_add(1);
        self.unpacked.remove(&number)
    }

    /// Gives back memory, if far more is held than is needed.
    pub fn shrink(&mut self) {
        let (first, count) = (self.first_number, self.entries.len());
        if self.entries.capacity() > 4 * count {
            self.entries.shrink_to(2 * count);
            self.index.retain(|(_, number)| (number.wrapping_sub(first) as usize) < count);
            self.index.shrink_to(2 * count, |(half, _)| widen(*half));
        }
    }
}
