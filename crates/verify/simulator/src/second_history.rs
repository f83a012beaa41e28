//! Makes a whole Raft group forget commits, which is beyond what the promises allow, and expects a loud stop.
//!
//! Every transaction reads a few rows from all over the key space, and writes one new value to them all. So a reader
//! that finds two values has seen part of a transaction, or two histories.

mod out_of_touch;
pub mod recovery;

use crate::clock::Clock;
use crate::cluster::metric;
use crate::dice::Dice;
use crate::disk::Disk;
use crate::network::{Disturbance, Effect};
use crate::plan::Settings;
use crate::run::Run;
use crate::world::{KeptCuts, Wiretap};
use futures_util::FutureExt;
use protocol::message::admin::Admin;
use protocol::message::cut::{Cut, DigestedCut, FromSequencer, ToSequencer};
use protocol::row::{self, Columns};
use protocol::{
    ClusterVersion, JournalId, JournalSpec, Key, Message, NodeId, Report, Role, TableId, Time, Timeline,
};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use transaction::{Database, Isolation};

/// Time enough for a node to show what it has seen, once it can be heard.
const NOTICE_TIME: Duration = Duration::from_secs(5);
/// Time enough for what is on its way to arrive.
const DRAIN_TIME: Duration = Duration::from_millis(300);

/// Disks take part sooner than as shipped.
pub fn settings() -> Settings {
    let mut settings = Settings::default();
    settings.storage.flush_interval = Duration::from_millis(200);
    settings.storage.idle_flush_interval = Duration::from_millis(200);
    settings.sequencer.trim_interval = Duration::from_millis(200);
    settings
}

/// What the clients have been told.
#[derive(Default)]
struct Record {
    /// When each value was written, committed or not.
    written: RefCell<BTreeMap<bytes::Bytes, Time>>,
    /// No value that was written between these times may be read any more.
    void: Cell<(Time, Time)>,
    /// When the latest transaction began that could read, and the latest that committed.
    last_read: Cell<Time>,
    last_commit: Cell<Time>,
    /// When the latest cut of the second history was made public, and the latest that covered an entry.
    last_cut: Cell<Time>,
    last_cover: Cell<Time>,
}

/// Leaves out the cuts of the `old` timelines: the images may hold some uncommitted, and the last may be on their way.
fn watch_cuts(record: Rc<Record>, clock: Clock, old: &[Timeline]) -> Wiretap {
    let old = old.to_vec();
    let mut last: Option<Arc<Cut>> = None;
    Box::new(move |_, _, message| {
        if let Message::FromSequencer(
            FromSequencer::Cut(cut) | FromSequencer::CutWithDigests(DigestedCut { cut, .. }),
        ) = message
            && !old.contains(&cut.link.timeline)
            && last.as_ref().is_none_or(|last| last.epoch < cut.epoch)
        {
            record.last_cut.set(clock.now());
            if last.replace(cut.clone()).is_some_and(|last| last.positions != cut.positions) {
                record.last_cover.set(clock.now());
            }
        }
    })
}

async fn transact(
    database: &Database,
    record: &Record,
    clock: &Clock,
    dice: &mut Dice,
) -> transaction::Result<()> {
    let (transaction, began) = (database.begin(Isolation::Snapshot), clock.now());
    let keys = [0, 80, 160, 255].map(|bucket| Key::new(bucket, TableId::FIRST_FOR_SQL, &[]));
    // Some write blindly, so that they need no storage.
    if dice.percent(70) {
        let rows = transaction.get(&keys, Columns::ALL).await?;
        assert!(rows.iter().all(|row| *row == rows[0]), "part of a transaction: a client reads {rows:?}");
        let (after, before) = record.void.get();
        let written = rows[0].as_ref().map(|row| record.written.borrow()[row]);
        assert!(
            !written.is_some_and(|at| (after..before).contains(&at)),
            "two histories: a client reads the lost {rows:?}"
        );
        record.last_read.update(|last| last.max(began));
    }
    let value = row::from_cells([row::Cell::integer(dice.number() as i64)]);
    record.written.borrow_mut().insert(value.clone(), clock.now());
    keys.into_iter().try_for_each(|key| transaction.put(key, value.clone()))?;
    transaction.commit().await?;
    record.last_commit.update(|last| last.max(began));
    Ok(())
}

impl Run {
    pub fn forget_commits(&mut self) {
        let record = Rc::new(Record::default());
        let gateways = self.start_clients(&record);
        self.work(&record);
        if self.dice.percent(20) {
            self.reboot_beside_a_silent_store(&record);
        } else if self.dice.clone().percent(15) {
            self.reboot_all_beside_a_silent_gateway(&record);
        }
        match self.dice.percent(70) {
            true => self.forget_cuts(&record, gateways),
            false => self.forget_entries(&record),
        }
    }

    /// One replica's reboot calls no roll, even if that replica is the next to lead.
    fn reboot_beside_a_silent_store(&mut self, record: &Record) {
        let store = self.dice.pick(self.cluster.topology().ranges.pieces()).1.replicas[0];
        let mut others = self.all(Role::Sequencer);
        let leads = |id: &NodeId| self.cluster.world.report(*id).is_some_and(|report| report.leader);
        let leader = others.remove(others.iter().position(leads).unwrap_or(0));
        self.note(format_args!("FAULT {leader} reboots while {store} is paused"));
        self.cluster.world.pause(store, true);
        self.part(&others, &others, DRAIN_TIME);
        self.cluster.crash(leader, false);
        self.cluster.start_node(leader);
        self.pass(DRAIN_TIME);
        self.await_commits(record);
        self.cluster.world.pause(store, false);
        self.work(record);
    }

    /// The roll call waits for it until its supervisor says that its machine has restarted.
    fn reboot_all_beside_a_silent_gateway(&mut self, record: &Record) {
        let (topology, sequencer) = (self.cluster.topology(), self.all(Role::Sequencer));
        let gateway = self.all(Role::Gateway)[0];
        self.note(format_args!("FAULT the sequencer reboots while {gateway} is paused"));
        self.cluster.world.pause(gateway, true);
        self.restore(&sequencer, &BTreeMap::new());
        let restored_at = self.now();
        self.pass(NOTICE_TIME);
        assert!(
            topology.cluster_version < ClusterVersion::V10 || record.last_commit.get() < restored_at,
            "commit in a second history: {gateway} had yet to agree"
        );
        let (supervisor, report) = (
            self.cluster.visitor_id(),
            Admin::CheckOrigin { origin: topology.origin(), witness: Some(gateway) },
        );
        sequencer.iter().for_each(|id| self.cluster.world.inject(supervisor, *id, &report.clone().into()));
        self.await_commits(record);
        self.cluster.world.pause(gateway, false);
        self.work(record);
    }

    /// Each replica's process ends soon after it has rejoined, as a rule before there is a leader.
    fn crash_the_sequencer_as_it_rejoins(&mut self) {
        let (mut waiting, end) = (self.all(Role::Sequencer), self.now() + DRAIN_TIME);
        while !waiting.is_empty() && self.now() < end {
            let has_rejoined = |id: &mut NodeId| {
                metric(&self.cluster.world.report(*id).expect("it runs"), "raft_recovering") == 0
            };
            let rejoined = Vec::from_iter(waiting.extract_if(.., has_rejoined));
            self.pass(Duration::from_millis(10));
            rejoined.into_iter().for_each(|id| self.cluster.restart_node(id));
        }
    }

    /// All go back to their images but a few witnesses, who may be out of touch for a while.
    fn forget_cuts(&mut self, record: &Rc<Record>, gateways: Vec<NodeId>) {
        let kind = self.dice.between(0..=7);
        let mut has_proof = kind < 6 || self.dice.percent(67);
        // From version 10 on, no entry reaches a journal without naming its basis.
        let entries_are_proof = self.cluster.topology().cluster_version >= ClusterVersion::V10;
        // As witnesses, the journals have their proof only from routers (6) or only from gateways (7).
        self.cluster.world.kept_cuts = match kind {
            _ if kind == 6 || !has_proof => KeptCuts::None,
            7 => self.dice.clone().pick(&[KeptCuts::AheadOfEntries, KeptCuts::Awaited]),
            _ => KeptCuts::All,
        };
        if kind == 7 || !has_proof {
            // The journals take entries, and hear of no later cut from a router before they lose their power.
            // They are told of one at intervals, and whenever storage has flushed.
            let (mut silent, never) = (settings(), Duration::from_secs(3600));
            silent.sequencer.trim_interval = never;
            (silent.storage.flush_interval, silent.storage.idle_flush_interval) = (never, never);
            let usual = std::mem::replace(&mut self.cluster.plan.settings, silent);
            self.restore(&[self.all(Role::Sequencer), self.all(Role::Storage)].concat(), &BTreeMap::new());
            self.cluster.plan.settings = usual;
            self.work(record);
        }
        let (images, imaged_at) = (self.take_images(), self.now());
        let (timeline, imaged_version) =
            (self.cluster.oracle.borrow().newest_timeline(), self.cluster.topology().version);
        self.pass(DRAIN_TIME);
        let topology = self.cluster.topology();
        let calls_everybody = topology.cluster_version >= ClusterVersion::V10;
        let (mut keeps_memory, mut blocks_commits) = (true, calls_everybody && matches!(kind, 0 | 3));
        let witnesses = match kind {
            0 => vec![self.dice.pick(&self.all(Role::Router))],
            1 => {
                blocks_commits = true;
                self.dice.pick(topology.shards.pieces()).1
            }
            2 => {
                // A thread is a visitor, which nobody waits for unless it is part of a gateway's process.
                let thread = self.dice.pick(&gateways);
                blocks_commits = calls_everybody && self.dice.clone().percent(60);
                let is_its_proxy =
                    |id: &NodeId| self.cluster.machine_of(*id) == self.cluster.machine_of(thread);
                let proxy = topology.nodes_in(Role::Gateway).find(is_its_proxy).filter(|_| blocks_commits);
                [thread].into_iter().chain(proxy).collect()
            }
            3 => vec![self.dice.pick(&self.all(Role::Checker))],
            4 | 5 => {
                (keeps_memory, blocks_commits) = (self.dice.percent(50), true);
                vec![self.dice.pick(topology.ranges.pieces()).1.replicas[0]]
            }
            _ => {
                keeps_memory = has_proof && self.dice.percent(50);
                self.all(Role::Journal)
            }
        };
        if has_proof && self.dice.percent(50) {
            // The second history will use this election's term again.
            self.restore(&self.all(Role::Sequencer), &BTreeMap::new());
        }
        self.work(record);

        self.cluster.world.kept_cuts = KeptCuts::All;
        self.note(format_args!("FAULT all but {witnesses:?} go back; memory kept: {keeps_memory}"));
        let old = [timeline, self.cluster.oracle.borrow().newest_timeline()];
        self.cluster.world.wiretap = watch_cuts(record.clone(), self.cluster.clock(), &old);
        let mut others = Vec::from_iter(topology.nodes.keys().copied().chain(gateways));
        others.retain(|id| !witnesses.contains(id));
        let absence = DRAIN_TIME + self.dice.millis(1..=6_000);
        // If it is streamed the second history before anybody can object, a subscriber has nothing left to show.
        let meets_routers_early = witnesses.len() == 1 && self.dice.percent(30);
        let parted = if meets_routers_early { absence / 2 + DRAIN_TIME } else { absence };
        self.part(&witnesses, &others, parted);
        self.part(&others, &witnesses, parted);
        let last_topology = self.cluster.topology();
        others.iter().for_each(|id| self.cluster.crash(*id, false));
        if !keeps_memory {
            self.restore(&witnesses, &BTreeMap::new());
        }
        if !has_proof && last_topology.version > imaged_version {
            // Journals are told at once of a cut that changes the topology, however seldom they are of others.
            let seen = |id| metric(&self.cluster.world.report(id).expect("it runs"), Report::SEEN_EPOCH);
            has_proof = witnesses.iter().any(|id| seen(*id) >= last_topology.since.0);
        }
        has_proof |= entries_are_proof;
        self.restore(&others, &images);
        let restored_at = self.now();
        if !witnesses[0].is_visitor() {
            record.void.set((imaged_at, restored_at));
        }
        // These can reach the witnesses.
        self.start_clients(record);
        if self.dice.percent(30) {
            self.crash_the_sequencer_as_it_rejoins();
        }
        self.pass(restored_at + absence / 2 - self.now());
        if meets_routers_early {
            self.part(
                &self
                    .cluster
                    .world
                    .running()
                    .into_iter()
                    .filter(|id| !topology.sequencer.contains(id))
                    .collect::<Vec<_>>(),
                &topology.sequencer,
                absence / 2,
            );
        }
        self.pass(absence / 2 + NOTICE_TIME);
        assert!(
            !blocks_commits || record.last_commit.get().max(record.last_cover.get()) < restored_at,
            "commit in a second history: {witnesses:?} had yet to agree"
        );
        assert!(
            !(blocks_commits && calls_everybody) || record.last_cut.get() < restored_at,
            "commit in a second history: a cut, which may recover entries, came before {witnesses:?} had agreed"
        );
        match has_proof {
            true => self.expect_a_stop(record, false),
            false => self.await_commits(record),
        }
    }

    /// The journals go back to their images. The oracle goes on judging by what they had.
    fn forget_entries(&mut self, record: &Record) {
        let (images, topology) = (self.take_images(), self.cluster.topology());
        let (journals, mut routers) = (self.all(Role::Journal), self.all(Role::Router));
        let last_index = |id| metric(&self.cluster.world.report(id).expect("it runs"), "raft_last_index");
        let imaged: BTreeMap<_, _> = journals.iter().map(|id| (*id, last_index(*id))).collect();
        let mut laggards = Vec::new();
        match self.dice.between(0..=3) {
            0 => laggards.extend(topology.shards.values().map(|routers| routers[0])),
            // The second history will use the term of the first of these elections again.
            count => (1..count).for_each(|_| {
                self.restore(&journals, &BTreeMap::new());
                self.await_commits(record);
            }),
        }
        routers.retain(|router| !laggards.contains(router));
        self.part(&Vec::from_iter(topology.nodes.keys().copied()), &laggards, Duration::MAX);
        self.await_commits(record);

        // A journal that would lose nothing is left alone, since it may rightly go on, and the oracle must hear that.
        let loses_entries = |(id, spec): &(&JournalId, &JournalSpec)| {
            // An election's empty entry does not count, since a second history may add it again at no loss.
            let covered = self.cluster.oracle.borrow().last_covered_transaction(**id);
            spec.replicas.iter().all(|replica| imaged[replica] < covered.index)
        };
        let journals: Vec<_> = topology
            .journals
            .iter()
            .filter(loses_entries)
            .flat_map(|(_, spec)| spec.replicas.clone())
            .collect();
        self.note(format_args!("FAULT {journals:?} go back, and {laggards:?} have missed what they forget"));
        let (oracle, forgetful) = (self.cluster.oracle.clone(), journals.clone());
        self.cluster.world.wiretap = Box::new(move |from, to, message| {
            if !forgetful.contains(&from) && !matches!(message, Message::ToSequencer(ToSequencer::Alarm(_))) {
                oracle.borrow_mut().hear(from, to, message);
                oracle.borrow_mut().to_find.clear();
            }
        });
        self.restore(&journals, &images);
        let (restored_at, absence) = (self.now(), self.dice.millis(1..=6_000));
        self.cluster.world.network.mend();
        self.part(&routers, &journals, absence);
        self.part(&topology.sequencer, &laggards, absence / 2);
        self.pass(absence + NOTICE_TIME);
        // Until the loss is noticed, the other journals may take commits. The oracle objects if these do.
        assert!(
            journals.len() < imaged.len() || record.last_commit.get() < restored_at,
            "commit in a second history: its journal has forgotten"
        );
        self.expect_a_stop(record, true);
    }

    /// The alarm must outlast the restart of the sequencer's leader, even if nobody can repeat the proof.
    fn expect_a_stop(&mut self, record: &Record, reads_go_on: bool) {
        let (sequencer, stopped_at) = (self.all(Role::Sequencer), self.now());
        let expect_the_alarm = |run: &Run| {
            for id in &sequencer {
                let report = run.cluster.world.report(*id).expect("it runs");
                assert_eq!(metric(&report, "sequencer_history_lost"), 1, "unnoticed loss: {id} has no alarm");
            }
        };
        expect_the_alarm(self);
        self.pass(3 * NOTICE_TIME);
        assert!(
            record.last_commit.get().max(record.last_cut.get()) < stopped_at,
            "no stop: the order grows after the alarm"
        );
        assert_eq!(record.last_read.get() > stopped_at, reads_go_on, "wrong service: whether reads go on");
        let mut others = self.cluster.world.running();
        others.retain(|id| !sequencer.contains(id));
        self.part(&others, &sequencer, Duration::MAX);
        let leads = |id: &&NodeId| self.cluster.world.report(**id).is_some_and(|report| report.leader);
        self.restore(&Vec::from_iter(sequencer.iter().find(leads).copied()), &BTreeMap::new());
        self.pass(DRAIN_TIME);
        expect_the_alarm(self);
    }

    fn start_clients(&mut self, record: &Rc<Record>) -> Vec<NodeId> {
        let start = |machine: String| {
            let clock = self.cluster.clock();
            let client = |database: &Database, mut dice: Dice| {
                let (database, record, clock) = (database.clone(), record.clone(), clock.clone());
                let work = async move {
                    loop {
                        _ = transact(&database, &record, &clock, &mut dice).await;
                        clock.sleep(dice.millis(5..=80)).await;
                    }
                };
                work.boxed_local()
            };
            let clients = |database: &Database| (0..2).map(|_| client(database, self.dice.fork())).collect();
            self.cluster.start_gateway(Some(&machine), clients).0
        };
        ["machine0", "machine1"].map(String::from).map(start).into()
    }

    fn await_commits(&mut self, record: &Record) {
        let (start, sequencer) = (self.now(), self.all(Role::Sequencer));
        self.await_none("nothing commits", |_| match record.last_commit.get() > start {
            true => Vec::new(),
            false => sequencer.clone(),
        });
    }

    /// Goes on until some commits have reached storage's disks.
    fn work(&mut self, record: &Record) {
        self.await_commits(record);
        let longer = self.dice.millis(600..=1_500);
        self.pass(longer);
    }

    fn all(&self, role: Role) -> Vec<NodeId> {
        self.cluster.topology().nodes_in(role).collect()
    }

    fn take_images(&self) -> BTreeMap<NodeId, Disk> {
        self.cluster.disks.iter().map(|(id, disk)| (*id, disk.copy())).collect()
    }

    /// Cuts the power of `nodes`, and starts the members among them again, each on its image if there is one.
    fn restore(&mut self, nodes: &[NodeId], images: &BTreeMap<NodeId, Disk>) {
        nodes.iter().for_each(|id| self.cluster.crash(*id, false));
        self.pass(DRAIN_TIME);
        for id in nodes.iter().filter(|id| !id.is_visitor()) {
            self.cluster.disks.extend(images.get(id).map(|image| (*id, image.copy())));
            self.cluster.start_node(*id);
        }
    }

    fn part(&mut self, from: &[NodeId], to: &[NodeId], length: Duration) {
        let (from, to, until) = (from.to_vec(), to.to_vec(), self.now() + length);
        self.cluster.world.network.disturb(Disturbance { from, to, effect: Effect::Cut, until });
    }
}
