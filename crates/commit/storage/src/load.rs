//! Tells placement and clients where the reads and the bytes are.

use crate::engine::{Effort, Engine, Error, Result, Snapshot, Walk};
use crate::store::Store;
use protocol::message::read::{Lookup, Scan};
use protocol::{Key, KeyRange, limits};
use std::ops::ControlFlow;

/// The engine's estimate is in whole blocks of files, and so is of no use for less than this.
const LEAST_ESTIMATED_BYTES: u64 = 4 << 10;

/// The keys that a read is for, cut short, since placement may make one the bound of a range.
pub fn span(lookup: &Lookup) -> KeyRange {
    let cut = |key: &Key| Key::from(&key[..key.len().min(limits::BOUND_BYTES)]);
    match lookup {
        Lookup::Key(key) => KeyRange::only(cut(key)),
        Lookup::Merge(merge) => KeyRange::only(cut(&merge.scan.range.start)),
        Lookup::Departures(query) | Lookup::Writes(query) => KeyRange::only(cut(&query.keys.start)),
        Lookup::Scan(Scan { range, .. }) | Lookup::Size(range) => {
            let start = cut(&range.start);
            KeyRange { end: cut(&range.end).max(start.successor()), start }
        }
    }
}

/// About how much disk `keys` take. A few rows are counted instead, at their size before compression.
pub fn size_bytes(store: &Store<impl Engine>, rows: &impl Snapshot, keys: &KeyRange) -> Result<u64> {
    let mut counted = 0;
    let outcome = rows.scan(keys, Walk { effort: Effort::Disk, ..Walk::BULK }, |key, row| {
        counted += (key.len() + row.len()) as u64;
        if counted < LEAST_ESTIMATED_BYTES { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    match outcome {
        Ok(()) if counted < LEAST_ESTIMATED_BYTES => Ok(counted),
        Ok(()) | Err(Error::Slow(_)) => Ok(counted.max(store.index.size_bytes(keys, &store.engine))),
        Err(error) => Err(error),
    }
}

/// A key that divides a range's disk space about in half, found one byte at a time.
pub fn middle(engine: &impl Engine, keys: &KeyRange) -> Key {
    let total = engine.size_bytes(keys);
    let size_before = |key: &Key| {
        let before = KeyRange { start: Key::start(), end: key.clone() };
        before.intersection(keys).map_or(0, |before| engine.size_bytes(&before))
    };
    let extended = |key: &Key, byte: u8| Key::from(&[&key[..], &[byte]].concat()[..]);
    let bytes: Vec<u8> = (1..=u8::MAX).collect();
    let mut middle = Key::start();
    while middle.len() < limits::BOUND_BYTES && size_before(&middle) < total * 2 / 5 {
        let byte = bytes.partition_point(|byte| size_before(&extended(&middle, *byte)) <= total / 2);
        middle = extended(&middle, byte as u8);
    }
    middle
}
