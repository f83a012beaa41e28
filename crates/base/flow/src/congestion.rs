//! Tells a queue that stands from one that a burst or a stall has left, as CoDel does.

use protocol::{Time, timing};
use std::time::Duration;

/// A queue *stands* once it has been long for this long.
const STANDING_TIME: Duration = timing::HEARTBEAT;
/// No turn counts for more, so one stall is not enough. A queue that stands is over after this long without a long wait.
const LONGEST_COUNTED: Duration = timing::RETRY_INTERVAL;

/// Whether the requests at one node keep waiting for longer than [`timing::LONG_WAIT`].
#[derive(Default)]
pub struct Congestion {
    /// The time with long waits, less the time without.
    level: Duration,
    last_turn: Time,
    /// For how long it has been congested, in all.
    pub total: Duration,
}

impl Congestion {
    /// To be called in each turn, with how long the oldest request has waited.
    pub fn observe(&mut self, wait: Duration, now: Time) {
        let elapsed = now - std::mem::replace(&mut self.last_turn, now);
        self.level = match wait >= timing::LONG_WAIT {
            true => (self.level + elapsed.min(LONGEST_COUNTED)).min(STANDING_TIME + LONGEST_COUNTED),
            false => self.level.saturating_sub(elapsed),
        };
        self.total += elapsed * u32::from(self.is_standing());
    }

    pub fn is_standing(&self) -> bool {
        self.level > STANDING_TIME
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After turns of these lengths, in each of which requests have waited for the one before.
    fn stands_after(turns: &[u64]) -> bool {
        let (mut congestion, mut now) = (Congestion::default(), Time::ZERO);
        for turn in turns.iter().map(|millis| Duration::from_millis(*millis)) {
            now = now + turn;
            congestion.observe(turn, now);
        }
        congestion.is_standing()
    }

    #[test]
    fn a_stall_is_no_congestion_and_a_short_turn_does_not_end_one() {
        assert!(!stands_after(&[1, 3_000, 30]));
        assert!(stands_after(&[30, 30, 1, 30, 1]));
        assert!(!stands_after(&[30, 30, 30, 30, 10, 10, 10]));
    }
}
