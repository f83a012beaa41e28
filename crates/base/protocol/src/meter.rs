//! Where a node's requests fall, for placement.

use crate::Time;
use rand::Rng;

const MOST_SAMPLES: usize = 1024;
const MOST_QUANTILES: usize = 128;

/// Counts requests, and keeps an even sample of their keys. It knows nothing of ranges, so it is as
/// good right after a split as before it.
pub struct Meter<K> {
    since: Time,
    requests: u64,
    samples: Vec<K>,
}

impl<K> Default for Meter<K> {
    fn default() -> Self {
        Meter { since: Time::ZERO, requests: 0, samples: Vec::new() }
    }
}

impl<K: Clone + Ord> Meter<K> {
    /// `keys` is called only for a request that is sampled.
    pub fn count(&mut self, keys: impl FnOnce() -> K, random: &mut impl Rng) {
        self.requests += 1;
        if self.samples.len() < MOST_SAMPLES {
            self.samples.push(keys());
        } else if let Some(sample) = self.samples.get_mut(random.random_range(0..self.requests) as usize) {
            *sample = keys();
        }
    }

    /// The requests per second since the last time, and samples that each stand for an equal share of them.
    pub fn take(&mut self, now: Time) -> (u64, Vec<K>) {
        let Meter { since, requests, mut samples } =
            std::mem::replace(self, Meter { since: now, ..Meter::default() });
        samples.sort_unstable();
        let count = samples.len().min(MOST_QUANTILES);
        let quantiles =
            (0..count).map(|index| samples[(2 * index + 1) * samples.len() / (2 * count)].clone());
        (requests * 1000 / ((now - since).as_millis() as u64).max(100), quantiles.collect())
    }
}
