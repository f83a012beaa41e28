//! How much of the processor time that this machine has lately wanted was withheld by its host.

use protocol::timing;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

const READ_EVERY: Duration = timing::FAILURE_TIMEOUT;
/// The share is over this many intervals between readings.
const INTERVALS: usize = 4;
/// The kernel counts in hundredths of a second. An idle machine has too few of those to tell by, and is taken to have wanted this many.
const LEAST_WANTED: u64 = 100;

/// The kernel's running totals of the time that was wanted, and of the part that was stolen. The newest come first.
#[derive(Default)]
pub struct Steal(VecDeque<(Instant, [u64; 2])>);

impl Steal {
    /// From 0 to 1, and 0 if the kernel does not say.
    pub fn recent_share(&mut self) -> f64 {
        if self.0.front().is_none_or(|(read_at, _)| read_at.elapsed() >= READ_EVERY) {
            let totals = std::fs::read_to_string("/proc/stat").ok().and_then(|text| totals(&text));
            self.0.push_front((Instant::now(), totals.unwrap_or_default()));
            self.0.truncate(INTERVALS + 1);
        }
        let (new, old) = (self.0[0].1, self.0[self.0.len() - 1].1);
        let [wanted, stolen] = [0, 1].map(|kind| new[kind].saturating_sub(old[kind]));
        (stolen as f64 / wanted.max(LEAST_WANTED) as f64).min(1.0)
    }
}

fn totals(text: &str) -> Option<[u64; 2]> {
    let fields: Vec<u64> = text.lines().next()?.split_whitespace().filter_map(|it| it.parse().ok()).collect();
    let [user, nice, system, _idle, _waiting, interrupts, soft_interrupts, stolen, ..] = fields[..] else {
        return None;
    };
    Some([user + nice + system + interrupts + soft_interrupts + stolen, stolen])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_time_is_not_wanted_and_stolen_time_is() {
        assert_eq!(totals("cpu  100 1 20 9000 50 3 6 70 0 0\ncpu0 1 2 3 4 5 6 7 8 0 0"), Some([200, 70]));
        assert_eq!(totals("cpu  100 1 20 9000"), None);
    }
}
