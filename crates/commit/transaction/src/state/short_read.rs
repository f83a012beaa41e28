//! A short read has one time limit for all of its lookups together.
//!
//! A statement that has read much, or has gone to storage many times, is a long one. It is making progress, and must
//! not fail for a few stalls that have nothing to do with each other. So each of its lookups has the limit to itself.

use crate::state::State;
use protocol::Time;
use protocol::message::read::Answer;
use std::ops::Range;
use std::time::Duration;

/// Past either of these, a statement is long.
const MOST_EXCHANGES: usize = 32;
const MOST_ROWS: usize = 1000;

/// What a statement has had from storage so far.
pub(crate) struct ShortRead {
    exchanges: usize,
    rows: usize,
    /// For how long some lookup has gone unanswered.
    unanswered: Duration,
    /// Lookups that are under way together count once.
    counted_until: Time,
}

impl ShortRead {
    pub fn begin(now: Time) -> ShortRead {
        ShortRead { exchanges: 0, rows: 0, unanswered: Duration::ZERO, counted_until: now }
    }
}

impl State {
    /// Counts the `wait` for some `answers` against the patience of a short read. Writers have a limit of their own.
    /// Each scan has asked for at least `page_rows`.
    pub(super) fn count_exchange(&mut self, wait: Range<Time>, answers: &[Option<Answer>], page_rows: u32) {
        let Some(read) = &mut self.short_read else { return };
        let rows = |answer: &Answer| match answer {
            Answer::Page(page) => match page.rows.len() + page.groups.len() {
                // Storage has stopped short, after filtering or folding all that it does for one page.
                given if page.rest.is_some() && given < page_rows as usize => MOST_ROWS + 1,
                given => given,
            },
            _ => 1,
        };
        read.exchanges += 1;
        read.rows += answers.iter().flatten().map(rows).sum::<usize>();
        let is_long = read.exchanges > MOST_EXCHANGES || read.rows > MOST_ROWS;
        if is_long || self.statement_is_writing || self.reads_patiently {
            self.waited = self.waited.saturating_sub(read.unanswered);
            self.short_read = None;
            return;
        }
        let time = wait.end - wait.start.max(read.counted_until);
        (read.unanswered, read.counted_until) = (read.unanswered + time, wait.end);
        self.waited += time;
    }
}
