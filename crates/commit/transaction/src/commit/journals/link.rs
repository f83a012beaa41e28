//! What one thread knows of one journal: who leads it, what it owes, and how long an append would take there.

use flow::Latency;
use protocol::{AttemptId, Epoch, NodeId, Time};
use std::collections::VecDeque;
use std::time::Duration;

#[derive(Default)]
pub struct Link {
    /// A guess, until it answers.
    pub leader: NodeId,
    pub term: u64,
    /// The requests since its last answer, by rising number.
    pub unanswered: VecDeque<Request>,
    /// A refusal of a request up to this number is old news.
    pub settled: u64,
    /// The newest cut that this leader has been asked to keep.
    pub cut: Epoch,
    pub answered_at: Option<Time>,
    /// To the leader and back, without the time there.
    way: Latency,
    /// As the leader last reported it.
    delay: Option<Duration>,
}

pub struct Request {
    pub number: u64,
    pub sent: Time,
    /// A journal is not slow for the time that we let it wait.
    pub patience: Duration,
    /// `None` for a probe.
    pub attempt: Option<AttemptId>,
    /// The leader is to say when it has put the entry in a batch, and has not.
    pub awaits_position: bool,
    /// When it said so.
    pub placed_at: Option<Time>,
}

impl Request {
    pub fn lateness(&self, now: Time) -> Duration {
        now - (self.sent + self.patience)
    }
}

impl Link {
    /// Nothing is known of a new `leader`, and it is given no appends until it has answered.
    pub fn turn_to(&mut self, leader: NodeId, last_number: u64) {
        *self = Link { leader, term: self.term, settled: last_number, ..Link::default() };
    }

    /// For how long it has owed an answer.
    pub fn silence(&self, now: Time) -> Duration {
        self.unanswered.front().map_or(Duration::ZERO, |oldest| oldest.lateness(now))
    }

    /// How long an append is expected to take, beyond its patience. `usual` stands in for a delay that is not known.
    ///
    /// A journal that has stalled reports nothing, so its silence counts too. That of its leader shows first, since an
    /// entry that is not yet in a batch has all of the delay still ahead.
    pub fn cost(&self, usual: Duration, now: Time) -> Duration {
        let delay = self.delay.unwrap_or(usual);
        let unplaced = self.unanswered.iter().find(|request| request.awaits_position);
        let way = unplaced.map_or(Duration::ZERO, |request| request.lateness(now)).max(self.way.mean());
        let placed_at = self.unanswered.iter().find_map(|request| request.placed_at);
        (way + delay.max(placed_at.map_or(Duration::ZERO, |at| now - at))).max(self.silence(now))
    }

    /// The leader has put the appends up to `number` in batches.
    pub fn hear_placed(&mut self, number: u64, now: Time) {
        let placed = self.unanswered.iter_mut().take_while(|request| request.number <= number);
        for request in placed.filter(|request| request.awaits_position) {
            (request.awaits_position, request.placed_at) = (false, Some(now));
        }
    }

    /// Takes the answer to all requests up to `number`, and returns those. The leader `held` the last for so long.
    pub fn hear_durable(
        &mut self,
        number: u64,
        held: Option<Duration>,
        delay: Option<Duration>,
        now: Time,
    ) -> impl Iterator<Item = Request> {
        let count = self.unanswered.partition_point(|request| request.number <= number);
        if let Some(last) = count.checked_sub(1).map(|last| &self.unanswered[last]) {
            // Before version 10, only a probe shows the way by itself.
            let on_the_way = |held| (now - last.sent).saturating_sub(held);
            let way = held.map(on_the_way).or(last.attempt.is_none().then(|| last.lateness(now)));
            way.into_iter().for_each(|way| self.way.observe(way));
        }
        (self.settled, self.answered_at, self.delay) = (self.settled.max(number), Some(now), delay);
        self.unanswered.drain(..count)
    }

    /// For a leader on this machine. It leaves requests unread while it gathers a batch, which would pass for a way.
    pub fn forget_way(&mut self) {
        self.way = Latency::default();
    }
}
