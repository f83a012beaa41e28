//! Loads and indexes whose rows reach storage as sorted files, with a fault or a rival at each step.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use crate::loads::SIZES;
use crate::replication::consume;
use crate::support::{Connection, World};
use bytes::Bytes;
use futures_util::future::{Either, select};
use protocol::message::read::Scan;
use protocol::{ClusterVersion, Epoch, Key, KeyRange, NodeId, Role, TableId};
use session::{BulkSizes, Stride};
use simulator::Cluster;
use transaction::runs::{self, Record};
use transaction::{Database, LogQuery, Reading, Tables};

const STRIDE: Stride = Stride { batch_bytes: 512, batches_in_flight: 3 };
/// A bucket has several files, and more runs than are merged at once.
const FILES: BulkSizes = BulkSizes {
    stride: STRIDE,
    gentle_stride: STRIDE,
    buffer_bytes: 512,
    least_bytes_for_files: 0,
    threads: 2,
    shared_table_bytes: 1024,
    ..SIZES
};
/// Its rows lie in three buckets, and its index's entries in three more.
const TABLE: &str = "CREATE TABLE t (hall int, id int, code int, note text, PRIMARY KEY (hall, id));
                     CREATE UNIQUE INDEX ON t ((code % 3), code)";
const LOAD: &str = "INSERT INTO t SELECT n % 3, n, 1000 - n FROM generate_series(1, 200) n";
const SUMS: &str = "SELECT count(*), sum(id), (SELECT count(*) FROM t WHERE code % 3 = 1) FROM t";
const LOADED: &str = "200 | 20100 | 66";

fn start_on(cluster: Cluster) -> (World, Connection, Connection) {
    let mut world = World::on(cluster);
    world.bulk_sizes = FILES;
    let (loader, other) = (world.set_up(TABLE), world.connect());
    (world, loader, other)
}

fn start() -> (World, Connection, Connection) {
    start_on(Cluster::start_wide(|_| {}))
}

fn files(world: &World) -> u64 {
    let metrics =
        stores(world).into_iter().flat_map(|node| world.cluster.world.report(node).unwrap().metrics);
    metrics.filter(|(name, _)| name == "storage_attached_files_total").map(|(_, files)| files).sum()
}

fn stores(world: &World) -> Vec<NodeId> {
    world.cluster.topology().nodes_in(Role::Storage).collect()
}

/// Those of users' tables and indexes, hidden or not.
async fn rows_at(database: &Database, epoch: Epoch) -> BTreeMap<Key, Bytes> {
    let (reader, mut rest, mut rows) =
        (database.begin_reading_at(epoch), Some(KeyRange::all()), BTreeMap::new());
    reader.expect_writes();
    while let Some(range) = rest {
        let page = reader.scan(&[Scan::whole(range)], Reading::Untracked).await.unwrap().remove(0);
        rows.extend(page.rows.into_iter().filter(|(key, _)| key.table() >= Some(TableId::FIRST_FOR_USERS)));
        rest = page.rest;
    }
    rows
}

async fn now(database: &Database) -> Epoch {
    database.begin_internal().snapshot().await.unwrap()
}

fn count_rows(world: &mut World) -> usize {
    let database = world.cluster.add_gateway();
    world.cluster.block_on(async { rows_at(&database, now(&database).await).await.len() })
}

/// Runs `statement` in one world after another, and `interrupt`s it later each time, until it has ended before that.
fn at_every_moment<T>(
    step_millis: usize,
    prepare: impl Fn() -> (World, Connection, Connection),
    statement: &str,
    interrupt: impl Fn(&mut World, &mut Connection) -> T,
    check: impl Fn(&mut World, &mut Connection, T, String),
) {
    for millis in (0..).step_by(step_millis) {
        let (mut world, mut worker, mut other) = prepare();
        let (database, mut working) = (worker.database.clone(), pin!(worker.ask(statement)));
        let moment = pin!(database.sleep(Duration::from_millis(millis)));
        if let Either::Left(_) = world.cluster.block_on(select(working.as_mut(), moment)) {
            return assert!(millis >= 5 * step_millis as u64, "it took only {millis} ms");
        }
        println!("at {millis} ms");
        let seen = interrupt(&mut world, &mut other);
        let answer = world.cluster.block_on(working);
        check(&mut world, &mut other, seen, answer);
    }
}

#[test]
fn a_load_is_attached_and_seen_all_at_once() {
    let (mut world, mut loader, mut other) = start();
    assert_eq!(world.ask(&mut loader, &format!("BEGIN; {LOAD}")), "BEGIN; INSERT 0 200");
    assert_eq!(world.ask(&mut loader, SUMS), LOADED);
    assert!(files(&world) > 3 * 6 && count_rows(&mut world) == 400, "{} files", files(&world));
    assert_eq!(world.ask(&mut other, "SELECT count(*) FROM t"), "0");
    assert_eq!(world.ask(&mut loader, "COMMIT"), "COMMIT");
    assert_eq!(world.ask(&mut other, SUMS), LOADED);
}

#[test]
fn a_load_waits_for_a_crowded_replica_but_not_for_ever() {
    let (mut world, mut loader, mut other) = start();
    let disks = Vec::from_iter(stores(&world).into_iter().map(|node| world.cluster.rows_of(node)));
    disks.iter().for_each(|disk| disk.set_crowded(true));
    let (database, mut loading) = (loader.database.clone(), pin!(loader.ask(LOAD)));
    let pause = pin!(database.sleep(Duration::from_secs(3)));
    assert!(matches!(world.cluster.block_on(select(loading.as_mut(), pause)), Either::Right(_)));
    assert_eq!(files(&world), 0);
    disks[1..].iter().for_each(|disk| disk.set_crowded(false));
    let began = database.now();
    assert_eq!(world.cluster.block_on(loading), "INSERT 0 200");
    let waited = database.now() - began;
    assert!((20..40).contains(&waited.as_secs()), "{waited:?}");
    assert_eq!(world.ask(&mut other, SUMS), LOADED);
}

#[test]
fn a_sorted_load_that_stays_small_is_committed_as_rows() {
    let mut world = World::on(Cluster::start_wide(|_| {}));
    world.bulk_sizes = BulkSizes { buffer_bytes: 16 << 10, least_bytes_for_files: 16 << 10, ..FILES };
    let mut loader = world.set_up(TABLE);
    world.ask(&mut loader, "SELECT pg_create_logical_replication_slot('s', 'test_decoding')");
    let twice = world.ask(&mut loader, &format!("{LOAD} UNION ALL SELECT 1, 1, 5000"));
    assert!(twice.contains("23505"), "{twice}");
    assert_eq!(world.ask(&mut loader, LOAD), "INSERT 0 200");
    assert_eq!((world.ask(&mut loader, SUMS), files(&world)), (LOADED.into(), 0));
    let insert = |id| format!("t: INSERT: hall:{} id:{id} code:{} note[text]:null", id % 3, 1000 - id);
    let expected = ["BEGIN".into()].into_iter().chain((1..=200).map(insert)).chain(["COMMIT".into()]);
    assert_eq!(consume(&mut world).unwrap(), Vec::from_iter(expected));
    world.ask(&mut loader, "CREATE TABLE many AS SELECT n FROM generate_series(1, 1000) n");
    assert!(files(&world) > 0);
}

#[test]
fn no_file_is_sent_until_the_cluster_has_been_upgraded() {
    let (mut world, mut loader, _) = start_on(Cluster::start_at(ClusterVersion::V9));
    assert_eq!(
        world.ask(&mut loader, &format!("{LOAD}; CREATE INDEX ON t (id)")),
        "INSERT 0 200; CREATE INDEX"
    );
    assert_eq!(world.ask(&mut loader, "CREATE INDEX ON t (code)"), "CREATE INDEX");
    assert_eq!((world.ask(&mut loader, SUMS), files(&world)), (LOADED.into(), 0));
}

#[test]
fn a_duplicate_is_found_in_any_run_and_after_the_files_have_ended() {
    let long_row = "CASE n WHEN 100 THEN repeat('x', 600) END";
    for (setting, note) in
        [("RESET ALL", "NULL"), ("SET temp_file_limit = '3kB'", "NULL"), ("RESET ALL", long_row)]
    {
        let (mut world, mut loader, _) = start();
        let load = |code: &str| {
            format!("INSERT INTO t SELECT n % 3, n, {code}, {note} FROM generate_series(1, 200) n")
        };
        world.ask(&mut loader, setting);
        for twin in [1, 99, 150, 199] {
            let twins = load(&format!("CASE n WHEN 200 THEN {twin} ELSE n END"));
            let error = world.cluster.block_on(loader.run(&twins)).unwrap_err();
            assert!(
                error.detail.as_ref().unwrap().ends_with(&format!(", {twin}) already exists.")),
                "{error}"
            );
        }
        let before = files(&world);
        assert_eq!(world.ask(&mut loader, &load("1000 - n")), "INSERT 0 200");
        assert_eq!(world.ask(&mut loader, SUMS), LOADED);
        world.tidy(&[&loader], 3);
        assert!(files(&world) > before && count_rows(&mut world) == 400, "{setting}, {note}");
    }
}

fn load_through(fault: impl Fn(&mut World)) {
    at_every_moment(
        9,
        start,
        LOAD,
        |world, _| fault(world),
        |world, other, (), answer| {
            assert_eq!((answer.as_str(), world.ask(other, SUMS).as_str()), ("INSERT 0 200", LOADED));
        },
    );
}

#[test]
fn a_load_outlasts_the_loss_of_a_disk_at_any_moment() {
    load_through(|world| world.cluster.replace_disk(stores(world)[0]));
}

#[test]
fn a_load_outlasts_a_restart_of_all_stores_at_any_moment() {
    load_through(|world| world.cluster.restart(Role::Storage));
}

#[test]
fn a_load_outlasts_a_restart_of_the_journals_at_any_moment() {
    load_through(|world| world.cluster.restart(Role::Journal));
}

fn lose_all_files(world: &mut World) {
    stores(world).into_iter().for_each(|node| world.cluster.rows_of(node).lose_kept_files());
    world.cluster.restart(Role::Storage);
}

#[test]
fn files_that_every_replica_has_lost_are_built_again() {
    load_through(lose_all_files);
}

#[test]
fn keys_whose_files_are_lost_with_their_load_are_mended() {
    for millis in (0..150).step_by(13) {
        let (mut world, mut loader, mut other) = start();
        let database = loader.database.clone();
        world.ask(&mut loader, "BEGIN");
        world
            .cluster
            .block_on(select(pin!(loader.ask(LOAD)), pin!(database.sleep(Duration::from_millis(millis)))));
        lose_all_files(&mut world);
        drop(loader);
        world.tidy(&[&other], 5);
        assert_eq!(count_rows(&mut world), 0, "at {millis} ms");
        assert_eq!(world.ask(&mut other, LOAD), "INSERT 0 200");
    }
}

/// That is what a continuous backup and a standby rely on.
#[test]
fn a_snapshot_at_any_moment_and_the_log_after_it_have_every_row() {
    let begin_backup = |world: &mut World, other: &mut Connection| {
        world.cluster.block_on(async {
            other.database.create_slot("backup", Bytes::new()).await.unwrap();
            let snapshot = now(&other.database).await;
            (snapshot, rows_at(&other.database, snapshot).await)
        })
    };
    at_every_moment(11, start, LOAD, begin_backup, |world, other, (snapshot, mut rows), _| {
        let database = &other.database;
        world.cluster.block_on(async {
            let query = LogQuery { keys: KeyRange::all(), tables: Tables::Only(vec![TableId::RUNS]) };
            let (end, mut log) = (now(database).await, database.read_log(query, snapshot));
            while log.position() < end {
                for change in log.next(end).await.unwrap().epochs.into_iter().flat_map(|(_, changes)| changes)
                {
                    let records = runs::unpack(&change.after.unwrap()).unwrap();
                    rows.extend(
                        Record::all_in(&records).map(|it| (it.key.into(), records.slice_ref(it.value))),
                    );
                }
            }
            assert!(rows.len() == 400 && rows == rows_at(database, end).await);
        });
    });
}

#[test]
fn a_consumer_gets_the_new_rows_in_their_order_and_none_of_the_copies() {
    for setting in ["RESET ALL", "SET temp_file_limit = '3kB'"] {
        let (mut world, mut loader, _) = start();
        world.ask(&mut loader, "SELECT pg_create_logical_replication_slot('s', 'test_decoding')");
        world.ask(&mut loader, setting);
        for first in [1, 201] {
            let (before, ids) = (files(&world), (first..first + 200).rev());
            let load = format!(
                "INSERT INTO t SELECT n % 3, n, n FROM generate_series({}, {first}, -1) n",
                first + 199
            );
            assert_eq!(world.ask(&mut loader, &load), "INSERT 0 200");
            let insert = |id| format!("t: INSERT: hall:{} id:{id} code:{id} note[text]:null", id % 3);
            let expected = ["BEGIN".into()].into_iter().chain(ids.map(insert)).chain(["COMMIT".into()]);
            assert_eq!(consume(&mut world).unwrap(), Vec::from_iter(expected));
            assert!(files(&world) > before);
        }
    }
}

#[test]
fn a_consumer_gets_the_new_rows_by_every_route_into_a_table_with_rows() {
    let routes = [
        ("batches", usize::MAX, "RESET ALL", 200),
        ("a spool that ends small", 16 << 10, "RESET ALL", 200),
        ("files", 16 << 10, "RESET ALL", 900),
        ("files and then batches", 16 << 10, "SET temp_file_limit = '8kB'", 900),
    ];
    for ((route, least_bytes_for_files, setting, rows), old_rows) in
        routes.into_iter().flat_map(|route| [0, 1, 900].map(|old_rows| (route, old_rows)))
    {
        let mut world = World::on(Cluster::start_wide(|_| {}));
        world.bulk_sizes = BulkSizes {
            buffer_bytes: 16 << 10,
            least_bytes_for_files,
            shared_table_bytes: 16 << 10,
            ..FILES
        };
        let mut loader = world.set_up(TABLE);
        world.ask(
            &mut loader,
            &format!("INSERT INTO t SELECT n % 3, -n, -n FROM generate_series(1, {old_rows}) n"),
        );
        world.ask(&mut loader, "SELECT pg_create_logical_replication_slot('s', 'test_decoding')");
        world.ask(&mut loader, setting);
        let load = format!("INSERT INTO t SELECT n % 3, n, n FROM generate_series({rows}, 1, -1) n");
        assert_eq!(world.ask(&mut loader, &load), format!("INSERT 0 {rows}"));
        let insert = |id| format!("t: INSERT: hall:{} id:{id} code:{id} note[text]:null", id % 3);
        let expected =
            ["BEGIN".into()].into_iter().chain((1..=rows).rev().map(insert)).chain(["COMMIT".into()]);
        assert!(consume(&mut world).unwrap() == Vec::from_iter(expected), "{route}, after {old_rows} rows");
    }
}

#[test]
fn a_slot_outlasts_files_that_every_replica_has_lost() {
    let prepare = || {
        let (mut world, mut loader, other) = start();
        world.ask(&mut loader, "SELECT pg_create_logical_replication_slot('s', 'test_decoding')");
        (world, loader, other)
    };
    at_every_moment(
        17,
        prepare,
        LOAD,
        |world, _| lose_all_files(world),
        |world, _, (), answer| {
            assert_eq!((answer.as_str(), consume(world).map(|lines| lines.len())), ("INSERT 0 200", Ok(202)));
        },
    );
}

const INDEX: &str = "CREATE INDEX by_id ON t ((id % 2), code) INCLUDE (note)";
/// They change an indexed column, an included one, a primary key and nothing that is indexed.
const CHANGES: [&str; 6] = [
    "UPDATE t SET code = code + 3000 WHERE (hall, id) = (1, 10)",
    "UPDATE t SET note = 'new' WHERE (hall, id) = (2, 20)",
    "UPDATE t SET id = 301 WHERE (hall, id) = (0, 30)",
    "DELETE FROM t WHERE (hall, id) = (1, 40)",
    "INSERT INTO t VALUES (0, 300, 5000)",
    "UPDATE t SET code = code + 3000 WHERE (hall, id) = (1, 10)",
];

fn index_beside_changes(adjust: fn(&mut simulator::Settings), delay_millis: u64, step_millis: usize) {
    let prepare = || {
        let (mut world, mut builder, other) = start_on(Cluster::start_wide(adjust));
        world.ask(&mut builder, LOAD);
        (world, builder, other)
    };
    let change = |world: &mut World, other: &mut Connection| {
        // The builder stands still meanwhile, perhaps with its turn at the table, so some of these may fail.
        world.ask(other, "SET lock_timeout = 50");
        CHANGES.iter().for_each(|change| _ = world.ask(other, change));
        world.cluster.block_on(other.wait(delay_millis));
    };
    at_every_moment(step_millis, prepare, INDEX, change, |world, other, (), answer| {
        assert_eq!(answer, "CREATE INDEX");
        let query = |odd: &str| format!("SELECT code, note FROM t WHERE {odd} IN (0, 1) ORDER BY 1");
        assert!(world.ask(other, &format!("EXPLAIN {}", query("id % 2"))).contains("by_id"));
        assert_eq!(world.ask(other, &query("id % 2")), world.ask(other, &query("(id + 0) % 2")));
        world.ask(other, "CREATE TABLE tidy (); DROP TABLE tidy");
        world.tidy(&[other], 2);
        assert_eq!((count_rows(world) / 3).to_string(), world.ask(other, "SELECT count(*) FROM t"));
        assert_eq!(count_rows(world) % 3, 0);
    });
}

#[test]
fn an_index_is_built_from_a_snapshot_beside_a_writer() {
    index_beside_changes(|_| {}, 0, 19);
    let (mut world, mut builder, _) = start();
    world.ask(&mut builder, LOAD);
    let before = files(&world);
    assert!(world.ask(&mut builder, INDEX) == "CREATE INDEX" && files(&world) > before);
}

#[test]
fn it_is_built_in_batches_if_the_change_log_has_forgotten_that_writer() {
    index_beside_changes(
        |settings| settings.storage.change_log_retention = Duration::from_millis(100),
        300,
        23,
    );
}
