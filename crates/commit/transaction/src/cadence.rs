//! How long this thread's clients can be kept waiting for a [beat](flow::Beat) without being slowed.
//!
//! A client that comes back the moment that it is answered loses throughput by every wait. One that thinks in between,
//! or is one of a crowd that keeps the cluster busy, does not. So the patience is a small part of the time from one
//! transaction of a connection to its next.

use crate::Config;
use protocol::{Time, timing};
use std::cell::Cell;
use std::time::Duration;

/// The patience is one part in this many of that time. The mean wait is half of the patience at most.
const PARTS: u32 = 8;
/// Each sample makes up one part in this many of the average.
const SMOOTHING: f32 = 16.0;

/// When one connection last began a transaction, and when it last committed one that wrote.
#[derive(Default)]
pub struct Cadence {
    pub(crate) began: Cell<Time>,
    pub(crate) committed: Cell<Time>,
}

/// The geometric mean of recent samples, so that a burst of transactions is not hidden by the pause before it.
#[derive(Default)]
pub struct Patience {
    log_micros: f32,
}

impl Patience {
    /// A connection does again what it `last` did then.
    pub fn observe(&mut self, last: &Cell<Time>, now: Time) {
        let sample = ((now - last.replace(now)) / PARTS).min(4 * timing::LONGEST_BEAT);
        self.log_micros += ((sample.as_micros().max(16) as u32 as f32).log2() - self.log_micros) / SMOOTHING;
    }

    /// How long a transaction's first snapshot may wait for company.
    pub fn for_snapshot(&self, config: &Config) -> Duration {
        self.get(config).min(config.most_patience / 2)
    }

    pub fn get(&self, config: &Config) -> Duration {
        Duration::from_micros(self.log_micros.exp2() as u64)
            .max(config.least_patience)
            .min(config.most_patience)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn patience_after(gaps_micros: &[u64]) -> Duration {
        let (mut patience, last, mut now) = (Patience::default(), Cell::default(), Time::ZERO);
        for gap in gaps_micros.iter().cycle().take(200) {
            now = now + Duration::from_micros(*gap);
            patience.observe(&last, now);
        }
        patience.get(&Config::default())
    }

    #[test]
    fn only_clients_that_take_their_time_are_patient() {
        assert!(patience_after(&[100_000]) >= timing::LONGEST_BEAT);
        assert!(patience_after(&[5_000]) < timing::RESOLUTION);
        assert!(patience_after(&[1_000_000, 300, 300, 300]) < timing::RESOLUTION / 2);
    }
}
