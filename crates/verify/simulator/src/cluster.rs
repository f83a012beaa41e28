//! A whole cluster in one thread: every role's production code, its disks, and the oracle.

use crate::clock::Clock;
use crate::dice::Dice;
use crate::disk::Disk;
use crate::fleet::Inspectable;
use crate::gateway::Gateway;
use crate::oracle::Oracle;
use crate::plan::{Plan, Settings};
use crate::trace::Trace;
use crate::world::{Device, World};
use futures_util::future::LocalBoxFuture;
use protocol::message::stream::ToRouter;
use protocol::{Fatal, Node, NodeId, NodeSpec, Report, Role, SharedCutsSeen, Time, Topology, timing};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Poll, Wake, Waker};
use std::time::Duration;
use transaction::Database;

/// Left alone it has no faults, so other crates test against it:
///
/// ```
/// let mut cluster = simulator::Cluster::start();
/// let transaction = cluster.add_gateway().begin(Default::default());
/// assert_eq!(cluster.block_on(transaction.commit()), Ok(None));
/// ```
pub struct Cluster {
    pub world: World,
    pub(crate) plan: Plan,
    pub(crate) oracle: Rc<RefCell<Oracle>>,
    pub(crate) disks: BTreeMap<NodeId, Disk>,
    pub(crate) dice: Dice,
    /// The placement that runs in each sequencer's process.
    pub(crate) planners: BTreeMap<NodeId, NodeId>,
    /// Nothing starts on this machine any more.
    pub(crate) destroyed: Option<String>,
    /// How late each machine says that it is.
    pub(crate) lateness: BTreeMap<String, Rc<Cell<Duration>>>,
    /// How often in a row each node's supervisor says that it has crashed.
    pub(crate) crashes: BTreeMap<NodeId, Rc<Cell<u32>>>,
    /// Where each gateway's thread and each placement runs.
    visitors_machines: BTreeMap<NodeId, String>,
    /// What each proxy's process shares with the threads that start while it runs.
    cuts_seen: BTreeMap<NodeId, SharedCutsSeen>,
    /// The threads on these machines learn together, and count their requests for snapshots together, as a gateway's do.
    pub(crate) shared_by_threads: BTreeMap<String, (transaction::Shapes, router::RequestCount)>,
    /// Since when each member that is not running has been down.
    down_since: BTreeMap<NodeId, Time>,
    visitors: u64,
}

struct Flag(AtomicBool);

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Cluster {
    /// An ordinary cluster, ready for work.
    pub fn start() -> Cluster {
        Cluster::start_with(Plan::ordinary())
    }

    /// An ordinary cluster that has yet to be upgraded.
    pub fn start_at(version: protocol::ClusterVersion) -> Cluster {
        let mut plan = Plan::ordinary();
        Arc::make_mut(&mut plan.topology).cluster_version = version;
        Cluster::start_with(plan)
    }

    /// An ordinary cluster with other settings.
    pub fn start_adjusted(adjust: impl FnOnce(&mut Settings)) -> Cluster {
        let mut plan = Plan::ordinary();
        adjust(&mut plan.settings);
        Cluster::start_with(plan)
    }

    /// A cluster whose four ranges have no storage node in common.
    pub fn start_wide(adjust: impl FnOnce(&mut Settings)) -> Cluster {
        let mut plan = Plan::wide(2, 50);
        adjust(&mut plan.settings);
        Cluster::start_with(plan)
    }

    /// A cluster of so many hosts, most of them for storage.
    pub fn start_fleet(hosts: usize, adjust: impl FnOnce(&mut Settings)) -> Cluster {
        let mut plan = Plan::of_hosts(hosts);
        adjust(&mut plan.settings);
        Cluster::start_with(plan)
    }

    pub(crate) fn start_with(plan: Plan) -> Cluster {
        let mut cluster = Cluster::found(plan, Dice::new(0), Trace::default());
        while cluster.unready().next().is_some() {
            assert!(cluster.world.now() < Time::ZERO + Duration::from_secs(10), "the cluster does not start");
            cluster.block_on(cluster.clock().sleep(Duration::from_millis(10)));
        }
        cluster
    }

    /// A cluster with a machine for each gateway, on which the leaders of the journals are too.
    pub fn start_with_gateways(
        gateways: usize,
        journals: usize,
        adjust: impl FnOnce(&mut Settings),
    ) -> Cluster {
        let shards = gateways.div_ceil(10);
        let fleet =
            crate::plan::Fleet { gateways, partitions: 1, shards, journals, storage: 6, is_packed: false };
        let mut plan = Plan::fleet(fleet, 300);
        adjust(&mut plan.settings);
        Cluster::start_with(plan)
    }

    /// Starts a thread of the gateway on `machine`, which runs these `clients`.
    pub fn add_thread(
        &mut self,
        machine: &str,
        clients: impl FnOnce(&Database) -> Vec<LocalBoxFuture<'static, ()>>,
    ) {
        self.start_gateway(Some(machine), clients);
    }

    pub fn add_gateway(&mut self) -> Database {
        let machine = self.plan.machines[0].clone();
        self.start_gateway(Some(&machine), |_| Vec::new()).1
    }

    /// That of the gateways which are added from now on.
    pub fn gateway_config(&mut self) -> &mut transaction::Config {
        &mut self.plan.settings.gateway
    }

    /// Freezes every node in `role`.
    pub fn pause(&mut self, role: Role) {
        self.plan.topology.nodes_in(role).for_each(|node| self.world.pause(node, true));
    }

    /// Lets the nodes in `role` go on after a [pause](Self::pause).
    pub fn resume(&mut self, role: Role) {
        self.plan.topology.nodes_in(role).for_each(|node| self.world.pause(node, false));
    }

    /// Kills every node in `role`, and starts it again.
    pub fn restart(&mut self, role: Role) {
        self.topology().nodes_in(role).for_each(|node| self.restart_node(node));
    }

    pub fn restart_node(&mut self, node: NodeId) {
        self.crash(node, true);
        self.start_node(node);
    }

    /// Kills a storage node and starts it on an empty disk. Runs until it is ready, and every other node too.
    pub fn replace_disk(&mut self, node: NodeId) {
        self.crash(node, true);
        self.disks.insert(node, self.disks[&node].emptied());
        self.start_node(node);
        let give_up_at = self.world.now() + Duration::from_secs(60);
        while {
            self.block_on(self.clock().sleep(Duration::from_millis(1)));
            self.unready().next().is_some()
        } {
            assert!(self.world.now() < give_up_at, "{node} is not repaired");
        }
    }

    /// Proposes a change of the topology, as an operator would, and runs until the sequencer has made it.
    pub fn rearrange(&mut self, change: impl FnOnce(&mut Topology)) {
        let mut next = Topology::clone(&self.topology());
        change(&mut next);
        next.version += 1;
        let (version, router) =
            (next.version, next.nodes_in(Role::Router).next().expect("there is a router"));
        let (proposal, mut repeat_at) = (ToRouter::Propose(Arc::new(next)).into(), self.world.now());
        while self.topology().version < version {
            if self.world.now() >= repeat_at {
                self.world.inject(NodeId::visitor(1), router, &proposal);
                repeat_at = self.world.now() + timing::STALL;
            }
            self.block_on(self.clock().sleep(Duration::from_millis(1)));
        }
    }

    pub fn rows_of(&self, node: NodeId) -> storage::memory::Disk {
        self.disks[&node].rows().expect("it is a storage node").clone()
    }

    /// Simulated time, which passes only inside [`Self::block_on`].
    pub fn clock(&self) -> Clock {
        self.world.clock.clone()
    }

    /// Runs the cluster until `future` is ready. Panics if nothing wakes it for ten simulated minutes.
    pub fn block_on<T>(&mut self, future: impl Future<Output = T>) -> T {
        let (mut future, woken) = (pin!(future), Arc::new(Flag(AtomicBool::new(false))));
        let waker = Waker::from(woken.clone());
        loop {
            if let Poll::Ready(output) = future.as_mut().poll(&mut std::task::Context::from_waker(&waker)) {
                return output;
            }
            let limit = self.world.now() + Duration::from_secs(600);
            while !woken.0.swap(false, Ordering::Relaxed) {
                assert!(self.world.now() < limit, "the future is stuck");
                assert_eq!(self.world.stopped, [], "a node has stopped");
                self.world.step(limit);
            }
        }
    }

    pub(crate) fn found(plan: Plan, mut dice: Dice, trace: Trace) -> Cluster {
        let seed = plan.topology.clone();
        let oracle = Rc::new(RefCell::new(Oracle::new(seed.clone(), trace.clone())));
        let listener = oracle.clone();
        let wiretap = Box::new(move |from, to, message: &_| listener.borrow_mut().hear(from, to, message));
        let world = World::new(dice.fork(), plan.latency_micros, plan.sync_micros, trace, wiretap);
        let mut cluster = Cluster {
            world,
            plan,
            oracle,
            disks: BTreeMap::new(),
            planners: BTreeMap::new(),
            destroyed: None,
            lateness: BTreeMap::new(),
            crashes: BTreeMap::new(),
            dice,
            visitors_machines: BTreeMap::new(),
            cuts_seen: BTreeMap::new(),
            shared_by_threads: BTreeMap::new(),
            down_since: BTreeMap::new(),
            visitors: 0,
        };
        for &id in seed.nodes.keys() {
            cluster.format(id, &seed);
            cluster.start_node(id);
        }
        cluster
    }

    /// What a cluster with the same name and plan has on its disks once it has been idle for `age`.
    pub(crate) fn disks_of_another_founding(
        mut plan: Plan,
        dice: Dice,
        age: Duration,
    ) -> BTreeMap<NodeId, Disk> {
        Arc::make_mut(&mut plan.topology).cluster ^= 1;
        // Nobody would start the nodes that it adds.
        plan.settings.placement = None;
        let mut other = Cluster::found(plan, dice, Trace::default());
        other.block_on(other.clock().sleep(age));
        other.disks.iter().map(|(id, disk)| (*id, disk.copy())).collect()
    }

    /// Gives a founding member of a Raft group its first log.
    pub(crate) fn format(&mut self, id: NodeId, topology: &Topology) {
        let mut disk = Disk::empty_log();
        let formatted = match topology.nodes[&id].role {
            Role::Sequencer if topology.sequencer.contains(&id) => sequencer::format(&mut disk, topology, id),
            Role::Journal => journal::format(&mut disk, topology, id),
            _ => return,
        };
        formatted.expect("the disk is empty");
        self.disks.insert(id, Disk::Log(disk));
    }

    /// The newest that the oracle has heard of.
    pub fn topology(&self) -> Arc<Topology> {
        self.oracle.borrow().topology().clone()
    }

    /// Where a member or a visitor runs.
    pub fn machine_of(&self, node: NodeId) -> Option<String> {
        self.topology()
            .nodes
            .get(&node)
            .map(|spec| &spec.machine)
            .or(self.visitors_machines.get(&node))
            .cloned()
    }

    pub(crate) fn start_node(&mut self, id: NodeId) {
        let seed = self.seed();
        if self.destroyed.as_ref() == Some(&seed.nodes[&id].machine) {
            return;
        }
        if let Some((since, log)) = self.down_since.remove(&id).zip(self.disks.get(&id).and_then(Disk::log)) {
            log.age_witness(self.world.now() - since);
        }
        match self.open(id, seed.clone()) {
            Ok(node) => {
                let log = self.disks.get(&id).and_then(Disk::log);
                let device = log.map(|disk| Rc::new(disk.clone()) as Rc<dyn Device>);
                let lateness = self.lateness.entry(seed.nodes[&id].machine.clone()).or_default().clone();
                let crashes = self.crashes.entry(id).or_default().clone();
                self.world.start(id, Box::new(Inspectable { node, lateness, crashes }), device);
                let NodeSpec { role, machine, .. } = &seed.nodes[&id];
                self.world.switches.attach(id, machine, Some(*role), runtime::direct_peers(*role));
                self.locate([id, planner_of(id)], machine);
                self.start_planner(id, seed);
            }
            Err(fatal) => self.world.stopped.push((id, fatal.0)),
        }
    }

    pub(crate) fn locate(&mut self, nodes: [NodeId; 2], machine: &str) {
        if let Some(zone) = self.plan.zone_of(machine) {
            self.world.network.regions.0.extend(nodes.map(|id| (id, zone.clone())));
        }
    }

    /// The topology that the cluster was born with, however stale, unless nodes have come or gone.
    fn seed(&self) -> Arc<Topology> {
        let (founding, newest) = (self.plan.topology.clone(), self.topology());
        if founding.nodes == newest.nodes { founding } else { newest }
    }

    fn start_planner(&mut self, host: NodeId, seed: Arc<Topology>) {
        let config = self.plan.settings.placement.clone();
        if let Some(config) = config.filter(|_| seed.nodes[&host].role == Role::Sequencer) {
            let id = planner_of(host);
            self.planners.insert(host, id);
            self.visitors_machines.insert(id, seed.nodes[&host].machine.clone());
            self.world.switches.attach(id, &seed.nodes[&host].machine, None, &[]);
            self.world.start(id, Box::new(placement::Placement::new(host, seed, config)), None);
        }
    }

    fn open(&mut self, id: NodeId, seed: Arc<Topology>) -> Result<Box<dyn Node>, Fatal> {
        let settings = self.plan.settings.clone();
        let role = seed.nodes[&id].role;
        let mut log = || {
            let disk = self.disks.entry(id).or_insert_with(|| Disk::Log(Disk::empty_log()));
            Box::new(disk.log().expect("a node keeps its role").clone())
        };
        Ok(match role {
            Role::Sequencer => {
                let replica = sequencer::Sequencer::open(id, seed, log(), settings.sequencer)?;
                Box::new(router::Spare::new(replica, settings.router))
            }
            Role::Journal => Box::new(journal::Journal::open(id, seed, log(), settings.journal)?),
            Role::Router => Box::new(router::Router::new(id, seed, settings.router)),
            Role::Checker => Box::new(checker::Checker::new(seed, self.dice.number(), settings.checker)),
            Role::Storage => {
                let disk = self.disks.entry(id).or_insert_with(|| Disk::Rows(Default::default()));
                let disk = disk.rows().expect("a node keeps its role");
                disk.slow_writers(settings.writer_polls);
                if id.0.is_multiple_of(2) {
                    disk.lend_tables();
                }
                let engine = disk.open();
                Box::new(storage::Storage::new(id, seed, engine, settings.storage))
            }
            Role::Gateway => {
                let seen = self.cuts_seen.entry(id).insert_entry(Default::default()).get().clone();
                Box::new(router::Proxy::new(seed, settings.router, seen))
            }
        })
    }

    /// It uses the proxy on `machine`, and prefers the journals there.
    pub(crate) fn start_gateway(
        &mut self,
        machine: Option<&str>,
        tasks: impl FnOnce(&Database) -> Vec<LocalBoxFuture<'static, ()>>,
    ) -> (NodeId, Database) {
        let id = self.visitor_id();
        self.visitors_machines.extend(machine.map(|machine| (id, machine.to_owned())));
        if let Some(machine) = machine {
            self.world.switches.attach(id, machine, None, runtime::direct_peers(Role::Gateway));
            self.world.switches.attach(feeder_of(id), machine, None, &[]);
        }
        let topology = self.topology();
        let proxy = topology.nodes_in(Role::Gateway).find(|id| Some(&*topology.nodes[id].machine) == machine);
        let cache = self.plan.settings.cache.clone().map(cache::Cache::new);
        if let Some(cache) = cache.clone() {
            self.world.start(feeder_of(id), Box::new(cache::Feeder::new(cache, self.seed())), None);
        }
        let (shapes, requests) =
            machine.and_then(|it| self.shared_by_threads.get(it)).cloned().unwrap_or_default();
        let config = transaction::Config {
            cache,
            proxy,
            cuts_seen: proxy.and_then(|proxy| self.cuts_seen.get(&proxy).cloned()).unwrap_or_default(),
            shapes,
            machine: machine.map(str::to_owned),
            ..self.plan.settings.gateway.clone()
        };
        let database = Database::new(id, self.seed(), config);
        let (gateway, config) =
            (Gateway::new(database.clone(), tasks(&database)), self.plan.settings.router.clone());
        let node: Box<dyn Node> = match proxy {
            Some(proxy) => Box::new(router::ProxyBypass::new(gateway, proxy, requests, config)),
            None => Box::new(gateway),
        };
        self.world.start(id, node, None);
        (id, database)
    }

    pub(crate) fn visitor_id(&mut self) -> NodeId {
        // Short, for the sake of whoever reads a trace.
        self.visitors += 1;
        NodeId::visitor(self.visitors << 8 | self.dice.between(0..=0xff))
    }

    /// Ends a process, and loses what it had not synced.
    pub(crate) fn crash(&mut self, id: NodeId, machine_lives: bool) {
        self.world.kill(id, machine_lives);
        if id.is_visitor() {
            self.world.kill(feeder_of(id), machine_lives);
        } else {
            self.down_since.entry(id).or_insert(self.world.now());
        }
        self.planners.remove(&id).into_iter().for_each(|planner| self.world.kill(planner, machine_lives));
        match self.disks.get(&id) {
            Some(disk) if machine_lives => disk.lose_process(&mut self.dice),
            Some(disk) => disk.lose_power(&mut self.dice),
            None => {}
        }
    }

    /// The members that have work, and are not running or do not call themselves ready.
    pub(crate) fn unready(&self) -> impl Iterator<Item = NodeId> {
        let topology = self.topology();
        let journals = topology.journals.values().flat_map(|journal| &journal.replicas);
        let grouped = journals.chain(topology.shards.values().flatten()).chain(&topology.sequencer).copied();
        let members: Vec<_> =
            grouped.chain(topology.nodes_in(Role::Checker)).chain(topology.nodes_in(Role::Storage)).collect();
        members.into_iter().filter(|id| !self.world.report(*id).is_some_and(|report| report.ready))
    }
}

/// The same after each restart, so that a network partition of the host outlasts that.
pub fn planner_of(host: NodeId) -> NodeId {
    NodeId::visitor(1 << 32 | host.0)
}

/// The thread that feeds a gateway's cache.
pub fn feeder_of(gateway: NodeId) -> NodeId {
    NodeId(gateway.0 | 1 << 33)
}

pub fn metric(report: &Report, name: &str) -> u64 {
    let found = report.metrics.iter().find(|(other, _)| other == name);
    found.unwrap_or_else(|| panic!("there is no metric {name}")).1
}
