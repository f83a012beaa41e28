//! What their hosts do to the checkers' machines during a sale, and what those machines then say of themselves.

use crate::Cluster;
use crate::dice::Dice;
use crate::network::{Disturbance, Effect};
use protocol::{NodeId, Role, Time, limits, timing};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const LONGEST_STALL_MILLIS: u64 = 40;
/// How long after the start the [`Fault`] comes.
const FAULT_AFTER: Duration = Duration::from_secs(2);
/// That of the thread which measures a machine's lateness.
const NAP: Duration = Duration::from_millis(5);

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The least and the most of its time, in percent, that the host of each checkers' machine withholds in stalls of
    /// up to 40 ms
    #[arg(long, num_args = 2, default_values_t = [0, 0], value_parser = clap::value_parser!(u64).range(..100))]
    checkers_withheld: Vec<u64>,
    /// What befalls the machine of the contested seats' checker after two seconds
    #[arg(long, value_enum)]
    checker_fault: Option<Fault>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Fault {
    /// Nothing reaches its checkers, or comes from them
    Cut,
    /// It runs for 1 to 10 ms between stalls of 30 to 70
    Starved,
}

pub struct Hosts {
    dice: Dice,
    machines: BTreeMap<String, Machine>,
    fault: Option<(Fault, Time)>,
}

#[derive(Default)]
struct Machine {
    checkers: Vec<NodeId>,
    withheld_percent: u64,
    is_starved: bool,
    is_stalled: bool,
    /// When it next stalls or resumes.
    changes_at: Time,
    wakes_at: Time,
    /// How late each of the last naps has ended.
    naps: VecDeque<Duration>,
}

impl Hosts {
    /// `None` if the `options` ask for nothing.
    pub fn new(options: &Options, cluster: &Cluster, dice: &mut Dice) -> Option<Hosts> {
        let [least, most] = options.checkers_withheld[..] else { unreachable!("there are two arguments") };
        if most == 0 && options.checker_fault.is_none() {
            return None;
        }
        let (topology, now, mut dice) = (cluster.topology(), cluster.world.now(), dice.fork());
        let mut machines = BTreeMap::<String, Machine>::new();
        for checker in topology.nodes_in(Role::Checker) {
            let machine = machines.entry(topology.nodes[&checker].machine.clone()).or_default();
            machine.checkers.push(checker);
            (machine.withheld_percent, machine.wakes_at) = (dice.between(least.min(most)..=most), now);
        }
        Some(Hosts { dice, machines, fault: options.checker_fault.map(|fault| (fault, now + FAULT_AFTER)) })
    }

    /// To be called every millisecond, with the checker that a fault would strike.
    pub fn act(&mut self, cluster: &mut Cluster, victim: impl FnOnce() -> NodeId) {
        let now = cluster.world.now();
        if let Some((fault, _)) = self.fault.take_if(|(_, at)| now >= *at) {
            let machine = &cluster.topology().nodes[&victim()].machine;
            let machine = self.machines.get_mut(machine).expect("it has a checker");
            match fault {
                Fault::Starved => machine.is_starved = true,
                Fault::Cut => {
                    let (inside, all) = (machine.checkers.clone(), cluster.world.running());
                    for (from, to) in [(inside.clone(), all.clone()), (all, inside)] {
                        let cut = Disturbance { from, to, effect: Effect::Cut, until: Time::NEVER };
                        cluster.world.network.disturb(cut);
                    }
                }
            }
        }
        for (name, machine) in &mut self.machines {
            if now >= machine.changes_at && (machine.is_starved || machine.withheld_percent > 0) {
                machine.is_stalled = !machine.is_stalled;
                machine.changes_at = now + machine.next_spell(&mut self.dice);
                machine.checkers.iter().for_each(|checker| cluster.world.pause(*checker, machine.is_stalled));
            }
            if now >= machine.wakes_at && !machine.is_stalled {
                machine.naps.push_front((now - machine.wakes_at).min(timing::JITTER));
                machine.naps.truncate(limits::SHORT_LIST);
                machine.wakes_at = now + NAP;
                cluster.lateness[name].set(machine.naps.iter().sum::<Duration>() / limits::SHORT_LIST as u32);
            }
        }
    }

    pub fn clear(self, cluster: &mut Cluster) {
        let checkers = self.machines.into_values().flat_map(|machine| machine.checkers);
        checkers.for_each(|checker| cluster.world.pause(checker, false));
    }
}

impl Machine {
    /// For how long it stays stalled, or running.
    fn next_spell(&self, dice: &mut Dice) -> Duration {
        let (stall, withheld) = (dice.between(1..=LONGEST_STALL_MILLIS), self.withheld_percent.max(1));
        Duration::from_millis(match (self.is_starved, self.is_stalled) {
            (true, true) => dice.between(30..=70),
            (true, false) => dice.between(1..=10),
            (false, true) => stall,
            (false, false) => stall * (100 - withheld) / withheld,
        })
    }
}
