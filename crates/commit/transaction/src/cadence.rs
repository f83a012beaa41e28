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

/// How closely the transactions of all of the thread's connections follow each other.
#[derive(Default)]
pub struct Crowd {
    counted_since: Time,
    /// Of those that began while another waited for its snapshot.
    count: u32,
    /// In the last interval. `None` if none was counted.
    mean_gap: Option<Duration>,
}

impl Crowd {
    pub fn note_begin(&mut self, has_company: bool) {
        self.count = self.count.saturating_add(has_company.into());
    }

    /// How long the thread may [nap](protocol::Context::nap). A read waits for it three times and a commit about ten, so it is
    /// a part of their patiences. There is none unless it would gather the work of several clients: one that takes a
    /// small pool's connections in turn seems patient too.
    pub fn nap(&mut self, of_snapshots: Duration, of_commits: Option<Duration>, now: Time) -> Duration {
        if now - self.counted_since >= timing::RETRY_INTERVAL {
            let elapsed = now - std::mem::replace(&mut self.counted_since, now);
            self.mean_gap = elapsed.checked_div(std::mem::take(&mut self.count));
        }
        let nap = of_snapshots / 2;
        match self.mean_gap.is_some_and(|gap| gap <= 2 * nap) {
            true => of_commits.map_or(nap, |patience| nap.min(patience / 4)),
            false => Duration::ZERO,
        }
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
    fn only_a_crowd_of_patient_clients_lets_a_thread_nap() {
        let millis = Duration::from_millis;
        let nap = |transactions, of_commits| {
            let mut crowd = Crowd::default();
            (0..transactions).for_each(|_| crowd.note_begin(true));
            crowd.nap(millis(2), of_commits, Time::ZERO + millis(100))
        };
        assert_eq!([nap(200, None), nap(200, Some(millis(2)))], [millis(1), millis(1) / 2]);
        assert_eq!([nap(0, None), nap(40, None), nap(200, Some(Duration::ZERO))], [Duration::ZERO; 3]);
    }

    #[test]
    fn only_clients_that_take_their_time_are_patient() {
        assert!(patience_after(&[100_000]) >= timing::LONGEST_BEAT);
        assert!(patience_after(&[5_000]) < timing::RESOLUTION);
        assert!(patience_after(&[1_000_000, 300, 300, 300]) < timing::RESOLUTION / 2);
    }
}
