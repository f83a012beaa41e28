//! Decides when the next batch leaves.
//!
//! A batch costs a sync on every replica and a message to every router, however few entries it has. So under load there
//! is one for each cut. It leaves as late as it can: one replication before the cut is due, by the sequencer's clock.

use flow::{Beat, Latency};
use protocol::message::append::Append;
use protocol::message::cut::{Pace, ToSequencer};
use protocol::{Context, JournalId, NodeId, Time, Topology, timing};
use std::time::Duration;

#[derive(Default)]
pub struct Pacer {
    tick: Duration,
    /// The least time between batches that are not on the beat.
    spacing: Duration,
    beat: Beat,
    has_urgent_append: bool,
    batched_at: Time,
    /// When the last batch was expected to be reported, by the sequencer's clock.
    expected_at: Time,
    /// From a batch to a follower's answer. The follower's report reaches the sequencer about as soon.
    replication: Latency,
    /// The index of the batch that is being timed, and when it left.
    timed: Option<(u64, Time)>,
    /// How far the sequencer's clock is ahead of ours, and the round trip with which that was measured.
    offset: Option<(i64, Duration)>,
    /// What the sequencer has been told, or is to be if `has_news`.
    pace: Pace,
    has_news: bool,
    renew_at: Time,
    sequencer: Option<NodeId>,
}

impl Pacer {
    pub fn adopt(&mut self, topology: &Topology, spacing: Option<Duration>) {
        self.tick = topology.tick();
        // A wait too short for a timer to keep is not worth having.
        let usual = Some(topology.spacing()).filter(|wait| *wait >= timing::RESOLUTION);
        self.spacing = spacing.or(usual).unwrap_or_default();
    }

    pub fn keeps_batches_apart(&self) -> bool {
        !self.spacing.is_zero()
    }

    /// `has_company` says that an earlier entry is not durable yet.
    pub fn note_append(&mut self, append: &Append, has_company: bool, now: Time) {
        self.has_urgent_append |= append.is_urgent;
        if !append.is_urgent {
            self.beat.note_patience(append.patience, now);
        }
        if has_company {
            self.beat.note_company(now);
        }
    }

    /// The quickest exchange tells the offset best. Each slower one makes us less choosy, since clocks drift.
    pub fn hear_clock(&mut self, from: NodeId, sent: Time, arrived: Time, now: Time) {
        let round_trip = now - sent;
        match &mut self.offset {
            _ if Some(from) != self.sequencer || now < sent => {}
            Some((_, best)) if *best < round_trip => *best += *best / 4 + Duration::from_micros(1),
            _ => {
                let offset = arrived.micros.wrapping_sub((sent + round_trip / 2).micros).cast_signed();
                self.offset = Some((offset, round_trip));
            }
        }
    }

    /// When a batch that left at `time` would be reported, by the sequencer's clock.
    fn arrival(&self, time: Time) -> Time {
        let micros = time.micros.saturating_add_signed(self.offset.map_or(0, |(offset, _)| offset));
        Time { micros } + self.replication.mean() + self.replication.deviation()
    }

    pub fn is_on_beat(&self, now: Time) -> bool {
        !self.beat.period(self.tick, now).is_zero()
    }

    /// The earliest time for a batch that is not full.
    pub fn due(&self, now: Time) -> Time {
        let period = self.beat.period(self.tick, now);
        if period.is_zero() || self.has_urgent_append {
            return self.batched_at + self.spacing;
        }
        // An eighth of a period is left out, so that a small change of the estimates does not bring a second batch for one cut.
        let cut = Beat::next_after(self.expected_at + period / 8, period);
        (now + (cut - self.arrival(now))).min(self.batched_at + period * 9 / 8)
    }

    pub fn note_batch(&mut self, index: u64, now: Time) {
        (self.batched_at, self.expected_at) = (now, self.arrival(now));
        self.timed.get_or_insert((index, now));
        let period = self.beat.allowed_period(self.tick);
        if std::mem::take(&mut self.has_urgent_append) {
            self.pace.urgent_through = index;
            // No cut can come sooner than a tick after the last.
            self.has_news |= period > self.tick;
        }
        self.has_news |= period != self.pace.period || (!period.is_zero() && now >= self.renew_at);
        self.pace.period = period;
    }

    /// `committed` is the log's commit index, and `sequencer` the sequencer's leader.
    pub fn tick(
        &mut self,
        journal: JournalId,
        committed: u64,
        sequencer: Option<NodeId>,
        context: &mut Context,
    ) {
        if let Some((_, left)) = self.timed.take_if(|(index, _)| *index <= committed) {
            self.replication.observe(context.now - left);
        }
        if std::mem::replace(&mut self.sequencer, sequencer) != sequencer {
            (self.offset, self.renew_at) = (None, Time::ZERO);
        }
        if let Some(sequencer) = sequencer.filter(|_| std::mem::take(&mut self.has_news)) {
            let sent = Some(context.now).filter(|now| *now >= self.renew_at);
            self.renew_at = sent.map_or(self.renew_at, |now| now + Pace::LIFETIME / 4);
            context.send(sequencer, ToSequencer::Pace(Pace { journal, sent, ..self.pace }));
        }
    }
}
