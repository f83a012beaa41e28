//! Keeps a checker's turns short, however many requests have gathered.
//!
//! The stream, the sequencer's pings and the checker's reports each get their chance once in a turn. If a turn took a whole
//! crowd, no intent would be settled meanwhile, and the sequencer would take the checker for dead.
//!
//! Invariant: the requests that wait here are taken in the order of their arrival.

use protocol::message::check::ToChecker;
use protocol::{Context, NodeId, limits};
use std::collections::VecDeque;
use std::time::Duration;

/// A turn takes at least so many, and a turn of fewer says nothing of what each costs.
const LEAST_IN_A_TURN: u32 = 16;
/// It also takes one in so many of those that wait. Otherwise turns that are long for another reason, such as the stream or a
/// starved host, would take ever fewer.
const MOST_TURNS: usize = 16;

#[derive(Default)]
pub struct Inbox {
    /// Beyond [`limits::LONG_QUEUE`], the oldest are taken however long that makes the turn.
    waiting: VecDeque<(NodeId, ToChecker)>,
    /// What a request has lately added to a turn.
    cost: Duration,
    /// How many this turn has taken, and the one before.
    taken: [u32; 2],
}

impl Inbox {
    /// Returns the message if it need not wait behind others. A lock would be lost for a renewal that had to.
    pub fn add(&mut self, from: NodeId, message: ToChecker) -> Option<ToChecker> {
        if matches!(message, ToChecker::Renew(_)) || !from.is_visitor() {
            return Some(message);
        }
        self.waiting.push_back((from, message));
        None
    }

    /// The next, if this turn has room for it within the `longest`.
    pub fn next(&mut self, longest: Duration) -> Option<(NodeId, ToChecker)> {
        let least = LEAST_IN_A_TURN.max((self.waiting.len() / MOST_TURNS) as u32);
        let has_room = self.taken[0] < least || self.cost * self.taken[0] < longest;
        let is_full = self.waiting.len() > limits::LONG_QUEUE;
        self.waiting.pop_front_if(|_| has_room || is_full).inspect(|_| self.taken[0] += 1)
    }

    /// Returns whether any are left for the next turn.
    pub fn end_turn(&mut self, context: &Context) -> bool {
        let [own, last] = self.taken;
        if last >= LEAST_IN_A_TURN {
            self.cost = (3 * self.cost + context.last_turn / last) / 4;
        }
        self.taken = [0, own];
        !self.waiting.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::message::check::Question;

    const LONGEST: Duration = Duration::from_millis(10);

    /// How many of a `crowd` each turn takes, if that lasts for an `overhead` and 10 µs for each.
    fn turns(crowd: u64, overhead: Duration) -> Vec<u32> {
        let (mut inbox, mut context) =
            (Inbox::default(), Context::new(NodeId(1), 0, std::task::Waker::noop().clone()));
        let (mut turns, mut ids) = (Vec::new(), Vec::new());
        for (turn, arrivals) in (0..).map(|turn| (turn, if turn < 20 { 100 } else { crowd })) {
            let first = (ids.len() + inbox.waiting.len()) as u64;
            for id in (first..first + arrivals).filter(|_| turn <= 20) {
                assert!(
                    inbox.add(NodeId(u64::MAX), ToChecker::Ask { id, question: Question::Ping }).is_none()
                );
            }
            while let Some((_, ToChecker::Ask { id, .. })) = inbox.next(LONGEST) {
                ids.push(id);
            }
            let taken = inbox.taken[0];
            turns.extend((turn >= 20).then_some(taken));
            if !inbox.end_turn(&context) && turn >= 20 {
                break;
            }
            context.last_turn = overhead + Duration::from_micros(10) * taken;
        }
        assert!(ids.into_iter().eq(0..2_000 + crowd), "they were not taken in order");
        turns
    }

    #[test]
    fn a_crowd_is_taken_in_order_over_short_turns() {
        let turns = turns(15_000, Duration::ZERO);
        assert!(turns.len() <= 16 && turns.iter().all(|taken| *taken <= 1_010), "{turns:?}");
    }

    #[test]
    fn turns_that_are_long_anyway_still_work_it_off() {
        let turns = turns(15_000, 2 * LONGEST);
        assert!(turns.len() <= 100, "{turns:?}");
    }
}
