//! Where the time of a request went, for typical requests and for slow ones.
//!
//! Means over all requests say little about a p99. So requests are grouped by their latency, and each group has its own sums.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// Each group's latencies are within a fifth of each other.
const GROUPS_PER_DOUBLING: f32 = 4.0;
const STAGE_NAMES: [&str; 6] = ["queue_ms", "begin_ms", "first_ms", "middle_ms", "end_ms", "retries_ms"];

#[derive(Clone, Copy)]
pub enum Stage {
    /// From the fan's arrival until the generator has a connection and the time for him.
    Queue,
    /// `BEGIN`, which the gateway answers by itself. So it shows what a statement waits for processors on the gateway's machine.
    Begin,
    /// The statement that locks the seats, or a read's only one.
    First,
    Middle,
    /// `COMMIT` or `ROLLBACK`.
    End,
    /// Tries that failed, and the pauses after them.
    Retries,
}

/// The stopwatch of one request.
pub struct Laps {
    /// When the latest stage ended.
    pub last: Instant,
    times: [Duration; STAGE_NAMES.len()],
    /// It is for the seats that everybody wants.
    pub is_contested: bool,
}

impl Laps {
    pub fn since(arrival: Instant) -> Laps {
        let mut laps = Laps { last: arrival, times: Default::default(), is_contested: false };
        laps.finish(Stage::Queue);
        laps
    }

    pub fn finish(&mut self, stage: Stage) {
        let now = Instant::now();
        self.times[stage as usize] += now - std::mem::replace(&mut self.last, now);
    }

    /// Charges all since the queue to [`Stage::Retries`].
    pub fn start_again(&mut self) {
        self.finish(Stage::Retries);
        self.times[Stage::Retries as usize] =
            self.times[Stage::Begin as usize..].iter_mut().map(std::mem::take).sum();
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Breakdown(BTreeMap<u8, Group>);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Group {
    requests: u64,
    contested: u64,
    micros: [u64; STAGE_NAMES.len()],
}

impl Breakdown {
    pub fn record(&mut self, laps: &Laps) {
        let micros = laps.times.map(|time| time.as_micros() as u64);
        let key = ((micros.iter().sum::<u64>() as f32).log2() * GROUPS_PER_DOUBLING) as u8;
        self.add(key, &Group { requests: 1, contested: laps.is_contested.into(), micros });
    }

    pub fn absorb(&mut self, other: &Breakdown) {
        other.0.iter().for_each(|(key, group)| self.add(*key, group));
    }

    /// The means of the group that holds this quantile. `None` if nothing was recorded.
    pub fn around(&self, quantile: f64) -> Option<BTreeMap<&'static str, f64>> {
        let mut rank = quantile * self.0.values().map(|group| group.requests).sum::<u64>() as f64;
        let group = self.0.values().find(|group| {
            rank -= group.requests as f64;
            rank <= 0.0
        })?;
        let sums = STAGE_NAMES.into_iter().zip(group.micros.map(|micros| micros as f64 / 1e3));
        let sums = sums.chain([("contested_percent", group.contested as f64 * 100.0)]);
        Some(sums.map(|(name, sum)| (name, (sum / group.requests as f64 * 10.0).round() / 10.0)).collect())
    }

    fn add(&mut self, key: u8, other: &Group) {
        let group = self.0.entry(key).or_default();
        group.requests += other.requests;
        group.contested += other.contested;
        group.micros.iter_mut().zip(other.micros).for_each(|(sum, micros)| *sum += micros);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slow_requests_are_told_apart_from_the_typical() {
        let mut breakdown = Breakdown::default();
        for (count, times_ms, is_contested) in
            [(97, [1, 0, 5, 0, 9, 0], false), (3, [1, 0, 80, 0, 9, 0], true)]
        {
            let laps =
                Laps { last: Instant::now(), times: times_ms.map(Duration::from_millis), is_contested };
            let mut part = Breakdown::default();
            (0..count).for_each(|_| part.record(&laps));
            breakdown.absorb(&part);
        }
        let figures = [0.5, 0.99]
            .map(|rank| breakdown.around(rank).map(|it| (it["first_ms"], it["contested_percent"])));
        assert_eq!(figures, [Some((5.0, 0.0)), Some((80.0, 100.0))]);
    }
}
