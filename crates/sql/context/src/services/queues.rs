//! How far `SKIP LOCKED` has lately had to look into each table, which is about how many workers share that queue.
//!
//! Every candidate costs a row and a question to its checker, and too few cost another round trip.

use std::cell::RefCell;

use catalog::Oid;
use protocol::HashMap;

/// Beyond this many tables, all are forgotten and learned again.
const MOST_TABLES: usize = 1024;
/// Offered besides, for rivals that have only just come.
const SPARE_CANDIDATES: usize = 12;
const MOST_SKIPPED: usize = 2048;

/// For each table, the most rows that were lately skipped. Each statement takes a sixteenth off that.
#[derive(Default)]
pub struct Queues(RefCell<HashMap<Oid, usize>>);

impl Queues {
    /// How many rows to offer at first, in order to get `wanted`.
    pub fn candidates_for(&self, table: Oid, wanted: usize) -> usize {
        let skipped = self.0.borrow().get(&table).copied().unwrap_or(0);
        wanted.saturating_add(skipped + skipped / 4 + SPARE_CANDIDATES)
    }

    pub fn note_skipped(&self, table: Oid, rows: usize) {
        let mut tables = self.0.borrow_mut();
        if tables.len() >= MOST_TABLES {
            tables.clear();
        }
        let skipped = tables.entry(table).or_default();
        *skipped = (*skipped - skipped.div_ceil(16)).max(rows.min(MOST_SKIPPED));
    }
}
