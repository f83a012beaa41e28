//! What one client's heavy transaction may ask of the nodes that it shares with others.

use bytes::Bytes;
use protocol::message::check::{Question, ToChecker};
use protocol::message::read::{Answer, ReadReply, Scan};
use protocol::row::{self, Cell, Columns};
use protocol::{Key, KeyRange, Message, Node, Role, TableId, Time};
use simulator::{Cluster, Disturbance, Effect};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;
use transaction::{Addition, Database, Error, Isolation, LockMode, Wait};

/// No checker is asked about more keys than this at once, in these tests.
const MOST_CHECKED: usize = 20_000;

fn key(number: u32) -> Key {
    Key::new(number as u8, TableId::FIRST_FOR_SQL, &number.to_be_bytes())
}

fn put(cluster: &mut Cluster, database: &Database, key: Key, row: Bytes) {
    let transaction = database.begin(Isolation::Snapshot);
    transaction.put(key, row).unwrap();
    cluster.block_on(transaction.commit()).unwrap();
}

/// A cluster that fails the test if a checker is asked too much at once.
fn cluster_with_watched_checkers() -> (Cluster, Database) {
    let mut cluster = Cluster::start();
    cluster.world.wiretap = Box::new(|_, _, message| {
        let read_write_set = match message {
            Message::ToChecker(ToChecker::Check(check)) => &check.read_write_set,
            Message::ToChecker(ToChecker::Ask {
                question: Question::Refresh { read_write_set, .. }, ..
            }) => read_write_set,
            _ => return,
        };
        let asked = read_write_set.keys.len() + read_write_set.ranges.len();
        assert!(asked <= MOST_CHECKED, "a checker is asked about {asked} keys and ranges at once");
    });
    let database = cluster.add_gateway();
    (cluster, database)
}

/// Reads the even keys and ranges below 120,000, and commits after a rival has put a row at `written`.
fn read_much_and_commit(written: Key) -> Result<(), Error> {
    let (mut cluster, database) = cluster_with_watched_checkers();
    let reader = database.begin(Isolation::Serializable);
    let keys: Vec<Key> = (0..60_000).step_by(2).map(key).collect();
    let scans: Vec<Scan> =
        (60_000..120_000).step_by(2).map(|it| Scan::whole(KeyRange::only(key(it)))).collect();
    cluster.block_on(reader.get(&keys, Columns::ALL)).unwrap();
    cluster.block_on(reader.scan(&scans, Columns::ALL)).unwrap();
    put(&mut cluster, &database, written, Bytes::new());
    reader.put(key(1), Bytes::new()).unwrap();
    cluster.block_on(reader.commit()).map(drop)
}

#[test]
fn a_serializable_commit_sends_checkers_a_summary_of_its_reads() {
    assert_eq!(read_much_and_commit(key(200_000)), Ok(()));
}

#[test]
fn the_summary_hides_no_conflict_at_either_end() {
    for number in [0, 119_998] {
        assert_eq!(read_much_and_commit(key(number)), Err(Error::Conflict(key(number))));
    }
}

#[test]
fn a_large_transaction_asks_about_a_refresh_in_parts() {
    let (mut cluster, database) = cluster_with_watched_checkers();
    let large = database.begin(Isolation::Snapshot);
    cluster.block_on(large.snapshot()).unwrap();
    (1..60_000).try_for_each(|number| large.put(key(number), Bytes::new())).unwrap();
    put(&mut cluster, &database, key(0), Bytes::new());
    large.begin_statement();
    assert_eq!(cluster.block_on(large.lock(&[key(0)], LockMode::Write, Wait::Forever)), Err(Error::Rerun));
}

#[test]
fn a_delta_counts_as_the_row_that_storage_must_rewrite() {
    let mut cluster = Cluster::start();
    let database = cluster.add_gateway();
    let megabyte = Bytes::from(vec![0; 1 << 20]);
    put(&mut cluster, &database, key(0), row::from_cells([Cell::integer(0), Cell::Bytes(&megabyte)]));
    let transaction = database.begin(Isolation::Snapshot);
    (1..255).try_for_each(|number| transaction.put(key(number), megabyte.clone())).unwrap();
    transaction.expect_writes();
    cluster.block_on(transaction.get(&[key(0)], Columns::NONE)).unwrap();
    let added = transaction.add(key(0), &[Addition { column: 0, amount: 1, seen: 0, allowed: 0..=1 }]);
    assert_eq!(added, Err(Error::TooLarge("writes more than 255 MiB")));
}

#[test]
fn storage_sends_long_rows_a_few_at_a_time() {
    let mut cluster = Cluster::start();
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    let (keys, long): (Vec<Key>, Bytes) = ((0..60).map(key).collect(), vec![7; 500_000].into());
    keys.iter().for_each(|key| put(&mut cluster, &database, key.clone(), long.clone()));
    let most_at_once = Rc::new(std::cell::Cell::new(0));
    let (most, mut sent) = (most_at_once.clone(), BTreeMap::<_, usize>::new());
    cluster.world.wiretap = Box::new(move |from, _, message| {
        if let Message::ReadReply(ReadReply { answer: Answer::Row(Some(row)), .. }) = message {
            let bytes = sent.entry((from, clock.now())).or_default();
            *bytes += row.len();
            most.set(most.get().max(*bytes));
        }
    });
    let rows = cluster.block_on(database.begin(Isolation::Snapshot).get(&keys, Columns::ALL)).unwrap();
    assert!(rows.iter().all(|row| row.as_ref() == Some(&long)));
    assert!(most_at_once.get() <= 3 << 20, "{} bytes were sent in one turn", most_at_once.get());
}

#[test]
fn a_huge_row_is_sent_once_by_each_replica_however_often_it_is_asked_for() {
    let mut cluster = Cluster::start();
    let database = cluster.add_gateway();
    put(&mut cluster, &database, key(0), vec![7; 2 << 20].into());
    let reader = database.begin(Isolation::Snapshot);
    cluster.block_on(reader.snapshot()).unwrap();
    let (from, to) = (database.topology().nodes_in(Role::Storage).collect(), vec![reader.id().gateway]);
    let effect = Effect::Slow { by: Duration::from_secs(1) };
    cluster.world.network.disturb(Disturbance { from, to, effect, until: Time::NEVER });
    let mut senders = BTreeSet::new();
    cluster.world.wiretap = Box::new(move |from, _, message| {
        if let Message::ReadReply(ReadReply { answer: Answer::Row(_), .. }) = message {
            assert!(senders.insert(from), "{from} sends the row again");
        }
    });
    cluster.block_on(reader.get(&[key(0)], Columns::ALL)).unwrap();
}

#[test]
fn a_checker_keeps_its_partition_while_a_huge_epoch_reaches_it() {
    let mut cluster = Cluster::start();
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    put(&mut cluster, &database, key(0), Bytes::new());
    let topology = database.topology();
    let [from, to] = [Role::Router, Role::Checker].map(|role| topology.nodes_in(role).collect());
    // Each window of the stream then takes this long.
    let effect = Effect::Slow { by: Duration::from_millis(80) };
    cluster.world.network.disturb(Disturbance { from, to, effect, until: Time::NEVER });
    put(&mut cluster, &database, key(0), vec![7; 30 << 20].into());
    cluster.block_on(clock.sleep(Duration::from_secs(3)));
    assert_eq!(database.topology().generation, topology.generation);
}

#[test]
fn a_crowds_lookups_wait_in_the_gateway_and_go_with_their_readers() {
    const CROWD: u32 = 40_000;
    let mut cluster = Cluster::start();
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    let reader = database.begin(Isolation::Snapshot);
    cluster.block_on(reader.snapshot()).unwrap();
    let (from, to) = (database.topology().nodes_in(Role::Storage).collect(), vec![reader.id().gateway]);
    let effect = Effect::Slow { by: Duration::from_millis(500) };
    cluster.world.network.disturb(Disturbance { from, to, effect, until: Time::NEVER });
    let asked = Rc::new(std::cell::RefCell::new(BTreeSet::new()));
    let heard = asked.clone();
    cluster.world.wiretap = Box::new(move |_, _, message| {
        if let Some(read) = message.read() {
            heard.borrow_mut().insert(read.id);
        }
    });
    let keys: Vec<Key> = (0..CROWD).map(key).collect();
    let crowd = futures_util::future::join_all(keys.chunks(100).map(|keys| reader.get(keys, Columns::ALL)));
    let leaving = clock.sleep(Duration::from_millis(50));
    drop(cluster.block_on(futures_util::future::select(Box::pin(crowd), Box::pin(leaving))));
    drop(reader);
    cluster.block_on(clock.sleep(Duration::from_secs(2)));
    let asked = asked.borrow().len();
    assert!(asked < CROWD as usize / 2, "storage was sent {asked} lookups");
}
