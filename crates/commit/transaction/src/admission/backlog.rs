//! What one checker has been asked and has yet to read, which decides how much new work it is sent.
//!
//! A checker holds back its reply to a lock request that must queue. But it reads in order, so any reply shows that it has
//! read every earlier question too. While anybody waits for a permit the checker is pinged, so that there is such
//! a reply. The answer to a ping also says whether the checker is behind, or merely far away.

use crate::admission::Config;
use crate::admission::limiter::{Limiter, PERIOD, Permit};
use protocol::message::check::{Question, Reply, ToChecker};
use protocol::{Context, NodeId, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// So many first lock requests may always be unread.
const LEAST_PERMITS: usize = 8;

/// The questions to one checker, which are numbered from 1.
pub struct Backlog {
    pub limiter: Limiter,
    asked: u64,
    read: u64,
    /// How many questions had been asked when locks were last given back.
    released_after: Option<u64>,
    /// The permits of the unread first lock requests, by rising number.
    permits: VecDeque<(u64, Permit)>,
    /// The number of the latest ping, and when it was sent.
    ping: (u64, Time),
    /// How many pings in a row have gone unanswered. Our own pauses add nothing to that.
    missed_pings: u32,
    /// While pings take over a period: the one that followed the first such. A checker's answer tells of the turns before
    /// its own, so this is the first that can say why.
    first_after_delay: Option<u64>,
}

impl Backlog {
    pub fn new(config: &Config) -> Backlog {
        let limiter = Limiter::new(LEAST_PERMITS, usize::MAX, config.permit_lifetime);
        Backlog {
            limiter,
            asked: 0,
            read: 0,
            released_after: None,
            permits: VecDeque::new(),
            ping: (0, Time::ZERO),
            missed_pings: 0,
            first_after_delay: None,
        }
    }

    /// Whether the next question may be a transaction's first lock request.
    pub fn try_admit(&mut self) -> bool {
        self.limiter.try_acquire().map(|permit| self.hold_for_next_question(permit)).is_some()
    }

    pub fn hold_for_next_question(&mut self, permit: Permit) {
        self.permits.push_back((self.asked + 1, permit));
    }

    pub fn next_question(&mut self) -> u64 {
        self.asked += 1;
        self.asked
    }

    /// Returns the number of the last question.
    pub fn note_release(&mut self) -> u64 {
        *self.released_after.insert(self.asked)
    }

    /// Whether it may still have a transaction down for a lock that has been given back.
    pub fn has_unread_release(&self) -> bool {
        self.released_after.is_some_and(|question| !self.has_read(question + 1))
    }

    pub fn note_reply(&mut self, question: u64, reply: &Reply) {
        if let Reply::Pong { is_behind: true } = reply {
            self.limiter.note_congestion();
            if self.first_after_delay.is_some() {
                self.limiter.note_overload();
            }
        }
        self.read = self.read.max(question.min(self.asked));
        while self.permits.pop_front_if(|(number, _)| *number <= self.read).is_some() {}
        self.limiter.is_in_doubt &= self.first_after_delay.is_some_and(|ping| ping > self.read);
        self.missed_pings = 0;
    }

    pub fn has_read(&self, question: u64) -> bool {
        question <= self.read
    }

    /// Waiters are turned away once the checker has said nothing for as long as the `timeout`.
    pub fn tick(&mut self, checker: NodeId, timeout: Duration, context: &mut Context) -> Time {
        let (now, next) = (context.now, self.limiter.tick(context.now));
        let (ping, pinged_at) = self.ping;
        if self.limiter.has_waiters() && (self.has_read(ping) || now - pinged_at >= PERIOD) {
            self.missed_pings += u32::from(!self.has_read(ping));
            self.ping = (self.next_question(), now);
            self.limiter.is_in_doubt |= !self.has_read(ping) && self.first_after_delay.is_none();
            self.first_after_delay =
                self.first_after_delay.or(Some(self.ping.0)).filter(|_| !self.has_read(ping));
            context.send(checker, ToChecker::Ask { id: self.ping.0, question: Question::Ping });
            if PERIOD * (self.missed_pings + 1) >= timeout {
                self.limiter.turn_away(|_| true, now);
                self.missed_pings = 0;
            }
        }
        next
    }
}
