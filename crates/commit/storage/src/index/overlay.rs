//! Scans a snapshot with later writes laid over it.

use crate::engine::{Delay, Effort, Error, Result, Snapshot, Walk};
use bytes::Bytes;
use protocol::{KeyRange, KeySet, limits};
use std::ops::ControlFlow::{self, Break, Continue};
use std::ops::Deref;

/// What the later writes have made of a key, by the reader's time.
#[derive(Clone)]
pub enum Found<'a> {
    Row(&'a [u8]),
    /// A row that can be passed on without being copied.
    Shared(Bytes),
    Nothing,
    /// They do not tell, so the snapshot below does.
    Unknown,
}

impl Found<'_> {
    #[inline]
    pub fn row(&self) -> Option<&[u8]> {
        match self {
            Found::Row(row) => Some(row),
            Found::Shared(row) => Some(row),
            Found::Nothing | Found::Unknown => None,
        }
    }

    #[inline]
    pub fn or_else(self, below: impl FnOnce() -> Result<Option<Bytes>>) -> Result<Option<Bytes>> {
        match self {
            Found::Row(row) => Ok(Some(Bytes::copy_from_slice(row))),
            Found::Shared(row) => Ok(Some(row)),
            Found::Nothing => Ok(None),
            Found::Unknown => below(),
        }
    }
}

/// Goes through `items` from whichever end a scan begins at.
pub fn in_order<T>(mut items: impl DoubleEndedIterator<Item = T>, reverse: bool) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || if reverse { items.next_back() } else { items.next() })
}

/// Scans the rows of `below` that are not `wiped`, merged with those of `later`, which come in the order of the scan.
pub fn scan<'a, K: Deref<Target = [u8]>>(
    (below, wiped): (&impl Snapshot, &KeySet),
    later: impl Iterator<Item = Result<(K, Found<'a>)>>,
    (keys, walk): (&KeyRange, Walk),
    visit: &mut impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
) -> Result<()> {
    let (mut later, mut skipped) = (later.peekable(), 0);
    // Shows all that comes up to and including a row of the snapshot, or all that is left.
    let mut show_through = |mut stored: Option<(&[u8], &[u8])>| {
        let limit = stored.map(|(key, _)| key);
        let is_due = |next: &Result<(K, _)>| match (next, limit) {
            (Ok((key, _)), Some(limit)) if walk.reverse => **key >= *limit,
            (Ok((key, _)), Some(limit)) => **key <= *limit,
            _ => true,
        };
        while let Some((key, found)) = later.next_if(is_due).transpose()? {
            if limit == Some(&key) {
                if matches!(found, Found::Unknown) {
                    break;
                }
                stored = None;
            }
            match found.row() {
                Some(row) if visit(&key, row).is_break() => return Ok(Break(())),
                Some(_) => {}
                None if skipped < limits::KEYS_PER_TURN || walk.effort == Effort::Any => skipped += 1,
                None => return Err(Error::Slow(Delay::DeletedRows)),
            }
        }
        Ok(stored.map_or(Continue(()), |(key, row)| visit(key, row)))
    };
    let unwiped = wiped.overlaps(keys).then(|| KeySet::from_iter([keys.clone()]).without(wiped));
    let parts = unwiped.as_ref().map_or(std::slice::from_ref(keys), KeySet::ranges);
    for part in in_order(parts.iter(), walk.reverse) {
        let mut outcome = Ok(Continue(()));
        below.scan(part, walk, |key, row| {
            outcome = show_through(Some((key, row)));
            *outcome.as_ref().unwrap_or(&Break(()))
        })?;
        if outcome?.is_break() {
            return Ok(());
        }
    }
    show_through(None).map(drop)
}
