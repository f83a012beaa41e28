//! How busy the journal is, as one number that gateways compare: its *delay*.
//!
//! That is the time from when a batch should have left until it is durable. So it grows with a queue, a slow disk or
//! starved followers, and not with the wait for a beat, which the gateways have allowed.

use protocol::{Time, timing};
use std::collections::VecDeque;
use std::time::Duration;

/// A sample stands for the time since the one before, and this much time makes up the whole average.
const WINDOW: Duration = timing::RETRY_INTERVAL;
/// Batches that follow each other closely count for at least this part of it.
const LEAST_WEIGHT: f64 = 1.0 / 8.0;
/// An idle journal that gateways ask about makes an empty batch this often, so that no client has to find out.
const REFRESH_INTERVAL: Duration = timing::REVIEW_INTERVAL;

#[derive(Default)]
pub struct Delay {
    /// The batches that are not committed yet, each with its index and when it should have left.
    in_flight: VecDeque<(u64, Time)>,
    /// With the time of the last sample.
    average: Option<(Duration, Time)>,
}

impl Delay {
    pub fn note_batch(&mut self, index: u64, due: Time) {
        self.in_flight.push_back((index, due));
    }

    pub fn note_commit(&mut self, committed: u64, now: Time) {
        while let Some((_, due)) = self.in_flight.pop_front_if(|(index, _)| *index <= committed) {
            let (average, at) = self.average.unwrap_or((now - due, now));
            let weight = (now - at).div_duration_f64(WINDOW).clamp(LEAST_WEIGHT, 1.0);
            self.average = Some((average.mul_f64(1.0 - weight) + (now - due).mul_f64(weight), now));
        }
    }

    /// A batch that has been under way for longer than usual shows a stall while it lasts.
    pub fn get(&self, now: Time) -> Option<Duration> {
        let recent = self.average.filter(|(_, at)| now - *at < timing::FAILURE_TIMEOUT);
        let oldest = self.in_flight.front().map(|(_, due)| now - *due).filter(|age| *age > self.last());
        oldest.or(recent.map(|(average, _)| average))
    }

    pub fn last(&self) -> Duration {
        self.average.map_or(Duration::ZERO, |(average, _)| average)
    }

    pub fn is_stale(&self, now: Time) -> bool {
        self.in_flight.is_empty() && self.average.is_none_or(|(_, at)| now - at >= REFRESH_INTERVAL)
    }
}
