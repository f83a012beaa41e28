//! Sending all that a transaction will wait for beside the request for its snapshot.
//!
//! A call or a pipeline often has all of its keys in its first message. Its first lock request, its check and its lookups
//! then leave at once, at a [tentative](super::tentative) snapshot, and the statement begins when all are answered.
//! A grant shows that its rows are the same at the fresh snapshot, but for others' deltas to columns that are not read.
//!
//! Invariant: such a [`Counted`] row is given only to a read of the columns that the grant has covered, and all that is
//! ever written over it is a delta for which the grant had room. Anything else has the statement run again without it.

use super::State;
use super::buffer::Write;
use crate::commit::grants::{Evidence, Promise};
use crate::oneshot::Receiver;
use crate::{Error, Reading, Result, Transaction};
use bytes::Bytes;
use futures_util::future::select;
use protocol::message::check::Counter;
use protocol::message::read::Answer;
use protocol::row::{self, Cell, Columns, Filter};
use protocol::{Epoch, Key};
use std::pin::pin;
use std::time::Duration;

/// The lookups that have left with the check.
pub(super) struct HeadStart {
    snapshot: Epoch,
    awaited: Vec<(Key, Receiver<Result<Answer>>)>,
    rows: Vec<(Key, Option<Bytes>)>,
}

/// A row of an earlier epoch than the transaction's snapshot, whose counters may have changed since.
pub(crate) struct Counted {
    key: Key,
    row: Option<Bytes>,
    epoch: Epoch,
    promise: Promise,
    /// The running statement has been given it.
    is_used: bool,
}

impl Counted {
    pub(super) fn end_statement(&mut self) {
        self.is_used = false;
    }
}

impl Transaction {
    /// Sends whatever has been foreseen, if no row has been looked up yet. `None` if that includes no lookup.
    pub(super) fn take_head_start(&self) -> Option<Box<HeadStart>> {
        let (lock, check) = {
            let State { predictor, tentative, .. } = &mut *self.state();
            tentative.as_ref().filter(|it| it.read.is_empty())?;
            predictor.take_head_start()
        };
        let has_sent_lock = lock.is_some_and(|(keys, mode)| self.request_foreseen_lock(&keys, mode));
        match &check {
            Some(expected) => self.ask_ahead(expected),
            // The lock request has carried a check of its own rows.
            None if has_sent_lock => {}
            None => return None,
        }
        self.state().predictor.last_check = check;
        let state = &*self.state();
        let (snapshot, attempt) = (state.snapshot()?, state.early_attempt?);
        let is_asked_about = |key: &&Key| {
            self.database
                .attempts(|it| it.early(attempt).is_some_and(|it| it.is_granted_early(key).is_some()))
        };
        let keys = state.predictor.due_reads().iter().filter(is_asked_about).filter(|it| !self.is_cached(it));
        let awaited = keys.map(|key| (key.clone(), self.start_lookup(state, key, snapshot))).collect();
        Some(Box::new(HeadStart { snapshot, awaited, rows: Vec::new() }))
    }

    /// Waits for its rows and its grants, but no longer than `limit`. Whatever is late is fetched again.
    pub(super) async fn await_head_start(&self, start: &mut HeadStart, limit: Duration) {
        let arrivals = async {
            while let Some((key, answer)) = start.awaited.pop() {
                if let Ok(Answer::Row(row)) = answer.await {
                    start.rows.push((key, row));
                }
            }
            let is_open = |id: &_| self.database.attempts(|it| it.early(*id).is_some_and(|it| it.is_open()));
            while let Some(attempt) = { self.state().early_attempt }.filter(is_open) {
                self.database.await_early(attempt).await;
            }
        };
        select(pin!(arrivals), pin!(self.database.sleep(limit))).await;
    }

    /// Keeps the rows that are good at the snapshot to which `state` has just moved.
    pub(super) fn finish_head_start(&self, state: &mut State, start: HeadStart) {
        let (from, Some(to)) = (start.snapshot, state.snapshot()) else { return };
        let generation = self.database.stream(|stream| stream.generation);
        let is_granted = self.database.attempts(|attempts| {
            let grants = state.early_attempt.and_then(|attempt| attempts.early(attempt));
            for (key, row) in start.rows {
                let promise = grants
                    .filter(|it| it.evidence_of_access(&key, from, to, generation) == Evidence::Unchanged)
                    .and_then(|it| it.promise(&key));
                match promise {
                    Some(promise) if from < to && promise.columns != Columns::ALL => {
                        state.counted.push(Counted { key, row, epoch: from, promise, is_used: false })
                    }
                    None if from < to => {}
                    _ => state.nearby.keep(key, row),
                }
            }
            grants.is_some_and(|it| it.are_complete())
        });
        let verdict = if is_granted { "is granted" } else { "is in vain" };
        state.trace.note(format_args!("its head start {verdict}"));
        self.database.count(|counters| counters.head_starts += u64::from(is_granted));
        // The holder of a row for which it now queues may want its other keys.
        if !is_granted && state.predictor.note_vain_head_start() {
            self.abandon_early_checks(state);
        }
    }
}

impl State {
    pub(super) fn has_counted_row(&self, key: &Key) -> bool {
        self.counted.iter().any(|it| it.key == *key)
    }

    fn place_of_counted_row(&self, key: &Key, reading: Reading, tested: Columns) -> Option<usize> {
        let (Reading::Columns(read) | Reading::Required(read)) = reading else { return None };
        self.counted.iter().position(|it| it.key == *key && it.promise.columns.includes(read.union(tested)))
    }

    /// Whether there is one that will do for this `reading`, and for filters on the `tested` columns.
    pub(super) fn has_counted_row_for(&self, key: &Key, reading: Reading, tested: Columns) -> bool {
        self.place_of_counted_row(key, reading, tested).is_some()
    }

    #[inline]
    pub(super) fn use_counted_row(
        &mut self,
        key: &Key,
        reading: Reading,
        tested: Columns,
    ) -> Option<Option<Bytes>> {
        let place = self.place_of_counted_row(key, reading, tested)?;
        self.counted[place].is_used = true;
        Some(self.counted[place].row.clone())
    }

    /// Due before a read. A write may have acted on the counters that it has seen, and now be reading them to confirm that.
    #[inline]
    pub(super) fn require_one_version(
        &mut self,
        keys: &[Key],
        reading: Reading,
        filters: &[Filter],
    ) -> Result<()> {
        let is_superseded = |it: &Counted| {
            it.is_used
                && keys.contains(&it.key)
                && !self.has_counted_row_for(&it.key, reading, Filter::columns(filters))
        };
        if self.statement_is_writing && self.counted.iter().any(is_superseded) {
            return Err(self.do_without_counted_rows());
        }
        Ok(())
    }

    /// Due before `keys` are locked or replaced, since a new row is made of all the cells of the old.
    #[inline]
    pub(crate) fn require_whole_rows(&mut self, keys: &[Key]) -> Result<()> {
        if self.counted.is_empty() {
            return Ok(());
        } else if self.counted.iter().any(|it| it.is_used && keys.contains(&it.key)) {
            return Err(self.do_without_counted_rows());
        }
        self.counted.retain(|it| !keys.contains(&it.key));
        Ok(())
    }

    /// Due after a delta. If the values that it has seen are a counted row's, they are those of that row's epoch.
    #[inline]
    pub(super) fn settle_delta(&mut self, key: &Key) -> Result<()> {
        let Some(counted) = self.counted.iter().find(|it| it.is_used && it.key == *key) else {
            return Ok(());
        };
        let (Some(Write::Add { counters, .. }), Some(row)) = (self.writes.get(key), &counted.row) else {
            return Ok(());
        };
        let is_from_row = |counter: &Counter| {
            let cell = row::cells(row).nth(counter.column.into());
            matches!(cell, Some(Ok(Cell::Number { mantissa, .. })) if mantissa == counter.base)
        };
        let has_room = |counter: &Counter| {
            counted.promise.allowances.iter().any(|allowance| allowance.includes(counter.allowance()))
        };
        if counters.iter().any(|it| is_from_row(it) && !has_room(it)) {
            return Err(self.do_without_counted_rows());
        }
        let date = |it: &Counter| if is_from_row(it) { Counter { as_of: counted.epoch, ..*it } } else { *it };
        let dated = counters.iter().map(date).collect();
        self.writes.rebase(key, dated);
        Ok(())
    }

    #[cold]
    pub(super) fn do_without_counted_rows(&mut self) -> Error {
        self.trace.note(format_args!("its head start has not covered what it does"));
        self.counted.clear();
        self.undo_statement();
        Error::Rerun
    }
}
