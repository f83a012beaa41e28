//! Inserts that were kept waiting, and rows that are long.

use bytes::Bytes;
use futures_util::future::{Either, join, select};
use protocol::codec::{self, MAX_ROW_BYTES};
use protocol::row::{self, Cell, Columns};
use protocol::{Key, Node, Role, TableId};
use simulator::Cluster;
use std::collections::BTreeMap;
use std::time::Duration;
use transaction::{Database, Error, Isolation, Result, Transaction};

const TABLE: TableId = TableId::FIRST_FOR_SQL;
const PARENT: u8 = 200;

fn key(number: u8) -> Key {
    Key::new(number, TABLE, &[])
}

fn row(value: i64) -> Bytes {
    row::from_cells([Cell::integer(value)])
}

fn commit(cluster: &mut Cluster, database: &Database, write: impl FnOnce(&Transaction) -> Result<()>) {
    let transaction = database.begin(Isolation::Snapshot);
    write(&transaction).unwrap();
    cluster.block_on(transaction.commit()).unwrap();
}

/// Puts a child of [`PARENT`] at `number`. Before that commits, a `rival` does, and then every checker is
/// replaced by one that remembers neither.
fn put_across_a_takeover(number: u8, rival: impl FnOnce(&Transaction) -> Result<()>) -> Result<()> {
    let mut cluster = Cluster::start();
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    commit(&mut cluster, &database, |it| it.put(key(PARENT), row(0)).and(it.put(key(2), row(0))));
    let slow = database.begin(Isolation::Snapshot);
    cluster.block_on(slow.get(&[key(number)], Columns::NONE)).unwrap();
    slow.guard_schema(TABLE);
    slow.require_existence(&key(PARENT));
    slow.put(key(number), row(1)).unwrap();
    commit(&mut cluster, &database, rival);
    cluster.block_on(clock.sleep(Duration::from_secs(3)));
    cluster.restart(Role::Checker);
    cluster.block_on(clock.sleep(Duration::from_secs(1)));
    cluster.block_on(slow.commit()).map(drop)
}

#[test]
fn an_insert_outlives_its_checkers_history() {
    assert_eq!(put_across_a_takeover(1, |rival| rival.put(key(PARENT), row(7))), Ok(()));
}

#[test]
fn an_old_insert_still_loses_to_a_row_at_its_key() {
    assert_eq!(put_across_a_takeover(1, |rival| rival.put(key(1), row(7))), Err(Error::Conflict(key(1))));
}

#[test]
fn an_old_insert_still_needs_its_parent() {
    let delete_parent = |rival: &Transaction| rival.delete(key(PARENT)).and(rival.retire(&key(PARENT)));
    assert_eq!(put_across_a_takeover(1, delete_parent), Err(Error::Conflict(key(PARENT))));
}

#[test]
fn an_old_insert_does_not_pass_a_change_of_its_table() {
    let change_table = |rival: &Transaction| {
        rival.change_schema(TABLE);
        rival.put(key(9), row(7))
    };
    assert_eq!(put_across_a_takeover(1, change_table), Err(Error::SchemaChanged));
}

#[test]
fn an_old_update_is_not_taken_for_an_insert() {
    assert_eq!(put_across_a_takeover(2, |rival| rival.delete(key(2))), Err(Error::SnapshotTooOld));
}

#[test]
fn a_write_waits_for_storage_longer_than_a_query_and_seldom_asks_again() {
    let mut cluster = Cluster::start();
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    let [query, insert] = [(); 2].map(|()| database.begin(Isolation::Snapshot));
    cluster.block_on(join(query.snapshot(), insert.snapshot())).0.unwrap();
    insert.expect_writes();
    let mut times_sent = BTreeMap::<u64, u32>::new();
    cluster.world.wiretap = Box::new(move |_, _, message| {
        if let Some(read) = message.read() {
            let times = times_sent.entry(read.id).or_default();
            *times += 1;
            assert!(*times <= 20, "one lookup is sent {times} times to three replicas");
        }
    });
    cluster.pause(Role::Storage);

    let keys = [key(1)];
    assert_eq!(cluster.block_on(query.get(&keys, Columns::NONE)), Err(Error::Unavailable("storage")));

    let mut probe = Box::pin(insert.get(&keys, Columns::NONE));
    cluster.block_on(select(&mut probe, Box::pin(clock.sleep(Duration::from_secs(3)))));
    database.topology().nodes_in(Role::Storage).for_each(|node| cluster.world.pause(node, false));
    assert_eq!(cluster.block_on(probe), Ok(vec![None]));
}

#[test]
fn a_write_does_not_wait_on_for_a_dead_replica_once_the_others_have_let_its_snapshot_go() {
    let mut cluster = Cluster::start_adjusted(|settings| settings.gateway.hold_after = Duration::MAX);
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    let [first, second] = [(); 2].map(|()| database.begin(Isolation::Snapshot));
    cluster.block_on(join(first.snapshot(), second.snapshot())).0.unwrap();
    commit(&mut cluster, &database, |transaction| transaction.put(key(1), row(1)));
    cluster.block_on(clock.sleep(storage::Config::default().retention + Duration::from_secs(5)));
    let replica = database.topology().ranges.get(&key(1)).1.replicas[0];
    cluster.world.pause(replica, true);

    // The second knows already that the replica is dead.
    for (insert, most_millis) in [(first, 2100), (second, 100)] {
        let began = clock.now();
        insert.expect_writes();
        assert!(cluster.block_on(insert.get(&[key(1)], Columns::NONE)).is_err());
        assert!(
            clock.now() - began <= Duration::from_millis(most_millis),
            "it waited {:?}",
            clock.now() - began
        );
    }
}

#[test]
fn but_a_query_waits_for_the_last_replica_that_has_its_snapshot() {
    let mut cluster = Cluster::start_adjusted(|settings| settings.gateway.hold_after = Duration::MAX);
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    let [first, insert, query] = [(); 3].map(|()| database.begin(Isolation::Snapshot));
    [&first, &insert, &query].into_iter().for_each(|it| _ = cluster.block_on(it.snapshot()).unwrap());
    commit(&mut cluster, &database, |transaction| transaction.put(key(1), row(1)));
    cluster.block_on(clock.sleep(2 * storage::Config::default().flush_interval));
    let replicas = database.topology().ranges.get(&key(1)).1.replicas.clone();
    for restarted in &replicas[1..] {
        cluster.restart_node(*restarted);
        cluster.block_on(clock.sleep(Duration::from_secs(1)));
    }
    cluster.world.pause(replicas[0], true);
    let keys = [key(1)];
    assert!(cluster.block_on(first.get(&keys, Columns::NONE)).is_err());
    insert.expect_writes();
    let given_up = Error::Unavailable("a replica that still has the snapshot");
    assert_eq!(cluster.block_on(insert.get(&keys, Columns::NONE)), Err(given_up));

    let answer = Box::pin(query.get(&keys, Columns::NONE));
    let pause = Box::pin(clock.sleep(Duration::from_millis(500)));
    let Either::Right((_, answer)) = cluster.block_on(select(answer, pause)) else {
        panic!("the query has given up")
    };
    cluster.world.pause(replicas[0], false);
    assert_eq!(cluster.block_on(answer), Ok(vec![None]));
}

#[test]
fn a_long_row_passes_from_the_journal_to_storage_in_short_messages() {
    let mut cluster = Cluster::start();
    let database = cluster.add_gateway();
    cluster.world.wiretap = Box::new(|from, to, message| {
        let bytes = codec::encode(message).len();
        assert!(from.is_visitor() || to.is_visitor() || bytes < 2 << 20, "{from} sends {to} {bytes} bytes");
    });
    let long: Bytes = (0..5_000_000_u32).map(|place| (place % 251) as u8).collect();
    commit(&mut cluster, &database, |transaction| transaction.put(key(1), long.clone()));
    let reader = database.begin(Isolation::Snapshot);
    assert!(cluster.block_on(reader.get(&[key(1)], Columns::ALL)) == Ok(vec![Some(long)]));
}

#[test]
fn a_row_beyond_the_limit_is_refused() {
    let transaction = Cluster::start().add_gateway().begin(Isolation::Snapshot);
    assert_eq!(transaction.put(key(1), vec![0; MAX_ROW_BYTES].into()), Ok(()));
    let refused = transaction.put(key(2), vec![0; MAX_ROW_BYTES + 1].into());
    assert_eq!(refused, Err(Error::TooLarge("writes a row of more than 64 MiB")));
}

#[test]
fn no_read_is_sent_twice_while_every_replica_is_slow() {
    let mut cluster = Cluster::start();
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    let mut copies_after = |reads: usize| {
        for _ in 0..reads {
            let (query, keys) = (database.begin(Isolation::Snapshot), [key(1)]);
            cluster.block_on(query.snapshot()).unwrap();
            cluster.pause(Role::Storage);
            let mut answer = Box::pin(query.get(&keys, Columns::NONE));
            cluster.block_on(select(&mut answer, Box::pin(clock.sleep(Duration::from_millis(150)))));
            cluster.resume(Role::Storage);
            assert_eq!(cluster.block_on(answer), Ok(vec![None]));
        }
        let mut metrics = database.report().metrics.into_iter();
        metrics.find(|(name, _)| name == "gateway_lookups_hedged_total").unwrap().1
    };
    let while_learning = copies_after(100);
    assert!(while_learning > 0);
    assert_eq!(copies_after(20), while_learning);
}
