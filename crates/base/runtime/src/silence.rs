//! Notices that a switch has stopped carrying, so that nodes can go around it.
//!
//! A switch answers whatever arrives on a line within a round, if only to say that it is alive.
//! Silence is counted in rounds that the listener has itself been awake for, so its own stall accuses nobody.
//!
//! These rules do no I/O, so the simulator's switches follow them too.

use protocol::timing;
use std::io;
use std::time::Duration;

/// How a circuit fails when a switch is to blame.
pub const BROKEN: io::ErrorKind = io::ErrorKind::NetworkDown;
pub const ROUND: Duration = timing::HEARTBEAT;
/// The first round may come at once.
const MOST_ROUNDS: u32 = (timing::FAILURE_TIMEOUT.as_millis() / ROUND.as_millis()) as u32 + 1;

/// Whether a link is to dial its peer directly, after its call through the switches has failed in this way.
pub fn calls_for_bypass(failure: io::ErrorKind) -> bool {
    failure == BROKEN
}

/// For how many rounds the switch at a line's other end has owed an answer, if it does.
#[derive(Default)]
pub struct Silence(Option<u32>);

impl Silence {
    pub fn expect_answer(&mut self) {
        self.0.get_or_insert(0);
    }

    pub fn is_answer_owed(&self) -> bool {
        self.0.is_some()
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
