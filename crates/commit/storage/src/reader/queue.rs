//! The order in which reads get a thread.
//!
//! Those of transactions that hold locks go first, since others wait for them. They leave the others a share, and
//! so starve nobody.

use super::Asker;
use protocol::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// Those that hold no locks get at least one turn in this many.
const OTHERS_SHARE: usize = 4;

struct Queued<T> {
    since: Time,
    until: Time,
    asker: Asker,
    work: T,
}

/// Its user bounds it.
pub struct Queue<T> {
    holders: VecDeque<Queued<T>>,
    others: VecDeque<Queued<T>>,
    turns: usize,
    /// For one that has not said how long it can wait.
    longest_wait: Duration,
}

impl<T> Queue<T> {
    pub fn new(longest_wait: Duration) -> Queue<T> {
        Queue { holders: VecDeque::new(), others: VecDeque::new(), turns: 0, longest_wait }
    }

    pub fn len(&self) -> usize {
        self.holders.len() + self.others.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn push(&mut self, asker: Asker, work: T, now: Time) {
        let lane = if asker.terms.holds_locks { &mut self.holders } else { &mut self.others };
        lane.push_back(Queued {
            since: now,
            until: asker.terms.until.unwrap_or(now + self.longest_wait),
            asker,
            work,
        });
    }

    pub fn pop(&mut self) -> Option<(Asker, T)> {
        self.turns = (self.turns + 1) % OTHERS_SHARE;
        let is_holders_turn = !self.holders.is_empty() && (self.turns > 0 || self.others.is_empty());
        let lane = if is_holders_turn { &mut self.holders } else { &mut self.others };
        lane.pop_front().map(|it| (it.asker, it.work))
    }

    /// One whose time is over, if it would soon be next.
    pub fn pop_expired(&mut self, now: Time) -> Option<(Asker, T)> {
        let is_expired = |it: &mut Queued<T>| it.until <= now;
        let expired = self.holders.pop_front_if(is_expired).or_else(|| self.others.pop_front_if(is_expired));
        expired.map(|it| (it.asker, it.work))
    }

    /// About in the order of their turns.
    pub fn upcoming(&self) -> impl Iterator<Item = &T> {
        self.holders.iter().chain(&self.others).map(|it| &it.work)
    }

    pub fn longest_wait(&self, now: Time) -> Duration {
        now - self.firsts().map(|it| it.since).min().unwrap_or(now)
    }

    pub fn next_expiry(&self) -> Time {
        self.firsts().map(|it| it.until).min().unwrap_or(Time::NEVER)
    }

    fn firsts(&self) -> impl Iterator<Item = &Queued<T>> {
        self.holders.front().into_iter().chain(self.others.front())
    }
}
