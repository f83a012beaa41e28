//! How many of a failed write's rows PostgreSQL would have returned. A `RETURN QUERY` whose error is caught keeps those.
//!
//! There, a row's keys are checked before it is returned, and foreign keys and AFTER triggers come after the last row.
//! Here the keys are checked later too, so each change is noted with the number of rows that came before it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};

use catalog::Oid;

#[derive(Default)]
pub(crate) struct Returned {
    rows: Cell<usize>,
    /// That number, for each of a table's changes that have yet to pass.
    unwritten: RefCell<BTreeMap<Oid, VecDeque<usize>>>,
    /// And for the change that has failed.
    failed: Cell<Option<usize>>,
}

impl Returned {
    pub fn note_row(&self) {
        self.rows.update(|rows| rows + 1);
    }

    pub fn note_change(&self, table: Oid) {
        self.unwritten.borrow_mut().entry(table).or_default().push_back(self.rows.get());
    }

    /// The first so many of a table's unwritten `changes` have passed.
    pub fn note_written(&self, table: Oid, changes: usize) {
        if let Some(unwritten) = self.unwritten.borrow_mut().get_mut(&table) {
            unwritten.drain(..changes.min(unwritten.len()));
        }
    }

    /// The one at this `place` among them cannot pass.
    pub fn note_failure(&self, table: Oid, place: usize) {
        let rows = self.unwritten.borrow().get(&table).and_then(|unwritten| unwritten.get(place).copied());
        self.failed.update(|known| known.into_iter().chain(rows).min());
    }

    /// How many rows came before the earliest change that is known to fail.
    pub fn first_failed(&self) -> Option<usize> {
        self.failed.get()
    }

    /// If the statement `had_made_all` its rows, an error that no change is blamed for counts against the first that is left.
    pub fn before_failure(&self, had_made_all: bool) -> usize {
        let unwritten = self.unwritten.borrow();
        let first_left = governor::paced(unwritten.values()).filter_map(|it| it.front().copied()).min();
        self.failed.get().or(first_left.filter(|_| had_made_all)).unwrap_or(self.rows.get())
    }
}
