//! How the buckets are divided among the machines that work on one backup.

use protocol::BUCKETS;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;

/// Part `index` of `count`, counted from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    index: usize,
    count: usize,
}

/// Buckets are stored and worked on in the order of their bits reversed: 0, 128, 64, 192 and so on. Any run of
/// positions in that order is spread evenly over the key space, and so over all checkers, routers and storage.
pub(crate) fn bucket_at(position: usize) -> u8 {
    u8::try_from(position).expect("there are as many positions as buckets").reverse_bits()
}

pub(crate) fn position_of(bucket: u8) -> usize {
    bucket.reverse_bits().into()
}

impl Share {
    pub const ALL: Share = Share { index: 0, count: 1 };

    pub(crate) fn all_of(count: usize) -> impl Iterator<Item = Share> {
        (0..count).map(move |index| Share { index, count })
    }

    /// The first part chooses the snapshot.
    pub fn is_first(self) -> bool {
        self.index == 0
    }

    pub(crate) fn positions(self) -> Range<usize> {
        BUCKETS * self.index / self.count..BUCKETS * (self.index + 1) / self.count
    }
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Share, Self::Err> {
        let numbers =
            text.split_once('/').and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()));
        let share = numbers.map(|(index, count)| Share { index, count });
        share
            .filter(|share| share.index < share.count && share.count <= BUCKETS)
            .ok_or("expected I/N, with I from 0 to N-1 and N up to 256")
    }
}

impl fmt::Display for Share {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}
