//! Measures how much this gateway's own surroundings delay a round trip.
//!
//! A probe is a ping to a few other machines at once, timed from when it was *meant* to leave until the first answer.
//! So it meets whatever a client's request meets here, be it a host that starves the machine, a greedy neighbour, a
//! quota or a slow network card, and hardly any of the other machines' troubles. It needs no clients, so a gateway
//! that has lost them all still finds out when it has recovered.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use protocol::message::admin::Admin;
use protocol::{Context, NodeId, Time, Topology, limits, timing};
use rand::Rng;
use rand::seq::IteratorRandom;

/// How many machines each probe goes to.
const TARGETS: usize = 3;
/// The longest rest between two probes. Each is random, so that none keeps in step with a scheduler's period.
const MAX_REST: Duration = Duration::from_millis(40);
/// After this long without an answer, other machines are chosen.
const TIMEOUT: Duration = timing::FAILURE_TIMEOUT;
/// The delay is the mean of this many probes, which take a little over a second.
const SAMPLES: usize = limits::SHORT_LIST;
/// A pause or two are not starvation, so this many of the slowest are left out.
const OUTLIERS: usize = 2;

/// Sends one probe at a time, and remembers the last few round trips.
#[derive(Default)]
pub struct Prober {
    targets: Vec<NodeId>,
    /// When the probe that is in flight was due, or else when the next is. It also names the probe.
    due: Option<Time>,
    is_in_flight: bool,
    round_trips: VecDeque<Duration>,
}

impl Prober {
    /// Returns when it wants its next turn.
    pub fn tick(&mut self, topology: &Topology, context: &mut Context) -> Time {
        let due = *self.due.get_or_insert(context.now);
        if self.is_in_flight && context.now >= due + TIMEOUT {
            self.targets.clear();
            self.hear(due.micros, context);
        } else if !self.is_in_flight && context.now >= due {
            if self.targets.is_empty() {
                self.targets = choose_targets(topology, context);
            }
            self.targets.iter().for_each(|target| context.send(*target, Admin::Ping(due.micros)));
            self.is_in_flight = true;
        }
        self.due.unwrap_or(due) + if self.is_in_flight { TIMEOUT } else { Duration::ZERO }
    }

    /// Takes an answer to a ping.
    pub fn hear(&mut self, ping: u64, context: &mut Context) {
        let Some(due) = self.due.filter(|due| self.is_in_flight && due.micros == ping) else { return };
        self.round_trips.push_front(context.now - due);
        self.round_trips.truncate(SAMPLES);
        self.due = Some(context.now + context.random.random_range(Duration::ZERO..MAX_REST));
        self.is_in_flight = false;
    }

    /// By how much the mean round trip exceeds the quickest, so that mere distance does not count.
    /// `None` until there have been probes enough.
    pub fn delay(&self) -> Option<Duration> {
        let mut round_trips = Vec::from(self.round_trips.clone());
        round_trips.sort_unstable();
        let counted = &round_trips.get(..SAMPLES)?[..SAMPLES - OUTLIERS];
        Some(counted.iter().sum::<Duration>() / counted.len() as u32 - counted[0])
    }
}

/// One node on each of a few other machines.
fn choose_targets(topology: &Topology, context: &mut Context) -> Vec<NodeId> {
    let here = topology.nodes.get(&context.me).map(|spec| &spec.machine);
    let others = topology.nodes.iter().filter(|(_, spec)| Some(&spec.machine) != here && !spec.draining);
    let machines: BTreeMap<_, _> = others.map(|(node, spec)| (&spec.machine, *node)).collect();
    machines.into_values().choose_multiple(&mut context.random, TARGETS)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::task::Waker;

    /// The delay in microseconds, if each probe leaves `late` and is answered after the next of `round_trips`.
    fn delay(late_ms: [u64; 2], round_trips_ms: &[u64]) -> u128 {
        let (mut prober, mut context) =
            (Prober::default(), Context::new(NodeId(1), 0, Waker::noop().clone()));
        let probes = late_ms.iter().cycle().zip(round_trips_ms.iter().cycle());
        for (&late, &round_trip) in probes.take(2 * SAMPLES) {
            let due = *prober.due.get_or_insert(context.now);
            context.now = due + Duration::from_millis(late);
            prober.tick(&Topology::empty(0), &mut context);
            context.now = context.now + Duration::from_millis(round_trip);
            prober.hear(due.micros, &mut context);
            // The slower machines' answers are of no account.
            context.now = context.now + Duration::from_micros(1);
            prober.hear(due.micros, &mut context);
        }
        prober.delay().unwrap().as_micros()
    }

    #[test]
    fn stalls_count_on_the_way_out_and_back_but_distance_and_one_long_pause_do_not() {
        assert_eq!(delay([0, 0], &[30]), 0);
        assert_eq!(delay([0, 0], &[1, 7]), 2903);
        assert_eq!(delay([0, 6], &[1]), 2903);
        assert_eq!(delay([0, 0], &[[200].as_slice(), &[1; SAMPLES - 1]].concat()), 0);
    }
}
