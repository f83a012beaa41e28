//! Notices that a switch has stopped carrying, so that nodes can go around it.
//!
//! A switch answers whatever arrives on a line within a round, with [`Cell::Alive`] if it has nothing else to say.
//! Silence is counted in rounds that the listener has itself been awake for, so its own stall accuses nobody.
//!
//! [`Cell::Alive`]: crate::cell::Cell::Alive

use protocol::timing;
use std::time::Duration;

pub const ROUND: Duration = timing::HEARTBEAT;
/// The first round may come at once.
const MOST_ROUNDS: u32 = (timing::FAILURE_TIMEOUT.as_millis() / ROUND.as_millis()) as u32 + 1;

/// For how many rounds the switch at a line's other end has owed an answer, if it does.
#[derive(Default)]
pub struct Silence(Option<u32>);

impl Silence {
    pub fn expect_answer(&mut self) {
        self.0.get_or_insert(0);
    }

    pub fn end(&mut self) {
        self.0 = None;
    }

    /// Returns whether it has just become too long.
    pub fn count_round(&mut self) -> bool {
        self.0 = self.0.map(|rounds| rounds.saturating_add(1));
        self.0 == Some(MOST_ROUNDS)
    }

    pub fn is_too_long(&self) -> bool {
        self.0 >= Some(MOST_ROUNDS)
    }
}
