//! How many of a failed write's rows PostgreSQL would have returned. A `RETURN QUERY` whose error is caught keeps those.
//!
//! There, a row's keys are checked before it is returned, and foreign keys and AFTER triggers come after the last row.
//! Here the keys are checked later too, so each change is noted with the number of rows that came before it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use catalog::Oid;
use context::failure::Failure;
use planner::plan::Write;
use types::code;

use super::apply::{Change, write_part};
use super::change_list::Noted;
use crate::Execution;
use crate::query::memory::Spool;
use crate::routine::exception::may_be_caught;

#[derive(Default)]
pub(crate) struct Returned {
    rows: Cell<usize>,
    /// That number, for each of a table's changes that have yet to pass.
    unwritten: RefCell<BTreeMap<Oid, VecDeque<usize>>>,
    /// And for the change that has failed.
    failed: Cell<Option<usize>>,
    /// Present if an update has failed, and had found all of its rows: their table, and the removal of those that might
    /// yet have given up their keys.
    unreached: Cell<Option<(Oid, Vec<Change>)>>,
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

    /// If the statement `had_made_all` its rows, an error that no change is blamed for counts against the first that is left.
    pub fn before_failure(&self, had_made_all: bool) -> usize {
        let unwritten = self.unwritten.borrow();
        let first_left = governor::paced(unwritten.values()).filter_map(|it| it.front().copied()).min();
        self.failed.get().or(first_left.filter(|_| had_made_all)).unwrap_or(self.rows.get())
    }
}

impl Execution<'_> {
    /// The update `write` has met `failure` in the first of these `places` among its `rows`, and has changed none of them.
    pub(super) fn note_unreached(
        &self,
        write: &Write,
        rows: &Spool<'_>,
        mut places: Range<usize>,
        failure: &Failure,
    ) {
        let (Some(returned), Failure::Sql(error), layout) = (self.returned(), failure, &write.layout) else {
            return;
        };
        if self.program.nesting.changes_row_by_row || write.action.has_deltas() || layout.family.is_some() {
            return;
        }
        // A row that can have no new key keeps its old one.
        let is_null = |place: usize| error.column.as_deref() == Some(&*layout.table.columns[place].name);
        let mut unique = layout.indexes.iter().zip(&layout.table.indexes).filter(|it| it.1.is_unique());
        if error.code == code::NOT_NULL_VIOLATION
            && unique.any(|(index, _)| index.keys.iter().any(|key| key.reads(is_null)))
        {
            places.next();
        }
        let removal = |place| {
            rows.restore(place);
            Change::Row { old: Some(self.frame.borrow()[layout.slots(write.first)].to_vec()), new: None }
        };
        returned.unreached.set(Some((layout.table.oid, governor::paced(places).map(removal).collect())));
    }

    /// Checks the keys of the rows that were made before `failure`, by writing them. They are undone with the statement.
    pub(crate) async fn earliest_failure(&self, failure: Failure) -> Failure {
        if !matches!(&failure, Failure::Sql(error) if may_be_caught(error) && error.code != code::QUERY_CANCELED)
        {
            return failure;
        }
        let (wait, returned, mut earliest) = (Some(self.context.lock_wait()), self.returned(), failure);
        let blamed = || returned.and_then(|it| it.failed.get());
        let mut unreached = returned.and_then(|it| it.unreached.take());
        for mut changes in self.changes.take() {
            let known = blamed();
            // A key is no duplicate if a row that an update did not reach might have freed it.
            let is_duplicate_sure = match unreached.take_if(|it| it.0 == changes.layout.table.oid) {
                Some((_, removals)) => {
                    changes.rows.extend(removals);
                    true
                }
                None => governor::paced(&changes.rows).all(|it| matches!(it, Change::Row { old: None, .. })),
            };
            match write_part(
                self.context,
                self.transaction,
                &changes,
                wait,
                Noted::NotYet,
                Some(&self.interference.broken),
                returned,
            )
            .await
            {
                Ok(()) => {}
                Err(Failure::Sql(error)) if may_be_caught(&error) && error.code != code::QUERY_CANCELED => {
                    if blamed() != known && is_duplicate_sure {
                        earliest = error.into();
                    }
                }
                Err(failure) => return failure,
            }
        }
        earliest
    }
}
