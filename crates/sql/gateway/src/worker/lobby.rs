//! The clients that have connected, and on which a worker has spent nothing yet.
//!
//! Invariant: logins begin only as fast as earlier ones end. So however large a crowd is, each login that begins ends
//! soon, and little work goes to a client that gives up before its end.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use protocol::{Time, timing};
use transaction::{Limiter, Permit};

use super::Arrival;
use crate::startup::STARTUP_TIME;

/// Once the first has waited this long, the newest go first. In a long queue whoever is first is about to give up.
const LONGEST_FAIR_WAIT: Duration = timing::STEP_TIMEOUT;
/// So many logins may always be under way.
const LEAST_LOGINS: usize = 128;
/// One that takes longer stops counting, so that silent or distant clients keep nobody out.
const LOGIN_COUNTS_FOR: Duration = timing::REVIEW_INTERVAL.saturating_mul(2);

pub struct Lobby {
    /// Oldest first. [`crate::connections`] bounds them: each has its place among the sockets, and leaves when it loses that.
    waiting: VecDeque<Arrival>,
    limiter: Limiter,
    opened: Instant,
}

impl Lobby {
    pub fn new() -> Lobby {
        let limiter = Limiter::new(LEAST_LOGINS, usize::MAX, LOGIN_COUNTS_FOR).lapsing();
        Lobby { waiting: VecDeque::new(), limiter, opened: Instant::now() }
    }

    pub fn enter(&mut self, arrival: Arrival) {
        self.waiting.push_back(arrival);
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Closes the sockets that have lost their place, or have used up their time.
    pub fn turn_away_overdue(&mut self) {
        while self
            .waiting
            .pop_front_if(|it| it.eviction.has_come() || it.slot.age() >= STARTUP_TIME)
            .is_some()
        {}
    }

    /// The permit is to be kept until the login ends.
    pub fn let_one_in(&mut self) -> Option<(Arrival, Permit)> {
        let is_fair = self.waiting.front()?.slot.age() < LONGEST_FAIR_WAIT;
        self.limiter.tick(Time::ZERO + self.opened.elapsed());
        let permit = self.limiter.try_acquire()?;
        if is_fair { self.waiting.pop_front() } else { self.waiting.pop_back() }.zip(Some(permit))
    }
}
