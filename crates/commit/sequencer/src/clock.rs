//! Time as a leader has lived it.
//!
//! Epochs and suspicions follow this clock, which stands still while the sequencer is paused or
//! cannot commit. So its own troubles void no attempt and cost no checker its partitions.

use protocol::Time;
use std::time::Duration;

/// Timers are a little late even when all is well.
const GRACE: Duration = Duration::from_millis(3);

pub struct Clock {
    pub now: Time,
    last_turn: Time,
    /// Whatever passes after this was a stall.
    runs_until: Time,
}

impl Clock {
    pub fn start(real: Time) -> Clock {
        Clock { now: Time::ZERO, last_turn: real, runs_until: real }
    }

    pub fn advance(&mut self, real: Time) {
        self.now = self.now + (real.min(self.runs_until) - self.last_turn);
        self.last_turn = real;
    }

    /// Lets it run until `wake` by this clock, and returns that moment by the real one.
    pub fn run_until(&mut self, wake: Time) -> Time {
        let real = self.last_turn + (wake - self.now);
        self.runs_until = real + GRACE;
        real
    }

    pub fn stop(&mut self) {
        self.runs_until = self.last_turn;
    }
}
