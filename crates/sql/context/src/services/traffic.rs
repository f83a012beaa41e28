//! Tells long work how much room to leave to the clients that are waiting beside it.
//!
//! There is one rule. Beside traffic, long work goes in small steps, and rests after each in proportion to the time
//! that the step took. A step is a slice of the thread, a batch of a load or a batch of an index build. Small steps
//! keep every queue short that they pass, and storage applies each commit whole. The rests keep the processors from
//! filling up, and grow by themselves when any stage is slow.
//!
//! The sessions of this one thread stand in for all clients, since connections are spread evenly over gateways and
//! their threads.

use std::cell::Cell;
use std::time::Duration;

use protocol::{Time, timing};

const WINDOW: Duration = Duration::from_millis(500);
/// Fewer than this are an operator's, or the bulk work's own.
const BUSY_TRANSACTIONS_PER_SECOND: f64 = 10.0;
/// Beside so many, a rest is as long as its step.
const TRANSACTIONS_PER_SECOND_FOR_EQUAL_REST: f64 = 200.0;
/// A rest is at most this many times as long as its step, so long work always goes on.
const LONGEST_REST: f64 = 5.0;

/// Counts the transactions that a thread's sessions begin.
#[derive(Default)]
pub struct Traffic {
    begun: Cell<u64>,
    /// When the present window opened, and how many had begun by then.
    window: Cell<(Time, u64)>,
    /// In the last whole window.
    per_second: Cell<f64>,
}

impl Traffic {
    #[inline]
    pub fn count_transaction(&self) {
        self.begun.update(|begun| begun + 1);
    }

    #[inline]
    pub fn transactions_begun(&self) -> u64 {
        self.begun.get()
    }

    /// Judged by the last whole window.
    pub fn is_busy(&self, now: Time) -> bool {
        let (opened, begun_before) = self.window.get();
        if now - opened >= WINDOW {
            self.per_second.set((self.begun.get() - begun_before) as f64 / (now - opened).as_secs_f64());
            self.window.set((now, self.begun.get()));
        }
        self.per_second.get() >= BUSY_TRANSACTIONS_PER_SECOND
    }

    /// How long to rest after a step that took `step`. One that took very long was waiting, and not working.
    pub fn rest_after(&self, step: Duration, now: Time) -> Duration {
        if !self.is_busy(now) {
            return Duration::ZERO;
        }
        let ratio = self.per_second.get() / TRANSACTIONS_PER_SECOND_FOR_EQUAL_REST;
        step.min(timing::STALL).mul_f64(ratio.min(LONGEST_REST))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rests_grow_with_the_traffic_up_to_a_limit_and_end_with_it() {
        let (traffic, mut now) = (Traffic::default(), Time::ZERO);
        for (per_second, rest_millis) in [(5, 0), (100, 5), (400, 20), (100_000, 50), (0, 0)] {
            (0..per_second).for_each(|_| traffic.count_transaction());
            now = now + Duration::from_secs(1);
            assert_eq!(
                traffic.rest_after(Duration::from_millis(10), now),
                Duration::from_millis(rest_millis)
            );
        }
    }
}
