//! Keeps a feed from giving up, again and again, on sessions whose answers are only slow.
//!
//! A silent feed starts its sessions afresh, in case their messages were lost. If they were only held up, they
//! arrive for sessions that are closed, and the new sessions put a window each into the queue that held them up.
//! Left alone, that never ends. So a batch for a closed session teaches the feed to wait longer.

use crate::Config;
use protocol::{Time, limits, timing};
use std::collections::VecDeque;
use std::time::Duration;

/// How many closed sessions are remembered. It is enough for a few seconds of restarts.
const MOST_REMEMBERED: usize = limits::SHORT_LIST;
/// The longest wait, in multiples of the usual one.
const MOST_SLOWDOWN: u32 = 16;
/// Each batch that does arrive in time takes one part in this many off the wait.
const RECOVERY: u32 = 64;

pub struct Restarts {
    /// The numbers of the sessions that were given up, and when, oldest first.
    given_up: VecDeque<(u64, Time)>,
    /// How long a silence must last. Zero, unless a session has lately been given up too soon.
    timeout: Duration,
}

impl Restarts {
    pub fn new() -> Restarts {
        Restarts { given_up: VecDeque::new(), timeout: Duration::ZERO }
    }

    /// Whether the sessions of a stream that last moved at `advanced_at` have had their time.
    pub fn is_due(&self, advanced_at: Time, distance: Duration, now: Time) -> bool {
        let silent_since = self.given_up.back().map_or(advanced_at, |&(_, at)| at.max(advanced_at));
        now >= silent_since + self.timeout.max(2 * timing::transfer_time(distance))
    }

    pub fn give_up(&mut self, sessions: impl Iterator<Item = u64>, now: Time) {
        self.given_up.extend(sessions.map(|session| (session, now)));
        self.given_up.drain(..self.given_up.len().saturating_sub(MOST_REMEMBERED));
    }

    /// A batch has come for a session that is not open.
    pub fn note_stray(&mut self, session: u64, config: &Config, now: Time) {
        if let Some(&(_, at)) = self.given_up.iter().find(|(number, _)| *number == session) {
            let needed = config.max_timeout + 2 * (now - at);
            self.timeout = self.timeout.max(needed.min(MOST_SLOWDOWN * config.max_timeout));
        }
    }

    pub fn note_progress(&mut self) {
        self.timeout -= self.timeout / RECOVERY;
    }

    /// Messages really were lost.
    pub fn forget_delays(&mut self) {
        self.timeout = Duration::ZERO;
    }
}
