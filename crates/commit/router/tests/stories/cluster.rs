//! The ordering tier in one thread: real journals, sequencers and routers, and bare subscribers.

use consensus::MemoryDisk;
use protocol::message::append::{Append, AppendReply, Entry};
use protocol::message::detour::Detour;
use protocol::message::stream::RangeReport;
use protocol::message::stream::ToRouter;
use protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;
use subscriber::{Event, Subscriber, SubscriptionId};

/// A message takes one step to arrive.
const STEP: Duration = Duration::from_micros(250);

pub const SEQUENCERS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
pub const JOURNALS: [[NodeId; 3]; 2] =
    [[NodeId(10), NodeId(11), NodeId(12)], [NodeId(13), NodeId(14), NodeId(15)]];
/// The first shard has the keys that begin with a digit or a letter, the second those from `\x80` on.
pub const SHARDS: [[NodeId; 2]; 2] = [[NodeId(20), NodeId(21)], [NodeId(22), NodeId(23)]];
pub const CHECKERS: [NodeId; 2] = [NodeId(30), NodeId(31)];
/// Subscribed to everything from the beginning. The first is at home with the first of each shard.
pub const STORAGE: [NodeId; 3] = [NodeId(40), NodeId(41), NodeId(42)];
pub const GATEWAY: NodeId = NodeId(1 << 63);

/// A subscriber that remembers what it is told, and insists that its stream has no gap.
pub struct Listener {
    pub subscriber: Subscriber,
    pub subscription: SubscriptionId,
    pub batches: usize,
    pub through: Epoch,
    pub keys: Vec<(Epoch, Key)>,
    pub snapshot: Option<(u64, Epoch)>,
    pub trimmed: bool,
    pub polls: bool,
    is_storage: bool,
}

impl Listener {
    fn tick(&mut self, context: &mut Context) -> Time {
        while let Some(event) = self.polls.then(|| self.subscriber.poll()).flatten() {
            match event {
                Event::Batch { after, through, epochs, .. } => {
                    assert_eq!(std::mem::replace(&mut self.through, through), after);
                    self.batches += 1;
                    for (epoch, changes) in epochs {
                        self.keys.extend(changes.iter().map(|change| (epoch, Key::from(change.key))));
                    }
                }
                Event::Snapshot { ticket, snapshot } => self.snapshot = Some((ticket, snapshot.epoch)),
                Event::Trimmed { .. } => self.trimmed = true,
                Event::Topology(_) => {}
            }
        }
        if self.is_storage {
            let (applied, durable) = (self.through, self.through);
            self.subscriber.report_ranges(vec![RangeReport { keys: KeyRange::all(), applied, durable }]);
        }
        self.subscriber.tick(context)
    }

    pub fn has(&self, key: &[u8]) -> bool {
        self.keys.iter().any(|(_, seen)| &seen[..] == key)
    }
}

pub struct Cluster {
    pub seed: Arc<Topology>,
    pub now: Time,
    router_config: router::Config,
    servers: BTreeMap<NodeId, Box<dyn Node>>,
    listeners: BTreeMap<NodeId, Listener>,
    contexts: BTreeMap<NodeId, Context>,
    wakes: BTreeMap<NodeId, Time>,
    in_flight: Vec<(NodeId, NodeId, Message)>,
    /// Their messages wait for them.
    pub frozen: BTreeSet<NodeId>,
    /// Messages from the first to the second are lost.
    pub severed: BTreeSet<(NodeId, NodeId)>,
    /// What they send takes this many milliseconds longer.
    pub slow: BTreeMap<NodeId, u64>,
    delayed: Vec<(Time, (NodeId, NodeId, Message))>,
    appends: u64,
}

impl Cluster {
    pub fn start() -> Cluster {
        Cluster::with(router::Config::default())
    }

    pub fn with(router_config: router::Config) -> Cluster {
        Cluster::of(topology(), router_config)
    }

    pub fn at(cluster_version: ClusterVersion) -> Cluster {
        Cluster::of(Topology { cluster_version, ..topology() }, Default::default())
    }

    fn of(seed: Topology, router_config: router::Config) -> Cluster {
        let mut cluster = Cluster {
            seed: Arc::new(seed),
            now: Time::ZERO,
            router_config,
            servers: BTreeMap::new(),
            listeners: BTreeMap::new(),
            contexts: BTreeMap::new(),
            wakes: BTreeMap::new(),
            in_flight: Vec::new(),
            frozen: BTreeSet::new(),
            severed: BTreeSet::new(),
            slow: BTreeMap::new(),
            delayed: Vec::new(),
            appends: 0,
        };
        cluster.seed.clone().nodes.keys().chain([&GATEWAY]).for_each(|node| cluster.boot(*node));
        cluster.run_for(2000);
        cluster
    }

    /// Starts a node with nothing, in place of any that had its id.
    pub fn boot(&mut self, me: NodeId) {
        let (seed, mut disk) = (self.seed.clone(), MemoryDisk::default());
        self.contexts.insert(me, Context::new(me, me.0 ^ self.now.micros, Waker::noop().clone()));
        self.wakes.insert(me, self.now);
        let server: Box<dyn Node> = match seed.nodes.get(&me).map(|spec| spec.role) {
            Some(Role::Router) => Box::new(router::Router::new(me, seed, self.router_config.clone())),
            Some(Role::Journal) => {
                journal::format(&mut disk, &seed, me).unwrap();
                Box::new(journal::Journal::open(me, seed, Box::new(disk), Default::default()).unwrap())
            }
            Some(Role::Sequencer) => {
                sequencer::format(&mut disk, &seed, me).unwrap();
                let (least_retention, most_retention) = (Duration::from_secs(5), Duration::from_secs(8));
                let config = sequencer::Config { least_retention, most_retention, ..Default::default() };
                Box::new(sequencer::Sequencer::open(me, seed, Box::new(disk), config).unwrap())
            }
            role => return self.listen(me, role),
        };
        self.servers.insert(me, server);
    }

    /// Starts a replica of the sequencer on an empty disk, and proposes that it take the place of `leaver`.
    pub fn replace_sequencer(&mut self, leaver: NodeId) -> NodeId {
        let mut next = Topology::clone(&self.topology());
        let heir = next.add_node(NodeSpec::new(Role::Sequencer, "", "spare"));
        next.sequencer.retain(|replica| *replica != leaver);
        next.sequencer.push(heir);
        next.version += 1;
        let server = sequencer::Sequencer::open(
            heir,
            self.topology(),
            Box::<MemoryDisk>::default(),
            Default::default(),
        );
        self.servers.insert(heir, Box::new(server.unwrap()));
        self.contexts.insert(heir, Context::new(heir, heir.0, Waker::noop().clone()));
        self.wakes.insert(heir, self.now);
        self.propose(next);
        heir
    }

    /// Puts the `nodes` of another cluster, as they are, in the place of ours. What was on its way to ours is lost.
    pub fn transplant(&mut self, nodes: &[NodeId], mut other: Cluster) {
        self.in_flight.retain(|(_, to, _)| !nodes.contains(to));
        for node in nodes {
            self.servers.extend(other.servers.remove_entry(node));
            self.listeners.extend(other.listeners.remove_entry(node));
            self.frozen.remove(node);
            self.wakes.insert(*node, self.now);
        }
    }

    fn listen(&mut self, me: NodeId, role: Option<Role>) {
        let mut subscriber = Subscriber::new(
            self.seed.clone(),
            subscriber::Config { window_bytes: 16 << 10, ..Default::default() },
        );
        let through = if role == Some(Role::Checker) { self.epoch() } else { Epoch(0) };
        let subscription = subscriber.subscribe(vec![KeyRange::all()], Some(through));
        if role == Some(Role::Checker) {
            subscriber.offer_checker(self.now.micros);
        }
        let (keys, is_storage) = (Vec::new(), role == Some(Role::Storage));
        let listener = Listener {
            subscriber,
            subscription,
            batches: 0,
            through,
            keys,
            snapshot: None,
            trimmed: false,
            polls: true,
            is_storage,
        };
        self.listeners.insert(me, listener);
    }

    pub fn listener(&mut self, node: NodeId) -> &mut Listener {
        self.wakes.insert(node, self.now);
        self.listeners.get_mut(&node).unwrap()
    }

    pub fn leader(&self, group: &[NodeId]) -> NodeId {
        let awake = group.iter().copied().filter(|node| !self.frozen.contains(node));
        awake.into_iter().find(|node| self.servers[node].report().leader).expect("the group has a leader")
    }

    pub fn metric(&self, node: NodeId, name: &str) -> u64 {
        let listening = || self.listeners[&node].subscriber.metrics();
        let metrics = self.servers.get(&node).map_or_else(listening, |server| server.report().metrics);
        metrics.into_iter().find(|(found, _)| found == name).expect(name).1
    }

    pub fn epoch(&self) -> Epoch {
        SEQUENCERS.iter().filter_map(|node| self.servers[node].report().epoch).max().unwrap_or_default()
    }

    pub fn topology(&self) -> Arc<Topology> {
        self.servers[&self.leader(&SEQUENCERS)].topology()
    }

    /// An entry that puts a kilobyte in each key, and has a second to be ordered.
    pub fn entry(&self, keys: &[&[u8]]) -> Entry {
        let change =
            |key| Change { key, attempt: AttemptId::default(), operation: Operation::Put(&[0; 1000]) };
        let (deadline, generation) = (self.epoch().after(Duration::from_secs(1)), self.topology().generation);
        Entry { deadline, generation, changes: keys.iter().copied().map(change).collect() }
    }

    pub fn append(&mut self, journal: usize, entry: Entry) {
        let leader = self.leader(&JOURNALS[journal]);
        self.appends += 1;
        let term = self.metric(leader, "raft_term");
        let append = Append { number: self.appends, term, entry: Some(entry), ..Append::default() };
        self.in_flight.push((GATEWAY, leader, append.into()));
    }

    pub fn propose(&mut self, topology: Topology) {
        self.in_flight.push((GATEWAY, SHARDS[0][0], ToRouter::Propose(Arc::new(topology)).into()));
    }

    pub fn write(&mut self, journal: usize, keys: &[&[u8]]) {
        self.append(journal, self.entry(keys));
    }

    /// Writes to both shards and both journals, every other millisecond.
    pub fn sell_for(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds / 2 {
            let keys = [b'a', 0x80].map(|bucket| [&[bucket][..], &self.appends.to_be_bytes()].concat());
            self.write(self.appends as usize % 2, &[&keys[0], &keys[1]]);
            self.run_for(2);
        }
    }

    pub fn run_for(&mut self, milliseconds: u64) {
        let end = self.now + Duration::from_millis(milliseconds);
        while self.now < end {
            self.step();
        }
    }

    /// Returns how many milliseconds it took.
    pub fn run_until(&mut self, mut is_done: impl FnMut(&mut Cluster) -> bool) -> u128 {
        let start = self.now;
        while !is_done(self) {
            assert!(self.now - start < Duration::from_secs(30), "it never happened");
            self.step();
        }
        (self.now - start).as_millis()
    }

    fn step(&mut self) {
        self.now = self.now + STEP;
        self.contexts.values_mut().for_each(|context| context.now = self.now);
        for (from, to, message) in std::mem::take(&mut self.in_flight) {
            if self.frozen.contains(&to) {
                self.in_flight.push((from, to, message));
            } else if !self.severed.contains(&(from, to)) {
                self.deliver(from, to, message);
            }
        }
        for (&node, context) in &mut self.contexts {
            // Groups finish their syncs in the turn after they start them.
            let has_log = node < SHARDS[0][0] || node > STORAGE[2] && self.servers.contains_key(&node);
            let is_due = self.now >= self.wakes[&node] || has_log;
            if is_due && !self.frozen.contains(&node) {
                let wake = match self.servers.get_mut(&node) {
                    Some(server) => server.tick(context).unwrap(),
                    None => self.listeners.get_mut(&node).unwrap().tick(context),
                };
                self.wakes.insert(node, wake);
                let leaves = self.now + Duration::from_millis(self.slow.get(&node).copied().unwrap_or(0));
                self.delayed
                    .extend(context.outbox.drain(..).map(|(to, message)| (leaves, (node, to, message))));
            }
        }
        self.in_flight.extend(self.delayed.extract_if(.., |(leaves, _)| *leaves <= self.now).map(|it| it.1));
    }

    fn deliver(&mut self, from: NodeId, to: NodeId, message: Message) {
        let Some(context) = self.contexts.get_mut(&to) else { return };
        self.wakes.insert(to, self.now);
        match (self.servers.get_mut(&to), message) {
            (Some(server), message) => server.receive(from, message, context),
            (None, Message::FromRouter(message)) => {
                self.listeners.get_mut(&to).unwrap().subscriber.receive(from, message, context)
            }
            // Real storage would answer, so routers get no help here that they could lean on.
            (None, Message::ToRouter(ToRouter::GetTopology { .. })) => {}
            // A real checker answers the pings of the sequencer's leader too.
            (None, Message::Detour(Detour::Ping)) if SEQUENCERS.contains(&from) && CHECKERS.contains(&to) => {
                context.send(from, Detour::Pong)
            }
            (None, message) => {
                assert!(
                    matches!(
                        message,
                        Message::AppendReply(AppendReply::Durable { .. } | AppendReply::DurableAfter { .. })
                    ),
                    "{message:?}"
                )
            }
        }
    }
}

fn topology() -> Topology {
    let mut topology = Topology::empty(7);
    let roles = [
        (Role::Sequencer, &SEQUENCERS[..]),
        (Role::Journal, JOURNALS.as_flattened()),
        (Role::Router, SHARDS.as_flattened()),
        (Role::Checker, &CHECKERS),
        (Role::Storage, &STORAGE),
    ];
    for (role, nodes) in roles {
        topology.nodes.extend(nodes.iter().map(|node| (*node, NodeSpec::new(role, "", node.to_string()))));
    }
    topology.sequencer = SEQUENCERS.to_vec();
    let journals =
        JOURNALS.map(|replicas| JournalSpec { replicas: replicas.to_vec(), open: true, founding: false });
    topology.journals = (0..).map(JournalId).zip(journals).collect();
    topology.shards = RangeMap::even(SHARDS.map(Vec::from).into());
    topology.checkers = RangeMap::even(vec![None; 4]);
    topology.ranges.values_mut().for_each(|range| range.replicas = STORAGE.to_vec());
    topology
}
