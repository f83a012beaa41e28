//! Measures one storage node on RocksDB, with a scripted stream and no network.
//!
//! `cargo run --release -p storage --example subscriber -- --help`

use clap::Parser;
use protocol::message::read::{Answer, Lookup, Read, Scan};
use protocol::message::stream::{Batch, FromRouter, ToRouter};
use protocol::*;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use storage::rocks::Rocks;
use storage::{Config, Storage};

const ROUTER: NodeId = NodeId(9);
const FIRST_NEWCOMER: u64 = 10;
const HOT_ROWS: u64 = 4000;

#[derive(Parser)]
struct Arguments {
    /// Where to keep the data, which is deleted afterwards
    directory: PathBuf,
    #[arg(long, default_value_t = 2_000_000)]
    rows: u64,
    /// Of random bytes
    #[arg(long, default_value_t = 16)]
    row_bytes: usize,
    #[arg(long, default_value_t = 512)]
    engine_mib: usize,
    #[arg(long, default_value_t = 512)]
    cache_mib: usize,
    /// For each of the three timed parts
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// Also time a copy to a second node
    #[arg(long)]
    copy: bool,
    /// Copy to this many nodes in turn, a part each, and delete each part before the next, to save disk
    #[arg(long, default_value_t = 1)]
    copy_parts: u64,
}

struct Subject {
    node: Storage<Rocks>,
    context: Context,
    started: Instant,
    session: Option<u64>,
    streamed: Epoch,
    /// What it sent to anyone but the router.
    sent: Vec<Message>,
}

impl Subject {
    fn start(number: u64, topology: &Arc<Topology>, directory: &Path, arguments: &Arguments) -> Subject {
        let (me, started, directory) = (NodeId(number), Instant::now(), directory.join(number.to_string()));
        std::fs::create_dir_all(&directory).unwrap();
        let engine = Rocks::open(&directory, arguments.engine_mib << 20).unwrap();
        let config = Config { cache_bytes: arguments.cache_mib << 20, ..Config::default() };
        let node = Storage::new(me, topology.clone(), engine, config);
        let context = Context::new(me, rand::random(), std::task::Waker::noop().clone());
        let mut subject =
            Subject { node, context, started, session: None, streamed: Epoch(0), sent: Vec::new() };
        while subject.session.is_none() {
            subject.turn(None);
        }
        subject
    }

    fn turn(&mut self, message: Option<Message>) {
        self.context.now = Time::ZERO + self.started.elapsed();
        message.into_iter().for_each(|message| self.node.receive(ROUTER, message, &mut self.context));
        self.node.tick(&mut self.context).unwrap();
        for (_, message) in std::mem::take(&mut self.context.outbox) {
            match message {
                Message::ToRouter(ToRouter::Subscribe(it)) => {
                    (self.session, self.streamed) = (Some(it.session), it.after.epoch)
                }
                Message::ToRouter(ToRouter::GetSnapshot { request, .. }) => {
                    self.turn(Some(
                        FromRouter::Snapshot {
                            request,
                            snapshot: protocol::message::cut::Snapshot::at(Epoch(1)),
                        }
                        .into(),
                    ));
                }
                Message::ToRouter(_) => {}
                other => self.sent.push(other),
            }
        }
    }

    fn metric(&self, name: &str) -> u64 {
        self.node.report().metrics.into_iter().find(|metric| metric.0 == name).unwrap().1
    }

    /// Streams one epoch, and waits until it is applied.
    fn apply(&mut self, through: Epoch, changes: Changes) {
        let (session, after) = (self.session.unwrap(), std::mem::replace(&mut self.streamed, through));
        let epochs = [(through, changes)].into_iter().filter(|(_, changes)| !changes.is_empty()).collect();
        let batch = Batch { session, after, through, epochs, ..Batch::default() };
        self.turn(Some(FromRouter::Batch(batch).into()));
        // An epoch's end may take a turn of its own, and a congested engine takes many.
        for turn in 0.. {
            if self.node.applied() >= through {
                return;
            } else if turn > 1 {
                std::thread::sleep(Duration::from_millis(1));
            }
            self.turn(None);
        }
    }

    fn read(&mut self, snapshot: Epoch, lookup: Lookup) -> usize {
        self.turn(Some(
            Read { id: 0, era: Default::default(), timeline: Default::default(), snapshot, lookup }.into(),
        ));
        match self.sent.pop() {
            Some(Message::ReadReply(reply)) => match reply.answer {
                Answer::Row(row) => usize::from(row.is_some()),
                Answer::Page(page) => page.rows.len(),
                refusal => panic!("{refusal:?}"),
            },
            other => panic!("{other:?}"),
        }
    }
}

/// Only even numbers have rows.
fn key(number: u64) -> Key {
    Key::new(7, TableId(20), &number.to_be_bytes())
}

fn puts(rows: impl Iterator<Item = u64>, row_bytes: usize, random: &mut SmallRng) -> Changes {
    let (mut rows, mut row) = (rows.collect::<Vec<_>>(), vec![0; row_bytes]);
    let mut changes = ChangesBuilder::default();
    rows.sort();
    for number in rows {
        random.fill_bytes(&mut row);
        changes.push(Change {
            key: &key(2 * number),
            attempt: AttemptId::default(),
            operation: Operation::Put(&row),
        });
    }
    changes.finish()
}

/// Each epoch writes 20 hot rows and 30 others. Between epochs comes one read of each kind.
fn sell(subject: &mut Subject, arguments: &Arguments, random: &mut SmallRng) {
    let names = ["apply 50 rows", "get", "get absent", "get hot", "scan ten", "scan ten hot"];
    let (mut micros, first) = (names.map(|_| Vec::new()), subject.streamed);
    let (started, rows) = (Instant::now(), arguments.rows);
    while started.elapsed().as_secs() < arguments.seconds {
        let written: Vec<_> =
            (0..50).map(|n| random.random_range(0..if n < 20 { HOT_ROWS } else { rows })).collect();
        let changes = puts(written.into_iter(), arguments.row_bytes, random);
        let mut pick = |rows: u64| 2 * random.random_range(0..rows - 10);
        let ten = |first| {
            let range = KeyRange { start: key(first), end: key(first + 20) };
            (Lookup::Scan(Scan { limit: 100, ..Scan::whole(range) }), 10)
        };
        let gets = [(pick(rows), 1), (pick(rows) + 1, 0), (pick(HOT_ROWS), 1)]
            .map(|(at, found)| (Lookup::Key(key(at)), found));
        let lookups = gets.into_iter().chain([ten(pick(rows)), ten(pick(HOT_ROWS))]);
        let mut lap = Instant::now();
        let mut note = |kind: usize| {
            micros[kind].push(std::mem::replace(&mut lap, Instant::now()).elapsed().as_secs_f64() * 1e6)
        };
        subject.apply(Epoch(subject.streamed.0 + 5), changes);
        note(0);
        for (kind, (lookup, found)) in (1..).zip(lookups) {
            assert_eq!(subject.read(Epoch(subject.streamed.0 - 10).max(first), lookup), found);
            note(kind);
        }
    }
    for (name, mut micros) in names.into_iter().zip(micros) {
        micros.sort_by(f64::total_cmp);
        let (mean, at) = (micros.iter().sum::<f64>() / micros.len() as f64, |percent| {
            micros[micros.len() * percent / 100]
        });
        println!("{name}: mean {mean:.1} µs, p50 {:.1}, p99 {:.1}", at(50), at(99));
    }
}

/// Random gets that come 64 at a time, as they do at a busy node.
fn browse(subject: &mut Subject, arguments: &Arguments, random: &mut SmallRng) {
    let (started, mut answered) = (Instant::now(), 0);
    while started.elapsed().as_secs() < arguments.seconds {
        for id in 0..64 {
            let lookup = Lookup::Key(key(2 * random.random_range(0..arguments.rows)));
            let read = Read {
                id,
                era: Default::default(),
                timeline: Default::default(),
                snapshot: subject.streamed,
                lookup,
            };
            subject.node.receive(NodeId::visitor(1), read.into(), &mut subject.context);
        }
        subject.turn(None);
        answered += std::mem::take(&mut subject.sent).len() as u64;
    }
    println!("answered {} random gets/s", answered / arguments.seconds);
}

/// Returns how many bytes were copied.
fn copy(peer: &mut Subject, mut newcomer: Subject) -> u64 {
    newcomer.apply(peer.streamed, Changes::default());
    while newcomer.metric("storage_ranges_copying") > 0 {
        newcomer.turn(peer.sent.pop());
        if let Some(request) = newcomer.sent.pop() {
            peer.turn(Some(request));
            while peer.sent.is_empty() {
                peer.turn(None);
            }
        } else {
            std::thread::sleep(Duration::from_micros(500));
        }
    }
    newcomer.metric("storage_copied_bytes_total")
}

/// Node 1 has every row. Each part is a range, which another node is joining.
fn ranges(&Arguments { rows, copy_parts, .. }: &Arguments) -> RangeMap<RangeSpec> {
    let bound = |part| match part {
        0 => Key::start(),
        _ if part == copy_parts => Key::end(),
        _ => key(2 * rows * part / copy_parts),
    };
    let range = |part| {
        let joining = vec![Join { node: NodeId(FIRST_NEWCOMER + part), replaces: None }];
        let spec = RangeSpec { id: RangeId(part), since: Epoch(0), replicas: vec![NodeId(1)], joining };
        (KeyRange { start: bound(part), end: bound(part + 1) }, spec)
    };
    (0..copy_parts).map(range).collect::<Vec<_>>().try_into().unwrap()
}

fn main() {
    let (arguments, random) = (Arguments::parse(), &mut SmallRng::seed_from_u64(1));
    let directory = tempfile::tempdir_in(&arguments.directory).unwrap();
    let mut topology = Topology { shards: RangeMap::even(vec![vec![ROUTER]]), ..Topology::empty(1) };
    topology.nodes.insert(ROUTER, NodeSpec::new(Role::Router, "", ""));
    topology.ranges = ranges(&arguments);
    let topology = Arc::new(topology);
    let start = |number| Subject::start(number, &topology, directory.path(), &arguments);

    let (mut subject, per_epoch) = (start(1), (256 << 10) / (arguments.row_bytes as u64 + 32));
    for first in (0..arguments.rows).step_by(per_epoch as usize) {
        let changes = puts(first..arguments.rows.min(first + per_epoch), arguments.row_bytes, random);
        subject.apply(Epoch(subject.streamed.0 + 5), changes);
    }
    println!("loaded {} rows in key order in {:.1?}", arguments.rows, subject.started.elapsed());
    sell(&mut subject, &arguments, random);
    browse(&mut subject, &arguments, random);

    let (started, before) = (Instant::now(), subject.metric("storage_rows_written_total"));
    while started.elapsed().as_secs() < arguments.seconds {
        let rows: Vec<_> = (0..200).map(|_| random.random_range(0..arguments.rows)).collect();
        subject.apply(Epoch(subject.streamed.0 + 5), puts(rows.into_iter(), arguments.row_bytes, random));
    }
    let rate = (subject.metric("storage_rows_written_total") - before) / arguments.seconds;
    println!(
        "applied {rate} random rows/s; {:.2} GB on disk",
        subject.metric("storage_disk_bytes") as f64 / 1e9
    );

    drop(subject);
    let mut subject = start(1);
    assert_eq!(subject.read(subject.streamed, Lookup::Key(key(0))), 1);
    println!("answered {:.1?} after a restart", subject.started.elapsed());
    if arguments.copy {
        let (started, mut bytes) = (Instant::now(), 0);
        for number in FIRST_NEWCOMER..FIRST_NEWCOMER + arguments.copy_parts {
            bytes += copy(&mut subject, start(number));
            println!("copied {:.1} GB in {:.1?}", bytes as f64 / 1e9, started.elapsed());
            std::fs::remove_dir_all(directory.path().join(number.to_string())).unwrap();
        }
    }
}
