//! Frees the writes and locks of large transactions that have ended, a slice in each of the thread's turns.

use governor::STEPS_PER_TURN;
use protocol::Time;
use std::collections::VecDeque;

/// A transaction that ends while so many others wait here frees its own at once.
const MOST_WAITING: usize = 4;

/// Each step of an iterator frees a little.
#[derive(Default)]
pub struct Litter(VecDeque<Box<dyn Iterator<Item = ()>>>);

impl Litter {
    pub fn add(&mut self, steps: impl Iterator<Item = ()> + 'static) {
        if self.0.len() < MOST_WAITING {
            self.0.push_back(Box::new(steps));
        }
    }

    /// Returns when to call again.
    pub fn tick(&mut self, now: Time) -> Time {
        self.0.pop_front_if(|steps| steps.nth(STEPS_PER_TURN).is_none());
        if self.0.is_empty() { Time::NEVER } else { now }
    }
}
