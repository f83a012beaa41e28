//! Slots and streams on a simulated cluster, where a consumer can be away for as long as a story needs.

mod support;

use std::time::Duration;

use executor::replication::{epoch_before, lsn_after};
use futures_util::future::{join, select};
use protocol::{Epoch, NodeId, Role};
use session::{BulkSizes, Stride};
use simulator::Cluster;
use support::{Connection, Transcript, World};
use types::Lsn;

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, n int DEFAULT 0)";
const CREATE_SLOT: &str = "SELECT slot_name FROM pg_create_logical_replication_slot('s', 'test_decoding')";

/// Takes all that the slot has, and confirms it. Each change is a line, without the names and types of columns.
fn consume(world: &mut World) -> Result<Vec<String>, String> {
    let mut consumer = world.connect_for_replication();
    let end = world.ask(&mut consumer, "SELECT pg_current_wal_lsn()");
    let mut transcript = Transcript::consuming_until(end.parse().unwrap());
    let start = "START_REPLICATION SLOT s LOGICAL 0/0 (\"include-xids\" '0')";
    world
        .cluster
        .block_on(consumer.session.replicate(start, &mut transcript))
        .map_err(|error| error.to_string())?;
    let changes = transcript.lines.into_iter().take_while(|line| line != "COPY 0");
    Ok(changes.map(|line| line.replace("table public.", "").replace("[integer]", "")).collect())
}

fn run_all(world: &mut World, connection: &mut Connection, statements: &[&str]) {
    for statement in statements {
        assert!(!world.ask(connection, statement).starts_with("ERROR"), "{statement}");
    }
}

#[test]
fn old_changes_are_read_under_the_catalog_of_their_time_after_storage_has_forgotten_it() {
    let mut world =
        World::on(Cluster::start_adjusted(|settings| settings.storage.retention = Duration::from_secs(1)));
    let mut writer = world.set_up(TABLE);
    let story = [
        CREATE_SLOT,
        "INSERT INTO t VALUES (1, 5)",
        "ALTER TABLE t RENAME n TO m",
        "UPDATE t SET m = m + 2",
        "ALTER TABLE t REPLICA IDENTITY FULL",
        "DELETE FROM t",
        "DROP TABLE t",
    ];
    run_all(&mut world, &mut writer, &story);
    world.cluster.block_on(writer.wait(5_000));
    world.cluster.restart(Role::Storage);
    let changes = consume(&mut world).unwrap().join(", ");
    assert_eq!(
        changes,
        "BEGIN, t: INSERT: id:1 n:5, COMMIT, BEGIN, t: UPDATE: id:1 m:7, COMMIT, BEGIN, t: DELETE: id:1 m:7, COMMIT"
    );
    assert_eq!(consume(&mut world), Ok(Vec::new()));
}

fn loading_world() -> (World, Connection, Connection) {
    let mut world = World::on(Cluster::start_adjusted(|settings| {
        settings.storage.row_log_trim_interval = Duration::from_millis(100);
    }));
    let stride = Stride { batch_bytes: 512, batches_in_flight: 12 };
    world.bulk_sizes = BulkSizes {
        stride,
        gentle_stride: stride,
        buffer_bytes: 1024,
        shared_table_bytes: 1024,
        changed_bytes: 1024,
        ..BulkSizes::default()
    };
    let (loader, other) = (world.set_up(TABLE), world.connect());
    (world, loader, other)
}

const LOAD: &str = "INSERT INTO t SELECT generate_series(1, 300)";

#[test]
fn a_bulk_load_comes_whole_with_its_commit_though_the_consumer_has_confirmed_past_its_rows() {
    let (mut world, mut loader, mut other) = loading_world();
    run_all(&mut world, &mut other, &[CREATE_SLOT]);
    run_all(
        &mut world,
        &mut loader,
        &["BEGIN", LOAD, "ROLLBACK", "BEGIN", LOAD, "DELETE FROM t WHERE id = 7"],
    );
    assert_eq!(consume(&mut world), Ok(Vec::new()));
    run_all(&mut world, &mut other, &["SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())"]);
    world.cluster.block_on(loader.wait(1_000));
    run_all(&mut world, &mut loader, &["COMMIT"]);
    let changes = consume(&mut world).unwrap();
    assert_eq!(changes.iter().filter(|line| line.contains("INSERT")).count(), 300);
    assert_eq!((changes[0].as_str(), changes[301..].join(", ")), ("BEGIN", "t: DELETE: id:7, COMMIT".into()));

    // This load finds the table empty only because of its own transaction.
    run_all(&mut world, &mut loader, &["BEGIN", "DELETE FROM t", LOAD, "COMMIT"]);
    let changes = consume(&mut world).unwrap();
    assert_eq!((changes[1].as_str(), changes.len()), ("t: TRUNCATE: (no-flags)", 303));
}

#[test]
fn a_slot_may_stop_at_any_epoch_around_the_start_of_a_load() {
    let (mut world, mut loader, mut other) = loading_world();
    run_all(&mut world, &mut other, &[CREATE_SLOT]);
    let mut present = |world: &mut World| {
        epoch_before(world.ask(&mut other, "SELECT pg_current_wal_lsn()").parse().unwrap()).0
    };
    let first = present(&mut world);
    run_all(&mut world, &mut loader, &["BEGIN", LOAD]);
    for epoch in first..present(&mut world) {
        let advance = format!("SELECT pg_replication_slot_advance('s', '{}')", lsn_after(Epoch(epoch)));
        run_all(&mut world, &mut other, &[&advance]);
    }
    world.cluster.block_on(loader.wait(1_000));
    run_all(&mut world, &mut loader, &["COMMIT"]);
    assert_eq!(consume(&mut world).map(|changes| changes.len()), Ok(302));
}

#[test]
fn a_large_change_is_a_truncation_and_new_rows_unless_its_table_is_in_a_publication() {
    let (mut world, mut writer, _) = loading_world();
    run_all(&mut world, &mut writer, &[LOAD, CREATE_SLOT]);
    let mut kinds = |world: &mut World, statements| {
        run_all(world, &mut writer, statements);
        let changes = consume(world).unwrap();
        ["TRUNCATE", "INSERT", "UPDATE"].map(|kind| changes.iter().filter(|it| it.contains(kind)).count())
    };
    assert_eq!(kinds(&mut world, &["UPDATE t SET n = id"]), [1, 300, 0]);
    assert_eq!(kinds(&mut world, &["INSERT INTO t SELECT generate_series(301, 600)"]), [1, 600, 0]);
    assert_eq!(kinds(&mut world, &["CREATE PUBLICATION p FOR TABLE t", "UPDATE t SET n = -id"]), [0, 0, 600]);
    assert_eq!(kinds(&mut world, &["INSERT INTO t SELECT generate_series(601, 900)"]), [0, 300, 0]);
}

#[test]
fn a_new_slot_waits_for_a_load_that_began_before_the_log() {
    let (mut world, mut loader, mut other) = loading_world();
    run_all(&mut world, &mut loader, &["BEGIN", LOAD]);
    let commit = async {
        loader.wait(2_000).await;
        loader.ask("COMMIT").await
    };
    assert_eq!(world.cluster.block_on(join(other.ask(CREATE_SLOT), commit)), ("s".into(), "COMMIT".into()));
    assert_eq!(consume(&mut world), Ok(Vec::new()));
}

#[test]
fn a_consumer_that_is_too_far_behind_is_told_so() {
    let mut world = World::on(Cluster::start_adjusted(|settings| {
        settings.storage.row_log_retention = Duration::from_secs(20);
    }));
    let mut writer = world.set_up(TABLE);
    run_all(&mut world, &mut writer, &[CREATE_SLOT, "INSERT INTO t VALUES (1)"]);
    let status = "SELECT wal_status FROM pg_replication_slots";
    assert_eq!(world.ask(&mut writer, status), "reserved");
    world.cluster.block_on(writer.wait(40_000));
    assert_eq!(world.ask(&mut writer, status), "lost");
    assert_eq!(
        consume(&mut world),
        Err("55000: can no longer get changes from replication slot \"s\"".into())
    );
    run_all(&mut world, &mut writer, &["INSERT INTO t VALUES (2)", "SELECT pg_drop_replication_slot('s')"]);
}

#[test]
fn a_temporary_slot_goes_with_its_session() {
    let mut world = World::new();
    let (mut owner, mut other) = (world.connect(), world.connect());
    let count = "SELECT count(*) FROM pg_replication_slots";
    // Only the other gateway tidies, as if the owner's had died.
    let tidy_awhile = |world: &mut World, other: &Connection| {
        world.cluster.block_on(select(Box::pin(other.engine.clone().tidy()), Box::pin(other.wait(40_000))));
    };
    run_all(&mut world, &mut owner, &["SELECT pg_create_logical_replication_slot('s', 'pgoutput', true)"]);
    tidy_awhile(&mut world, &other);
    assert_eq!(world.ask(&mut other, "SELECT pg_drop_replication_slot('s')"), "ERROR 55006");
    drop(owner);
    tidy_awhile(&mut world, &other);
    assert_eq!(world.ask(&mut other, count), "0");
}

#[test]
fn slots_and_publications_take_their_privileges() {
    let mut world = World::new();
    let mut admin = world
        .set_up("CREATE TABLE t (id int PRIMARY KEY); CREATE USER clerk; CREATE USER feeder REPLICATION");
    let (mut clerk, mut feeder) = (world.connect_as("clerk"), world.connect_as("feeder"));
    for refused in [CREATE_SLOT, "CREATE PUBLICATION p", "CREATE PUBLICATION p FOR ALL TABLES"] {
        assert_eq!(world.ask(&mut clerk, refused), "ERROR 42501", "{refused}");
    }
    run_all(&mut world, &mut feeder, &[CREATE_SLOT]);
    run_all(
        &mut world,
        &mut admin,
        &["GRANT CREATE ON DATABASE ledgerline TO clerk", "CREATE PUBLICATION p FOR TABLE t"],
    );
    run_all(
        &mut world,
        &mut clerk,
        &["CREATE PUBLICATION own WITH (publish = 'insert')", "ALTER PUBLICATION own RENAME TO q"],
    );
    for refused in
        ["ALTER PUBLICATION q ADD TABLE t", "DROP PUBLICATION p", "SELECT pg_drop_replication_slot('s')"]
    {
        assert_eq!(world.ask(&mut clerk, refused), "ERROR 42501", "{refused}");
    }
    let listed = "SELECT pubname, tablename FROM pg_publication_tables";
    assert_eq!(world.ask(&mut admin, listed), "p | t");
    run_all(&mut world, &mut admin, &["CREATE DATABASE other", "DROP TABLE t"]);
    assert_eq!(world.ask(&mut admin, listed), "");
    let mut elsewhere = world.connect_to("other", "ledgerline").unwrap();
    assert_eq!(world.ask(&mut elsewhere, "SELECT count(*) FROM pg_publication"), "0");
}

/// Whether the slot keeps the log from before `lsn`, which keeps drained storage nodes from leaving.
fn keeps_log_before(world: &mut World, connection: &mut Connection, lsn: &str) -> bool {
    consume(world).unwrap();
    let kept_from = world.ask(connection, "SELECT restart_lsn FROM pg_replication_slots");
    kept_from.parse::<Lsn>().unwrap() < lsn.parse().unwrap()
}

#[test]
fn a_slot_neither_waits_nor_keeps_the_log_for_a_load_that_it_would_not_send() {
    let temporary = format!("CREATE TEMPORARY TABLE t (id int); {LOAD}");
    for (database, work) in
        [("other", LOAD), ("ledgerline", &temporary), ("ledgerline", "CREATE INDEX ON filled (id)")]
    {
        let (mut world, _, mut admin) = loading_world();
        let filled = "CREATE TABLE filled AS SELECT generate_series(1, 300) id";
        run_all(&mut world, &mut admin, &["CREATE DATABASE other", filled]);
        let mut loader = world.connect_to(database, "ledgerline").unwrap();
        let table = "CREATE TABLE IF NOT EXISTS t (id int)";
        run_all(&mut world, &mut loader, &[table, "BEGIN", work]);
        run_all(&mut world, &mut admin, &[CREATE_SLOT]);
        run_all(&mut world, &mut loader, &["COMMIT", "DROP TABLE t", table, "BEGIN", work]);
        let after_load = world.ask(&mut admin, "SELECT pg_current_wal_lsn()");
        assert!(!keeps_log_before(&mut world, &mut admin, &after_load), "{work} in {database}");
    }
}

#[test]
fn a_load_lets_go_of_the_log_once_its_gateway_is_known_to_have_lost_it() {
    let (mut world, mut loader, mut admin) = loading_world();
    run_all(&mut world, &mut admin, &[CREATE_SLOT]);
    run_all(&mut world, &mut loader, &["BEGIN", LOAD]);
    let after_load = world.ask(&mut admin, "SELECT pg_current_wal_lsn()");

    // The loader's engine does not tidy, so it renews no lease, but it still says that it has one.
    world.tidy(&[&admin], 80);
    assert!(keeps_log_before(&mut world, &mut admin, &after_load), "a live load was given up");

    drop(loader);
    world.silent_gateways.borrow_mut().push(NodeId(99));
    world.tidy(&[&admin], 80);
    assert!(keeps_log_before(&mut world, &mut admin, &after_load), "a load that may be alive was given up");

    world.silent_gateways.borrow_mut().clear();
    world.tidy(&[&admin], 50);
    assert!(!keeps_log_before(&mut world, &mut admin, &after_load));
}

#[test]
fn a_consumer_gets_past_a_load_that_failed_on_a_row_that_was_there_twice() {
    let (mut world, mut loader, _) = loading_world();
    run_all(&mut world, &mut loader, &["CREATE INDEX ON t (n)", CREATE_SLOT]);
    for twice in 1..=20 {
        let load = format!(
            "INSERT INTO t SELECT id, -id FROM generate_series(1, 300) id,
                generate_series(1, CASE id WHEN 10 * {twice} THEN 2 ELSE 1 END)"
        );
        assert_eq!(world.ask(&mut loader, &load), "ERROR 23505");
    }
    assert_eq!(consume(&mut world), Ok(Vec::new()));
}
