//! Latencies, to within one percent, in a form that adds up across threads and machines.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const TICK_MICROSECONDS: u64 = 10;

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<u64>", into = "Vec<u64>")]
pub struct Histogram(hdrhistogram::Histogram<u64>);

impl Histogram {
    pub fn record(&mut self, latency: Duration) {
        self.add((latency.as_micros() as u64).div_ceil(TICK_MICROSECONDS), 1);
    }

    pub fn absorb(&mut self, other: &Histogram) {
        other.buckets().for_each(|(ticks, count)| self.add(ticks, count));
    }

    /// Rounded up. `None` if nothing was recorded.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        (!self.0.is_empty()).then(|| (self.0.value_at_quantile(quantile) * TICK_MICROSECONDS) as f64 / 1000.0)
    }

    fn add(&mut self, ticks: u64, count: u64) {
        self.0.record_n(ticks.min(u32::MAX.into()), count).expect("the histogram grows to fit");
    }

    fn buckets(&self) -> impl Iterator<Item = (u64, u64)> {
        self.0.iter_recorded().map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
    }
}

impl Default for Histogram {
    fn default() -> Histogram {
        Histogram(hdrhistogram::Histogram::new(2).expect("two digits are a valid precision"))
    }
}

/// For each bucket, its distance from the last and its count: small numbers, since records travel as text.
impl From<Vec<u64>> for Histogram {
    fn from(numbers: Vec<u64>) -> Histogram {
        let (mut histogram, mut ticks) = (Histogram::default(), 0);
        for [distance, count] in numbers.as_chunks().0 {
            ticks += distance;
            histogram.add(ticks, *count);
        }
        histogram
    }
}

impl From<Histogram> for Vec<u64> {
    fn from(histogram: Histogram) -> Self {
        let mut last = 0;
        histogram
            .buckets()
            .flat_map(|(ticks, count)| [ticks - std::mem::replace(&mut last, ticks), count])
            .collect()
    }
}
