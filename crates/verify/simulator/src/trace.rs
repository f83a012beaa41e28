//! The story of a run: printed on demand, and always boiled down to a fingerprint.

use crate::clock::Clock;
use std::cell::Cell;
use std::fmt::Arguments;
use std::hash::BuildHasher;
use std::rc::Rc;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verbosity {
    #[default]
    Silent,
    /// Faults, changes of topology, and what clients do.
    Story,
    /// Also every message, as it is received.
    Messages,
}

#[derive(Clone, Default)]
pub struct Trace {
    pub clock: Clock,
    verbosity: Verbosity,
    fingerprint: Rc<Cell<u64>>,
}

impl Trace {
    pub fn new(verbosity: Verbosity) -> Trace {
        Trace { verbosity, ..Trace::default() }
    }

    pub fn note(&self, line: Arguments<'_>) {
        self.print(Verbosity::Story, line);
    }

    pub fn detail(&self, line: Arguments<'_>) {
        self.print(Verbosity::Messages, line);
    }

    /// Mixes bytes, and the time at which they were seen, into the fingerprint.
    pub fn absorb(&self, bytes: &[u8]) {
        let hasher = foldhash::fast::FixedState::default();
        self.fingerprint.set(hasher.hash_one((self.fingerprint.get(), self.clock.now(), bytes)));
    }

    /// The same for two runs only if they delivered the same bytes at the same times.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint.get()
    }

    fn print(&self, level: Verbosity, line: Arguments<'_>) {
        if self.verbosity >= level {
            println!("{:10.3} {line}", self.clock.now().micros as f64 / 1000.0);
        }
    }
}
