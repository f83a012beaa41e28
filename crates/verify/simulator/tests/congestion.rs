//! When a part is full it is sent less, and whoever waits for something else takes nobody's place.

use bytes::Bytes;
use futures_util::future::{join, join_all};
use protocol::row::Columns;
use protocol::{ClusterVersion, Key, Node, NodeId, Role, TableId};
use simulator::Cluster;
use std::cell::Cell;
use std::time::Duration;
use transaction::admission::Class;
use transaction::{Database, Error, Isolation, LockMode, Result, Transaction, Wait};

const SECOND: Duration = Duration::from_secs(1);
/// A wide cluster's first and last buckets are on different nodes.
const FIRST: u8 = 0;
const LAST: u8 = 255;

fn key(bucket: u8, number: u32) -> Key {
    Key::new(bucket, TableId::FIRST_FOR_USERS, &number.to_be_bytes())
}

fn begin(database: &Database, class: Class) -> Transaction {
    let transaction = database.begin(Isolation::Snapshot);
    transaction.announce_statement(class);
    transaction
}

async fn read(database: &Database, key: Key) -> Result<()> {
    begin(database, Class::Reader).get(&[key], Columns::ALL).await.map(drop)
}

fn replicas(database: &Database, bucket: u8) -> Vec<NodeId> {
    database.topology().ranges.get(&key(bucket, 0)).1.replicas.clone()
}

fn slow_down(cluster: &mut Cluster, stores: &[NodeId], cost: Duration) {
    cluster.world.read_costs.extend(stores.iter().map(|store| (*store, cost)));
}

fn total(threads: &[Database], name: &str) -> u64 {
    threads.iter().map(|thread| thread.report().metric(name).unwrap()).sum()
}

/// What a crowd has got from storage.
#[derive(Debug)]
struct Served {
    reads_per_second: f64,
    requests_per_read: f64,
    mean_lookup: Duration,
}

/// Each thread has so many `clients`, who read one row after another, and try again at once.
fn browse(cluster: &mut Cluster, threads: &[Database], clients: u32, time: Duration) -> Served {
    let names = [
        "gateway_lookups_total",
        r#"gateway_waits_total{stage="lookup"}"#,
        r#"gateway_wait_microseconds_total{stage="lookup"}"#,
    ];
    let (clock, before) = (cluster.clock(), names.map(|name| total(threads, name)));
    let (began, reads) = (clock.now(), Cell::new(0));
    let client = async |thread: &Database, number| {
        while clock.now() < began + time {
            let is_served = read(thread, key(FIRST, number)).await.is_ok();
            reads.set(reads.get() + u32::from(is_served && clock.now() < began + time));
        }
    };
    let crowd = threads.iter().flat_map(|thread| (0..clients).map(|number| client(thread, number)));
    cluster.block_on(join_all(crowd));
    let [requests, answers, micros] = [0, 1, 2].map(|it| total(threads, names[it]) - before[it]);
    Served {
        reads_per_second: f64::from(reads.get()) / time.as_secs_f64(),
        requests_per_read: requests as f64 / answers as f64,
        mean_lookup: Duration::from_micros(micros / answers),
    }
}

/// Three stores that can answer 6,000 reads a second together, and four threads.
fn short_of_time(mut cluster: Cluster) -> (Cluster, [Database; 4]) {
    let threads = [(); 4].map(|()| cluster.add_gateway());
    slow_down(&mut cluster, &replicas(&threads[0], FIRST), Duration::from_micros(500));
    (cluster, threads)
}

#[test]
fn full_stores_keep_their_queues_in_the_gateways() {
    let (mut cluster, threads) = short_of_time(Cluster::start());
    browse(&mut cluster, &threads, 1_000, SECOND);
    let served = browse(&mut cluster, &threads, 1_000, 8 * SECOND);
    assert!(served.reads_per_second > 0.9 * 6_000.0 && served.requests_per_read < 1.05, "{served:?}");
    assert!(served.mean_lookup < Duration::from_millis(70), "{served:?}");
}

/// Until the upgrade, stores do not say that they are congested.
#[test]
fn the_budget_alone_keeps_repeats_few() {
    let (mut cluster, threads) = short_of_time(Cluster::start_at(ClusterVersion::V10));
    let served = browse(&mut cluster, &threads, 1_000, 8 * SECOND);
    assert!(served.requests_per_read < 1.2, "{served:?}");
}

#[test]
fn a_stall_of_all_stores_does_not_multiply_their_work() {
    let mut cluster = Cluster::start();
    let (threads, clock) = ([cluster.add_gateway()], cluster.clock());
    let reader = begin(&threads[0], Class::Reader);
    cluster.block_on(reader.snapshot()).unwrap();
    cluster.pause(Role::Storage);
    let keys = Vec::from_iter((0..2_000).map(|number| key(FIRST, number)));
    let (answers, ()) = cluster.block_on(join(reader.get(&keys, Columns::ALL), clock.sleep(SECOND)));
    assert_eq!(answers, Err(transaction::STORAGE_IS_SLOW));
    let requests = total(&threads, "gateway_lookups_total");
    assert!(requests < 2_400, "2,000 lookups made {requests} requests");
}

#[test]
fn one_congested_replica_holds_nobody_back() {
    let served = [Duration::ZERO, Duration::from_millis(5)].map(|cost| {
        let mut cluster = Cluster::start();
        let threads = [cluster.add_gateway()];
        let slow = replicas(&threads[0], FIRST);
        slow[..2].iter().for_each(|store| slow_down(&mut cluster, &[*store], cost));
        browse(&mut cluster, &threads, 100, 2 * SECOND).reads_per_second
    });
    assert!(served[1] > 0.85 * served[0], "{served:?}");
}

#[test]
fn a_frozen_replica_costs_little_even_just_after_an_outage_has_used_up_the_budget() {
    for frozen in 0..3 {
        let mut cluster = Cluster::start();
        let (database, clock) = (cluster.add_gateway(), cluster.clock());
        let crowd = || join_all((0..200).map(|number| read(&database, key(FIRST, number))));
        cluster.block_on(crowd());
        cluster.pause(Role::Storage);
        cluster.block_on(crowd());
        cluster.resume(Role::Storage);
        cluster.block_on(join(crowd(), clock.sleep(Duration::from_millis(200))));
        (0..5).for_each(|_| _ = cluster.block_on(crowd()));
        cluster.world.pause(replicas(&database, FIRST)[frozen], true);
        let began = clock.now();
        assert!(cluster.block_on(crowd()).iter().all(Result::is_ok));
        assert!(clock.now() - began < Duration::from_millis(100), "it took {:?}", clock.now() - began);
    }
}

/// The longest that any of these, which come every 10 ms, waits.
async fn longest_wait(cluster_clock: &simulator::Clock, work: impl AsyncFn(u32) -> Result<()>) -> Duration {
    let bystander = async |number| {
        cluster_clock.sleep(Duration::from_millis(10) * number).await;
        let began = cluster_clock.now();
        assert_eq!(work(number).await, Ok(()));
        cluster_clock.now() - began
    };
    join_all((0..300).map(bystander)).await.into_iter().max().unwrap()
}

#[test]
fn waiters_for_one_row_hold_up_no_other_writer() {
    let mut cluster = Cluster::start();
    let (database, clock, counter) = (cluster.add_gateway(), cluster.clock(), [key(LAST, 0)]);
    let manager = begin(&database, Class::Writer);
    cluster.block_on(manager.lock(&counter, LockMode::Write, Wait::Forever)).unwrap();
    let buyer = async |number| {
        clock.sleep(Duration::from_millis(1) * number).await;
        let buyer = begin(&database, Class::Writer);
        buyer.lock(&[key(FIRST, number)], LockMode::Write, Wait::Forever).await?;
        buyer.lock(&counter, LockMode::Write, Wait::Forever).await
    };
    let sign_up = async |number| {
        let transaction = begin(&database, Class::Writer);
        transaction.snapshot().await?;
        transaction.put(key(1, number), Bytes::new())?;
        transaction.commit().await.map(drop)
    };
    let others = async {
        let longest = longest_wait(&clock, sign_up).await;
        drop(manager);
        longest
    };
    let (purchases, longest) = cluster.block_on(join(join_all((0..2_000).map(buyer)), others));
    assert!(longest < Duration::from_millis(100), "an insert took {longest:?}");
    assert!(!purchases.contains(&Err(Error::Overloaded)));
}

#[test]
fn readers_of_a_lost_range_hold_up_no_other_reader() {
    let mut cluster = Cluster::start_wide(|_| {});
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    replicas(&database, FIRST).into_iter().for_each(|store| cluster.world.pause(store, true));
    let stranded = async |number| {
        clock.sleep(Duration::from_millis(1) * number).await;
        read(&database, key(FIRST, number)).await
    };
    let others = longest_wait(&clock, async |number| read(&database, key(LAST, number)).await);
    let (_, longest) = cluster.block_on(join(join_all((0..3_000).map(stranded)), others));
    assert!(longest < Duration::from_millis(100), "a read took {longest:?}");
}

#[test]
fn an_old_snapshot_outlasts_an_overload() {
    let mut cluster = Cluster::start_adjusted(|settings| {
        settings.storage.retention = 2 * SECOND;
        (settings.gateway.hold_after, settings.gateway.renew_holds_every) = (SECOND / 2, SECOND / 2);
    });
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    let reader = begin(&database, Class::Reader);
    reader.read_patiently();
    cluster.block_on(reader.snapshot()).unwrap();
    cluster.block_on(clock.sleep(4 * SECOND));
    slow_down(&mut cluster, &replicas(&database, FIRST), Duration::from_micros(600));
    let keys = Vec::from_iter((0..6_000).map(|number| key(FIRST, number)));
    let answers = cluster.block_on(join_all(keys.chunks(100).map(|keys| reader.get(keys, Columns::ALL))));
    assert!(answers.iter().all(Result::is_ok), "{:?}", answers.iter().find(|it| it.is_err()));
    let metric = |store, name| cluster.world.report(store).unwrap().metric(name).unwrap();
    for store in replicas(&database, FIRST) {
        assert!(metric(store, "storage_reads_shed_total") > 0, "{store} was not overloaded");
        assert_eq!(metric(store, "storage_reads_too_old_total"), 0);
    }
}
