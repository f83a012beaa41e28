//! Keeps new work away from a checker that is behind.
//!
//! Invariant: a transaction that has a place in any queue never waits here. So a checker's backlog
//! stays short, its attempts meet their deadlines, and it hears its stream. The excess waits in the
//! gateways, where it holds nothing and sends nothing.
//!
//! A checker reads in order, so a reply shows that it has read every earlier question too, even those
//! whose replies it holds back. The window is as many questions as it has lately read in some span of time.
//! By Little's law, that is in nobody's way while it answers sooner. The span is ample for a checker that
//! is merely far away, and shrinks only while the checker says that it is behind.

use crate::oneshot::Sender;
use protocol::message::check::Reply;
use std::collections::VecDeque;
use std::time::Duration;

/// So many questions may always be unread.
const NARROWEST: u64 = 8;
const LONGEST_SPAN: Duration = Duration::from_millis(80);
const SHORTEST_SPAN: Duration = Duration::from_millis(10);
/// How much of the span comes back in each period.
const RECOVERY: Duration = Duration::from_millis(3);
pub const PERIOD: Duration = Duration::from_millis(100);

pub enum Opening {
    Room,
    /// There is a new generation, in which the waiter may have another checker.
    Moved,
    Silent,
}

/// The questions to one checker, which are numbered from 1.
#[derive(Default)]
pub struct Window {
    asked: u64,
    read: u64,
    /// In this period, and in the one before.
    read_lately: [u64; 2],
    /// How much has been taken off the longest span.
    narrowed_by: Duration,
    /// The checker has said so in this period.
    is_behind: bool,
    /// For how many more periods it counts as having been crowded.
    crowded: u8,
    /// The latest question that was asked only to hear how far the checker has got.
    ping: u64,
    /// How many have been let in since then.
    admitted: usize,
    /// Counted in reviews, so that our own pauses are not held against the checker.
    silent_for: Duration,
    /// At most one for each transaction.
    waiting: VecDeque<Sender<Opening>>,
}

impl Window {
    pub fn next_question(&mut self) -> u64 {
        self.asked += 1;
        self.asked
    }

    pub fn note_reply(&mut self, question: u64, reply: &Reply) {
        self.is_behind |= matches!(reply, Reply::Pong { is_behind: true });
        let newly_read = question.min(self.asked).saturating_sub(self.read);
        self.read += newly_read;
        self.read_lately[0] += newly_read;
        self.silent_for = Duration::ZERO;
    }

    pub fn has_read(&self, question: u64) -> bool {
        question <= self.read
    }

    fn room(&self) -> u64 {
        let share = (LONGEST_SPAN - self.narrowed_by).div_duration_f64(PERIOD);
        let width = NARROWEST + (self.read_lately[0].max(self.read_lately[1]) as f64 * share) as u64;
        width.saturating_sub(self.asked - self.read)
    }

    pub fn is_open(&self) -> bool {
        self.waiting.is_empty() && self.room() > 0
    }

    pub fn wait(&mut self, sender: Sender<Opening>) {
        self.waiting.push_back(sender);
    }

    pub fn has_waiters(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn is_crowded(&self) -> bool {
        self.crowded > 0
    }

    /// Lets in as many as there is room for. Those who need not wait may take all of it, so a few are let
    /// in for each round trip regardless. Returns the number of a ping, if one is to be sent.
    pub fn admit(&mut self) -> Option<u64> {
        let is_round_over = self.has_read(self.ping);
        let owed = if is_round_over { (NARROWEST as usize).saturating_sub(self.admitted) } else { 0 };
        let room = owed.max(self.room() as usize);
        let live = std::iter::from_fn(|| self.waiting.pop_front()).filter(|sender| !sender.is_abandoned());
        self.admitted += live.take(room).map(|sender| sender.send(Opening::Room)).count();
        (is_round_over && self.has_waiters()).then(|| {
            (self.ping, self.admitted) = (self.next_question(), 0);
            self.ping
        })
    }

    /// Called once in each period.
    pub fn review(&mut self, patience: Duration) {
        self.narrowed_by = match std::mem::take(&mut self.is_behind) {
            true => LONGEST_SPAN - ((LONGEST_SPAN - self.narrowed_by) / 2).max(SHORTEST_SPAN),
            false => self.narrowed_by.saturating_sub(RECOVERY),
        };
        self.crowded = if self.has_waiters() { 10 } else { self.crowded.saturating_sub(1) };
        if self.has_waiters() && self.read_lately[0] == 0 {
            // The ping may have been lost. Another is sent, but a silent checker is owed nobody.
            (self.ping, self.admitted) = (0, NARROWEST as usize);
            self.silent_for += PERIOD;
        }
        self.read_lately = [0, self.read_lately[0]];
        if self.silent_for + PERIOD >= patience {
            self.waiting.drain(..).for_each(|sender| sender.send(Opening::Silent));
            self.silent_for = Duration::ZERO;
        }
    }

    pub fn turn_out(&mut self) {
        self.waiting.drain(..).for_each(|sender| sender.send(Opening::Moved));
    }
}
