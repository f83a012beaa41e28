//! Invariant: the ranges of a [`KeySet`] are in order, and neither empty, overlapping nor adjacent.

use crate::{Key, KeyRange};
use serde::{Deserialize, Serialize};

/// Any set of keys, as ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySet(Vec<KeyRange>);

impl KeySet {
    pub fn ranges(&self) -> &[KeyRange] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The longest run of keys in the set that includes `key`.
    pub fn around(&self, key: &[u8]) -> Option<&KeyRange> {
        self.0.get(self.0.partition_point(|range| &range.end[..] <= key)).filter(|range| range.contains(key))
    }

    /// The longest run of keys in the set that includes those just before `end`.
    pub fn leading_to(&self, end: &Key) -> Option<&KeyRange> {
        self.0.get(self.0.partition_point(|range| range.end < *end)).filter(|range| range.start < *end)
    }

    pub fn covers(&self, keys: &KeyRange) -> bool {
        self.around(&keys.start).is_some_and(|run| run.covers(keys))
    }

    /// The first run of `keys` that is not in the set.
    pub fn first_gap(&self, keys: &KeyRange) -> Option<KeyRange> {
        KeySet::from_iter([keys.clone()]).without(self).0.into_iter().next()
    }

    pub fn with(&self, keys: KeyRange) -> KeySet {
        self.0.iter().cloned().chain([keys]).collect()
    }

    pub fn union(&self, other: &KeySet) -> KeySet {
        self.0.iter().chain(&other.0).cloned().collect()
    }

    pub fn overlaps(&self, keys: &KeyRange) -> bool {
        self.0.iter().any(|run| run.start < keys.end && keys.start < run.end)
    }

    /// The part of the set that is within `keys`, if there are any.
    pub fn within(&self, keys: Option<KeyRange>) -> KeySet {
        keys.iter().flat_map(|keys| self.0.iter().filter_map(|run| run.intersection(keys))).collect()
    }

    pub fn intersection(&self, other: &KeySet) -> KeySet {
        let mut common = Vec::new();
        for mine in &self.0 {
            let first = other.0.partition_point(|theirs| theirs.end <= mine.start);
            common.extend(other.0[first..].iter().map_while(|theirs| mine.intersection(theirs)));
        }
        common.into_iter().collect()
    }

    pub fn without(&self, other: &KeySet) -> KeySet {
        let starts = [Key::start()].into_iter().chain(other.0.iter().map(|range| range.end.clone()));
        let ends = other.0.iter().map(|range| range.start.clone()).chain([Key::end()]);
        self.intersection(&starts.zip(ends).map(|(start, end)| KeyRange { start, end }).collect())
    }
}

impl FromIterator<KeyRange> for KeySet {
    fn from_iter<I: IntoIterator<Item = KeyRange>>(ranges: I) -> KeySet {
        KeySet(KeyRange::coalesce(ranges.into_iter().collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn set(bounds: &[(u8, u8)]) -> KeySet {
        let key = |byte| Key::from(&[byte][..]);
        bounds.iter().map(|&(start, end)| KeyRange { start: key(start), end: key(end) }).collect()
    }

    proptest! {
        #[test]
        fn behaves_as_a_set(left: Vec<(u8, u8)>, right: Vec<(u8, u8)>, key in 0..255u8) {
            let (left, right) = (&left[..left.len().min(4)], &right[..right.len().min(4)]);
            let has = |bounds: &[(u8, u8)]| bounds.iter().any(|&(start, end)| (start..end).contains(&key));
            prop_assert_eq!(set(left).around(&[key]).is_some(), has(left));
            prop_assert_eq!(set(left).leading_to(&Key::from(&[key + 1][..])).is_some(), has(left));
            prop_assert_eq!(set(left).without(&set(right)).around(&[key]).is_some(), has(left) && !has(right));
        }
    }
}
