//! Storage nodes around a scripted router, with a model of what they should hold.

use bytes::Bytes;
use protocol::message::cut::Snapshot;
use protocol::message::load::{GetLoad, Load};
use protocol::message::probe::{Finding, Probe, Question};
use protocol::message::read::{Answer, Lookup, Read, Scan};
use protocol::message::stream::{Batch, FromRouter, Subscribe, ToRouter};
use protocol::row::{Cell, Delta, from_cells};
use protocol::*;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;
use storage::engine::Engine;
use storage::{Config, Storage, Verdict, Verifier};

const ROUTER: NodeId = NodeId(100);
const CLIENT: NodeId = NodeId(1 << 63);
/// Its keys lie between the first two of those that are only numbers.
pub const TABLE: TableId = TableId::FIRST_FOR_SQL;
const TURN: Duration = Duration::from_millis(5);

#[derive(Clone, Copy)]
pub enum Write {
    Put(i64),
    /// Puts a row of so many bytes.
    Long(usize),
    Add(i64),
    Delete,
    Touch,
    /// Deletes all of [`TABLE`], whatever key is named.
    Empty,
}

pub fn key(number: u16) -> Key {
    Key::from(&number.to_be_bytes()[..])
}

pub fn table_key(number: u16) -> Key {
    Key::new(0, TABLE, &number.to_be_bytes())
}

pub fn row(value: i64) -> Bytes {
    from_cells([Cell::integer(value)])
}

/// Small enough that a few dozen rows take every path.
pub fn tiny() -> Config {
    Config {
        retention: Duration::from_secs(10),
        apply_bytes_per_turn: 2000,
        flush_interval: Duration::from_secs(1),
        short_scan_rows: 2,
        long_scan_rows_per_turn: 3,
        page_rows: 8,
        sweep_pages: 1,
        cache_bytes: 3000,
        cache_block_bytes: 64,
        write_buffer_bytes: 128 << 10,
        ..Config::default()
    }
}

pub struct World {
    pub config: Config,
    pub epoch: Epoch,
    pub rows: BTreeMap<Key, Bytes>,
    /// The router says that what follows any earlier epoch is gone.
    pub trimmed: Epoch,
    /// Nodes that get no stream.
    pub starved: Vec<u64>,
    /// How far the stream is behind the newest cut.
    pub lag: Duration,
    pub failures: Vec<String>,
    /// How far the last node that reported has told the sequencer that it is.
    pub reported: Epoch,
    seed: Arc<Topology>,
    topology: Arc<Topology>,
    history: Vec<(Epoch, Changes)>,
    sessions: BTreeMap<(NodeId, u64), Subscribe>,
    nodes: BTreeMap<NodeId, (Box<dyn Node>, Context)>,
    in_flight: Vec<(NodeId, NodeId, Message)>,
    replies: Vec<Message>,
    now: Time,
}

/// Each range by its first key, with its replicas and those that are joining.
pub type Layout<'a> = &'a [(u16, &'a [u64], &'a [u64])];

fn ranges(layout: Layout, since: impl Fn(&KeyRange) -> Epoch) -> RangeMap<RangeSpec> {
    let ids = |numbers: &[u64]| numbers.iter().copied().map(NodeId).collect();
    let piece = |(index, (start, replicas, joining)): (usize, &(u16, &[u64], &[u64]))| {
        let start = if index == 0 { Key::start() } else { key(*start) };
        let keys = KeyRange { start, end: layout.get(index + 1).map_or(Key::end(), |next| key(next.0)) };
        let (id, since) = (RangeId(index as u64), since(&keys));
        (
            keys,
            RangeSpec {
                id,
                since,
                replicas: ids(replicas),
                joining: joining.iter().map(|node| Join { node: NodeId(*node), replaces: None }).collect(),
            },
        )
    };
    layout.iter().enumerate().map(piece).collect::<Vec<_>>().try_into().unwrap()
}

impl World {
    pub fn new(layout: Layout) -> World {
        let router = NodeSpec {
            role: Role::Router,
            address: "".into(),
            machine: "".into(),
            zone: None,
            draining: false,
            tier: Default::default(),
        };
        let seed = Arc::new(Topology {
            awaited: Default::default(),
            cluster_version: protocol::ClusterVersion::NEWEST,
            succession: Default::default(),
            lineage: Default::default(),
            cluster: 1,
            version: 0,
            past_eras: BTreeMap::new(),
            since: Epoch(0),
            generation: Generation(0),
            timeline: Default::default(),
            ranges_since: Epoch(0),
            maintenance: BTreeMap::new(),
            slots: BTreeMap::new(),
            spent: Default::default(),
            stand_ins: BTreeMap::new(),
            standing: Default::default(),
            sealed_for: Default::default(),
            is_handed_over: false,
            has_just_recovered: false,
            removals: Default::default(),
            tier_edges: Default::default(),
            starved_stores: Default::default(),
            absent_gateways: Default::default(),
            returns: Default::default(),
            unsealed: Default::default(),
            cold_starts: Default::default(),
            distance: Default::default(),
            full_disks: Vec::new(),
            nodes: [(ROUTER, router)].into(),
            sequencer: Vec::new(),
            journals: BTreeMap::new(),
            shards: RangeMap::even(vec![vec![ROUTER]]),
            checkers: RangeMap::even(vec![None]),
            ranges: ranges(layout, |_| Epoch(0)),
        });
        let (epoch, rows, trimmed, starved, failures, history, sessions, nodes, in_flight, replies, now) =
            Default::default();
        let (config, topology) = (tiny(), seed.clone());
        World {
            config,
            epoch,
            rows,
            trimmed,
            starved,
            lag: Duration::ZERO,
            reported: Epoch(0),
            failures,
            seed,
            topology,
            history,
            sessions,
            nodes,
            in_flight,
            replies,
            now,
        }
    }

    pub fn start(&mut self, number: u64, engine: impl Engine + 'static) {
        self.host(
            NodeId(number),
            Storage::new(NodeId(number), self.seed.clone(), engine, self.config.clone()),
        );
    }

    fn host(&mut self, id: NodeId, node: impl Node + 'static) {
        self.nodes.insert(
            id,
            (Box::new(node), Context::new(id, id.0 ^ self.now.micros << 8, Waker::noop().clone())),
        );
    }

    pub fn stop(&mut self, number: u64) {
        self.nodes.remove(&NodeId(number));
        self.sessions.retain(|(node, _), _| node.0 != number);
    }

    pub fn rearrange(&mut self, layout: Layout) {
        self.epoch.0 += 1;
        let old = &self.topology;
        let unchanged =
            |keys: &KeyRange| Some(old.ranges.get(&keys.start)).filter(|(known, _)| known == keys);
        let ranges = ranges(layout, |keys| unchanged(keys).map_or(self.epoch, |(_, spec)| spec.since));
        self.topology =
            Arc::new(Topology { version: old.version + 1, since: self.epoch, ranges, ..(**old).clone() });
    }

    /// Divides the only range in the middle of [`TABLE`], and has `node` join the upper part.
    pub fn share_table_with(&mut self, node: u64, from_row: u16) {
        self.epoch.0 += 1;
        let lower = RangeSpec { since: self.epoch, ..self.topology.ranges.pieces()[0].1.clone() };
        let joining = vec![Join { node: NodeId(node), replaces: None }];
        let upper = RangeSpec { id: RangeId(1), joining, ..lower.clone() };
        let pieces = vec![
            (KeyRange { start: Key::start(), end: table_key(from_row) }, lower),
            (KeyRange { start: table_key(from_row), end: Key::end() }, upper),
        ];
        let (old, ranges) = (&*self.topology, pieces.try_into().unwrap());
        self.topology =
            Arc::new(Topology { version: old.version + 1, since: self.epoch, ranges, ..old.clone() });
    }

    /// An override loses all that came after `last`.
    pub fn begin_era(&mut self, last: Epoch) {
        self.history.retain(|(epoch, _)| *epoch <= last);
        self.epoch = last.next();
        let (old, version) = (&*self.topology, protocol::Era(1).first_number());
        let past_eras = [(old.era(), last)].into();
        self.topology = Arc::new(Topology { version, since: self.epoch, past_eras, ..old.clone() });
    }

    pub fn add_slot(&mut self) {
        self.epoch.0 += 1;
        let slot = Slot { id: AttemptId::default(), after: self.epoch, scope: None, state: Bytes::new() };
        let (old, slots) = (&*self.topology, [("feed".into(), slot)].into());
        // A hole in the row log is filled from the storage nodes that the topology lists.
        let mut nodes = old.nodes.clone();
        let replicas = old.ranges.values().flat_map(|range| &range.replicas);
        nodes
            .extend(replicas.map(|id| (*id, NodeSpec { role: Role::Storage, ..old.nodes[&ROUTER].clone() })));
        self.topology =
            Arc::new(Topology { version: old.version + 1, since: self.epoch, slots, nodes, ..old.clone() });
    }

    pub fn ranges(&self) -> Vec<KeyRange> {
        self.topology.ranges.pieces().iter().map(|(keys, _)| keys.clone()).collect()
    }

    /// Makes an epoch of these writes. A delta to a row that is not there is left out.
    pub fn commit(&mut self, writes: impl IntoIterator<Item = (u16, Write)>) -> Epoch {
        self.commit_keys(writes.into_iter().map(|(number, write)| match write {
            Write::Empty => (Key::to_empty(0, TABLE), write),
            _ => (key(number), write),
        }))
    }

    pub fn commit_to_table(&mut self, writes: impl IntoIterator<Item = (u16, Write)>) -> Epoch {
        self.commit_keys(writes.into_iter().map(|(number, write)| (table_key(number), write)))
    }

    /// Makes an epoch that attaches a file of these `rows`, and also has `writes` to [`TABLE`].
    pub fn attach(
        &mut self,
        attachment: &Attachment,
        rows: &[(Key, Bytes)],
        writes: &[(u16, Write)],
    ) -> Epoch {
        self.rows.retain(|key, _| !attachment.keys.contains(key));
        self.rows.extend(rows.iter().cloned());
        let writes = writes.iter().map(|(number, write)| (table_key(*number), *write));
        self.commit_keys(writes.chain([(attachment.key(), Write::Delete)]))
    }

    pub fn commit_keys(&mut self, writes: impl Iterator<Item = (Key, Write)>) -> Epoch {
        let mut writes: Vec<_> = writes.collect();
        writes.sort_by_key(|(key, _)| key.clone());
        let (mut changes, buffer) = (ChangesBuilder::default(), &mut Vec::new());
        for (key, write) in writes {
            let operation = match (write, self.rows.get_mut(&key)) {
                (Write::Put(value), _) => {
                    self.rows.insert(key.clone(), row(value));
                    Operation::Put(&self.rows[&key])
                }
                (Write::Long(bytes), _) => {
                    self.rows.insert(key.clone(), from_cells([Cell::Bytes(&vec![7; bytes])]));
                    Operation::Put(&self.rows[&key])
                }
                (Write::Add(amount), Some(row)) => {
                    let delta = Delta::encode([(0, amount.into())], buffer);
                    *row = delta.apply(row).unwrap().into();
                    Operation::Add(delta)
                }
                (Write::Delete, _) => {
                    self.rows.remove(&key);
                    Operation::Delete
                }
                (Write::Empty, _) => {
                    self.rows.retain(|key, _| key.table() != Some(TABLE));
                    Operation::Delete
                }
                (Write::Touch | Write::Add(_), _) => Operation::Touch,
            };
            changes.push(Change { key: &key, attempt: AttemptId::default(), operation });
        }
        self.epoch.0 += 1;
        self.history.push((self.epoch, changes.finish()));
        self.epoch
    }

    /// Like [`Self::commit`], but only `victim` will ever get it as written here.
    pub fn mislead(&mut self, victim: u64, told: &[(u16, Write)], truth: &[(u16, Write)]) {
        self.starved = self.nodes.keys().map(|id| id.0).filter(|number| *number != victim).collect();
        let (epoch, rows) = (self.commit(told.to_vec()), self.rows.clone());
        self.run_millis(20);
        let now = std::mem::replace(&mut self.epoch, Epoch(epoch.0 - 1));
        self.history.pop();
        self.commit(truth.to_vec());
        (self.epoch, self.rows, self.starved) = (now, rows, Vec::new());
    }

    pub fn run_millis(&mut self, millis: u64) {
        (0..millis.div_ceil(TURN.as_millis() as u64)).for_each(|_| self.turn());
    }

    /// Until a node's disk has all that has been committed. Flushes may take real time, so that is no fixed number of turns.
    pub fn run_until_flushed(&mut self, number: u64) {
        let (epoch, started) = (self.history.last().map_or(Epoch(0), |it| it.0), std::time::Instant::now());
        while self.metric(number, "storage_durable_epoch") < epoch.0 {
            assert!(started.elapsed().as_secs() < 60, "node {number} does not flush");
            self.turn();
            std::thread::sleep(Duration::from_micros(200));
        }
    }

    fn turn(&mut self) {
        (self.now, self.epoch) = (self.now + TURN, self.epoch.after(TURN));
        self.stream();
        self.deliver_and_tick();
    }

    /// Other threads take real time, which must not count as the world's. They have until `deadline`.
    fn await_disk_reads(&mut self, deadline: std::time::Instant) {
        let waits = |(name, count): &(String, u64)| name == "storage_disk_reads_waiting" && *count > 0;
        while self.nodes.values().any(|(node, _)| node.report().metrics.iter().any(waits)) {
            assert!(std::time::Instant::now() < deadline, "a read from the disk does not end");
            std::thread::yield_now();
            self.deliver_and_tick();
        }
    }

    fn deliver_and_tick(&mut self) {
        for (from, to, message) in std::mem::take(&mut self.in_flight) {
            match (to, message, self.nodes.get_mut(&to)) {
                (ROUTER, Message::ToRouter(message), _) => self.route(from, message),
                (CLIENT, message, _) => self.replies.push(message),
                (_, message, Some((node, context))) => node.receive(from, message, context),
                _ => {}
            }
        }
        self.nodes.retain(|id, (node, context)| {
            context.now = self.now;
            let outcome = node.tick(context).map_err(|fatal| self.failures.push(fatal.0));
            self.in_flight.extend(context.outbox.drain(..).map(|(to, message)| (*id, to, message)));
            outcome.is_ok()
        });
    }

    fn route(&mut self, from: NodeId, message: ToRouter) {
        match message {
            ToRouter::Subscribe(it) => _ = self.sessions.entry((from, it.session)).or_insert(it),
            ToRouter::Unsubscribe { session } => _ = self.sessions.remove(&(from, session)),
            ToRouter::Progress(protocol::message::stream::Progress::Storage(ranges)) => {
                self.reported = ranges.first().map_or(self.reported, |range| range.applied)
            }
            ToRouter::GetSnapshot { request, .. } => {
                self.in_flight.push((
                    ROUTER,
                    from,
                    FromRouter::Snapshot {
                        request,
                        snapshot: Snapshot { era: self.topology.era(), ..Snapshot::at(self.epoch) },
                    }
                    .into(),
                ));
            }
            _ => {}
        }
    }

    fn stream(&mut self) {
        for (&(to, session), cursor) in
            self.sessions.iter_mut().filter(|(it, _)| !self.starved.contains(&it.0.0))
        {
            let mut send = |message: FromRouter| self.in_flight.push((ROUTER, to, message.into()));
            let (after, topology_version) = (cursor.after.epoch, self.topology.version);
            let through =
                if self.lag.is_zero() { self.epoch } else { self.epoch.before(self.lag).max(after.next()) };
            if after < self.trimmed {
                send(FromRouter::Trimmed { session, after });
                continue;
            }
            let slices = |changes: &Changes| {
                Changes::concatenate(cursor.ranges.iter().map(|keys| changes.slice(keys)))
            };
            let news = self.history[self.history.partition_point(|(epoch, _)| *epoch <= after)..].iter();
            let epochs = news
                .map(|(epoch, changes)| (*epoch, slices(changes)))
                .filter(|it| !it.1.is_empty())
                .collect();
            send(FromRouter::Topology(TopologyUpdate::Whole(self.topology.clone())));
            send(FromRouter::Batch(Batch {
                cut: protocol::CutId { epoch: self.epoch, ..Default::default() },
                skipped_bytes: 0,
                session,
                after,
                through,
                epochs,
                topology_version,
                throttled: Default::default(),
                exhausted: false,
            }));
            cursor.after.epoch = through;
        }
    }

    pub fn send(&mut self, number: u64, message: impl Into<Message>) {
        self.in_flight.push((CLIENT, NodeId(number), message.into()));
    }

    /// Lets one turn pass, and takes what clients have been told.
    pub fn replies_after_a_turn(&mut self) -> Vec<Message> {
        self.turn();
        std::mem::take(&mut self.replies)
    }

    pub fn reply(&mut self) -> Message {
        let deadline = self.now + Duration::from_secs(2);
        let mut real_deadline = None;
        while self.replies.is_empty() {
            assert!(self.now < deadline, "no reply");
            if self.now + Duration::from_secs(1) > deadline {
                let in_two_seconds = std::time::Instant::now() + Duration::from_secs(2);
                self.await_disk_reads(*real_deadline.get_or_insert(in_two_seconds));
            }
            self.turn();
        }
        self.replies.remove(0)
    }

    fn send_read(&mut self, number: u64, snapshot: Epoch, lookup: Lookup) {
        self.send(
            number,
            Read { id: 0, era: self.topology.era(), timeline: Default::default(), snapshot, lookup },
        );
    }

    /// For a read that may meet damage, and then gets no answer.
    #[cfg(feature = "rocksdb")]
    pub fn read_and_ignore(&mut self, number: u64, lookup: Lookup) {
        self.send_read(number, self.epoch, lookup);
        self.run_millis(100);
        self.replies.clear();
    }

    /// `None` too if the probe meets damage, and so gets no answer.
    pub fn probe(&mut self, number: u64, snapshot: Epoch, question: Question) -> Option<Finding> {
        let (era, timeline) = (self.topology.era(), Default::default());
        self.send(number, Probe { id: 0, era, timeline, snapshot, question });
        self.run_millis(100);
        let Message::ProbeReply(reply) = self.replies.pop()? else { panic!("not a reply to a probe") };
        reply.finding
    }

    pub fn read(&mut self, number: u64, snapshot: Epoch, lookup: Lookup) -> Answer {
        self.send_read(number, snapshot, lookup);
        let Message::ReadReply(reply) = self.reply() else { panic!("not a reply to a read") };
        reply.answer
    }

    /// The answer in words: a value, "none", "Elsewhere" or "TooOld".
    pub fn get(&mut self, number: u64, snapshot: Epoch, at: u16) -> String {
        match self.read(number, snapshot, Lookup::Key(key(at))) {
            Answer::Row(None) => "none".into(),
            Answer::Row(Some(row)) => match Cell::take(&mut &row[..]).unwrap() {
                Cell::Number { mantissa, .. } => mantissa.to_string(),
                other => format!("{other:?}"),
            },
            refusal => format!("{refusal:?}"),
        }
    }

    /// Every page of a scan. `None` if any is refused.
    pub fn scan(&mut self, number: u64, snapshot: Epoch, mut scan: Scan) -> Option<Vec<(Key, Bytes)>> {
        let mut rows = Vec::new();
        loop {
            let Answer::Page(page) = self.read(number, snapshot, Lookup::Scan(scan.clone())) else {
                return None;
            };
            assert!(page.rows.len() <= scan.limit as usize);
            rows.extend(page.rows);
            let Some(rest) = page.rest else { return Some(rows) };
            assert!(scan.range.covers(&rest) && scan.range != rest, "the scan did not move on");
            scan.range = rest;
        }
    }

    pub fn load(&mut self, number: u64, large_bytes: u64) -> Load {
        self.send(number, GetLoad { large_bytes });
        let Message::Load(load) = self.reply() else { panic!("not a load") };
        load
    }

    pub fn is_ready(&self, number: u64) -> bool {
        self.nodes[&NodeId(number)].0.report().ready
    }

    pub fn metric(&self, number: u64, name: &str) -> u64 {
        self.nodes[&NodeId(number)].0.report().metrics.iter().find(|metric| metric.0 == name).unwrap().1
    }

    pub fn verify(&mut self) -> Verdict {
        self.verify_beside(|_| {})
    }

    /// Does `meanwhile` once the verifier has begun.
    pub fn verify_beside(&mut self, meanwhile: impl FnOnce(&mut World)) -> Verdict {
        let (sender, receiver) = std::sync::mpsc::channel();
        let verifier = Verifier::new(self.seed.clone(), move |verdict| sender.send(verdict).unwrap());
        self.host(NodeId::visitor(1), verifier);
        meanwhile(self);
        let verdict = std::iter::repeat_with(|| self.turn()).find_map(|()| receiver.try_recv().ok());
        self.stop(NodeId::visitor(1).0);
        verdict.unwrap()
    }
}
