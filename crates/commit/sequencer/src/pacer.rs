//! Decides how soon the next cut may be made.
//!
//! A cut costs a sync on every replica and a wake-up of every subscriber. While several journals are busy with
//! entries that can wait, cuts fall on the multiples of a period, and those journals time their batches to match.
//! A single busy journal paces the cuts by its batches alone.

use flow::Beat;
use protocol::message::cut::Pace;
use protocol::{JournalId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// Its times are by the real clock, which is the one that journals are told.
#[derive(Default)]
pub struct Pacer {
    /// Each with when it lapses. Only the topology's journals are heard.
    paces: BTreeMap<JournalId, (Pace, Time)>,
    /// It has company while cuts cover more than one journal.
    beat: Beat,
    cut_at: Time,
}

impl Pacer {
    pub fn hear(&mut self, pace: Pace, now: Time) {
        self.paces.retain(|_, (_, lapses)| now < *lapses);
        self.paces.insert(pace.journal, (pace, now + Pace::LIFETIME));
    }

    /// A cut has covered new entries of so many `journals`.
    pub fn note_cut(&mut self, journals: usize, now: Time) {
        self.cut_at = now;
        if journals > 1 {
            self.beat.note_company(now);
        }
    }

    /// How long until the next cut is due, unless it is not to wait for a beat. `waiting` has the journals with
    /// entries to cover, each with the index that is covered already.
    pub fn wait(
        &self,
        waiting: impl Iterator<Item = (JournalId, u64)>,
        tick: Duration,
        now: Time,
    ) -> Option<Duration> {
        let period_of = |(journal, covered)| match self.paces.get(&journal) {
            Some((pace, lapses)) if now < *lapses && covered >= pace.urgent_through => pace.period,
            _ => Duration::ZERO,
        };
        let period = waiting.map(period_of).min().filter(|it| !it.is_zero() && self.beat.has_company(now))?;
        Some(Beat::next_after(self.cut_at, period.max(tick)) - now)
    }
}
