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
    /// The [head](head_of) of each change's key.
    heads: Vec<u64>,
    /// Whether any row is in several changes.
    pub has_pieces: bool,
}

/// The first bytes of a key. Keys with different heads are in the order of those, so few comparisons need the rest.
fn head_of(key: &[u8]) -> u64 {
    let padded = || std::array::from_fn(|index| key.get(index).copied().unwrap_or(0));
    u64::from_be_bytes(key.first_chunk().copied().unwrap_or_else(padded))
}

/// As `partition_point`, but quickest if few of the `items` come before the point.
pub fn leading<T>(items: &[T], is_before: impl Fn(&T) -> bool) -> usize {
    let mut end = 1;
    while items.get(end - 1).is_some_and(&is_before) {
        end *= 2;
    }
    end / 2 + items[end / 2..items.len().min(end - 1)].partition_point(is_before)
}

impl Packed {
    /// The `entries` are in commit order, which is kept within each key.
    pub fn copy_of(entries: &[&Changes]) -> Packed {
        let changes: Vec<Change> = entries.iter().flat_map(|entry| entry.iter()).collect();
        let mut order: Vec<_> = changes.iter().map(|change| head_of(change.key)).zip(0..).collect();
        order.sort_unstable();
        order
            .chunk_by_mut(|a, b| a.0 == b.0)
            .for_each(|ties| ties.sort_by_key(|(_, index): &(u64, usize)| changes[*index].key));
        let mut builder = ChangesBuilder::with_capacity(entries.iter().map(|it| it.as_bytes().len()).sum());
        let (offsets, heads) = (Vec::with_capacity(changes.len()), Vec::with_capacity(changes.len()));
        let mut packed = Packed { offsets, heads, ..Packed::default() };
        for change in order.into_iter().map(|(_, index)| changes[index]) {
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
        self.heads.push(head_of(change.key));
    }

    /// The index of the first change, from the index `from` on, whose key is not before `key`.
    pub fn seek(&self, from: usize, key: &[u8]) -> usize {
        let head = head_of(key);
        let first = from + leading(&self.heads[from..], |it| *it < head);
        let ties = &self.offsets[first..][..leading(&self.heads[first..], |it| *it == head)];
        first + ties.partition_point(|offset| self.key_at(*offset) < key)
    }

    /// What it takes to find the changes.
    pub fn index_bytes(&self) -> usize {
        size_of_val(&self.offsets[..]) + size_of_val(&self.heads[..])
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
    fn keys_with_one_head_are_merged_and_found_in_order() {
        let stems: [&[u8]; 5] = [b"", b"a", b"a\0\0\0\0\0\0", b"a\0\0\0\0\0\0\0", b"b2345678"];
        let keys = Vec::from_iter(
            stems.iter().flat_map(|stem| [&[2][..], &[0, 1], &[], &[0]].map(|end| [stem, end].concat())),
        );
        let change = |(number, key)| Change {
            key,
            attempt: AttemptId { number, ..AttemptId::default() },
            operation: Operation::Delete,
        };
        let mut changes = Vec::from_iter((0..).zip(keys.iter().chain(&keys).map(Vec::as_slice)).map(change));
        let entries = Vec::from_iter(changes.iter().map(|change| Changes::from_iter([*change])));
        let packed = Packed::copy_of(&Vec::from_iter(&entries));
        changes.sort_by_key(|change| change.key);
        assert_eq!(Vec::from_iter(packed.iter()), changes);
        for key in keys.iter().flat_map(|key| [key.clone(), [key, &[1][..]].concat()]) {
            let place = changes.partition_point(|change| change.key < &key[..]);
            (0..=changes.len()).for_each(|from| assert_eq!(packed.seek(from, &key), place.max(from)));
        }
    }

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
