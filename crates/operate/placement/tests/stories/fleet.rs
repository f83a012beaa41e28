//! A model of a fleet, as placement sees it: sizes, reads, copies that take time, and silence.
//!
//! Every topology that placement proposes is checked against its invariants.

use placement::{Config, Placement};
use protocol::message::admin::Admin;
use protocol::message::cut::ToSequencer;
use protocol::message::load::{KeptRange, Load, Partitioning, Tables};
use protocol::*;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

const COPY_BYTES_PER_SECOND: f64 = 64e6;
pub const HOT_BUCKET: u8 = 77;

/// Where a key lies among the data, from 0 to 1. The event on sale is too small to count.
fn position(key: &Key) -> f64 {
    key.iter().take(4).rev().fold(0.0, |fraction, byte| (fraction + f64::from(*byte)) / 256.0)
}

fn key_at(position: f64) -> Key {
    Key::from(&((position * 2f64.powi(32)) as u32).to_be_bytes()[..])
}

#[derive(Clone, Copy)]
pub struct Table {
    pub bytes: f64,
    /// Its share of the reads is in proportion to this.
    pub weight: f64,
}

fn row_at(bucket: u8, table: TableId, position: f64) -> Key {
    Key::new(bucket, table, &key_at(position))
}

/// How much of a bucket's part of `table` lies before `key`.
fn share_before(key: &Key, bucket: u8, table: TableId) -> f64 {
    match (key.bucket(), key.first_table()).cmp(&(bucket, table)) {
        std::cmp::Ordering::Equal => position(&key.columns().into()),
        order => f64::from(order.is_gt()),
    }
}

#[derive(Default)]
pub struct Fleet {
    pub topology: Option<Arc<Topology>>,
    /// For the next placement that takes over.
    pub config: Config,
    pub data_bytes: f64,
    /// More data, which is not spread: each lump has a bucket and a size.
    pub lumps: Vec<(u8, f64)>,
    /// More data, and in place of all other reads. It is spread evenly over the buckets.
    pub tables: BTreeMap<TableId, Table>,
    /// Of each machine.
    pub disk_bytes: Option<f64>,
    pub reads_per_second: f64,
    /// Of the reads. A tenth of it is of the event's inventory row, and the rest of 400 seat maps.
    pub hot_share: f64,
    pub silent: BTreeSet<String>,
    /// Whether all stores say that they are congested.
    pub is_congested: bool,
    pub copied_bytes: f64,
    /// Machines whose disks are down to their reserve.
    pub full: BTreeSet<String>,
    /// Whether a long reader has every storage node hold its snapshot.
    pub holds_history: bool,
    /// Nodes that have yet to fetch the row log of their ranges.
    pub unlogged: Vec<NodeId>,
    /// How far the row logs have been trimmed past a slot.
    pub row_log_overrun: Epoch,
    /// Nodes that answer, but not that they are ready.
    pub unready: Vec<NodeId>,
    /// Nodes that say that their disks hang, and storage nodes that restart every third second.
    pub ailing: Vec<NodeId>,
    /// Machines on which a sync takes a fifth of a second.
    pub slow_disks: BTreeSet<String>,
    /// The others all say that they lead.
    pub followers: Vec<NodeId>,
    /// How late each machine wakes, in microseconds. The others do not say.
    pub lateness: BTreeMap<String, u64>,
    /// To whom the sequencer's leader has been asked to hand over.
    pub heirs: Vec<NodeId>,
    /// The keys that checkers are asked about, and how often in a second each is.
    pub checked_keys: Vec<Key>,
    pub checks_per_key: u64,
    /// The processor time that a checker needs for each.
    pub micros_per_check: u64,
    /// What each has used, up to which tenth of a second.
    processor_micros: BTreeMap<NodeId, (u64, u64)>,
    /// In these tenths of each second, every machine says that it is not late at all.
    pub calm_tenths: std::ops::Range<u8>,
    /// A node that serves more reads than this answers only after the plan has been made.
    pub overload: Option<f64>,
    /// Machines whose storage is behind the stream, and so tells nothing of a range until two seconds after it was cut.
    pub lagging: BTreeSet<String>,
    /// Machines whose storage answers, but has applied nothing for several seconds.
    pub stalled: BTreeSet<String>,
    /// Machines whose compaction is behind, and how many times their true size their ranges take.
    pub bloat: BTreeMap<String, f64>,
    /// What each storage node served in the last second.
    pub served: BTreeMap<NodeId, f64>,
    /// The bytes that each joiner has yet to copy, by the range's first key.
    pub copying: BTreeMap<(NodeId, Key), f64>,
    placement: Option<(Placement, Context)>,
    seconds: u64,
    tenth: u8,
}

impl Fleet {
    /// Each machine has a storage node. The first ones also have the other roles.
    pub fn new(machines: usize, journals: usize, zones: usize) -> Fleet {
        let mut topology = Topology::empty(1);
        let mut add = |role, machine: usize| topology.add_node(spec(role, machine % machines, zones));
        let mut trio =
            |role, first: usize| (first..first + 3).map(|machine| add(role, machine)).collect::<Vec<_>>();
        let range =
            |(id, replicas)| RangeSpec { id: RangeId(id), since: Epoch(0), replicas, joining: Vec::new() };
        let ranges: Vec<_> = (0..machines / 3).map(|group| trio(Role::Storage, 3 * group)).collect();
        let journals: Vec<_> = (0..journals).map(|group| trio(Role::Journal, 3 * group)).collect();
        let sequencer = trio(Role::Sequencer, 0);
        (machines / 3 * 3..machines).for_each(|machine| _ = add(Role::Storage, machine));
        let (routers, _) = (vec![add(Role::Router, 1), add(Role::Router, 2)], add(Role::Checker, 2));
        let journal = |(id, replicas)| (JournalId(id), JournalSpec { replicas, open: true, founding: false });
        topology.journals = (0..).zip(journals).map(journal).collect();
        topology.ranges = RangeMap::even((0..).zip(ranges).map(range).take(256).collect());
        (topology.sequencer, topology.shards) = (sequencer, RangeMap::even(vec![routers]));
        let mut fleet = Fleet { topology: Some(Arc::new(topology)), ..Fleet::default() };
        fleet.fail_over();
        fleet
    }

    /// Each machine has several storage nodes, laid out as a cluster file would have them.
    pub fn mirrored(machines: usize, nodes_each: usize, zones: usize) -> Fleet {
        let mut fleet = Fleet::new(machines, machines / 3, zones);
        let mut topology = Topology::clone(fleet.topology());
        topology.nodes.retain(|_, node| node.role != Role::Storage);
        let range = |id: usize| {
            let machines = (0..3).map(|member| id / nodes_each * 3 + member);
            let replicas = machines.map(|it| topology.add_node(spec(Role::Storage, it, zones))).collect();
            RangeSpec { id: RangeId(id as u64), since: Epoch(0), replicas, joining: Vec::new() }
        };
        topology.ranges = RangeMap::even((0..machines / 3 * nodes_each).map(range).collect());
        fleet.topology = Some(Arc::new(topology));
        fleet.fail_over();
        fleet
    }

    /// The first machines are hot and have several storage nodes each. The others are cold and have one.
    pub fn tiered(hot: usize, nodes_each: usize, cold: usize) -> Fleet {
        let mut fleet = Fleet::mirrored(hot, nodes_each, 3);
        let mut topology = Topology::clone(fleet.topology());
        let hot_trios = topology.ranges.values().map(|range| range.replicas.clone()).collect();
        let store = |machine| NodeSpec { tier: Tier::Cold, ..spec(Role::Storage, machine, 3) };
        let stores = Vec::from_iter((hot..hot + cold).map(|machine| topology.add_node(store(machine))));
        topology.found_ranges(
            [hot_trios, stores.chunks(3).map(<[_]>::to_vec).collect()],
            TableId::FIRST_FOR_USERS,
        );
        fleet.topology = Some(Arc::new(topology));
        fleet.fail_over();
        fleet
    }

    pub fn table_sizes(&self, keys: &KeyRange) -> Vec<(TableId, u64)> {
        let size = |(id, table): (&TableId, &Table)| {
            let share =
                |bucket| share_before(&keys.end, bucket, *id) - share_before(&keys.start, bucket, *id);
            let buckets: f64 = (keys.start.bucket()..=keys.end.bucket()).map(share).sum();
            (*id, (table.bytes * buckets / BUCKETS as f64) as u64)
        };
        self.tables.iter().map(size).filter(|(_, bytes)| *bytes > 0).collect()
    }

    fn table_bytes(&self, keys: &KeyRange) -> f64 {
        self.table_sizes(keys).iter().map(|(_, bytes)| *bytes as f64).sum()
    }

    /// The middle of the largest table's rows in the first bucket.
    fn middle_row(&self, keys: &KeyRange) -> Option<Key> {
        let (table, _) = self.table_sizes(keys).into_iter().max_by_key(|(_, bytes)| *bytes)?;
        let [start, end] = [&keys.start, &keys.end].map(|key| share_before(key, keys.start.bucket(), table));
        Some(row_at(keys.start.bucket(), table, start.midpoint(end)))
    }

    /// What the tables take on each machine.
    pub fn machine_bytes(&self) -> BTreeMap<String, f64> {
        let mut machines = BTreeMap::new();
        for (keys, range) in self.topology().ranges.pieces().iter().filter(|_| !self.tables.is_empty()) {
            for node in range.all_replicas().filter(|node| !self.is_copying(*node, keys)) {
                *machines.entry(self.topology().nodes[&node].machine.clone()).or_default() +=
                    self.table_bytes(keys);
            }
        }
        machines
    }

    pub fn topology(&self) -> &Arc<Topology> {
        self.topology.as_ref().unwrap()
    }

    /// A new placement takes over, and knows only the topology.
    pub fn fail_over(&mut self) {
        let placement =
            Placement::new(self.topology().sequencer[0], self.topology().clone(), self.config.clone());
        self.placement = Some((placement, Context::new(NodeId::visitor(1), 1, Waker::noop().clone())));
    }

    pub fn edit(&mut self, change: impl FnOnce(&mut Topology)) {
        let mut next = Topology::clone(self.topology());
        change(&mut next);
        next.version += 1;
        self.adopt(next);
    }

    pub fn run(&mut self, seconds: u64) {
        (0..seconds).for_each(|_| self.second());
    }

    /// Runs until the topology has stood for ten seconds. Returns when it last changed.
    pub fn settle(&mut self, most_seconds: u64) -> u64 {
        let (started, mut changed) = (self.seconds, (self.seconds, self.topology().version));
        while self.seconds < changed.0 + 10 || !self.copying.is_empty() {
            assert!(changed.0 <= started + most_seconds, "still changing: {:?}", self.steps());
            self.second();
            if self.topology().version != changed.1 {
                changed = (self.seconds, self.topology().version);
            }
        }
        changed.0 - started
    }

    pub fn steps(&self) -> Vec<(String, u64)> {
        self.placement.as_ref().unwrap().0.report().metrics
    }

    /// The least and the most data on a storage node that answers, against the mean.
    pub fn fullness(&self) -> (f64, f64) {
        let mut shares: BTreeMap<_, _> = self.served.keys().map(|node| (*node, 0.0)).collect();
        for (keys, range) in self.topology().ranges.pieces() {
            range.replicas.iter().for_each(|node| *shares.get_mut(node).unwrap() += width(keys));
        }
        spread(&shares)
    }

    pub fn busiest(&self) -> f64 {
        spread(&self.served).1
    }

    /// The most reads that one machine served in the last second.
    pub fn busiest_machine(&self) -> f64 {
        let mut machines = BTreeMap::new();
        for (node, reads) in &self.served {
            *machines.entry(&self.topology().nodes[node].machine).or_insert(0.0) += reads;
        }
        machines.into_values().fold(0.0, f64::max)
    }

    /// How many different sets of three machines keep a range between them.
    pub fn copysets(&self) -> usize {
        let machine = |node| &self.topology().nodes[node].machine;
        let ranges = self.topology().ranges.values().filter(|range| range.replicas.len() == 3);
        let sets = ranges.map(|range| range.replicas.iter().map(machine).collect::<BTreeSet<_>>());
        sets.collect::<BTreeSet<_>>().len()
    }

    fn answers(&self, node: NodeId) -> bool {
        self.topology().nodes.get(&node).is_some_and(|spec| !self.silent.contains(&spec.machine))
    }

    fn second(&mut self) {
        self.seconds += 1;
        self.copy();
        let mut loads = self.loads();
        let (mut placement, mut context) = self.placement.take().unwrap();
        let mut late = Vec::new();
        for tenth in 0..10 {
            (context.now, self.tenth) = (context.now + Duration::from_millis(100), tenth);
            placement.tick(&mut context).unwrap();
            for (to, message) in std::mem::take(&mut context.outbox) {
                if self.is_congested && matches!(message, Message::GetLoad(_)) {
                    placement.receive(to, message::read::Congested.into(), &mut context);
                }
                if let Some(reply) = self.answers(to).then(|| self.answer(to, message, &mut loads)).flatten()
                {
                    match self.overload.is_some_and(|limit| self.served.get(&to) > Some(&limit)) {
                        true => late.push((to, reply)),
                        false => placement.receive(to, reply, &mut context),
                    }
                }
            }
        }
        late.into_iter().for_each(|(from, reply)| placement.receive(from, reply, &mut context));
        self.placement = Some((placement, context));
    }

    fn answer(
        &mut self,
        node: NodeId,
        message: Message,
        loads: &mut BTreeMap<NodeId, Load>,
    ) -> Option<Message> {
        match message {
            Message::Tables(Tables::Measure(keys)) => {
                Some(Tables::Sizes { sizes: self.table_sizes(&keys), keys }.into())
            }
            Message::GetLoad(_) => loads.remove(&node).map(Message::Load),
            Message::Admin(Admin::GetUpdate { known }) => {
                Some(Admin::Update(self.topology().update_from(known)).into())
            }
            Message::Admin(Admin::Inspect) => {
                let lateness = self.lateness.get(&self.topology().nodes[&node].machine);
                let lateness = if self.calm_tenths.contains(&self.tenth) { Some(&0) } else { lateness };
                let is_slow = self.slow_disks.contains(&self.topology().nodes[&node].machine);
                let is_own =
                    |key: &&Key| self.topology().checkers.get(key).1.is_some_and(|it| it.node == node);
                let checks = self.checks_per_key * self.checked_keys.iter().filter(is_own).count() as u64;
                let now = self.seconds * 10 + u64::from(self.tenth);
                let (worked, since) = self.processor_micros.entry(node).or_insert((0, now));
                *worked +=
                    checks * self.micros_per_check * now.saturating_sub(std::mem::replace(since, now)) / 10;
                let worked = (Report::PROCESSOR_TIME.to_owned(), *worked);
                let report = Report {
                    ready: !self.unready.contains(&node),
                    leader: !self.followers.contains(&node),
                    epoch: Some(self.epoch()),
                    metrics: lateness
                        .map(|micros| (Report::LATENESS.to_owned(), *micros))
                        .into_iter()
                        .chain([worked])
                        .chain(self.ailing.contains(&node).then(|| match self.topology().nodes[&node].role {
                            Role::Journal | Role::Sequencer => (Report::DISK_HANGS.to_owned(), 1),
                            _ => (Report::CRASHES.to_owned(), self.seconds / 3),
                        }))
                        .chain([(Report::SYNC_TIME.to_owned(), if is_slow { 200_000 } else { 1_000 })])
                        .collect(),
                };
                Some(Admin::Report { report, pid: 0, topology_version: self.topology().version }.into())
            }
            Message::Partitioning(Partitioning::GetLoad) => {
                let is_own =
                    |key: &&Key| self.topology().checkers.get(key).1.is_some_and(|it| it.node == node);
                let keys: Vec<Key> = self.checked_keys.iter().filter(is_own).cloned().collect();
                Some(
                    Partitioning::Load { requests_per_second: self.checks_per_key * keys.len() as u64, keys }
                        .into(),
                )
            }
            Message::Partitioning(Partitioning::Prepare { ranges, .. }) if !self.unready.contains(&node) => {
                Some(Partitioning::Prepared { ranges }.into())
            }
            Message::Admin(Admin::HandOver(heir)) => {
                self.heirs.push(heir);
                None
            }
            Message::ToSequencer(ToSequencer::Propose(next))
                if next.version == self.topology().version + 1 =>
            {
                self.check(&next);
                self.adopt(Topology::clone(&next));
                None
            }
            _ => None,
        }
    }

    pub fn epoch(&self) -> Epoch {
        Epoch(self.seconds * 1000)
    }

    fn check(&self, next: &Topology) {
        let ranges = next.ranges.values().map(|range| &range.replicas);
        let raft = next.journals.values().map(|journal| &journal.replicas).chain([&next.sequencer]);
        assert!(ranges.clone().chain(raft.clone()).all(|replicas| replicas.len() >= 3));
        for group in ranges.chain(raft).chain(next.shards.values()) {
            let machines: BTreeSet<_> = group.iter().map(|node| &next.nodes[node].machine).collect();
            assert_eq!(machines.len(), group.len(), "two of {group:?} share a machine");
        }
        for (keys, range) in next.ranges.pieces() {
            for (old_keys, old) in self.topology().ranges.divide(keys) {
                let has_it = |node: &NodeId| {
                    old.all_replicas().any(|it| it == *node) && !self.is_copying(*node, &old_keys)
                };
                assert!(range.replicas.iter().all(has_it), "a replica of {keys:?} does not have it");
            }
        }
    }

    fn is_copying(&self, node: NodeId, keys: &KeyRange) -> bool {
        self.copying.contains_key(&(node, self.topology().ranges.get(&keys.start).0.start.clone()))
    }

    fn adopt(&mut self, mut next: Topology) {
        let (old, mut copying, mut pieces) =
            (self.topology().clone(), BTreeMap::new(), Vec::from(next.ranges));
        for (keys, range) in &mut pieces {
            let (old_keys, old_range) = old.ranges.get(&keys.start);
            range.since = if old_keys == keys { old_range.since } else { self.epoch() };
            for join in &range.joining {
                let left = match old_range.all_replicas().any(|node| node == join.node) {
                    true => self.copying.get(&(join.node, old_keys.start.clone())).copied(),
                    false => Some(f64::MAX),
                };
                copying.extend(left.map(|left| {
                    (
                        (join.node, keys.start.clone()),
                        left.min(self.data_bytes * width(keys) + self.table_bytes(keys)),
                    )
                }));
            }
        }
        next.generation = Generation(old.generation.0 + u64::from(next.checkers != old.checkers));
        (next.ranges, next.spent) = (pieces.try_into().unwrap(), old.highest_ids());
        (self.topology, self.copying) = (Some(Arc::new(next)), copying);
    }

    fn copy(&mut self) {
        let mut allowances = BTreeMap::new();
        for ((node, start), left) in std::mem::take(&mut self.copying) {
            let allowance = allowances.entry(node).or_insert(COPY_BYTES_PER_SECOND);
            let done = if self.answers(node) { left.min(*allowance) } else { 0.0 };
            (*allowance, self.copied_bytes) = (*allowance - done, self.copied_bytes + done);
            if done < left || !self.answers(node) {
                self.copying.insert((node, start), left - done);
            }
        }
    }

    fn loads(&mut self) -> BTreeMap<NodeId, Load> {
        let (topology, epoch) = (self.topology().clone(), self.epoch());
        let stored = self.machine_bytes();
        let idle = |node| {
            let machine = &topology.nodes[&node].machine;
            let room_bytes = self.disk_bytes.map(|disk| (disk - stored.get(machine).unwrap_or(&0.0)) as u64);
            let room_bytes = self.full.contains(machine).then_some(0).or(room_bytes);
            let Fleet { holds_history, row_log_overrun, .. } = *self;
            let is_stalled = self.stalled.contains(&topology.nodes[&node].machine);
            let epoch = if is_stalled { epoch.before(Duration::from_secs(5)) } else { epoch };
            (
                node,
                Load {
                    applied: epoch,
                    durable: epoch,
                    room_bytes,
                    holds_history,
                    row_log_overrun,
                    ..Load::default()
                },
            )
        };
        let mut loads: BTreeMap<_, _> =
            topology.nodes_in(Role::Storage).filter(|it| self.answers(*it)).map(idle).collect();
        for (keys, range) in topology.ranges.pieces() {
            let middle = self.middle_row(keys).or(Some(key_at(position(&keys.start) + width(keys) / 2.0)));
            let lumps =
                self.lumps.iter().filter(|(bucket, _)| keys.contains(&Key::new(*bucket, TableId(22), &[])));
            let lump_bytes: f64 = lumps.map(|(_, bytes)| bytes).sum();
            let size_bytes = (self.data_bytes * width(keys) + lump_bytes + self.table_bytes(keys)) as u64;
            let kept = KeptRange { keys: keys.clone(), size_bytes, middle };
            let is_new = epoch.since(range.since) <= Duration::from_secs(2);
            let knows = |node: &NodeId| !(is_new && self.lagging.contains(&topology.nodes[node].machine));
            for node in range.all_replicas().filter(knows).filter(|node| !self.is_copying(*node, keys)) {
                let bloat = self.bloat.get(&topology.nodes[&node].machine).unwrap_or(&1.0);
                let kept = KeptRange { size_bytes: (size_bytes as f64 * bloat) as u64, ..kept.clone() };
                loads.entry(node).and_modify(|load| load.ranges.push(kept));
                if self.unlogged.contains(&node) {
                    loads.entry(node).and_modify(|load| load.lacks_log = load.lacks_log.with(keys.clone()));
                }
            }
        }
        let random = &mut SmallRng::seed_from_u64(self.seconds);
        let samples = (200 * loads.len()).min(self.reads_per_second as usize);
        let tables = Vec::from_iter(&self.tables);
        for _ in 0..samples {
            let key = match random.random::<f64>() / self.hot_share {
                // A gateway's probe.
                _ if !tables.is_empty() && random.random_ratio(1, 50) => {
                    topology.ranges.pieces().choose(random).unwrap().0.start.clone()
                }
                _ if !tables.is_empty() => {
                    let (table, _) = tables.choose_weighted(random, |(_, table)| table.weight).unwrap();
                    row_at(random.random(), **table, random.random())
                }
                ..0.1 => Key::new(HOT_BUCKET, TableId(20), &[0]),
                ..1.0 => {
                    Key::new(HOT_BUCKET, TableId(21), &(10 * random.random_range(0..400u16)).to_be_bytes())
                }
                _ => key_at(random.random()),
            };
            let replicas: Vec<_> =
                topology.ranges.get(&key).1.replicas.iter().filter(|it| loads.contains_key(it)).collect();
            replicas
                .choose(random)
                .map(|node| loads.entry(**node).and_modify(|load| load.reads.push(KeyRange::only(key))));
        }
        for (node, load) in &mut loads {
            load.process_nonce = if self.ailing.contains(node) { self.seconds / 3 } else { 0 };
            load.reads_per_second =
                (load.reads.len() as f64 * self.reads_per_second / samples.max(1) as f64) as u64;
            load.reads.truncate(128);
        }
        self.served = loads.iter().map(|(node, load)| (*node, load.reads_per_second as f64)).collect();
        loads
    }
}

pub fn spec(role: Role, machine: usize, zones: usize) -> NodeSpec {
    let zone = (zones > 0).then(|| format!("z{}", machine % zones));
    NodeSpec { zone, ..NodeSpec::new(role, format!("m{machine}:9400"), format!("m{machine}")) }
}

fn width(keys: &KeyRange) -> f64 {
    position(&keys.end) - position(&keys.start)
}

fn spread(amounts: &BTreeMap<NodeId, f64>) -> (f64, f64) {
    let mean = amounts.values().sum::<f64>() / amounts.len() as f64;
    amounts.values().fold((f64::MAX, 0.0), |(least, most), it| (least.min(it / mean), most.max(it / mean)))
}
