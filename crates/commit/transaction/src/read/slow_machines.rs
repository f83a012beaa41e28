//! Finds the machines whose storage processes are all slower than other machines'.
//!
//! A starved machine is quick in most moments. Each of its processes gives the selector too few samples to show that,
//! and would be left and taken back all the time. Together they give enough. See journal/starved-stores.md.
//!
//! A stall stops all of a machine's stores too. So a machine that says nothing while others answer is passed over at once,
//! long before any one of its stores is overdue.
//!
//! Readers can afford a starved machine, and would burden the writers' machines if they left it. So they leave only one
//! that has a standing queue. The same goes for a cold machine, whose lookups take longer by design.

use super::homes::Homes;
use protocol::{HashMap, NodeId, Role, Time, Topology, timing};
use std::time::Duration;

/// A machine's mean is of about this many samples, and counts only once it has had so many.
const SAMPLES: u32 = 64;
/// A machine is slow if it takes longer than the median one by one part in this many, and by the timers' resolution.
const MARGIN: u32 = 8;
/// After this long it is measured afresh. Spells of starvation last several times as long.
const SHUNNING_TIME: Duration = timing::LEASE;
/// No more than one in so many is shunned, since the others have to do its work.
const MACHINES_PER_SHUNNED: usize = 3;

/// A readers' machine has a standing queue if no lookup has been quicker than this, beyond the distance…
const QUEUE: Duration = timing::ROUND_TRIP.saturating_mul(3);
/// …for this long.
const STANDING_TIME: Duration = timing::FAILURE_TIMEOUT;

#[derive(Default)]
pub struct SlowMachines {
    distance: Duration,
    /// The place in `machines` of each storage process that shares its machine, or serves only readers.
    places: HashMap<NodeId, usize>,
    machines: Vec<Machine>,
    /// How many of those are cold.
    cold: usize,
    next_review: Time,
    /// When any machine last answered.
    pub heard_at: Time,
}

#[derive(Clone, Default)]
struct Machine {
    mean: Duration,
    samples: u32,
    sampled_at: Time,
    shunned_until: Time,
    is_readers: bool,
    queue: Duration,
    queues_since: Option<Time>,
    /// When it was first asked after its last answer.
    owes_since: Option<Time>,
}

impl SlowMachines {
    pub fn new(topology: &Topology, homes: &Homes) -> SlowMachines {
        let mut stores = Vec::from_iter(topology.nodes.iter().filter(|(_, spec)| spec.role == Role::Storage));
        stores.sort_by_key(|(_, spec)| &spec.machine);
        let mut new = SlowMachines { distance: topology.distance, ..SlowMachines::default() };
        for stores in stores.chunk_by(|one, next| one.1.machine == next.1.machine) {
            let is_readers = stores.iter().any(|(id, _)| homes.is_readers(**id) || homes.is_cold(**id));
            let queue = if homes.is_cold(*stores[0].0) { 2 * QUEUE } else { QUEUE };
            if stores.len() > 1 || is_readers {
                new.cold += usize::from(homes.is_cold(*stores[0].0));
                new.places.extend(stores.iter().map(|(id, _)| (**id, new.machines.len())));
                new.machines.push(Machine { is_readers, queue, ..Machine::default() });
            }
        }
        new
    }

    /// Whether `node` is judged together with its machine.
    pub fn watches(&self, node: NodeId) -> bool {
        self.places.contains_key(&node)
    }

    pub fn note_request(&mut self, node: NodeId, now: Time) {
        if let Some(Machine { owes_since, .. }) = self.places.get(&node).map(|it| &mut self.machines[*it]) {
            // The selector deals with a longer silence, and tells when it is over.
            *owes_since = owes_since.filter(|since| now - *since < timing::STALL).or(Some(now));
        }
    }

    pub fn note_answer(&mut self, node: NodeId, now: Time) {
        self.heard_at = now;
        self.places.get(&node).into_iter().for_each(|place| self.machines[*place].owes_since = None);
    }

    /// Whether the machine of `node` has been silent for longer than its answers take, while others have answered.
    pub fn is_stalled(&self, node: NodeId, now: Time) -> bool {
        let Some(machine) = self.places.get(&node).map(|place| &self.machines[*place]) else { return false };
        let limit = machine.mean + machine.mean / 4 + timing::RESOLUTION;
        machine.samples == SAMPLES
            && machine
                .owes_since
                .is_some_and(|since| self.heard_at - since > limit && now - since < timing::STALL)
    }

    pub fn is_shunned(&self, node: NodeId, now: Time) -> bool {
        self.places.get(&node).is_some_and(|place| now < self.machines[*place].shunned_until)
    }

    /// A lookup at `node` has taken so long.
    pub fn observe(&mut self, node: NodeId, time: Duration, now: Time) {
        let Some(machine) = self.places.get(&node).map(|place| &mut self.machines[*place]) else { return };
        if machine.is_readers {
            return machine.watch_queue(time > machine.queue + self.distance, now);
        }
        (machine.samples, machine.sampled_at) = ((machine.samples + 1).min(SAMPLES), now);
        // One frozen process must not count against its neighbours.
        let time = time.min(timing::RETRY_INTERVAL.max(2 * machine.mean));
        machine.mean = (machine.mean * (machine.samples - 1) + time) / machine.samples;
        if now >= self.next_review {
            self.next_review = now + timing::RETRY_INTERVAL;
            self.review(now);
        }
    }

    fn review(&mut self, now: Time) {
        let shunned = self.machines.iter().filter(|it| now < it.shunned_until && !it.is_readers).count();
        let has_room = (shunned + 1) * MACHINES_PER_SHUNNED <= self.machines.len() - self.cold;
        let is_known = |it: &&mut Machine| it.samples == SAMPLES && now - it.sampled_at < timing::STALL;
        let mut known = Vec::from_iter(self.machines.iter_mut().filter(is_known));
        known.sort_by_key(|it| it.mean);
        let Some(median) = known.get(known.len() / 2).map(|it| it.mean) else { return };
        let limit = median + median / MARGIN + timing::RESOLUTION;
        if let Some(slowest) = known.pop().filter(|it| has_room && it.mean > limit) {
            *slowest = Machine { shunned_until: now + SHUNNING_TIME, ..Machine::default() };
        }
    }
}

impl Machine {
    fn watch_queue(&mut self, has_queued: bool, now: Time) {
        let is_recent = now - std::mem::replace(&mut self.sampled_at, now) < timing::STALL;
        self.queues_since = has_queued.then(|| self.queues_since.filter(|_| is_recent).unwrap_or(now));
        if self.queues_since.take_if(|since| now - *since >= STANDING_TIME).is_some() {
            // Those who left together must not come back together.
            self.shunned_until = now + SHUNNING_TIME * (500 + (now.micros % 1000) as u32) / 1000;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::NodeSpec;

    /// For what percentage of a minute each of six machines is shunned. `takes` gives the milliseconds of a lookup, from
    /// the machine and the millisecond.
    fn shunned_percent(takes: impl Fn(usize, u64) -> u64) -> [u64; 6] {
        let mut topology = Topology::empty(1);
        let add =
            |number: usize| topology.add_node(NodeSpec::new(Role::Storage, "", (number % 6).to_string()));
        let nodes = Vec::from_iter((0..12).map(add));
        let (mut machines, mut shunned) = (SlowMachines::new(&topology, &Homes::default()), [0; 6]);
        for (millis, place) in (0..60_000).flat_map(|millis| (0..6).map(move |place| (millis, place))) {
            let now = Time::ZERO + Duration::from_millis(millis);
            match machines.is_shunned(nodes[place + 6], now) {
                true => shunned[place] += 1,
                false => machines.observe(nodes[place], Duration::from_millis(takes(place, millis)), now),
            }
        }
        shunned.map(|millis| millis / 600)
    }

    /// Stopped for 16 ms in every 50.
    fn starved(millis: u64) -> u64 {
        7 + 16u64.saturating_sub(millis % 50)
    }

    #[test]
    fn a_starved_machine_is_shunned_until_it_recovers() {
        let percent =
            shunned_percent(|place, millis| if place == 0 && millis < 30_000 { starved(millis) } else { 7 });
        assert!(matches!(percent, [47..=55, 0, 0, 0, 0, 0]), "{percent:?}");
    }

    #[test]
    fn none_is_shunned_for_the_gateways_own_stalls_or_for_one_long_wait() {
        assert_eq!(shunned_percent(|_, millis| starved(millis)), [0; 6]);
        assert_eq!(
            shunned_percent(|place, millis| if place == 0 && millis % 500 == 0 { 1_500 } else { 7 }),
            [0; 6]
        );
    }

    #[test]
    fn a_machine_is_stalled_only_while_it_is_silent_and_others_answer() {
        let mut topology = Topology::empty(1);
        let nodes = ["a", "a", "b", "b"].map(|it| topology.add_node(NodeSpec::new(Role::Storage, "", it)));
        let mut machines = SlowMachines::new(&topology, &Homes::default());
        let at = |millis| Time::ZERO + Duration::from_millis(millis);
        (0..SAMPLES).for_each(|_| machines.observe(nodes[0], Duration::from_millis(4), at(1)));
        machines.note_request(nodes[0], at(10));
        assert!(!machines.is_stalled(nodes[1], at(20)), "it may be we who have stalled");
        machines.note_answer(nodes[2], at(20));
        assert!(machines.is_stalled(nodes[1], at(20)));
        machines.note_answer(nodes[0], at(21));
        assert!(!machines.is_stalled(nodes[1], at(21)));
    }

    #[test]
    fn most_machines_stay_in_use() {
        let percent = shunned_percent(|place, _| 2 + 4 * place as u64);
        assert!((190..=200).contains(&percent.iter().sum::<u64>()), "{percent:?}");
    }
}
