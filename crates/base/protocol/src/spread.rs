//! How the entries of an index are dealt out to buckets.
//!
//! By the hash of their first column, as a rule. That suits a column with many values that are looked up one at a time.
//! But a status would send most writes to a few buckets, and a range of times would have to ask all 256. So such an index
//! is *striped*: an entry goes to one of eight buckets, by the hash of all its columns.

use crate::Key;
use serde::{Deserialize, Serialize};

/// The bits of a bucket that tell the stripes apart. They are the highest, so that the stripes lie in different ranges.
const STRIPE_BITS: u8 = 0b1110_0000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Spread {
    /// Each value of the first column has one bucket.
    #[default]
    ByFirstColumn,
    /// Each value of the first column has eight.
    Striped,
    /// The whole index has eight, of which this is one.
    StripedFrom(u8),
}

impl Spread {
    /// The bucket of a key with these encoded `columns`, of which the first takes `first_bytes`.
    #[inline]
    pub fn bucket(self, columns: &[u8], first_bytes: usize) -> u8 {
        let home = self.home(&columns[..first_bytes]);
        if self == Spread::ByFirstColumn { home } else { home ^ Key::bucket_for(columns) & STRIPE_BITS }
    }

    /// One of the buckets of the keys that begin with this column.
    #[inline]
    pub fn home(self, first_column: &[u8]) -> u8 {
        self.common_home().unwrap_or_else(|| Key::bucket_for(first_column))
    }

    /// The same, if it is one for all keys.
    #[inline]
    pub fn common_home(self) -> Option<u8> {
        if let Spread::StripedFrom(home) = self { Some(home) } else { None }
    }

    /// All the buckets of a striped index that go with this `home`.
    pub fn stripes(home: u8) -> impl Iterator<Item = u8> {
        (0..=STRIPE_BITS)
            .step_by(1 << STRIPE_BITS.trailing_zeros())
            .map(move |stripe| home & !STRIPE_BITS | stripe)
    }
}
