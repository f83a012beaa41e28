//! Keeps an iterator from one short scan to the next. To make one, with a part for each level and for each file of level 0,
//! costs as much as the scan.
//!
//! An iterator keeps the files that it began with on the disk, so the engine discards it whenever it reviews its state.

use super::{DB, RocksSnapshot, read_options};
use crate::engine::Effort;
use protocol::{Key, KeyRange};
use rocksdb::DBRawIterator;
use smallvec::SmallVec;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::{Arc, Mutex};

self_cell::self_cell! {
    struct Rows {
        owner: Arc<DB>,
        #[covariant]
        dependent: DBRawIterator,
    }
}

/// The snapshots of one engine share it, so it comes with the number of the one that it reads.
#[derive(Default)]
pub struct ReusedIterator(Mutex<Option<(u64, Rows)>>);

impl ReusedIterator {
    pub fn discard(&self) {
        self.replace(None);
    }

    fn replace(&self, kept: Option<(u64, Rows)>) -> Option<(u64, Rows)> {
        std::mem::replace(&mut self.0.lock().expect("nothing panics under the lock"), kept)
    }

    /// Scans in key order. The iterator has no end, so it may fail at deleted rows or damage beyond `keys`. It then continues
    /// with the keys that are left, for an iterator that has one.
    pub fn walk(
        &self,
        snapshot: &RocksSnapshot,
        keys: &KeyRange,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> ControlFlow<(), KeyRange> {
        let (number, mut rows) =
            self.replace(None).filter(|it| it.0 == snapshot.number).unwrap_or_else(|| {
                let mut options = read_options(Effort::Memory, false);
                options.set_snapshot(snapshot.owned.borrow_dependent());
                let database = snapshot.owned.borrow_owner().clone();
                (snapshot.number, Rows::new(database, |database| database.raw_iterator_opt(options)))
            });
        let mut last = None::<SmallVec<[u8; 64]>>;
        let is_done = rows.with_dependent_mut(|_, rows| {
            rows.seek(&keys.start[..]);
            while let Some((key, value)) = rows.item().filter(|(key, _)| *key < &keys.end[..]) {
                if visit(key, value).is_break() {
                    break;
                }
                last = Some(SmallVec::from_slice(key));
                rows.next();
            }
            rows.status().is_ok()
        });
        if is_done {
            self.replace(Some((number, rows)));
            return Break(());
        }
        let start = last.map_or_else(|| keys.start.clone(), |last| Key::from(&last[..]).successor());
        Continue(KeyRange { start, end: keys.end.clone() })
    }
}
