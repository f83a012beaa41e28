//! The shape and the settings of one seed's cluster.
//!
//! Rare paths are made common by shrinking things: a ring that holds three epochs overflows in
//! every run. Each setting shrinks on a throw of its own, so that no two always go together.

use crate::dice::Dice;
use crate::workload::awkward_boundaries;
use consensus::Timing;
use protocol::{
    Epoch, JournalId, JournalSpec, Key, KeyRange, NodeId, NodeSpec, RangeId, RangeMap, RangeSpec, Role,
    TableId, Tier, TierEdges, Topology,
};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Plan {
    pub topology: Arc<Topology>,
    pub machines: Vec<String>,
    pub latency_micros: u64,
    pub sync_micros: u64,
    pub settings: Settings,
}

#[derive(Clone, Debug, Default)]
pub struct Settings {
    pub sequencer: sequencer::Config,
    pub journal: journal::Config,
    pub router: router::Config,
    pub checker: checker::Config,
    pub storage: storage::Config,
    /// See [`storage::memory::Disk::slow_writers`].
    pub writer_polls: u32,
    pub gateway: transaction::Config,
    /// `None` for gateways that read everything from storage.
    pub cache: Option<cache::Config>,
    /// `None` for a cluster that keeps its shape.
    pub placement: Option<placement::Config>,
}

/// How many there are of each thing.
struct Shape {
    machines: usize,
    journals: u32,
    shards: usize,
    partitions: usize,
    checkers: usize,
    ranges: usize,
    storage: usize,
}

/// A large cluster in which each role has machines of its own. The gateways' come first.
pub struct Fleet {
    pub gateways: usize,
    pub partitions: usize,
    pub shards: usize,
    pub journals: usize,
    pub storage: usize,
    /// A machine runs three checkers, eight journals' followers or ten storage processes, and not just one.
    pub is_packed: bool,
}

impl Plan {
    /// Two of most things, as shipped, on a fast network.
    pub fn ordinary() -> Plan {
        let shape =
            Shape { machines: 3, journals: 2, shards: 2, partitions: 2, checkers: 3, ranges: 2, storage: 3 };
        let settings = Settings::default();
        Plan::new(&shape, &mut Dice::new(0), (50, 100), settings)
    }

    /// Enough of everything that one frozen process is met as often as in a large cluster.
    pub fn wide(checkers: usize, latency_micros: u64) -> Plan {
        Plan::wide_with_journals(checkers, 6, latency_micros)
    }

    pub fn wide_with_journals(checkers: usize, journals: u32, latency_micros: u64) -> Plan {
        let shape =
            Shape { machines: 32, journals, shards: 4, partitions: 1, checkers, ranges: 1, storage: 12 };
        let mut settings = Settings::default();
        // The waits of a cluster of five hundred nodes.
        let tick = Duration::from_micros(2_500);
        settings.sequencer.tick = Some(tick);
        (settings.journal.batch_spacing, settings.router.report_spacing) = (Some(tick / 2), Some(tick / 2));
        let mut plan = Plan::new(&shape, &mut Dice::new(0), (latency_micros, 400), settings);
        let topology = Arc::make_mut(&mut plan.topology);
        let storage: Vec<NodeId> = topology.nodes_in(Role::Storage).collect();
        let range = |(id, replicas): (u64, &[NodeId])| RangeSpec {
            id: RangeId(id),
            since: Epoch(0),
            replicas: replicas.to_vec(),
            joining: Vec::new(),
        };
        topology.ranges = RangeMap::even((0..).zip(storage.chunks(3)).map(range).collect());
        topology.shards = RangeMap::even(topology.shards.values().cloned().collect());
        topology.checkers = RangeMap::even(vec![None; checkers]);
        plan
    }

    /// About the target's proportions on so many hosts, nearly all with a single process.
    pub fn of_hosts(hosts: usize) -> Plan {
        let (partitions, shards, journals, storage) = (hosts / 64, hosts / 125, hosts / 21, 3 * (hosts / 5));
        let gateways =
            hosts - (3 + placement::checkers_for(partitions) + 2 * shards + 2 * journals + storage);
        Plan::fleet(Fleet { gateways, partitions, shards, journals, storage, is_packed: false }, 500)
    }

    /// The settings are as shipped. Each journal's leader is on a gateway's machine.
    pub fn fleet(fleet: Fleet, latency_micros: u64) -> Plan {
        let Fleet { gateways, partitions, shards, journals, storage, is_packed } = fleet;
        let mut topology =
            Topology { cluster_version: protocol::ClusterVersion::NEWEST, ..Topology::empty(1) };
        let mut add = |role, count: usize, host_role: Role, hosts: usize| -> Vec<NodeId> {
            let on_host = |host| NodeSpec::new(role, "", format!("{host_role}{}", host % hosts));
            (0..count).map(|host| topology.add_node(on_host(host))).collect()
        };
        add(Role::Gateway, gateways, Role::Gateway, gateways);
        let leaders = add(Role::Journal, journals, Role::Gateway, gateways);
        let mut pack =
            |role, count: usize, each| add(role, count, role, if is_packed { count / each } else { count });
        pack(Role::Checker, placement::checkers_for(partitions), 3);
        let (sequencer, routers) = (pack(Role::Sequencer, 3, 1), pack(Role::Router, 2 * shards, 1));
        let (followers, storage) = (pack(Role::Journal, 2 * journals, 8), pack(Role::Storage, storage, 10));
        let journal = |(id, (leader, followers)): (u32, (&NodeId, &[NodeId]))| {
            let replicas = [&[*leader], followers].concat();
            (JournalId(id), JournalSpec { replicas, open: true, founding: false })
        };
        let range = |(id, trio): (u64, &[NodeId])| RangeSpec {
            id: RangeId(id),
            since: Epoch(0),
            replicas: trio.to_vec(),
            joining: Vec::new(),
        };
        let topology = Topology {
            sequencer,
            journals: (0..).zip(leaders.iter().zip(followers.chunks(2))).map(journal).collect(),
            shards: RangeMap::even(routers.chunks(2).map(<[_]>::to_vec).collect()),
            checkers: RangeMap::even(vec![None; partitions]),
            ranges: RangeMap::even((0..).zip(storage.chunks(3)).map(range).collect()),
            ..topology
        };
        let mut machines: Vec<_> = topology.nodes.values().map(|spec| spec.machine.clone()).collect();
        let mut seen = protocol::HashSet::default();
        machines.retain(|machine| seen.insert(machine.clone()));
        let (topology, settings) = (Arc::new(topology), Settings::default());
        Plan { topology, machines, latency_micros, sync_micros: 400, settings }
    }

    pub fn draw(dice: &mut Dice) -> Plan {
        let machines = dice.pick(&[3, 3, 3, 4, 5]);
        let shape = Shape {
            machines,
            journals: dice.pick(&[1, 2, 2, 3]),
            shards: dice.pick(&[1, 1, 2, 2, 3]),
            partitions: dice.between(1..=3),
            checkers: dice.between(2..=3),
            ranges: dice.between(1..=4),
            storage: dice.between(3..=machines),
        };
        let pace = (dice.spread(100..=1_000), dice.spread(100..=2_000));
        let shrink_percent = dice.pick(&[0, 10, 30, 60]);
        let settings = Shrinker { dice: dice.fork(), percent: shrink_percent }.settings();
        Plan::new(&shape, dice, pace, settings)
    }

    /// Three more machines are cold, and get nearly all keys. It is left to placement to cut each bucket in two.
    pub fn add_cold_machines(&mut self) {
        let (topology, names) = (Arc::make_mut(&mut self.topology), ["cold0", "cold1", "cold2"]);
        let store = |name| NodeSpec {
            tier: Tier::Cold,
            ..NodeSpec::new(Role::Storage, format!("{name}:7000"), name)
        };
        let replicas = names.map(|name| topology.add_node(store(name))).to_vec();
        let cold = (
            Key::new(0, TableId::FIRST_FOR_USERS, &[]),
            RangeSpec { id: RangeId(1), replicas, ..RangeSpec::default() },
        );
        topology.ranges =
            RangeMap::from_starts(vec![(Key::start(), topology.ranges.pieces()[0].1.clone()), cold]);
        topology.tier_edges = TierEdges(vec![TableId::FIRST_FOR_USERS]);
        self.machines.extend(names.map(String::from));
    }

    fn new(
        shape: &Shape,
        dice: &mut Dice,
        (latency_micros, sync_micros): (u64, u64),
        settings: Settings,
    ) -> Plan {
        let machines: Vec<String> = (0..shape.machines).map(|number| format!("machine{number}")).collect();
        let (mut nodes, mut placing) = (BTreeMap::new(), dice.fork());
        let mut group = |role, count| {
            let mut machines = machines.clone();
            placing.shuffle(&mut machines);
            let add = |machine| {
                let id = NodeId(nodes.len() as u64 + 1);
                let address = format!("{machine}:{}", 7000 + id.0);
                nodes.insert(id, NodeSpec::new(role, address, machine));
                id
            };
            machines.into_iter().take(count).map(add).collect::<Vec<_>>()
        };
        let sequencer = group(Role::Sequencer, 3);
        let journal = |id| {
            (JournalId(id), JournalSpec { replicas: group(Role::Journal, 3), open: true, founding: false })
        };
        let journals = (0..shape.journals).map(journal).collect();
        let shards = (0..shape.shards).map(|_| group(Role::Router, 2)).collect();
        group(Role::Checker, shape.checkers);
        let mut storage = group(Role::Storage, shape.storage);
        // Only their proxies. The threads that run transactions are visitors.
        group(Role::Gateway, shape.machines);
        let range = |id| {
            dice.shuffle(&mut storage);
            RangeSpec {
                id: RangeId(id),
                since: Epoch(0),
                replicas: storage[..3].to_vec(),
                joining: Vec::new(),
            }
        };
        let ranges = (0..shape.ranges as u64).map(range).collect();
        let topology = Topology {
            nodes,
            sequencer,
            journals,
            shards: divide(shards, dice),
            checkers: divide(vec![None; shape.partitions], dice),
            ranges: divide(ranges, dice),
            cluster_version: protocol::ClusterVersion::NEWEST,
            ..Topology::empty(dice.number())
        };
        Plan { topology: Arc::new(topology), machines, latency_micros, sync_micros, settings }
    }
}

/// Shares the keys among `values`, at the edges of buckets or inside them.
fn divide<T>(values: Vec<T>, dice: &mut Dice) -> RangeMap<T> {
    let mut boundaries = vec![Key::start(), Key::end()];
    while boundaries.len() <= values.len() {
        let between_buckets = Key::from(&[dice.between(30..=230)][..]);
        boundaries.push(if dice.percent(25) { dice.pick(&awkward_boundaries()) } else { between_buckets });
        boundaries.sort();
        boundaries.dedup();
    }
    let ranges = boundaries.windows(2).map(|pair| KeyRange { start: pair[0].clone(), end: pair[1].clone() });
    RangeMap::try_from(ranges.zip(values).collect::<Vec<_>>()).expect("the ranges are adjacent")
}

struct Shrinker {
    dice: Dice,
    percent: u32,
}

/// Gives each of these settings a chance to take a value from its range.
macro_rules! shrink {
    ($shrinker:expr, $config:expr; $($($field:tt).+: $unit:ident $range:expr,)*) => {{
        let mut config = $config;
        $(if $shrinker.dice.percent($shrinker.percent) {
            config.$($field).+ = shrink!(@draw $shrinker.dice, $unit, $range);
        })*
        config
    }};
    (@draw $dice:expr, millis, $range:expr) => { $dice.millis($range) };
    (@draw $dice:expr, count, $range:expr) => { $dice.spread($range) as _ };
}

impl Shrinker {
    fn settings(&mut self) -> Settings {
        let mut settings = Settings {
            sequencer: self.sequencer(),
            journal: self.journal(),
            router: self.router(),
            checker: self.checker(),
            storage: self.storage(),
            writer_polls: 0,
            gateway: self.gateway(),
            cache: None,
            placement: self.dice.percent(35).then(|| self.placement()),
        };
        // Newer settings are drawn last, so that the seeds that once failed keep the older ones.
        settings.gateway = shrink! { self, settings.gateway.clone();
            row_piece_bytes: count 4..=64,
            most_exact_reads: count 1..=8,
        };
        settings.storage.row_log_trim_interval = self.dice.millis(20..=500);
        settings.storage = shrink! { self, settings.storage.clone();
            row_log_retention: millis 1_000..=8_000,
            row_log_bytes: count 4_096..=262_144,
        };
        settings.cache = self.dice.percent(50).then(|| self.cache());
        settings.gateway = shrink! { self, settings.gateway.clone(); least_patience: millis 1..=5, };
        if self.dice.percent(self.percent / 2) {
            // With none, routers relay everything.
            let few = usize::from(self.percent < 60);
            (settings.sequencer.few_gateways, settings.router.few_gateways) = (few, few);
            settings.gateway.few_gateways = few;
        }
        if self.dice.percent(self.percent) {
            settings.storage.subscriber.doze_after = self.dice.millis(10..=300);
            settings.journal.group.doze_after = Some(self.dice.millis(10..=300));
        }
        if self.dice.percent(25) {
            // The write buffer fills while a flush is running, and amid epochs that take several turns.
            settings.writer_polls = self.dice.spread(1..=30) as u32;
            settings.storage.large_epoch_bytes = self.dice.between(1_000..=4_000) as usize;
            settings.storage.write_buffer_bytes = self.dice.spread(1_000..=8_000) as usize;
        }
        settings
    }

    fn cache(&mut self) -> cache::Config {
        // As shipped, a run's few clients would never fill it.
        let brisk = cache::Config {
            subscriber: self.subscriber(),
            review_interval: self.dice.millis(10..=300),
            least_lookups: self.dice.between(1..=4),
            fill_rows: self.dice.spread(1..=64) as u32,
            ..Default::default()
        };
        // In half of the runs it follows only single parts.
        let most_tables = if brisk.fill_rows.is_multiple_of(2) { brisk.most_tables } else { 0 };
        let brisk = cache::Config { most_tables, hot_lookups: 0, ..brisk };
        shrink! { self, brisk;
            capacity_bytes: count 512..=16_384,
            retention: millis 1..=50,
        }
    }

    fn timing(&mut self, usual: Timing) -> Timing {
        let heartbeat = self.dice.millis(20..=60);
        let other = Timing { heartbeat, election: heartbeat * self.dice.between(4..=8) };
        if self.dice.percent(self.percent) { other } else { usual }
    }

    fn group(&mut self, mut group: consensus::Config) -> consensus::Config {
        group.timing = self.timing(group.timing);
        if self.dice.percent(self.percent) {
            group.return_leadership_after = Some(self.dice.millis(50..=1_000));
        }
        shrink! { self, group;
            segment_bytes: count 256..=16_384,
            cache_bytes: count 1..=2_048,
            message_bytes: count 64..=2_048,
            messages_in_flight: count 1..=4,
        }
    }

    fn subscriber(&mut self) -> subscriber::Config {
        shrink! { self, subscriber::Config::default();
            window_bytes: count 512..=8_192,
            renew_interval: millis 100..=500,
            min_timeout: millis 1..=10,
            storage_report_interval: millis 40..=200,
        }
    }

    fn sequencer(&mut self) -> sequencer::Config {
        // As shipped, nothing would be trimmed within a run.
        let least_retention = self.dice.millis(100..=4_000);
        let brisk = sequencer::Config {
            timing: self.timing(Timing::URGENT),
            tick: Some(self.dice.millis(1..=4)),
            least_retention,
            most_retention: least_retention * self.dice.between(1..=4),
            trim_interval: self.dice.millis(50..=500),
            ..Default::default()
        };
        shrink! { self, brisk;
            segment_bytes: count 512..=16_384,
            router_timeout: millis 70..=150,
            checker_timeout: millis 200..=400,
            checker_probation: millis 50..=500,
            most_storage_lag: millis 700..=1_000,
            cuts_bytes: count 64..=1_024,
        }
    }

    fn journal(&mut self) -> journal::Config {
        let batch_spacing = self.dice.percent(self.percent).then(|| self.dice.millis(1..=4));
        let usual = journal::Config { batch_spacing, ..Default::default() };
        shrink! { self, journal::Config { group: self.group(usual.group.clone()), ..usual };
            disk_budget_bytes: count 1_024..=32_768,
            backlog_bytes: count 256..=4_096,
            batches_in_flight: count 1..=8,
            batch_bytes: count 1..=1_024,
            piece_bytes: count 30..=300,
            replay_bytes_per_second: count 50_000..=500_000,
        }
    }

    fn router(&mut self) -> router::Config {
        shrink! { self, router::Config::default();
            memory_bytes: count 8_192..=262_144,
            ring_time: millis 5..=500,
            most_lag: millis 200..=1_000,
            replay_bytes_per_second: count 100_000..=1_000_000,
            chunk_entries: count 1..=16,
            renew_interval: millis 100..=500,
            repair_delay: millis 1..=3,
            retry_interval: millis 8..=25,
            session_lease: millis 1_100..=2_000,
        }
    }

    fn checker(&mut self) -> checker::Config {
        shrink! { self, checker::Config { subscriber: self.subscriber(), ..Default::default() };
            history_time: millis 10..=500,
            small_history: count 1..=32,
            huge_keys: count 1..=8,
            max_history: count 8..=256,
            traces: count 2..=256,
            takeover_history: millis 1..=200,
            max_pending: count 2..=8,
            lease: millis 20..=200,
        }
    }

    fn storage(&mut self) -> storage::Config {
        // Nothing is trimmed until storage flushes, which as shipped it would not do within a run.
        let flush_interval = self.dice.millis(20..=2_000);
        let (subscriber, idle_flush_interval) = (self.subscriber(), flush_interval * 2);
        let cache_block_bytes = self.dice.spread(16..=1_024) as usize;
        let brisk = storage::Config {
            subscriber,
            flush_interval,
            idle_flush_interval,
            cache_block_bytes,
            // So that a range that comes back meets what is left of its last stay.
            swept_blocks_per_turn: self.dice.between(1..=2) as usize,
            most_rows_deleted_singly: self.dice.between(0..=4) as usize,
            // A node is not removed while it holds a snapshot.
            hold_lease: self.dice.millis(500..=3_000),
            ..Default::default()
        };
        let shrunk = shrink! { self, brisk;
            retention: millis 300..=2_000,
            snapshot_lifetime: millis 1_000..=8_000,
            change_log_retention: millis 200..=5_000,
            change_log_bytes: count 256..=16_384,
            apply_bytes_per_turn: count 1..=256,
            cache_bytes: count 1..=8_192,
            most_lag: millis 20..=200,
            most_waiting_reads: count 1..=4,
            most_disk_reads: count 1..=4,
            short_scan_rows: count 1..=4,
            long_scan_rows_per_turn: count 1..=8,
            most_long_scans: count 1..=2,
            page_rows: count 4..=32,
            least_empty_range_rows: count 1..=2,
            page_bytes: count 256..=2_048,
            copy_bytes_per_second: count 50_000..=500_000,
            copy_timeout: millis 50..=300,
            copy_buffer_bytes: count 256..=4_096,
            copy_file_bytes: count 1..=1_024,
        };
        storage::Config {
            write_buffer_bytes: 4 * shrunk.copy_buffer_bytes,
            most_queued_disk_reads: shrunk.most_waiting_reads,
            large_epoch_bytes: shrunk.apply_bytes_per_turn,
            most_foreseen_keys: shrunk.short_scan_rows,
            most_foreseen_bytes: shrunk.copy_buffer_bytes,
            ..shrunk
        }
    }

    fn admission(&mut self) -> transaction::admission::Config {
        shrink! { self, transaction::admission::Config::default();
            permits: count 2..=4,
            statements_per_turn: count 1..=3,
            permit_lifetime: millis 50..=200,
            timeout: millis 50..=150,
        }
    }

    fn placement(&mut self) -> placement::Config {
        let dice = &mut self.dice;
        placement::Config {
            other_ports: Vec::new(),
            round: dice.millis(30..=200),
            rounds_until_dead: dice.spread(2..=30) as u32,
            rounds_until_hot: dice.between(1..=3),
            rounds_until_cool: dice.spread(2..=20) as u32,
            rounds_of_grace: 1,
            rounds_until_zone_is_lost: 40,
            most_lag: dice.millis(200..=2_000),
            most_range_bytes: dice.spread(500..=50_000),
            least_node_bytes: dice.spread(500..=50_000),
            least_excess_reads: dice.spread(2..=500),
            glances_until_move: dice.between(1..=3),
            between_moves: dice.millis(100..=1_000),
            glance: dice.millis(20..=100),
            least_checker_requests: dice.spread(2..=1_000),
        }
    }

    fn gateway(&mut self) -> transaction::Config {
        let usual = transaction::Config {
            subscriber: self.subscriber(),
            admission: self.admission(),
            ..Default::default()
        };
        shrink! { self, usual;
            read_timeout: millis 200..=1_000,
            hedge_after: millis 2..=10,
            ask_again_after: millis 20..=60,
            stream_stride.0: count 1..=64,
            least_deadline: millis 1..=16,
            commit_timeout: millis 200..=1_000,
            large_commit_bytes: count 40..=400,
            hold_after: millis 20..=500,
            renew_holds_every: millis 50..=300,
            confirm_statements_after: millis 20..=500,
        }
    }
}
