//! Draws the partitions' bounds by load, so that a hot event gets checkers of its own and the rest share alike.
//!
//! A bucket holds all the rows of one event or one account, and the guards of their tables. It is divided only if
//! it would come near to filling a checker by itself, because a transaction may then have to ask one checker more.
//!
//! A checker on a slow machine fills at a lower rate, and its gateways then hold back the rest. So how near it is to
//! full is judged by its processor time too.
//!
//! Invariant: bounds move only for a plan that would have relieved the busiest checker by a fifth at every
//! glance for a few rounds, or at a few glances if it is nearly full. So a load that wanders is not chased.
//!
//! After a stall, the crowd fills some checkers for a few seconds, and the load is then not what it will be. A move would add
//! its voids to that. So bounds that have just been carrying a load are *trusted* for a while.

use super::{PartitionMap, owners};
use crate::Config;
use protocol::{BUCKETS, Generation, Key, NodeId, PartitionOwner, RangeMap, Time, Topology, timing};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

/// The busiest checker must be left with no more than this part of its load. A move voids the attempts in flight.
const WORTHWHILE: f64 = 0.8;
/// The same for a crowd at bounds that are trusted. Only a new hot event leaves so much to gain.
const WORTHWHILE_IN_A_CROWD: f64 = 0.3;
/// A checker that works for this part of its time has a crowd.
const CROWDED_TIME: f64 = 0.85;
const TRUST: Duration = timing::IDLE_TIMEOUT;
/// At this multiple of the least load for which bounds move at all, a checker is relieved without delay, and a
/// bucket may be divided.
const NEARLY_FULL: f64 = 2.0;
/// A checker that works for this part of its time is nearly full too. Requests and cuts come in bursts, so they
/// already queue: see journal/room-at-the-checkers.md.
const NEARLY_FULL_TIME: f64 = 0.35;
/// However slow the checkers are, bounds do not move for less than this part of the usual least load. Their time may be
/// going to a stream of large commits, which other bounds would not help.
const SLOWEST: f64 = 0.25;
/// This part of the load is imagined on top, spread evenly, so that idle buckets are shared out too.
const PADDING: f64 = 0.05;
/// Within a bucket, bounds are considered at about this many places for each partition's worth of load.
const BOUNDS_PER_PARTITION: usize = 16;

/// Keys in order, each with the requests a second that it stands for.
type Samples = Vec<(Key, f64)>;

#[derive(Default)]
pub struct Heat {
    /// Each checker's latest answer. A busy one misses a glance now and then.
    heard: BTreeMap<NodeId, Samples>,
    /// How much each has worked, by its latest report.
    work: BTreeMap<NodeId, Work>,
    /// Better partitions than that generation's, and for how many glances they have been.
    candidate: Option<(Generation, PartitionMap, u32)>,
    /// The least load as it was when the bounds last moved.
    least_when_drawn: Option<f64>,
    /// The glances for which no checker and no bucket has had that much.
    cool_glances: u32,
    /// For how much longer the bounds are trusted.
    trust: Duration,
}

struct Work {
    total: Duration,
    heard: Time,
    /// The part of its time, over the last few glances.
    share: f64,
}

impl Heat {
    pub fn hear_processor_time(&mut self, checker: NodeId, total: Duration, now: Time) {
        let work = self.work.entry(checker).or_insert(Work { total, heard: now, share: 0.0 });
        if now > work.heard {
            let share = total.saturating_sub(work.total).div_duration_f64(now - work.heard).min(1.0);
            *work = Work { total, heard: now, share: (work.share + share) / 2.0 };
        }
    }

    /// The load of one checker for which bounds move at all. It is lower than usual if the busiest is slow.
    fn least_load(&self, config: &Config) -> f64 {
        let usual = config.least_checker_requests as f64;
        let busiest =
            self.heard.iter().map(|(id, samples)| (id, total(samples))).max_by(|a, b| a.1.total_cmp(&b.1));
        let nearly_full = busiest.and_then(|(checker, load)| {
            let work = self.work.get(checker).filter(|work| work.share >= NEARLY_FULL_TIME)?;
            Some(load * NEARLY_FULL_TIME / work.share)
        });
        nearly_full.map_or(usual, |load| (load / NEARLY_FULL).clamp(usual * SLOWEST, usual))
    }

    pub fn hear(&mut self, checker: NodeId, requests_per_second: u64, keys: Vec<Key>) {
        let share = requests_per_second as f64 / keys.len() as f64;
        self.heard.insert(checker, keys.into_iter().map(|key| (key, share)).collect());
    }

    /// To be called at each glance. Returns new partitions, if it is time for them.
    pub fn plan(&mut self, topology: &Topology, config: &Config) -> Option<PartitionMap> {
        let candidate = self.candidate.take().filter(|(generation, ..)| *generation == topology.generation);
        let partitions = &topology.checkers;
        let samples = self.samples(partitions)?;
        let (present, least) = (busiest(partitions, &samples), self.least_load(config));
        // The checkers of a divided bucket may all be calm, although the whole of it would fill one.
        let buckets = samples.chunk_by(|one, next| one.0.bucket() == next.0.bucket());
        let is_cool = buckets.map(total).fold(present, f64::max) < self.least_when_drawn.unwrap_or(least);
        self.cool_glances = if is_cool { self.cool_glances.saturating_add(1) } else { 0 };
        let is_crowded = self.work.values().any(|work| work.share >= CROWDED_TIME);
        self.trust = self.trust.saturating_sub(config.glance);
        if present < least {
            let divides_a_bucket = partitions.pieces().iter().any(|(range, _)| range.start.len() > 1);
            let may_join = divides_a_bucket && config.glance * self.cool_glances >= config.cooling_time();
            return may_join.then(|| redraw(partitions, &samples, f64::INFINITY));
        }
        let worthwhile = if is_crowded && !self.trust.is_zero() { WORTHWHILE_IN_A_CROWD } else { WORTHWHILE };
        let is_better = |other: &PartitionMap| busiest(other, &samples) <= present * worthwhile;
        let (better, glances) = match candidate {
            Some((_, better, glances)) if is_better(&better) => (better, glances + 1),
            _ => (redraw(partitions, &samples, least * NEARLY_FULL), 0),
        };
        if glances == 0 && !is_better(&better) {
            self.trust = if is_crowded { self.trust } else { TRUST };
            return None;
        }
        let is_urgent = present >= least * NEARLY_FULL && glances >= config.glances_until_move;
        if is_urgent || config.glance * glances > config.round * config.rounds_until_hot {
            self.least_when_drawn = Some(least);
            return Some(better);
        }
        self.candidate = Some((topology.generation, better, glances));
        None
    }

    /// `None` unless every partition has a checker of its own, and each has answered.
    fn samples(&mut self, partitions: &PartitionMap) -> Option<Samples> {
        let (owners, mut samples) = (owners(partitions), Vec::new());
        self.heard.retain(|checker, _| owners.contains(checker));
        self.work.retain(|checker, _| owners.contains(checker));
        for owner in &owners {
            samples.extend(self.heard.get(owner)?.iter().filter(|(key, _)| *key < Key::end()).cloned());
        }
        samples.sort_by(|one, other| one.0.cmp(&other.0));
        (owners.len() == partitions.pieces().len() && owners.len() <= BUCKETS).then_some(samples)
    }
}

fn total(samples: &[(Key, f64)]) -> f64 {
    samples.iter().map(|(_, load)| load).sum()
}

fn busiest(partitions: &PartitionMap, samples: &Samples) -> f64 {
    let of_partitions =
        samples.chunk_by(|one, next| partitions.index_of(&one.0) == partitions.index_of(&next.0));
    of_partitions.map(total).fold(0.0, f64::max)
}

/// As many partitions as there are, with the most even loads. Each checker keeps as much of its own load as it can.
fn redraw(partitions: &PartitionMap, samples: &Samples, least_divisible: f64) -> PartitionMap {
    let count = partitions.pieces().len();
    let slices = slices(samples, least_divisible, total(samples) / (count * BOUNDS_PER_PARTITION) as f64);
    let loads: Vec<f64> = slices.iter().map(|(_, load)| *load).collect();
    let starts = most_even_starts(&loads, count).into_iter().map(|slice| (slices[slice].0.clone(), None));
    let mut redrawn = RangeMap::from_starts(starts.collect());

    let mut shared = BTreeMap::<(usize, usize), u64>::new();
    for (key, load) in samples.iter().chain(&slices) {
        *shared.entry((partitions.index_of(key), redrawn.index_of(key))).or_default() += *load as u64;
    }
    let mut pairs: Vec<_> = shared.into_iter().collect();
    pairs.sort_by_key(|(_, load)| Reverse(*load));
    let mut free: Vec<Option<PartitionOwner>> = partitions.values().copied().collect();
    let mut places: Vec<_> = redrawn.values_mut().collect();
    for ((old, new), _) in pairs {
        *places[new] = places[new].or_else(|| free[old].take());
    }
    let empty = places.into_iter().filter(|place| place.is_none());
    empty.zip(free.into_iter().flatten()).for_each(|(place, owner)| *place = Some(owner));
    redrawn
}

/// The keys at which a partition may start, each with the load from there to the next. They are the starts of all
/// buckets, and in a bucket that is divisible, a key after every `step` of load.
fn slices(samples: &Samples, least_divisible: f64, step: f64) -> Samples {
    let padding = (total(samples) * PADDING / BUCKETS as f64).max(f64::EPSILON);
    let (mut slices, mut rest) = (Samples::new(), &samples[..]);
    for bucket in 0..=u8::MAX {
        let own;
        (own, rest) = rest.split_at(rest.partition_point(|(key, _)| key.bucket() == bucket));
        let is_divisible = total(own) >= least_divisible;
        let mut slice = (if bucket == 0 { Key::start() } else { Key::from(&[bucket][..]) }, padding);
        for alike in own.chunk_by(|one, next| one.0 == next.0) {
            if is_divisible && slice.1 >= step && alike[0].0 > slice.0 {
                slices.push(std::mem::replace(&mut slice, (alike[0].0.clone(), 0.0)));
            }
            slice.1 += total(alike);
        }
        slices.push(slice);
    }
    slices
}

/// Where to start `count` runs of `loads` for the least sum of squares, by dynamic programming.
fn most_even_starts(loads: &[f64], count: usize) -> Vec<usize> {
    let mut before = vec![0.0];
    loads.iter().for_each(|load| before.push(before[before.len() - 1] + load));
    // `best[runs][end]` divides the loads before `end` into that many runs: the cost, and where the last starts.
    let mut best = vec![vec![(f64::INFINITY, 0); before.len()]; count + 1];
    best[0][0].0 = 0.0;
    for runs in 1..=count {
        for end in runs..before.len() {
            let cost =
                |start: usize| (best[runs - 1][start].0 + (before[end] - before[start]).powi(2), start);
            // The cost is convex, so the best start never moves back as the end moves on.
            let starts = best[runs][end - 1].1.max(runs - 1)..end;
            best[runs][end] = starts.map(cost).min_by(|a, b| a.0.total_cmp(&b.0)).expect("there is a start");
        }
    }
    let (mut starts, mut end) = (vec![0; count], loads.len());
    for runs in (1..=count).rev() {
        end = best[runs][end].1;
        starts[runs - 1] = end;
    }
    starts
}
