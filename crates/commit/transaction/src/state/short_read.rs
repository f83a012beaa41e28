//! A short read has one time limit for all of its lookups together.
//!
//! A statement that has read much, or has gone to storage many times, is a long one. It is making progress, and must
//! not fail for a few stalls that have nothing to do with each other. So each of its lookups has the limit to itself.
//!
//! A page may also end for its bytes. That makes no statement long, but the time that those bytes need is no stall.
//! How much they need depends on the link and the disk, so the statement's own other pages are the measure.

use crate::state::State;
use protocol::message::read::{Answer, Page};
use protocol::{Time, limits};
use std::ops::Range;
use std::time::Duration;

/// Past either of these, a statement is long.
const MOST_EXCHANGES: usize = 32;
const MOST_ROWS: usize = 1000;
/// An exchange for this many bytes is a transfer…
const TRANSFER_BYTES: usize = limits::FULL_BUFFER_BYTES;
/// …and has stalled once it has taken this many times as long, for each byte, as is usual.
const TRANSFER_SLACK: f64 = 4.0;

/// What a statement has had from storage so far.
pub(crate) struct ShortRead {
    exchanges: usize,
    rows: usize,
    /// For how long some lookup has gone unanswered.
    unanswered: Duration,
    /// How long each took, and its bytes. There are no more than [`MOST_EXCHANGES`].
    transfers: Vec<(Duration, usize)>,
    /// Lookups that are under way together count once.
    counted_until: Time,
}

impl ShortRead {
    pub fn begin(now: Time) -> ShortRead {
        ShortRead {
            exchanges: 0,
            rows: 0,
            unanswered: Duration::ZERO,
            transfers: Vec::new(),
            counted_until: now,
        }
    }

    /// For how long it has waited, but for the time that its transfers needed.
    fn stalled(&self) -> Duration {
        let pace = |&(time, bytes): &(Duration, usize)| time.as_secs_f64() / bytes as f64;
        let mut paces = Vec::from_iter(self.transfers.iter().map(pace));
        paces.sort_unstable_by(f64::total_cmp);
        let Some(usual) = paces.get(paces.len().saturating_sub(1) / 2) else { return self.unanswered };
        let needed = |&(time, bytes): &(Duration, usize)| {
            time.min(Duration::from_secs_f64(TRANSFER_SLACK * usual * bytes as f64))
        };
        self.unanswered - self.transfers.iter().map(needed).sum::<Duration>()
    }
}

impl State {
    /// Counts the `wait` for some `answers` against the patience of a short read. Writers have a limit of their own.
    /// Each scan has asked for at least `page_rows`.
    pub(super) fn count_exchange(&mut self, wait: Range<Time>, answers: &[Option<Answer>], page_rows: u32) {
        let Some(read) = &mut self.short_read else { return };
        // Storage has stopped short, after all that it does for one page.
        let is_cut_short = |answer: &Answer| matches!(answer, Answer::Page(page) if page.rest.is_some() && given_rows(page) < page_rows as usize);
        let (has_toiled, mut bytes) = (answers.iter().flatten().any(is_cut_short), 0);
        read.exchanges += 1;
        for answer in answers.iter().flatten() {
            read.rows += match answer {
                Answer::Page(page) if has_toiled => {
                    bytes += page.effort.bytes;
                    page.effort.rows
                }
                Answer::Page(page) => given_rows(page),
                _ => 1,
            };
        }
        let is_long = read.exchanges > MOST_EXCHANGES || read.rows > MOST_ROWS;
        self.waited = self.waited.saturating_sub(read.stalled());
        if is_long || self.statement_is_writing || self.reads_patiently {
            self.short_read = None;
            return;
        }
        let time = wait.end - wait.start.max(read.counted_until);
        (read.unanswered, read.counted_until) = (read.unanswered + time, wait.end);
        read.transfers.extend((bytes >= TRANSFER_BYTES).then_some((time, bytes)));
        self.waited += read.stalled();
    }
}

fn given_rows(page: &Page) -> usize {
    page.rows.len() + page.groups.len()
}
