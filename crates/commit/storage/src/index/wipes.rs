//! Deletions of whole ranges of keys. Each hides the versions that have an earlier stamp than its own.

use super::entry::Stamp;
use crate::version::table_prefix;
use protocol::{Key, KeyRange, KeySet};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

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

/// To drop a table of many partitions makes tens of thousands, so nothing here looks at them all.
#[derive(Default)]
pub struct Wipes {
    /// By the table and bucket that they lie within. The few that reach further are under the empty key.
    groups: BTreeMap<Key, Vec<Wipe>>,
    /// Each stamp that a group has.
    by_age: BTreeSet<(Stamp, Key)>,
}

impl Wipes {
    pub fn iter(&self) -> impl Iterator<Item = &Wipe> {
        self.groups.values().flatten()
    }

    pub fn push(&mut self, wipe: Wipe) {
        let table = KeyRange::with_prefix(table_prefix(&wipe.keys.start).into());
        let is_within = table.start.len() == Key::PREFIX_LENGTH && table.covers(&wipe.keys);
        let group = if is_within && table.end < Key::end() { table.start } else { Key::default() };
        self.by_age.insert((wipe.stamp, group.clone()));
        self.groups.entry(group).or_default().push(wipe);
    }

    pub fn oldest(&self) -> Option<&Wipe> {
        let (stamp, group) = self.by_age.first()?;
        self.groups[group].iter().find(|wipe| wipe.stamp == *stamp)
    }

    /// The tree has nothing left that the oldest hides, or only from `next` on.
    pub fn note_swept(&mut self, next: Option<Key>) {
        let (stamp, group) = self.by_age.first().cloned().expect("one has been swept");
        let wipes = self.groups.get_mut(&group).expect("a listed group has wipes");
        let index = wipes.iter().position(|wipe| wipe.stamp == stamp).expect("a group has its listed stamps");
        match next {
            Some(next) => wipes[index].keys.start = next,
            None => _ = wipes.remove(index),
        }
        if wipes.iter().all(|wipe| wipe.stamp != stamp) {
            self.by_age.pop_first();
        }
        if wipes.is_empty() {
            self.groups.remove(&group);
        }
    }

    /// The groups that may have `key`.
    fn near<'a>(&'a self, key: &Key) -> impl Iterator<Item = &'a Vec<Wipe>> + use<'a> {
        let own = self.groups.range::<Key, _>(..=key).next_back().filter(|(group, _)| !group.is_empty());
        self.groups.get(&Key::default()).into_iter().chain(own.map(|(_, wipes)| wipes))
    }

    pub fn among<'a>(&'a self, keys: &'a KeyRange) -> impl Iterator<Item = &'a Wipe> {
        let later = self.groups.range::<Key, _>((Excluded(&keys.start), Unbounded));
        let later = later.take_while(|(group, _)| **group < keys.end).map(|(_, wipes)| wipes);
        self.near(&keys.start)
            .chain(later)
            .flatten()
            .filter(|it| it.keys.start < keys.end && keys.start < it.keys.end)
    }

    pub fn overlaps(&self, keys: &KeyRange) -> bool {
        self.among(keys).next().is_some()
    }

    /// Those of `keys` that were wiped after `written`, for a reader at `stamp`.
    pub fn hidden(&self, keys: &KeyRange, written: Stamp, stamp: Stamp) -> KeySet {
        let between = self.among(keys).filter(|wipe| written < wipe.stamp && wipe.stamp <= stamp);
        between.filter_map(|wipe| wipe.keys.intersection(keys)).collect()
    }

    #[inline]
    pub fn hide(&self, key: &[u8], written: Stamp, stamp: Stamp) -> bool {
        !self.groups.is_empty()
            && self.near(&table_prefix(key).into()).flatten().any(|wipe| wipe.hides(key, written, stamp))
    }
}
