//! What an index entry holds: the key of its row, and then a cell for each of the index's included columns.

use bytes::Bytes;
use catalog::corrupt;
use protocol::Key;
use protocol::row::Cell;
use smallvec::SmallVec;
use types::{Result, Type, Value};

use super::Layout;

/// Where an entry has one of its row's columns.
#[derive(Clone)]
enum Source<'a> {
    Key(Value),
    Included(Cell<'a>),
}

impl Layout {
    /// An entry that includes no column.
    pub fn encode_pointer(row_key: &Key) -> Bytes {
        protocol::row::from_cells([Cell::Bytes(row_key)])
    }

    /// What the entry of `row` in `index` holds, in place of what `out` had.
    #[inline]
    pub fn write_entry<'a>(
        &self,
        index: usize,
        row_key: &Key,
        row: &[Value],
        out: &'a mut Vec<u8>,
    ) -> &'a [u8] {
        out.clear();
        Cell::Bytes(row_key).write(out);
        let mut cell = Vec::new();
        for &place in self.table.indexes[index].stored_columns() {
            row[place].to_cell(&mut cell).write(out);
        }
        out
    }

    /// Whether the two rows differ in a column that the entries of `index` include.
    #[inline]
    pub fn changes_included(&self, index: usize, old: &[Value], new: &[Value]) -> bool {
        self.table.indexes[index]
            .stored_columns()
            .iter()
            .any(|&place| old[place].to_cell(&mut Vec::new()) != new[place].to_cell(&mut Vec::new()))
    }

    /// The same entry, for a copy of its row that has `row_key`.
    pub fn redirect_entry(mut entry: &[u8], row_key: &Key) -> Result<Bytes> {
        Cell::take(&mut entry).map_err(|_| unreadable())?;
        Ok([&Layout::encode_pointer(row_key)[..], entry].concat().into())
    }

    /// The key of the row that an entry leads to.
    pub fn decode_entry(mut entry: &[u8]) -> Result<Key> {
        match Cell::take(&mut entry) {
            Ok(Cell::Bytes(key)) => Ok(Key::from(key)),
            _ => Err(unreadable()),
        }
    }

    /// Whether a column can be had from the entries of `index`. A key keeps only enough of some types to order
    /// them, so 1.0 and 1.00 look alike there.
    pub fn covers(&self, index: usize, place: usize) -> bool {
        let is_exact = matches!(
            self.table.columns[place].ty,
            Type::INT2
                | Type::INT4
                | Type::INT8
                | Type::BOOL
                | Type::TEXT
                | Type::VARCHAR
                | Type::UUID
                | Type::DATE
                | Type::TIMESTAMP
                | Type::TIMESTAMPTZ
        );
        self.table.indexes[index].stored_columns().contains(&place)
            || is_exact
                && [0, index]
                    .iter()
                    .flat_map(|&index| &self.indexes[index].keys)
                    .any(|key| key.as_slot() == Some(place) && key.ty == self.table.columns[place].ty)
    }

    /// The row that an entry leads to, right only in the columns that the index [covers](Self::covers).
    pub fn row_from_entry(
        &self,
        index: usize,
        key: &Key,
        mut entry: &[u8],
        scratch: &mut Vec<u8>,
    ) -> Result<Bytes> {
        let Ok(Cell::Bytes(row_key)) = Cell::take(&mut entry) else { return Err(unreadable()) };
        let row_key = row_key.get(Key::PREFIX_LENGTH..).ok_or_else(unreadable)?;
        let mut row = SmallVec::<[Source; 8]>::new();
        let mut set = |place: usize, source| {
            row.resize(row.len().max(place + 1), Source::Included(Cell::Null));
            row[place] = source;
        };
        for (index, mut columns) in [(index, key.columns()), (0, row_key)] {
            for (place, part) in self.indexes[index].keys.iter().enumerate() {
                let value = self.indexes[index].decode(place, &mut columns)?;
                if let Some(place) = part.as_slot().filter(|&place| self.table.columns[place].ty == part.ty) {
                    set(place, Source::Key(value));
                }
            }
        }
        for &place in self.table.indexes[index].stored_columns() {
            set(place, Source::Included(Cell::take(&mut entry).map_err(|_| unreadable())?));
        }
        scratch.clear();
        let mut cell = Vec::new();
        for source in &row {
            match source {
                Source::Key(value) => value.to_cell(&mut cell).write(scratch),
                Source::Included(cell) => cell.write(scratch),
            }
        }
        Ok(Bytes::copy_from_slice(scratch))
    }
}

fn unreadable() -> types::Error {
    corrupt("an index entry cannot be read")
}
