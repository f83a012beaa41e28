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
        let has_room = self.taken[0] < LEAST_IN_A_TURN || self.cost * self.taken[0] < longest;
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
