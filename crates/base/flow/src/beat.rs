//! How often to do work that many share, and that costs the same for one as for all: a journal's batch, a cut, or a
//! round of snapshots.
//!
//! Each request says how long it may be held back: its *patience*. The work is done once in a *period*, which is no
//! longer than any recent patience. While requests come one at a time, waiting would gather nothing, and there is no period.

use protocol::{Time, timing};
use std::time::Duration;

/// For how long a short patience, or the sight of two requests together, is remembered.
const MEMORY: Duration = timing::RETRY_INTERVAL;

#[derive(Default)]
pub struct Beat {
    /// The least of late, and until when it counts.
    patience: (Duration, Time),
    has_company_until: Time,
}

impl Beat {
    pub fn note_patience(&mut self, patience: Duration, now: Time) {
        if patience <= self.patience.0 || now >= self.patience.1 {
            self.patience = (patience, now + MEMORY);
        }
    }

    /// Two requests have been under way at once.
    pub fn note_company(&mut self, now: Time) {
        self.has_company_until = now + MEMORY;
    }

    pub fn has_company(&self, now: Time) -> bool {
        now < self.has_company_until
    }

    /// The longest period that recent requests allow: `unit` times a power of two, or zero. So the moments of a slow
    /// beat are also moments of every quicker one.
    pub fn allowed_period(&self, unit: Duration) -> Duration {
        let units = self.patience.0.as_micros() / unit.as_micros().max(1);
        units.checked_ilog2().map_or(Duration::ZERO, |power| unit * (1 << power.min(8)))
    }

    /// Zero if nothing is to be held back.
    pub fn period(&self, unit: Duration, now: Time) -> Duration {
        if self.has_company(now) { self.allowed_period(unit) } else { Duration::ZERO }
    }

    /// The first multiple of `period` that is later than `time`.
    pub fn next_after(time: Time, period: Duration) -> Time {
        Time { micros: (time.micros + 1).next_multiple_of((period.as_micros() as u64).max(1)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn the_period_needs_company_and_follows_the_least_patient() {
        let (mut beat, start) = (Beat::default(), Time::ZERO + MILLISECOND);
        beat.note_patience(5 * MILLISECOND, start);
        assert_eq!(beat.period(MILLISECOND, start), Duration::ZERO);
        beat.note_company(start);
        assert_eq!(beat.period(MILLISECOND, start), 4 * MILLISECOND);
        beat.note_patience(MILLISECOND / 2, start);
        beat.note_patience(5 * MILLISECOND, start);
        assert_eq!(beat.period(MILLISECOND, start), Duration::ZERO);
        beat.note_patience(3 * MILLISECOND, start + MEMORY);
        assert_eq!(beat.allowed_period(MILLISECOND), 2 * MILLISECOND);
        assert_eq!(beat.period(MILLISECOND, start + MEMORY), Duration::ZERO);
    }
}
