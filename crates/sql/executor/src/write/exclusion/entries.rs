//! What the entries of an exclusion constraint's index hold, and which of them clash.

use std::borrow::Cow;

use context::pace;
use planner::plan::IndexLayout;
use protocol::{Key, KeyRange, Spread};
use transaction::Clashes;
use types::{Fixed, Result, Value};

/// An entry of the index.
pub(super) struct Claim {
    pub key: Key,
    /// The start of `key`, as far as the values must be equal for a clash.
    pub group: Key,
    pub values: Vec<Value>,
}

pub(super) struct Entries<'a> {
    pub index: Cow<'a, IndexLayout>,
    /// How many of its first keys make a group.
    pub equalities: usize,
}

impl Entries<'_> {
    pub fn into_owned(self) -> Entries<'static> {
        Entries { index: Cow::Owned(self.index.into_owned()), equalities: self.equalities }
    }

    pub fn read(&self, key: Key) -> Result<Claim> {
        pace(1);
        let Entries { index, equalities } = self;
        let (mut rest, mut values, mut shared) = (key.columns(), Vec::new(), 0);
        for place in 0..index.keys.len() {
            values.push(index.decode(place, &mut rest)?);
            if place < *equalities {
                shared = key.columns().len() - rest.len();
            }
        }
        let group = Key::new(
            index.spread.common_home().unwrap_or(key.bucket()),
            index.storage,
            &key.columns()[..shared],
        );
        Ok(Claim { key, group, values })
    }

    /// Those in which the entries of its group are.
    pub fn buckets_of(&self, claim: &Claim) -> Vec<u8> {
        let home = self.index.spread.common_home();
        home.map_or(vec![claim.key.bucket()], |home| Spread::stripes(home).collect())
    }

    /// For two of one group. The operators are immutable, and so need no session.
    pub fn clash(&self, one: &Claim, other: &Claim) -> Result<bool> {
        let pairs = one.values.iter().zip(&other.values).skip(self.equalities);
        for (test, (one, other)) in self.index.clashes.iter().zip(pairs) {
            pace(1);
            if test.compute_with(&[], &[one.clone(), other.clone()], &Fixed::default())? != Value::Bool(true)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Clashes for Entries<'static> {
    fn group_of(&self, entry: &Key) -> Vec<KeyRange> {
        let Ok(claim) = self.read(entry.clone()) else { return Vec::new() };
        let part_in = |bucket| KeyRange::with_prefix(claim.group.in_bucket(bucket));
        self.buckets_of(&claim).into_iter().map(part_in).collect()
    }

    fn may_clash(&self, one: &Key, other: &Key) -> bool {
        let clash = || self.clash(&self.read(one.clone())?, &self.read(other.clone())?);
        clash().unwrap_or(true)
    }
}
