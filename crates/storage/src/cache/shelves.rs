//! An ordered map that is quick to search when it is far larger than the processor's caches.
//!
//! A B-tree of keys waits for memory two or three times at each of its lower levels. This has only two
//! levels, and searches each in a dense array of the keys' first bytes.
//!
//! Invariant: each shelf is filed under its own first key, and none is empty.

use protocol::Key;

/// A fuller shelf is split. Neighbours that have only half as many between them are joined.
const SHELF_ITEMS: usize = if cfg!(test) { 4 } else { 64 };

/// Orders as `key` does, except that some different keys are equal.
fn head(key: &[u8]) -> u128 {
    let (mut bytes, length) = ([0; 16], key.len().min(16));
    bytes[..length].copy_from_slice(&key[..length]);
    u128::from_be_bytes(bytes)
}

struct Run<V> {
    heads: Vec<u128>,
    items: Vec<(Key, V)>,
}

impl<V> Default for Run<V> {
    fn default() -> Run<V> {
        Run { heads: Vec::new(), items: Vec::new() }
    }
}

impl<V> Run<V> {
    /// How many of its keys are no greater than `key`, whose head is `wanted`.
    #[inline]
    fn rank(&self, key: &[u8], wanted: u128) -> usize {
        // Unlike a binary search, counting asks for all the memory at once.
        let end = match self.heads.len() {
            ..=SHELF_ITEMS => self.heads.iter().filter(|head| **head <= wanted).count(),
            _ => self.heads.partition_point(|head| *head <= wanted),
        };
        if self.heads[..end].last() != Some(&wanted) {
            return end;
        }
        let start = self.heads[..end].partition_point(|head| *head < wanted);
        start + self.items[start..end].partition_point(|(tied, _)| &tied[..] <= key)
    }

    fn insert(&mut self, place: usize, (key, value): (Key, V)) {
        self.heads.insert(place, head(&key));
        self.items.insert(place, (key, value));
    }

    fn remove(&mut self, place: usize) -> V {
        self.heads.remove(place);
        self.items.remove(place).1
    }

    fn split_off(&mut self, place: usize) -> Run<V> {
        let upper = Run { heads: self.heads.split_off(place), items: self.items.split_off(place) };
        self.heads.shrink_to_fit();
        self.items.shrink_to_fit();
        upper
    }

    fn append(&mut self, mut upper: Run<V>) {
        self.heads.append(&mut upper.heads);
        self.items.append(&mut upper.items);
    }
}

pub struct Shelves<V>(Run<Run<V>>);

impl<V> Default for Shelves<V> {
    fn default() -> Shelves<V> {
        Shelves(Run::default())
    }
}

impl<V> Shelves<V> {
    /// The shelf for `key`, and how many of the keys there are no greater.
    #[inline]
    fn locate(&self, key: &[u8]) -> (usize, usize) {
        let wanted = head(key);
        let Some(shelf) = self.0.rank(key, wanted).checked_sub(1) else { return (0, 0) };
        (shelf, self.0.items[shelf].1.rank(key, wanted))
    }

    fn items(&self, shelf: usize) -> &[(Key, V)] {
        self.0.items.get(shelf).map_or(&[], |(_, run)| &run.items)
    }

    /// The items up to `key`, last first, and those after it.
    #[inline]
    pub fn around<'a>(
        &'a self,
        key: &[u8],
    ) -> (impl Iterator<Item = &'a (Key, V)> + use<'a, V>, impl Iterator<Item = &'a (Key, V)> + use<'a, V>)
    {
        let (shelf, rank) = self.locate(key);
        let (lower, upper) = self.items(shelf).split_at(rank);
        let earlier = (0..shelf).flat_map(|shelf| self.items(shelf));
        let later = (shelf + 1..self.0.items.len()).flat_map(|shelf| self.items(shelf));
        (lower.iter().rev().chain(earlier.rev()), upper.iter().chain(later))
    }

    pub fn first(&self) -> Option<&(Key, V)> {
        self.items(0).first()
    }

    /// The value of the last item up to `key`.
    pub fn up_to_mut(&mut self, key: &[u8]) -> Option<&mut V> {
        let (shelf, rank) = self.locate(key);
        rank.checked_sub(1).map(|place| &mut self.0.items[shelf].1.items[place].1)
    }

    /// The key must be new.
    pub fn insert(&mut self, key: Key, value: V) {
        let (shelf, rank) = self.locate(&key);
        assert!(
            self.items(shelf)[..rank].last().is_none_or(|last| last.0 != key),
            "{key:?} is there already"
        );
        if self.0.items.is_empty() {
            self.0.insert(0, Default::default());
        }
        let run = &mut self.0.items[shelf].1;
        run.insert(rank, (key, value));
        if run.items.len() == SHELF_ITEMS {
            let upper = run.split_off(SHELF_ITEMS / 2);
            self.0.insert(shelf + 1, (upper.items[0].0.clone(), upper));
        }
        self.refile(shelf);
    }

    /// The key must be there.
    pub fn remove(&mut self, key: &Key) -> V {
        let (shelf, rank) = self.locate(key);
        assert_eq!(self.items(shelf)[rank - 1].0, *key);
        let value = self.0.items[shelf].1.remove(rank - 1);
        self.refile(shelf);
        if shelf > 0
            && (1..=SHELF_ITEMS / 2).contains(&self.items(shelf).len())
            && self.items(shelf - 1).len() + self.items(shelf).len() <= SHELF_ITEMS / 2
        {
            let upper = self.0.remove(shelf);
            self.0.items[shelf - 1].1.append(upper);
        }
        value
    }

    fn refile(&mut self, shelf: usize) {
        match self.items(shelf).first().map(|(key, _)| key.clone()) {
            Some(key) => (self.0.heads[shelf], self.0.items[shelf].0) = (head(&key), key),
            None => drop(self.0.remove(shelf)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use std::collections::BTreeMap;

    /// Many have equal heads, for being long or for ending in zeroes.
    fn key() -> impl Strategy<Value = Key> {
        (prop_oneof![Just(0), Just(14)], vec(0..3u8, 0..5))
            .prop_map(|(shared, rest)| Key::from(&[vec![1; shared], rest].concat()[..]))
    }

    proptest! {
        #[test]
        fn agrees_with_a_b_tree(steps in vec((key(), key()), 0..300)) {
            let (mut shelves, mut tree) = (Shelves::default(), BTreeMap::new());
            for (number, (key, other)) in steps.into_iter().enumerate() {
                if let Some(value) = tree.remove(&key) {
                    prop_assert_eq!(shelves.remove(&key), value);
                } else {
                    tree.insert(key.clone(), number);
                    shelves.insert(key, number);
                }
                let (lower, upper) = shelves.around(&other);
                prop_assert!(lower.map(|it| (&it.0, &it.1)).eq(tree.range::<Key, _>(..=&other).rev()));
                prop_assert!(upper.map(|it| (&it.0, &it.1)).eq(tree.range(other.successor()..)));
                let last = tree.range_mut::<Key, _>(..=&other).next_back().map(|it| it.1);
                prop_assert_eq!(shelves.up_to_mut(&other), last);
            }
        }
    }
}
