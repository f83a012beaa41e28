//! When a part is full it is sent less, and whoever waits for something else takes nobody's place.

use bytes::Bytes;
use futures_util::future::{join, join_all, select};
use protocol::row::Columns;
use protocol::{ClusterVersion, Key, Node, NodeId, Role, TableId};
use simulator::{Cluster, Disturbance, Effect};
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

fn metric(cluster: &Cluster, node: NodeId, name: &str) -> u64 {
    cluster.world.report(node).unwrap().metric(name).unwrap()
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
fn a_range_that_is_full_for_its_few_readers_holds_no_others_back() {
    let served = [Duration::ZERO, Duration::from_millis(20)].map(|cost| {
        let mut cluster = Cluster::start_wide(|_| {});
        let (threads, clock) = ([cluster.add_gateway()], cluster.clock());
        slow_down(&mut cluster, &replicas(&threads[0], LAST), cost);
        let (end, reads, first) = (clock.now() + 3 * SECOND, Cell::new(0), begin(&threads[0], Class::Reader));
        cluster.block_on(first.snapshot()).unwrap();
        // As in a wide cluster, a read keeps its permit for a third of the limiter's period.
        let (from, to) = (vec![first.id().gateway], Vec::from_iter(cluster.topology().nodes.keys().copied()));
        let effect = Effect::Slow { by: Duration::from_millis(15) };
        cluster.world.network.disturb(Disturbance { from, to, effect, until: end });
        let client = async |number| {
            let bucket = if number % 50 == 0 { LAST } else { FIRST };
            while clock.now() < end {
                let is_served = read(&threads[0], key(bucket, number)).await.is_ok();
                reads.set(reads.get() + u32::from(is_served && bucket == FIRST));
            }
        };
        cluster.block_on(join_all((0..1_000).map(client)));
        f64::from(reads.get())
    });
    assert!(served[1] > 0.85 * served[0], "{served:?}");
}

/// A tenth of 25,000 reads a second go to a range that can serve 1,500. Returns how many readers were held back, and how many
/// of the other nine tenths failed.
fn beside_a_range_that_stays_full() -> (u64, usize) {
    let mut cluster = Cluster::start_wide(|_| {});
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    slow_down(&mut cluster, &replicas(&database, LAST), Duration::from_millis(2));
    let fan = async |number| {
        clock.sleep(Duration::from_micros(40) * number).await;
        let bucket = if number % 10 == 0 { LAST } else { FIRST };
        read(&database, key(bucket, number)).await.is_err() && bucket == FIRST
    };
    let failed = cluster.block_on(join_all((0..100_000).map(fan))).into_iter().filter(|it| *it).count();
    (total(&[database], "gateway_admission_waits_total"), failed)
}

#[test]
fn a_range_that_stays_full_slows_admission() {
    let (waits, _) = beside_a_range_that_stays_full();
    assert!(waits > 50_000, "only {waits} readers were held back");
}

#[test]
#[ignore = "a known issue, which tests/bugs runs"]
fn a_range_that_stays_full_fails_no_reader_of_another() {
    assert_eq!(beside_a_range_that_stays_full().1, 0);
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
    slow_down(&mut cluster, &replicas(&database, FIRST), Duration::from_micros(1_200));
    let keys = Vec::from_iter((0..6_000).map(|number| key(FIRST, number)));
    let answers = cluster.block_on(join_all(keys.chunks(100).map(|keys| reader.get(keys, Columns::ALL))));
    assert!(answers.iter().all(Result::is_ok), "{:?}", answers.iter().find(|it| it.is_err()));
    for store in replicas(&database, FIRST) {
        assert!(metric(&cluster, store, "storage_reads_shed_total") > 0, "{store} was not overloaded");
        assert_eq!(metric(&cluster, store, "storage_reads_too_old_total"), 0);
    }
}

/// Has a reader ask for 6,000 rows at once, of stores that take a millisecond for each, and lets a tenth of a second pass.
fn bury<'a>(cluster: &mut Cluster, database: &Database, reader: &'a Transaction) -> impl Future + use<'a> {
    cluster.block_on(reader.snapshot()).unwrap();
    slow_down(cluster, &replicas(database, FIRST), Duration::from_millis(1));
    let mut crowd =
        Box::pin(join_all((0..6_000).map(async |it| reader.get(&[key(FIRST, it)], Columns::ALL).await)));
    cluster.block_on(select(&mut crowd, Box::pin(cluster.clock().sleep(SECOND / 10))));
    crowd
}

#[test]
fn no_read_is_served_once_its_time_is_over() {
    let mut cluster = Cluster::start();
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    let reader = begin(&database, Class::Reader);
    cluster.block_on(reader.snapshot()).unwrap();
    reader.count_wait(reader.time_left() - SECOND / 5);
    let crowd = bury(&mut cluster, &database, &reader);
    cluster.block_on(join(crowd, clock.sleep(3 * SECOND)));
    // A store's first turn begins in time.
    let shed =
        replicas(&database, FIRST).into_iter().map(|it| metric(&cluster, it, "storage_reads_shed_total"));
    assert!(shed.sum::<u64>() >= 6_000 - 3 * 1_024);
    let counts = replicas(&database, FIRST)
        .into_iter()
        .map(|it| metric(&cluster, it, "storage_congested_microseconds_total"));
    assert!(counts.sum::<u64>() < 100_000, "they went on working");
}

#[test]
fn a_holder_of_locks_passes_a_crowd_of_readers() {
    let mut cluster = Cluster::start();
    let (database, other, clock) = (cluster.add_gateway(), cluster.add_gateway(), cluster.clock());
    let (reader, holder) = (begin(&database, Class::Reader), begin(&other, Class::Writer));
    cluster.block_on(holder.lock(&[key(1, 0)], LockMode::Write, Wait::Forever)).unwrap();
    cluster.block_on(reader.snapshot()).unwrap();
    slow_down(&mut cluster, &replicas(&database, FIRST), Duration::from_micros(200));
    let crowd = join_all((0..6_000).map(async |it| reader.get(&[key(FIRST, it)], Columns::ALL).await));
    let checkout = async {
        clock.sleep(SECOND / 20).await;
        holder.get(&[key(1, 1)], Columns::ALL).await.unwrap();
        clock.now()
    };
    let began = clock.now();
    let (_, ended) = cluster.block_on(join(crowd, checkout));
    // The first turn takes 200 ms, and all of the crowd twice that.
    assert!(ended - began < Duration::from_millis(300), "it took {:?}", ended - began);
}

#[test]
fn reads_do_not_starve_the_stream() {
    let (mut cluster, threads) = short_of_time(Cluster::start());
    let clock = cluster.clock();
    cluster.add_thread(&cluster.machine_of(replicas(&threads[0], FIRST)[0]).unwrap(), |database| {
        let (database, clock) = (database.clone(), clock.clone());
        // 1 MB a second.
        let writer = async move {
            for number in 0.. {
                let transaction = database.begin(Isolation::Snapshot);
                transaction.put(key(1, number % 100), vec![0; 10_000].into()).unwrap();
                let _ = join(transaction.commit(), clock.sleep(SECOND / 100)).await;
            }
        };
        vec![Box::pin(writer) as _]
    });
    browse(&mut cluster, &threads, 1_000, SECOND);
    let served = browse(&mut cluster, &threads, 1_000, 4 * SECOND);
    assert!(served.reads_per_second > 0.85 * 6_000.0, "{served:?}");
    assert!(served.mean_lookup < Duration::from_millis(70), "{served:?}");
}
