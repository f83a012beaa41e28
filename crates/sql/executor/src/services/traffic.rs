//! Tells bulk work whether clients are waiting beside it, so that it can take smaller steps.
//!
//! Storage applies an epoch whole, and reads of later snapshots wait meanwhile. So the size of a bulk commit is
//! added to the latency of everybody who uses the same storage. The sessions of this one thread stand in for them
//! all, since connections are spread evenly over gateways and their threads.

use std::cell::Cell;
use std::time::Duration;

use protocol::Time;

const WINDOW: Duration = Duration::from_millis(500);
/// Fewer than this are an operator's, or the bulk work's own.
const BUSY_TRANSACTIONS_PER_SECOND: f64 = 10.0;

/// Counts the transactions that a thread's sessions begin.
#[derive(Default)]
pub struct Traffic {
    begun: Cell<u64>,
    since: Cell<Time>,
    was_busy: Cell<bool>,
}

impl Traffic {
    #[inline]
    pub fn count_transaction(&self) {
        self.begun.update(|begun| begun + 1);
    }

    /// Judged by the last whole window.
    pub fn is_busy(&self, now: Time) -> bool {
        let elapsed = now - self.since.get();
        if elapsed >= WINDOW {
            self.since.set(now);
            self.was_busy
                .set(self.begun.take() as f64 >= BUSY_TRANSACTIONS_PER_SECOND * elapsed.as_secs_f64());
        }
        self.was_busy.get()
    }
}
