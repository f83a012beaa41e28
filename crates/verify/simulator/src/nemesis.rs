//! Strikes the cluster, within the fault model that the promises assume.
//!
//! Anything may crash, pause, be cut off or have a wrong clock, in any number and all at once. The
//! one limit is on forgetting what was synced: only one machine at a time may have a disk that is
//! empty, old or corrupt, until it has caught up again ([`Damage`]).

mod ambush;
mod last_copies;
mod switches;
mod upkeep;
pub mod zones;

use crate::cluster::{feeder_of, metric, planner_of};
use crate::dice::Dice;
use crate::disk::Disk;
use crate::network::{Disturbance, Effect};
use crate::run::Run;
use protocol::message::admin::Admin;
use protocol::{Epoch, NodeId, Role, Time};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    /// As in a rolling restart: a leader is told to hand over first.
    Stop,
    PowerLoss,
    Pause,
    Partition,
    BadNetwork,
    BrokenConnections,
    WrongClock,
    StalledDisk,
    FailingDisk,
    LostDisk,
}

const FAULTS: &[Fault] = {
    use Fault::*;
    &[
        Kill,
        Stop,
        PowerLoss,
        Pause,
        Partition,
        Partition,
        BadNetwork,
        BrokenConnections,
        WrongClock,
        StalledDisk,
        FailingDisk,
        LostDisk,
        LostDisk,
    ]
};

#[derive(Clone, Debug)]
pub enum Repair {
    Restart(NodeId),
    NewGateway {
        machine: String,
    },
    MendDisk(NodeId),
    MendClock(NodeId),
    Resume(NodeId),
    /// Pauses a gateway that keeps stalling once more.
    Relapse(NodeId),
    /// Ends a process that keeps crashing once more, and starts it again at once.
    CrashAgain(NodeId),
    Settle(NodeId),
    QuickenDisk(NodeId),
    Calm {
        machine: String,
    },
    /// Only brings on a rush, so that clients are busy when a fault ends by itself.
    Rush,
}

/// The disks that have forgotten something, all of them on one machine.
#[derive(Default)]
pub struct Damage {
    machine: String,
    wounds: BTreeMap<NodeId, Wound>,
    backups: BTreeMap<NodeId, Disk>,
    forgotten: Vec<NodeId>,
}

#[derive(Clone, Copy, PartialEq)]
enum Wound {
    /// A log that is corrupt may not know it until it is next opened.
    Hidden,
    Open,
    /// It was ready at this epoch. It has healed once that is durable.
    Closing(Epoch),
}

impl Damage {
    pub fn afflicts(&self, id: NodeId) -> bool {
        self.wounds.contains_key(&id) || self.forgotten.contains(&id)
    }

    /// For a node that has left the cluster, with its disk.
    pub fn forget(&mut self, id: NodeId) {
        self.forgotten.extend(self.wounds.remove(&id).map(|_| id));
    }
}

impl Run {
    /// Each seed has a few kinds of fault, and most have only a handful of faults, which overlap.
    pub fn storm(&mut self) {
        let faults: Vec<Fault> = (0..self.dice.between(1..=5)).map(|_| self.dice.pick(FAULTS)).collect();
        let count = if self.dice.percent(3) { self.dice.between(20..=60) } else { self.dice.between(2..=10) };
        let longest_gap = self.dice.pick(&[100, 400, 1_500]);
        // Faults that all fall on one group get much deeper into its protocol.
        let focus = self.dice.percent(40).then(|| self.dice.number());
        // Sometimes the first fault comes while the cluster is being born.
        let opening = self.dice.millis(20..=600);
        self.pass(opening);
        let switch_percent = self.cluster.world.switches.dice.pick(&[0, 0, 0, 30, 80]);
        for _ in 0..count {
            let (lead, gap) = (self.dice.millis(5..=100), self.dice.millis(5..=longest_gap));
            self.rush();
            if self.cluster.plan.settings.placement.is_some() && self.dice.percent(50) {
                self.rearrange();
            }
            if self.cluster.plan.settings.placement.is_some() && self.dice.percent(40) {
                self.starve();
            }
            self.perhaps_strike_a_switch(switch_percent);
            self.pass(lead);
            let fault = self.dice.pick(&faults);
            let longest = if self.dice.percent(5) { 8_000 } else { 1_500 };
            let length = self.dice.millis(if fault.is_felt_at_once() { 5 } else { 40 }..=longest);
            let mut aim = focus.filter(|_| self.dice.percent(85)).map_or_else(|| self.dice.fork(), Dice::new);
            let victims = self.victims(&mut aim);
            self.strike(fault, victims, length);
            self.pass(gap);
        }
        if self.sale.as_ref().is_some_and(|sale| sale.has_serials()) {
            self.ambush_a_sequence();
        }
        self.perhaps_ambush();
        let last_repair = self.repairs.iter().map(|(time, _)| *time).max().unwrap_or_default();
        self.pass(last_repair - self.now() + Duration::from_millis(30));
    }

    pub fn rush(&mut self) {
        self.stage.rush_until.set(self.now() + self.dice.millis(40..=300));
    }

    fn strike(&mut self, fault: Fault, victims: Vec<NodeId>, length: Duration) {
        let until = self.now() + length;
        self.note(format_args!("FAULT {fault:?} of {victims:?} until {} ms", until.micros / 1000));
        self.stage.count("faults_total");
        self.repairs.push((until, Repair::Rush));
        self.review_damage();
        match fault {
            Fault::Kill => self.kill(&victims, true, until),
            Fault::Stop => self.stop(&victims, until),
            Fault::PowerLoss => self.kill(&victims, false, until),
            Fault::Pause => self.pause(&victims, until),
            Fault::Partition => self.partition(victims, until),
            Fault::BadNetwork => self.spoil_network(victims, until),
            Fault::BrokenConnections => self.break_connections(victims),
            Fault::WrongClock => victims.into_iter().for_each(|id| self.upset_clock(id, until)),
            Fault::StalledDisk => victims.into_iter().for_each(|id| self.stall_disk(id, until)),
            Fault::FailingDisk => victims.into_iter().for_each(|id| self.fail_disk(id, until)),
            Fault::LostDisk => self.lose_disks(&victims, until, false),
        }
    }

    /// `aim` picks the group, and our own dice the victims in it.
    fn victims(&mut self, aim: &mut Dice) -> Vec<NodeId> {
        let (topology, everyone) = (self.cluster.topology(), self.everyone());
        let journals: Vec<_> = topology.journals.values().map(|spec| spec.replicas.clone()).collect();
        let checkers: Vec<_> = topology.nodes_in(Role::Checker).collect();
        let group = match aim.between(0..=11) {
            0..=2 => topology.sequencer.clone(),
            3..=5 => aim.pick(&journals),
            6 | 7 => aim.pick(topology.shards.pieces()).1,
            8 => checkers,
            9 => aim.pick(topology.ranges.pieces()).1.replicas,
            10 if !self.gateways.is_empty() => self.gateways.keys().copied().collect(),
            _ => everyone,
        };
        match self.dice.between(0..=9) {
            0..=2 => vec![self.leader_of(&group)],
            3 | 4 => vec![self.dice.pick(&group)],
            5..=7 => self.on_machine(&self.machine_of(self.leader_of(&group))),
            8 => self.dice.subset(&group),
            _ => group,
        }
    }

    fn leader_of(&self, group: &[NodeId]) -> NodeId {
        let leads = |id: &NodeId| self.cluster.world.report(*id).is_some_and(|report| report.leader);
        group.iter().copied().find(leads).unwrap_or(group[0])
    }

    fn everyone(&self) -> Vec<NodeId> {
        self.cluster.topology().nodes.keys().chain(self.gateways.keys()).copied().collect()
    }

    fn machine_of(&self, id: NodeId) -> String {
        let of_gateway = self.gateways.get(&id).map(|gateway| gateway.machine.clone());
        of_gateway.unwrap_or_else(|| self.cluster.topology().nodes[&id].machine.clone())
    }

    pub fn on_machine(&self, machine: &str) -> Vec<NodeId> {
        self.everyone().into_iter().filter(|id| self.machine_of(*id) == machine).collect()
    }

    pub fn kill(&mut self, victims: &[NodeId], machine_lives: bool, until: Time) {
        for &id in victims {
            self.cluster.crash(id, machine_lives);
            let repair = match self.gateways.remove(&id) {
                Some(gateway) => Repair::NewGateway { machine: gateway.machine },
                None => Repair::Restart(id),
            };
            self.repairs.push((until + self.dice.micros(1..=20_000), repair));
        }
    }

    fn stop(&mut self, victims: &[NodeId], until: Time) {
        let (operator, grace) = (self.cluster.visitor_id(), self.dice.millis(1..=50));
        victims.iter().for_each(|id| self.cluster.world.inject(operator, *id, &Admin::Stop.into()));
        self.pass(grace);
        // A real process ends once it is told to stop. The next one here would go on, and refuse to lead for ever.
        self.cluster.world.hang_up(operator);
        self.kill(victims, true, until);
    }

    fn pause(&mut self, victims: &[NodeId], until: Time) {
        for &id in victims {
            self.cluster.world.pause(id, true);
            self.repairs.push((until, Repair::Resume(id)));
            self.stand_still(id, until);
        }
    }

    fn stand_still(&self, id: NodeId, until: Time) {
        if let Some(gateway) = self.gateways.get(&id) {
            gateway.times.still_until.update(|known| known.max(until));
        }
    }

    /// From all the others, from some or from one role, and in one direction or in both.
    fn partition(&mut self, victims: Vec<NodeId>, until: Time) {
        let others: Vec<_> = self.everyone().into_iter().filter(|id| !victims.contains(id)).collect();
        let topology = self.cluster.topology();
        let role_of = |id: &NodeId| topology.nodes.get(id).map(|spec| spec.role);
        let (own, any) = (role_of(&victims[0]), role_of(&self.dice.pick(&self.everyone())));
        let others = match self.dice.between(0..=9) {
            _ if others.is_empty() => victims.clone(),
            0 | 1 => self.dice.subset(&others),
            2 | 3 => self.everyone().into_iter().filter(|id| role_of(id) == own).collect(),
            4 | 5 => self.everyone().into_iter().filter(|id| role_of(id) == any).collect(),
            _ => others,
        };
        let effect = self.dice.pick(&[Effect::Cut, Effect::Cut, Effect::Hold]);
        self.sever(victims, others, effect, until);
    }

    fn sever(&mut self, victims: Vec<NodeId>, others: Vec<NodeId>, effect: Effect, until: Time) {
        let (outward, inward) = self.dice.pick(&[(true, true), (true, true), (true, false), (false, true)]);
        if outward {
            self.disturb(victims.clone(), others.clone(), effect, until);
        }
        if inward {
            self.disturb(others, victims, effect, until);
        }
    }

    fn spoil_network(&mut self, victims: Vec<NodeId>, until: Time) {
        let victims = if self.dice.percent(40) { self.everyone() } else { victims };
        let (percent, within) = (self.dice.spread(2..=50) as u32, self.dice.millis(2..=500));
        let effects = [
            Effect::Lose { percent },
            Effect::Repeat { percent, within },
            Effect::Reorder { percent, within },
            Effect::Slow { by: within / 4 },
        ];
        for effect in self.dice.subset(&effects) {
            self.disturb(victims.clone(), self.everyone(), effect, until);
            self.disturb(self.everyone(), victims.clone(), effect, until);
        }
    }

    /// Slows a machine down and has it say so, so that placement moves roles among the other faults.
    fn starve(&mut self) {
        let machine = self.dice.pick(&self.cluster.plan.machines);
        let (lateness, until) = (self.dice.micros(500..=3_000), self.now() + self.dice.millis(200..=3_000));
        self.note(format_args!("FAULT {machine} is starved until {} ms", until.micros / 1000));
        self.cluster.lateness.entry(machine.clone()).or_default().set(lateness);
        let (victims, effect) = (self.on_machine(&machine), Effect::Slow { by: lateness * 2 });
        self.disturb(victims.clone(), self.everyone(), effect, until);
        self.disturb(self.everyone(), victims, effect, until);
        self.repairs.push((until, Repair::Calm { machine }));
    }

    fn disturb(&mut self, from: Vec<NodeId>, to: Vec<NodeId>, effect: Effect, until: Time) {
        self.note(format_args!("  {effect:?} from {from:?} to {to:?}"));
        // Placement is a thread of the sequencer's process, and shares its network.
        let sequencers: Vec<_> = self.supervised.nodes_in(Role::Sequencer).collect();
        let [from, to] = [from, to].map(|side| {
            let planners = side.iter().filter(|id| sequencers.contains(id)).map(|host| planner_of(*host));
            // A cache's feeder has connections of its own, which may share its gateway's fate or not.
            let feeders = side.iter().filter(|id| id.is_visitor() && id.0 % 4 != 0).map(|id| feeder_of(*id));
            planners.chain(feeders).chain(side.iter().copied()).collect()
        });
        self.cluster.world.network.disturb(Disturbance { from, to, effect, until });
    }

    /// Cuts one gateway's thread after another off for longer than a REVOKE waits, while all else is well. It may hear
    /// nothing at all, or only nothing of the order of commits.
    pub fn isolate_gateways(&mut self) {
        for _ in 0..2 {
            let (lead, length) = (self.dice.millis(500..=1_500), self.dice.millis(700..=2_000));
            self.pass(lead);
            let gateways = Vec::from_iter(self.gateways.keys().copied());
            let (victim, mut from, topology) =
                (self.dice.pick(&gateways), self.everyone(), self.cluster.topology());
            if self.dice.percent(50) {
                let grants = |id: &NodeId| {
                    topology.nodes.get(id).is_some_and(|it| matches!(it.role, Role::Checker | Role::Journal))
                };
                from.retain(|id| !grants(id));
            }
            let (effect, until) = (self.dice.pick(&[Effect::Cut, Effect::Hold]), self.now() + length);
            self.cluster.world.network.disturb(Disturbance { from, to: vec![victim], effect, until });
            self.pass(length);
        }
    }

    fn break_connections(&mut self, victims: Vec<NodeId>) {
        let (peers, now) = (self.dice.subset(&self.everyone()), self.now());
        for (&victim, &peer) in victims.iter().flat_map(|victim| peers.iter().map(move |peer| (victim, peer)))
        {
            if victim != peer {
                self.cluster.world.reset(victim, peer);
            }
        }
        self.disturb(victims.clone(), peers.clone(), Effect::Cut, now + Duration::from_millis(2));
        self.disturb(peers, victims, Effect::Cut, now + Duration::from_millis(2));
    }

    fn upset_clock(&mut self, id: NodeId, until: Time) {
        let leap = if self.dice.percent(60) { self.dice.millis(10..=100_000_000) } else { Duration::ZERO };
        let rate_percent = self.dice.pick(&[0, 10, 50, 100, 100, 200, 500]);
        self.note(format_args!("  the clock of {id} leaps {leap:?} and runs at {rate_percent}%"));
        self.cluster.world.adjust_clock(id, leap, rate_percent);
        self.repairs.push((until, Repair::MendClock(id)));
        self.stand_still(id, until);
    }

    fn stall_disk(&mut self, id: NodeId, until: Time) {
        self.watch_disks_until = self.watch_disks_until.max(until);
        match self.cluster.disks.get(&id) {
            Some(Disk::Log(_)) => self.cluster.world.stall_disk(id, until),
            Some(Disk::Rows(disk)) => {
                disk.hold_flushes(true);
                self.repairs.push((until, Repair::MendDisk(id)));
            }
            None => {}
        }
    }

    fn fail_disk(&mut self, id: NodeId, until: Time) {
        match self.cluster.disks.get(&id) {
            Some(Disk::Log(disk)) if self.dice.percent(60) => disk.fail_next_sync(),
            Some(disk) => disk.fill(),
            None => return,
        }
        self.excused.insert(id);
        self.repairs.push((until, Repair::MendDisk(id)));
    }

    /// Empties, rolls back or corrupts the victims' disks on one machine, if the fault model allows.
    /// Unless they are to be `emptied`, they may be only damaged, or put back to a backup.
    fn lose_disks(&mut self, victims: &[NodeId], until: Time, emptied: bool) {
        // An ambush takes long enough for its victim to be replaced.
        let Some(first) = self.everyone().into_iter().find(|id| victims.contains(id)) else { return };
        if self.damage.wounds.is_empty() {
            self.damage.machine = self.machine_of(first);
        }
        for id in self.on_machine(&self.damage.machine).into_iter().filter(|id| victims.contains(id)) {
            let Some(disk) = self.cluster.disks.get(&id).cloned() else { continue };
            let (replacement, name) = match (self.dice.between(0..=2), self.damage.backups.get(&id)) {
                (0, _) if !emptied => (None, "disks_corrupted_total"),
                (1, Some(backup)) if !emptied => (Some(backup.copy()), "disks_rolled_back_total"),
                _ => (Some(disk.emptied()), "disks_emptied_total"),
            };
            self.note(format_args!("  {id}: {name}"));
            self.stage.count(name);
            self.excused.insert(id);
            self.damage.wounds.insert(id, Wound::Hidden);
            self.stage.damaged_stores.borrow_mut().extend(disk.rows().map(|_| id));
            if replacement.is_none() {
                disk.corrupt(&mut self.dice);
            }
            if replacement.is_some() || self.dice.percent(50) {
                let machine_lives = self.dice.percent(50);
                self.kill(&[id], machine_lives, until);
            }
            replacement.iter().for_each(|replacement| replacement.set_witness(disk.witness()));
            self.cluster.disks.extend(replacement.map(|disk| (id, disk)));
        }
    }

    /// Notices the disks that have caught up, and takes the backups that may later be restored.
    fn review_damage(&mut self) {
        let cluster = &self.cluster;
        self.damage.wounds.retain(|id, wound| {
            let Some(report) = cluster.world.report(*id).filter(|report| report.ready) else {
                if let Wound::Closing(_) = wound {
                    *wound = Wound::Open;
                }
                return true;
            };
            match (&cluster.disks[id], *wound) {
                (Disk::Log(disk), wound) => wound == Wound::Hidden || disk.has_pending_sync(),
                (Disk::Rows(disk), _) if disk.is_corrupt() => {
                    *wound = Wound::Open;
                    true
                }
                (Disk::Rows(_), Wound::Closing(epoch)) => metric(&report, "storage_durable_epoch") <= epoch.0,
                (Disk::Rows(_), _) => {
                    *wound = Wound::Closing(cluster.oracle.borrow().newest_epoch());
                    true
                }
            }
        });
        if self.dice.percent(25) {
            self.damage.backups = cluster.disks.iter().map(|(id, disk)| (*id, disk.copy())).collect();
        }
    }

    /// Takes one machine away until the next [`Self::mend_everything`], and returns its name.
    pub fn lose_a_machine(&mut self) -> String {
        let machine = self.machine_to_spare();
        self.rush();
        self.pass(Duration::from_millis(20));
        self.stage.count("machines_lost_total");
        self.take_away(&self.on_machine(&machine));
        machine
    }

    /// With a disk that may yet forget, any other machine would be a second failure.
    pub fn machine_to_spare(&mut self) -> String {
        self.review_damage();
        let any = self.dice.pick(&self.cluster.plan.machines);
        if self.damage.wounds.is_empty() { any } else { self.damage.machine.clone() }
    }

    pub fn take_away(&mut self, victims: &[NodeId]) {
        let fault = self.dice.pick(&[Fault::Kill, Fault::PowerLoss, Fault::Pause, Fault::Partition]);
        self.note(format_args!("FAULT {fault:?} of {victims:?} for good"));
        match fault {
            Fault::Pause => self.pause(victims, Time::NEVER),
            Fault::Partition => {
                let others: Vec<_> = self.everyone().into_iter().filter(|id| !victims.contains(id)).collect();
                self.sever(victims.to_vec(), others, Effect::Cut, Time::NEVER);
            }
            _ => self.kill(victims, matches!(fault, Fault::Kill), Time::NEVER),
        }
    }

    /// Parts two machines, one way or both, until the next [`Self::mend_everything`].
    pub fn cut_a_link(&mut self) {
        let mut machines = self.cluster.plan.machines.clone();
        self.dice.shuffle(&mut machines);
        self.stage.count("links_cut_total");
        self.note(format_args!("FAULT the link between {} and {} is cut for good", machines[0], machines[1]));
        self.sever(self.on_machine(&machines[0]), self.on_machine(&machines[1]), Effect::Cut, Time::NEVER);
    }

    pub fn mend_everything(&mut self) {
        let now = self.now();
        self.cluster.world.network.mend();
        self.cluster.world.switches.mend();
        self.cluster.world.read_costs.clear();
        self.lost_until.clear();
        self.repairs.iter_mut().for_each(|(time, _)| *time = now);
        self.supervise();
    }

    /// Restarts whoever has stopped, as the supervisor would, and makes the repairs that are due.
    pub fn supervise(&mut self) {
        for (id, reason) in std::mem::take(&mut self.cluster.world.stopped) {
            assert!(self.excused.contains(&id), "needless stop: {id} says {reason}");
            self.stage.count("nodes_stopped_by_their_disks_total");
            let restart = self.now() + self.dice.millis(20..=300);
            self.kill(&[id], true, restart);
        }
        let now = self.now();
        for (_, repair) in self.repairs.extract_if(.., |(time, _)| *time <= now).collect::<Vec<_>>() {
            self.repair(repair);
        }
    }

    fn repair(&mut self, repair: Repair) {
        match repair {
            Repair::Restart(id)
                if self.cluster.world.is_running(id) || !self.supervised.nodes.contains_key(&id) => {}
            Repair::Restart(id) => {
                self.note(format_args!("{id} restarts"));
                self.damage.wounds.entry(id).and_modify(|wound| *wound = Wound::Open);
                self.cluster.start_node(id);
            }
            Repair::NewGateway { .. } if self.stage.closing.get() => {}
            Repair::NewGateway { machine } => self.start_gateway(machine),
            Repair::MendDisk(id) => self.cluster.disks[&id].mend(),
            Repair::MendClock(id) => self.cluster.world.adjust_clock(id, Duration::ZERO, 100),
            Repair::Resume(id) => self.cluster.world.pause(id, false),
            Repair::Relapse(id) => self.cluster.world.pause(id, true),
            Repair::CrashAgain(id) if self.cluster.world.is_running(id) => self.kill(&[id], true, self.now()),
            Repair::CrashAgain(_) => {}
            Repair::Settle(id) => self.cluster.crashes[&id].set(0),
            Repair::QuickenDisk(id) => _ = self.cluster.world.slow_disks.remove(&id),
            Repair::Calm { machine } => self.cluster.lateness[&machine].set(Duration::ZERO),
            Repair::Rush => self.rush(),
        }
    }
}

impl Fault {
    /// The others must outlast a timeout or two to matter.
    fn is_felt_at_once(self) -> bool {
        matches!(self, Fault::Kill | Fault::PowerLoss | Fault::LostDisk | Fault::Pause)
    }
}
