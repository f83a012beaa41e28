//! Tells the gateways which storage machines their hosts starve, so that they read from other replicas.
//!
//! A gateway's thread notices that too, but only by reading there, and must go back every few seconds to look again. A machine's
//! own lateness needs no reads, and is not confused by the stalls of the gateway's host.

use crate::node::Steps;
use protocol::{NodeId, Report, Role, Topology, limits};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A machine gets its first grade at this many times the lateness of the median one, or of one that is just starved. It gets
/// its second at twice that.
const CONTRAST: f64 = 1.5;
/// It keeps a grade until it is below this share of what earns it…
const RELIEF: f64 = 0.75;
/// …and has been for this many rounds. Its host may only seem kinder because it has less to do.
const CALM_ROUNDS: u32 = 5;
/// Each change goes to every process, so there are this many rounds between two.
const ROUNDS_APART: u32 = 2;

#[derive(Default)]
pub struct StarvedStores {
    /// Each machine's lateness, if it has said since the last round.
    heard: BTreeMap<String, Duration>,
    /// For those that have a grade: how many rounds in a row they have deserved a lower one.
    calm_rounds: BTreeMap<String, u32>,
    quiet_rounds: u32,
    /// The stores that measure their machines, by the topology of this version.
    lookouts: (Option<u64>, Vec<NodeId>),
}

impl StarvedStores {
    pub fn hear(&mut self, machine: &str, lateness: Duration) {
        self.heard.insert(machine.to_owned(), lateness);
    }

    /// Those to ask for a report. All other roles are asked anyway.
    pub fn lookouts(&mut self, topology: &Topology) -> &[NodeId] {
        if self.lookouts.0.replace(topology.version) != Some(topology.version) {
            let lookouts = topology.lookouts().into_values();
            self.lookouts.1 = lookouts.filter(|node| topology.nodes[node].role == Role::Storage).collect();
        }
        &self.lookouts.1
    }

    pub fn plan(&mut self, topology: &mut Topology, steps: &mut Steps) {
        let machines =
            BTreeSet::from_iter(topology.nodes_in(Role::Storage).map(|it| &topology.nodes[&it].machine));
        let mut heard = Vec::from_iter(std::mem::take(&mut self.heard));
        heard.retain(|(machine, _)| machines.contains(machine));
        heard.sort_by_key(|(_, lateness)| std::cmp::Reverse(*lateness));
        let median = heard.get(heard.len() / 2).map_or(Duration::ZERO, |(_, lateness)| *lateness);
        let first = median.max(Report::STARVED).mul_f64(CONTRAST);
        let grade = |lateness: Duration| u8::from(lateness >= first) + u8::from(lateness >= 2 * first);

        let mut grades = topology.starved_stores.clone();
        grades.retain(|machine, _| machines.contains(machine));
        let mut calm_rounds = BTreeMap::new();
        for (machine, old) in &mut grades {
            // A silent machine is for the gateways to notice.
            let deserved =
                heard.iter().find(|it| it.0 == *machine).map_or(0, |it| grade(it.1.div_f64(RELIEF)));
            let rounds = if deserved < *old { self.calm_rounds.get(machine).unwrap_or(&0) + 1 } else { 0 };
            calm_rounds.insert(machine.clone(), rounds);
            *old = if rounds >= CALM_ROUNDS { deserved } else { *old };
        }
        grades.retain(|_, grade| *grade > 0);
        for (machine, lateness) in heard.into_iter().filter(|(_, lateness)| *lateness >= first) {
            if grades.len() < limits::SHORT_LIST || grades.contains_key(&machine) {
                let old = grades.entry(machine).or_default();
                *old = grade(lateness).max(*old);
            }
        }
        (self.calm_rounds, self.quiet_rounds) = (calm_rounds, self.quiet_rounds.saturating_add(1));
        if grades != topology.starved_stores && self.quiet_rounds >= ROUNDS_APART {
            (topology.starved_stores, self.quiet_rounds) = (grades, 0);
            steps.count("starved_store_changes");
        }
    }
}
