//! What a transaction appends to a journal.

use crate::locks::lost::Holding;
use crate::state::buffer::Write;
use crate::state::{MOST_WRITTEN_BYTES, State};
use bytes::Bytes;
use protocol::message::check::ReadWriteSet;
use protocol::row::Delta;
use protocol::{AttemptId, Change, Changes, ChangesBuilder, Key, NodeId, Operation, Time, Topology};
use std::collections::BTreeMap;

impl State {
    /// The pieces of the change list, if anybody wants it. They are in a bucket whose subscribers get some of the
    /// entry anyway.
    pub(super) fn change_list(
        &self,
        attempt: AttemptId,
        topology: &Topology,
        now: Time,
        piece_bytes: usize,
    ) -> Vec<(Key, Bytes)> {
        let (change_list, spare_bytes) =
            (&self.writes.change_list, MOST_WRITTEN_BYTES.saturating_sub(self.writes.bytes()));
        let first = self.writes.iter().next().filter(|_| change_list.is_wanted(topology));
        first.map_or(Vec::new(), |(key, _)| {
            change_list.pieces(key.bucket(), attempt, now, spare_bytes, piece_bytes)
        })
    }

    /// The write set, the change list, the moves, the receipt, and a mark for each checker that would not otherwise see it.
    pub(super) fn changes(
        &self,
        attempt: AttemptId,
        read_write_sets: &BTreeMap<NodeId, ReadWriteSet>,
        holdings: &[Holding],
        (receipt, change_list): (Key, &[(Key, Bytes)]),
        row_piece_bytes: usize,
        pace: &governor::Pace,
    ) -> Changes {
        let change_list_bytes: usize = change_list.iter().map(|(key, piece)| key.len() + piece.len()).sum();
        let moves = self
            .writes
            .moves
            .notes(MOST_WRITTEN_BYTES.saturating_sub(self.writes.bytes() + change_list_bytes));
        let only_read =
            read_write_sets.values().filter(|part| !part.keys.iter().any(|(_, access)| access.changes()));
        let mut marks: Vec<Change> = only_read
            .filter_map(|part| {
                part.keys.first().map(|(key, _)| key).or(part.ranges.first().map(|read| &read.range.start))
            })
            .chain(holdings.iter().filter(|it| !read_write_sets.contains_key(&it.checker)).map(|it| &it.keys))
            .chain([&receipt])
            .map(|key| Change { key, attempt, operation: Operation::Mark })
            .collect();
        marks.extend(change_list.iter().map(|(key, piece)| Change {
            key,
            attempt,
            operation: Operation::Note(piece),
        }));
        marks.extend(moves.iter().map(|(key, to)| Change { key, attempt, operation: Operation::Note(to) }));
        marks.extend(self.place_among_notifiers(attempt));
        marks.extend(self.shared_marks(pace).into_iter().map(|key| Change {
            key,
            attempt,
            operation: Operation::SharedTouch,
        }));
        marks.sort_unstable_by_key(|mark| mark.key);
        let mut marks = marks.into_iter().peekable();

        let mut builder = ChangesBuilder::with_capacity(self.writes.bytes() + 64);
        let mut delta = Vec::new();
        for (key, write) in pace.over(self.writes.iter()) {
            while let Some(mark) = marks.next_if(|mark| mark.key <= &key[..]) {
                builder.push(mark);
            }
            let operation = match write {
                Write::Put(row) => {
                    for operation in Operation::put_in_pieces(row, row_piece_bytes) {
                        builder.push(Change { key, attempt, operation });
                    }
                    continue;
                }
                Write::Delete => Operation::Delete,
                Write::Touch => Operation::Touch,
                Write::SharedTouch => Operation::SharedTouch,
                Write::Add { .. } => Operation::Add(Delta::encode(write.amounts(), &mut delta)),
            };
            builder.push(Change { key, attempt, operation });
        }
        marks.for_each(|mark| builder.push(mark));
        if self.loaded.is_empty() {
            builder.finish()
        } else {
            merge(&builder.finish(), &self.loaded, attempt)
        }
    }
}

/// The changes of both, in the order of their keys, as those of `attempt`.
fn merge(few: &Changes, many: &Changes, attempt: AttemptId) -> Changes {
    // The attempt's number takes more room than the placeholder does.
    let mut builder = ChangesBuilder::with_capacity(few.as_bytes().len() + many.as_bytes().len() * 9 / 8);
    let mut few = few.iter().peekable();
    for change in many.iter() {
        while let Some(earlier) = few.next_if(|earlier| earlier.key < change.key) {
            builder.push(earlier);
        }
        builder.push(Change { attempt, ..change });
    }
    few.for_each(|later| builder.push(later));
    builder.finish()
}
