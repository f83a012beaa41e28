//! How long a replica's syncs have lately taken.

use protocol::{Time, timing};
use std::time::Duration;

/// The mean is over the current period and the one before.
const PERIOD: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct SyncTimer {
    /// The current one first.
    periods: [Period; 2],
    period_ends: Time,
    /// The last turn, if it left something waiting for the disk.
    waiting_at: Option<Time>,
}

#[derive(Clone, Copy, Default)]
struct Period {
    waited: Duration,
    syncs: u32,
}

impl SyncTimer {
    /// To be called at the end of each turn. A sync counts while it lasts, so one that never ends shows too.
    pub fn observe(&mut self, has_begun_sync: bool, is_waiting: bool, now: Time) {
        if now >= self.period_ends {
            (self.periods, self.period_ends) = ([Period::default(), self.periods[0]], now + PERIOD);
        }
        if let Some(last_turn) = std::mem::replace(&mut self.waiting_at, is_waiting.then_some(now)) {
            // A longer time between two turns is a pause of the process, and not the disk's doing.
            self.periods[0].waited += (now - last_turn).min(timing::STALL);
        }
        self.periods[0].syncs += u32::from(has_begun_sync);
    }

    pub fn mean(&self) -> Duration {
        let [current, last] = self.periods;
        (current.waited + last.waited) / (current.syncs + last.syncs).max(1)
    }
}
