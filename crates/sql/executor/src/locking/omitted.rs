//! The columns that a large `DELETE` does not keep of the rows that it has found.
//!
//! Invariant: what is omitted saves memory, and decides nothing. A [recheck](super::recheck) is given each row whole, as
//! it was found, which storage still has.

use context::failure::Outcome;
use planner::expression::Slot;
use planner::plan::{Action, Plan, Write};
use protocol::Epoch;
use transaction::Reading;
use types::{Error, Value, code};

use crate::Execution;
use crate::query::memory::Spool;

/// A `DELETE` keeps whole rows until they take one part in this many of what would make it a rewrite.
pub(super) const SHARE_OF_WHOLE_ROWS: usize = 16;
/// A recheck holds each row in three forms, so it takes one part in this many of that at a time.
const SHARE_OF_REREAD_ROWS: usize = 4;

/// From some row on, the found rows have NULL in place of the columns that nothing but a recheck looks at.
pub(super) struct Omitted<'a> {
    write: &'a Write,
    /// Those of a found row.
    slots: &'a [Slot],
    /// The columns' places among the slots.
    pub places: Vec<usize>,
    first_row: usize,
    /// The most that has been omitted of one row.
    widest_bytes: usize,
    /// So much of it may be in memory at once.
    room_bytes: usize,
}

impl Omitted<'_> {
    /// Sets aside the row that is in the frame, without those columns.
    pub fn push(&mut self, rows: &mut Spool<'_>) -> types::Result<()> {
        self.widest_bytes = self.widest_bytes.max(rows.push_without(&self.places)?);
        Ok(())
    }

    /// For a row that a recheck has made.
    pub fn omit_from(&self, row: &mut [Value]) {
        self.places.iter().for_each(|&place| row[place] = Value::Null);
    }

    /// How many rows may be whole at once.
    pub fn most_rows(&self) -> usize {
        (self.room_bytes / self.widest_bytes.max(1)).max(1)
    }
}

impl Execution<'_> {
    /// For the rows of `input` that come after those in `rows`. A plain `DELETE` needs only the columns from
    /// which its keys follow.
    #[cold]
    pub(super) fn columns_to_omit<'b>(
        &self,
        write: &'b Write,
        input: &'b Plan,
        rows: &Spool<'_>,
    ) -> Omitted<'b> {
        let (layout, program, slots) = (&write.layout, self.program, &input.live[..]);
        let is_plain = matches!(write.action, Action::Delete)
            && program.plan.inputs.first().is_some_and(|top| std::ptr::eq(top, input))
            && program.outputs.is_empty()
            && layout.table.triggers.is_empty()
            && layout.table.successor.is_none()
            && layout.family.is_none()
            && layout.lineage.is_empty();
        let is_needed = |column: usize| {
            let mut parts = layout.indexes.iter().flat_map(|index| index.keys.iter().chain(&index.predicate));
            layout.key.contains(&column)
                || parts.any(|part| part.reads(|place| place == column))
                || layout.table.foreign_keys.iter().any(|key| key.columns.contains(&column))
        };
        let is_needless =
            |slot: Slot| layout.slots(write.first).contains(&slot) && !is_needed(slot - write.first);
        let places = (0..slots.len()).filter(|place| is_plain && is_needless(slots[*place])).collect();
        Omitted {
            write,
            slots,
            places,
            first_row: rows.len(),
            widest_bytes: 0,
            room_bytes: rows.bytes() / SHARE_OF_REREAD_ROWS,
        }
    }

    /// For each of the `rows`, which come with their places and were read at `found_at`: all of it, unless it is whole.
    pub(super) async fn whole_rows(
        &self,
        omitted: &Omitted<'_>,
        rows: impl Iterator<Item = (usize, &[Value])>,
        found_at: Epoch,
    ) -> Outcome<Vec<Option<Vec<Value>>>> {
        let (Write { layout, first, .. }, mut scratch) = (omitted.write, Vec::new());
        let mut whole =
            Vec::from_iter(rows.map(|(place, row)| (place >= omitted.first_row).then(|| row.to_vec())));
        let key_of = |row: &Vec<Value>| {
            let value = |slot| omitted.slots.binary_search(&slot).map_or(Value::Null, |it| row[it].clone());
            layout.row_key(&Vec::from_iter(layout.slots(*first).map(value)), &mut scratch)
        };
        let keys = Vec::from_iter(whole.iter().flatten().map(key_of));
        let stored =
            self.transaction.get_as_of(self.past.as_ref(), &keys, &[], Reading::Earlier(found_at)).await?;
        for (row, stored) in whole.iter_mut().flatten().zip(stored) {
            let is_missing = || Error::new(code::INTERNAL_ERROR, "a row is not where it was found");
            let mut columns = layout.decode_all(&stored.ok_or_else(is_missing)?)?;
            for &place in &omitted.places {
                row[place] = std::mem::take(&mut columns[omitted.slots[place] - first]);
            }
        }
        Ok(whole)
    }
}
