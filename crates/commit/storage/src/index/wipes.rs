//! Deletions of whole ranges of keys. Each hides the versions that have an earlier stamp than its own.

use super::entry::Stamp;
use protocol::{Key, KeyRange, KeySet};
use std::cell::OnceCell;

#[derive(Clone)]
pub struct Wipe {
    pub keys: KeyRange,
    pub stamp: Stamp,
}

impl Wipe {
    /// Whether a reader at `stamp` must not see what was written to `key` at `written`.
    pub fn hides(&self, key: &[u8], written: Stamp, stamp: Stamp) -> bool {
        written < self.stamp && self.stamp <= stamp && self.keys.contains(key)
    }
}

/// Those of `keys` that were wiped after `written`, for a reader at `stamp`.
pub fn hidden(wipes: &[Wipe], keys: &KeyRange, written: Stamp, stamp: Stamp) -> KeySet {
    let between = wipes.iter().filter(|wipe| written < wipe.stamp && wipe.stamp <= stamp);
    between.filter_map(|wipe| wipe.keys.intersection(keys)).collect()
}

/// The wipes that have yet to be flushed, or swept from the tree.
#[derive(Default)]
pub struct Wipes {
    all: Vec<Wipe>,
    /// All their keys, which spares nearly every read a look at each.
    keys: OnceCell<KeySet>,
}

impl Wipes {
    pub fn all(&self) -> &[Wipe] {
        &self.all
    }

    pub fn push(&mut self, wipe: Wipe) {
        self.keys.take();
        self.all.push(wipe);
    }

    /// The tree has nothing left that a wipe hides, or only from `next` on.
    pub fn note_swept(&mut self, index: usize, next: Option<Key>) {
        self.keys.take();
        match next {
            Some(next) => self.all[index].keys.start = next,
            None => _ = self.all.remove(index),
        }
    }

    pub fn keys(&self) -> &KeySet {
        self.keys.get_or_init(|| self.all.iter().map(|wipe| wipe.keys.clone()).collect())
    }

    #[inline]
    pub fn hide(&self, key: &[u8], written: Stamp, stamp: Stamp) -> bool {
        !self.all.is_empty()
            && self.keys().around(key).is_some()
            && self.all.iter().any(|wipe| wipe.hides(key, written, stamp))
    }
}
