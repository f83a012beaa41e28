//! Reads all that can still be read among the keys around a bad block.

use crate::bisect::{boundary, nearest};
use crate::engine::{Error, Result, Snapshot, Walk};
use protocol::{Key, KeyRange};
use std::collections::BTreeSet;
use std::ops::ControlFlow::{Break, Continue};

#[derive(Default)]
pub struct Salvage {
    /// Every row that is not among the `unreadable` keys.
    pub rows: Vec<(Key, Vec<u8>)>,
    pub unreadable: Vec<KeyRange>,
}

impl Salvage {
    pub fn of(store: &impl Snapshot, keys: &KeyRange, seams: &BTreeSet<Key>) -> Result<Salvage> {
        let (mut salvage, mut rest) = (Salvage::default(), keys.clone());
        while !rest.is_empty() {
            match salvage.read(store, &mut rest.start, &rest.end) {
                Err(Error::Corrupt(_)) if !rest.is_empty() => {}
                Ok(()) | Err(Error::Corrupt(_)) => break,
                Err(error) => return Err(error),
            }
            // The scan may have passed over many deleted rows before it failed. That those keys have no row is known too.
            let end = readable_end(store, &rest);
            if end > rest.start {
                salvage.read(store, &mut rest.start, &end)?;
                continue;
            }
            let is_readable =
                |key: &[u8]| store.scan(&KeyRange::only(key.into()), Walk::CHECK, |_, _| Break(())).is_ok();
            let limit = seams.range(end.successor()..).next().map_or(&rest.end, |seam| seam.min(&rest.end));
            rest.start = nearest(&end, limit, is_readable);
            salvage.unreadable.push(KeyRange { start: end, end: rest.start.clone() });
        }
        Ok(salvage)
    }

    /// Takes the rows from `next` up to `end`, and moves `next` as far as it gets.
    fn read(&mut self, store: &impl Snapshot, next: &mut Key, end: &Key) -> Result<()> {
        store.scan(&KeyRange { start: next.clone(), end: end.clone() }, Walk::CHECK, |key, row| {
            self.rows.push((key.into(), row.to_vec()));
            *next = Key::from(key).successor();
            Continue(())
        })?;
        *next = end.clone();
        Ok(())
    }
}

/// How far a scan from the start of `keys` may reach, and not fail.
fn readable_end(store: &impl Snapshot, keys: &KeyRange) -> Key {
    let mut reached = keys.start.clone();
    let fails = |end: &[u8]| {
        let further = KeyRange { start: reached.clone(), end: end.into() };
        if further.is_empty() {
            return false;
        }
        store.scan(&further, Walk::CHECK, |_, _| Continue(())).map(|()| reached = further.end).is_err()
    };
    boundary(keys, fails).0
}

#[cfg(all(test, feature = "rocksdb"))]
mod tests {
    use super::*;
    use crate::engine::rocks::Rocks;
    use crate::engine::{Engine, every_key};
    use std::fs;
    use xxhash_rust::xxh3::xxh3_64_with_seed;

    const ROWS: u64 = 2000;

    /// It cannot be compressed.
    fn row(id: u64) -> Vec<u8> {
        (0..125).flat_map(|part| xxh3_64_with_seed(&[part], id).to_be_bytes()).collect()
    }

    /// Has all rows in one file, with a flipped bit at each of these offsets.
    fn damaged_at(offsets: &[usize]) -> (Rocks, tempfile::TempDir) {
        let directory = tempfile::tempdir().unwrap();
        let mut rocks = Rocks::open(directory.path(), 32 << 20).unwrap();
        (0..ROWS).for_each(|id| rocks.put(&id.to_be_bytes(), &row(id)));
        drop(rocks.commit().unwrap());
        rocks.flush_and_wait().unwrap();
        drop(rocks);
        let mut paths = fs::read_dir(directory.path().join("rows")).unwrap().map(|it| it.unwrap().path());
        let path = paths.find(|path| path.extension().is_some_and(|it| it == "sst")).unwrap();
        let mut bytes = fs::read(&path).unwrap();
        offsets.iter().for_each(|offset| bytes[*offset] ^= 1);
        fs::write(path, bytes).unwrap();
        (Rocks::open(directory.path(), 32 << 20).unwrap(), directory)
    }

    #[test]
    fn no_sound_block_between_bad_ones_is_given_up() {
        for (count, distance) in [(2, 8200), (40, 5000), (40, 8200), (400, 4200)] {
            let (mut rocks, _directory) =
                damaged_at(&Vec::from_iter((0..count).map(|n| 99_000 + n * distance)));
            let scanned = rocks.commit().unwrap().scan(&every_key(), Walk::CHECK, |_, _| Continue(()));
            let Err(Error::Corrupt(complaint)) = scanned else { panic!("the scan gave {scanned:?}") };
            let damage = rocks.locate_damage(&complaint).unwrap().unwrap();
            let rows = rocks.commit().unwrap();
            let Salvage { unreadable, .. } = Salvage::of(&rows, &damage.fences[0], &damage.seams).unwrap();
            let is_given_up = |id: &u64| unreadable.iter().any(|keys| keys.contains(&id.to_be_bytes()));
            assert!((0..ROWS).any(|id| is_given_up(&id)), "only {unreadable:?} is given up");
            let sound = (0..ROWS).filter(is_given_up).filter(|id| rows.get(&id.to_be_bytes()).is_ok());
            assert_eq!(Vec::from_iter(sound), [0u64; 0], "with {count} bad bits, {distance} bytes apart");
        }
    }
}
