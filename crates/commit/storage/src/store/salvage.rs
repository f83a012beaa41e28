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
