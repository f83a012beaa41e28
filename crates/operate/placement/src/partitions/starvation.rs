//! Moves checkers' partitions, and the sequencer's leadership, off machines that their hosts starve.
//! Everything else has replicas, and those who use it go around a slow one.
//!
//! Invariant: a role flees only to a machine whose worst recent reading, and whose means over some seconds and over half a
//! minute, were far better
//! than its own machine's best. So where all are alike, nothing moves, although long stalls make readings scatter.
//!
//! It may be the work itself that starves a machine, and then the work would go to and fro. So a machine that is
//! starved soon after it was given work has to keep that for a while, twice as long each time that this happens.

use super::PartitionMap;
use crate::Config;
use crate::groups::spares;
use protocol::{NodeId, PartitionOwner, Report, Role, Time, Topology};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// How many times later a machine must be than the one that relieves it.
pub const CONTRAST: u32 = 2;
/// Each reading makes up one part in this many of a machine's means. Where starvation wanders, the longer one keeps a role from
/// fleeing to the machine whose turn is next.
const SMOOTHING: [u32; 2] = [32, 320];

pub enum Move {
    /// The sequencer's leader is to hand over to this replica.
    Leader(NodeId),
    Partitions(PartitionMap),
}

#[derive(Default)]
pub struct Starvation {
    machines: BTreeMap<String, Machine>,
    /// When something last moved, or this placement took over.
    moved_at: Time,
    /// How many moves in a row have been off machines that their work may have starved.
    chases: u32,
}

#[derive(Default)]
struct Machine {
    /// Its lateness, if it has said since the last glance.
    heard: Option<Duration>,
    /// The last `glances_until_move` readings, newest first.
    recent: VecDeque<Duration>,
    /// Those of all its readings, by [`SMOOTHING`].
    means: [Duration; 2],
    readings: u32,
    /// The glances since the newest of them.
    silence: u32,
    /// Until then it is not given partitions just to even them out.
    distrusted_until: Time,
    /// When it was last given work.
    chosen_at: Option<Time>,
    /// It was starved soon after that.
    is_starved_by_work: bool,
}

/// What is known of a machine that has been heard for long enough.
#[derive(Clone, Copy)]
struct Record {
    best: Duration,
    worst: Duration,
    /// The longer mean.
    usual: Duration,
    may_give: bool,
    may_take: bool,
    is_trusted: bool,
}

impl Record {
    fn should_flee_to(self, other: Record) -> bool {
        let is_far_better = self.best > other.worst.max(other.usual) * CONTRAST;
        self.may_give && other.may_take && self.best >= Report::STARVED && is_far_better
    }
}

type Records<'a> = BTreeMap<&'a str, Record>;

impl Starvation {
    /// The sequencer's leadership has just come to `machine`.
    pub fn take_over(&mut self, machine: Option<&str>, now: Time) {
        (self.machines, self.moved_at) = (BTreeMap::new(), now);
        machine.into_iter().for_each(|machine| self.choose(machine, now));
    }

    pub fn hear(&mut self, machine: &str, lateness: Duration) {
        self.machines.entry(machine.to_owned()).or_default().heard = Some(lateness);
    }

    /// To be called at each glance.
    pub fn observe(&mut self, config: &Config, now: Time) {
        self.machines.values_mut().for_each(|machine| machine.observe(config, now));
        self.machines.retain(|_, machine| config.glance * machine.silence < config.cooling_time());
    }

    /// `leader` is the sequencer's, and only the nodes that are `ready` are given work.
    pub fn plan(
        &mut self,
        topology: &Topology,
        leader: NodeId,
        ready: &BTreeSet<NodeId>,
        config: &Config,
        now: Time,
    ) -> Option<Move> {
        if now - self.moved_at < config.between_moves {
            return None;
        }
        let machine = |node: NodeId| &topology.nodes[&node].machine[..];
        let records = self.records(config, now);
        if let Some(heir) = heir(topology, leader, ready, &records) {
            self.note_move(&[machine(leader)], now);
            // Should the leader stay after all, it is asked less and less often.
            self.choose(machine(leader), now);
            return Some(Move::Leader(heir));
        }
        let may_even_out = now - self.moved_at >= config.cooling_time();
        let successors = successors(topology, ready, &records, may_even_out);
        if successors.is_empty() {
            return None;
        }
        let (mut partitions, mut left) = (topology.checkers.clone(), Vec::new());
        for (place, owner) in partitions.values_mut().enumerate() {
            // The sequencer knows which process of the successor is running, and fills that in.
            let successor = successors.get(&place).map(|&node| PartitionOwner { node, incarnation: 0 });
            left.extend(successor.and_then(|it| owner.replace(it)).map(|old| machine(old.node)));
        }
        self.note_move(&left, now);
        successors.into_values().for_each(|node| self.choose(machine(node), now));
        Some(Move::Partitions(partitions))
    }

    fn note_move(&mut self, left: &[&str], now: Time) {
        let is_chase = left.iter().any(|name| self.machines[*name].is_starved_by_work);
        self.chases = if is_chase { self.chases.saturating_add(1) } else { 0 };
        self.moved_at = now;
    }

    fn choose(&mut self, machine: &str, now: Time) {
        let machine = self.machines.entry(machine.to_owned()).or_default();
        (machine.chosen_at, machine.is_starved_by_work) = (Some(now), false);
    }

    fn records(&self, config: &Config, now: Time) -> Records<'_> {
        let doubled = config.between_moves.saturating_mul(2u32.saturating_pow(self.chases.saturating_add(1)));
        let least_stay = doubled.min(config.cooling_time());
        let record = |machine: &Machine| {
            let Machine { recent, silence, distrusted_until, is_starved_by_work, .. } = machine;
            let record = Record {
                best: *recent.iter().min()?,
                worst: machine.means[0].max(*recent.iter().max()?),
                usual: machine.means[1],
                may_give: !is_starved_by_work || now - self.moved_at >= least_stay,
                may_take: *silence == 0,
                is_trusted: *silence == 0 && now >= *distrusted_until,
            };
            (recent.len() == config.glances_until_move as usize).then_some(record)
        };
        self.machines.iter().filter_map(|(name, machine)| Some((&name[..], record(machine)?))).collect()
    }
}

impl Machine {
    fn observe(&mut self, config: &Config, now: Time) {
        // A machine that is badly starved misses a glance now and then.
        self.silence = if self.heard.is_some() { 0 } else { self.silence.saturating_add(1) };
        if let Some(lateness) = self.heard.take() {
            self.readings = self.readings.saturating_add(1);
            for (mean, most) in self.means.iter_mut().zip(SMOOTHING) {
                let count = self.readings.min(most);
                *mean = (*mean * (count - 1) + lateness) / count;
            }
            self.recent.push_front(lateness);
        }
        let window = config.glances_until_move;
        self.recent.truncate(if self.silence < window { window as usize } else { 0 });
        if self.recent.len() == window as usize && self.recent.iter().all(|it| *it >= Report::STARVED) {
            self.distrusted_until = now + config.cooling_time();
            self.is_starved_by_work |= self.chosen_at.is_some_and(|at| now - at < config.between_moves * 2);
        }
        self.is_starved_by_work &= now < self.distrusted_until;
    }
}

/// The replica on the calmest machine, if the leader should flee to it.
fn heir(topology: &Topology, leader: NodeId, ready: &BTreeSet<NodeId>, records: &Records) -> Option<NodeId> {
    let record = |node| records.get(&topology.nodes.get(&node)?.machine[..]).copied();
    let own = record(leader)?;
    let replicas = topology.sequencer.iter().copied().filter(|node| ready.contains(node));
    let (calmest, heir) =
        replicas.filter_map(|node| Some((record(node)?, node))).min_by_key(|(record, _)| record.worst)?;
    own.should_flee_to(calmest).then_some(heir)
}

/// Gives standbys the partitions of starved machines, the worst first, and perhaps evens out the partitions of
/// trusted ones. A standby takes one partition, so no machine gets more than it has checkers. Returns each by the
/// number of its partition.
fn successors(
    topology: &Topology,
    ready: &BTreeSet<NodeId>,
    records: &Records,
    may_even_out: bool,
) -> BTreeMap<usize, NodeId> {
    let machine = |node: NodeId| records.get_key_value(&topology.nodes.get(&node)?.machine[..]);
    let standbys = spares(topology, Role::Checker).filter(|node| ready.contains(node));
    let mut standbys: Vec<_> = standbys.filter_map(|node| Some((node, machine(node)?))).collect();
    let owners = topology.checkers.values().enumerate();
    let mut owners: Vec<_> =
        owners.filter_map(|(place, owner)| Some((place, machine((*owner)?.node)?))).collect();
    owners.sort_by_key(|(_, (_, record))| Reverse(record.best));
    let mut partitions: BTreeMap<_, usize> = records.keys().map(|name| (name, 0)).collect();
    owners.iter().for_each(|(_, (name, _))| *partitions.entry(name).or_default() += 1);

    let mut successors = BTreeMap::new();
    for (place, (from, own)) in owners {
        let is_better = |(to, other): (&&str, &Record)| {
            own.should_flee_to(*other)
                || may_even_out && other.is_trusted && partitions[from] > partitions[to] + 1
        };
        let candidates = standbys.iter().enumerate().filter(|(_, (_, machine))| is_better(*machine));
        let best = candidates
            .min_by_key(|(_, (_, (to, it)))| (it.worst >= Report::STARVED, partitions[to], it.worst));
        let Some((index, _)) = best else { continue };
        let (node, (to, _)) = standbys.remove(index);
        partitions.entry(from).and_modify(|partitions| *partitions -= 1);
        partitions.entry(to).and_modify(|partitions| *partitions += 1);
        successors.insert(place, node);
    }
    successors
}
