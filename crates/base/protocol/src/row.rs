//! Stored rows, as far as storage and checkers understand them.
//!
//! A row is a list of cells, and a column keeps its place in that list for life. Cells describe
//! themselves just enough that a delta can be added and a filter applied without the schema.

use crate::codec::{Malformed, put_bytes, put_varint, take_bytes, take_varint};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Cell<'a> {
    Null,
    /// `mantissa` × 10<sup>−`scale`</sup>.
    Number {
        mantissa: i128,
        scale: u8,
    },
    Bytes(&'a [u8]),
}

const NULL: u8 = 0;
const INTEGER: u8 = 1;
const DECIMAL: u8 = 2;
const BYTES: u8 = 3;

impl<'a> Cell<'a> {
    pub fn integer(value: i64) -> Cell<'a> {
        Cell::Number { mantissa: value.into(), scale: 0 }
    }

    /// Appends this cell to a row.
    pub fn write(self, row: &mut Vec<u8>) {
        match self {
            Cell::Null => row.push(NULL),
            Cell::Number { mantissa, scale } => {
                let zigzag = ((mantissa << 1) ^ (mantissa >> 127)) as u128;
                let (low, high) = (zigzag as u64, (zigzag >> 64) as u64);
                if scale == 0 && high == 0 {
                    row.push(INTEGER);
                } else {
                    row.extend([DECIMAL, scale]);
                    put_varint(row, high);
                }
                put_varint(row, low);
            }
            Cell::Bytes(bytes) => {
                row.push(BYTES);
                put_bytes(row, bytes);
            }
        }
    }

    /// Takes the first cell off a row.
    #[inline(always)]
    pub fn take(row: &mut &'a [u8]) -> Result<Cell<'a>, Malformed> {
        let (scale, high) = match *row.split_off_first().ok_or(Malformed)? {
            NULL => return Ok(Cell::Null),
            BYTES => return take_bytes(row).map(Cell::Bytes),
            INTEGER => {
                let zigzag = take_varint(row)?;
                return Ok(Cell::Number {
                    mantissa: ((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64)).into(),
                    scale: 0,
                });
            }
            DECIMAL => (*row.split_off_first().ok_or(Malformed)?, take_varint(row)?),
            _ => return Err(Malformed),
        };
        let zigzag = u128::from(high) << 64 | u128::from(take_varint(row)?);
        Ok(Cell::Number { mantissa: (zigzag >> 1) as i128 ^ -((zigzag & 1) as i128), scale })
    }
}

/// The cells of a row. A row written before a column was added ends early.
pub fn cells(mut row: &[u8]) -> impl Iterator<Item = Result<Cell<'_>, Malformed>> {
    std::iter::from_fn(move || (!row.is_empty()).then(|| Cell::take(&mut row).inspect_err(|_| row = &[])))
}

pub fn from_cells<'a>(cells: impl IntoIterator<Item = Cell<'a>>) -> Bytes {
    let mut row = Vec::new();
    cells.into_iter().for_each(|cell| cell.write(&mut row));
    row.into()
}

/// A set of columns, by their place in the row. All from the 64th on count as one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Columns(u64);

impl Columns {
    /// Only whether the row exists.
    pub const NONE: Columns = Columns(0);
    pub const ALL: Columns = Columns(u64::MAX);

    pub fn only(column: u16) -> Columns {
        Columns(1 << column.min(63))
    }

    pub fn union(self, other: Columns) -> Columns {
        Columns(self.0 | other.0)
    }

    pub fn includes(self, other: Columns) -> bool {
        self.union(other) == self
    }

    /// How many leading cells of a row it takes to include them all.
    pub fn width(self) -> usize {
        if self.0.leading_zeros() == 0 { usize::MAX } else { (u64::BITS - self.0.leading_zeros()) as usize }
    }

    pub fn overlaps(self, other: Columns) -> bool {
        self.0 & other.0 != 0
    }
}

impl FromIterator<u16> for Columns {
    fn from_iter<I: IntoIterator<Item = u16>>(columns: I) -> Columns {
        columns.into_iter().map(Columns::only).fold(Columns::NONE, Columns::union)
    }
}

/// Marks the column of an amount as that of a *stamp*: an integer that replaces the cell, where any other is added to it.
/// A checker cannot follow a counter past a stamp, so stamps are only for columns that are never counters.
pub const STAMP: u16 = 1 << 15;

/// Amounts to add to the mantissas of some of a row's numbers, and perhaps [stamps](STAMP) for others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delta<'a>(pub(crate) &'a [u8]);

impl<'a> Delta<'a> {
    pub fn encode(amounts: impl IntoIterator<Item = (u16, i128)>, buffer: &'a mut Vec<u8>) -> Delta<'a> {
        buffer.clear();
        for (column, amount) in amounts {
            put_varint(buffer, column.into());
            Cell::Number { mantissa: amount, scale: 0 }.write(buffer);
        }
        Delta(buffer)
    }

    /// Each column that changes, with what is added to it. A stamp adds nothing.
    pub fn amounts(self) -> impl Iterator<Item = (u16, i128)> + Clone + 'a {
        self.parts()
            .map(|(column, amount)| if column < STAMP { (column, amount) } else { (column - STAMP, 0) })
    }

    fn parts(self) -> impl Iterator<Item = (u16, i128)> + Clone + 'a {
        let mut rest = self.0;
        std::iter::from_fn(move || match (take_varint(&mut rest).ok()?, Cell::take(&mut rest).ok()?) {
            (column, Cell::Number { mantissa, .. }) => Some((column.try_into().ok()?, mantissa)),
            _ => None,
        })
    }

    pub fn apply(self, row: &[u8]) -> Result<Vec<u8>, Malformed> {
        add(row, self.parts())
    }
}

/// `row` with each amount added to its column, which must hold a number, and with each [stamp](STAMP) in its place.
pub fn add(row: &[u8], amounts: impl Iterator<Item = (u16, i128)> + Clone) -> Result<Vec<u8>, Malformed> {
    let mut sum = Vec::with_capacity(row.len() + 2);
    let mut unapplied = amounts.clone().count();
    for (place, cell) in cells(row).enumerate() {
        let mut cell = cell?;
        for (column, amount) in amounts.clone().filter(|(column, _)| usize::from(column & !STAMP) == place) {
            match &mut cell {
                _ if column >= STAMP => cell = Cell::Number { mantissa: amount, scale: 0 },
                Cell::Number { mantissa, .. } => *mantissa = mantissa.checked_add(amount).ok_or(Malformed)?,
                _ => return Err(Malformed),
            }
            unapplied -= 1;
        }
        cell.write(&mut sum);
    }
    if unapplied == 0 { Ok(sum) } else { Err(Malformed) }
}

/// A test that lets storage leave rows out of a scan. It may pass a row that it cannot judge, so
/// the reader still applies its whole condition.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Filter {
    pub column: u16,
    pub test: Test,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Test {
    IsNull,
    IsNotNull,
    /// A number of this scale, with a mantissa from `low` to `high` inclusive.
    Between {
        low: i128,
        high: i128,
        scale: u8,
    },
    Equals(Bytes),
}

impl Filter {
    /// False only if one of the filters is sure to reject the row.
    pub fn all_may_pass(filters: &[Filter], row: &[u8]) -> bool {
        filters.iter().all(|filter| filter.may_pass(row))
    }

    /// The columns that any of the filters looks at.
    pub fn columns(filters: &[Filter]) -> Columns {
        filters.iter().map(|filter| filter.column).collect()
    }

    pub fn may_pass(&self, row: &[u8]) -> bool {
        let Some(Ok(cell)) = cells(row).nth(self.column.into()) else { return true };
        match (&self.test, cell) {
            (Test::IsNull, cell) => cell == Cell::Null,
            (_, Cell::Null) => false,
            (Test::Between { low, high, scale }, Cell::Number { mantissa, scale: stored }) => {
                *scale != stored || (*low..=*high).contains(&mantissa)
            }
            (Test::Equals(wanted), Cell::Bytes(bytes)) => wanted == bytes,
            _ => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn cells_survive_a_round_trip(mantissa: i128, small: i64, scale: u8, bytes: Vec<u8>) {
            let written = [Cell::Number { mantissa, scale }, Cell::Null, Cell::integer(small), Cell::Bytes(&bytes)];
            let row = from_cells(written);
            prop_assert_eq!(cells(&row).collect::<Result<Vec<_>, _>>(), Ok(written.to_vec()));
        }
    }

    #[test]
    fn a_stamp_replaces_its_cell_and_counts_as_a_change_of_it() {
        let buffer = &mut Vec::new();
        let delta = Delta::encode([(0, -1), (STAMP | 1, 77)], buffer);
        let row = delta.apply(&from_cells([Cell::integer(5), Cell::Null])).unwrap();
        assert_eq!(row, from_cells([Cell::integer(4), Cell::integer(77)]));
        assert_eq!(Vec::from_iter(delta.amounts()), [(0, -1), (1, 0)]);
    }

    #[test]
    fn a_delta_adds_to_numbers_and_to_nothing_else() {
        let row = from_cells([Cell::Bytes(b"stadium"), Cell::integer(1)]);
        let buffer = &mut Vec::new();
        let sum = Delta::encode([(1, -3)], buffer).apply(&row).unwrap();
        assert_eq!(sum, from_cells([Cell::Bytes(b"stadium"), Cell::integer(-2)]));
        assert_eq!(Delta::encode([(0, 1)], buffer).apply(&row), Err(Malformed));
        assert_eq!(Delta::encode([(2, 1)], buffer).apply(&row), Err(Malformed));
    }
}
