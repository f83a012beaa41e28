//! How a key is made from the values that a transaction has seen.

use protocol::{Key, Spread, TableId};
use smallvec::SmallVec;
use std::ops::Range;

/// Beyond this many, the older half of a transaction's values is forgotten.
const MOST_VALUES: usize = 128;

/// Parameters and columns, each encoded as it would be in a key.
#[derive(Clone, Default)]
pub struct Values {
    bytes: SmallVec<[u8; 96]>,
    places: SmallVec<[Range<u32>; 12]>,
}

impl Values {
    /// An empty encoding holds the place of a value from which no key is made, such as a NULL.
    pub fn push(&mut self, encoded: &[u8]) {
        let start = self.bytes.len() as u32;
        self.bytes.extend_from_slice(encoded);
        self.places.push(start..self.bytes.len() as u32);
    }

    pub(super) fn forget_old(&mut self) {
        if self.places.len() > MOST_VALUES {
            let mut kept = Values::default();
            (0..MOST_VALUES / 2).rev().for_each(|age| kept.push(self.get(age).unwrap_or_default()));
            *self = kept;
        }
    }

    /// The latest has age 0.
    fn get(&self, age: usize) -> Option<&[u8]> {
        let place = self.places.iter().nth_back(age).filter(|place| !place.is_empty())?;
        Some(&self.bytes[place.start as usize..place.end as usize])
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
        let mut ages_known = 0..values.places.len().min(u8::MAX.into()) as u8;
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
                let first_bytes = values.get((*ages.first()?).into())?.len();
                for &age in ages {
                    key.extend(values.get(age.into())?);
                }
                key.extend(suffix);
                Some(key.in_bucket(spread.bucket(key.columns(), first_bytes)))
            }
        }
    }
}
