//! What transactions see of storage that lags, restarts or moves.

use bytes::Bytes;
use protocol::message::stream::ToRouter;
use protocol::row::{self, Cell, Columns};
use protocol::{Join, Key, Node, NodeId, Role, TableId, Time, Topology};
use simulator::{Cluster, Disturbance, Effect};
use std::sync::Arc;
use std::time::Duration;
use storage::engine::{Space, reserve_bytes};
use transaction::{Database, Isolation, Result};

/// A wide cluster's first and last buckets are on different nodes.
const FIRST: u8 = 0;
const LAST: u8 = 255;

fn key(bucket: u8) -> Key {
    Key::new(bucket, TableId::FIRST_FOR_SQL, &[])
}

fn row(value: i64) -> Bytes {
    row::from_cells([Cell::integer(value)])
}

fn put(cluster: &mut Cluster, database: &Database, bucket: u8, value: i64) -> Result<()> {
    let transaction = database.begin(Isolation::Snapshot);
    transaction.put(key(bucket), row(value))?;
    cluster.block_on(transaction.commit()).map(drop)
}

fn pass_millis(cluster: &mut Cluster, millis: u64) {
    let clock = cluster.clock();
    cluster.block_on(clock.sleep(Duration::from_millis(millis)));
}

fn replicas(database: &Database, bucket: u8) -> Vec<NodeId> {
    database.topology().ranges.get(&key(bucket)).1.replicas.clone()
}

fn propose(cluster: &mut Cluster, database: &Database, change: impl FnOnce(&mut Topology)) {
    let mut next = Topology::clone(&database.topology());
    change(&mut next);
    next.version += 1;
    let (version, router) = (next.version, next.nodes_in(Role::Router).next().unwrap());
    cluster.world.inject(NodeId::visitor(1), router, &ToRouter::Propose(Arc::new(next)).into());
    while database.topology().version < version {
        pass_millis(cluster, 20);
    }
}

#[test]
fn three_silent_replicas_hold_back_only_the_writes_to_their_range_and_two_hold_back_none() {
    let mut cluster = Cluster::start_wide(|_| {});
    let database = cluster.add_gateway();
    let slow = replicas(&database, FIRST);
    slow[..2].iter().for_each(|node| cluster.world.pause(*node, true));
    pass_millis(&mut cluster, 4_000);
    assert_eq!(put(&mut cluster, &database, FIRST, 1), Ok(()));

    cluster.world.pause(slow[2], true);
    pass_millis(&mut cluster, 4_000);
    assert_eq!(put(&mut cluster, &database, LAST, 1), Ok(()));
    assert!(put(&mut cluster, &database, FIRST, 1).is_err());

    slow.iter().for_each(|node| cluster.world.pause(*node, false));
    assert_eq!(put(&mut cluster, &database, FIRST, 1), Ok(()));
}

#[test]
fn only_the_writer_of_a_long_row_keeps_to_the_pace_of_storage() {
    let mut cluster = Cluster::start();
    let (database, clock, by) = (cluster.add_gateway(), cluster.clock(), Duration::from_millis(80));
    put(&mut cluster, &database, FIRST, 1).unwrap();
    let [from, to] = [Role::Router, Role::Storage].map(|role| database.topology().nodes_in(role).collect());
    cluster.world.network.disturb(Disturbance { from, to, effect: Effect::Slow { by }, until: Time::NEVER });
    let time_commit = |cluster: &mut Cluster, bytes| {
        let (transaction, began) = (database.begin(Isolation::Snapshot), clock.now());
        transaction.put(key(FIRST), vec![0; bytes].into()).unwrap();
        cluster.block_on(transaction.commit()).unwrap();
        clock.now() - began
    };
    assert!(time_commit(&mut cluster, 500_000) < by);
    assert!(time_commit(&mut cluster, 600_000) > by);
    cluster.pause(Role::Storage);
    assert!(time_commit(&mut cluster, 600_000) < Duration::from_millis(2100));
}

#[test]
fn an_open_transaction_reads_on_after_its_range_has_moved_and_all_storage_has_restarted() {
    [false, true].into_iter().for_each(read_on_after_a_move_and_a_restart);
}

fn read_on_after_a_move_and_a_restart(begins_tentatively: bool) {
    let mut cluster = Cluster::start_wide(|settings| {
        settings.storage.retention = Duration::from_secs(2);
        settings.gateway.hold_after = Duration::from_millis(500);
        settings.gateway.renew_holds_every = Duration::from_millis(500);
    });
    let database = cluster.add_gateway();
    put(&mut cluster, &database, FIRST, 1).unwrap();
    let reader = database.begin(Isolation::Snapshot);
    if begins_tentatively {
        cluster.block_on(reader.begin_tentatively()).unwrap();
    }
    cluster.block_on(reader.snapshot()).unwrap();
    put(&mut cluster, &database, FIRST, 2).unwrap();

    let heirs = replicas(&database, LAST);
    let joining = heirs.iter().map(|node| Join { node: *node, replaces: None }).collect();
    propose(&mut cluster, &database, |next| next.ranges.values_mut().next().unwrap().joining = joining);
    pass_millis(&mut cluster, 3_000);
    propose(&mut cluster, &database, |next| {
        let range = next.ranges.values_mut().next().unwrap();
        (range.replicas, range.joining) = (heirs, Vec::new());
    });
    // More changes than a gateway remembers for their own sake.
    (0..40).for_each(|_| propose(&mut cluster, &database, |_| {}));
    cluster.restart(Role::Storage);
    pass_millis(&mut cluster, 1_000);
    assert_eq!(cluster.block_on(reader.get(&[key(FIRST)], Columns::ALL)), Ok(vec![Some(row(1))]));
}

/// Has written 100 KB, which is huge for a cluster [`with_free_bytes`].
fn loader(database: &Database, number: u8) -> transaction::Transaction {
    let transaction = database.begin(Isolation::Snapshot);
    for bucket in 0..100 {
        transaction.put(Key::new(bucket, TableId::FIRST_FOR_USERS, &[number]), vec![0; 1000].into()).unwrap();
    }
    transaction
}

fn with_free_bytes(free_bytes: u64) -> (Cluster, Database) {
    let mut cluster = Cluster::start_adjusted(|settings| {
        (settings.gateway.large_commit_bytes, settings.gateway.huge_commit_bytes) = (1000, 10_000);
    });
    let database = cluster.add_gateway();
    for node in replicas(&database, FIRST) {
        cluster.rows_of(node).set_space(Space {
            disk: None,
            total_bytes: 1 << 40,
            free_bytes,
            saved_bytes: 0,
        });
    }
    pass_millis(&mut cluster, 2000);
    (cluster, database)
}

#[test]
fn a_commit_that_is_larger_than_the_room_is_refused_unless_it_frees_room() {
    let (mut cluster, database) = with_free_bytes(reserve_bytes(0) + 50_000);
    let refusal = cluster.block_on(loader(&database, 0).commit());
    assert!(matches!(refusal, Err(transaction::Error::DisksFull(_))), "{refusal:?}");
    let copy = loader(&database, 1);
    copy.note_freeing_room();
    cluster.block_on(copy.commit()).unwrap();
}

/// See journal/bugs/loads-crawled-through-a-tiny-journal.md.
#[test]
fn a_commit_waits_for_a_full_journal_until_the_next_flush_ends() {
    for writer_polls in [0, 19] {
        let mut cluster = Cluster::start_adjusted(|settings| {
            settings.journal.disk_budget_bytes = 3_000;
            settings.storage.flush_interval = Duration::from_millis(25);
            settings.writer_polls = writer_polls;
        });
        let database = cluster.add_gateway();
        let (journals, flush) =
            (database.topology().journals.len(), writer_polls * protocol::timing::RETRY_INTERVAL);
        let waits = Vec::from_iter((0..10 * journals).map(|_| {
            let (transaction, began) = (database.begin(Isolation::Snapshot), cluster.world.now());
            (FIRST..=LAST).for_each(|bucket| transaction.put(key(bucket), row(i64::MAX)).unwrap());
            cluster.block_on(transaction.commit()).unwrap();
            cluster.world.now() - began
        }));
        // A flush that is under way lacks the entries that filled the journal.
        let longest = *waits.iter().max().unwrap();
        assert!(
            flush < longest && longest < 2 * flush + Duration::from_millis(300),
            "{waits:?}, and a flush takes {flush:?}"
        );
    }
}

/// The routers still have all that it lacks, so no trimming overtakes it.
#[test]
fn a_replica_that_does_not_gain_on_the_writes_catches_up_from_its_peers() {
    let mut cluster = Cluster::start_adjusted(|settings| {
        settings.sequencer.most_retention = Duration::from_secs(10);
        settings.storage.write_buffer_bytes = 1_000;
    });
    let database = cluster.add_gateway();
    let [slow, peers @ ..] = &replicas(&database, FIRST)[..] else { unreachable!() };
    let long_row = |number: u8| row::from_cells((0..600).map(|_| Cell::integer(number.into())));
    let sell = |cluster: &mut Cluster, number: u8| {
        let transaction = database.begin(Isolation::Snapshot);
        transaction.put(key(number), long_row(number)).unwrap();
        cluster.block_on(transaction.commit()).unwrap();
        pass_millis(cluster, 80);
    };
    (0..10).for_each(|number| sell(&mut cluster, number));
    cluster.rows_of(*slow).slow_writers(200);
    cluster.world.pause(*slow, true);
    (10..60).for_each(|number| sell(&mut cluster, number));
    cluster.world.pause(*slow, false);
    let lags = (60..210).map(|number| {
        sell(&mut cluster, number);
        let epoch = |node| cluster.world.report(node).unwrap().epoch.unwrap();
        epoch(peers[0]).since(epoch(*slow))
    });
    let least = lags.min().unwrap();
    assert!(least < Duration::from_secs(1), "it was always {least:?} behind");

    cluster.rows_of(*slow).slow_writers(0);
    pass_millis(&mut cluster, 5_000);
    assert!(cluster.world.report(*slow).unwrap().ready);
    peers.iter().for_each(|node| cluster.world.pause(*node, true));
    let keys = Vec::from_iter((0..210).map(key));
    let rows = cluster.block_on(database.begin(Isolation::Snapshot).get(&keys, Columns::ALL));
    assert_eq!(rows, Ok(Vec::from_iter((0..210).map(|number| Some(long_row(number))))));
}

#[test]
fn a_store_that_has_fallen_off_the_ring_skips_to_the_present_and_gets_the_rest_from_its_peers() {
    let mut cluster = Cluster::start_adjusted(|settings| {
        settings.router.ring_time = Duration::from_secs(1);
        // A replay then hardly gains on the writes.
        settings.router.chunk_entries = 1;
    });
    let database = cluster.add_gateway();
    let (stores, mut value) = (replicas(&database, FIRST), 0);
    let [from, to] = [Role::Journal, Role::Router].map(|role| database.topology().nodes_in(role).collect());
    let effect = Effect::Slow { by: Duration::from_millis(30) };
    cluster.world.network.disturb(Disturbance { from, to, effect, until: Time::NEVER });
    let mut sell = |cluster: &mut Cluster, seconds| {
        let end = cluster.world.now() + Duration::from_secs(seconds);
        while cluster.world.now() < end {
            value += 1;
            put(cluster, &database, value as u8, value).unwrap();
        }
        value
    };
    sell(&mut cluster, 1);
    cluster.world.pause(stores[0], true);
    let missed = sell(&mut cluster, 10);
    cluster.world.pause(stores[0], false);
    sell(&mut cluster, 4);
    let report = cluster.world.report(stores[0]).unwrap();
    assert!(report.ready && report.metric("storage_caught_up_bytes_total") > Some(0), "{report:?}");

    stores[1..].iter().for_each(|node| cluster.world.pause(*node, true));
    let (reader, key) = (database.begin(Isolation::Snapshot), [key(missed as u8)]);
    assert_eq!(cluster.block_on(reader.get(&key, Columns::ALL)).unwrap()[0], Some(row(missed)));
}
