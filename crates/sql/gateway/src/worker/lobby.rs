//! The clients that have connected, and on which a worker has spent nothing yet.
//!
//! Invariant: a login begins only while those under way wait for their clients, and not for this gateway. So however large
//! a crowd is, each login that begins ends soon, and no work goes to a client that gives up before its end.

use std::collections::VecDeque;
use std::time::Duration;

use protocol::timing;

use super::Arrival;
use crate::startup::STARTUP_TIME;

/// Once the first has waited this long, the newest go first. In a long queue whoever is first is about to give up.
const LONGEST_FAIR_WAIT: Duration = timing::STEP_TIMEOUT;

/// Oldest first. [`crate::connections`] bounds them: each has its place among the sockets, and leaves when it loses that.
#[derive(Default)]
pub struct Lobby(VecDeque<Arrival>);

impl Lobby {
    pub fn enter(&mut self, arrival: Arrival) {
        self.0.push_back(arrival);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Closes the sockets that have lost their place, or have used up their time.
    pub fn turn_away_overdue(&mut self) {
        while self.0.pop_front_if(|it| it.eviction.has_come() || it.slot.age() >= STARTUP_TIME).is_some() {}
    }

    pub fn take_next(&mut self) -> Option<Arrival> {
        if self.0.front()?.slot.age() < LONGEST_FAIR_WAIT { self.0.pop_front() } else { self.0.pop_back() }
    }
}
