//! The changes of one epoch in the order of their keys, in one block of memory or in many.
//!
//! A small epoch is copied into one block. A large one keeps the long stretches of its entries where they are, or the
//! router would hold it twice.

use protocol::{Change, Changes, ChangesBuilder};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

#[derive(Default)]
pub struct Packed {
    /// Each with the offset at which it ends.
    earlier: Vec<(usize, Changes)>,
    last: Changes,
    /// Where each change starts.
    pub offsets: Vec<usize>,
    /// Whether any row is in several changes.
    pub has_pieces: bool,
}

impl Packed {
    /// The `entries` are in commit order, which is kept within each key.
    pub fn copy_of(entries: &[&Changes]) -> Packed {
        let mut changes: Vec<Change> = entries.iter().flat_map(|entry| entry.iter()).collect();
        changes.sort_by_key(|change| change.key);
        let mut builder = ChangesBuilder::with_capacity(entries.iter().map(|it| it.as_bytes().len()).sum());
        let mut packed = Packed { offsets: Vec::with_capacity(changes.len()), ..Packed::default() };
        for change in changes {
            packed.note(builder.offset(), &change);
            builder.push(change);
        }
        Packed { last: builder.finish(), ..packed }
    }

    /// The same, but it copies no stretch of `shared_bytes` or more.
    pub fn sharing(entries: &[&Changes], shared_bytes: usize) -> Packed {
        let head = |entry: usize, offset| {
            (offset < entries[entry].as_bytes().len())
                .then(|| Reverse((entries[entry].key_at(offset), entry, offset)))
        };
        let mut heads = BinaryHeap::from_iter((0..entries.len()).filter_map(|entry| head(entry, 0)));
        let (mut packed, mut copied, mut length) = (Packed::default(), ChangesBuilder::default(), 0);
        while let Some(Reverse((_, entry, start))) = heads.pop() {
            let mut stretch = entries[entry].between(start..entries[entry].as_bytes().len());
            let mut bytes = stretch.as_bytes().len();
            for (offset, change) in stretch.with_offsets() {
                if heads.peek().is_some_and(|&Reverse((key, other, _))| (key, other) < (change.key, entry)) {
                    bytes = offset;
                    break;
                }
                packed.note(length + offset, &change);
            }
            stretch = stretch.between(0..bytes);
            heads.extend(head(entry, start + bytes));
            if copied.offset() > 0 && bytes.max(copied.offset()) >= shared_bytes {
                packed.earlier.push((length, std::mem::take(&mut copied).finish()));
            }
            length += bytes;
            if bytes >= shared_bytes {
                packed.earlier.push((length, stretch));
            } else {
                copied.append(&stretch);
            }
        }
        Packed { last: copied.finish(), ..packed }
    }

    fn note(&mut self, offset: usize, change: &Change) {
        self.has_pieces |= change.operation.is_extension();
        self.offsets.push(offset);
    }

    fn start_of(&self, block: usize) -> usize {
        block.checked_sub(1).map_or(0, |before| self.earlier[before].0)
    }

    pub fn size_bytes(&self) -> usize {
        self.start_of(self.earlier.len()) + self.last.as_bytes().len()
    }

    /// The blocks from the one that has `offset` on, each with the offset at which it starts.
    fn blocks_from(&self, offset: usize) -> impl Iterator<Item = (usize, &Changes)> + Clone {
        (self.earlier.partition_point(|(end, _)| *end <= offset)..=self.earlier.len())
            .map(|block| (self.start_of(block), self.earlier.get(block).map_or(&self.last, |(_, it)| it)))
    }

    pub fn iter(&self) -> impl Iterator<Item = Change<'_>> {
        self.blocks_from(0).flat_map(|(_, block)| block.iter())
    }

    pub fn key_at(&self, offset: usize) -> &[u8] {
        let (start, block) = self.blocks_from(offset).next().expect("there is always a last block");
        block.key_at(offset - start)
    }

    pub fn between(&self, offsets: Range<usize>) -> impl Iterator<Item = Changes> {
        let Range { start: from, end: to } = offsets;
        self.blocks_from(from).take_while(move |(start, _)| *start < to).map(move |(start, block)| {
            block.between(from.saturating_sub(start)..block.as_bytes().len().min(to - start))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{AttemptId, Operation};

    #[test]
    fn sharing_gives_the_same_epoch_as_copying() {
        let keys = Vec::from_iter((0..60u8).map(|key| [key]));
        let entry = |number: u64, keys: &[[u8; 1]], step| -> Changes {
            let attempt = AttemptId { number, ..AttemptId::default() };
            let put = |key| {
                Operation::put_in_pieces(b"row", 2).map(move |operation| Change { key, attempt, operation })
            };
            keys.iter().step_by(step).flat_map(|key| put(&key[..])).collect()
        };
        let entries = [
            entry(0, &keys, 17),
            entry(1, &keys[..30], 1),
            entry(1, &keys[30..], 1),
            entry(2, &[], 1),
            entry(3, &keys, 7),
        ];
        let copy = Packed::copy_of(&entries.each_ref());
        for shared_bytes in [1, 50, 200, 10_000] {
            let shared = Packed::sharing(&entries.each_ref(), shared_bytes);
            assert_eq!((&shared.offsets, shared.size_bytes()), (&copy.offsets, copy.size_bytes()));
            assert!(shared.iter().eq(copy.iter()) && shared.has_pieces);
            for (&from, &to) in copy.offsets.iter().zip(&copy.offsets[25..]) {
                assert_eq!(shared.key_at(from), copy.key_at(from));
                assert_eq!(Changes::concatenate(shared.between(from..to)), copy.last.between(from..to));
            }
        }
    }
}
