//! How long a busy line waits between writes, so that a machine keeps within its budget of them.
//!
//! Under a third of the budget nothing waits. Beyond that the gap widens, which slows only the lines that are
//! written to more often than that, and makes their packets fuller. It passes one and a half round trips only to keep the whole budget.
//!
//! The budget is a guess, and a fast network can take many times as much. So the gap is also held to a few of
//! the network's own round trips: where those are short, hardly anything waits. On such a network a long round trip
//! only shows that a switch was late, so there the shortest counts, and not the mean.

use crate::beat::{Waits, WaitsByTraffic};
use protocol::{Time, timing};
use std::time::Duration;

const REVIEW_INTERVAL: Duration = timing::RETRY_INTERVAL;
/// A shorter wait saves less than the timer costs.
pub const LEAST_GAP: Duration = Duration::from_micros(100);
/// A gap of this many of the wire's round trips saves as much time in the machines as it costs.
/// See journal/a-beat-for-each-link.md.
const ROUND_TRIPS_IN_FREE_GAP: f64 = 1.5;
/// Beyond this the budget gives way.
pub const WIDEST_GAP: Duration = Duration::from_millis(4);
/// It also gives way beyond this many of the wire's round trips.
const ROUND_TRIPS_IN_WIDEST_GAP: u32 = 3;

#[derive(Clone, Copy, Default)]
pub struct Gaps {
    /// What it takes to keep within the whole budget. Even a lock's holder waits for this.
    pub needed: Duration,
    /// What it takes to keep within a third of it, as far as that saves as much time as it costs.
    pub free: Duration,
}

impl Gaps {
    pub fn widest(self, other: Gaps) -> Gaps {
        Gaps { needed: self.needed.max(other.needed), free: self.free.max(other.free) }
    }
}

#[derive(Default)]
pub struct Pace {
    per_second: u32,
    /// The one that is [needed](Gaps::needed).
    pub gap: Duration,
    free_gap: Duration,
    reviewed: Time,
    /// Since the review.
    pub sent: u32,
    pub received: u32,
    round_trips: Waits,
    /// The mean in the last period that had any.
    round_trip: Option<Duration>,
    /// The shortest of late, if it shows a fast network, and until when it counts.
    fast_round_trip: Option<(Duration, Time)>,
    /// Up to the review.
    pub all_sent: u64,
    pub all_received: u64,
    pub all_round_trips: Waits,
    /// How long each kind of traffic has waited to be written.
    pub held: WaitsByTraffic,
}

impl Pace {
    pub fn new(per_second: u32) -> Pace {
        Pace { per_second, ..Pace::default() }
    }

    pub fn gaps(&self) -> Gaps {
        Gaps { needed: self.gap, free: self.free_gap }
    }

    pub fn note_round_trip(&mut self, time: Duration) {
        self.round_trips.add(1, time.as_micros() as u64);
        if time < self.fast_round_trip.map_or(LEAST_GAP, |(shortest, _)| shortest) {
            self.fast_round_trip = Some((time, self.reviewed + timing::MAX_DELAY));
        }
    }

    pub fn review(&mut self, now: Time) {
        let elapsed = now - self.reviewed;
        if elapsed < REVIEW_INTERVAL {
            return;
        }
        let used = f64::from(self.sent + self.received) / f64::from(self.per_second) / elapsed.as_secs_f64();
        let Waits { count, micros } = std::mem::take(&mut self.round_trips);
        self.all_round_trips.add(count, micros);
        self.round_trip = micros.checked_div(count).map(Duration::from_micros).or(self.round_trip);
        self.fast_round_trip.take_if(|(_, until)| *until <= now);
        let round_trip = self.fast_round_trip.map(|(shortest, _)| shortest).or(self.round_trip);
        let widest_gap =
            round_trip.map_or(WIDEST_GAP, |time| WIDEST_GAP.min(ROUND_TRIPS_IN_WIDEST_GAP * time));
        let free_gap = round_trip.unwrap_or_default().mul_f64(ROUND_TRIPS_IN_FREE_GAP).min(WIDEST_GAP);
        let scaled = |gap: Duration, factor: f64, widest| {
            let gap = gap.max(LEAST_GAP).mul_f64(factor.min(1.5)).min(widest);
            if gap > LEAST_GAP { gap } else { Duration::ZERO }
        };
        (self.gap, self.free_gap) =
            (scaled(self.gap, used, widest_gap), scaled(self.free_gap, 3.0 * used, free_gap));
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
        pace.gap.max(pace.free_gap)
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
    fn a_slow_network_gets_its_beat_well_within_the_budget() {
        for (packets_per_second, expected) in [(4_000, Duration::ZERO), (10_000, Duration::from_millis(3))] {
            let mut pace = Pace::new(14_000);
            for _ in 0..50 {
                pace.sent = packets_per_second * REVIEW_INTERVAL.as_millis() as u32 / 1000;
                pace.note_round_trip(Duration::from_millis(2));
                pace.review(pace.reviewed + REVIEW_INTERVAL);
            }
            assert_eq!([pace.gap, pace.free_gap], [Duration::ZERO, expected]);
        }
    }

    #[test]
    fn a_fast_network_is_hardly_slowed_whatever_the_budget() {
        let mut pace = Pace::new(1);
        [900, 50, 2000].into_iter().for_each(|micros| pace.note_round_trip(Duration::from_micros(micros)));
        assert_eq!(settle(&mut pace, 1000), Duration::from_micros(150));
    }

    #[test]
    fn the_gap_narrows_as_soon_as_the_round_trip_is_known_and_stays_so() {
        for round_trip in [50, 400].map(Duration::from_micros) {
            let mut pace = Pace::new(1);
            assert_eq!(settle(&mut pace, 1000), WIDEST_GAP);
            pace.sent = 1000;
            pace.note_round_trip(round_trip);
            pace.review(pace.reviewed + REVIEW_INTERVAL);
            assert_eq!([pace.gap, settle(&mut pace, 1000)], [3 * round_trip; 2]);
        }
    }
}
