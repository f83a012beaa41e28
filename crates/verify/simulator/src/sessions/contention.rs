//! The benchmark's peak in simulated time, to see what contested seats do to latency.
//!
//! How long a queue for seats grows depends on how often each pair is asked for, and not on how
//! many pairs there are. So a few pairs, each asked for as often as in the real thing, stand for all.
//! Processors are infinitely fast here, unless checkers are given a cost for each message.

mod checkers_hosts;
mod steps;
mod timeline;
mod wide;

use super::{Connection, engine};
use crate::Cluster;
use crate::clock::Clock;
use crate::dice::Dice;
use crate::plan::{Fleet, Plan};
use crate::weather::{BadDay, Weather};
use futures_util::FutureExt;
use protocol::message::check::{FromChecker, Question, Reply, ToChecker};
use protocol::message::stream::{FromRouter, ToRouter};
use protocol::{Message, NodeId, NodeSpec, Role, Time, Topology};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use types::Result;

const SCHEMA: &str = include_str!("../../../../../benchmarks/onsale/schema.sql");
const TARGET_RATE: u32 = 150_000;
const TARGET_LATENCY: Duration = Duration::from_millis(100);
const REAL_PAIRS: i64 = 2_000;
/// What one gateway's machine of eight cores is given, in commits a second, and the threads that it runs.
const RATE_PER_GATEWAY: u32 = 3_125;
const THREADS_PER_GATEWAY: usize = 4;
/// How long the rate takes to rise, and then to settle, at the end of the warm-up.
const RISE_TIME: Duration = Duration::from_millis(200);
/// How many rows one statement of the load inserts.
const LOAD_ROWS: usize = 50_000;

const TAKE: &str = "UPDATE seats SET order_id = $1
    WHERE event_id = $2 AND seat_no BETWEEN $3 AND $4 AND order_id IS NULL RETURNING price";
const RECORD: &str = "INSERT INTO orders VALUES ($1, $2, $3, 2, $4, 'paid')";
const FIND: &str = "SELECT coalesce(order_id, 0) FROM seats WHERE event_id = 0 AND seat_no = $1 FOR UPDATE";
const FREE: &str = "UPDATE seats SET order_id = NULL WHERE event_id = 0 AND seat_no BETWEEN $1 AND $2";
const CANCEL: &str = "UPDATE orders SET status = 'refunded' WHERE order_id = $1 RETURNING total, account_id";
/// Those that may begin a transaction. To prepare one there would take the snapshot at once.
const FIRST_STATEMENTS: [&str; 2] = [TAKE, FIND];

/// How much of the real sale is simulated.
struct Size {
    /// How many of the real cluster's requests, clients or messages each one here stands for.
    scale: f64,
    pairs: i64,
    accounts: i64,
    events: i64,
    /// The machine of each of the gateways' threads.
    threads: Vec<String>,
    /// So many of the last take all the reads, and nothing else. If there are none, all share them.
    reading_threads: usize,
    /// Long enough for the gateways to learn what to read ahead, and for placement to draw the seats.
    warm_up: Duration,
    /// The share of the rate with which the warm-up runs, until it rises to the whole near its end.
    warm_up_share: f64,
    /// How long the sale goes on after that.
    measured: Duration,
}

impl Size {
    /// The share of the whole rate that is offered so long after the start.
    fn share_at(&self, time: Duration) -> f64 {
        let risen = (time + 2 * RISE_TIME).saturating_sub(self.warm_up).div_duration_f64(RISE_TIME);
        risen.clamp(self.warm_up_share, 1.0)
    }
}

/// Runs the benchmark's peak on a simulated network, and reports its latencies.
#[derive(Clone, Debug, clap::Parser)]
pub struct Contention {
    /// The commits a second whose contention is to be felt
    #[arg(long, default_value_t = TARGET_RATE)]
    rate: u32,
    /// Reads of one row each second, beside the commits
    #[arg(long, default_value_t = 0)]
    reads: u32,
    #[arg(long, default_value_t = 16)]
    checkers: usize,
    /// The gateways' threads. With five for each checker, each asks each checker as seldom as in the real cluster
    #[arg(long, default_value_t = 4, conflicts_with = "gateways")]
    all_threads: usize,
    /// The mean between two nodes. Each is up to a third more or less
    #[arg(long, default_value_t = 3_000)]
    round_trip_micros: u64,
    #[arg(long, default_value_t = 300)]
    client_round_trip_micros: u64,
    /// What is frozen. With journals, each of the first is led from a gateway's machine
    #[arg(long, value_enum, default_value_t)]
    frozen: Frozen,
    /// The share of its time for which each of those is frozen
    #[arg(long, default_value_t = 0.0)]
    frozen_percent: f64,
    /// The mean length of a freeze. Each is up to a third more or less
    #[arg(long, default_value_t = 30)]
    freeze_millis: u64,
    /// How many of the eight routers are starved: what passes through them takes 3 to 8 ms longer
    #[arg(long, default_value_t = 0)]
    starved_routers: usize,
    /// The share of the other servers that is starved
    #[arg(long, default_value_t = 0)]
    starved_percent: u32,
    /// Be as unkind as real hosts: starvation wanders and stops processes, gateways too, the whole network has slow
    /// spells, and requests wait for their link's beat
    #[arg(long)]
    bad_weather: bool,
    /// Have the worst hosts on record: the median withholds 15% of its time and one in nine over 40%, in stalls of up to
    /// 40 ms that stop a whole machine
    #[arg(long, conflicts_with = "bad_weather")]
    bad_day: bool,
    /// On a bad day with --placement, a host that withholds this much counts as starved
    #[arg(long, default_value_t = 25, value_parser = clap::value_parser!(u32).range(1..))]
    starving_percent: u32,
    /// In bad weather, no gateway is starved, as if a balancer had emptied those that are. On a bad day, gateways have the
    /// calmer half of the hosts
    #[arg(long)]
    steered: bool,
    /// In bad weather or on a bad day, only these roles are starved, and there are no slow spells. That shows what each role costs
    #[arg(long, num_args = 0.., value_parser = ["checker", "journal", "sequencer", "router", "storage", "gateway"])]
    starved_roles: Option<Vec<String>>,
    /// In bad weather, the longest that a starved process is stopped
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..))]
    stall_millis: u64,
    /// In bad weather, the beat of the links to storage, and of those to checkers
    #[arg(long, num_args = 2, default_values_t = [4_000, 4_000])]
    beat_micros: Vec<u64>,
    #[command(flatten)]
    checkers_hosts: checkers_hosts::Options,
    /// Kill the sequencer's leader after a second
    #[arg(long)]
    kill_leader: bool,
    /// Stop all storage for so many milliseconds after a second, so that a crowd comes to the checkers at once
    #[arg(long, default_value_t = 0)]
    storage_stall_millis: u64,
    /// A checker's turn takes every request that has gathered
    #[arg(long)]
    unbounded_turns: bool,
    /// Changes of schema each second, to tables that the sale does not use
    #[arg(long, default_value_t = 0)]
    schema_changes: u32,
    /// What a checker of the real cluster spends on each message to or from a gateway
    #[arg(long, default_value_t = 0.0)]
    message_micros: f64,
    /// How many journals are led from each gateway's machine
    #[arg(long, default_value_t = 0)]
    local_journals: usize,
    /// Fans have an ordinary role, and prepare each statement only once, as the real benchmark does
    #[arg(long)]
    ordinary_role: bool,
    /// That role earns no pass, so each later statement asks about its rights
    #[arg(long, requires = "ordinary_role")]
    without_passes: bool,
    /// Lets placement draw the checkers' partitions by load
    #[arg(long)]
    placement: bool,
    /// The connections of the real cluster
    #[arg(long, default_value_t = 30_000)]
    clients: usize,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Also show when each step of a request ends
    #[arg(long)]
    steps: bool,
    #[command(flatten)]
    wide: wide::Wide,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum)]
enum Frozen {
    /// Every process, each by itself
    #[default]
    Processes,
    /// The leader of each journal
    Leaders,
    /// All three replicas of each journal at once
    Journals,
}

#[derive(Clone, Copy)]
enum Request {
    Checkout { order: i64, account: i64, event: i64, seat: i64 },
    Refund { seat: i64 },
    Read { account: i64 },
    List { account: i64 },
}

#[derive(Default)]
struct Tally {
    latencies: BTreeMap<&'static str, Vec<Duration>>,
    counts: BTreeMap<&'static str, u64>,
    errors: BTreeMap<String, u64>,
    /// When each request arrived that took longer than [`TARGET_LATENCY`].
    slow_arrivals: Vec<Duration>,
    steps: steps::Steps,
    timeline: timeline::Timeline,
    /// The messages that each checker received and sent, by kind.
    checkers: BTreeMap<NodeId, [BTreeMap<&'static str, u64>; 2]>,
}

impl Contention {
    /// Runs a part of the sale, by default a fiftieth, and returns its report.
    pub fn run(&self) -> String {
        if let Some((report, traffic)) = self.run_wide() {
            return format!("{report}\n{}", wide::describe(&traffic));
        }
        let (pairs, threads) = (40, (0..self.all_threads).map(|it| format!("machine{}", it % 4)).collect());
        let size = Size {
            scale: (REAL_PAIRS / pairs) as f64,
            pairs,
            accounts: 50_000,
            events: 100,
            threads,
            reading_threads: 0,
            // Until their bounds are drawn, checkers that have a cost would collapse before anything is measured.
            warm_up: Duration::from_secs(if self.message_micros > 0.0 { 6 } else { 8 }),
            warm_up_share: if self.message_micros > 0.0 { 0.4 } else { 1.0 },
            measured: Duration::from_secs(self.seconds),
        };
        self.sell(self.plan(size.scale), &size, |_| {})
    }

    /// Runs the whole sale on the target's fleet, and calls `watch` when the time that is `measured` begins. Gateways, checkers and
    /// contested seats are in proportion to `rate`, so each pair is wanted as often as at the target.
    pub fn on_fleet(rate: u32, measured: Duration, watch: impl FnOnce(&mut Cluster)) -> String {
        let usual = <Contention as clap::Parser>::parse_from(["contention"]);
        let sale = Contention { rate, reads: 10 * rate, clients: rate as usize / 5, ..usual };
        let gateways = rate.div_ceil(RATE_PER_GATEWAY) as usize;
        let fleet = Fleet {
            gateways,
            partitions: gateways.div_ceil(3),
            shards: 8,
            journals: 48,
            storage: 300,
            is_packed: true,
        };
        let mut plan = Plan::fleet(fleet, sale.round_trip_micros / 3);
        // The warm-up has a tenth of the rate, so placement acts at a tenth of the load. Checkers forget
        // sooner, so that they forget as fast as they learn by the time that they are measured.
        let (shipped, checker) = (placement::Config::default(), &mut plan.settings.checker);
        (checker.history_time, checker.takeover_history) = (RISE_TIME, RISE_TIME / 2);
        let least_checker_requests = shipped.least_checker_requests / 10;
        plan.settings.placement = Some(placement::Config { least_checker_requests, ..shipped });
        let size = Size {
            scale: 1.0,
            pairs: REAL_PAIRS * i64::from(rate) / i64::from(TARGET_RATE),
            accounts: 500_000,
            events: 1_000,
            threads: plan.machines[..gateways]
                .iter()
                .cycle()
                .take(gateways * THREADS_PER_GATEWAY)
                .cloned()
                .collect(),
            reading_threads: 0,
            warm_up: Duration::from_secs(7),
            warm_up_share: 0.1,
            measured,
        };
        sale.sell(plan, &size, watch)
    }

    fn sell(&self, mut plan: Plan, size: &Size, watch: impl FnOnce(&mut Cluster)) -> String {
        if self.unbounded_turns {
            plan.settings.checker.longest_turn = Duration::MAX;
        }
        let &Size { scale, warm_up, measured, .. } = size;
        let mut dice = Dice::new(self.seed);
        let mut cluster = Cluster::start_with(plan);
        let tally = Rc::new(RefCell::new(Tally::default()));
        let (length, clock) = (warm_up + measured, cluster.clock());
        let (mut requests, unsold_pairs) = self.requests(size, length, &mut dice);
        cluster.world.wiretap = Box::new(|_, _, _| {});
        load(&mut cluster, size, unsold_pairs, self.ordinary_role, self.wide.cold_machines.is_some());

        let start = clock.now() + Duration::from_millis(100);
        cluster.world.checker_message_cost = Duration::from_secs_f64(self.message_micros * scale / 1e6);
        self.starve(&mut cluster, &mut dice);
        let arrivals = requests.iter().filter_map(|(arrival, _)| arrival.checked_sub(warm_up));
        arrivals.for_each(|arrival| tally.borrow_mut().timeline.expect(arrival));
        requests.reverse();
        let threads = size.threads.len();
        let is_apart = |(_, request): &_| {
            size.reading_threads > 0 && matches!(request, Request::Read { .. } | Request::List { .. })
        };
        let (reads, others): (Vec<_>, Vec<_>) = requests.into_iter().partition(is_apart);
        let buying_threads = threads - size.reading_threads;
        for (thread, machine) in size.threads.iter().enumerate() {
            let share: Vec<_> = match thread.checked_sub(buying_threads) {
                None => others.iter().skip(thread).step_by(buying_threads).copied().collect(),
                Some(thread) => reads.iter().skip(thread).step_by(size.reading_threads).copied().collect(),
            };
            let share = Rc::new(RefCell::new(share));
            let topology = cluster.topology();
            cluster.shared_by_threads.entry(machine.clone()).or_default();
            let (id, _) = cluster.start_gateway(Some(machine), |database| {
                let engine = engine(database, clock.clone(), dice.fork());
                let fan = |_| Fan {
                    connection: Connection::open(engine.clone()),
                    clock: clock.clone(),
                    warm_up,
                    is_ordinary: self.ordinary_role,
                    is_traced: self.steps && thread < buying_threads,
                    round_trip: Duration::from_micros(self.client_round_trip_micros),
                };
                let fans = (0..self.clients / scale as usize / threads).map(fan);
                let fans = fans.map(|fan| fan.serve(start, share.clone(), tally.clone()).boxed_local());
                let tended = (self.ordinary_role && !self.without_passes).then(|| engine.clone());
                fans.chain(tended.map(|it| async move { it.tend_passes().await }.boxed_local())).collect()
            });
            let beside = topology.nodes.iter().filter(|(_, spec)| spec.machine == *machine);
            cluster.world.network.neighbours.extend(beside.map(|(node, _)| [id, *node]));
        }
        cluster.block_on(clock.sleep(start + warm_up - clock.now()));
        if let Some(gap) = Duration::from_secs(1).checked_div(self.schema_changes) {
            cluster.start_gateway(None, |database| {
                let connection = Connection::open(engine(database, clock.clone(), dice.fork()));
                vec![change_schema(connection, clock.clone(), gap).boxed_local()]
            });
        }
        let listener = tally.clone();
        cluster.world.wiretap =
            Box::new(move |from, to, message| listener.borrow_mut().hear(from, to, message));
        watch(&mut cluster);
        let before = troubles(&cluster);
        self.freeze_until(start + length, &mut cluster, &mut dice, &tally);
        let after = troubles(&cluster);
        let [voids, generations] = [0, 1].map(|place| after[place].saturating_sub(before[place]));
        let rates = tally.borrow().rates(scale / measured.as_secs_f64());
        cluster.block_on(clock.sleep(Duration::from_secs(2)));
        let timeline = std::mem::take(&mut tally.borrow_mut().timeline).report(scale);
        let report = tally.take().report();
        format!("{report}\n{timeline}\n{voids} void attempts, {generations} generations\n{rates}")
    }

    fn plan(&self, scale: f64) -> Plan {
        let mut plan = Plan::wide_with_journals(
            self.checkers,
            6.max(4 * self.local_journals as u32 + 2),
            self.round_trip_micros / 3,
        );
        // However many they are, the threads let in as many together.
        let permits = &mut plan.settings.gateway.admission.permits;
        *permits = (*permits * 4).div_ceil(self.all_threads);
        if self.local_journals > 0 {
            let Topology { journals, nodes, .. } = Arc::make_mut(&mut plan.topology);
            for (place, journal) in journals.values().take(4 * self.local_journals).enumerate() {
                nodes
                    .entry(journal.replicas[0])
                    .and_modify(|it| it.machine = plan.machines[place % 4].clone());
            }
        } else if self.frozen != Frozen::Processes {
            let Topology { journals, nodes, .. } = Arc::make_mut(&mut plan.topology);
            for (journal, machine) in journals.values().zip(&plan.machines) {
                nodes.entry(journal.replicas[0]).and_modify(|leader| leader.machine = machine.clone());
            }
        }
        if self.placement {
            let (topology, shipped) = (Arc::make_mut(&mut plan.topology), placement::Config::default());
            for standby in self.checkers..placement::checkers_for(self.checkers) {
                topology.add_node(NodeSpec::new(
                    Role::Checker,
                    "",
                    &plan.machines[standby % plan.machines.len()],
                ));
            }
            let least_checker_requests = shipped.least_checker_requests / scale as u64;
            plan.settings.placement = Some(placement::Config {
                least_checker_requests,
                least_excess_reads: u64::MAX / 2,
                ..shipped
            });
        }
        plan
    }

    /// In order of arrival, with the number of uncontested pairs that they buy.
    fn requests(&self, size: &Size, length: Duration, dice: &mut Dice) -> (Vec<(Duration, Request)>, i64) {
        let &Size { scale, pairs, accounts, events, warm_up, .. } = size;
        // For each commit, 0.75 checkouts elsewhere, 0.25 contested ones and 0.25 refunds.
        let each_second = 1.25 * f64::from(self.rate) / scale;
        let (mut requests, mut sold) = (Vec::new(), 0);
        for _ in 0..(each_second * length.as_secs_f64()) as u64 {
            let arrival = dice.between(Duration::ZERO..=length);
            if dice.between(0.0..=1.0) > size.share_at(arrival) {
                continue;
            }
            let (order, account) = (dice.between(1..=i64::MAX), dice.between(0..=accounts - 1));
            let seat = 2 * dice.between(0..=pairs - 1);
            let request = match dice.between(1..=5) {
                1 => Request::Refund { seat },
                2 => Request::Checkout { order, account, event: 0, seat },
                _ => {
                    sold += 1;
                    Request::Checkout { order, account, event: 1 + sold % events, seat: 2 * (sold / events) }
                }
            };
            requests.push((arrival, request));
        }
        // Reads take most of the time to simulate, and need little warming up.
        let first_read = warm_up - RISE_TIME;
        for _ in 0..(f64::from(self.reads) / scale * (length - first_read).as_secs_f64()) as u64 {
            let account = dice.between(0..=accounts - 1);
            let is_list = self.wide.cold_machines.is_some() && dice.percent(10);
            let request = if is_list { Request::List { account } } else { Request::Read { account } };
            requests.push((dice.between(first_read..=length), request));
        }
        requests.sort_by_key(|(arrival, _)| *arrival);
        (requests, sold)
    }

    fn starve(&self, cluster: &mut Cluster, dice: &mut Dice) {
        let topology = cluster.topology();
        let (mut routers, mut others): (Vec<NodeId>, Vec<_>) =
            topology.nodes.keys().partition(|node| topology.nodes[node].role == Role::Router);
        dice.shuffle(&mut routers);
        routers.truncate(self.starved_routers);
        others.retain(|_| dice.percent(self.starved_percent));
        cluster.world.network.starved = [routers, others].concat();
        if self.bad_weather {
            for (role, &micros) in [Role::Storage, Role::Checker].into_iter().zip(&self.beat_micros) {
                let beats = topology.nodes_in(role).map(|node| (node, Duration::from_micros(micros)));
                cluster.world.network.beats.extend(beats);
            }
        }
    }

    fn freeze_until(&self, end: Time, cluster: &mut Cluster, dice: &mut Dice, tally: &RefCell<Tally>) {
        let mut thaws: BTreeMap<NodeId, Time> = BTreeMap::new();
        let chance_per_million = (self.frozen_percent / 100.0 / self.freeze_millis as f64 * 1e6) as u32;
        let lengths = self.freeze_millis * 2 / 3..=self.freeze_millis * 4 / 3;
        let groups: Vec<Vec<NodeId>> = match self.frozen {
            Frozen::Processes => cluster.world.running().into_iter().map(|id| vec![id]).collect(),
            _ => cluster.topology().journals.values().map(|journal| journal.replicas.clone()).collect(),
        };
        let topology = cluster.topology();
        let only = self.starved_roles.as_ref().map(|roles| {
            let nodes = topology.nodes.iter().filter(|(_, spec)| roles.contains(&spec.role.to_string()));
            nodes.map(|(id, _)| *id).collect()
        });
        let mut bad_day = self.bad_day.then(|| {
            let mut machines = BTreeMap::<_, Vec<_>>::new();
            let role = |id: &NodeId| topology.nodes.get(id).map_or(Role::Gateway, |spec| spec.role);
            let is_starved =
                |id: &NodeId| self.starved_roles.as_ref().is_none_or(|it| it.contains(&role(id).to_string()));
            for id in cluster.world.running().into_iter().filter(is_starved) {
                machines.entry(cluster.machine_of(id)).or_default().push(id);
            }
            let is_steered = |ids: &[NodeId]| self.steered && ids.iter().any(|id| role(id) == Role::Gateway);
            let host = |(name, ids): (Option<String>, Vec<_>)| {
                (
                    ids.clone(),
                    cluster.lateness.entry(name.unwrap_or_default()).or_default().clone(),
                    is_steered(&ids),
                )
            };
            let mut day = BadDay::new(dice.fork(), machines.into_iter().map(host));
            day.starving_percent = self.starving_percent;
            day
        });
        let mut weather =
            self.bad_weather.then(|| Weather::new(dice.fork(), self.steered, self.stall_millis, only));
        let mut hosts = checkers_hosts::Hosts::new(&self.checkers_hosts, cluster, dice);
        let busiest = || *tally.borrow().busiest_checker().expect("the sale has begun").0;
        let mut kill_at = self.kill_leader.then(|| cluster.world.now() + Duration::from_secs(1));
        let mut stall_at = Some(cluster.world.now() + Duration::from_secs(1));
        while cluster.world.now() < end || !thaws.is_empty() {
            if let Some(at) =
                stall_at.take_if(|at| self.storage_stall_millis > 0 && cluster.world.now() >= *at)
            {
                for store in topology.nodes_in(Role::Storage) {
                    thaws.insert(store, at + Duration::from_millis(self.storage_stall_millis));
                    cluster.world.pause(store, true);
                }
            }
            if kill_at.take_if(|at| cluster.world.now() >= *at).is_some() {
                let leads = |id: &NodeId| cluster.world.report(*id).is_some_and(|report| report.leader);
                let leader = topology.nodes_in(Role::Sequencer).find(leads);
                leader.into_iter().for_each(|leader| cluster.world.kill(leader, false));
            }
            hosts.iter_mut().for_each(|hosts| hosts.act(cluster, busiest));
            weather
                .iter_mut()
                .for_each(|weather| weather.act(&mut cluster.world, |id| thaws.contains_key(&id)));
            bad_day.iter_mut().for_each(|day| day.act(&mut cluster.world, |id| thaws.contains_key(&id)));
            let now = cluster.world.now();
            thaws.extract_if(.., |_, thaw| *thaw <= now).for_each(|(id, _)| cluster.world.pause(id, false));
            for group in &groups {
                if now < end && dice.between(1..=1_000_000) <= chance_per_million {
                    let thaw = now + Duration::from_millis(dice.between(lengths.clone()));
                    let leads = |id: &NodeId| cluster.world.report(*id).is_some_and(|report| report.leader);
                    let victims =
                        group.iter().copied().filter(|id| self.frozen != Frozen::Leaders || leads(id));
                    for id in Vec::from_iter(victims) {
                        thaws.insert(id, thaw);
                        cluster.world.pause(id, true);
                    }
                }
            }
            cluster.block_on(cluster.clock().sleep(Duration::from_millis(1)));
        }
        bad_day.into_iter().for_each(|day| day.clear(&mut cluster.world));
        weather.into_iter().for_each(|weather| weather.clear(&mut cluster.world));
        hosts.into_iter().for_each(|hosts| hosts.clear(cluster));
    }
}

/// How many attempts have gone void, and how many generations have begun.
fn troubles(cluster: &Cluster) -> [u64; 2] {
    let reports =
        Vec::from_iter(cluster.world.running().into_iter().filter_map(|it| cluster.world.report(it)));
    let each = |name| reports.iter().filter_map(move |report| report.metric(name));
    [each("gateway_attempts_void_total").sum(), each("sequencer_generations_total").max().unwrap_or(0)]
}

fn load(
    cluster: &mut Cluster,
    &Size { pairs, accounts, events, .. }: &Size,
    unsold_pairs: i64,
    has_shop: bool,
    has_covering_index: bool,
) {
    let mut connection = Connection::open(engine(&cluster.add_gateway(), cluster.clock(), Dice::new(0)));
    let mut run = |text: &str| cluster.block_on(connection.simple(text)).expect("nothing else is going on");
    run(&match has_covering_index {
        true => SCHEMA
            .replace("ON orders (account_id)", "ON orders (account_id) INCLUDE (event_id, total, status)"),
        false => SCHEMA.to_owned(),
    });
    if has_shop {
        run("CREATE ROLE shop; GRANT SELECT, INSERT, UPDATE ON wallets, inventory, seats, orders TO shop");
    }
    let seats = 2 * (unsold_pairs / events + 1);
    for (rows, count) in [
        ("wallets SELECT n, 1000000".to_owned(), accounts),
        ("inventory SELECT n, 50000, 50000".to_owned(), events + 1),
        ("seats SELECT 0, n, 50".to_owned(), 2 * pairs),
        (format!("seats SELECT 1 + n / {seats}, n % {seats}, 50"), events * seats),
    ] {
        for first in (0..count).step_by(LOAD_ROWS) {
            let last = count.min(first + LOAD_ROWS as i64) - 1;
            run(&format!("INSERT INTO {rows} FROM generate_series({first}, {last}) n"));
        }
    }
}

/// The id that `orders` gets in a new cluster. Its index comes after it, and the other tables before.
fn first_table_of_orders() -> protocol::TableId {
    let mut cluster = Cluster::start();
    let mut connection = Connection::open(engine(&cluster.add_gateway(), cluster.clock(), Dice::new(0)));
    let text = format!("{SCHEMA} SELECT 'orders'::regclass::oid");
    let rows = cluster.block_on(connection.simple(&text)).expect("nothing else is going on");
    protocol::TableId(rows[0].parse().expect("an oid is a number"))
}

/// Creates a table and drops it, in turns, for ever.
async fn change_schema(mut connection: Connection, clock: Clock, gap: Duration) {
    for text in
        ["CREATE TABLE IF NOT EXISTS notes (id int PRIMARY KEY)", "DROP TABLE IF EXISTS notes"].iter().cycle()
    {
        let next = clock.now() + gap;
        _ = connection.simple(text).await;
        clock.sleep(next - clock.now()).await;
    }
}

struct Fan {
    connection: Connection,
    clock: Clock,
    /// Requests that arrive before its end are not counted.
    warm_up: Duration,
    round_trip: Duration,
    is_ordinary: bool,
    is_traced: bool,
}

impl Fan {
    async fn serve(
        mut self,
        start: Time,
        requests: Rc<RefCell<Vec<(Duration, Request)>>>,
        tally: Rc<RefCell<Tally>>,
    ) {
        while self.is_traced && self.connection.simple("SET ledgerline.trace = on").await.is_err() {}
        self.connection.inbox.notices = self.is_traced.then(Vec::new);
        while self.is_ordinary && self.connection.simple("SET ROLE shop").await.is_err() {}
        for text in FIRST_STATEMENTS.into_iter().filter(|_| self.is_ordinary) {
            while self.connection.prepare(text).await.is_err() {}
        }
        while let Some((arrival, request)) = std::iter::from_fn(|| requests.borrow_mut().pop()).next() {
            self.clock.sleep(start + arrival - self.clock.now()).await;
            let committed = loop {
                let error = match self.send(request).await {
                    Ok(committed) => break committed,
                    Err(error) => error,
                };
                assert!(error.code.as_str().starts_with("40"), "{error:?}");
                *tally.borrow_mut().errors.entry(error.message.to_string()).or_default() += 1;
                self.ask("ROLLBACK", &[]).await.expect("a rollback cannot fail");
            };
            let kinds: &[_] = match (request, committed) {
                (Request::Checkout { event: 0, .. }, true) => &["commits", "commits: contested checkouts"],
                (Request::Checkout { .. }, true) => &["commits", "commits: other checkouts"],
                (Request::Refund { .. }, true) => &["commits", "commits: refunds"],
                (Request::Checkout { .. }, false) => &["refusals", "refusals: checkouts"],
                (Request::Refund { .. }, false) => &["refusals", "refusals: refunds"],
                (Request::Read { .. }, _) => &["reads"],
                (Request::List { .. }, _) => &["reads", "reads: lists of orders"],
            };
            let latency = self.clock.now() - (start + arrival);
            if arrival >= self.warm_up && latency > TARGET_LATENCY {
                tally.borrow_mut().slow_arrivals.push(arrival - self.warm_up);
            }
            let notices = self.connection.inbox.notices.as_mut().map(std::mem::take).unwrap_or_default();
            if arrival >= self.warm_up {
                let events = notices.iter().flat_map(|notice| steps::events_of(notice)).collect();
                tally.borrow_mut().steps.add(kinds[kinds.len() - 1], latency, events);
                tally.borrow_mut().timeline.note_answer(arrival - self.warm_up, latency, committed);
            }
            for &kind in kinds.iter().filter(|_| arrival >= self.warm_up) {
                tally.borrow_mut().latencies.entry(kind).or_default().push(latency);
            }
        }
    }

    /// Returns whether there was anything to commit.
    async fn send(&mut self, request: Request) -> Result<bool> {
        let commits = match request {
            Request::Checkout { order, account, event, seat } => {
                self.checkout(order, account, event, seat).await?
            }
            Request::Refund { seat } => self.refund(seat).await?,
            Request::Read { account } => {
                self.ask("SELECT balance FROM wallets WHERE account_id = $1", &[account]).await?;
                return Ok(false);
            }
            Request::List { account } => {
                self.ask("SELECT order_id, total FROM orders WHERE account_id = $1", &[account]).await?;
                return Ok(false);
            }
        };
        self.ask(if commits { "COMMIT" } else { "ROLLBACK" }, &[]).await?;
        Ok(commits)
    }

    async fn checkout(&mut self, order: i64, account: i64, event: i64, seat: i64) -> Result<bool> {
        self.ask("BEGIN", &[]).await?;
        let total = self.ask(TAKE, &[order, event, seat, seat + 1]).await?.iter().sum();
        if total > 0 {
            self.ask("UPDATE wallets SET balance = balance - $1 WHERE account_id = $2", &[total, account])
                .await?;
            self.ask(RECORD, &[order, account, event, total]).await?;
            self.ask("UPDATE inventory SET remaining = remaining - 2 WHERE event_id = $1", &[event]).await?;
        }
        Ok(total > 0)
    }

    async fn refund(&mut self, seat: i64) -> Result<bool> {
        self.ask("BEGIN", &[]).await?;
        let order = self.ask(FIND, &[seat]).await?[0];
        if order > 0 {
            self.ask(FREE, &[seat, seat + 1]).await?;
            let payment = self.ask(CANCEL, &[order]).await?;
            self.ask("UPDATE wallets SET balance = balance + $1 WHERE account_id = $2", &payment).await?;
            self.ask("UPDATE inventory SET remaining = remaining + 2 WHERE event_id = 0", &[]).await?;
        }
        Ok(order > 0)
    }

    /// Returns every value of every row.
    async fn ask(&mut self, text: &str, parameters: &[i64]) -> Result<Vec<i64>> {
        let rows = match self.is_ordinary {
            true => self.connection.execute_prepared(text, parameters).await?,
            false => self.connection.pipeline(&[(text, parameters)]).await?,
        };
        self.clock.sleep(self.round_trip).await;
        Ok(rows.iter().flat_map(|row| row.split('|')).map(|it| it.parse().expect("a number")).collect())
    }
}

impl Tally {
    fn hear(&mut self, from: NodeId, to: NodeId, message: &Message) {
        let kind = match message {
            Message::ToChecker(message) => {
                let kind = match message {
                    ToChecker::Check(_) => "checks",
                    ToChecker::Abandon(_) | ToChecker::AbandonVoid(..) => "abandons",
                    ToChecker::Ask { question: Question::Lock { .. }, .. } => "claims",
                    ToChecker::Ask { .. } => "other questions",
                    ToChecker::Release { .. } | ToChecker::Downgrade { .. } => "releases",
                    ToChecker::Sequence(_) | ToChecker::BasedSequence(..) => "requests about sequences",
                    ToChecker::Transfer(_)
                    | ToChecker::InheritedHistory(_)
                    | ToChecker::TransferReceived(_) => "transfers of locks",
                    ToChecker::Renew(_) => "renewals",
                    ToChecker::Preview { .. } => "previews",
                };
                *self.checkers.entry(to).or_default()[0].entry(kind).or_default() += 1;
                "messages to checkers"
            }
            Message::FromChecker(message) => {
                let kind = match message {
                    FromChecker::Checked { result: Ok(_), .. } | FromChecker::Granted { .. } => "grants",
                    FromChecker::Checked { .. } => "refusals",
                    FromChecker::Reply { reply: Reply::Granted(_), .. } => "turns",
                    FromChecker::Reply { reply: Reply::Changed(_), .. } => "news",
                    FromChecker::Reply { .. }
                    | FromChecker::Transferred { .. }
                    | FromChecker::Recall(_)
                    | FromChecker::Sequence(_)
                    | FromChecker::BasedSequence(..) => "other replies",
                    FromChecker::Wanted { .. } => "requests for previews",
                    FromChecker::Preview { .. } => "previews",
                    FromChecker::Awaited(_) => "awaited",
                    FromChecker::RecallLock(_) => "recall of a lock",
                };
                *self.checkers.entry(from).or_default()[1].entry(kind).or_default() += 1;
                "messages from checkers"
            }
            Message::Read(_) | Message::TimedRead(_) => "lookups",
            Message::Relayed(protocol::message::read::Relayed::Pass { .. }) => "relayed lookups",
            Message::ToRouter(ToRouter::GetSnapshot { .. }) => "requests to routers for snapshots",
            Message::FromRouter(FromRouter::Batch(_)) => "batches from routers",
            Message::Replication(_) => "messages between replicas",
            Message::FromJournal(_) => "messages from journals to routers",
            Message::ToSequencer(_) => "messages to the sequencer",
            Message::FromSequencer(_) => "messages from the sequencer",
            _ => return,
        };
        *self.counts.entry(kind).or_default() += 1;
    }

    fn busiest_checker(&self) -> Option<(&NodeId, &[BTreeMap<&'static str, u64>; 2])> {
        self.checkers.iter().max_by_key(|(_, both)| both.iter().flat_map(BTreeMap::values).sum::<u64>())
    }

    /// As the real cluster would have them, where each thing that was counted stands for `each` in a second.
    fn rates(&self, each: f64) -> String {
        let rate = |count: u64| (count as f64 * each).round();
        let count = |kind| rate(self.latencies.get(kind).map_or(0, Vec::len) as u64);
        let contested = count("commits: contested checkouts") + count("commits: refunds");
        let busiest = self.busiest_checker().map(|(_, messages)| messages);
        let [received, sent] = busiest.cloned().unwrap_or_default().map(|kinds| {
            let each: Vec<_> = kinds.iter().map(|(kind, count)| format!("{} {kind}", rate(*count))).collect();
            format!("{} ({})", rate(kinds.values().sum()), each.join(", "))
        });
        format!(
            "each second: {} commits, {contested} contested; the busiest checker gets {received} and sends {sent}",
            count("commits")
        )
    }

    fn report(mut self) -> String {
        let mut lines = vec![format!("{:30} {:>7} {:>7} {:>7} {:>7}", "ms", "count", "p50", "p99", "p99.9")];
        for (kind, latencies) in &mut self.latencies {
            latencies.sort_unstable();
            let [median, high, highest] =
                [500, 990, 999].map(|rank| latencies[latencies.len() * rank / 1000].as_secs_f64() * 1e3);
            lines.push(format!("{kind:30} {:7} {median:7.1} {high:7.1} {highest:7.1}", latencies.len()));
        }
        let commits = self.latencies.get("commits").map_or(0, Vec::len) as f64;
        lines.extend(
            self.counts
                .iter()
                .map(|(kind, count)| format!("{:.3} {kind} for each commit", *count as f64 / commits)),
        );
        lines.extend(self.errors.iter().map(|(message, count)| format!("{count} errors: {message}")));
        if let Some((first, last)) = self.slow_arrivals.iter().min().zip(self.slow_arrivals.iter().max()) {
            let count = self.slow_arrivals.len();
            lines.push(format!(
                "{count} took over {TARGET_LATENCY:?}, and came from {first:.2?} to {last:.2?}"
            ));
        }
        self.steps.report() + &lines.join("\n")
    }
}
