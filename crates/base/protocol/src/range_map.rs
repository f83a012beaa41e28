//! Invariant: the pieces of a [`RangeMap`] cover the whole key space, without overlap.

use crate::{BUCKETS, Key, KeyRange};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<(KeyRange, T)>", into = "Vec<(KeyRange, T)>")]
#[serde(bound(serialize = "T: Clone + Serialize"))]
pub struct RangeMap<T>(Vec<(KeyRange, T)>);

impl<T> RangeMap<T> {
    /// Divides the buckets as evenly as they go among the values.
    pub fn even(values: Vec<T>) -> RangeMap<T> {
        let count = values.len();
        assert!((1..=BUCKETS).contains(&count), "cannot divide {BUCKETS} buckets into {count} ranges");
        let boundary = |index: usize| match index {
            0 => Key::start(),
            _ if index == count => Key::end(),
            _ => Key::from(&[(index * BUCKETS / count) as u8][..]),
        };
        let ranges = (0..count).map(|index| KeyRange { start: boundary(index), end: boundary(index + 1) });
        RangeMap(ranges.zip(values).collect())
    }

    /// Each piece goes from its key to the next. They must rise from [`Key::start`].
    pub fn from_starts(pieces: Vec<(Key, T)>) -> RangeMap<T> {
        let ends: Vec<Key> = pieces.iter().skip(1).map(|(key, _)| key.clone()).chain([Key::end()]).collect();
        let pieces =
            pieces.into_iter().zip(ends).map(|((start, value), end)| (KeyRange { start, end }, value));
        RangeMap::try_from(pieces.collect::<Vec<_>>()).expect("the keys rise")
    }

    /// Maps every key as `value_at` does, which may change only at `bounds`. Equal neighbours become one piece.
    pub fn between(mut bounds: BTreeSet<Key>, value_at: impl Fn(&Key) -> T) -> RangeMap<T>
    where
        T: PartialEq,
    {
        bounds.insert(Key::start());
        let mut pieces = Vec::<(KeyRange, T)>::new();
        for start in bounds.into_iter().take_while(|bound| *bound < Key::end()) {
            let value = value_at(&start);
            if pieces.last().is_none_or(|(_, last)| *last != value) {
                pieces.last_mut().into_iter().for_each(|(last, _)| last.end = start.clone());
                pieces.push((KeyRange { start, end: Key::end() }, value));
            }
        }
        RangeMap(pieces)
    }

    /// The pieces, in key order.
    pub fn pieces(&self) -> &[(KeyRange, T)] {
        &self.0
    }

    pub fn values(&self) -> impl Iterator<Item = &T> + Clone {
        self.0.iter().map(|(_, value)| value)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.0.iter_mut().map(|(_, value)| value)
    }

    /// Which of [`Self::pieces`] holds `key`.
    pub fn index_of(&self, key: &[u8]) -> usize {
        self.0.partition_point(|(range, _)| &range.start[..] <= key) - 1
    }

    pub fn get(&self, key: &[u8]) -> &(KeyRange, T) {
        &self.0[self.index_of(key)]
    }

    /// The parts of `range`, each with the value that covers it.
    pub fn divide<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = (KeyRange, &'a T)> {
        let from_first = self.0[self.index_of(&range.start)..].iter();
        from_first.map_while(|(piece, value)| Some((piece.intersection(range)?, value)))
    }
}

impl<T: Default> Default for RangeMap<T> {
    fn default() -> RangeMap<T> {
        RangeMap::even(vec![T::default()])
    }
}

impl<T> TryFrom<Vec<(KeyRange, T)>> for RangeMap<T> {
    type Error = &'static str;

    fn try_from(pieces: Vec<(KeyRange, T)>) -> Result<RangeMap<T>, Self::Error> {
        let mut next = &Key::start();
        for (range, _) in &pieces {
            if range.start != *next || range.is_empty() {
                return Err("the ranges leave a gap or overlap");
            }
            next = &range.end;
        }
        if *next == Key::end() { Ok(RangeMap(pieces)) } else { Err("the ranges do not reach the last key") }
    }
}

impl<T> From<RangeMap<T>> for Vec<(KeyRange, T)> {
    fn from(map: RangeMap<T>) -> Self {
        map.0
    }
}
