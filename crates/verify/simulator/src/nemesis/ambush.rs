//! Sequences of faults that chance alone would take too long to find. Each was written for a mutant
//! that had survived.

use super::{Fault, Wound};
use crate::cluster::{Cluster, metric};
use crate::disk::Disk;
use crate::network::Effect;
use crate::run::Run;
use protocol::{NodeId, Role};
use std::time::Duration;

impl Run {
    pub(super) fn perhaps_ambush(&mut self) {
        match self.dice.between(0..=14) {
            0 => self.ambush_a_range(),
            1 | 2 => self.ambush_a_quorum(),
            3 => self.ambush_a_replay(),
            4 => self.ambush_a_gap(),
            5 | 6 => self.ambush_a_replacement(),
            7 => self.ambush_with_an_image(),
            8 => self.ambush_with_a_foreign_disk(),
            12 => self.ambush_a_narrowing(),
            13 => self.ambush_every_replica(),
            14 => self.ambush_one_disk(),
            _ => {}
        }
        // Only with such small pages and files is a storm's range copied as a file.
        let storage = &self.cluster.plan.settings.storage;
        if storage.page_rows <= 4 && storage.copy_file_bytes <= 1_024 {
            self.ambush_a_copy();
        }
    }

    /// Cuts off the busiest owner of sequences together with one gateway, so that neither hears of its successor.
    pub(super) fn ambush_a_sequence(&mut self) {
        let (calm, length) = (self.dice.millis(500..=2_000), self.dice.millis(500..=1_500));
        self.pass(calm);
        let draws = |id: &NodeId| {
            self.cluster.world.report(*id).map(|it| metric(&it, "checker_sequence_draws_total"))
        };
        let owner = self.cluster.topology().checkers.values().flatten().map(|it| it.node).max_by_key(draws);
        let victims = Vec::from_iter(owner.into_iter().chain(self.gateways.keys().next().copied()));
        let others = self.everyone().into_iter().filter(|id| !victims.contains(id)).collect();
        self.note(format_args!("FAULT {victims:?} are cut off together"));
        self.sever(victims, others, Effect::Cut, self.now() + length);
        self.pass(length);
    }

    /// Lets trimming rely on as few flushes as it will, and then takes away all that it may.
    fn ambush_a_range(&mut self) {
        let topology = self.cluster.topology();
        let (keys, mut range) = self.dice.pick(topology.ranges.pieces());
        self.dice.shuffle(&mut range.replicas);
        let (length, flushing) = (self.dice.millis(500..=4_000), &range.replicas[..self.dice.between(0..=2)]);
        // Those to which the range may move meanwhile do not flush either.
        let stalled = topology.nodes_in(Role::Storage).filter(|id| !flushing.contains(id)).collect();
        self.strike(Fault::StalledDisk, stalled, length + Duration::from_millis(1));
        self.rush();
        self.pass(length);
        let (length, now) =
            (self.dice.millis(10..=300), self.cluster.topology().ranges.get(&keys.start).1.clone());
        let oldest = range.replicas.iter().chain(&now.replicas).find(|id| now.replicas.contains(id));
        self.strike(Fault::LostDisk, Vec::from_iter(oldest.copied()), length);
        self.strike(Fault::PowerLoss, now.replicas, length);
    }

    /// Lets a leader commit with one follower, makes that one forget, and leaves it alone with the other.
    fn ambush_a_quorum(&mut self) {
        let (leader, followers) = self.any_group();
        let (witness, length) = (followers[1], self.dice.millis(30..=300));
        if self.dice.percent(50) {
            // What it is told in this recovery may reach it again in the next.
            let echo = Effect::Repeat { percent: 100, within: length * 4 };
            self.strike(Fault::Kill, vec![witness], Duration::from_millis(5));
            self.disturb(
                vec![leader, followers[0]],
                vec![witness],
                echo,
                self.now() + Duration::from_millis(60),
            );
            self.pass(Duration::from_millis(60));
        }
        self.disturb(vec![leader], vec![followers[0]], Effect::Cut, self.now() + length);
        self.rush();
        self.pass(length);
        let fault = self.dice.pick(&[Fault::Kill, Fault::Pause, Fault::Partition]);
        let outage = self.dice.millis(300..=1_500);
        self.strike(fault, vec![leader], outage);
        self.strike(Fault::LostDisk, vec![witness], length / 4);
    }

    /// Replaces a machine that hangs, lets its successor help to commit, and wakes it beside the replica that lacks that.
    fn ambush_a_replacement(&mut self) {
        let (leader, followers) = self.any_group();
        let (laggard, replaced) = (followers[0], followers[1]);
        self.review_damage();
        if !self.damage.wounds.is_empty() {
            return;
        }
        let Some(sleeper) = self.cluster.world.set_aside(replaced) else { return };
        self.note(format_args!("FAULT {replaced} hangs, and is replaced"));
        self.damage.machine = self.machine_of(replaced);
        self.damage.wounds.insert(replaced, Wound::Hidden);
        self.excused.insert(replaced);
        let old = self.cluster.disks[&replaced].clone();
        self.cluster.disks.insert(replaced, if self.dice.percent(50) { old.emptied() } else { old.copy() });
        self.cluster.crash(replaced, false);
        self.cluster.start_node(replaced);
        let (joining, selling, waking) =
            (self.dice.millis(20..=600), self.dice.millis(30..=200), self.dice.millis(100..=1_000));
        self.pass(joining);

        let until = self.now() + selling + waking;
        self.disturb(vec![leader], vec![laggard], Effect::Cut, until);
        self.disturb(vec![laggard, replaced], vec![replaced, laggard], Effect::Cut, self.now() + selling);
        self.rush();
        self.pass(selling);
        if !self.supervised.nodes.contains_key(&replaced) {
            return;
        }
        self.note(format_args!("FAULT the machine that was {replaced} wakes"));
        self.stage.count("replaced_machines_woken_total");
        self.cluster.crash(replaced, false);
        // A repair that was meant for this disk may have gone to the other.
        old.mend();
        self.cluster.disks.insert(replaced, old);
        self.cluster.world.bring_back(sleeper);
        self.damage.wounds.insert(replaced, Wound::Hidden);
        self.strike(Fault::Pause, vec![leader], waking);
        if self.dice.percent(40) {
            // Nobody tells it, so it goes on answering readers.
            self.disturb(vec![laggard, leader], vec![replaced], Effect::Cut, until);
        }
        self.rush();
        self.pass(waking);
        self.strike(Fault::PowerLoss, vec![replaced], Duration::from_millis(5));
    }

    /// Puts a follower back with its memory, to before it helped to commit, and leaves it with the replica that lacks that.
    fn ambush_with_an_image(&mut self) {
        let (leader, followers) = self.any_group();
        let (laggard, victim) = (followers[0], followers[1]);
        self.review_damage();
        let Some(disk) = self.cluster.disks.get(&victim).filter(|_| self.damage.wounds.is_empty()) else {
            return;
        };
        let (image, witness, rollback_counter) =
            (disk.copy(), disk.witness(), disk.rollback_counter_of(victim));
        let (aging, selling, waking) =
            (self.dice.millis(100..=400), self.dice.millis(30..=200), self.dice.millis(300..=1_000));
        self.pass(aging);
        // Nothing can help unless they have heard from it since.
        let has_heard = |id| {
            self.cluster
                .disks
                .get(id)
                .is_some_and(|disk| disk.rollback_counter_of(victim) > rollback_counter + 1)
        };
        if ![leader, laggard].iter().all(has_heard) {
            return;
        }
        self.disturb(vec![leader, victim], vec![laggard], Effect::Cut, self.now() + selling);
        self.rush();
        self.pass(selling);
        if !self.supervised.nodes.contains_key(&victim) {
            return;
        }
        self.note(format_args!("FAULT {victim} is put back with its memory"));
        self.stage.count("machines_put_back_total");
        self.strike(Fault::Pause, vec![leader], waking);
        image.set_witness(witness);
        self.swap_disk(victim, image);
        self.rush();
        self.pass(waking);
    }

    /// Starts a node on its disk from an earlier cluster of the same name, until an operator empties that.
    fn ambush_with_a_foreign_disk(&mut self) {
        self.review_damage();
        let age = self.dice.millis(100..=3_000);
        let disks = Cluster::disks_of_another_founding(self.cluster.plan.clone(), self.dice.fork(), age);
        let (victim, disk) = self.dice.pick(&Vec::from_iter(disks));
        if !self.damage.wounds.is_empty() || !self.supervised.nodes.contains_key(&victim) {
            return;
        }
        self.note(format_args!("FAULT {victim} is given a disk of another cluster"));
        self.stage.count("foreign_disks_total");
        self.swap_disk(victim, disk.clone());
        let length = self.dice.millis(300..=1_500);
        self.rush();
        self.pass(length);
        // One that has taken the disk is left to the oracle.
        if !self.cluster.world.report(victim).is_some_and(|report| report.ready)
            && self.supervised.nodes.contains_key(&victim)
        {
            self.swap_disk(victim, disk.emptied());
        }
    }

    fn swap_disk(&mut self, id: NodeId, disk: Disk) {
        self.damage.machine = self.machine_of(id);
        self.damage.wounds.insert(id, Wound::Hidden);
        self.excused.insert(id);
        self.stage.damaged_stores.borrow_mut().extend(disk.rows().map(|_| id));
        self.kill(&[id], false, self.now());
        self.cluster.disks.insert(id, disk);
    }

    /// Leaves a deposed leader with entries that were never committed, and then makes routers fetch.
    fn ambush_a_replay(&mut self) {
        let (leader, followers) = self.any_group();
        let until = self.now() + Duration::from_millis(2_000);
        self.rush();
        self.pass(Duration::from_millis(30));
        self.disturb(vec![leader], followers.clone(), Effect::Cut, until);
        self.disturb(followers.clone(), vec![leader], Effect::Cut, until);
        let topology = self.cluster.topology();
        if self.dice.percent(50) {
            // One router is left with nobody else to ask for the next leader's first entries.
            let routers = self.dice.pick(topology.shards.pieces()).1;
            let others = followers.iter().chain(&routers[1..]).copied().collect();
            self.disturb(others, vec![routers[0]], Effect::Cut, until);
        }
        let laggard = self.dice.pick(topology.ranges.pieces()).1.replicas[0];
        self.strike(Fault::Pause, vec![laggard], Duration::from_millis(1_100));
        self.pass(Duration::from_millis(700));
        self.rush();
        let election = self.dice.millis(20..=300);
        self.pass(election);
        self.strike(
            Fault::Kill,
            topology.shards.values().flatten().copied().collect(),
            Duration::from_millis(10),
        );
    }

    /// Lets trimming overtake a storage replica, and do so again before the replica has fetched what it missed.
    fn ambush_a_gap(&mut self) {
        let (topology, settings) = (self.cluster.topology(), &self.cluster.plan.settings);
        let absence = settings.sequencer.most_retention + 2 * settings.sequencer.trim_interval;
        if absence > Duration::from_secs(5) {
            return;
        }
        let absence = absence + settings.storage.idle_flush_interval;
        let (laggard, visit) =
            (self.dice.pick(topology.ranges.pieces()).1.replicas[0], self.dice.millis(50..=500));
        let peers = topology.nodes_in(Role::Storage).filter(|id| *id != laggard).collect();
        self.disturb(vec![laggard], peers, Effect::Cut, self.now() + 2 * absence + visit);
        self.strike(Fault::Pause, vec![laggard], absence);
        self.pass(absence + visit);
        self.strike(Fault::Pause, vec![laggard], absence);
        self.rush();
        self.pass(absence);
    }

    /// The leader and the followers of a journal or of the sequencer.
    pub(super) fn any_group(&mut self) -> (NodeId, Vec<NodeId>) {
        let topology = self.cluster.topology();
        let groups: Vec<_> =
            topology.journals.values().map(|it| &it.replicas).chain([&topology.sequencer]).collect();
        let mut followers = self.dice.pick(&groups).clone();
        self.dice.shuffle(&mut followers);
        let leader = self.leader_of(&followers);
        followers.retain(|id| *id != leader);
        (leader, followers)
    }
}
