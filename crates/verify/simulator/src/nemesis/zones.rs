//! A cluster in three zones, and the faults that a large fleet has next after a death: a zone that goes away, a disk
//! that is slow, and a gateway that keeps stalling.

use super::{FAULTS, Repair};
use crate::dice::Dice;
use crate::network::Effect;
use crate::plan::Plan;
use crate::run::Run;
use protocol::{NodeId, NodeSpec, Role, Time, Topology};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

pub const ZONES: usize = 3;

impl Plan {
    /// Each machine of a plan for three becomes a zone of `machines_each`.
    pub fn draw_in_zones(machines_each: usize, dice: &mut Dice) -> Plan {
        let is_fit = |plan: &Plan| plan.machines.len() == ZONES && plan.settings.placement.is_some();
        let mut plan = std::iter::repeat_with(|| Plan::draw(dice)).find(is_fit).expect("the draws never end");
        let (zones, topology) = (std::mem::take(&mut plan.machines), Arc::make_mut(&mut plan.topology));
        let spec = |role, zone: &String, number: usize| {
            let machine = format!("{zone}.{number}");
            NodeSpec { zone: Some(zone.clone()), ..NodeSpec::new(role, format!("{machine}:7000"), machine) }
        };
        let on_every_machine = [Role::Gateway, Role::Storage];
        for node in topology.nodes.values_mut() {
            let number =
                if on_every_machine.contains(&node.role) { 0 } else { dice.between(0..=machines_each - 1) };
            *node = spec(node.role, &node.machine, number);
        }
        for (number, zone) in
            (0..machines_each).flat_map(|number| zones.iter().map(move |zone| (number, zone)))
        {
            plan.machines.push(spec(Role::Storage, zone, number).machine);
            for role in on_every_machine.into_iter().filter(|_| number > 0) {
                topology.add_node(spec(role, zone, number));
            }
        }
        let in_zone = |zone: &String| {
            Vec::from_iter(topology.nodes_in(Role::Storage).filter(|id| topology.zone_of(*id) == Some(zone)))
        };
        let stores: Vec<_> = zones.iter().map(in_zone).collect();
        for range in topology.ranges.values_mut() {
            range.replicas = stores.iter().map(|stores| dice.pick(stores)).collect();
        }
        plan
    }

    pub fn zone_of(&self, machine: &str) -> Option<String> {
        self.topology.nodes.values().find(|spec| spec.machine == machine)?.zone.clone()
    }
}

/// The members of the groups that have two in one zone.
fn crowded(topology: &Topology) -> Vec<NodeId> {
    let groups = crate::fleet::groups(topology).chain(topology.shards.values());
    let zones = |group: &[NodeId]| BTreeSet::from_iter(group.iter().map(|id| topology.zone_of(*id))).len();
    groups.filter(|group| zones(group) < group.len().min(ZONES)).flatten().copied().collect()
}

impl Run {
    /// No operator acts, so once the faults have stopped, every group must be spread again.
    pub fn strike_zones(&mut self) {
        self.pass(Duration::from_millis(500));
        for _ in 0..self.dice.between(2..=8) {
            self.rush();
            let (length, gap) = (self.dice.millis(200..=6_000), self.dice.millis(20..=3_000));
            match self.dice.between(0..=4) {
                0 | 1 => {
                    let zone = self.dice.between(0..=ZONES - 1);
                    self.lose_zone(zone, self.now() + length);
                }
                2 => self.slow_disks_down(self.now() + length),
                3 => self.slow_a_gateway_down(self.now() + length),
                _ => {
                    let (fault, mut aim) = (self.dice.pick(FAULTS), self.dice.fork());
                    let victims = self.victims(&mut aim);
                    self.strike(fault, victims, length / 4);
                }
            }
            self.pass(gap);
        }
        self.await_spread();
    }

    pub fn await_spread(&mut self) {
        self.recover();
        self.await_none("these go on sharing a zone", |run| crowded(&run.cluster.topology()));
    }

    /// Returns what ran there.
    pub fn lose_zone(&mut self, number: usize, until: Time) -> Vec<NodeId> {
        let machines = self.cluster.plan.machines.iter().skip(number).step_by(ZONES);
        self.lost_until.extend(machines.clone().map(|machine| (machine.clone(), until)));
        let victims: Vec<_> = machines.flat_map(|machine| self.on_machine(machine)).collect();
        self.note(format_args!("FAULT zone {number} is lost until {} ms", until.micros / 1000));
        self.stage.count("zones_lost_total");
        if self.dice.percent(50) {
            self.kill(&victims, false, until);
        } else {
            let others = self.everyone().into_iter().filter(|id| !victims.contains(id)).collect();
            self.sever(victims.clone(), others, Effect::Cut, until);
        }
        victims
    }

    pub(super) fn slow_disks_down(&mut self, until: Time) {
        let (machine, by) = (self.dice.pick(&self.cluster.plan.machines), self.dice.millis(60..=2_000));
        self.note(format_args!("FAULT syncs on {machine} take {by:?} until {} ms", until.micros / 1000));
        self.stage.count("disks_slowed_total");
        self.watch_disks_until = self.watch_disks_until.max(until);
        for id in self.on_machine(&machine) {
            self.cluster.world.slow_disks.insert(id, by);
            self.repairs.push((until, Repair::QuickenDisk(id)));
        }
    }

    /// It runs for a moment between pauses, none of which is long enough to cost it its locks as shipped.
    fn slow_a_gateway_down(&mut self, until: Time) {
        let Some(id) = self.dice.pick_any(&Vec::from_iter(self.gateways.keys().copied())) else { return };
        let (pause, moment) = (self.dice.millis(200..=330), self.dice.millis(2..=30));
        self.note(format_args!(
            "FAULT {id} runs for {moment:?} after each {pause:?} until {} ms",
            until.micros / 1000
        ));
        self.stage.count("gateways_slowed_total");
        self.stage.rush_until.set(until.min(self.now() + Duration::from_millis(1_500)));
        let mut start = self.now();
        while start < until {
            self.repairs.extend([(start, Repair::Relapse(id)), (start + pause, Repair::Resume(id))]);
            start = start + pause + moment;
        }
        self.stand_still(id, start);
    }
}
