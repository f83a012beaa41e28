//! What one checker has been asked and has yet to read, which decides how much new work it is sent.
//!
//! A checker holds back its reply to a lock request that must queue. But it reads in order, so any reply shows that it has
//! read every earlier question too. While anybody waits for a permit the checker is pinged, so that there is such
//! a reply. The answer to a ping also says whether the checker is behind, or merely far away.
//!
//! In a wide cluster each thread asks each checker so seldom that nobody would wait before that was far behind. So it is
//! also pinged when a question has been unread for long.

use crate::admission::Config;
use crate::admission::limiter::{Limiter, PERIOD, Permit};
use protocol::message::check::{Question, Reply, ToChecker};
use protocol::{Context, NodeId, Time, timing};
use std::collections::VecDeque;
use std::time::Duration;

/// So many first lock requests may be unread, however few have been read lately, unless the checker is behind.
const LEAST_PERMITS: usize = 8;
/// A contested row is held for a round trip to its checker at least. Its queue grows once that takes much longer than this.
pub const LONG_UNREAD: Duration = timing::RETRY_INTERVAL;

/// The least time from one ping to the next, with waiters for a permit and without.
struct Gaps {
    with_waiters: Duration,
    without: Duration,
}

/// Most requests that are long unread only wait for their rows.
const USUAL_GAPS: Gaps = Gaps { with_waiters: Duration::ZERO, without: PERIOD.saturating_mul(5) };
/// A request that waits for its row then keeps its permit for a while, which keeps the rows' queues short too.
const GAPS_WHILE_BEHIND: Gaps = Gaps { with_waiters: timing::HEARTBEAT, without: PERIOD };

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
    /// One question at a time is timed: its number, and when it was sent.
    timed: (u64, Time),
    /// A check has waited for long. It is worth a ping.
    pub is_slow: bool,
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
            timed: (0, Time::ZERO),
            is_slow: false,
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
        let gaps = if self.limiter.is_cut_back() { GAPS_WHILE_BEHIND } else { USUAL_GAPS };
        if self.limiter.has_waiters()
            && now - pinged_at >= if self.has_read(ping) { gaps.with_waiters } else { PERIOD }
        {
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
        if self.has_read(self.timed.0) {
            self.timed = (self.permits.back().map_or(0, |(number, _)| *number), now);
        }
        let is_slow = std::mem::take(&mut self.is_slow) || now - self.timed.1 >= LONG_UNREAD;
        if is_slow && !self.limiter.has_waiters() && now - pinged_at >= gaps.without {
            (self.ping, self.timed) = ((self.next_question(), now), (0, now));
            context.send(checker, ToChecker::Ask { id: self.ping.0, question: Question::Ping });
        }
        next
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many requests of one thread come to be unread at most, if it wants to send one in every 20 ms, and each takes 90.
    fn unread_at_a_slow_checker(is_behind: bool) -> usize {
        let mut backlog = Backlog::new(&Config::default());
        let mut context = Context::new(NodeId(1), 0, std::task::Waker::noop().clone());
        let mut replies = VecDeque::<(u64, u64, Reply)>::new();
        let mut most = 0;
        for millis in 0..2_000 {
            context.now = Time::ZERO + Duration::from_millis(millis);
            while let Some((_, question, reply)) = replies.pop_front_if(|(at, ..)| *at <= millis) {
                backlog.note_reply(question, &reply);
            }
            if millis % 20 == 0 && backlog.try_admit() {
                replies.push_back((millis + 90, backlog.next_question(), Reply::Moved));
            }
            backlog.tick(NodeId(2), Duration::MAX, &mut context);
            let pings = context.outbox.drain(..);
            replies.extend(pings.map(|_| (millis + 90, backlog.asked, Reply::Pong { is_behind })));
            most = if millis < 1_500 { 0 } else { most.max(backlog.permits.len()) };
        }
        most
    }

    #[test]
    fn a_thread_that_asks_seldom_holds_back_for_a_checker_that_is_behind_and_not_for_one_that_is_far() {
        assert_eq!([true, false].map(unread_at_a_slow_checker), [1, 5]);
    }
}
