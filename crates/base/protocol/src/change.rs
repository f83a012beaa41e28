//! Changes, packed so that journals and routers can slice and merge them by copying bytes.
//!
//! Invariant: a [`Changes`] is well formed and sorted by key, and the changes of one key are in
//! commit order. The same form holds one transaction's write set and one epoch of a stream.

use crate::codec::{Malformed, put_bytes, put_varint, take_bytes, take_varint};
use crate::row::Delta;
use crate::{AttemptId, KeyRange, NodeId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation<'a> {
    Put(&'a [u8]),
    /// A `Put` that checkers neither judge nor remember. It is for bulk work, whose other checks must ensure that
    /// no transaction depends on the key meanwhile.
    Load(&'a [u8]),
    /// More of the row that the change just before this one began. A change is never divided, so a long
    /// row travels as a `Put` and many of these, and no message or turn of a node grows with it.
    Extend(&'a [u8]),
    Delete,
    /// Only ever made to a row that exists.
    Add(Delta<'a>),
    /// Conflicts like a write, and stores nothing: the row was locked for update.
    Touch,
    /// Conflicts like a delta, and stores nothing: the key was locked by one of any number of sharers.
    SharedTouch,
    /// Tells the key's subscribers that the attempt committed, and nothing else.
    Mark,
    /// Something for the readers of the row log. It conflicts with nothing, and leaves no row. At a key of one of SQL's
    /// tables it tells of a move instead: see [`Change::moves_row_to`].
    Note(&'a [u8]),
}

impl<'a> Operation<'a> {
    /// Whether it changes what storage keeps.
    pub fn is_stored(self) -> bool {
        !matches!(self, Operation::Touch | Operation::SharedTouch | Operation::Mark | Operation::Note(_))
    }

    /// Whether it needs a checker's grant, and conflicts with later attempts.
    pub fn is_checked(self) -> bool {
        !matches!(self, Operation::Load(_) | Operation::Mark | Operation::Note(_))
    }

    /// The operations that put `row` in place, none of which carries more than `piece_bytes` of it.
    pub fn put_in_pieces(row: &'a [u8], piece_bytes: usize) -> impl Iterator<Item = Operation<'a>> {
        let (first, rest) = row.split_at(row.len().min(piece_bytes));
        std::iter::once(Operation::Put(first)).chain(rest.chunks(piece_bytes).map(Operation::Extend))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change<'a> {
    pub key: &'a [u8],
    pub attempt: AttemptId,
    pub operation: Operation<'a>,
}

impl Change<'_> {
    /// The new key of the row that has had this one, if it tells of that. It comes before the key's write.
    pub fn moves_row_to(&self) -> Option<&[u8]> {
        let Operation::Note(to) = self.operation else { return None };
        let table = self.key.get(1..crate::Key::PREFIX_LENGTH);
        (table >= Some(&crate::TableId::FIRST_FOR_SQL.0.to_be_bytes())).then_some(to)
    }

    /// Whether it tells of a change of schema. Every such change has one of these in each bucket.
    pub fn alters_schema(&self) -> bool {
        let table = self.key.get(1..crate::Key::PREFIX_LENGTH);
        self.operation != Operation::Mark && table == Some(&crate::TableId::SCHEMA.0.to_be_bytes())
    }
}

impl<'a> Change<'a> {
    fn write(&self, out: &mut Vec<u8>) {
        put_bytes(out, self.key);
        out.extend_from_slice(&self.attempt.gateway.0.to_le_bytes());
        put_varint(out, self.attempt.number);
        let (tag, payload) = match self.operation {
            Operation::Put(row) => (0, Some(row)),
            Operation::Delete => (1, None),
            Operation::Add(delta) => (2, Some(delta.0)),
            Operation::Touch => (3, None),
            Operation::Mark => (4, None),
            Operation::Extend(piece) => (5, Some(piece)),
            Operation::SharedTouch => (6, None),
            Operation::Load(row) => (7, Some(row)),
            Operation::Note(note) => (8, Some(note)),
        };
        out.push(tag);
        if let Some(payload) = payload {
            put_bytes(out, payload);
        }
    }

    /// Reads packed changes that have not been validated, without copying them. Stop at the first error.
    pub fn read_all(mut packed: &'a [u8]) -> impl Iterator<Item = Result<Change<'a>, Malformed>> {
        std::iter::from_fn(move || (!packed.is_empty()).then(|| Change::take(&mut packed)))
    }

    #[inline]
    fn take(input: &mut &'a [u8]) -> Result<Change<'a>, Malformed> {
        let key = take_bytes(input)?;
        let (gateway, rest) = input.split_first_chunk().ok_or(Malformed)?;
        *input = rest;
        let attempt =
            AttemptId { gateway: NodeId(u64::from_le_bytes(*gateway)), number: take_varint(input)? };
        let operation = match input.split_off_first() {
            Some(0) => Operation::Put(take_bytes(input)?),
            Some(1) => Operation::Delete,
            Some(2) => Operation::Add(Delta(take_bytes(input)?)),
            Some(3) => Operation::Touch,
            Some(4) => Operation::Mark,
            Some(5) => Operation::Extend(take_bytes(input)?),
            Some(6) => Operation::SharedTouch,
            Some(7) => Operation::Load(take_bytes(input)?),
            Some(8) => Operation::Note(take_bytes(input)?),
            _ => return Err(Malformed),
        };
        Ok(Change { key, attempt, operation })
    }
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct Changes(Bytes);

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.0
    }

    pub fn iter(&self) -> impl Iterator<Item = Change<'_>> {
        self.with_offsets().map(|(_, change)| change)
    }

    /// Each change with the offset at which it starts.
    pub fn with_offsets(&self) -> impl Iterator<Item = (usize, Change<'_>)> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || Some((self.0.len() - rest.len(), Change::take(&mut rest).ok()?)))
    }

    /// The key of the change at an offset from [`Self::with_offsets`].
    pub fn key_at(&self, offset: usize) -> &[u8] {
        take_bytes(&mut &self.0[offset..]).expect("a change starts at this offset")
    }

    /// The changes between two offsets from [`Self::with_offsets`], without copying.
    pub fn between(&self, offsets: std::ops::Range<usize>) -> Changes {
        Changes(self.0.slice(offsets))
    }

    /// Joins parts whose keys rise from each to the next. A lone part is not copied.
    pub fn concatenate(parts: impl Iterator<Item = Changes>) -> Changes {
        let mut parts = parts.filter(|part| !part.is_empty()).peekable();
        let first = parts.next().unwrap_or_default();
        if parts.peek().is_none() {
            return first;
        }
        let parts: Vec<Bytes> = std::iter::once(first).chain(parts).map(|part| part.0).collect();
        Changes(parts.concat().into())
    }

    /// What they cost in credit, which is about what they take in memory.
    pub fn cost_bytes(&self) -> u64 {
        32 + self.0.len() as u64
    }

    /// The changes to `range`, without copying.
    pub fn slice(&self, range: &KeyRange) -> Changes {
        self.slicer()(range)
    }

    /// As [`Self::slice`], for many ranges in one pass. They must come in order.
    pub fn slicer(&self) -> impl FnMut(&KeyRange) -> Changes {
        let mut keys = self.with_offsets().map(|(offset, change)| (offset, change.key)).peekable();
        move |range| {
            let mut seek = |bound: &[u8]| {
                while keys.next_if(|(_, key)| *key < bound).is_some() {}
                keys.peek().map_or(self.0.len(), |(offset, _)| *offset)
            };
            self.between(seek(&range.start)..seek(&range.end))
        }
    }
}

/// Sorts by key. Changes to one key stay in the order given.
impl<'a> FromIterator<Change<'a>> for Changes {
    fn from_iter<I: IntoIterator<Item = Change<'a>>>(changes: I) -> Changes {
        let mut changes: Vec<_> = changes.into_iter().collect();
        changes.sort_by_key(|change| change.key);
        let mut builder = ChangesBuilder::default();
        changes.into_iter().for_each(|change| builder.push(change));
        builder.finish()
    }
}

impl TryFrom<Bytes> for Changes {
    type Error = Malformed;

    fn try_from(bytes: Bytes) -> Result<Changes, Malformed> {
        let (mut rest, mut previous) = (&bytes[..], &[][..]);
        while !rest.is_empty() {
            let key = Change::take(&mut rest)?.key;
            if key < previous {
                return Err(Malformed);
            }
            previous = key;
        }
        Ok(Changes(bytes))
    }
}

impl fmt::Debug for Changes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let changes =
            self.iter().map(|change| (crate::Key::from(change.key), change.attempt, change.operation));
        formatter.debug_list().entries(changes).finish()
    }
}

/// Packs changes that are already in order.
#[derive(Default)]
pub struct ChangesBuilder {
    bytes: Vec<u8>,
    last_offset: usize,
}

impl ChangesBuilder {
    pub fn with_capacity(bytes: usize) -> ChangesBuilder {
        ChangesBuilder { bytes: Vec::with_capacity(bytes), last_offset: 0 }
    }

    pub fn push(&mut self, change: Change<'_>) {
        let last_key = take_bytes(&mut &self.bytes[self.last_offset..]).unwrap_or_default();
        assert!(last_key <= change.key, "changes out of order: {last_key:?}, then {:?}", change.key);
        self.last_offset = self.bytes.len();
        change.write(&mut self.bytes);
    }

    /// Adds changes whose keys are no lower than those so far.
    pub fn append(&mut self, changes: &Changes) {
        self.bytes.extend_from_slice(changes.as_bytes());
    }

    /// The offset at which the next change will start.
    pub fn offset(&self) -> usize {
        self.bytes.len()
    }

    pub fn finish(self) -> Changes {
        Changes(self.bytes.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Key;

    #[test]
    fn a_slice_keeps_commit_order_within_a_key() {
        let change = |key, operation| Change { key, attempt: AttemptId::default(), operation };
        let (put, delete) = (change(b"b", Operation::Put(b"1")), change(b"b", Operation::Delete));
        let changes: Changes = [change(b"c", Operation::Mark), put, change(b"a", Operation::Touch), delete]
            .into_iter()
            .collect();
        let slice = changes.slice(&KeyRange::only(Key::from(&b"b"[..])));
        assert_eq!(slice.iter().collect::<Vec<_>>(), [put, delete]);
        assert_eq!(Changes::try_from(changes.as_bytes().slice(..5)), Err(Malformed));
    }
}
