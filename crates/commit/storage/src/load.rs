//! Tells placement and clients where the reads and the bytes are.

use crate::engine::{Effort, Engine, Error, Result, Snapshot, Walk};
use crate::store::Store;
use protocol::message::read::{Lookup, Scan};
use protocol::{Key, KeyRange, TableId, limits};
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

/// The size of each table that has rows within `keys`, in their first bucket.
///
/// The engine's estimate also gives a size to the place where a deleted range begins, and every move leaves one. Placement
/// would take that for a small table, and move it too.
pub fn tables(engine: &impl Engine, rows: &impl Snapshot, keys: &KeyRange) -> Vec<(TableId, u64)> {
    let is_empty = |table: TableId| {
        let own = KeyRange::with_prefix(Key::new(keys.start.bucket(), table, &[])).intersection(keys);
        own.is_none_or(|own| rows.first_keys_with(&own, 1, Effort::Disk).is_ok_and(|found| found.is_empty()))
    };
    let mut sizes = estimate_tables(|keys| engine.size_bytes(keys), keys);
    sizes.retain(|(table, _)| !is_empty(*table));
    sizes
}

fn estimate_tables(size_bytes: impl Fn(&KeyRange) -> u64, keys: &KeyRange) -> Vec<(TableId, u64)> {
    let size_through = |table: u32| {
        let end = Key::new(keys.start.bucket(), TableId(table), &[]).prefix_end();
        KeyRange { start: Key::start(), end }.intersection(keys).map_or(0, |keys| size_bytes(&keys))
    };
    let (total, mut counted, mut sizes) = (size_through(u32::MAX), 0, Vec::new());
    let mut low = keys.start.first_table().0;
    while counted < total && low < u32::MAX {
        // Beyond the first tables, each answer stands for a fair part of what is left, so that there are few.
        let least = if sizes.len() < limits::SHORT_LIST { 0 } else { total / limits::SHORT_LIST as u64 };
        let is_reached = |table| size_through(table) > (counted + least).min(total - 1);
        // The next table's id is seldom far.
        let (mut high, mut step) = (low, 1u32);
        while high < u32::MAX && !is_reached(high) {
            (low, high, step) = (high + 1, high.saturating_add(step), step.saturating_mul(4));
        }
        while low < high {
            let middle = low.midpoint(high);
            if is_reached(middle) { high = middle } else { low = middle + 1 }
        }
        let through = size_through(high).max(counted + 1);
        sizes.push((TableId(high), through - counted));
        (counted, low) = (through, high.saturating_add(1));
    }
    sizes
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

#[cfg(test)]
mod tests {
    use super::*;

    fn measure(sizes: &[(u32, u64)], keys: &KeyRange) -> Vec<(u32, u64)> {
        let is_within = |keys: &KeyRange, table| keys.contains(&Key::new(7, TableId(table), b"row"));
        let size_bytes =
            |keys: &KeyRange| sizes.iter().filter(|it| is_within(keys, it.0)).map(|it| it.1).sum();
        estimate_tables(size_bytes, keys).into_iter().map(|(table, bytes)| (table.0, bytes)).collect()
    }

    #[cfg(feature = "rocksdb")]
    #[test]
    fn a_deleted_range_is_no_table() {
        let directory = tempfile::tempdir().unwrap();
        let mut engine = crate::engine::rocks::Rocks::open(directory.path(), 64 << 20).unwrap();
        for (bucket, table) in [(7, 20), (7, 30), (8, 20)] {
            for row in 0..2000u32 {
                engine.put(&Key::new(bucket, TableId(table), &row.to_be_bytes()), &[row as u8; 100]);
            }
        }
        engine.commit().unwrap();
        engine.flush_and_wait().unwrap();
        // As when a range has moved away.
        engine.delete_range(&KeyRange {
            start: Key::new(7, TableId(21), &[]),
            end: Key::new(7, TableId(22), &[]),
        });
        engine.delete_range(&KeyRange { start: Key::new(7, TableId(31), &[]), end: [8][..].into() });
        engine.commit().unwrap();
        engine.flush_and_wait().unwrap();
        let rows = engine.commit().unwrap();
        for (first, expected) in [(20, &[20, 30][..]), (21, &[30]), (31, &[])] {
            let keys = KeyRange { start: Key::new(7, TableId(first), &[]), end: [8][..].into() };
            let found = Vec::from_iter(tables(&engine, &rows, &keys).into_iter().map(|(table, _)| table.0));
            assert_eq!(found, expected);
        }
    }

    #[test]
    fn each_table_is_measured_unless_there_are_very_many() {
        let (bucket, few) =
            (KeyRange::with_prefix([7][..].into()), [(16, 1), (20_000, 900), (20_001, 5), (1 << 31, 7)]);
        assert_eq!(measure(&few, &bucket), few);
        assert_eq!(
            measure(&few, &KeyRange { start: Key::new(7, TableId(20_001), &[]), ..bucket.clone() }),
            few[2..]
        );
        let many = measure(&Vec::from_iter((100..5100).map(|table| (table, 10))), &bucket);
        assert!(
            many.len() <= 2 * limits::SHORT_LIST + 1 && many.iter().map(|it| it.1).sum::<u64>() == 50_000
        );
    }
}
