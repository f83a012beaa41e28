//! An ordered map that finds a single key by its hash.
//!
//! Most lookups are of one key. A tree takes about twenty misses of the processor's cache to find it, since a table is
//! spread over 256 trees and none of them stays there. A hash takes about five.

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use protocol::Key;
use std::collections::BTreeMap;
use std::ops::Range;

pub struct Rows<T> {
    entries: IndexMap<Key, T, FixedState>,
    /// The index of each key among the `entries`.
    order: BTreeMap<Key, u32>,
}

impl<T> Default for Rows<T> {
    fn default() -> Rows<T> {
        Rows { entries: IndexMap::default(), order: BTreeMap::new() }
    }
}

impl<T> Rows<T> {
    pub fn get(&self, key: &[u8]) -> Option<&T> {
        self.entries.get(key)
    }

    pub fn get_mut(&mut self, key: &[u8]) -> Option<&mut T> {
        self.entries.get_mut(key)
    }

    pub fn range(&self, keys: Range<&Key>) -> impl DoubleEndedIterator<Item = (&Key, &T)> {
        self.order.range::<Key, _>(keys).map(|(key, index)| (key, &self.entries[*index as usize]))
    }

    pub fn insert(&mut self, key: Key, value: T) {
        let (index, _) = self.entries.insert_full(key.clone(), value);
        self.order.insert(key, index.try_into().expect("the cache is far smaller than that"));
    }

    pub fn remove(&mut self, key: &Key) {
        let Some(index) = self.order.remove(key) else { return };
        self.entries.swap_remove_index(index as usize);
        if let Some((moved, _)) = self.entries.get_index(index as usize) {
            *self.order.get_mut(moved).expect("every entry is in the order") = index;
        }
        if self.entries.capacity() > 4 * (self.entries.len() + 1) {
            self.entries.shrink_to_fit();
        }
    }
}
