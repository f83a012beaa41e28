//! How long this gateway's own requests have lately waited. That shows when it has more clients than its machine
//! can serve, which a probe from an idle thread does not.

use std::collections::VecDeque;
use std::time::Duration;

use protocol::Report;

use super::weight::Clients;

/// The mean is over this many intervals between samples.
const INTERVALS: usize = 2;
/// Fewer waits than this say more about the statements than about the machine.
const MIN_WAITS: u64 = 200;

/// The running count and sum of one kind of waits, newest first.
#[derive(Default)]
pub struct RecentWaits(VecDeque<(u64, u64)>);

impl RecentWaits {
    /// Takes the workers' reports, and returns the recent mean if there have been waits enough.
    pub fn sample(&mut self, clients: Clients, workers: &[Report]) -> Option<Duration> {
        // Neither includes a wait for another transaction's lock.
        let stage = match clients {
            Clients::Readers => "lookup",
            Clients::Writers => "receipt",
        };
        let [count, micros] = ["waits", "wait_microseconds"].map(|unit| {
            let name = format!("gateway_{unit}_total{{stage=\"{stage}\"}}");
            workers.iter().filter_map(|report| report.metric(&name)).sum::<u64>()
        });
        self.0.push_front((count, micros));
        self.0.truncate(INTERVALS + 1);
        let (old_count, old_micros) = self.0.back()?;
        let waits = count.saturating_sub(*old_count);
        (waits >= MIN_WAITS).then(|| Duration::from_micros(micros.saturating_sub(*old_micros) / waits))
    }
}
