//! A moving average of how long something takes, smoothed as TCP smooths its round trips (RFC 6298).

use protocol::timing;
use std::time::Duration;

/// Each sample makes up one part in this many.
const SMOOTHING: u64 = 8;
/// No timeout is shorter, since no timer is finer. It also lets an estimate that is next to nothing grow.
const RESOLUTION_MICROS: u64 = timing::RESOLUTION.as_micros() as u64;

/// More requests than this in one round trip would cost more in packets than they save in waiting.
const REQUESTS_PER_ROUND_TRIP: u32 = 4;

/// The mean and the mean deviation of recent samples. Both are zero until the first.
#[derive(Clone, Copy, Debug, Default)]
pub struct Latency {
    mean_micros: u64,
    deviation_micros: u64,
}

impl Latency {
    /// One stall must not blunt us to the next, so a sample counts for at most twice the [`Self::timeout`].
    pub fn observe(&mut self, sample: Duration) {
        let sample = sample.as_micros().clamp(1, u32::MAX.into()) as u64;
        if !self.is_known() {
            *self = Latency { mean_micros: sample, deviation_micros: sample / 4 };
            return;
        }
        let sample = sample.min(2 * self.timeout_micros());
        let smooth = |average: u64, sample: u64| ((SMOOTHING - 1) * average + sample) / SMOOTHING;
        self.deviation_micros = smooth(self.deviation_micros, sample.abs_diff(self.mean_micros));
        self.mean_micros = smooth(self.mean_micros, sample);
    }

    /// Whether there has been a sample.
    pub fn is_known(&self) -> bool {
        self.mean_micros > 0
    }

    pub fn mean(&self) -> Duration {
        Duration::from_micros(self.mean_micros)
    }

    pub fn deviation(&self) -> Duration {
        Duration::from_micros(self.deviation_micros)
    }

    /// The pace of requests that many callers share, such as those for snapshots: while one is in flight, the next
    /// waits this long for company.
    pub fn request_spacing(&self, at_least: Duration) -> Duration {
        (self.mean() / REQUESTS_PER_ROUND_TRIP).max(at_least)
    }

    /// Hardly anything takes longer than this, unless something is wrong.
    pub fn timeout(&self) -> Duration {
        Duration::from_micros(self.timeout_micros())
    }

    fn timeout_micros(&self) -> u64 {
        2 * self.mean_micros + (6 * self.deviation_micros).max(RESOLUTION_MICROS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_shrugs_off_one_stall_and_follows_a_lasting_change() {
        let mut latency = Latency::default();
        (0..50).for_each(|_| latency.observe(Duration::from_millis(2)));
        latency.observe(Duration::from_secs(5));
        assert!(latency.timeout() <= Duration::from_millis(12), "{latency:?}");
        (0..30).for_each(|_| latency.observe(Duration::from_millis(200)));
        assert!(latency.mean() > Duration::from_millis(180), "{latency:?}");
    }
}
