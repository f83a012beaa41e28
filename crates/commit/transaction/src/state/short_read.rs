//! A short read has one time limit for all of its lookups together.
//!
//! A statement that has read much, or has gone to storage many times, is a long one. It is making progress, and must
//! not fail for a few stalls that have nothing to do with each other. So each of its lookups has the limit to itself.
//!
//! A page may also end for its bytes. That makes no statement long, but the time that those bytes need is no stall.
//! Their journey is measured as they arrive. Storage's work on them cannot be seen from here, so it has an allowance.

use crate::state::State;
use protocol::message::read::{Answer, Page};
use protocol::{Time, limits};
use std::ops::Range;
use std::time::Duration;

/// Past either of these, a statement is long.
const MOST_EXCHANGES: usize = 32;
const MOST_ROWS: usize = 1000;
/// A page that is cut short after this many bytes has long rows.
const LONG_PAGE_BYTES: usize = limits::FULL_BUFFER_BYTES;
/// Even a crowded storage node gets through this much for one reader.
const SLOWEST_BYTES_PER_SECOND: f64 = (16 << 20) as f64;

/// What a statement has had from storage so far.
pub(crate) struct ShortRead {
    exchanges: usize,
    rows: usize,
    /// For how long some lookup has gone unanswered.
    unanswered: Duration,
    has_long_rows: bool,
    /// Lookups that are under way together count once.
    counted_until: Time,
}

impl ShortRead {
    pub fn begin(now: Time) -> ShortRead {
        ShortRead {
            exchanges: 0,
            rows: 0,
            unanswered: Duration::ZERO,
            has_long_rows: false,
            counted_until: now,
        }
    }
}

impl State {
    /// Counts the `wait` for some `answers` against the patience of a short read. Writers have a limit of their own.
    /// Bytes were arriving for the `transfer` of that time. Each scan has asked for at least `page_rows`.
    pub(super) fn count_exchange(
        &mut self,
        wait: Range<Time>,
        transfer: Duration,
        answers: &[Option<Answer>],
        page_rows: u32,
    ) {
        let Some(read) = &mut self.short_read else { return };
        // Storage has stopped short, after all that it does for one page.
        let is_cut_short = |answer: &Answer| matches!(answer, Answer::Page(page) if page.rest.is_some() && given_rows(page) < page_rows as usize);
        let (has_toiled, mut bytes) = (answers.iter().flatten().any(is_cut_short), 0);
        read.exchanges += 1;
        for answer in answers.iter().flatten() {
            let Answer::Page(page) = answer else {
                read.rows += 1;
                continue;
            };
            read.rows += if has_toiled { page.effort.rows } else { given_rows(page) };
            bytes += page.effort.bytes;
        }
        read.has_long_rows |= has_toiled && bytes >= LONG_PAGE_BYTES;
        let is_long = read.exchanges > MOST_EXCHANGES || read.rows > MOST_ROWS;
        if is_long || self.statement_is_writing || self.reads_patiently {
            self.waited = self.waited.saturating_sub(read.unanswered);
            self.short_read = None;
            return;
        }
        let mut time = wait.end - wait.start.max(read.counted_until);
        if read.has_long_rows {
            time = time
                .saturating_sub(transfer + Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_SECOND));
        }
        (read.unanswered, read.counted_until) = (read.unanswered + time, wait.end);
        self.waited += time;
    }
}

fn given_rows(page: &Page) -> usize {
    page.rows.len() + page.groups.len()
}
