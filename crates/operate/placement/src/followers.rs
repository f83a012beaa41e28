//! Gives the place of a starved follower of the sequencer to a spare on a calm machine.
//!
//! Every snapshot and every commit waits for one of the two followers. While one is starved they all depend on the other, and
//! when both are, each takes twice as long. The leadership moves by itself, so the leader is never replaced here.
//!
//! Invariant: the machine that is left gets a new spare, so each machine keeps as many processes as its operator gave it.

use crate::Config;
use crate::groups::spares;
use crate::node::Steps;
use crate::partitions::CONTRAST;
use crate::sites::{add_on, crowding};
use crate::survey::Survey;
use protocol::{NodeId, Report, Role, Topology};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A machine is judged by this many rounds.
const ROUNDS: usize = 5;

#[derive(Default)]
pub struct Followers {
    /// Each machine's lateness, if it has said since the last round.
    heard: BTreeMap<String, Duration>,
    /// The same for the last rounds, newest first. A machine that misses one starts again.
    recent: BTreeMap<String, VecDeque<Duration>>,
    /// The rounds since a follower was last replaced, or this placement took over.
    quiet_rounds: u32,
    /// How many of those must pass. It doubles with each move, since it may be the work that starves a machine.
    least_quiet_rounds: u32,
    /// The machine that was last given a follower. If that stays calm, the work is not to blame.
    newcomer: Option<String>,
}

impl Followers {
    pub fn hear(&mut self, machine: &str, lateness: Duration) {
        self.heard.insert(machine.to_owned(), lateness);
    }

    /// To be called in each round, once the groups have been mended.
    pub fn plan(&mut self, topology: &mut Topology, survey: &Survey, config: &Config, steps: &mut Steps) {
        self.recent.retain(|machine, _| self.heard.contains_key(machine));
        for (machine, lateness) in std::mem::take(&mut self.heard) {
            let recent = self.recent.entry(machine).or_default();
            recent.push_front(lateness);
            recent.truncate(ROUNDS);
        }
        self.quiet_rounds = self.quiet_rounds.saturating_add(1);
        if let Some(machine) = self.newcomer.take_if(|_| self.quiet_rounds as usize >= ROUNDS)
            && self.recent.get(&machine).is_some_and(|recent| recent.iter().all(|it| *it < Report::STARVED))
        {
            self.least_quiet_rounds = 0;
        }
        let is_settled = topology.nodes_in(Role::Sequencer).all(|node| !topology.nodes[&node].draining)
            && topology
                .sequencer
                .iter()
                .all(|it| survey.is_ready(*it) && !topology.stand_ins.contains_key(it));
        if !is_settled || self.quiet_rounds < self.least_quiet_rounds {
            return;
        }
        let Some((place, spare)) = self.exchange(topology, survey) else { return };
        let leaver = std::mem::replace(&mut topology.sequencer[place], spare);
        tracing::info!(%leaver, %spare, "replacing a follower of the sequencer, whose machine is starved");
        add_on(topology, survey, &topology.nodes[&leaver].machine.clone(), Role::Sequencer);
        topology.drain(leaver);
        self.newcomer = Some(topology.nodes[&spare].machine.clone());
        steps.count("follower_moves");
        let has_cooled = std::mem::take(&mut self.quiet_rounds) > 2 * config.rounds_until_cool;
        let doubled = if has_cooled { 0 } else { 2 * self.least_quiet_rounds };
        self.least_quiet_rounds = doubled.min(config.rounds_until_cool).max(ROUNDS as u32);
    }

    /// The place of the most starved follower that some spare can relieve, and the calmest such spare.
    fn exchange(&self, topology: &Topology, survey: &Survey) -> Option<(usize, NodeId)> {
        let readings = |node| self.recent.get(&topology.nodes[&node].machine).filter(|it| it.len() == ROUNDS);
        let is_fit = |node: &NodeId| {
            survey.is_sound(*node) && !topology.maintenance.contains_key(&topology.nodes[node].machine)
        };
        let relieve = |(place, &follower): (usize, &NodeId)| {
            let best = *readings(follower)?.iter().min().filter(|_| !survey.leads(follower))?;
            let others = Vec::from_iter(topology.sequencer.iter().copied().filter(|it| *it != follower));
            let crowding = |node| crowding(topology, &topology.nodes[&node], &others).unwrap_or(usize::MAX);
            let apart = spares(topology, Role::Sequencer).filter(|it| crowding(*it) <= crowding(follower));
            let (worst, spare) =
                apart.filter(is_fit).filter_map(|it| Some((*readings(it)?.iter().max()?, it))).min()?;
            (best >= Report::STARVED && best > worst * CONTRAST).then_some((best, place, spare))
        };
        let (_, place, spare) = topology.sequencer.iter().enumerate().filter_map(relieve).max()?;
        Some((place, spare))
    }
}
