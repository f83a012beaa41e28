//! How long a busy line waits between writes, so that a machine keeps within its budget of them.
//!
//! Under the budget nothing waits. Over it the gap widens, which slows only the lines that are
//! written to more often than that, and makes their packets fuller.
//!
//! The budget is a guess, and a fast network can take many times as much. So the gap is also held to a few of
//! the network's own round trips: where those are short, hardly anything waits.

use protocol::{Time, timing};
use std::time::Duration;

const REVIEW_INTERVAL: Duration = timing::RETRY_INTERVAL;
/// A shorter wait saves less than the timer costs.
pub const LEAST_GAP: Duration = Duration::from_micros(100);
/// Beyond this the budget gives way.
pub const WIDEST_GAP: Duration = Duration::from_millis(4);
/// It also gives way beyond this many of the shortest round trip that has been seen.
const ROUND_TRIPS_IN_WIDEST_GAP: u32 = 3;

pub struct Pace {
    per_second: u32,
    widest_gap: Duration,
    pub gap: Duration,
    reviewed: Time,
    /// Since the review.
    pub sent: u32,
    pub received: u32,
    /// Up to the review.
    pub all_sent: u64,
    pub all_received: u64,
}

impl Pace {
    pub fn new(per_second: u32) -> Pace {
        Pace {
            per_second,
            widest_gap: WIDEST_GAP,
            gap: Duration::ZERO,
            reviewed: Time::ZERO,
            sent: 0,
            received: 0,
            all_sent: 0,
            all_received: 0,
        }
    }

    pub fn note_round_trip(&mut self, time: Duration) {
        self.widest_gap = self.widest_gap.min(ROUND_TRIPS_IN_WIDEST_GAP * time);
    }

    pub fn review(&mut self, now: Time) {
        let elapsed = now - self.reviewed;
        if elapsed < REVIEW_INTERVAL {
            return;
        }
        let used = f64::from(self.sent + self.received) / f64::from(self.per_second) / elapsed.as_secs_f64();
        let gap = self.gap.max(LEAST_GAP).mul_f64(used.min(1.5)).min(self.widest_gap);
        self.gap = if gap > LEAST_GAP { gap } else { Duration::ZERO };
        self.all_sent += u64::from(self.sent);
        self.all_received += u64::from(self.received);
        (self.reviewed, self.sent, self.received) = (now, 0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The gap after a second in which each of `lines` has something to say every 50 µs.
    fn settle(pace: &mut Pace, lines: u32) -> Duration {
        for _ in 0..50 {
            pace.sent = lines * (REVIEW_INTERVAL.as_micros() / pace.gap.as_micros().max(50)) as u32;
            pace.review(pace.reviewed + REVIEW_INTERVAL);
        }
        pace.gap
    }

    #[test]
    fn the_gap_follows_the_number_of_busy_lines() {
        let mut pace = Pace::new(40_000);
        assert_eq!(settle(&mut pace, 1), Duration::ZERO);
        assert!((900..1100).contains(&settle(&mut pace, 40).as_micros()));
        assert_eq!(settle(&mut pace, 1000), WIDEST_GAP);
        assert_eq!(settle(&mut pace, 1), Duration::ZERO);
    }

    #[test]
    fn a_fast_network_is_hardly_slowed_whatever_the_budget() {
        let mut pace = Pace::new(1);
        [900, 50, 2000].into_iter().for_each(|micros| pace.note_round_trip(Duration::from_micros(micros)));
        assert_eq!(settle(&mut pace, 1000), Duration::from_micros(150));
    }
}
