//! A short read has one time limit for all of its lookups together.
//!
//! A statement that has read much, or has gone to storage many times, is a long one. It is making progress, and must
//! not fail for a few stalls that have nothing to do with each other. So each of its lookups has the limit to itself.
//!
//! Storage may also cut a page short after a few long rows. Whether three or a million follow shows only at the
//! scan's end, so until then the statement is treated as a long one.

use crate::state::{State, Transaction};
use protocol::message::read::{Answer, Page, Scan};
use protocol::{KeyRange, Time, limits};
use std::ops::Range;
use std::time::Duration;

/// Past either of these, a statement is long.
const MOST_EXCHANGES: usize = 32;
const MOST_ROWS: usize = 1000;

/// What a statement has had from storage so far.
#[derive(Default)]
pub(crate) struct ShortRead {
    exchanges: usize,
    rows: usize,
    /// What is left of the scans that have had a page cut short. With too many, the statement is long.
    unfinished: Vec<KeyRange>,
    /// For how long some lookup has gone unanswered.
    unanswered: Duration,
    /// How much of that is part of [`State::waited`]: all, or nothing while a scan is unfinished.
    charged: Duration,
    /// Lookups that are under way together count once.
    counted_until: Time,
}

impl ShortRead {
    pub fn begin(now: Time) -> ShortRead {
        ShortRead { counted_until: now, ..ShortRead::default() }
    }

    fn has_become_long(&self) -> bool {
        self.exchanges > MOST_EXCHANGES || self.rows > MOST_ROWS || self.unfinished.len() > limits::SHORT_LIST
    }
}

impl Transaction {
    /// Counts the wait for a `lookup` that precedes the statement against its timeout, but for the time in which rows arrive.
    pub async fn count_wait_for<T>(&self, lookup: impl Future<Output = T>) -> T {
        let arriving = || self.state().inflow.borrow().time;
        let (began, arriving_before) = (self.database.now(), arriving());
        let answer = lookup.await;
        self.count_wait((self.database.now() - began).saturating_sub(arriving() - arriving_before));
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
        if read.unfinished.is_empty() {
            let time = wait.end - wait.start.max(read.counted_until);
            read.unanswered += time.saturating_sub(arriving);
        }
        read.counted_until = wait.end;
        self.charge_short_read();
    }

    /// Follows a scan from the first page that is cut short to its end.
    pub(super) fn count_page(&mut self, scan: &Scan, page: &Page) {
        let Some(read) = &mut self.short_read else { return };
        let continued = read.unfinished.iter().position(|rest| rest.covers(&scan.range));
        let is_cut_short = page.rest.is_some() && given_rows(page) < scan.limit as usize;
        if continued.map(|place| read.unfinished.swap_remove(place)).is_some() || is_cut_short {
            read.rows += page.examined.saturating_sub(given_rows(page));
            read.unfinished.extend(page.rest.clone());
            self.charge_short_read();
        }
    }

    /// Writers and patient reads have a limit of their own.
    fn charge_short_read(&mut self) {
        let Some(read) = &mut self.short_read else { return };
        self.waited = self.waited.saturating_sub(std::mem::take(&mut read.charged));
        if read.has_become_long() || self.statement_is_writing || self.reads_patiently {
            self.short_read = None;
        } else if read.unfinished.is_empty() {
            read.charged = read.unanswered;
            self.waited += read.charged;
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
