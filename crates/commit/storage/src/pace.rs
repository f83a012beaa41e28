//! How fast a store's background work may go: copies, and warming the cache.
//!
//! Such work goes in steps of about a millisecond, and rests after each. The rest doubles while the store is *short of time*,
//! and otherwise shrinks to nothing. All stores of a machine wait for the same processors, so they all yield together, and the
//! work takes what the machine has left.
//!
//! Invariant: the rest has a bound, so the work ends. That bound gives a machine the same number of steps, however many
//! stores it has.

use protocol::{Context, Role, Time, Topology, timing};
use std::time::Duration;

/// A store is short of time if its thread waits for a processor for one part in this many of its time…
const WAITING_PARTS: u32 = 10;
/// …or has less than one part in this many to spare, or if it or a peer that it copies from is congested.
const SPARE_PARTS: u32 = 4;
/// The stores of one machine may always take a step in this time, all together.
const MACHINES_REST: Duration = timing::RESOLUTION.saturating_mul(2);
/// Nothing waits for warming, so it rests this many times as long.
const WARMING_FACTOR: u32 = 32;

#[derive(Default)]
pub struct Pace {
    rest: Duration,
    /// When the period began, with the thread's processor time and its wait for processors by then.
    since: (Time, Duration, Duration),
    has_met_congestion: bool,
    pub is_short_of_time: bool,
    /// Until then it counts as having clients.
    has_clients_until: Time,
}

impl Pace {
    pub fn note_client(&mut self, now: Time) {
        self.has_clients_until = now + timing::LINGER;
    }

    pub fn note_congestion(&mut self) {
        self.has_met_congestion = true;
    }

    /// To be called in each turn.
    pub fn review(&mut self, topology: &Topology, context: &Context) {
        let (began, ran_before, waited_before) = self.since;
        let period = context.now - began;
        if period < timing::REVIEW_INTERVAL {
            return;
        }
        self.since = (context.now, context.processor_time, context.processor_wait);
        let waited = context.processor_wait.saturating_sub(waited_before);
        let spare = period.saturating_sub(waited + context.processor_time.saturating_sub(ran_before));
        let is_congested = std::mem::take(&mut self.has_met_congestion);
        self.is_short_of_time =
            is_congested || WAITING_PARTS * waited > period || SPARE_PARTS * spare < period;
        self.rest = match self.is_short_of_time {
            true if is_congested => longest_rest(topology, context),
            true => (2 * self.rest).clamp(timing::RESOLUTION, longest_rest(topology, context)),
            false if self.rest <= timing::RESOLUTION => Duration::ZERO,
            false => self.rest * 3 / 4,
        };
    }

    /// Without clients, there is nobody to leave the time to.
    pub fn rest_of_copies(&self, now: Time) -> Duration {
        if now < self.has_clients_until { self.rest } else { Duration::ZERO }
    }

    pub fn rest_of_warming(&self, now: Time) -> Duration {
        WARMING_FACTOR * self.rest_of_copies(now)
    }

    /// Whether work that nobody has asked for should wait.
    pub fn must_yield(&self, now: Time) -> bool {
        self.is_short_of_time && now < self.has_clients_until
    }
}

fn longest_rest(topology: &Topology, context: &Context) -> Duration {
    let machine = topology.nodes.get(&context.me).map(|spec| &spec.machine);
    let stores =
        topology.nodes.values().filter(|it| it.role == Role::Storage && Some(&it.machine) == machine);
    (MACHINES_REST * stores.count().max(1) as u32).min(timing::REVIEW_INTERVAL)
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::NodeSpec;

    /// The rest of copies after a second in which the thread has waited so much, and after two more without waits.
    fn rests(stores: usize, waiting_percent: u32, has_clients: bool) -> [u128; 2] {
        let mut topology = Topology::empty(1);
        let nodes =
            Vec::from_iter((0..stores).map(|_| topology.add_node(NodeSpec::new(Role::Storage, "", "a"))));
        let (mut pace, mut context) =
            (Pace::default(), Context::new(nodes[0], 0, std::task::Waker::noop().clone()));
        [(10, waiting_percent), (20, 0)].map(|(periods, percent)| {
            for _ in 0..periods {
                context.now = context.now + timing::REVIEW_INTERVAL;
                context.processor_wait += timing::REVIEW_INTERVAL * percent / 100;
                if has_clients {
                    pace.note_client(context.now);
                }
                pace.review(&topology, &context);
            }
            pace.rest_of_copies(context.now).as_millis()
        })
    }

    #[test]
    fn copies_yield_to_clients_on_a_full_machine_down_to_a_floor_for_the_whole_machine() {
        assert_eq!([1, 50].map(|stores| rests(stores, 30, true)), [[2, 0], [100, 0]]);
        assert_eq!([rests(50, 5, true), rests(50, 30, false)], [[0, 0]; 2]);
    }
}
