//! Draws the seats' bounds by load, so that a hot bucket gets a checker to itself and the rest share alike.
//!
//! A bucket is never divided. It holds all the rows of one event or one account, and a transaction that used two
//! parts of it would ask two checkers, of which the one with the table's guard would be spared no check.
//!
//! Invariant: bounds move only for a plan that would have relieved the busiest checker by a fifth in each of
//! several rounds. So a load that wanders, such as a sorted copy, is not chased.

use super::{SeatMap, owners};
use crate::Config;
use protocol::{BUCKETS, CheckerSeat, Generation, NodeId, RangeMap, Topology};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// The busiest checker must be left with no more than this part of its load. A move voids the attempts in flight.
const WORTHWHILE: f64 = 0.8;
/// This part of the load is imagined on top, spread evenly, so that idle buckets are shared out too.
const PADDING: f64 = 0.05;

/// The keys that are looked up in a second, for each bucket.
type Loads = [u64; BUCKETS];

#[derive(Default)]
pub struct Heat {
    /// This round's answers.
    heard: BTreeMap<NodeId, Vec<(u8, u64)>>,
    /// Better seats than that generation's, and for how many rounds they have been.
    candidate: Option<(Generation, SeatMap, u32)>,
}

impl Heat {
    pub fn hear(&mut self, checker: NodeId, lookups_per_second: Vec<(u8, u64)>) {
        self.heard.insert(checker, lookups_per_second);
    }

    /// To be called once a round. Returns new seats, if it is time for them.
    pub fn plan(&mut self, topology: &Topology, config: &Config) -> Option<SeatMap> {
        let candidate = self.candidate.take().filter(|(generation, ..)| *generation == topology.generation);
        let loads = self.take_loads(&topology.checkers)?;
        let present = busiest(&topology.checkers, &loads);
        if present < config.least_checker_lookups {
            return None;
        }
        let is_better = |seats: &SeatMap| busiest(seats, &loads) as f64 <= present as f64 * WORTHWHILE;
        let (seats, rounds) = match candidate {
            Some((_, seats, rounds)) if is_better(&seats) => (seats, rounds + 1),
            _ => (Some(redraw(&topology.checkers, &loads)).filter(is_better)?, 0),
        };
        if rounds >= config.rounds_until_hot {
            return Some(seats);
        }
        self.candidate = Some((topology.generation, seats, rounds));
        None
    }

    /// `None` unless every seat has a checker of its own, and each has answered.
    fn take_loads(&mut self, seats: &SeatMap) -> Option<Loads> {
        let (heard, owners, mut loads) = (std::mem::take(&mut self.heard), owners(seats), [0; BUCKETS]);
        for owner in &owners {
            // A checker that only follows a bucket looks up some of what the bucket's owner does.
            for &(bucket, lookups) in heard.get(owner)? {
                loads[usize::from(bucket)] = loads[usize::from(bucket)].max(lookups);
            }
        }
        (owners.len() == seats.pieces().len() && owners.len() <= BUCKETS).then_some(loads)
    }
}

fn busiest(seats: &SeatMap, loads: &Loads) -> u64 {
    let mut sums = vec![0; seats.pieces().len()];
    (0..=u8::MAX).zip(loads).for_each(|(bucket, load)| sums[seats.index_of(&[bucket])] += load);
    sums.into_iter().max().unwrap_or(0)
}

/// As many seats as there are, with the most even loads. Each checker keeps as much of its own load as it can.
fn redraw(seats: &SeatMap, loads: &Loads) -> SeatMap {
    let starts = most_even_starts(loads, seats.pieces().len());
    let mut redrawn = RangeMap::from_buckets(starts.into_iter().map(|start| (start, None)).collect());
    let mut shared = BTreeMap::<(usize, usize), u64>::new();
    for (bucket, load) in (0..=u8::MAX).zip(loads) {
        *shared.entry((seats.index_of(&[bucket]), redrawn.index_of(&[bucket]))).or_default() += load + 1;
    }
    let mut pairs: Vec<_> = shared.into_iter().collect();
    pairs.sort_by_key(|(_, load)| Reverse(*load));
    let mut free: Vec<Option<CheckerSeat>> = seats.values().copied().collect();
    let mut places: Vec<_> = redrawn.values_mut().collect();
    for ((old, new), _) in pairs {
        *places[new] = places[new].or_else(|| free[old].take());
    }
    places
        .into_iter()
        .filter(|it| it.is_none())
        .zip(free.into_iter().flatten())
        .for_each(|(it, seat)| *it = Some(seat));
    redrawn
}

/// The first buckets of `count` runs whose loads have the least sum of squares, by dynamic programming.
fn most_even_starts(loads: &Loads, count: usize) -> Vec<u8> {
    let padding = (loads.iter().sum::<u64>() as f64 * PADDING / BUCKETS as f64).max(1.0);
    let mut before = vec![0.0];
    loads.iter().for_each(|load| before.push(before[before.len() - 1] + *load as f64 + padding));
    // `best[runs][end]` divides the buckets before `end` into that many runs: the cost, and where the last starts.
    let mut best = vec![vec![(f64::INFINITY, 0); BUCKETS + 1]; count + 1];
    best[0][0].0 = 0.0;
    for runs in 1..=count {
        for end in runs..=BUCKETS {
            let cost =
                |start: usize| (best[runs - 1][start].0 + (before[end] - before[start]).powi(2), start);
            best[runs][end] =
                (runs - 1..end).map(cost).min_by(|a, b| a.0.total_cmp(&b.0)).expect("end >= runs");
        }
    }
    let (mut starts, mut end) = (vec![0; count], BUCKETS);
    for runs in (1..=count).rev() {
        end = best[runs][end].1;
        starts[runs - 1] = end as u8;
    }
    starts
}
