//! How a key is made from the values that a transaction has seen.

use protocol::{Key, Spread, TableId};
use smallvec::SmallVec;

/// Beyond this many, the older half of a transaction's values is forgotten.
const MOST_VALUES: usize = 128;

/// Parameters and columns, each encoded as it would be in a key.
#[derive(Clone, Default)]
pub struct Values {
    bytes: Vec<u8>,
    /// Where each begins.
    starts: SmallVec<[u16; 16]>,
}

impl Values {
    /// An empty encoding holds the place of a value from which no key is made, such as a NULL.
    pub fn push(&mut self, encoded: &[u8]) {
        self.push_with(|bytes| bytes.extend_from_slice(encoded));
    }

    /// The same for an encoding that `encode` appends. It must be short.
    #[inline]
    pub fn push_with(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        if self.bytes.capacity() == 0 {
            self.bytes = Vec::with_capacity(128);
        }
        self.starts.push(self.bytes.len().try_into().expect("values are few and short"));
        encode(&mut self.bytes);
    }

    pub(super) fn count(&self) -> usize {
        self.starts.len()
    }

    /// Keeps the oldest `count`.
    pub(super) fn truncate(&mut self, count: usize) {
        self.starts.get(count).inspect(|&&start| self.bytes.truncate(start.into()));
        self.starts.truncate(count);
    }

    #[inline]
    pub(super) fn forget_old(&mut self) {
        if self.count() > MOST_VALUES {
            let mut kept = Values::default();
            (0..MOST_VALUES / 2).rev().for_each(|age| kept.push(self.get(age).unwrap_or_default()));
            *self = kept;
        }
    }

    /// The latest has age 0.
    #[inline]
    fn get(&self, age: usize) -> Option<&[u8]> {
        let starts = &self.starts[self.count().checked_sub(age + 1)?..];
        let end = starts.get(1).map_or(self.bytes.len(), |&next| next.into());
        self.bytes.get(usize::from(starts[0])..end).filter(|value| !value.is_empty())
    }
}

#[derive(Clone)]
pub enum Recipe {
    Always(Key),
    /// The key's columns are the values of these ages, and then some bytes that are always the same.
    FromValues {
        table: TableId,
        spread: Spread,
        ages: SmallVec<[u8; 8]>,
        suffix: SmallVec<[u8; 8]>,
    },
}

impl Recipe {
    /// The recipe that gives `key` from these values. It may be a coincidence, which only more lessons can tell.
    pub fn for_key(key: &Key, values: &Values) -> Recipe {
        Recipe::from_values(key, values).unwrap_or_else(|| Recipe::Always(key.clone()))
    }

    fn from_values(key: &Key, values: &Values) -> Option<Recipe> {
        let (mut rest, mut ages) = (key.columns(), SmallVec::<[u8; 8]>::new());
        let mut ages_known = 0..values.count().min(u8::MAX.into()) as u8;
        while let Some((age, after)) =
            ages_known.find_map(|age| Some((age, rest.strip_prefix(values.get(age.into())?)?)))
        {
            ages.push(age);
            (rest, ages_known.start) = (after, 0);
        }
        let (table, first_bytes) = (key.table()?, values.get((*ages.first()?).into())?.len());
        let home = Spread::StripedFrom(key.bucket()).bucket(key.columns(), 0);
        let fits = |spread: &Spread| spread.bucket(key.columns(), first_bytes) == key.bucket();
        let spread = [Spread::ByFirstColumn, Spread::Striped].into_iter().find(fits);
        // Any key fits the last spread, and a constant one may begin like a value by chance. An entry that is striped
        // so has a time and a primary key.
        let spread = spread.or((ages.len() > 1 && first_bytes > 2).then_some(Spread::StripedFrom(home)))?;
        Some(Recipe::FromValues { table, spread, ages, suffix: SmallVec::from_slice(rest) })
    }

    /// Whether it gives the same key for different values.
    pub fn is_constant(&self) -> bool {
        matches!(self, Recipe::Always(_))
    }

    /// `None` if one of its values is missing.
    pub fn key(&self, values: &Values) -> Option<Key> {
        match self {
            Recipe::Always(key) => Some(key.clone()),
            Recipe::FromValues { table, spread, ages, suffix } => {
                let mut key = Key::new(0, *table, &[]);
                let mut first_bytes = None;
                for &age in ages.as_slice() {
                    let value = values.get(age.into())?;
                    first_bytes.get_or_insert(value.len());
                    key.extend(value);
                }
                if !suffix.is_empty() {
                    key.extend(suffix);
                }
                key.set_bucket(spread.bucket(key.columns(), first_bytes?));
                Some(key)
            }
        }
    }
}
