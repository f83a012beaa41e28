//! A Bloom filter over one column of integers, by which storage leaves out rows that a join has no partner for.

use crate::row::Cell;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// With three bits set for each value, about one stranger in a hundred gets through.
const BITS_PER_VALUE: usize = 12;
const PROBES: u32 = 3;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BloomFilter {
    column: u16,
    bits: Bytes,
}

impl BloomFilter {
    /// One that passes every row whose `column` holds one of `values`.
    pub fn new(column: u16, values: &[i64]) -> BloomFilter {
        let mut bits = vec![0; (values.len() * BITS_PER_VALUE).div_ceil(8).max(1)];
        for place in values.iter().flat_map(|&value| places(value, bits.len())).collect::<Vec<_>>() {
            bits[place / 8] |= 1 << (place % 8);
        }
        BloomFilter { column, bits: bits.into() }
    }

    /// NULL equals nothing. A cell that is absent or no integer cannot be judged.
    #[inline]
    pub fn may_pass(&self, row: &[Cell]) -> bool {
        let is_set = |place: usize| self.bits.get(place / 8).is_none_or(|byte| byte >> (place % 8) & 1 == 1);
        match row.get(usize::from(self.column)) {
            Some(Cell::Null) => false,
            Some(&Cell::Number { mantissa, scale: 0 }) => {
                places(mantissa as i64, self.bits.len()).all(is_set)
            }
            _ => true,
        }
    }
}

/// The bits that stand for `value`. Gateways and storage must agree on this, so it uses no library's hash.
fn places(value: i64, bytes: usize) -> impl Iterator<Item = usize> {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    let mut hash = value as u64;
    (0..PROBES).map(move |_| {
        hash = (hash ^ hash >> 29).wrapping_add(1).wrapping_mul(GOLDEN_RATIO);
        (((hash >> 32) * 8 * bytes as u64) >> 32) as usize
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_passes_its_own_values_and_few_others() {
        let values: Vec<_> = (-500..500).map(|number| number * 7).collect();
        let filter = BloomFilter::new(0, &values);
        assert!(values.iter().all(|&value| filter.may_pass(&[Cell::integer(value)])));
        let strangers = (10_000..20_000).filter(|&value| filter.may_pass(&[Cell::integer(value)])).count();
        assert!(strangers < 200, "{strangers} of 10,000 strangers pass");
    }
}
