//! Moves checkers' seats, and the sequencer's leadership, off machines that their hosts starve.
//! Everything else has replicas, and those who use it go around a slow one.
//!
//! Invariant: a role flees only to a machine whose worst recent round was far better than its own
//! machine's best, and moves are many rounds apart. So where all are alike, nothing moves.

use crate::Config;
use crate::groups::spares;
use crate::survey::Survey;
use protocol::{CheckerSeat, NodeId, Report, Role, Topology};
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// How many times later a machine must be than the one that relieves it.
const CONTRAST: u32 = 2;

pub enum Move {
    /// The sequencer's leader is to hand over to this replica.
    Leader(NodeId),
    /// The topology has been changed.
    Seats,
}

#[derive(Default)]
pub struct Starvation {
    machines: BTreeMap<String, Machine>,
    /// Or since this placement took over, which may have been a move too.
    rounds_since_move: u32,
}

#[derive(Default)]
struct Machine {
    /// Its lateness in each of the last `rounds_until_starved`, as far back as it has answered.
    recent: VecDeque<Duration>,
    /// The rounds until its last starved one is forgotten.
    probation: u32,
    /// The rounds until anything may flee to it, after a move during which it was starved. It may be
    /// the work itself that starves a machine, and then the work would go to and fro.
    shunned: u32,
}

/// What is known of a machine that has been heard for long enough.
#[derive(Clone, Copy)]
struct Record {
    best: Duration,
    worst: Duration,
    is_trusted: bool,
    is_shunned: bool,
}

impl Record {
    fn should_flee_to(self, other: Record) -> bool {
        self.best >= Report::STARVED && self.best > other.worst * CONTRAST && !other.is_shunned
    }
}

impl Starvation {
    /// To be called once a round. `leader` is the sequencer's.
    pub fn plan(
        &mut self,
        topology: &mut Topology,
        leader: NodeId,
        survey: &Survey,
        config: &Config,
    ) -> Option<Move> {
        self.observe(topology, survey, config);
        self.rounds_since_move = self.rounds_since_move.saturating_add(1);
        if self.rounds_since_move < config.rounds_between_moves {
            return None;
        }
        let records = self.records(config);
        let chosen = match heir(topology, leader, survey, &records) {
            Some(heir) => Move::Leader(heir),
            None => move_seats(topology, survey, &records).then_some(Move::Seats)?,
        };
        self.rounds_since_move = 0;
        let is_starved = |machine: &&mut Machine| machine.recent.iter().min() >= Some(&Report::STARVED);
        self.machines.values_mut().filter(is_starved).for_each(|it| it.shunned = config.rounds_until_cool);
        Some(chosen)
    }

    fn observe(&mut self, topology: &Topology, survey: &Survey, config: &Config) {
        let mut readings = BTreeMap::<&String, Vec<Duration>>::new();
        for (node, spec) in &topology.nodes {
            readings.entry(&spec.machine).or_default().extend(survey.lateness(*node));
        }
        self.machines.retain(|name, _| readings.contains_key(name));
        for (name, readings) in readings {
            let Machine { recent, probation, shunned } = self.machines.entry(name.clone()).or_default();
            *shunned = shunned.saturating_sub(1);
            let Some(lateness) = Report::machine_lateness(readings) else {
                recent.clear();
                continue;
            };
            recent.push_front(lateness);
            recent.truncate(config.rounds_until_starved as usize);
            let is_starved = lateness >= Report::STARVED;
            *probation = if is_starved { config.rounds_until_cool } else { probation.saturating_sub(1) };
        }
    }

    fn records(&self, config: &Config) -> Records<'_> {
        let record = |Machine { recent, probation, shunned }: &Machine| {
            let (best, worst) = (*recent.iter().min()?, *recent.iter().max()?);
            let is_trusted = *probation == 0 && worst < Report::STARVED;
            (recent.len() == config.rounds_until_starved as usize).then_some(Record {
                best,
                worst,
                is_trusted,
                is_shunned: *shunned > 0,
            })
        };
        self.machines.iter().filter_map(|(name, machine)| Some((&name[..], record(machine)?))).collect()
    }
}

type Records<'a> = BTreeMap<&'a str, Record>;

/// The replica on the calmest machine, if the leader should flee to it.
fn heir(topology: &Topology, leader: NodeId, survey: &Survey, records: &Records) -> Option<NodeId> {
    let record = |node| records.get(&topology.nodes.get(&node)?.machine[..]).copied();
    let own = record(leader)?;
    let replicas = topology.sequencer.iter().copied().filter(|node| is_fit(topology, survey, *node));
    let (calmest, heir) =
        replicas.filter_map(|node| Some((record(node)?, node))).min_by_key(|(record, _)| record.worst)?;
    own.should_flee_to(calmest).then_some(heir)
}

fn is_fit(topology: &Topology, survey: &Survey, node: NodeId) -> bool {
    survey.is_sound(node) && survey.is_ready(node) && !topology.nodes[&node].draining
}

/// Gives standbys the seats of starved machines, the worst first, and evens out the seats of trusted
/// ones. A standby takes one seat, so no machine gets more than it has checkers. Returns whether any moved.
fn move_seats(topology: &mut Topology, survey: &Survey, records: &Records) -> bool {
    let machine = |node: NodeId| records.get_key_value(&topology.nodes.get(&node)?.machine[..]);
    let standbys = spares(topology, Role::Checker).filter(|node| is_fit(topology, survey, *node));
    let mut standbys: Vec<_> = standbys.filter_map(|node| Some((node, machine(node)?))).collect();
    let owners = topology.checkers.values().enumerate();
    let mut owners: Vec<_> =
        owners.filter_map(|(place, seat)| Some((place, machine((*seat)?.node)?))).collect();
    owners.sort_by_key(|(_, (_, record))| Reverse(record.best));
    let mut seats: BTreeMap<_, usize> = records.keys().map(|name| (name, 0)).collect();
    owners.iter().for_each(|(_, (name, _))| *seats.entry(name).or_default() += 1);

    let mut successors = BTreeMap::new();
    for (place, (from, own)) in owners {
        let is_better = |(to, other): (&&str, &Record)| {
            own.should_flee_to(*other) || other.is_trusted && seats[from] > seats[to] + 1
        };
        let candidates = standbys.iter().enumerate().filter(|(_, (_, machine))| is_better(*machine));
        let best =
            candidates.min_by_key(|(_, (_, (to, it)))| (it.worst >= Report::STARVED, seats[to], it.worst));
        let Some((index, _)) = best else { continue };
        let (node, (to, _)) = standbys.remove(index);
        seats.entry(from).and_modify(|seats| *seats -= 1);
        seats.entry(to).and_modify(|seats| *seats += 1);
        successors.insert(place, node);
    }
    for (place, seat) in topology.checkers.values_mut().enumerate() {
        if let Some(&node) = successors.get(&place) {
            // The sequencer knows which life of it is running, and fills that in.
            *seat = Some(CheckerSeat { node, incarnation: 0 });
        }
    }
    !successors.is_empty()
}
