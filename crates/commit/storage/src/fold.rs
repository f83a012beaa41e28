//! Turns an epoch's changes into at most one new version of each row.

use crate::engine::{Error, Result};
use bytes::Bytes;
use protocol::{Changes, Epoch, Key, KeyRange, Operation};
use smallvec::{SmallVec, smallvec};
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;

pub type Operations<'a> = SmallVec<[Operation<'a>; 2]>;

pub enum Outcome<'a> {
    Unchanged,
    Deleted,
    Row(Cow<'a, [u8]>),
}

/// Each key, with what was done to it in commit order.
pub fn by_key(changes: &Changes) -> impl Iterator<Item = (&[u8], Operations<'_>)> {
    let mut changes = changes.iter().peekable();
    std::iter::from_fn(move || {
        let first = changes.next()?;
        let mut operations = smallvec![first.operation];
        while let Some(next) = changes.next_if(|next| next.key == first.key) {
            operations.push(next.operation);
        }
        Some((first.key, operations))
    })
}

/// The offsets, the first key and the last key of each run of changes whose keys are in the same `group`.
pub fn runs(
    changes: &Changes,
    group: fn(&[u8]) -> &[u8],
) -> impl Iterator<Item = (Range<usize>, &[u8], &[u8])> {
    let mut keys = changes.with_offsets().map(|(offset, change)| (offset, change.key)).peekable();
    std::iter::from_fn(move || {
        let (start, first) = keys.next()?;
        let last = std::iter::from_fn(|| keys.next_if(|(_, key)| group(key) == group(first))).last();
        let end = keys.peek().map_or(changes.as_bytes().len(), |(offset, _)| *offset);
        Some((start..end, first, last.map_or(first, |(_, key)| key)))
    })
}

/// What the operations leave of a row. Only a delta needs the `stored` one.
pub fn fold<'a>(
    key: &[u8],
    operations: Operations<'a>,
    stored: impl Fn() -> Result<Option<Bytes>>,
) -> Result<Outcome<'a>> {
    let length =
        |operation: &Operation| if let Operation::Extend(piece) = operation { piece.len() } else { 0 };
    let mut further_bytes: usize = operations.iter().map(length).sum();
    operations.into_iter().try_fold(Outcome::Unchanged, |outcome, operation| match operation {
        Operation::Put(row) | Operation::Load(row) => Ok(Outcome::Row(row.into())),
        Operation::Extend([]) => Err(Error::Failed(format!("{:?} is only outlined", Key::from(key)))),
        Operation::Extend(piece) => match outcome {
            Outcome::Row(mut row) => {
                row.to_mut().reserve_exact(further_bytes);
                row.to_mut().extend_from_slice(piece);
                further_bytes -= piece.len();
                Ok(Outcome::Row(row))
            }
            _ => Err(Error::Failed(format!("a piece of the row at {:?} has no beginning", Key::from(key)))),
        },
        Operation::Delete => Ok(Outcome::Deleted),
        Operation::Touch | Operation::SharedTouch | Operation::Mark | Operation::Note(_) => Ok(outcome),
        Operation::Add(delta) => {
            let sum = match outcome {
                Outcome::Unchanged => stored()?.and_then(|row| delta.apply(&row).ok()),
                Outcome::Deleted => None,
                Outcome::Row(row) => delta.apply(&row).ok(),
            };
            // The checkers grant no such delta. Passing over it would lose a committed update.
            let misfit = || Error::Misfit(format!("{delta:?} does not fit the row at {:?}", Key::from(key)));
            Ok(Outcome::Row(sum.ok_or_else(misfit)?.into()))
        }
    })
}

/// Applies the `missed` epochs to `rows`, which are from just before them, for the keys that `is_wanted`.
/// A row that is `None` or left out does not exist.
pub fn bring_up_to_date(
    rows: &mut BTreeMap<Key, Option<Bytes>>,
    is_wanted: impl Fn(&[u8]) -> bool,
    missed: &[(Epoch, Changes)],
) -> Result<()> {
    for (key, operations) in missed.iter().flat_map(|(_, changes)| by_key(changes)) {
        if let Some(table) = emptied(key, &operations) {
            rows.range_mut(table.start..table.end).for_each(|(_, row)| *row = None);
        }
        if is_wanted(key) {
            match fold(key, operations, || Ok(rows.get(key).cloned().flatten()))? {
                Outcome::Unchanged => {}
                Outcome::Deleted => _ = rows.insert(key.into(), None),
                Outcome::Row(row) => _ = rows.insert(key.into(), Some(row.into_owned().into())),
            }
        }
    }
    Ok(())
}

/// The rows that these operations on `key` delete all at once.
pub fn emptied(key: &[u8], operations: &Operations) -> Option<KeyRange> {
    KeyRange::emptied_by(key).filter(|_| operations.contains(&Operation::Delete))
}
