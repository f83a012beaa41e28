//! What a cluster in three zones goes through over the months, in any mix: spares, maintenance, slow disks, processes
//! that keep crashing, planned restarts, elections, and machines or zones that are away.
//!
//! The last check is that placement has ended at three replicas of everything, spread over the zones.

use super::Repair;
use super::zones::ZONES;
use crate::fleet::groups;
use crate::run::Run;
use protocol::{Epoch, NodeId, NodeSpec, Report, Role, Time, Topology};
use std::time::Duration;

impl Run {
    pub fn go_through_upkeep(&mut self) {
        self.open();
        self.recover();
        for _ in 0..self.dice.between(3..=12) {
            self.rush();
            let machine = self.dice.pick(&self.cluster.plan.machines);
            let (until, gap) = (self.now() + self.dice.millis(200..=8_000), self.dice.millis(20..=2_000));
            match self.dice.between(0..=8) {
                0 => self.add_a_spare(&machine),
                1 => self.announce_maintenance(&machine, until - self.now()),
                2 => {
                    self.announce_maintenance(&machine, 2 * (until - self.now()));
                    self.switch_off(machine, until);
                }
                3 => self.switch_off(machine, until),
                4 => self.slow_disks_down(until),
                5 => self.keep_one_crashing(until),
                6 => self.restart_in_turn(self.on_machine(&machine)),
                7 => self.restart_in_turn(self.cluster.topology().sequencer.repeat(2)),
                _ => {
                    let zone = self.dice.between(0..=ZONES - 1);
                    self.lose_zone(zone, until);
                }
            }
            self.pass(gap);
        }
        self.await_spread();
        self.lose_a_machine_beside_maintenance();
        self.await_spread();
        self.close(None);
        self.audit();
    }

    fn add_a_spare(&mut self, machine: &str) {
        let mut next = Topology::clone(&self.cluster.topology());
        if next.nodes_in(Role::Sequencer).all(|id| next.nodes[&id].machine != machine) {
            let zone = self.cluster.plan.zone_of(machine);
            next.add_node(NodeSpec {
                zone,
                ..NodeSpec::new(Role::Sequencer, format!("{machine}:0"), machine)
            });
            self.stage.count("spares_added_total");
            self.propose(next);
        }
    }

    fn announce_maintenance(&mut self, machine: &str, length: Duration) {
        let mut next = Topology::clone(&self.cluster.topology());
        let end: Epoch = self.cluster.oracle.borrow().newest_epoch().after(length);
        next.maintenance.insert(machine.to_owned(), end);
        self.stage.count("maintenances_total");
        self.propose(next);
    }

    fn switch_off(&mut self, machine: String, until: Time) {
        self.note(format_args!("FAULT {machine} is off until {} ms", until.micros / 1000));
        self.kill(&self.on_machine(&machine), false, until);
        self.lost_until.insert(machine, until);
    }

    /// It answers between its crashes, with the count that its supervisor would have reached.
    fn keep_one_crashing(&mut self, until: Time) {
        let id = self.dice.pick(&Vec::from_iter(self.cluster.topology().nodes.keys().copied()));
        self.note(format_args!("FAULT {id} keeps crashing until {} ms", until.micros / 1000));
        self.stage.count("crash_loops_total");
        self.cluster.crashes.entry(id).or_default().set(Report::MOST_CRASHES);
        let (mut at, life) = (self.now(), self.dice.millis(200..=1_000));
        while at < until {
            self.repairs.push((at, Repair::CrashAgain(id)));
            at = at + life;
        }
        self.repairs.push((until, Repair::Settle(id)));
    }

    fn restart_in_turn(&mut self, nodes: Vec<NodeId>) {
        for id in nodes.into_iter().filter(|id| !id.is_visitor()) {
            self.note(format_args!("FAULT {id} is restarted by plan"));
            self.stop(&[id], self.now());
            let pause = self.dice.millis(100..=600);
            self.pass(pause);
        }
    }

    /// A machine that holds no replica may stay off for its maintenance, and no repair may wait for that.
    fn lose_a_machine_beside_maintenance(&mut self) {
        let (topology, mut machines) = (self.cluster.topology(), self.cluster.plan.machines.clone());
        machines.retain(|machine| topology.nodes.values().any(|spec| spec.machine == *machine));
        if machines.len() < ZONES + 2 {
            return;
        }
        self.dice.shuffle(&mut machines);
        let victim = machines.remove(0);
        let replicas_on = |topology: &Topology, machine: &str| -> Vec<NodeId> {
            groups(topology).flatten().copied().filter(|id| topology.nodes[id].machine == machine).collect()
        };
        let other = machines.iter().min_by_key(|it| replicas_on(&topology, it).len()).expect("counted above");
        self.announce_maintenance(other, Duration::from_secs(3600));
        self.pass(Duration::from_millis(200));
        if replicas_on(&self.cluster.topology(), other).is_empty() {
            self.switch_off(other.clone(), Time::NEVER);
        }
        self.await_none("a maintenance never ends", |run| {
            let is_excused = run.cluster.topology().maintenance.contains_key(&victim);
            if is_excused { run.on_machine(&victim) } else { Vec::new() }
        });
        self.switch_off(victim.clone(), Time::NEVER);
        self.await_none("these are never replaced", |run| replicas_on(&run.cluster.topology(), &victim));
    }
}
