//! A replica of the sequencer is away for a while, and finds only one of its peers when it is back.

use super::{DRAIN_TIME, NOTICE_TIME, Record, watch_cuts};
use crate::cluster::metric;
use crate::run::Run;
use protocol::message::admin::Admin;
use protocol::{NodeId, Report, Role, timing};
use std::rc::Rc;
use std::time::Duration;

#[derive(Clone, Copy, Debug)]
enum Absence {
    Paused,
    /// Its machine keeps the witness.
    Killed,
    CutOff,
    /// It still hears the other follower, which tells it nothing of the leader.
    CutFromTheLeader,
}

impl Run {
    pub fn fall_out_of_touch(&mut self) {
        let record = Rc::new(Record::default());
        let gateways = self.start_clients(&record);
        self.work(&record);
        let mut replicas = self.all(Role::Sequencer);
        self.dice.shuffle(&mut replicas);
        let absence =
            self.dice.pick(&[Absence::Paused, Absence::Killed, Absence::CutOff, Absence::CutFromTheLeader]);
        if let Absence::CutFromTheLeader = absence {
            replicas.sort_by_key(|id| !self.cluster.world.report(*id).is_some_and(|report| report.leader));
        }
        let [stayer, laggard, victim] = replicas[..] else { panic!("the sequencer is {replicas:?}") };
        let long = timing::MAX_DELAY + self.dice.millis(100..=2_000);
        match self.dice.between(0..=8) {
            0 => {
                self.note(format_args!("FAULT {victim} dies, and well after that {laggard} is {absence:?}"));
                self.cluster.crash(victim, false);
                self.pass(timing::MAX_DELAY);
                self.send_away(laggard, stayer, absence);
                self.pass(long);
                self.bring_back(laggard, absence);
                self.await_commits(&record);
            }
            1 => {
                self.note(format_args!("FAULT {laggard} is briefly {absence:?}, and {victim} dies"));
                let short = self.dice.millis(10..=1_000);
                self.send_away(laggard, stayer, absence);
                self.pass(short);
                self.cluster.crash(victim, false);
                self.bring_back(laggard, absence);
                self.await_commits(&record);
            }
            2 => {
                self.note(format_args!("FAULT {laggard} is {absence:?}, and {victim} dies"));
                self.send_away(laggard, stayer, absence);
                self.pass(long);
                self.cluster.crash(victim, false);
                self.bring_back(laggard, absence);
                self.pass(DRAIN_TIME);
                self.end_the_wait(laggard, victim);
                self.await_commits(&record);
            }
            3 => {
                replicas
                    .sort_by_key(|id| !self.cluster.world.report(*id).is_some_and(|report| report.leader));
                let (leader, stalled) = (replicas[0], replicas[1]);
                self.note(format_args!("FAULT a sync of {stalled} stalls, and {leader} dies"));
                let (lead, until) = (self.dice.millis(0..=500), self.now() + timing::STEP_TIMEOUT + long);
                self.cluster.world.stall_disk(stalled, until);
                self.pass(lead);
                self.cluster.crash(leader, false);
                self.pass(until - self.now());
                self.await_commits(&record);
            }
            4 => {
                let store = self.dice.pick(self.cluster.topology().ranges.pieces()).1.replicas[0];
                self.note(format_args!("FAULT {store} and the sequencer are paused, and {victim} reboots"));
                self.cluster.world.pause(store, true);
                [stayer, laggard].into_iter().for_each(|id| self.cluster.world.pause(id, true));
                self.cluster.crash(victim, false);
                self.pass(long);
                [stayer, laggard].into_iter().for_each(|id| self.cluster.world.pause(id, false));
                self.cluster.start_node(victim);
                self.await_commits(&record);
            }
            5 => {
                let gateway = self.all(Role::Gateway)[0];
                self.note(format_args!("FAULT {laggard} is {absence:?}, {gateway} pauses, and two reboot"));
                self.send_away(laggard, stayer, absence);
                self.pass(long);
                self.cluster.world.pause(gateway, true);
                [stayer, victim].into_iter().for_each(|id| self.cluster.crash(id, false));
                self.pass(DRAIN_TIME);
                [stayer, victim].into_iter().for_each(|id| self.cluster.start_node(id));
                let restarted_at = self.now();
                self.bring_back(laggard, absence);
                self.pass(NOTICE_TIME);
                assert!(
                    record.last_commit.get() < restarted_at,
                    "commit in a second history: {gateway} had yet to agree"
                );
                self.cluster.world.pause(gateway, false);
                self.await_commits(&record);
            }
            _ => {
                self.send_away(laggard, stayer, absence);
                self.pass(DRAIN_TIME);
                let (images, witness) = (self.take_images(), self.cluster.disks[&stayer].witness());
                let timeline = self.cluster.oracle.borrow().newest_timeline();
                let mut others =
                    Vec::from_iter(self.cluster.topology().nodes.keys().copied().chain(gateways));
                self.await_commits(&record);
                self.pass(long);

                self.note(format_args!(
                    "FAULT {laggard} is {absence:?}, {victim} dies, and all others go back"
                ));
                self.cluster.world.wiretap = watch_cuts(record.clone(), self.cluster.clock(), &[timeline]);
                self.cluster.crash(victim, false);
                self.cluster.crash(stayer, false);
                others.retain(|id| !replicas.contains(id));
                self.restore(&others, &images);
                self.cluster.disks.insert(stayer, images[&stayer].copy());
                self.cluster.disks[&stayer].set_witness(witness);
                self.cluster.start_node(stayer);
                // It stops if the laggard has had word of it after all.
                self.excused.insert(stayer);
                let restored_at = self.now();
                self.bring_back(laggard, absence);
                self.start_clients(&record);
                self.pass(NOTICE_TIME);
                assert!(
                    record.last_commit.get().max(record.last_read.get()) < restored_at,
                    "served in a second history: only {victim} has the last commits"
                );
            }
        }
    }

    /// The dead replica comes back, or an operator acts. That is only for the state that `status` describes.
    fn end_the_wait(&mut self, laggard: NodeId, victim: NodeId) {
        let report = self.cluster.world.report(laggard).expect("it runs");
        if self.dice.percent(50) {
            self.cluster.start_node(victim);
        } else if metric(&report, Report::OUT_OF_TOUCH) == 1 {
            let operator = self.cluster.visitor_id();
            self.cluster.world.inject(operator, laggard, &Admin::StopWaitingForPeers.into());
            self.stage.count("overrides_total");
        }
    }

    fn send_away(&mut self, laggard: NodeId, stayer: NodeId, absence: Absence) {
        let others = match absence {
            Absence::Paused => return self.cluster.world.pause(laggard, true),
            Absence::Killed => return self.cluster.crash(laggard, true),
            Absence::CutOff => self.cluster.world.running(),
            Absence::CutFromTheLeader => vec![stayer],
        };
        self.part(&[laggard], &others, Duration::from_secs(3_600));
        self.part(&others, &[laggard], Duration::from_secs(3_600));
    }

    fn bring_back(&mut self, laggard: NodeId, absence: Absence) {
        match absence {
            Absence::Paused => self.cluster.world.pause(laggard, false),
            Absence::Killed => self.cluster.start_node(laggard),
            Absence::CutOff | Absence::CutFromTheLeader => self.cluster.world.network.mend(),
        }
    }
}
