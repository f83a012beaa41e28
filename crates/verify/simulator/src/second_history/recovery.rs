//! All but the journals go back to images from a moment in which commits were under way.
//!
//! In the lost future, gateways and checkers lag and entries go void. As a rule the journals are also kept from hearing of
//! any later cut, so that nothing but the rule of recovery stands between the clients and a wrong answer.
//!
//! Each transaction adds one to a counter, and writes a marker of its own. So a counter must equal its markers.

use super::{DRAIN_TIME, NOTICE_TIME};
use crate::clock::Clock;
use crate::cluster::metric;
use crate::dice::Dice;
use crate::plan::Settings;
use crate::run::Run;
use crate::world::{Censor, Wiretap};
use futures_util::FutureExt;
use protocol::message::admin::Admin;
use protocol::message::append::{BasedAppend, KeepCut};
use protocol::message::cut::{DigestedCut, FromSequencer};
use protocol::message::detour::Detour;
use protocol::message::tail::ToJournal;
use protocol::row::{self, Columns};
use protocol::{Epoch, Generation, Key, Message, NodeId, Report, Role, TableId, Timeline};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;
use transaction::{Database, Error, Isolation, Wait};

const COUNTERS: [u8; 2] = [0, 255];

pub fn settings(dice: &mut Dice) -> Settings {
    let mut settings = super::settings();
    // A checker that lags keeps its partitions for long enough to grant something.
    settings.sequencer.checker_timeout = dice.pick(&[settings.sequencer.checker_timeout, NOTICE_TIME]);
    settings.sequencer.calls_roll = dice.percent(70);
    // A leader can then fall between the cut that recovers and the next, before any checker has reported.
    settings.sequencer.tick = (!settings.sequencer.calls_roll).then_some(Duration::from_millis(20));
    settings
}

fn counter(bucket: u8) -> Key {
    Key::new(bucket, TableId::FIRST_FOR_SQL, &[])
}

fn count(row: Option<&bytes::Bytes>) -> i64 {
    let as_number = |row| (0..).find(|number| row::from_cells([row::Cell::integer(*number)]) == row);
    row.and_then(as_number).unwrap_or_default()
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Told {
    Nothing,
    Committed,
    Failed,
}

/// Each transaction's marker, in the bucket of its counter, and what its client was told.
type Ledger = Rc<RefCell<BTreeMap<Key, Told>>>;

/// What the journals do not hear, if it names a cut that the images lack.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Withheld {
    Nothing,
    /// Then only an entry's basis can raise the alarm.
    WholeNames,
    /// Then nothing may.
    Everything,
}

async fn add_one(
    database: &Database,
    ledger: &Ledger,
    clock: &Clock,
    dice: &mut Dice,
) -> transaction::Result<()> {
    let (transaction, bucket) = (database.begin(Isolation::Snapshot), dice.pick(&COUNTERS));
    let before = count(transaction.get(&[counter(bucket)], Columns::ALL).await?[0].as_ref());
    clock.sleep(dice.millis(1..=60)).await;
    let marker = Key::new(bucket, TableId::FIRST_FOR_SQL, &ledger.borrow().len().to_be_bytes());
    transaction.put(counter(bucket), row::from_cells([row::Cell::integer(before + 1)]))?;
    transaction.put(marker.clone(), row::from_cells([]))?;
    ledger.borrow_mut().insert(marker.clone(), Told::Nothing);
    // Some clients cancel, which is heeded as soon as an attempt has gone void.
    let stop = if dice.percent(30) { Poll::Ready(()) } else { Poll::Pending };
    let told = match transaction.commit_unless(&mut None, &|_| stop, Wait::Forever).await {
        Ok(_) => Told::Committed,
        Err(Error::OutcomeUnknown) => Told::Nothing,
        Err(_) => Told::Failed,
    };
    ledger.borrow_mut().insert(marker, told);
    Ok(())
}

/// `deaf` nodes hear of no cut. If entries are `unordered`, no router gets them, so they go void.
fn censor(imaged: Epoch, withheld: Withheld, deaf: Vec<NodeId>, unordered: bool) -> Censor {
    let is_lost = move |to: NodeId, message: &Message| match message {
        Message::FromRouter(_) | Message::FromSequencer(_) => deaf.contains(&to),
        Message::FromJournal(_) => unordered,
        Message::KeepCut(KeepCut(cut)) | Message::ToJournal(ToJournal::Notice { cut, .. }) => {
            withheld != Withheld::Nothing && cut.epoch > imaged
        }
        Message::BasedAppend(BasedAppend { basis, cut, .. }) => match withheld {
            Withheld::Nothing => false,
            Withheld::WholeNames => cut.epoch > imaged,
            Withheld::Everything => cut.epoch.max(basis.epoch) > imaged,
        },
        _ => false,
    };
    Box::new(move |from, to, message| match message {
        Message::Detour(Detour::Pass { to, letter }) => {
            is_lost(*to, &Detour::open(from, letter).expect("a letter is a message"))
        }
        _ => is_lost(to, message),
    })
}

/// Only a cut that recovers may be of the lost history's `generation`.
fn watch_recovery(old: [Timeline; 2], generation: Generation) -> Wiretap {
    Box::new(move |_, _, message| {
        if let Message::FromSequencer(
            FromSequencer::Cut(cut) | FromSequencer::CutWithDigests(DigestedCut { cut, .. }),
        ) = message
            && !old.contains(&cut.link.timeline)
            && cut.generation == generation
        {
            assert!(
                cut.topology.is_some(),
                "no new generation: the cut of {} could commit a lost history's entries",
                cut.epoch
            );
        }
    })
}

impl Run {
    pub fn recover_entries(&mut self) {
        let (ledger, sequencer) = (Ledger::default(), self.all(Role::Sequencer));
        let gateways = self.start_counting(&ledger);
        let commits = || ledger.borrow().values().filter(|told| **told == Told::Committed).count();
        self.await_none("nothing commits", |_| if commits() < 8 { sequencer.clone() } else { Vec::new() });

        // Those who have their snapshots go on, with no newer cut to name.
        sequencer.iter().for_each(|id| self.cluster.world.pause(*id, true));
        let (stall, lost_time) = (self.dice.millis(1..=30), self.dice.millis(1..=2_000));
        self.pass(Duration::from_millis(5));
        let (mut images, topology) = (self.take_images(), self.cluster.topology());
        let (imaged, timeline) = (self.cluster.oracle.borrow().newest_epoch(), self.newest_timeline());
        let withheld = self.dice.pick(&[
            Withheld::Nothing,
            Withheld::WholeNames,
            Withheld::Everything,
            Withheld::Everything,
        ]);
        let mut deaf = Vec::from_iter(gateways.iter().copied().filter(|_| self.dice.percent(50)));
        if self.dice.percent(50) {
            deaf.extend(self.all(Role::Checker));
        }
        let unordered = self.dice.percent(50);
        self.note(format_args!(
            "FAULT images at {imaged}; withheld: {withheld:?}; deaf: {deaf:?}; unordered: {unordered}"
        ));
        self.cluster.world.censor = Some(censor(imaged, withheld, deaf, unordered));
        self.pass(stall);
        sequencer.iter().for_each(|id| self.cluster.world.pause(*id, false));
        self.pass(lost_time);

        // With images of different moments, a journal that goes back takes its commits and its kept cuts with it.
        let is_mixed = self.dice.percent(20);
        for spec in topology.journals.values().filter(|_| !is_mixed || self.dice.percent(50)) {
            spec.replicas.iter().for_each(|replica| _ = images.remove(replica));
        }
        let must_stay = self.markers_committed(&ledger, if is_mixed { imaged } else { Epoch(u64::MAX) });
        self.note(format_args!("FAULT {:?} go back", images.keys()));
        let old = [timeline, self.newest_timeline()];
        self.cluster.world.wiretap = watch_recovery(old, topology.generation);
        let members = Vec::from_iter(topology.nodes.keys().copied());
        gateways.iter().for_each(|id| self.cluster.crash(*id, false));
        self.restore(&members, &images);
        self.cluster.world.censor = None;
        if !self.dice.percent(25) {
            self.disturb_recovery();
        } else if !self.force_the_sequencer(imaged) {
            assert!(withheld != Withheld::Everything, "false alarm: no journal has heard of a later cut");
            return self.stage.count("recoveries_not_forced_total");
        }

        let Some(rows) = self.read_unless_stopped(&ledger) else {
            assert!(withheld != Withheld::Everything, "false alarm: no journal has heard of a later cut");
            return self.stage.count("recoveries_refused_total");
        };
        for bucket in COUNTERS {
            let markers =
                rows.keys().filter(|key| key.bucket() == bucket && **key != counter(bucket)).count();
            let count = count(rows.get(&counter(bucket)));
            assert_eq!(count, markers as i64, "lost update: a recovered counter differs from its markers");
        }
        for marker in &must_stay {
            assert!(rows.contains_key(marker), "dropped in silence: {marker:?} had committed");
        }
        for (marker, told) in ledger.borrow().iter().filter(|_| !is_mixed) {
            let is_revived = *told == Told::Failed && rows.contains_key(marker);
            assert!(!is_revived, "reported aborted, yet recovered: {marker:?}");
        }
        if must_stay.len() > self.markers_committed(&ledger, imaged).len() {
            self.stage.count("recoveries_of_commits_total");
        }
    }

    fn newest_timeline(&self) -> Timeline {
        self.cluster.oracle.borrow().newest_timeline()
    }

    /// By the oracle, which has heard only the first history.
    fn markers_committed(&self, ledger: &Ledger, by: Epoch) -> Vec<Key> {
        let oracle = self.cluster.oracle.borrow();
        ledger.borrow().keys().filter(|marker| oracle.history.row(marker, by).is_some()).cloned().collect()
    }

    /// One replica stays away. Returns false where `force-rejoin` would refuse, since a journal shows a later cut.
    fn force_the_sequencer(&mut self, imaged: Epoch) -> bool {
        let mut replicas = self.all(Role::Sequencer);
        self.dice.shuffle(&mut replicas);
        self.cluster.crash(replicas.pop().expect("there are three"), false);
        self.pass(DRAIN_TIME);
        let highest = |nodes: &[NodeId], name| {
            nodes.iter().map(|id| metric(&self.cluster.world.report(*id).expect("it runs"), name)).max()
        };
        // A log that has not been applied yet shows no epoch, so the images' newest public cut stands in for it.
        let seen = highest(&self.all(Role::Journal), Report::SEEN_EPOCH);
        let is_refused = seen > highest(&replicas, "sequencer_synced_epoch").max(Some(imaged.0));
        let operator = self.cluster.visitor_id();
        for replica in replicas.iter().filter(|_| !is_refused) {
            self.cluster.world.inject(operator, *replica, &Admin::StopWaitingForPeers.into());
        }
        if !is_refused && self.dice.percent(50) {
            let journals = self.all(Role::Journal);
            self.part(&journals, &replicas, NOTICE_TIME);
        }
        !is_refused
    }

    /// One journal has no leader for longer than any deadline, and the sequencer's leader falls before the cut or after it.
    fn disturb_recovery(&mut self) {
        let topology = self.cluster.topology();
        if self.dice.percent(50) {
            let late = self.dice.pick(&Vec::from_iter(topology.journals.values().cloned())).replicas;
            let delay = self.dice.millis(100..=4_000);
            self.part(&late, &late, delay);
        }
        if !self.cluster.plan.settings.sequencer.calls_roll {
            self.part(&self.all(Role::Checker), &self.all(Role::Router), NOTICE_TIME);
        }
        if self.dice.percent(50) {
            let end = self.now() + self.dice.millis(1..=3_000);
            let has_recovered = |run: &Run| {
                let mut reports = topology.sequencer.iter().filter_map(|id| run.cluster.world.report(*id));
                reports.any(|report| metric(&report, "sequencer_cuts_total") > 0)
            };
            while !has_recovered(self) && self.now() < end {
                self.pass(Duration::from_millis(1));
            }
            let leads = |id: &NodeId| self.cluster.world.report(*id).is_some_and(|report| report.leader);
            self.restore(&Vec::from_iter(topology.sequencer.iter().copied().find(leads)), &BTreeMap::new());
            self.pass(DRAIN_TIME);
        }
    }

    /// Every counter and marker that has a row, or `None` once the alarm has been raised.
    fn read_unless_stopped(&mut self, ledger: &Ledger) -> Option<BTreeMap<Key, bytes::Bytes>> {
        let keys = Vec::from_iter(ledger.borrow().keys().cloned().chain(COUNTERS.map(counter)));
        let (found, clock) = (Rc::new(RefCell::new(None)), self.cluster.clock());
        let reader = |database: &Database| {
            let (database, found) = (database.clone(), found.clone());
            let work = async move {
                while found.borrow().is_none() {
                    let rows = database.begin(Isolation::Snapshot).get(&keys, Columns::ALL).await;
                    let present =
                        |rows| keys.iter().cloned().zip(rows).filter_map(|(key, row)| Some(key).zip(row));
                    found.replace(rows.ok().map(|rows| present(rows).collect()));
                    clock.sleep(DRAIN_TIME).await;
                }
            };
            vec![work.boxed_local()]
        };
        self.cluster.start_gateway(Some("machine0"), reader);
        let sequencer = self.all(Role::Sequencer);
        let has_alarm = |run: &Run| {
            let mut reports = sequencer.iter().filter_map(|id| run.cluster.world.report(*id));
            reports.any(|report| metric(&report, "sequencer_history_lost") == 1)
        };
        self.await_none("nothing is read", |run| match found.borrow().is_some() || has_alarm(run) {
            true => Vec::new(),
            false => sequencer.clone(),
        });
        found.take()
    }

    fn start_counting(&mut self, ledger: &Ledger) -> Vec<NodeId> {
        let start = |machine: &str| {
            let clock = self.cluster.clock();
            let client = |database: &Database, mut dice: Dice| {
                let (database, ledger, clock) = (database.clone(), ledger.clone(), clock.clone());
                let work = async move {
                    loop {
                        _ = add_one(&database, &ledger, &clock, &mut dice).await;
                        clock.sleep(dice.millis(1..=10)).await;
                    }
                };
                work.boxed_local()
            };
            let clients = |database: &Database| (0..2).map(|_| client(database, self.dice.fork())).collect();
            self.cluster.start_gateway(Some(machine), clients).0
        };
        ["machine0", "machine1", "machine0", "machine1"].map(start).into()
    }
}
