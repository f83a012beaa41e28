//! Everything that a round saw, second by second.
//!
//! Invariant: records add up. Each thread keeps one, a part is the sum of its threads, and a round is the sum of
//! its parts, so every figure is worked out once, in `summary`, from the whole.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::audit::Findings;
use crate::breakdown::{Breakdown, Laps};
use crate::histogram::Histogram;
use crate::plan::Plan;

/// How one fan's request ended.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Checkout,
    Refund,
    /// The seats were taken, or there was nothing to refund.
    Refusal,
    Read,
    /// Timed out, in doubt, or failed for good.
    FailedWrite,
    FailedRead,
}

/// Counts belong to the second in which the answer came. Latencies belong to the second in which the fan meant
/// to arrive, so that a backlog is charged to the step that caused it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Second {
    pub checkouts: u64,
    pub refunds: u64,
    pub refusals: u64,
    pub reads: u64,
    pub failed_writes: u64,
    pub failed_reads: u64,
    pub retries: u64,
    pub commit_latency: Histogram,
    pub refusal_latency: Histogram,
    pub read_latency: Histogram,
}

impl Second {
    pub fn commits(&self) -> u64 {
        self.checkouts + self.refunds
    }

    pub fn absorb(&mut self, other: &Second) {
        self.checkouts += other.checkouts;
        self.refunds += other.refunds;
        self.refusals += other.refusals;
        self.reads += other.reads;
        self.failed_writes += other.failed_writes;
        self.failed_reads += other.failed_reads;
        self.retries += other.retries;
        self.commit_latency.absorb(&other.commit_latency);
        self.refusal_latency.absorb(&other.refusal_latency);
        self.read_latency.absorb(&other.read_latency);
    }
}

/// One bit for every 10 ms, set if anything succeeded in them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Pulse(Vec<u64>);

impl Pulse {
    const BEAT_MS: u64 = 10;

    fn beat(&mut self, at: Duration) {
        let beat = (at.as_millis() as u64 / Pulse::BEAT_MS) as usize;
        *grown(&mut self.0, beat / 64) |= 1 << (beat % 64);
    }

    pub fn absorb(&mut self, other: &Pulse) {
        other.0.iter().enumerate().for_each(|(index, word)| *grown(&mut self.0, index) |= word);
    }

    /// The longest silence within `window`, in milliseconds. Each end may be up to one beat short.
    pub fn longest_gap_ms(&self, window: Range<u64>) -> Range<u64> {
        let (mut longest, mut since) = (window.start..window.start, window.start);
        for beat in window.start / Pulse::BEAT_MS..window.end / Pulse::BEAT_MS {
            let end = (beat + 1) * Pulse::BEAT_MS;
            if self.0.get(beat as usize / 64).is_some_and(|word| word >> (beat % 64) & 1 == 1) {
                since = end;
            } else if end - since > longest.end - longest.start {
                longest = since..end;
            }
        }
        longest
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Gateway {
    pub name: String,
    pub commits: Pulse,
    pub reads: Pulse,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Record {
    pub plan: Plan,
    pub parts: BTreeSet<u32>,
    /// Of the first part.
    pub host: String,
    pub seed: u64,
    /// The parts had shares of the fans by their gateways' weights, and not equal ones.
    pub is_steered: bool,
    pub started_at_ms: u64,
    pub timeline: Vec<Second>,
    /// Of commits, refusals and reads, after the warm-up.
    pub breakdowns: [Breakdown; 3],
    pub gateways: Vec<Gateway>,
    /// Every error that a client saw, retried or not, by SQLSTATE.
    pub errors: BTreeMap<String, u64>,
    /// When the run was cut short: arrivals from then on may never have been sent.
    pub stopped_at_ms: Option<u64>,
    pub last_commit_at_ms: u64,
    /// Acknowledged checkouts and refunds that were looked up afterwards, and found or not.
    pub confirmed: u64,
    pub lost: u64,
    pub sold_out_draws: u64,
    pub seats_sold: i64,
    pub audit: Option<Findings>,
    /// Reasons why the run does not count.
    pub problems: BTreeSet<String>,
}

impl Record {
    pub fn new(plan: Plan, part: u32, seed: u64, gateways: impl Iterator<Item = String>) -> Record {
        Record {
            plan,
            parts: BTreeSet::from([part]),
            host: String::new(),
            seed,
            is_steered: false,
            started_at_ms: 0,
            timeline: Vec::new(),
            breakdowns: Default::default(),
            gateways: gateways.map(|name| Gateway { name, ..Gateway::default() }).collect(),
            errors: BTreeMap::new(),
            stopped_at_ms: None,
            last_commit_at_ms: 0,
            confirmed: 0,
            lost: 0,
            sold_out_draws: 0,
            seats_sold: 0,
            audit: None,
            problems: BTreeSet::new(),
        }
    }

    pub fn note(&mut self, outcome: Outcome, gateway: usize, span: Range<Duration>, latency: Duration) {
        let arrived = self.second(span.start);
        match outcome {
            Outcome::Checkout | Outcome::Refund | Outcome::FailedWrite => {
                arrived.commit_latency.record(latency)
            }
            Outcome::Refusal => arrived.refusal_latency.record(latency),
            Outcome::Read | Outcome::FailedRead => arrived.read_latency.record(latency),
        }
        let answered = self.second(span.end);
        *match outcome {
            Outcome::Checkout => &mut answered.checkouts,
            Outcome::Refund => &mut answered.refunds,
            Outcome::Refusal => &mut answered.refusals,
            Outcome::Read => &mut answered.reads,
            Outcome::FailedWrite => &mut answered.failed_writes,
            Outcome::FailedRead => &mut answered.failed_reads,
        } += 1;
        match outcome {
            Outcome::Checkout | Outcome::Refund => {
                self.gateways[gateway].commits.beat(span.end);
                self.last_commit_at_ms = span.end.as_millis() as u64;
            }
            Outcome::Read => self.gateways[gateway].reads.beat(span.end),
            _ => {}
        }
    }

    pub fn note_laps(&mut self, outcome: Outcome, arrival: Duration, laps: &Laps) {
        let [commits, refusals, reads] = &mut self.breakdowns;
        match outcome {
            _ if arrival.as_secs() < self.plan.warm_up_seconds.into() => {}
            Outcome::Checkout | Outcome::Refund => commits.record(laps),
            Outcome::Refusal => refusals.record(laps),
            Outcome::Read => reads.record(laps),
            Outcome::FailedWrite | Outcome::FailedRead => {}
        }
    }

    pub fn second(&mut self, at: Duration) -> &mut Second {
        grown(&mut self.timeline, at.as_secs() as usize)
    }

    pub fn sum(&self, seconds: Range<u32>) -> Second {
        let mut sum = Second::default();
        self.timeline.iter().skip(seconds.start as usize).take(seconds.len()).for_each(|one| sum.absorb(one));
        sum
    }

    pub fn is_whole(&self) -> bool {
        self.parts.len() == self.plan.parts as usize
    }

    pub fn merged(records: impl IntoIterator<Item = Record>) -> Record {
        let mut records = records.into_iter();
        let mut whole = records.next().expect("there is a record");
        records.for_each(|record| whole.absorb(record));
        whole
    }

    fn absorb(&mut self, other: Record) {
        self.parts.extend(other.parts);
        for (index, second) in other.timeline.iter().enumerate() {
            grown(&mut self.timeline, index).absorb(second);
        }
        self.breakdowns.iter_mut().zip(&other.breakdowns).for_each(|(own, other)| own.absorb(other));
        for gateway in other.gateways {
            match self.gateways.iter_mut().find(|known| known.name == gateway.name) {
                Some(known) => {
                    known.commits.absorb(&gateway.commits);
                    known.reads.absorb(&gateway.reads);
                }
                None => self.gateways.push(gateway),
            }
        }
        other.errors.into_iter().for_each(|(code, count)| *self.errors.entry(code).or_default() += count);
        self.stopped_at_ms = self.stopped_at_ms.into_iter().chain(other.stopped_at_ms).min();
        self.last_commit_at_ms = self.last_commit_at_ms.max(other.last_commit_at_ms);
        self.confirmed += other.confirmed;
        self.lost += other.lost;
        self.sold_out_draws += other.sold_out_draws;
        self.problems.extend(other.problems);
    }
}

fn grown<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    if items.len() <= index {
        items.resize_with(index + 1, T::default);
    }
    &mut items[index]
}
