//! A short read has one time limit for all of its lookups together.
//!
//! A statement that has read much, or has gone to storage many times, is a long one. It is making progress, and must
//! not fail for a few stalls that have nothing to do with each other. So each of its lookups has the limit to itself.
//!
//! Storage may also cut a page short after a few long rows. Whether three or a million follow shows only at the
//! scan's end, so until then only a [stall](STALL) counts, and not the many short waits of a slow replica.

use crate::Result;
use crate::state::{Savepoint, State, Transaction};
use protocol::message::read::{Answer, Page, Scan};
use protocol::{Epoch, KeyRange, Time, limits, timing};
use std::ops::Range;
use std::time::Duration;

/// Past either of these, a statement is long.
const MOST_EXCHANGES: usize = 32;
const MOST_ROWS: usize = 1000;
/// Storage that sends nothing for this long is standing still, and is not just slow at long rows.
const STALL: Duration = timing::STEP_TIMEOUT;
/// To the sequencer's leader, from there to its followers, and a wait for each of those that was under way.
const ROUND_TRIPS_PER_SNAPSHOT: u32 = 4;

/// What a statement has had from storage so far.
#[derive(Default)]
pub(crate) struct ShortRead {
    exchanges: usize,
    rows: usize,
    /// What is left of the scans that have had a page cut short. With too many, the statement is long.
    unfinished: Vec<KeyRange>,
    /// The part of [`State::waited`] that is given back at the next snapshot, since such waits do not add up.
    usual_snapshot_wait: Duration,
    snapshots: usize,
    /// The short waits that count only while the statement has taken few snapshots.
    early_snapshot_waits: Duration,
    /// Lookups that are under way together count once.
    counted_until: Time,
}

impl ShortRead {
    pub fn begin(now: Time) -> ShortRead {
        ShortRead { counted_until: now, ..ShortRead::default() }
    }

    /// Short waits for snapshots add up as those for storage do: until there have been many. From then on only stalls do.
    /// What the `distance` between zones explains never does, or a routine would fail there with no fault.
    fn count_snapshot(&mut self, wait: Duration, distance: Duration) {
        self.rows += 1;
        self.snapshots += 1;
        let short_wait = if wait < timing::FAILURE_TIMEOUT { wait } else { Duration::ZERO };
        self.usual_snapshot_wait = short_wait.min(ROUND_TRIPS_PER_SNAPSHOT * distance);
        let delay = short_wait - self.usual_snapshot_wait;
        if delay < timing::STALL {
            self.early_snapshot_waits += delay;
        }
        if self.snapshots > MOST_EXCHANGES {
            self.usual_snapshot_wait += std::mem::take(&mut self.early_snapshot_waits);
        }
    }

    fn has_become_long(&self) -> bool {
        self.exchanges > MOST_EXCHANGES || self.rows > MOST_ROWS || self.unfinished.len() > limits::SHORT_LIST
    }
}

/// Gives a transaction its short read back when it is dropped.
struct SetAside<'a>(&'a Transaction, Option<ShortRead>);

impl Drop for SetAside<'_> {
    fn drop(&mut self) {
        if let Some(read) = self.1.take() {
            self.0.state().short_read = Some(read);
        }
    }
}

impl Transaction {
    /// A fresh epoch. A short read, whose routines may take many, waits only for what is left of its time.
    pub(super) async fn await_further_snapshot(&self) -> Result<Epoch> {
        let before = {
            let state = &mut *self.state();
            state.end_short_read_if_long();
            let waited = state.waited;
            state
                .short_read
                .as_ref()
                .map_or(Duration::ZERO, |read| waited.saturating_sub(read.usual_snapshot_wait))
        };
        let (fresh, waited) = self.database.fresh_epoch(before).await?;
        let (state, own) = (&mut *self.state(), waited.saturating_sub(before));
        state.waited = waited;
        if let Some(read) = &mut state.short_read {
            read.count_snapshot(own, self.database.distance());
        }
        Ok(fresh)
    }

    /// As [`Self::rollback_to`], for a routine's handler. A short read gets no more time by that.
    pub fn rollback_within_statement(&self, savepoint: Savepoint) {
        let waited = self.state().waited;
        self.rollback_to(savepoint);
        if self.state().short_read.is_some() {
            self.count_wait(waited);
        }
    }

    /// For a `lookup` that only prepares the statement, or a part of it. Its rows do not make a read long, and its wait counts
    /// against the timeout of a short one, but for the time in which they arrive.
    pub async fn count_wait_for<T>(&self, lookup: impl Future<Output = T>) -> T {
        let arriving = || self.state().inflow.borrow().time;
        let (began, arriving_before) = (self.database.now(), arriving());
        let short_read = SetAside(self, self.state().short_read.take());
        let answer = lookup.await;
        drop(short_read);
        if !self.state().has_outgrown_short_read {
            self.count_wait((self.database.now() - began).saturating_sub(arriving() - arriving_before));
        }
        answer
    }
}

impl State {
    /// Counts the `wait` for so many `rows` against the timeout of a short read, but for the time in which they were `arriving`.
    pub(super) fn count_exchange(&mut self, wait: Range<Time>, arriving: Duration, rows: usize) {
        self.exchanges += 1;
        let Some(read) = &mut self.short_read else { return };
        read.exchanges += 1;
        read.rows += rows;
        let silence = (wait.end - wait.start.max(read.counted_until)).saturating_sub(arriving);
        if read.unfinished.is_empty() || silence >= STALL {
            self.waited += silence;
        }
        read.counted_until = wait.end;
        self.end_short_read_if_long();
    }

    /// For a part of a [divided wave](crate::admission::first_waves), whose waits would not have added up had it gone whole.
    pub(super) fn count_rows_passed_over(&mut self, rows: usize) {
        self.short_read.iter_mut().for_each(|read| read.rows += rows);
        self.end_short_read_if_long();
    }

    /// Follows a scan from the first page that is cut short to its end.
    pub(super) fn count_page(&mut self, scan: &Scan, page: &Page) {
        let Some(read) = &mut self.short_read else { return };
        let continued = read.unfinished.iter().position(|rest| rest.covers(&scan.range));
        let is_cut_short = page.rest.is_some() && given_rows(page) < scan.limit as usize;
        if continued.map(|place| read.unfinished.swap_remove(place)).is_some() || is_cut_short {
            read.rows += page.examined.saturating_sub(given_rows(page));
            read.unfinished.extend(page.rest.clone());
            self.end_short_read_if_long();
        }
    }

    /// Gives the time back once the statement is long. Writers and patient reads have a limit of their own.
    fn end_short_read_if_long(&mut self) {
        let is_patient = self.statement_is_writing || self.reads_patiently;
        if self.short_read.take_if(|read| is_patient || read.has_become_long()).is_some() {
            (self.waited, self.has_outgrown_short_read) = (Duration::ZERO, true);
        }
    }
}

pub(super) fn rows_in(answers: &[Option<Answer>]) -> usize {
    let rows = |answer: &Answer| if let Answer::Page(page) = answer { given_rows(page) } else { 1 };
    answers.iter().flatten().map(rows).sum()
}

fn given_rows(page: &Page) -> usize {
    page.rows.len() + page.groups.len()
}
