//! Keeps the row log as storage sent it, so that the thread which reads it does little for each row.

use crate::format::Change;
use bytes::Bytes;
use protocol::{Changes, Epoch, Operation, TableId};
use std::cell::RefCell;
use transaction::runs::{self, Record};
use transaction::{Arrival, Gather, GatherParts, RowChange, resolve};

/// An epoch may be of any size, and a segment too large for one thread. So changes are stored in pieces of this size.
const PIECE_BYTES: usize = 8 << 20;

/// Parts of epochs, in the order of those.
#[derive(Default)]
pub struct Parts {
    parts: Vec<(Epoch, Changes)>,
    bytes: usize,
}

impl Parts {
    pub fn is_full(&self) -> bool {
        self.bytes >= PIECE_BYTES
    }

    pub fn first_epoch(&self) -> Option<Epoch> {
        self.parts.first().map(|(epoch, _)| *epoch)
    }

    pub fn append(&mut self, later: Parts) {
        self.parts.extend(later.parts);
        self.bytes += later.bytes;
    }

    /// By epoch, then by key, and then in commit order.
    pub fn into_changes(self) -> Vec<Change> {
        // A short row takes several times its size here, so none of that is spent on room to grow.
        let count = self.parts.iter().map(|(_, part)| part.iter().count()).sum();
        let mut rows = NewRows { changes: Vec::with_capacity(count), ..NewRows::default() };
        for (epoch, part) in self.parts {
            rows.epoch = epoch;
            resolve(&part, &mut rows);
        }
        rows.changes.sort_by(|left, right| (left.0, &left.1).cmp(&(right.0, &right.1)));
        rows.changes
    }
}

/// The first parts of large epochs, each lot being of one epoch.
pub type Overflow = RefCell<Vec<Parts>>;

/// Gathers one epoch, and hands on its beginning whenever that is enough for a piece.
pub struct EpochParts<'a> {
    epoch: Epoch,
    pub last_parts: Parts,
    pub all_bytes: usize,
    overflow: &'a Overflow,
}

impl<'a> EpochParts<'a> {
    pub fn new(epoch: Epoch, overflow: &'a Overflow) -> EpochParts<'a> {
        EpochParts { epoch, last_parts: Parts::default(), all_bytes: 0, overflow }
    }

    pub fn has_overflowed(&self) -> bool {
        self.all_bytes > self.last_parts.bytes
    }
}

impl GatherParts for EpochParts<'_> {
    fn add_part(&mut self, part: Changes) {
        let unpacked = part.iter().filter_map(|change| match change.operation {
            Operation::Note(block) => runs::load_of(change.key).map(|_| runs::unpacked_bytes(block)),
            _ => None,
        });
        let bytes = part.as_bytes().len() + unpacked.sum::<usize>();
        self.all_bytes += bytes;
        self.last_parts.bytes += bytes;
        self.last_parts.parts.push((self.epoch, part));
        if self.last_parts.is_full() {
            self.overflow.borrow_mut().push(std::mem::take(&mut self.last_parts));
        }
    }
}

/// A backup has no use for the rows that were deleted or replaced.
#[derive(Default)]
struct NewRows {
    epoch: Epoch,
    changes: Vec<Change>,
}

impl Gather for NewRows {
    type Row = Bytes;

    fn keep(&mut self, arrival: Arrival) -> Bytes {
        arrival.row
    }

    fn add(&mut self, RowChange { key, after, .. }: RowChange) {
        if let Some(block) = runs::load_of(&key).and(after.as_ref()) {
            let records = runs::unpack(block).expect("the row log has checksums");
            let row = |it: Record| (self.epoch, it.key.into(), Some(records.slice_ref(it.value)));
            self.changes.extend(Record::all_in(&records).map(row));
        } else if !key.table().is_some_and(TableId::has_only_notes) {
            self.changes.push((self.epoch, key, after));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{AttemptId, Key, NodeId};

    #[test]
    fn a_block_is_stored_as_its_rows_and_counts_as_much() {
        let (key, row, mut records) =
            (Key::new(7, TableId::FIRST_FOR_USERS, b"a"), vec![1; PIECE_BYTES], Vec::new());
        Record { key: &key, value: &row, is_unique: true, place: Some(0) }.write(&mut records);
        let (name, block) = (runs::key_of(7, TableId::FIRST_FOR_USERS, 0), runs::pack(&records));
        let attempt = AttemptId { gateway: NodeId(1), number: 1 };
        let note = protocol::Change { key: &name, attempt, operation: Operation::Note(&block) };
        let overflow = Overflow::default();
        EpochParts::new(Epoch(5), &overflow).add_part(Changes::from_iter([note]));
        assert!(overflow.take().remove(0).into_changes() == [(Epoch(5), key, Some(row.into()))]);
    }
}
