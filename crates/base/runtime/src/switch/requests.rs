//! What a switch knows of the requests that its own machine makes.
//!
//! While they come steadily, all trunks send theirs at the same moments, in *rounds*. The switch then wakes once for a
//! round, and not for each request.

use crate::beat::{Beats, Round, Traffic};
use protocol::{Time, timing};
use std::time::Duration;

/// A machine counts as one of readers if it makes more than this many reads for each request of a writer.
const READS_PER_OTHER_REQUEST: u64 = 32;

#[derive(Default)]
pub struct Requests {
    /// Hardly anybody here writes, so no read is made while a lock is held.
    pub are_patient: bool,
    pub round: Option<Round>,
    rounds_end: Time,
    /// Since the review.
    reads: u64,
    others: u64,
    reviewed: Time,
}

impl Requests {
    pub fn count(&mut self, traffic: Traffic) {
        *if traffic == Traffic::Reads { &mut self.reads } else { &mut self.others } += 1;
    }

    pub fn review(&mut self, now: Time) {
        if now - self.reviewed >= timing::REVIEW_INTERVAL {
            self.are_patient = self.reads > READS_PER_OTHER_REQUEST * (self.others + 1);
            (self.reads, self.others, self.reviewed) = (0, 0, now);
        }
    }

    /// A trunk has sent requests, this `pause` after it last did.
    pub fn note_packet(&mut self, pause: Duration, beats: Beats, now: Time) {
        let period = if self.are_patient { beats.reads } else { beats.requests };
        // The quickest trunk sets the period.
        if pause < 2 * period && self.round.is_none_or(|round| period <= round.period * 9 / 8) {
            let at = self.round.map_or(Time::NEVER, |round| round.at).min(now + period);
            (self.round, self.rounds_end) = (Some(Round { at, period }), now + 2 * period);
        }
    }

    /// All that was due by `served` has been sent. Returns when the next round is.
    pub fn end_turn(&mut self, served: Time) -> Time {
        if let Some(Round { at, period }) = self.round.filter(|round| round.at <= served) {
            let next = Round { at: (at + period).max(served + period / 2), period };
            self.round = Some(next).filter(|_| served < self.rounds_end);
        }
        self.round.map_or(Time::NEVER, |round| round.at)
    }
}
