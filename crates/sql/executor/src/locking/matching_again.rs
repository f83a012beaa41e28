//! Under READ COMMITTED, where a recheck cannot decide, the statement looks for the matches of its rows again.
//!
//! By then it holds all the rows that it has found. Its next run reads them as they are now, and all else as at first.
//!
//! Invariant: as in PostgreSQL, that run takes no row that has come since.

use context::failure::{Failure, Outcome};
use planner::expression::Slot;
use protocol::{Epoch, Key};
use transaction::FoundRows;

use crate::Execution;

impl Execution<'_> {
    /// Whether it can be run again by itself, and has only one write or lock, which may find all of its rows first.
    pub(super) fn may_match_again(&self) -> bool {
        let nesting = &self.program.nesting;
        (self.caller.is_none() || self.runs.may_repeat_alone)
            && nesting.targets.len() == 1
            && !nesting.changes_row_by_row
    }

    /// Returns what has the statement run again for the rows at these `keys`.
    pub(super) fn match_again(&self, keys: Vec<Key>, found_at: Epoch) -> Failure {
        self.keep_for_next_run(Some(FoundRows::new(keys, None)));
        if !self.runs.may_repeat_alone {
            return self.transaction.restart_statement().into();
        }
        self.runs.must_repeat.set(Some(found_at));
        transaction::Error::Rerun.into()
    }

    /// The rows that an earlier run has left for the table at the slot `first`, if any, and the snapshot at which this
    /// run is then going to find its rows. They must be [kept](Self::keep_for_next_run) again.
    pub(super) async fn rows_to_match_again(
        &self,
        first: Slot,
        found_at: Epoch,
    ) -> Outcome<(Option<FoundRows>, Epoch)> {
        let earlier = match self.runs.may_repeat_alone {
            _ if !self.may_match_again() => None,
            true => self.runs.rows_to_match.take().map(|it| *it),
            false => {
                self.transaction.swap_found_rows(None).filter(|_| self.transaction.first_run().is_some())
            }
        };
        if earlier.is_none() {
            return Ok((None, found_at));
        }
        self.runs.present_scan.set(Some(first));
        Ok((earlier, self.transaction.snapshot().await?))
    }

    pub(super) fn keep_for_next_run(&self, rows: Option<FoundRows>) {
        match rows {
            None => {}
            Some(rows) if self.runs.may_repeat_alone => self.runs.rows_to_match.set(Some(Box::new(rows))),
            Some(rows) => _ = self.transaction.swap_found_rows(Some(rows)),
        }
    }
}
