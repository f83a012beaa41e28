//! One seed, from founding to audit.
//!
//! 1. Clients work while the [`crate::nemesis`] strikes.
//! 2. The faults stop, and every node must become ready again.
//! 3. Perhaps one machine or one link is then lost, as the promises allow, and perhaps a switch. Every client must
//!    finish all the same, and every gateway must commit all over the key space.
//! 4. Every replica is read in full, `verify` must pass, and nothing may be left pending.

use crate::cluster::{Cluster, metric};
use crate::dice::Dice;
use crate::follower::follow;
use crate::inspector::Inspector;
use crate::nemesis::{Damage, Repair};
use crate::plan::Plan;
use crate::sessions::on_sale::Sale;
use crate::trace::{Trace, Verbosity};
use crate::workload::{Client, GatewayTimes, Mix, Stage, Story};
use futures_util::FutureExt;
use protocol::message::load::GetLoad;
use protocol::{Context, JournalId, KeyRange, KeySet, Message, Node, NodeId, Position, Role, Time, Topology};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::ManuallyDrop;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::{Arc, OnceLock};
use std::task::Waker;
use std::time::Duration;
use transaction::Database;

/// How long anything may take once the faults have stopped.
const TIMEOUT: Duration = Duration::from_secs(30);

/// What a run that kept every promise went through.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub fingerprint: u64,
    /// How often each path was taken.
    pub counters: BTreeMap<String, u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Transactions under every fault, held to the five promises
    #[default]
    Storm,
    /// That storm, while builders replace rows with sorted files
    Files,
    /// That storm, on stores that take up to milliseconds for each read, and so run short of time
    Congestion,
    /// The same faults, under an on-sale in SQL
    OnSale,
    /// That on-sale, among changes of schema that race with each other
    Migrations,
    /// That on-sale, among loads and rewrites that take many commits
    Loads,
    /// That on-sale, among draws from a sequence whose numbers must rise in real time
    Serials,
    /// That on-sale, among guests who lose their rights in the middle of a transaction
    Rights,
    /// That on-sale, among deltas that set times or come before locks, and queries with a choice of indexes
    Gates,
    /// That on-sale, among crowds whose lone queries overlap, and must see every commit that anybody was told of
    Scores,
    /// That on-sale, among bookings that must not overlap, deferred constraints and rows that move between partitions
    Venues,
    /// That on-sale, among promoters who share a table under row security
    Tenants,
    /// That on-sale, among deposits by `COPY`, cursors, routines and procedures, at both meanings of READ COMMITTED
    Deposits,
    /// That on-sale, among checkouts that are one call and get head starts
    Calls,
    /// That on-sale, on hot and cold machines, among transactions whose rows are fetched early through relays
    Tiers,
    /// That on-sale, among parties whose calls and pipelines commit in groups on a hot row
    Groups,
    /// Three zones: outages, slow disks and slow gateways, after which all must be spread again. Then the storm
    Zones,
    /// Three zones: spares, maintenance, slow disks, crash loops and restarts, after which all must be whole and spread
    Upkeep,
    /// One loss, with the settings as shipped: commits must resume within a second
    Failover,
    /// The same limit when two live machines cannot reach each other
    CutLink,
    /// The same limit when a switch is killed, paused or cut, and when it is back
    LostSwitch,
    /// The same limit while each of three zones in turn is lost, replaced and taken back
    LostZone,
    /// The same with regions, whose round trips take 30 or 70 ms. At 70 ms, a known gap of up to 1.7 s passes
    LostRegion,
    /// Disks are restored from images of different moments: the cluster must stop, and show no part of a transaction
    SecondHistory,
    /// A replica of the sequencer is away while one peer is put back with its memory and the other dies: nothing may be served
    OutOfTouch,
    /// All but the journals go back to just before some commits: the cluster must recover exactly those, or stop
    Recovery,
    /// Garbled messages, which no node may panic at
    Nonsense,
    /// Garbled SQL, which must get rows or an SQLSTATE
    Gibberish,
    /// Random queries, which must get the same rows with indexes and without
    Twins,
}

impl std::fmt::Display for Scenario {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(clap::ValueEnum::to_possible_value(self).expect("none is skipped").get_name())
    }
}

/// Returns the broken promise, or the node's own panic, with the simulated time at which it came.
pub fn simulate(scenario: Scenario, seed: u64, verbosity: Verbosity) -> Result<Summary, String> {
    simulate_like(seed, scenario, seed, verbosity)
}

/// As [`simulate`], but with the cluster, the settings and the workload of the seed `model`.
pub fn simulate_like(
    model: u64,
    scenario: Scenario,
    seed: u64,
    verbosity: Verbosity,
) -> Result<Summary, String> {
    let play = move || {
        let trace = Trace::new(verbosity);
        let result = catch_unwind(AssertUnwindSafe(|| {
            // After a panic its parts are in no state to be dropped.
            let mut run = ManuallyDrop::new(Run::new(scenario, model, seed, trace.clone()));
            match scenario {
                Scenario::Storm
                | Scenario::Files
                | Scenario::Congestion
                | Scenario::OnSale
                | Scenario::Migrations
                | Scenario::Zones
                | Scenario::Loads
                | Scenario::Gates
                | Scenario::Scores
                | Scenario::Venues
                | Scenario::Tenants
                | Scenario::Deposits
                | Scenario::Calls
                | Scenario::Tiers
                | Scenario::Groups
                | Scenario::Serials
                | Scenario::Rights => run.play(),
                Scenario::Upkeep => run.go_through_upkeep(),
                Scenario::Failover => run.fail_over(),
                Scenario::CutLink => run.go_around(),
                Scenario::LostSwitch => run.do_without_a_switch(),
                Scenario::LostZone | Scenario::LostRegion => run.lose_each_zone(),
                Scenario::SecondHistory => run.forget_commits(),
                Scenario::OutOfTouch => run.fall_out_of_touch(),
                Scenario::Recovery => run.recover_entries(),
                Scenario::Nonsense => run.talk_nonsense(),
                Scenario::Twins => run.question_twins(),
                Scenario::Gibberish => run.talk_gibberish(),
            }
            let summary = ManuallyDrop::into_inner(run).summary();
            if !matches!(
                scenario,
                Scenario::SecondHistory | Scenario::OutOfTouch | Scenario::Recovery | Scenario::Nonsense
            ) {
                let is_zero = |name: &str| summary.counters.get(name).is_none_or(|count| *count == 0);
                // Routers mend by digests what they get wrong by terms, and that would hide it.
                assert!(
                    is_zero("router_contradictions_total"),
                    "wrong entries: a router has held some that were not the journal's"
                );
                assert!(
                    is_zero("checker_ignored_topologies_total"),
                    "forked order: a checker's generation went back"
                );
            }
            summary
        }));
        result.map_err(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
            format!("{} (at {} ms)", text.unwrap_or("a panic"), trace.clock.now().micros / 1000)
        })
    };
    let thread = std::thread::Builder::new().stack_size(session::STACK_BYTES).spawn(play);
    thread.expect("a thread can be started").join().expect("its panics are caught")
}

pub struct Run {
    pub cluster: Cluster,
    pub stage: Rc<Stage>,
    pub dice: Dice,
    pub gateways: BTreeMap<NodeId, GatewayProcess>,
    pub repairs: Vec<(Time, Repair)>,
    pub damage: Damage,
    /// Nodes whose disks have given them a reason to stop.
    pub excused: BTreeSet<NodeId>,
    /// Until then a sync may be stalled, so every acknowledgement is worth following to the disks.
    pub watch_disks_until: Time,
    /// The topology whose nodes have been started.
    pub supervised: Arc<Topology>,
    /// `None` if clients use transactions directly, without SQL.
    pub sale: Option<Rc<Sale>>,
    /// The machines of lost zones, whose supervisors start no new node until then.
    pub lost_until: BTreeMap<String, Time>,
    has_builders: bool,
    gateways_started: u64,
    /// The copies that have been looked for on their disks.
    copies_found: BTreeSet<(NodeId, KeyRange)>,
}

pub struct GatewayProcess {
    pub machine: String,
    pub times: Rc<GatewayTimes>,
}

impl Run {
    fn new(scenario: Scenario, seed: u64, seed_of_faults: u64, trace: Trace) -> Run {
        let mut dice = Dice::new(seed);
        let (mut plan, mut mix) = (Plan::draw(&mut dice.fork()), Mix::draw(&mut dice.fork()));
        match scenario {
            Scenario::Failover | Scenario::CutLink | Scenario::LostSwitch => {
                (plan.settings, mix) = (Plan::ordinary().settings, Mix::steady())
            }
            // A change of schema writes 50 KB, which pieces of 30 bytes would never carry in time.
            Scenario::OnSale
            | Scenario::Migrations
            | Scenario::Loads
            | Scenario::Serials
            | Scenario::Gates
            | Scenario::Scores
            | Scenario::Venues
            | Scenario::Tenants
            | Scenario::Deposits
            | Scenario::Calls
            | Scenario::Tiers
            | Scenario::Groups
            | Scenario::Rights => {
                if scenario == Scenario::Tiers {
                    plan.add_cold_machines();
                    // Placement makes hundreds of ranges there, and so takes long to simulate.
                    plan.settings.placement.take_if(|_| seed % 16 != 15);
                }
                plan.settings.journal.piece_bytes *= 40;
                // SQL scans all buckets at once. Two such scans still overflow a shrunken queue.
                plan.settings.storage.most_queued_disk_reads += protocol::BUCKETS;
            }
            Scenario::Zones | Scenario::Upkeep => {
                plan = Plan::draw_in_zones(dice.between(1..=3), &mut dice.fork())
            }
            Scenario::LostZone | Scenario::LostRegion => {
                (plan, mix) = (Plan::draw_in_zones(3, &mut dice.fork()), Mix::steady());
                // As shipped, but that a death takes three seconds and not thirty.
                let placement = Some(placement::Config { rounds_until_dead: 3, ..Default::default() });
                plan.settings = crate::plan::Settings { placement, ..Default::default() };
            }
            Scenario::SecondHistory => {
                plan.settings = crate::second_history::settings();
                // The rules of version 10 would hide a fault in those that a cluster has until its upgrade.
                if seed % 5 == 4 {
                    Arc::make_mut(&mut plan.topology).cluster_version = protocol::ClusterVersion::V9;
                }
            }
            Scenario::Recovery => plan.settings = crate::second_history::recovery::settings(&mut dice.fork()),
            Scenario::OutOfTouch => plan.settings = crate::second_history::settings(),
            Scenario::Gibberish | Scenario::Twins => plan = Plan::ordinary(),
            // A storm's ranges fit in one page, and only a range of many pages is copied as a file.
            Scenario::Storm if seed % 8 == 7 => {
                let (storage, dice) = (&mut plan.settings.storage, &mut Dice::new(!seed));
                (storage.page_rows, storage.copy_file_bytes) =
                    (dice.between(2..=4), dice.between(32..=1_024));
                mix.stories.push(Story::Truncate);
            }
            Scenario::Files => mix.stories.extend([Story::Truncate, Story::Improvise]),
            _ => {}
        }
        if seed_of_faults != seed {
            dice = Dice::new(seed_of_faults);
        }
        trace.note(format_args!("{plan:?}\n{mix:?}"));
        let mut cluster = Cluster::found(plan, dice.fork(), trace.clone());
        if scenario == Scenario::Congestion {
            for store in cluster.topology().nodes_in(Role::Storage) {
                cluster.world.read_costs.insert(store, Duration::from_micros(dice.spread(200..=10_000)));
            }
        }
        if scenario == Scenario::LostRegion {
            cluster.world.network.regions.1 = Duration::from_millis([15, 35][seed as usize % 2]);
        }
        Run {
            stage: Rc::new(Stage::new(cluster.oracle.clone(), trace, mix)),
            supervised: cluster.topology(),
            cluster,
            dice,
            gateways: BTreeMap::new(),
            repairs: Vec::new(),
            damage: Damage::default(),
            excused: BTreeSet::new(),
            watch_disks_until: Time::ZERO,
            sale: match scenario {
                Scenario::OnSale => Some(Rc::default()),
                Scenario::Migrations => Some(Rc::new(Sale::among_migrations())),
                Scenario::Loads => Some(Rc::new(Sale::among_loads())),
                Scenario::Gates => Some(Rc::new(Sale::among_gates())),
                Scenario::Scores => Some(Rc::new(Sale::among_scores())),
                Scenario::Venues => Some(Rc::new(Sale::among_venues())),
                Scenario::Tenants => Some(Rc::new(Sale::among_tenants())),
                Scenario::Calls => Some(Rc::new(Sale::among_calls())),
                Scenario::Tiers => Some(Rc::new(Sale::among_vouchers())),
                Scenario::Groups => Some(Rc::new(Sale::among_parties())),
                Scenario::Deposits => Some(Rc::new(Sale::among_deposits())),
                Scenario::Serials => Some(Rc::new(Sale::among_serials())),
                Scenario::Rights => Some(Rc::new(Sale::among_guests())),
                _ => None,
            },
            lost_until: BTreeMap::new(),
            has_builders: scenario == Scenario::Files,
            gateways_started: 0,
            copies_found: BTreeSet::new(),
        }
    }

    pub fn open(&mut self) {
        for machine in self.cluster.plan.machines.clone().into_iter().take(self.dice.between(2..=3)) {
            self.start_gateway(machine);
        }
    }

    fn play(&mut self) {
        self.open();
        let inspector = Inspector::idle(self.cluster.oracle.clone(), self.dice.fork());
        let inspector = self.visit(Box::new(inspector));
        let follower = self.dice.percent(40).then(|| self.start_follower());
        let builders = self.has_builders.then(|| self.start_builders());
        if self.supervised.nodes.values().any(|spec| spec.zone.is_some()) {
            self.strike_zones();
        }
        if self.sale.as_ref().is_some_and(|sale| sale.has_guests()) {
            self.isolate_gateways();
        }
        self.storm();
        self.cluster.world.kill(inspector, true);
        self.recover();
        self.perhaps_destroy_a_machine();
        self.perhaps_lose_a_switch();
        let lost = self.dice.percent(40).then(|| self.lose_a_machine());
        if lost.is_none() && self.dice.percent(40) {
            self.cut_a_link();
            self.close(None);
            self.recover();
        }
        self.close(lost.as_deref());
        if self.dice.percent(10) {
            self.await_trimming(lost.as_deref());
        }
        if lost.is_some() {
            self.recover();
            self.close(None);
        }
        follower.into_iter().chain(builders).for_each(|id| self.await_visitor(id));
        self.audit();
        self.await_none("these hold on to work that is over", Run::hoarders);
    }

    pub fn recover(&mut self) {
        self.note(format_args!("the faults stop"));
        self.mend_everything();
        self.await_none("these never become ready", |run| {
            run.cluster.unready().chain(run.unsettled()).collect()
        });
    }

    pub fn close(&mut self, lost_machine: Option<&str>) {
        self.note(format_args!("the clients finish"));
        self.stage.closing.set(true);
        let working = |run: &Run| {
            let has_clients = |id| run.cluster.world.report(id).is_some_and(|it| metric(&it, "clients") > 0);
            let gateways = run.gateways.iter().filter(|(_, it)| Some(it.machine.as_str()) != lost_machine);
            gateways.map(|(id, _)| *id).filter(|id| has_clients(*id)).collect()
        };
        self.await_none("the clients of these gateways never finish", working);
    }

    /// No disk grows without bound, and a dead subscriber cannot prevent that.
    fn await_trimming(&mut self, lost_machine: Option<&str>) {
        // What is left are the entries of Raft's own that no cut has had reason to cover.
        const RESIDUE_BYTES: u64 = 256;
        self.await_none("these journals are never trimmed", |run| {
            let topology = run.cluster.topology();
            let is_long = |id| {
                run.cluster
                    .world
                    .report(id)
                    .is_some_and(|it| metric(&it, "journal_log_bytes") > RESIDUE_BYTES)
            };
            let replicas =
                topology.journals.values().filter(|it| it.open).flat_map(|it| it.replicas.iter().copied());
            replicas
                .filter(|id| Some(topology.nodes[id].machine.as_str()) != lost_machine && is_long(*id))
                .collect()
        });
    }

    fn hoarders(&self) -> Vec<NodeId> {
        const HELD: [&str; 5] = [
            "checker_intents",
            "checker_claimants",
            "gateway_attempts_pending",
            "gateway_lookups_pending",
            "journal_waiting_bytes",
        ];
        let holds = |(name, count): &(String, u64)| *count > 0 && HELD.contains(&name.as_str());
        let world = &self.cluster.world;
        world
            .running()
            .into_iter()
            .filter(|id| world.report(*id).is_some_and(|it| it.metrics.iter().any(holds)))
            .collect()
    }

    pub fn audit(&mut self) {
        if !self.cluster.planners.is_empty() {
            self.recover();
            self.cluster.plan.settings.placement = None;
            std::mem::take(&mut self.cluster.planners)
                .into_values()
                .for_each(|id| self.cluster.world.kill(id, true));
            // A last proposal may be on its way.
            self.pass(Duration::from_millis(200));
        }
        self.note(format_args!("the audit begins"));
        let verdict = Arc::new(OnceLock::new());
        let told = verdict.clone();
        let verifier = storage::Verifier::new(self.cluster.topology(), move |it| _ = told.set(it));
        let inspector = Inspector::thorough(self.cluster.oracle.clone(), self.dice.fork());
        let auditors = [self.visit(Box::new(verifier)), self.visit(Box::new(inspector))];
        let is_done = |run: &Run, id| run.cluster.world.report(id).is_some_and(|report| report.ready);
        self.await_none("the audit never ends", |run| {
            auditors.into_iter().filter(|id| !is_done(run, *id)).collect()
        });
        let verdict = verdict.get().expect("the verifier is done");
        assert!(verdict.agrees(), "replicas differ: {verdict}");
    }

    pub fn await_none(&mut self, complaint: &str, laggards: impl Fn(&Run) -> Vec<NodeId>) {
        let limit = self.now() + TIMEOUT;
        while let laggards @ [first, ..] = &laggards(self)[..] {
            assert!(
                self.now() < limit,
                "no progress: {complaint}: {laggards:?}; {:?}",
                self.cluster.world.report(*first)
            );
            self.pass(Duration::from_millis(25));
        }
    }

    /// Lets time pass, making the repairs that fall due.
    pub fn pass(&mut self, duration: Duration) {
        let end = self.now() + duration;
        while self.now() < end {
            let next_repair = self.repairs.iter().map(|(time, _)| *time).min().unwrap_or(Time::NEVER);
            while self.now() < end.min(next_repair) && self.cluster.world.stopped.is_empty() {
                self.cluster.world.step(end.min(next_repair));
                let acknowledged = std::mem::take(&mut self.cluster.oracle.borrow_mut().to_find);
                acknowledged
                    .into_iter()
                    .for_each(|(journal, position)| self.find_on_disks(journal, position));
                let copies = std::mem::take(&mut self.cluster.oracle.borrow_mut().finished_copies);
                copies.into_iter().for_each(|(node, keys)| self.find_copy_on_disk(node, keys));
                self.follow_topology();
            }
            self.supervise();
        }
    }

    /// The first promise. Reading three logs is slow, so most acknowledgements are taken on trust
    /// here, and left for a loss of power to expose.
    fn find_on_disks(&mut self, journal: Option<JournalId>, position: Position) {
        if !self.dice.percent(if self.now() < self.watch_disks_until { 30 } else { 1 }) {
            return;
        }
        let holds = |replica: &NodeId| {
            let Some(disk) = self.cluster.disks.get(replica).and_then(|disk| disk.log()) else {
                return false;
            };
            let config = consensus::Config::new(
                self.cluster.plan.topology.cluster,
                *replica,
                consensus::Timing::RELAXED,
            );
            let log = consensus::Group::open(config, Box::new(disk.copy()));
            log.is_ok_and(|log| {
                position.index <= log.base().index || log.term_at(position.index) == Some(position.term)
            })
        };
        let replicas = self.cluster.oracle.borrow().replicas_ever(journal);
        let holders: Vec<_> = replicas.iter().filter(|it| self.damage.afflicts(**it) || holds(it)).collect();
        assert!(
            holders.len() >= 2,
            "not durable: {journal:?} {position:?} is relied on, and synced on {holders:?}"
        );
        self.stage.count("acknowledgements_found_on_disks_total");
    }

    /// Placement lets a replica go on the word of its successor. So a node that is started on what is durable of the
    /// successor's disk must have the range.
    fn find_copy_on_disk(&mut self, id: NodeId, keys: KeyRange) {
        if !self.copies_found.insert((id, keys.clone())) || self.stage.damaged_stores.borrow().contains(&id) {
            return;
        }
        // As after any restart, it takes on the present ranges. One that was split off later needs no old digest.
        let (mut topology, disk) = (self.cluster.topology(), self.cluster.disks[&id].copy());
        let present = topology.ranges.get(&keys.start).0.clone();
        let wanted: Vec<_> = if keys.covers(&present) {
            // If the range has been split, it must have each part that has not been taken from it.
            let parts = topology.ranges.pieces().iter().filter(|(part, _)| keys.covers(part));
            let kept =
                parts.filter(|(part, spec)| *part == present || spec.all_replicas().any(|it| it == id));
            kept.map(|(part, _)| part.clone()).collect()
        } else {
            // It has yet to hear that its range was merged with keys that it never claimed to have. So the disk must
            // have all that it did claim, with the ranges that it has there, which an older topology leaves alone.
            let ranges = Topology::empty(topology.cluster).ranges;
            topology = Arc::new(Topology { version: 0, ranges, ..Topology::clone(&topology) });
            vec![keys.clone()]
        };
        let engine = disk.rows().expect("it is a storage node").open();
        let mut node =
            storage::Storage::new(id, topology, engine, self.cluster.plan.settings.storage.clone());
        let mut context = Context::new(id, 0, Waker::noop().clone());
        node.tick(&mut context).expect("a sound disk can be opened");
        node.receive(id, GetLoad { large_bytes: u64::MAX }.into(), &mut context);
        let Some((_, Message::Load(load))) = context.outbox.pop() else {
            panic!("{id} does not tell its load")
        };
        let kept: KeySet = load.ranges.into_iter().map(|range| range.keys).collect();
        assert!(
            wanted.iter().all(|part| kept.covers(part)),
            "not durable: {id} calls its copy of {keys:?} safe, and has flushed {kept:?}"
        );
        self.stage.count("copies_found_on_disks_total");
    }

    pub fn start_gateway(&mut self, machine: String) {
        self.gateways_started += 1;
        let (gateway, clients) =
            (self.gateways_started, self.dice.between(1..=self.stage.mix.most_clients_of_a_gateway));
        let times = Rc::new(GatewayTimes::default());
        // The gateways of a very wide cluster have no proxy.
        let has_proxy = self.dice.percent(80);
        let (id, _) = self.cluster.start_gateway(has_proxy.then_some(&machine), |database| {
            let client = |number| Client {
                gateway,
                number,
                database: database.clone(),
                stage: self.stage.clone(),
                dice: RefCell::new(self.dice.fork()),
                times: times.clone(),
            };
            let clients = (0..clients).map(client);
            match &self.sale {
                Some(sale) => sale.attend(clients.collect()),
                None => clients.map(|client| client.run().boxed_local()).collect(),
            }
        });
        self.note(format_args!("gateway {gateway} starts on {machine} as {id}"));
        self.cluster.locate([id, crate::cluster::feeder_of(id)], &machine);
        self.gateways.insert(id, GatewayProcess { machine, times });
    }

    fn start_follower(&mut self) -> NodeId {
        let (drawn, usual) = (&self.cluster.plan.settings.storage, storage::Config::default());
        let is_log_small =
            drawn.row_log_bytes < usual.row_log_bytes || drawn.row_log_retention < usual.row_log_retention;
        let (stage, dice) = (self.stage.clone(), self.dice.fork());
        let task =
            |database: &Database| vec![follow(database.clone(), stage, is_log_small, dice).boxed_local()];
        self.cluster.start_gateway(None, task).0
    }

    /// Their gateway is never killed, since nobody else would attach again what has been lost.
    fn start_builders(&mut self) -> NodeId {
        let (stage, dice) = (&self.stage, &mut self.dice);
        let tasks = |database: &Database| {
            let client = |number| Client {
                gateway: 0,
                number,
                database: database.clone(),
                stage: stage.clone(),
                dice: RefCell::new(dice.fork()),
                times: Rc::default(),
            };
            (0..2).map(client).map(|client| client.build_files().boxed_local()).collect()
        };
        self.cluster.start_gateway(None, tasks).0
    }

    fn await_visitor(&mut self, id: NodeId) {
        let is_busy = |run: &Run| run.cluster.world.report(id).is_some_and(|it| metric(&it, "clients") > 0);
        self.await_none("the follower or a builder never finishes", |run| {
            is_busy(run).then_some(id).into_iter().collect()
        });
    }

    pub fn visit(&mut self, node: Box<dyn Node>) -> NodeId {
        let id = self.cluster.visitor_id();
        self.cluster.world.start(id, node, None);
        id
    }

    pub fn now(&self) -> Time {
        self.cluster.world.now()
    }

    pub fn note(&self, line: std::fmt::Arguments<'_>) {
        self.stage.trace.note(line);
    }

    fn summary(mut self) -> Summary {
        let world = &mut self.cluster.world;
        world.running().into_iter().for_each(|id| world.kill(id, false));
        let mut counters = std::mem::take(&mut world.counters);
        let tallies = self.stage.tally.take().into_iter().chain(std::mem::take(&mut world.switches.counters));
        counters.extend(tallies.map(|(name, count)| (name.into(), count)));
        counters.insert("simulated_turns_total".into(), world.turns);
        counters.insert("simulated_milliseconds_total".into(), world.now().micros / 1000);
        Summary { fingerprint: world.trace.fingerprint(), counters }
    }
}
