//! What the hot event's checker costs under the benchmark's peak: `load [RATE] [CHECKERS]`.
//!
//! Gateways and the stream are played by a script in simulated time. Only the checker's own turns
//! are timed, with the decoding and encoding of their messages.

use checker::{Checker, Config};
use protocol::message::check::*;
use protocol::message::stream::{Batch, FromRouter, ToRouter};
use protocol::row::{Columns, Delta};
use protocol::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CHECKER: NodeId = NodeId(1);
const ROUTER: NodeId = NodeId(2);
const GENERATION: Generation = Generation(1);
const TURN_MICROS: u64 = 500;
const CUT_MICROS: u64 = 4_000;
/// The history is full after five seconds.
const WARM_UP_MICROS: u64 = 6_000_000;
const TIMED_MICROS: u64 = 10_000_000;
const PAIRS: u64 = 2_000;
const TABLES: [TableId; 5] = [TableId(20), TableId(21), TableId(22), TableId(23), TableId(24)];

/// One transaction's dealings with this checker.
struct Script {
    id: TransactionId,
    snapshot: Epoch,
    lock_requests: Vec<Key>,
    writes: Vec<Key>,
    counters: Vec<Key>,
    /// A contested pair, and whether the transaction wants to find it sold.
    needs: Option<(usize, bool)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    LockRequest,
    Check,
    Commit,
    Release,
}

struct World {
    checker: Checker,
    context: Context,
    random: SmallRng,
    buckets: u8,
    scripts: HashMap<u64, Script>,
    agenda: BTreeMap<(u64, u64), Step>,
    sold: Vec<bool>,
    inbox: Vec<(NodeId, Vec<u8>)>,
    committed: Vec<Script>,
    session: u64,
    position: Epoch,
    last_number: u64,
}

fn main() {
    let argument =
        |place, usual| std::env::args().nth(place).map_or(usual, |it| it.parse().expect("a number"));
    let (rate, checkers): (u64, u64) = (argument(1, 150_000), argument(2, 16));
    let mut world = World::new((256 / checkers).min(255) as u8);
    let (mut turns, mut messages) = (Vec::new(), 0);
    for now in (20_000..WARM_UP_MICROS + TIMED_MICROS).step_by(TURN_MICROS as usize) {
        world.context.now = Time { micros: now };
        world.arrive(rate * TURN_MICROS, checkers);
        world.follow_scripts();
        if now.is_multiple_of(CUT_MICROS) {
            world.cut();
        }
        let (received, took) = (world.inbox.len(), world.turn());
        if now >= WARM_UP_MICROS {
            messages += received;
            turns.push(took);
        }
    }
    turns.sort_unstable();
    let (busy, seconds) = (turns.iter().sum::<Duration>().as_secs_f64(), TIMED_MICROS as f64 / 1e6);
    println!(
        "{:.1}% of a core, {:.2} µs for each commit of the cluster, {:.0} messages/s in; turns: p99.9 {:.1?}, worst {:.1?}",
        100.0 * busy / seconds,
        1e6 * busy / seconds / rate as f64,
        messages as f64 / seconds,
        turns[turns.len() * 999 / 1000],
        turns[turns.len() - 1],
    );
}

fn processor_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().expect("it is positive")
}

fn key(bucket: u8, table: TableId, columns: &[u64]) -> Key {
    Key::new(bucket, table, &columns.iter().flat_map(|column| column.to_be_bytes()).collect::<Vec<_>>())
}

impl World {
    fn new(buckets: u8) -> World {
        let seed = Topology {
            nodes: BTreeMap::from([(ROUTER, NodeSpec::new(Role::Router, "", ""))]),
            shards: RangeMap::even(vec![vec![ROUTER]]),
            ..Topology::empty(0)
        };
        let checkers = RangeMap::even(vec![Some(PartitionOwner { node: CHECKER, incarnation: 7 })]);
        let assigned = Topology { version: 1, generation: GENERATION, checkers, ..seed.clone() };
        let mut world = World {
            checker: Checker::new(Arc::new(seed), 7, Config::default()),
            context: Context::new(CHECKER, 0, Waker::noop().clone()),
            random: SmallRng::seed_from_u64(0),
            buckets,
            scripts: HashMap::default(),
            agenda: BTreeMap::new(),
            sold: vec![false; PAIRS as usize],
            inbox: Vec::new(),
            committed: Vec::new(),
            session: 0,
            position: Epoch(0),
            last_number: 0,
        };
        world.send(ROUTER, FromRouter::Topology(TopologyUpdate::Whole(Arc::new(assigned))));
        world.turn();
        world
    }

    /// Starts this checker's part of so many millionths of a commit.
    fn arrive(&mut self, millionths: u64, checkers: u64) {
        let [wallets, inventory, seats, orders, by_account] = TABLES;
        // In thousandths: checkouts and refunds of contested pairs, and then what all checkers share:
        // other events, wallets with new orders, wallets of refunds, new orders, and refunded orders.
        let shares = [250, 250, 750, 875, 125, 875, 125];
        for (kind, share) in shares.into_iter().enumerate() {
            let expected = millionths * share / 1000 / if kind < 2 { 1 } else { checkers };
            for _ in 0..(expected + self.random.random_range(0..1_000_000)) / 1_000_000 {
                let (bucket, id) = (self.random.random_range(0..self.buckets), self.random.random::<u64>());
                let (bucket, event, pair) =
                    if kind < 2 { (0, 0, id % PAIRS) } else { (bucket, 1 + id % 8, id >> 8) };
                let pair_keys = || [0, 1].map(|seat| key(bucket, seats, &[event, 2 * pair + seat])).to_vec();
                let (writes, counters) = match kind {
                    0..=2 => (pair_keys(), vec![key(bucket, inventory, &[event])]),
                    3 => (vec![key(bucket, by_account, &[id, id])], vec![key(bucket, wallets, &[id])]),
                    4 => (Vec::new(), vec![key(bucket, wallets, &[id])]),
                    _ => (vec![key(bucket, orders, &[id])], Vec::new()),
                };
                let lock_requests = if matches!(kind, 0..=2 | 6) { writes.clone() } else { Vec::new() };
                self.last_number += 1;
                let (number, snapshot) = (self.last_number, self.position);
                let id = TransactionId { began: snapshot, number, gateway: NodeId::visitor(id % 200) };
                let needs = (kind < 2).then_some((pair as usize, kind == 1));
                self.plan(number, 3, if lock_requests.is_empty() { Step::Check } else { Step::LockRequest });
                self.scripts.insert(number, Script { id, snapshot, lock_requests, writes, counters, needs });
            }
        }
    }

    fn plan(&mut self, number: u64, millis: u64, step: Step) {
        self.agenda.insert((self.context.now.micros + 1000 * millis, number), step);
    }

    fn follow_scripts(&mut self) {
        while let Some(due) = self.agenda.first_entry().filter(|it| it.key().0 <= self.context.now.micros) {
            let ((_, number), step) = due.remove_entry();
            let script = &self.scripts[&number];
            let (transaction, snapshot) = (script.id, script.snapshot);
            let deadline = self.position.after(Duration::from_millis(80));
            let message = match step {
                Step::LockRequest => {
                    let (mode, keys) = (QueueMode::Exclusive, script.lock_requests.clone());
                    let (request, wait) = (
                        LockRequest {
                            transaction,
                            snapshot,
                            mode,
                            keys,
                            holds_contested_row: false,
                            passes_hints: false,
                            is_internal: false,
                            precedence: protocol::message::check::Precedence::None,
                        },
                        WaitLimit::UntilChanged,
                    );
                    let check = Some(Box::new(script.check(0, deadline)));
                    ToChecker::Ask { id: number, question: Question::Lock { request, wait, check } }
                }
                Step::Check => ToChecker::Check(script.check(1, deadline)),
                Step::Release => {
                    self.send(transaction.gateway, ToChecker::Abandon(script.attempt()));
                    self.scripts.remove(&number);
                    ToChecker::Release { transaction, keys: None, after: u64::MAX }
                }
                Step::Commit => {
                    self.committed.extend(self.scripts.remove(&number));
                    continue;
                }
            };
            self.send(transaction.gateway, message);
        }
    }

    fn cut(&mut self) {
        let (committed, mut buffer) = (std::mem::take(&mut self.committed), Vec::new());
        let (put, add) = (Operation::Put(&[0; 40]), Operation::Add(Delta::encode([(1, -2)], &mut buffer)));
        let mut changes = Vec::new();
        for script in &committed {
            let attempt = script.attempt();
            changes.extend(script.writes.iter().map(|key| Change { key, attempt, operation: put }));
            changes.extend(script.counters.iter().map(|key| Change { key, attempt, operation: add }));
            script.needs.into_iter().for_each(|(pair, was_sold)| self.sold[pair] = !was_sold);
        }
        let through = Epoch(self.context.now.micros / 1000);
        let batch = Batch {
            session: self.session,
            after: std::mem::replace(&mut self.position, through),
            through,
            epochs: vec![(through, changes.into_iter().collect())],
            topology_version: 1,
            ..Batch::default()
        };
        self.send(ROUTER, FromRouter::Batch(batch));
    }

    fn send(&mut self, from: NodeId, message: impl Into<Message>) {
        self.inbox.push((from, codec::encode(&message.into())));
    }

    fn turn(&mut self) -> Duration {
        let (began, mut bytes) = (processor_time(), Vec::with_capacity(4096));
        for (from, message) in &self.inbox {
            self.checker.receive(*from, codec::decode(message).expect("it is whole"), &mut self.context);
        }
        self.checker.tick(&mut self.context).expect("a checker never stops");
        self.context.outbox.iter().for_each(|(_, message)| codec::encode_into(message, &mut bytes));
        let took = processor_time() - began;
        self.inbox.clear();
        for (_, message) in self.context.outbox.drain(..).collect::<Vec<_>>() {
            match message {
                Message::ToRouter(ToRouter::Subscribe(subscribe)) => self.session = subscribe.session,
                Message::FromChecker(message) => self.hear(message),
                _ => {}
            }
        }
        took
    }

    fn hear(&mut self, message: FromChecker) {
        let (number, reply) = match message {
            FromChecker::Checked { revision: 0, .. } | FromChecker::Granted { revision: 0, .. } => return,
            FromChecker::Checked { attempt, result: Ok(_), .. } | FromChecker::Granted { attempt, .. } => {
                return self.plan(attempt.number, 15, Step::Commit);
            }
            FromChecker::Checked { result, .. } => panic!("{result:?}"),
            FromChecker::Reply { id, reply } => (id, reply),
            FromChecker::Wanted { .. }
            | FromChecker::Preview { .. }
            | FromChecker::Transferred { .. }
            | FromChecker::Sequence(_)
            | FromChecker::BasedSequence(..)
            | FromChecker::Awaited(_)
            | FromChecker::RecallLock(_)
            | FromChecker::Recall(_) => {
                return;
            }
        };
        let script = self.scripts.get_mut(&number).expect("it has asked");
        let wanted = script.needs.is_none_or(|(pair, sold)| self.sold[pair] == sold);
        let is_granted = match reply {
            Reply::Changed(news) => {
                script.snapshot = news.epoch;
                news.lock_grant.is_some()
            }
            _ => true,
        };
        match (wanted, is_granted) {
            (true, true) => self.plan(number, 8, Step::Check),
            (true, false) => self.plan(number, 3, Step::LockRequest),
            (false, _) => self.plan(number, 3, Step::Release),
        }
    }
}

impl Script {
    fn attempt(&self) -> AttemptId {
        AttemptId { gateway: self.id.gateway, number: self.id.number }
    }

    /// Revision 0 goes with the lock request, and has only its rows.
    fn check(&self, revision: u32, deadline: Epoch) -> Check {
        let counters = if revision == 0 { &[] } else { &self.counters[..] };
        let (snapshot, adds) = (self.snapshot, Access { adds: Columns::only(1), ..Access::default() });
        let writes = self.writes.iter().map(|key| (key.clone(), Access::EXCLUSIVE));
        let mut keys: Vec<_> = writes.chain(counters.iter().map(|key| (key.clone(), adds))).collect();
        let guard =
            |(key, _): &(Key, _)| Key::new(key.bucket(), TableId::SCHEMA, &key[1..Key::PREFIX_LENGTH]);
        keys.extend(keys.iter().map(|it| (guard(it), Access::default())).collect::<Vec<_>>());
        keys.sort_by(|a, b| a.0.cmp(&b.0));
        keys.dedup();
        let counter =
            Counter { column: 1, amount: -2, low: 2, high: 1 << 31, base: 1 << 30, as_of: snapshot };
        let counters = counters.iter().map(|key| (key.clone(), counter)).collect();
        let read_write_set = ReadWriteSet {
            generation: GENERATION,
            snapshot,
            keys,
            ranges: Vec::new(),
            images: Vec::new(),
            allowances: Vec::new(),
            counters,
        };
        Check {
            attempt: self.attempt(),
            revision,
            transaction: self.id,
            deadline,
            read_write_set,
            is_early: false,
        }
    }
}
