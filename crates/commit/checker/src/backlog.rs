//! Whether this checker is behind with its own work. From outside that looks just like a slow network.
//!
//! A turn takes all that has gathered, so a backlog shows as long turns, one after another. So does a host that keeps
//! stopping the thread, but then the thread uses little processor time, and another machine would do better.

use protocol::{Context, Time, timing};
use std::time::Duration;

const LONG_TURN: Duration = Duration::from_millis(2);
/// Longer than it takes to get over a stall of the machine.
const PERIOD: Duration = timing::REVIEW_INTERVAL;

#[derive(Default)]
pub struct Backlog {
    since: Time,
    in_long_turns: Duration,
    /// Long turns took more than half of the last period.
    was_standing: bool,
    /// The thread's processor time at `since`.
    processor_time: Duration,
    /// The thread ran for more than half of the last period.
    was_running: bool,
}

impl Backlog {
    /// Whether long turns took more than half of the last period, or have of this one already. A crowd doubles with
    /// each round trip until it is told, so the turn that has just ended counts too.
    pub fn is_standing(&self, context: &Context) -> bool {
        self.was_standing || 2 * (self.in_long_turns + context.last_turn) > PERIOD
    }

    /// Whether it [is standing](Self::is_standing) for its own work, and not for its host's.
    pub fn is_of_its_own_making(&self, context: &Context) -> bool {
        self.is_standing(context) && (self.was_running || self.is_running(context))
    }

    fn is_running(&self, context: &Context) -> bool {
        2 * context.processor_time.saturating_sub(self.processor_time) > context.now - self.since
    }

    /// Called once in each turn, after its messages.
    pub fn observe(&mut self, context: &Context) {
        if context.last_turn >= LONG_TURN {
            self.in_long_turns += context.last_turn;
        }
        let elapsed = context.now - self.since;
        if elapsed >= PERIOD {
            self.was_standing = 2 * std::mem::take(&mut self.in_long_turns) > elapsed;
            self.was_running = self.is_running(context);
            (self.since, self.processor_time) = (context.now, context.processor_time);
        }
    }
}
