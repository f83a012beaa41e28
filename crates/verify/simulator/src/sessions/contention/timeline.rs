//! The sale second by second, to see whether it comes back after a stall.

use super::TARGET_LATENCY;
use std::time::Duration;

/// Times count from the end of the warm-up.
#[derive(Default)]
pub struct Timeline {
    seconds: Vec<Second>,
}

#[derive(Default)]
struct Second {
    arrivals: usize,
    /// Of those arrivals that have been answered.
    latencies: Vec<Duration>,
    commits: usize,
}

impl Second {
    /// `None` if so many were never answered.
    fn percentile(&self, percent: usize) -> Option<Duration> {
        self.latencies.get(self.arrivals * percent / 100).copied()
    }
}

impl Timeline {
    fn at(&mut self, time: Duration) -> &mut Second {
        let place = time.as_secs() as usize;
        self.seconds.resize_with(self.seconds.len().max(place + 1), Second::default);
        &mut self.seconds[place]
    }

    pub fn expect(&mut self, arrival: Duration) {
        self.at(arrival).arrivals += 1;
    }

    pub fn note_answer(&mut self, arrival: Duration, latency: Duration, is_commit: bool) {
        self.at(arrival).latencies.push(latency);
        self.at(arrival + latency).commits += usize::from(is_commit);
    }

    /// Each request stands for so many as the `scale`.
    pub fn report(mut self, scale: f64) -> String {
        self.seconds.retain(|second| second.arrivals > 0);
        self.seconds.iter_mut().for_each(|second| second.latencies.sort_unstable());
        let row = |name: &str, cell: &dyn Fn(&Second) -> Option<f64>| {
            let cells =
                self.seconds.iter().map(cell).map(|it| it.map_or("-".into(), |it| format!("{it:.0}")));
            format!("{name:20}{}\n", String::from_iter(cells.map(|it| format!("{it:>6}"))))
        };
        let millis = |percent| move |it: &Second| Some(it.percentile(percent)?.as_secs_f64() * 1e3);
        let is_slow = |second: &Second| second.percentile(99).is_none_or(|it| it > TARGET_LATENCY);
        let verdict = match self.seconds.iter().rposition(is_slow).map_or(0, |last| last + 1) {
            first if first == self.seconds.len() => "to the end".to_owned(),
            first => format!("until {first} s"),
        };
        row("thousands of commits", &|second| Some(second.commits as f64 * scale / 1e3))
            + &row("p50 by arrival", &millis(50))
            + &row("p99 by arrival", &millis(99))
            + &format!("the p99 of a second is over {TARGET_LATENCY:?} {verdict}")
    }
}
