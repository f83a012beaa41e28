//! How old the rows are that a running statement holds.
//!
//! A [refresh](super::refresh) vouches only for the columns that were used, and for no candidate of a search. But a statement
//! holds whole rows, from which it makes new rows, index entries and deltas. As a rule a move of the snapshot has it run
//! again. A few do not, such as the one [before a draw](Transaction::lock_rows_of_deltas), and then the checkers, who judge
//! from the snapshot on, would take those rows for new.
//!
//! Invariant: no row is locked or counted on that may have changed since its statement first fetched one. Every fetch, move,
//! lock and delta passes through here, so whoever moves the snapshot has nothing to remember. READ COMMITTED has no deltas,
//! and its statements follow their rows to each new snapshot themselves.

use super::State;
use crate::{Error, Isolation, Result, Transaction};
use protocol::{Epoch, Key};

#[derive(Default)]
pub(super) struct Fetched {
    /// The snapshot at which the innermost running statement first fetched a row.
    since: Option<Epoch>,
    /// Where the snapshot last went without proof that whole rows are the same there.
    moved_to: Epoch,
    /// Tells the runs of statements apart.
    run: u64,
}

/// See [`Transaction::fetch_apart`].
#[must_use]
pub struct FetchingApart<'a> {
    transaction: &'a Transaction,
    callers_since: Option<Epoch>,
    run: u64,
}

impl Fetched {
    #[inline]
    pub fn note(&mut self, snapshot: Option<Epoch>) {
        self.since = self.since.or(snapshot);
    }

    pub fn note_move(&mut self, to: Epoch) {
        self.moved_to = to;
    }

    /// For the beginning of a run of the client's statement, which holds no rows yet.
    pub fn forget(&mut self) {
        (self.since, self.run) = (None, self.run + 1);
    }
}

impl Drop for FetchingApart<'_> {
    fn drop(&mut self) {
        let fetched = &mut self.transaction.state().fetched;
        if fetched.run == self.run {
            fetched.since = self.callers_since;
        }
    }
}

impl State {
    /// The snapshot of the statement's oldest rows, if that has been left since.
    #[inline]
    fn snapshot_of_old_rows(&self) -> Option<Epoch> {
        let Fetched { since, moved_to, .. } = self.fetched;
        since.filter(|&since| since < moved_to && self.isolation != Isolation::ReadCommitted)
    }

    /// Due before a delta, which is dated with the present snapshot. The checker would add all changes since an earlier
    /// date to its value, so that date would be just as wrong for a row that was fetched later.
    pub(super) fn require_no_old_rows(&mut self) -> Result<()> {
        if self.snapshot_of_old_rows().is_none() {
            return Ok(());
        }
        self.undo_statement();
        Err(Error::Rerun)
    }
}

impl Transaction {
    /// For a routine's statement, which locks and changes only rows that it has fetched itself. While the result lasts,
    /// the older rows of its callers do not count against it. To leave this out costs only needless reruns.
    #[inline]
    pub fn fetch_apart(&self) -> FetchingApart<'_> {
        let fetched = &mut self.state().fetched;
        FetchingApart { transaction: self, callers_since: fetched.since.take(), run: fetched.run }
    }

    #[inline]
    pub(crate) fn holds_old_rows(&self) -> bool {
        self.state().snapshot_of_old_rows().is_some()
    }

    /// Due with the lock of these `rows`, which tells only of changes after the snapshot. Fails with [`Error::Rerun`] if
    /// the statement may hold an older version of one.
    pub(crate) async fn require_unchanged_since_fetch(&self, rows: &[Key]) -> Result<()> {
        let Some(since) = self.state().snapshot_of_old_rows() else { return Ok(()) };
        if self.may_have_changed(rows, since, self.snapshot().await?).await? {
            return Err(self.restart_statement());
        }
        Ok(())
    }
}
