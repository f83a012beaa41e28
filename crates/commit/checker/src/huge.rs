//! Attempts so large that judging them, and later applying them, silences a checker for seconds.
//!
//! The sequencer would give the seat away, which voids the attempt, and so again for every retry.
//! So such an attempt waits one turn, in which the checker asks for grace.

use crate::intents::Intents;
use protocol::AttemptId;
use protocol::message::check::Check;
use std::time::Duration;

/// Several times what a key costs on an idle machine.
pub const GRACE_PER_KEY: Duration = Duration::from_micros(10);

#[derive(Default)]
pub struct Huge {
    /// The grace for each that may still have work in store.
    graces: Vec<(AttemptId, Duration)>,
    /// Each with whether its turn of waiting has begun.
    waiting: Vec<(Check, bool)>,
}

impl Huge {
    pub fn hold_back(&mut self, check: Check) {
        self.graces.push((check.attempt, GRACE_PER_KEY * check.footprint.size() as u32));
        self.waiting.push((check, false));
    }

    pub fn abandon(&mut self, attempt: AttemptId) {
        self.waiting.retain(|(check, _)| check.attempt != attempt);
    }

    /// Called once in each turn. Returns those that arrived in an earlier one.
    pub fn take_due(&mut self) -> Vec<Check> {
        let due = self.waiting.extract_if(.., |(_, has_waited)| std::mem::replace(has_waited, true));
        due.map(|(check, _)| check).collect()
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn grace(&mut self, intents: &Intents) -> Duration {
        let is_waiting = |attempt| self.waiting.iter().any(|(check, _)| check.attempt == attempt);
        self.graces.retain(|(attempt, _)| is_waiting(*attempt) || intents.get(*attempt).is_some());
        self.graces.iter().map(|(_, grace)| *grace).sum()
    }
}
