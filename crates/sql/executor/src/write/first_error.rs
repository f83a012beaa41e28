//! The error of a write that has two reasons to fail.
//!
//! PostgreSQL checks a row's keys before it makes the next row. Here they are checked at the statement's end. So when a row
//! fails, the keys of the earlier ones are checked after all, and a duplicate among them is the error that is reported.

use std::ops::Range;

use catalog::Oid;
use context::failure::Failure;
use planner::plan::{Layout, Write};
use types::{Error, code};

use super::apply::{Change, Changes, write_part};
use super::change_list::Noted;
use super::may_change_unique_keys;
use crate::Execution;
use crate::query::memory::Spool;
use crate::routine::exception::may_be_caught;

/// Of an update that has failed, and had found all of its rows.
pub(crate) struct Unreached {
    table: Oid,
    /// The removal of those that might yet have given up their keys.
    removals: Vec<Change>,
}

/// Whether some row's values may be the cause, and not a wait, a limit or an operator's order.
pub fn is_of_a_row(failure: &Failure) -> bool {
    const OTHER_CLASSES: [&str; 6] = ["40", "53", "54", "55", "57", "XX"];
    let is_of_other_class =
        |error: &Error| OTHER_CLASSES.iter().any(|class| error.code.as_str().starts_with(class));
    matches!(failure, Failure::Sql(error) if error.is_raised || may_be_caught(error) && !is_of_other_class(error))
}

fn is_catchable(error: &Error) -> bool {
    may_be_caught(error) && error.code != code::QUERY_CANCELED
}

/// Whether `change` is an update that may give its row another key, which no other row may have.
fn shifts_a_key(layout: &Layout, change: &Change) -> bool {
    let Change::Row { old: Some(old), new: Some(new) } = change else { return false };
    let mut keys =
        layout.table.indexes.iter().enumerate().filter(|it| it.1.is_unique() || it.1.exclusion.is_some());
    keys.any(|(index, _)| !layout.leaves_alone(index, old, new))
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
        let (Failure::Sql(error), layout) = (failure, &write.layout) else { return };
        let may_matter = self.returned().is_some() || is_of_a_row(failure) && may_change_unique_keys(write);
        if !may_matter
            || self.program.nesting.changes_row_by_row
            || write.action.has_deltas()
            || layout.family.is_some()
        {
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
        let removals = governor::paced(places).map(removal).collect();
        self.interference.unreached.set(Some(Box::new(Unreached { table: layout.table.oid, removals })));
    }

    /// As [`Self::earliest_failure`], for a statement that has kept its `earlier` rows to itself.
    pub async fn earliest_failure_after(&self, earlier: Changes, failure: Failure) -> Failure {
        self.changes.borrow_mut().push(earlier);
        self.earliest_failure(failure).await
    }

    /// Checks the keys of the rows that were made before `failure`, by writing them. They are undone with the statement.
    pub async fn earliest_failure(&self, failure: Failure) -> Failure {
        let returned = self.returned();
        let is_kept = returned.is_some() && matches!(&failure, Failure::Sql(error) if is_catchable(error));
        if !is_kept && !is_of_a_row(&failure) {
            return failure;
        }
        let (wait, mut earliest) = (Some(self.context.lock_wait()), failure);
        let (mut unreached, broken) = (self.interference.unreached.take(), Some(&self.interference.broken));
        for mut changes in self.changes.take() {
            let shifts_keys = governor::paced(&changes.rows).any(|it| shifts_a_key(&changes.layout, it));
            let inserts =
                governor::paced(&changes.rows).any(|it| matches!(it, Change::Row { old: None, .. }));
            let removals = unreached.take_if(|it| it.table == changes.layout.table.oid).map(|it| it.removals);
            // A key is no duplicate if a row that an update did not reach might have freed it. An upsert's rows have an order.
            let is_duplicate_sure =
                removals.is_some() || !shifts_keys || self.program.nesting.targets.is_empty();
            if returned.is_none() && !(is_duplicate_sure && (shifts_keys || inserts)) {
                continue;
            }
            changes.rows.extend(removals.into_iter().flatten());
            let blamed = returned.map(|it| it.first_failed());
            match write_part(self.context, self.transaction, &changes, wait, Noted::NotYet, broken, returned)
                .await
            {
                Ok(()) => {}
                Err(Failure::Sql(error)) if is_catchable(&error) => match returned {
                    Some(returned) if Some(returned.first_failed()) != blamed && is_duplicate_sure => {
                        earliest = error.into()
                    }
                    None if error.code == code::UNIQUE_VIOLATION
                        || error.code == code::EXCLUSION_VIOLATION =>
                    {
                        return error.into();
                    }
                    _ => {}
                },
                Err(failure) => return failure,
            }
        }
        earliest
    }
}
