//! What a commit does next, given how its last attempt ended. It decides, and [`super`] acts.
//!
//! ```text
//!                  ┌────────────────────────────────────────────────┐
//!                  ▼                                                │
//!   COMMIT ──▶ Attempt ── void, or a read is stale ─────────────────┤
//!                  ├───── a rival is pending, or no room ─▶ Pause ──┤
//!                  ├───── others queue for a row ─────────▶ Queue ──┤
//!                  ├───── a counter's row was replaced ───▶ Rebase ─┤
//!                  ├───── a row that it read has changed ▶ Compare ─┤
//!                  ├───── a lock has moved or is lost ───▶ Confirm ─┤
//!                  ├───── the checkers have forgotten ────▶ Reread ─┘
//!                  └───── committed, unknown, or lost ────▶ Finish
//! ```
//!
//! Invariant: a new attempt is made only once the last is known never to commit, so at most one does.

use super::attempts::Fate;
use crate::locks::loaded_parents::is_parents_guard;
use crate::state::buffer::{Write, Writes};
use crate::{Config, Error, Isolation, Result};
use flow::Backoff;
use protocol::message::check::Refusal;
use protocol::{Epoch, Key};
use std::time::Duration;

/// Which of a transaction's reads the checkers confirm as unchanged. This is what decides its isolation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Validation {
    /// Only those that a constraint depends on. This is snapshot isolation, and deltas lock their rows.
    Writes,
    /// All of them, so that its deltas may pass those of others. If one is stale, it falls back on `Writes`.
    ReadsIfUnchanged,
    /// All of them, or the transaction fails.
    Reads,
}

impl Validation {
    /// What the first attempt asks for.
    pub fn first(isolation: Isolation, deltas_may_pass: bool) -> Validation {
        match isolation {
            Isolation::Serializable => Validation::Reads,
            _ if deltas_may_pass => Validation::ReadsIfUnchanged,
            _ => Validation::Writes,
        }
    }

    pub fn covers_reads(self) -> bool {
        self != Validation::Writes
    }
}

/// Every step but the last is followed by another attempt.
#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    Attempt,
    Pause(Duration),
    /// Wait behind those who have locked this row, which the transaction writes without a lock.
    Queue(Key),
    /// Refresh the snapshot past the replacement of this row, to which the transaction only adds.
    Rebase(Key),
    /// Refresh the snapshot past a change of this row, if that was none to the reads which cover it.
    Compare(Key),
    /// Have storage confirm what the checkers no longer can.
    Reread,
    /// Ask the checkers whether each lock has been held all along.
    ConfirmLocks,
    Finish(Result<Epoch>),
}

/// What one commit remembers from attempt to attempt.
pub struct Machine {
    pub validation: Validation,
    /// How many attempts have missed their deadlines.
    pub voids: u32,
    /// What to tell the client if time runs out now.
    pub obstacle: Error,
    /// How often it may yet take [`Step::Compare`].
    pub comparisons: u32,
    /// Every read has been recorded, so the snapshot can be refreshed.
    knows_all_reads: bool,
    backoff: Backoff,
    pauses: u32,
}

impl Machine {
    pub fn new(validation: Validation, knows_all_reads: bool, config: &Config) -> Machine {
        assert!(knows_all_reads || !validation.covers_reads(), "{validation:?} needs every read");
        Machine {
            validation,
            voids: 0,
            comparisons: 0,
            obstacle: Error::Unavailable("a journal"),
            knows_all_reads,
            backoff: Backoff { first: config.retry_after, longest: config.ask_again_after },
            pauses: 0,
        }
    }

    pub fn step(&mut self, fate: Fate, writes: &Writes) -> Step {
        self.obstacle = Error::Unavailable("a journal");
        match fate {
            Fate::Committed(epoch) => Step::Finish(Ok(epoch)),
            Fate::Unknown => Step::Finish(Err(Error::OutcomeUnknown)),
            Fate::Void(_) => {
                self.voids += 1;
                Step::Attempt
            }
            Fate::Refused(Refusal::Changed(key)) => {
                let write = writes.get(&key);
                self.step_after_change(key, write)
            }
            Fate::Refused(Refusal::TooOld) if self.validation == Validation::ReadsIfUnchanged => {
                self.stop_validating_reads()
            }
            Fate::Refused(Refusal::TooOld) => {
                self.obstacle = Error::SnapshotTooOld;
                Step::Reread
            }
            Fate::Refused(Refusal::Locked(key)) => {
                self.obstacle = Error::Conflict(key.clone());
                Step::Queue(key)
            }
            Fate::Refused(Refusal::OtherLeaseId) => {
                self.obstacle = Error::Unavailable("a checker");
                Step::ConfirmLocks
            }
            Fate::Refused(Refusal::Pending(key)) => self.pause(Error::changed(key)),
            Fate::Refused(Refusal::NotNow) => self.pause(Error::Overloaded),
            Fate::Refused(Refusal::Late) => {
                self.voids += 1;
                self.pause(Error::Overloaded)
            }
        }
    }

    /// Another transaction has changed `key` since the snapshot. `write` is what this one does to it.
    fn step_after_change(&mut self, key: Key, write: Option<&Write>) -> Step {
        match write {
            Some(Write::Add { locked: false, .. }) if self.knows_all_reads => {
                // The client read at the old snapshot, so from here on a stale read cannot be allowed.
                self.validation = Validation::Reads;
                self.obstacle = Error::Conflict(key.clone());
                Step::Rebase(key)
            }
            // Another load has touched it, which is nothing to this one.
            Some(Write::Touch) if is_parents_guard(&key) => {
                self.obstacle = Error::SnapshotTooOld;
                Step::Reread
            }
            None if key.is_parent_lock() => {
                self.obstacle = Error::Conflict(key.clone());
                Step::Compare(key)
            }
            None if self.validation == Validation::ReadsIfUnchanged => self.stop_validating_reads(),
            None if self.comparisons > 0 => {
                self.comparisons -= 1;
                self.obstacle = Error::changed(key.clone());
                Step::Compare(key)
            }
            _ => Step::Finish(Err(Error::changed(key))),
        }
    }

    /// Snapshot isolation allows a stale read, at the price of exclusive deltas.
    fn stop_validating_reads(&mut self) -> Step {
        self.validation = Validation::Writes;
        Step::Attempt
    }

    fn pause(&mut self, obstacle: Error) -> Step {
        self.obstacle = obstacle;
        self.pauses += 1;
        Step::Pause(self.backoff.after_tries(self.pauses - 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Addition;

    fn key(name: &str) -> Key {
        Key::from(name.as_bytes())
    }

    /// A transaction that has deleted `row` and added to `counter` meets changes of these keys in turn.
    fn steps(validation: Validation, changed: &[&str]) -> Vec<Step> {
        let mut writes = Writes::default();
        writes.set(key("row"), Write::Delete);
        writes.add(
            key("counter"),
            &[Addition { column: 1, amount: 1, seen: 0, allowed: 0..=9 }],
            Epoch(1),
            0,
        );
        let mut machine = Machine::new(validation, true, &Config::default());
        changed.iter().map(|name| machine.step(Fate::Refused(Refusal::Changed(key(name))), &writes)).collect()
    }

    fn lost(name: &str) -> Step {
        Step::Finish(Err(Error::Conflict(key(name))))
    }

    #[test]
    fn a_stale_read_fails_only_a_transaction_that_must_be_validated() {
        assert_eq!(steps(Validation::Reads, &["read"]), [lost("read")]);
        assert_eq!(steps(Validation::ReadsIfUnchanged, &["read", "row"]), [Step::Attempt, lost("row")]);
    }

    #[test]
    fn a_delta_passes_a_replacement_only_with_every_read_validated() {
        let expected = [Step::Rebase(key("counter")), lost("read")];
        assert_eq!(steps(Validation::ReadsIfUnchanged, &["counter", "read"]), expected);
    }
}
