//! A scan that can stop after any row and go on in a later turn.

use crate::engine::{Result, Snapshot, Walk};
use crate::key_set::KeySet;
use bytes::Bytes;
use protocol::message::probe::Contents;
use protocol::message::read::{Page, Scan};
use protocol::{Key, KeyRange};
use std::ops::ControlFlow;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// What becomes of the rows.
pub enum Sink {
    Rows(Vec<(Key, Bytes)>),
    Checksum(Contents),
}

pub struct Cursor {
    /// Its range and its limit are what is left of them.
    scan: Scan,
    pub sink: Sink,
    pub seen_rows: usize,
    pub seen_bytes: usize,
}

impl Cursor {
    pub fn new(scan: Scan, sink: Sink) -> Cursor {
        Cursor { scan: Scan { limit: scan.limit.max(1), ..scan }, sink, seen_rows: 0, seen_bytes: 0 }
    }

    pub fn rest(&self) -> Option<KeyRange> {
        Some(self.scan.range.clone()).filter(|rest| !rest.is_empty())
    }

    /// The keys that come next, as far as they are held. `None` if there is no more to do here.
    pub fn next_keys(&self, held: &KeySet) -> Option<KeyRange> {
        let rest = &self.scan.range;
        let run = if self.scan.reverse { held.leading_to(&rest.end) } else { held.around(&rest.start) };
        run.filter(|_| self.scan.limit > 0)?.intersection(rest)
    }

    /// Goes through `keys` until it has seen `most_rows` or `most_bytes` since it began.
    pub fn advance(
        &mut self,
        rows: &impl Snapshot,
        keys: &KeyRange,
        most_rows: usize,
        most_bytes: usize,
    ) -> Result<()> {
        let walk = Walk { reverse: self.scan.reverse, bulk: self.seen_rows > 0 };
        let mut last = None;
        rows.scan(keys, walk, |key, row| {
            self.see(key, row);
            if self.scan.limit > 0 && self.seen_rows < most_rows && self.seen_bytes < most_bytes {
                return ControlFlow::Continue(());
            }
            last = Some(Key::from(key));
            ControlFlow::Break(())
        })?;
        if self.scan.reverse {
            self.scan.range.end = last.unwrap_or_else(|| keys.start.clone());
        } else {
            self.scan.range.start = last.map_or_else(|| keys.end.clone(), |last| last.successor());
        }
        Ok(())
    }

    fn see(&mut self, key: &[u8], row: &[u8]) {
        self.seen_rows += 1;
        self.seen_bytes += key.len() + row.len();
        match &mut self.sink {
            Sink::Rows(rows) if self.scan.filters.iter().all(|filter| filter.may_pass(row)) => {
                rows.push((key.into(), Bytes::copy_from_slice(row)));
                self.scan.limit -= 1;
            }
            Sink::Rows(_) => {}
            Sink::Checksum(contents) => {
                contents.add(Contents { rows: 1, checksum: xxh3_64_with_seed(row, xxh3_64(key)) });
            }
        }
    }
}

/// Asks for every row of `range`, in order.
pub fn whole(range: KeyRange) -> Scan {
    Scan { range, reverse: false, limit: u32::MAX, filters: Vec::new() }
}

/// The keys that a page covers, given those that a forward scan asked for.
pub fn covered(asked: KeyRange, page: &Page) -> KeyRange {
    let end = page.rest.as_ref().map_or(&asked.end, |rest| (&rest.start).min(&asked.end)).clone();
    KeyRange { start: asked.start, end }
}
