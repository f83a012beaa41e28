//! Slots and streams on a simulated cluster, where a consumer can be away for as long as a story needs.

use std::pin::pin;
use std::time::Duration;

use crate::oids::replace_row;
use crate::support::{Connection, Transcript, World};
use context::replication::{epoch_before, lsn_after};
use futures_util::future::{Either, join, select};
use protocol::{Epoch, NodeId, Role};
use session::{BulkSizes, Stride};
use simulator::Cluster;
use types::Lsn;

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, n int DEFAULT 0)";
const CREATE_SLOT: &str = "SELECT slot_name FROM pg_create_logical_replication_slot('s', 'test_decoding')";

/// Takes all that the slot has, and confirms it. Each change is a line, without the names and types of columns.
pub fn consume(world: &mut World) -> Result<Vec<String>, String> {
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

#[test]
fn a_stream_stops_at_a_table_whose_definition_has_an_unknown_field() {
    let mut world = World::new();
    let mut writer = world.set_up(TABLE);
    run_all(&mut world, &mut writer, &[CREATE_SLOT]);
    let oid = world.ask(&mut writer, "SELECT 't'::regclass::oid").parse().unwrap();
    let whole = replace_row(&mut world, &writer, oid, catalog::format::tombstone().to_vec());
    let mut newer = whole.clone();
    let field = whole.windows(8).position(|name| name == b"not_null").unwrap();
    newer[field..][..8].copy_from_slice(b"policies");
    replace_row(&mut world, &writer, oid, newer);
    replace_row(&mut world, &writer, oid, whole);
    run_all(&mut world, &mut writer, &["INSERT INTO t VALUES (1)"]);
    for _ in 0..2 {
        let error = consume(&mut world).unwrap_err();
        assert!(
            error.contains(&format!("oid {oid} cannot be read")) && error.contains("policies"),
            "{error}"
        );
    }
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
    for publication in ["SELECT", "CREATE PUBLICATION p FOR TABLE t"] {
        run_all(&mut world, &mut loader, &[publication, "BEGIN", "DELETE FROM t", LOAD, "COMMIT"]);
        let changes = consume(&mut world).unwrap();
        let deleted = if publication == "SELECT" { 299 } else { 300 };
        let kinds = ["TRUNCATE", "DELETE", "INSERT"]
            .map(|kind| changes.iter().filter(|it| it.contains(kind)).count());
        assert_eq!((kinds, changes.len()), ([0, deleted, 300], deleted + 302));
        assert!(changes[deleted].contains("DELETE") && changes[deleted + 1].contains("INSERT"));
    }
}

/// What a consumer is sent for each script, without BEGIN and COMMIT.
fn check(world: &mut World, writer: &mut Connection, story: &[(&str, &str)]) {
    for (script, sent) in story {
        run_all(world, writer, &Vec::from_iter(script.split("; ")));
        let mut changes = consume(world).unwrap();
        changes.retain(|line| !["BEGIN", "COMMIT"].contains(&line.as_str()));
        assert_eq!(changes.join(", ").replace("t: ", ""), *sent, "{script}");
    }
}

#[test]
fn a_consumer_is_sent_what_the_application_did_in_its_order() {
    let mut world = World::new();
    let mut writer =
        world.set_up("CREATE TABLE t (id int PRIMARY KEY, n int); CREATE PUBLICATION p FOR TABLE t");
    run_all(&mut world, &mut writer, &["INSERT INTO t VALUES (1, 10)", CREATE_SLOT]);
    let story = [
        ("UPDATE t SET id = 2", "UPDATE: old-key: id:1 new-tuple: id:2 n:10"),
        (
            "BEGIN; INSERT INTO t VALUES (3, 0); DELETE FROM t WHERE id = 3; COMMIT",
            "INSERT: id:3 n:0, DELETE: id:3",
        ),
        ("BEGIN; DELETE FROM t; INSERT INTO t VALUES (2, 11); COMMIT", "DELETE: id:2, INSERT: id:2 n:11"),
        (
            "BEGIN; UPDATE t SET n = n + 1 WHERE id = 2; UPDATE t SET n = n + 2 WHERE id = 2; UPDATE t SET n = 0; COMMIT",
            "UPDATE: id:2 n:12, UPDATE: id:2 n:14, UPDATE: id:2 n:0",
        ),
        (
            "BEGIN; UPDATE t SET n = 1; SAVEPOINT s; UPDATE t SET id = 9; TRUNCATE t; ROLLBACK TO s; UPDATE t SET n = 2; COMMIT",
            "UPDATE: id:2 n:1, UPDATE: id:2 n:2",
        ),
        (
            "BEGIN; INSERT INTO t VALUES (4, 4); TRUNCATE t; SAVEPOINT s; ROLLBACK TO s; INSERT INTO t VALUES (5, 5); COMMIT",
            "INSERT: id:4 n:4, TRUNCATE: (no-flags), INSERT: id:5 n:5",
        ),
        ("CREATE TABLE u AS SELECT 7 AS n", "u: INSERT: n:7"),
    ];
    check(&mut world, &mut writer, &story);
}

#[test]
fn a_transaction_that_is_older_than_the_publication_and_the_slot_is_sent_as_it_was_done() {
    let mut world = World::new();
    let (mut writer, mut admin) = (world.set_up(TABLE), world.connect());
    run_all(&mut world, &mut writer, &["INSERT INTO t VALUES (1)", "BEGIN", "UPDATE t SET id = 2"]);
    run_all(&mut world, &mut admin, &["CREATE PUBLICATION p FOR TABLE t", CREATE_SLOT]);
    check(&mut world, &mut writer, &[("COMMIT", "UPDATE: old-key: id:1 new-tuple: id:2 n:0")]);
}

#[test]
fn a_change_is_sent_as_its_table_was_defined_then() {
    let mut world = World::new();
    let mut writer = world.set_up("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t");
    run_all(
        &mut world,
        &mut writer,
        &["CREATE TYPE old AS ENUM ('a')", "ALTER TABLE t ADD o old", CREATE_SLOT],
    );
    let story = [
        (
            "BEGIN; INSERT INTO t VALUES (1, 'a'); ALTER TYPE old RENAME VALUE 'a' TO 'b'; UPDATE t SET id = 1; COMMIT",
            "INSERT: id:1 o[old]:'a', UPDATE: id:1 o[old]:'b'",
        ),
        (
            "BEGIN; CREATE TYPE new AS ENUM ('c'); ALTER TABLE t ADD n new; UPDATE t SET n = 'c'; \
             ALTER TABLE t ALTER o TYPE text, DROP n; DROP TYPE old, new; COMMIT",
            "UPDATE: id:1 o[old]:'b' n[new]:'c'",
        ),
        (
            "BEGIN; INSERT INTO t VALUES (2, 'x'); ALTER TABLE t DROP o; ALTER TABLE t RENAME TO u; \
             INSERT INTO u VALUES (3); COMMIT",
            "INSERT: id:2 o[text]:'x', u: INSERT: id:3",
        ),
        ("BEGIN; DELETE FROM u WHERE id = 1; DROP TABLE u; COMMIT", "u: DELETE: id:1"),
    ];
    check(&mut world, &mut writer, &story);
}

#[test]
fn a_rewrite_sends_only_the_changes_around_it() {
    let (mut world, mut writer, _) = loading_world();
    run_all(
        &mut world,
        &mut writer,
        &[LOAD, "CREATE PUBLICATION p FOR TABLE t", "CREATE TYPE e AS ENUM ('a')", CREATE_SLOT],
    );
    let story = [
        ("ALTER TABLE t ALTER n TYPE e USING 'a', ALTER n DROP DEFAULT", ""),
        (
            "BEGIN; UPDATE t SET id = 0 WHERE id = 1; ALTER TABLE t ALTER n TYPE int USING 5; DROP TYPE e; \
             UPDATE t SET n = n + 1 WHERE id = 0; DELETE FROM t WHERE id = 2; COMMIT",
            "UPDATE: old-key: id:1 new-tuple: id:0 n[e]:'a', UPDATE: id:0 n:6, DELETE: id:2",
        ),
        ("TRUNCATE t; INSERT INTO t VALUES (1, 1)", "TRUNCATE: (no-flags), INSERT: id:1 n:1"),
        (
            "BEGIN; ALTER TABLE t ALTER n TYPE int USING n * 2; ALTER TABLE t REPLICA IDENTITY FULL; DELETE FROM t; COMMIT",
            "DELETE: id:1 n:2",
        ),
    ];
    run_all(&mut world, &mut writer, &["ALTER TABLE t ALTER n DROP DEFAULT"]);
    check(&mut world, &mut writer, &story);
    run_all(&mut world, &mut writer, &["BEGIN", LOAD, "ALTER TABLE t ALTER n TYPE text", "COMMIT"]);
    assert_eq!(consume(&mut world).map(|changes| changes.len()), Ok(302));
}

#[test]
fn the_rows_of_a_statement_come_in_an_order_that_breaks_no_unique_index() {
    let mut world = World::new();
    let mut writer = world
        .set_up("CREATE TABLE t (id int PRIMARY KEY, n int UNIQUE); INSERT INTO t VALUES (1, 1), (2, 2)");
    run_all(&mut world, &mut writer, &[CREATE_SLOT, "CREATE PUBLICATION p FOR TABLE t"]);
    let story = [
        ("UPDATE t SET n = n + 1", "UPDATE: id:2 n:3, UPDATE: id:1 n:2"),
        ("UPDATE t SET n = n - 1", "UPDATE: id:1 n:1, UPDATE: id:2 n:2"),
        (
            "UPDATE t SET id = id + 1",
            "UPDATE: old-key: id:2 new-tuple: id:3 n:2, UPDATE: old-key: id:1 new-tuple: id:2 n:1",
        ),
    ];
    check(&mut world, &mut writer, &story);
    assert_eq!(world.ask(&mut writer, "UPDATE t SET n = 3 - n"), "ERROR 23505");
    assert_eq!(world.ask(&mut writer, "UPDATE t SET id = 5 - id"), "ERROR 23505");
    run_all(&mut world, &mut writer, &["DROP PUBLICATION p"]);
    check(
        &mut world,
        &mut writer,
        &[("UPDATE t SET n = 3 - n", "DELETE: id:2, UPDATE: id:3 n:1, INSERT: id:2 n:2")],
    );
    run_all(&mut world, &mut writer, &["UPDATE t SET id = 5 - id"]);
    assert_eq!(consume(&mut world).map(|changes| changes.len()), Ok(5));
}

#[test]
fn a_stream_stops_where_its_publication_is_missing_and_then_loses_nothing() {
    let mut world = World::new();
    let mut writer = world.set_up(TABLE);
    let slot = "SELECT pg_create_logical_replication_slot('s', 'pgoutput')";
    run_all(&mut world, &mut writer, &["CREATE PUBLICATION p FOR TABLE t", slot]);
    let start = |name| {
        format!("START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names '{name}')")
    };
    let (mut consumer, mut transcript) =
        (world.connect_for_replication(), Transcript::consuming_until(Lsn(u64::MAX)));
    let rename = async {
        writer.wait(500).await;
        writer.ask("ALTER PUBLICATION p RENAME TO q").await;
        writer.ask("INSERT INTO t VALUES (1)").await;
        writer.ask("DROP PUBLICATION q").await;
        writer.ask("INSERT INTO t VALUES (2)").await;
    };
    let (stopped, ()) =
        world.cluster.block_on(join(consumer.session.replicate(&start("p"), &mut transcript), rename));
    assert_eq!(stopped.unwrap_err().to_string(), "42704: publication \"p\" does not exist");

    run_all(&mut world, &mut writer, &["CREATE PUBLICATION q FOR TABLE t"]);
    let end = world.ask(&mut writer, "SELECT pg_current_wal_lsn()");
    let mut transcript = Transcript::consuming_until(end.parse().unwrap());
    world.cluster.block_on(consumer.session.replicate(&start("q"), &mut transcript)).unwrap();
    assert_eq!(transcript.lines.iter().filter(|line| line.starts_with('I')).count(), 2);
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

const CREATE_PGOUTPUT_SLOT: &str = "SELECT pg_create_logical_replication_slot('s', 'pgoutput')";

/// Takes all that the slot has for the publication `p`. Returns how many truncations, inserts, updates and deletes came.
fn count_published(world: &mut World) -> [usize; 4] {
    let (counts, outcome) = follow_publications(world, "p");
    outcome.unwrap();
    counts
}

/// Likewise for `names`, and says how the stream ended.
fn follow_publications(world: &mut World, names: &str) -> ([usize; 4], Result<(), String>) {
    let mut consumer = world.connect_for_replication();
    let end = world.ask(&mut consumer, "SELECT pg_current_wal_lsn()");
    let mut transcript = Transcript::consuming_until(end.parse().unwrap());
    let start =
        format!("START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names '{names}')");
    let outcome = world.cluster.block_on(consumer.session.replicate(&start, &mut transcript));
    let count = |tag| transcript.lines.iter().filter(|line| line.starts_with(tag)).count();
    (['T', 'I', 'U', 'D'].map(count), outcome.map_err(|error| error.to_string()))
}

#[test]
fn a_large_change_comes_row_by_row_whether_or_not_its_table_is_in_a_publication() {
    let (mut world, mut writer, _) = loading_world();
    run_all(&mut world, &mut writer, &[LOAD, CREATE_SLOT]);
    let mut kinds = |world: &mut World, statements| {
        run_all(world, &mut writer, statements);
        let changes = consume(world).unwrap();
        ["TRUNCATE", "INSERT", "UPDATE"].map(|kind| changes.iter().filter(|it| it.contains(kind)).count())
    };
    assert_eq!(kinds(&mut world, &["UPDATE t SET n = id"]), [0, 0, 300]);
    assert_eq!(kinds(&mut world, &["INSERT INTO t SELECT generate_series(301, 600)"]), [0, 300, 0]);
    assert_eq!(kinds(&mut world, &["CREATE PUBLICATION p FOR TABLE t", "UPDATE t SET n = -id"]), [0, 0, 600]);
    assert_eq!(kinds(&mut world, &["INSERT INTO t SELECT generate_series(601, 900)"]), [0, 300, 0]);
}

/// What `script` sends to `test_decoding`, with each run of inserts in order, and whether `t` has got other storage.
fn sent_after_a_load(mut world: World, mut writer: Connection, script: &str) -> (Vec<String>, bool) {
    const STORAGE: &str = "SELECT relfilenode FROM pg_class WHERE relname = 't'";
    run_all(&mut world, &mut writer, &[LOAD, CREATE_SLOT]);
    let storage = world.ask(&mut writer, STORAGE);
    let mut sent = Vec::from_iter(script.split("; ").map(|statement| world.ask(&mut writer, statement)));
    sent.extend(consume(&mut world).unwrap());
    let is_insert = |line: &String| line.contains(": INSERT:");
    sent.chunk_by_mut(|one, next| is_insert(one) && is_insert(next)).for_each(<[_]>::sort);
    (sent, world.ask(&mut writer, STORAGE) != storage)
}

#[test]
fn a_load_that_copies_old_rows_is_sent_to_test_decoding_as_an_ordinary_one_is() {
    let scripts = [
        "MORE",
        "BEGIN; UPDATE t SET n = n + 1 WHERE id = 1; DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (0); MORE; COMMIT",
        "BEGIN; MORE; UPDATE t SET n = n + 1 WHERE id = 1; UPDATE t SET id = 0 WHERE id = 400; DELETE FROM t WHERE id = 2; COMMIT",
        "BEGIN; MORE; DELETE FROM t WHERE id = 400; INSERT INTO t SELECT id + 1000, id FROM t; COMMIT",
        "BEGIN; SAVEPOINT s; MORE; ROLLBACK TO s; UPDATE t SET n = 1 WHERE id = 1; MORE; COMMIT",
        "BEGIN; MORE; SAVEPOINT s; INSERT INTO t SELECT generate_series(300, 900); ROLLBACK TO s; COMMIT",
        "INSERT INTO t SELECT generate_series(300, 900); BEGIN; MORE; ROLLBACK; MORE",
        "BEGIN; TRUNCATE t; INSERT INTO t VALUES (1); MORE; COMMIT",
        "BEGIN; DELETE FROM t; INSERT INTO t SELECT generate_series(1, 300); MORE; COMMIT",
        "BEGIN; MORE; TRUNCATE t; INSERT INTO t VALUES (1); COMMIT",
        "BEGIN; MORE; DROP TABLE t; COMMIT",
        "BEGIN; ALTER TABLE t ADD m int DEFAULT 5; MORE; ALTER TABLE t ALTER n TYPE text; ALTER TABLE t RENAME TO u; COMMIT",
        "ALTER TABLE t DROP CONSTRAINT t_pkey; INSERT INTO t TABLE t",
        "BEGIN; MORE; CREATE PUBLICATION p FOR TABLE t; UPDATE t SET n = 1 WHERE id = 1; COMMIT",
    ];
    for script in scripts.map(|it| it.replace("MORE", "INSERT INTO t SELECT generate_series(301, 600)")) {
        let (mut ordinary, (world, loader, _)) =
            (World::on(Cluster::start_adjusted(|_| {})), loading_world());
        let writer = ordinary.set_up(TABLE);
        let (sent, is_replaced) = sent_after_a_load(world, loader, &script);
        assert_eq!(sent, sent_after_a_load(ordinary, writer, &script).0, "{script}");
        assert!(is_replaced && sent.len() > 300, "{script}");
    }
}

#[test]
fn a_large_write_fails_if_its_table_is_watched_by_the_time_of_its_commit() {
    let watchers = [
        (["SELECT", "SELECT"], "COMMIT"),
        (["SELECT", "CREATE PUBLICATION p FOR TABLE t"], "COMMIT"),
        ([CREATE_PGOUTPUT_SLOT, "CREATE PUBLICATION p"], "COMMIT"),
        ([CREATE_PGOUTPUT_SLOT, "CREATE PUBLICATION p FOR ALL TABLES"], "ERROR 40001"),
    ];
    for ([earlier, meanwhile], outcome) in watchers {
        let (mut world, mut writer, mut admin) = loading_world();
        run_all(&mut world, &mut writer, &[LOAD, earlier, "BEGIN", "UPDATE t SET n = id"]);
        run_all(&mut world, &mut admin, &[meanwhile]);
        assert_eq!(world.ask(&mut writer, "COMMIT"), outcome, "{earlier}; {meanwhile}");
    }
}

/// The writer's commit waits for a row that the holder has locked, and that then runs `meanwhile`. Returns how it ends.
fn commit_overtaken_by(world: &mut World, write: &[&str], meanwhile: &[&str]) -> String {
    commit_overtaken_after(world, write, &[], meanwhile)
}

/// Likewise, with `earlier` run between the write and its commit.
fn commit_overtaken_after(world: &mut World, write: &[&str], earlier: &[&str], meanwhile: &[&str]) -> String {
    let (mut writer, mut holder) = (world.connect(), world.connect());
    run_all(world, &mut writer, &[&["BEGIN"], write, &["UPDATE till SET n = n + 1 WHERE id = 1"]].concat());
    run_all(world, &mut holder, earlier);
    run_all(world, &mut holder, &["BEGIN", "SELECT FROM till WHERE id = 1 FOR UPDATE"]);
    let overtake = async {
        holder.wait(300).await;
        for statement in meanwhile.iter().chain(&["COMMIT"]) {
            assert!(!holder.ask(statement).await.starts_with("ERROR"), "{statement}");
        }
    };
    world.cluster.block_on(join(writer.ask("COMMIT"), overtake)).0
}

fn world_with_till() -> (World, Connection) {
    let mut world = World::new();
    let admin = world.set_up(
        "CREATE TABLE t (id int PRIMARY KEY, body text); INSERT INTO t VALUES (1); CREATE TABLE other (id int);
         CREATE TABLE till (id int PRIMARY KEY, n int); INSERT INTO till VALUES (1, 0)",
    );
    (world, admin)
}

/// It overwrites too much of its own for a change list that nobody needs.
const LARGE_WRITE: &str =
    "DO $$ BEGIN FOR i IN 1..20 LOOP UPDATE t SET body = repeat('x', 500000); END LOOP; END $$";
const MOVE: &str = "UPDATE t SET id = 2, body = ''";

#[test]
fn a_commit_that_a_new_slot_overtakes_is_sent_as_it_was_or_fails() {
    let (mut world, _) = world_with_till();
    assert_eq!(commit_overtaken_by(&mut world, &[MOVE], &[CREATE_SLOT]), "COMMIT");
    let changes = consume(&mut world).unwrap();
    assert!(changes.len() == 4 && changes[1].starts_with("t: UPDATE"), "{changes:?}");

    let (mut world, _) = world_with_till();
    assert_eq!(commit_overtaken_by(&mut world, &[LARGE_WRITE, MOVE], &[CREATE_SLOT]), "ERROR 40001");
    assert_eq!(consume(&mut world), Ok(Vec::new()));
}

#[test]
fn a_large_commit_fails_only_if_what_overtakes_it_would_send_its_table() {
    let publish = "CREATE PUBLICATION p FOR TABLE t";
    for (earlier, meanwhile, outcome) in [
        (CREATE_PGOUTPUT_SLOT, publish, "ERROR 40001"),
        (CREATE_PGOUTPUT_SLOT, "CREATE PUBLICATION p FOR ALL TABLES", "ERROR 40001"),
        (CREATE_PGOUTPUT_SLOT, "CREATE PUBLICATION p FOR TABLES IN SCHEMA public", "ERROR 40001"),
        (CREATE_PGOUTPUT_SLOT, "CREATE PUBLICATION p FOR TABLE other", "COMMIT"),
        (CREATE_PGOUTPUT_SLOT, "CREATE VIEW v AS TABLE t", "COMMIT"),
        ("CREATE PUBLICATION p FOR TABLE other", CREATE_PGOUTPUT_SLOT, "COMMIT"),
    ] {
        let (mut world, _) = world_with_till();
        assert_eq!(
            commit_overtaken_after(&mut world, &[LARGE_WRITE, MOVE], &[earlier], &[meanwhile]),
            outcome,
            "{meanwhile}"
        );
    }
}

/// Storage cannot confirm a key that is only touched, as that of a publication's member is.
#[test]
fn a_large_commit_whose_checkers_are_lost_sends_no_net_effect_whenever_its_table_is_published() {
    let insert = "INSERT INTO t SELECT id, repeat('x', 250000) FROM generate_series(2, 41) id;
                  UPDATE t SET body = '' WHERE id > 1";
    // Such a transaction catches up with the present, as a load does.
    let migrate = "CREATE TABLE new (id int)";
    let stories: [(&[&str], &[&str]); 2] =
        [(&[insert], &["ERROR 40001"]), (&[insert, migrate], &["ERROR 40001", "COMMIT"])];
    for (write, outcomes) in stories {
        let mut answers = Vec::new();
        for steps in 0.. {
            let (mut world, mut admin) = world_with_till();
            let mut writer = world.connect();
            run_all(&mut world, &mut admin, &["CREATE PUBLICATION p"]);
            run_all(&mut world, &mut writer, &[&["BEGIN"], write].concat());
            run_all(&mut world, &mut admin, &[CREATE_PGOUTPUT_SLOT]);
            world.cluster.block_on(admin.wait(2_000));
            world.cluster.restart(Role::Checker);
            world.cluster.block_on(admin.wait(2_000));
            let mut committing = pin!(writer.ask("COMMIT"));
            let moment = pin!(world.cluster.clock().sleep(Duration::from_micros(700) * steps));
            if let Either::Left((answer, _)) = world.cluster.block_on(select(committing.as_mut(), moment)) {
                answers.push(answer);
                break;
            }
            run_all(&mut world, &mut admin, &["ALTER PUBLICATION p ADD TABLE t"]);
            answers.push(world.cluster.block_on(committing));
            assert_eq!(count_published(&mut world), [0; 4], "after {steps} steps of {write:?}");
        }
        answers.dedup();
        assert_eq!(answers, outcomes, "{write:?}");
    }
}

#[test]
fn a_large_write_beside_a_slot_comes_as_it_was_whenever_its_table_is_published() {
    let (publish, other) = ("CREATE PUBLICATION p FOR TABLE t", "INSERT INTO other VALUES (1)");
    for (meanwhile, later) in [(publish, "SELECT"), ("SELECT", publish)] {
        let (mut world, mut admin) = world_with_till();
        run_all(&mut world, &mut admin, &["CREATE PUBLICATION q FOR TABLE other", CREATE_PGOUTPUT_SLOT]);
        let write = [other, LARGE_WRITE, "SAVEPOINT s", MOVE, other, "ROLLBACK TO s", other, MOVE];
        assert_eq!(commit_overtaken_by(&mut world, &write, &[meanwhile]), "COMMIT");
        run_all(&mut world, &mut admin, &[later]);
        assert_eq!(follow_publications(&mut world, "p,q"), ([0, 2, 21, 0], Ok(())), "{meanwhile}");
    }
}

#[test]
fn a_large_write_to_a_new_table_fails_if_all_tables_are_published_meanwhile() {
    let (mut world, mut writer, mut admin) = loading_world();
    let story = ["DROP TABLE t", CREATE_PGOUTPUT_SLOT, "BEGIN", TABLE, LOAD, "UPDATE t SET n = id"];
    run_all(&mut world, &mut writer, &story);
    run_all(&mut world, &mut admin, &["CREATE PUBLICATION p FOR ALL TABLES"]);
    assert_eq!(world.ask(&mut writer, "COMMIT"), "ERROR 40001");
}

#[test]
fn a_huge_write_commits_although_a_new_slot_is_waiting_for_it() {
    for create_slot in [CREATE_SLOT, CREATE_PGOUTPUT_SLOT] {
        let (mut world, mut writer, mut admin) = loading_world();
        run_all(&mut world, &mut writer, &[LOAD, "BEGIN", "UPDATE t SET n = id"]);
        run_all(&mut world, &mut admin, &["CREATE PUBLICATION p FOR TABLE t"]);
        let finish = async {
            writer.wait(500).await;
            [writer.ask("UPDATE t SET n = -id").await, writer.ask("COMMIT").await]
        };
        assert_eq!(world.cluster.block_on(join(admin.ask(create_slot), finish)).1, ["UPDATE 300", "COMMIT"]);
        match create_slot {
            CREATE_SLOT => assert_eq!(consume(&mut world), Ok(Vec::new())),
            _ => assert_eq!(count_published(&mut world), [0; 4]),
        }
    }
}

#[test]
fn a_huge_write_comes_row_by_row_while_the_publication_that_was_last_asked_for_is_missing() {
    let (mut world, mut writer, _) = loading_world();
    let publish = "CREATE PUBLICATION p FOR TABLE t";
    run_all(&mut world, &mut writer, &[LOAD, CREATE_PGOUTPUT_SLOT, publish]);
    assert_eq!(count_published(&mut world), [0; 4]);
    run_all(&mut world, &mut writer, &["DROP PUBLICATION p", "UPDATE t SET n = id", publish]);
    assert_eq!(count_published(&mut world), [0, 0, 300, 0]);
}

/// Nobody could know that the table would be sent, so only the net effect is known. It is neither sent nor passed over.
#[test]
fn a_stream_stops_at_a_huge_write_from_before_its_publication() {
    let stories: [&[&str]; 4] = [
        &["UPDATE t SET n = id"],
        &["INSERT INTO t SELECT generate_series(301, 600)"],
        &["BEGIN", "DELETE FROM t", LOAD, "COMMIT"],
        &["CREATE PUBLICATION p", "DROP PUBLICATION p", "DELETE FROM t WHERE id > 1"],
    ];
    let stop = "42704: publication \"p\" did not exist at a very large write to \"t\"";
    for story in stories {
        let (mut world, mut writer, _) = loading_world();
        run_all(
            &mut world,
            &mut writer,
            &[&[LOAD, "CREATE PUBLICATION q", CREATE_PGOUTPUT_SLOT], story].concat(),
        );
        run_all(&mut world, &mut writer, &["CREATE PUBLICATION p FOR TABLE t"]);
        for _ in 0..2 {
            assert_eq!(follow_publications(&mut world, "q,p"), ([0; 4], Err(stop.into())), "{story:?}");
        }
        // As the hint says.
        assert_eq!(follow_publications(&mut world, "q"), ([0; 4], Ok(())));
        run_all(&mut world, &mut writer, &["INSERT INTO t VALUES (0)"]);
        assert_eq!(follow_publications(&mut world, "q,p"), ([0, 1, 0, 0], Ok(())));
    }
}

#[test]
fn a_huge_transaction_commits_while_a_publication_is_missing_and_stops_no_stream_of_other_tables() {
    let (mut world, mut writer, _) = loading_world();
    let publish = "CREATE PUBLICATION p FOR TABLE other";
    let story = [LOAD, "CREATE TABLE other (id int)", publish, CREATE_PGOUTPUT_SLOT, "DROP PUBLICATION p"];
    run_all(&mut world, &mut writer, &story);
    let story = [
        "BEGIN",
        "UPDATE t SET n = id",
        "INSERT INTO other VALUES (1)",
        "UPDATE t SET n = 0",
        "COMMIT",
        publish,
    ];
    run_all(&mut world, &mut writer, &story);
    assert_eq!(count_published(&mut world), [0, 1, 0, 0]);
}

#[test]
fn a_change_is_sent_by_its_publication_as_that_was_then() {
    let (mut world, mut writer, _) = loading_world();
    run_all(&mut world, &mut writer, &[LOAD, "CREATE PUBLICATION p FOR TABLE t", CREATE_PGOUTPUT_SLOT]);
    let [out, back] = ["ALTER PUBLICATION p DROP TABLE t", "ALTER PUBLICATION p ADD TABLE t"];
    let [one, all] = ["UPDATE t SET n = n + 1 WHERE id = 1", "UPDATE t SET n = id"];
    let stories: [(&[&str], usize); 6] = [
        (&[one, out, one, "ALTER TABLE t ADD m int", one, back, one], 2),
        (&[out, all, back], 0),
        (&[one, out, all, back, one], 2),
        (&[one, "DROP PUBLICATION p", one, "CREATE PUBLICATION p", one, back], 2),
        (&[one, "SAVEPOINT s", out, "ROLLBACK TO s", one], 2),
        (
            &[
                one,
                "ALTER PUBLICATION p RENAME TO q",
                "CREATE PUBLICATION p FOR TABLE t",
                "DROP PUBLICATION q",
                one,
            ],
            2,
        ),
    ];
    for (story, updates) in stories {
        run_all(&mut world, &mut writer, &[&["BEGIN"], story, &["COMMIT"]].concat());
        assert_eq!(count_published(&mut world), [0, 0, updates, 0], "{story:?}");
    }
    run_all(&mut world, &mut writer, &["BEGIN", out, all, back, one]);
    assert_eq!(world.ask(&mut writer, "COMMIT"), "ERROR 54000");
    run_all(&mut world, &mut writer, &["BEGIN", out, "TRUNCATE t", back, "TRUNCATE t", "COMMIT", LOAD]);
    assert_eq!(count_published(&mut world), [1, 300, 0, 0]);
    let mute = "ALTER PUBLICATION p SET (publish = 'insert')";
    run_all(&mut world, &mut writer, &["BEGIN", one, "DROP TABLE t", mute, "COMMIT"]);
    assert_eq!(count_published(&mut world), [0, 0, 1, 0]);
}

#[test]
fn a_table_that_lives_for_one_transaction_is_sent_to_the_slots_of_its_own_database() {
    let (mut world, mut writer, _) = loading_world();
    run_all(&mut world, &mut writer, &["CREATE DATABASE other", "DROP TABLE t", CREATE_SLOT]);
    let mut stranger = world.connect_to("other", "ledgerline").unwrap();
    let story = ["BEGIN", TABLE, LOAD, "UPDATE t SET id = 0 WHERE id = 1", "DROP TABLE t", "COMMIT"];
    run_all(&mut world, &mut stranger, &story);
    assert_eq!(consume(&mut world), Ok(Vec::new()));
    run_all(&mut world, &mut writer, &story);
    assert_eq!(consume(&mut world).map(|changes| changes.len()), Ok(303));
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
fn a_consumer_whose_slot_is_taken_over_is_sent_no_later_commit() {
    let mut world = World::new();
    let mut writer = world.set_up("CREATE TABLE t (id int PRIMARY KEY)");
    run_all(&mut world, &mut writer, &["SELECT pg_create_logical_replication_slot('s', 'test_decoding')"]);
    let (mut first, mut transcript) =
        (world.connect_for_replication(), Transcript::consuming_until("FFFFFFFF/0".parse().unwrap()));
    let mut stream =
        Box::pin(first.session.replicate("START_REPLICATION SLOT s LOGICAL 0/0", &mut transcript));
    world.cluster.block_on(select(&mut stream, Box::pin(writer.wait(1000))));
    assert!(consume(&mut world).unwrap_err().starts_with("55006"));
    world.silence_gateways();
    assert_eq!(consume(&mut world), Ok(Vec::new()));
    run_all(&mut world, &mut writer, &["INSERT INTO t VALUES (1)"]);
    let ended = world.cluster.block_on(select(stream, Box::pin(writer.wait(5000))));
    assert!(matches!(&ended, futures_util::future::Either::Left((Err(error), _)) if error.code == "55006"));
    drop(ended);
    assert!(transcript.lines.iter().all(|line| !line.contains("INSERT")), "{:?}", transcript.lines);
    assert_eq!(consume(&mut world).unwrap(), ["BEGIN", "t: INSERT: id:1", "COMMIT"]);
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

#[test]
fn rows_beyond_a_streams_budget_wait_in_a_file_and_come_out_the_same() {
    let stream = |buffer_bytes| {
        let mut world = World::new();
        let mut writer = world.set_up(
            "CREATE TABLE files (id int PRIMARY KEY, n int, body text); ALTER TABLE files REPLICA IDENTITY FULL;
             INSERT INTO files SELECT i, 0, repeat(i::text, 200) FROM generate_series(1, 40) i",
        );
        let changes =
            "UPDATE files SET n = n + 1 WHERE id < 20; UPDATE files SET body = body || 'x' WHERE id > 10;
                       DELETE FROM files WHERE id % 2 = 0";
        run_all(&mut world, &mut writer, &[CREATE_SLOT, changes]);
        world.bulk_sizes.buffer_bytes = buffer_bytes;
        consume(&mut world).unwrap()
    };
    let held = stream(1 << 20);
    assert_eq!(held.len(), 2 + 19 + 30 + 20);
    assert_eq!(stream(1_000), held);
}

#[test]
fn changes_beyond_a_streams_budget_are_sorted_in_a_file_and_come_out_the_same() {
    let stream = |buffer_bytes| {
        let mut world = World::new();
        let mut writer =
            world.set_up("CREATE TABLE t (id int PRIMARY KEY, n int UNIQUE); CREATE TABLE u (n int)");
        let changes = "INSERT INTO t SELECT i, i FROM generate_series(1, 200) i; UPDATE t SET n = n + 1; TRUNCATE u;
                       UPDATE t SET id = -id WHERE id > 150; INSERT INTO u VALUES (1); DELETE FROM t WHERE id % 2 = 0";
        run_all(&mut world, &mut writer, &[CREATE_SLOT, changes]);
        world.bulk_sizes.buffer_bytes = buffer_bytes;
        consume(&mut world).unwrap()
    };
    let held = stream(1 << 20);
    assert_eq!(held.len(), 2 + 200 + 200 + 1 + 50 + 1 + 100);
    assert_eq!(stream(5_000), held);
}

/// What the slot is sent of `statements`, with the usual sizes or with ones at which nearly every write is staged.
fn sent_of(statements: &[String], is_staged: bool) -> Vec<String> {
    let mut world = if is_staged { loading_world().0 } else { World::new() };
    let tables = "CREATE TABLE a (id int PRIMARY KEY, n int DEFAULT 0, code int UNIQUE);
                  CREATE TABLE b (LIKE a INCLUDING ALL); ALTER TABLE b REPLICA IDENTITY FULL;
                  CREATE TABLE log (n int); CREATE PUBLICATION p FOR TABLE log; CREATE DATABASE other";
    let mut writer = world.connect();
    run_all(&mut world, &mut writer, &tables.split(';').chain([CREATE_SLOT]).collect::<Vec<_>>());
    let mut sent = Vec::new();
    for statement in statements {
        match statement.as_str() {
            "consume" => sent.extend(consume(&mut world).unwrap()),
            _ => run_all(&mut world, &mut writer, &[statement]),
        }
    }
    sent.extend(consume(&mut world).unwrap());
    sent
}

#[test]
fn the_rows_of_a_load_are_sent_in_their_order_whatever_its_size() {
    for rows in [3, 30, 300] {
        let query = format!("SELECT i AS id FROM generate_series(1, {rows}) i");
        let (insert, create) = (format!("INSERT INTO a {query}"), format!("CREATE TABLE c AS {query}"));
        let beside_old = vec!["INSERT INTO a VALUES (0)".into(), insert.clone()];
        for statements in
            [vec![insert.clone()], vec![format!("TRUNCATE a; {insert}")], vec![create], beside_old]
        {
            let id = |line: &String| line.split_once("INSERT: id:")?.1.split(' ').next()?.parse::<i32>().ok();
            let ids: Vec<_> = sent_of(&statements, true).iter().filter_map(id).filter(|id| *id > 0).collect();
            assert_eq!(ids, Vec::from_iter(1..=rows), "{statements:?}");
        }
    }
}

#[test]
fn the_rows_of_a_load_are_sent_in_their_order_whenever_the_disk_is_full() {
    for files_to_refuse in [1, 12, 40, 150, u64::MAX] {
        let (mut world, mut loader, _) = loading_world();
        run_all(&mut world, &mut loader, &[CREATE_SLOT, LOAD]);
        world.files_to_refuse = files_to_refuse;
        let wanted = Vec::from_iter((1..=300).map(|id| format!("t: INSERT: id:{id} n:0")));
        let sent = consume(&mut world).unwrap();
        assert_eq!(sent[1..sent.len() - 1], wanted, "{files_to_refuse}");
    }
}

#[test]
fn a_transaction_that_is_staged_is_sent_as_an_ordinary_one_is() {
    for seed in 1..=12u64 {
        let mut state = seed;
        let mut roll = |sides: usize| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            (state >> 33) as usize % sides
        };
        let mut statements = vec!["BEGIN".to_string()];
        for new in (1..=40).map(|turn| turn * 1000) {
            let (t, some) = (["a", "b"][roll(2)], format!("id % {} = 0", 1 + roll(5)));
            let one = format!("id = (SELECT max(id) FROM {t})");
            let values = Vec::from_iter((new..new + 30).map(|id| format!("({id}, 0, {id})"))).join(", ");
            let choices = [
                format!("INSERT INTO {t} VALUES {values}"),
                format!("INSERT INTO {t} VALUES {values}"),
                format!("INSERT INTO {t} SELECT i, 0, i FROM generate_series({new}, {new} + 60) i"),
                format!("UPDATE {t} SET n = n + 1 WHERE {some}"),
                format!("UPDATE {t} SET n = n + 1 WHERE id = {new} - 1000"),
                format!("UPDATE {t} SET n = {new} WHERE {some}"),
                format!("UPDATE {t} SET id = -id WHERE {some}"),
                format!("UPDATE {t} SET code = {new} WHERE {one}"),
                format!("DELETE FROM {t} WHERE {some}"),
                format!("DELETE FROM {t} WHERE {one}"),
                format!("INSERT INTO log VALUES ({new})"),
                format!("SAVEPOINT s|UPDATE {t} SET n = -1|ROLLBACK TO s|RELEASE s"),
                [format!("TRUNCATE {t}"), format!("ALTER TABLE {t} ALTER n TYPE bigint")][roll(2)].clone(),
                ["consume", "COMMIT|BEGIN"][roll(2)].to_string(),
            ];
            statements.extend(choices[roll(choices.len())].split('|').map(String::from));
        }
        statements.push("COMMIT".into());
        let (staged, ordinary) = (sent_of(&statements, true), sent_of(&statements, false));
        let difference = staged.iter().zip(&ordinary).enumerate().find(|(_, (left, right))| left != right);
        assert_eq!((difference, staged.len()), (None, ordinary.len()), "seed {seed}");
    }
}

/// The rows of `a` and `b` at a consumer that applies `sent` change by change, and checks the unique columns each time.
fn applied(sent: &[String], is_n_unique: bool) -> Vec<String> {
    let mut rows = std::collections::BTreeMap::<(&str, i64), [&str; 2]>::new();
    for line in sent.iter().filter(|line| line.starts_with("a:") || line.starts_with("b:")) {
        let (table, words) = (&line[..1], Vec::from_iter(line.split(' ')));
        let values = |name: &str| {
            Vec::from_iter(
                words.iter().filter(|it| it.starts_with(name)).filter_map(|it| Some(it.split_once(':')?.1)),
            )
        };
        let ids = Vec::from_iter(values("id:").iter().map(|id| id.parse::<i64>().unwrap()));
        match words[1] {
            "TRUNCATE:" => rows.retain(|key, _| key.0 != table),
            "INSERT:" => {}
            _ => assert!(rows.remove(&(table, ids[0])).is_some(), "{line}"),
        }
        if matches!(words[1], "INSERT:" | "UPDATE:") {
            let n = values("n:").pop().unwrap();
            let code = values("code:").pop().unwrap();
            assert!(
                code == "null" || rows.iter().all(|(key, row)| key.0 != table || row[1] != code),
                "{line}"
            );
            assert!(
                !is_n_unique || n == "null" || rows.iter().all(|(key, row)| key.0 != table || row[0] != n),
                "{line}"
            );
            assert!(rows.insert((table, ids[ids.len() - 1]), [n, code]).is_none(), "{line}");
        }
    }
    rows.into_iter().map(|((table, id), [n, code])| format!("{table} {id} {n} {code}")).collect()
}

#[test]
fn a_huge_update_whose_rows_take_over_unique_values_is_sent_so_that_each_change_can_be_applied() {
    for t in ["a", "b"] {
        let statements = [
            format!("INSERT INTO {t} SELECT i, 0, i FROM generate_series(1, 300) i"),
            format!("UPDATE {t} SET id = id + 1"),
            "BEGIN".into(),
            format!("UPDATE {t} SET code = 301 - code"),
            format!("UPDATE {t} SET id = id * 2, n = 1"),
            "COMMIT".into(),
        ];
        let wanted = Vec::from_iter((1..=300).map(|i| format!("{t} {} 1 {}", 2 * (i + 1), 301 - i)));
        assert_eq!(applied(&sent_of(&statements, true), false), wanted);
    }
}

/// Its writer has too little memory for an ordinary update of all 120 rows of `a` or `b`.
fn world_of_wide_rows(t: &str) -> (World, Connection) {
    let mut world = World::new();
    let stride = Stride { batch_bytes: 32 << 10, batches_in_flight: 4 };
    world.bulk_sizes =
        BulkSizes { stride, gentle_stride: stride, changed_bytes: 1024, ..BulkSizes::default() };
    let mut writer = world.set_up(
        "CREATE TABLE a (id int PRIMARY KEY, n int, code int UNIQUE, filler text); CREATE UNIQUE INDEX ON a ((-n));
         CREATE TABLE b (LIKE a INCLUDING ALL); ALTER TABLE b REPLICA IDENTITY FULL",
    );
    let load = format!("INSERT INTO {t} SELECT i, i, i, repeat('x', 4000) FROM generate_series(0, 119) i");
    run_all(&mut world, &mut writer, &[CREATE_SLOT, &load, "SET statement_memory_limit = '1MB'"]);
    (world, writer)
}

#[test]
fn random_huge_updates_of_unique_values_leave_a_consumer_with_the_table() {
    for seed in 1..=8u64 {
        let mut state = seed;
        let mut roll = |sides: usize| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            (state >> 33) as usize % sides
        };
        let t = ["a", "b"][roll(2)];
        let (mut world, mut writer) = world_of_wide_rows(t);
        run_all(&mut world, &mut writer, &["BEGIN", &format!("UPDATE {t} SET code = code + 1")]);
        for _ in 0..12 {
            let (column, other) = [("id", "code"), ("code", "n"), ("n", "id")][roll(3)];
            let new = [" + 1", " # 1", " # 7", " * -1", " - 50"].map(|it| format!("{column}{it}"));
            let update = format!("UPDATE {t} SET {column} = {}", new[roll(5)]);
            let choices = [
                update.clone(),
                format!("{update}, {other} = {other} # 3"),
                format!("UPDATE {t} SET {column} = {column} # 1 WHERE {column} & 2 = 0"),
                format!("UPDATE {t} SET code = nullif(code + 1, {})", roll(100)),
                format!("UPDATE {t} SET n = n + 1 WHERE n = (SELECT max(n) FROM {t})|{update}"),
                format!("DELETE FROM {t} WHERE id % 31 = {}|{update}", roll(31)),
                format!("SAVEPOINT s|{update}|ROLLBACK TO s"),
                format!("{update}|COMMIT|BEGIN"),
            ];
            run_all(&mut world, &mut writer, &Vec::from_iter(choices[roll(choices.len())].split('|')));
        }
        run_all(&mut world, &mut writer, &["COMMIT"]);
        let row = format!("concat_ws(' ', '{t}', id, n, coalesce(code::text, 'null'))");
        let table = world.ask(&mut writer, &format!("SELECT string_agg({row}, ',' ORDER BY id) FROM {t}"));
        let sent = consume(&mut world).unwrap();
        assert!(
            sent.iter().filter(|line| line.contains("INSERT")).count() >= 120 + 119,
            "no update was huge"
        );
        assert_eq!(applied(&sent, true).join(","), table, "seed {seed}");
    }
}

/// A publication may leave out deletes or inserts, so its subscriber could not follow.
#[test]
fn a_huge_update_that_is_told_as_deletes_and_inserts_fails_if_its_table_is_published_first() {
    for members in ["TABLE a", "TABLES IN SCHEMA public", "ALL TABLES"] {
        for (seconds, new, outcome) in
            [(0, "id + 1", "ERROR 40001"), (90, "id + 1", "ERROR 40001"), (0, "-id", "COMMIT")]
        {
            let (mut world, mut writer) = world_of_wide_rows("a");
            let mut admin = world.connect();
            run_all(&mut world, &mut writer, &["BEGIN", &format!("UPDATE a SET id = {new}")]);
            run_all(&mut world, &mut admin, &[&format!("CREATE PUBLICATION p FOR {members}")]);
            world.tidy(&[&writer, &admin], seconds);
            assert_eq!(world.ask(&mut writer, "COMMIT"), outcome, "{members}, {new}, {seconds}");
        }
    }
}

#[test]
fn a_huge_update_is_not_told_as_deletes_and_inserts_while_a_publication_is_missing() {
    let (mut world, mut writer) = world_of_wide_rows("a");
    let slots = [
        "SELECT pg_drop_replication_slot('s')",
        "SELECT pg_create_logical_replication_slot('all_tables', 'test_decoding')",
        "CREATE PUBLICATION p",
        CREATE_PGOUTPUT_SLOT,
    ];
    run_all(&mut world, &mut writer, &slots);
    count_published(&mut world);
    run_all(&mut world, &mut writer, &["UPDATE a SET id = id + 1", "DROP PUBLICATION p"]);
    assert_eq!(world.ask(&mut writer, "UPDATE a SET id = id + 1"), "ERROR 54000");
    run_all(&mut world, &mut writer, &["UPDATE a SET id = -id"]);
}

const SWAP: &str = "UPDATE t SET id = 3 - id";

fn world_of_two_rows() -> (World, Connection) {
    let mut world = World::new();
    let mut writer =
        world.set_up("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 2)");
    run_all(&mut world, &mut writer, &[CREATE_PGOUTPUT_SLOT]);
    (world, writer)
}

#[test]
fn a_swap_of_keys_fails_if_its_table_is_published_first() {
    let others = ["CREATE TABLE u (); ALTER PUBLICATION p ADD TABLE u", "CREATE PUBLICATION q"];
    let own = [
        "ALTER PUBLICATION p ADD TABLE t",
        "ALTER PUBLICATION p ADD TABLES IN SCHEMA public",
        "CREATE PUBLICATION q FOR ALL TABLES",
    ];
    for (statement, outcome) in
        others.map(|it| (it, "COMMIT")).into_iter().chain(own.map(|it| (it, "ERROR 40001")))
    {
        for seconds in [0, 90] {
            let (mut world, mut writer) = world_of_two_rows();
            let mut admin = world.connect();
            run_all(&mut world, &mut writer, &["CREATE PUBLICATION p", "BEGIN", SWAP]);
            run_all(&mut world, &mut admin, &[statement]);
            world.tidy(&[&writer, &admin], seconds);
            assert_eq!(world.ask(&mut writer, "COMMIT"), outcome, "{statement}, {seconds}");
        }
    }
}

#[test]
fn a_swap_of_keys_is_refused_while_a_publication_is_missing() {
    let (mut world, mut writer) = world_of_two_rows();
    run_all(&mut world, &mut writer, &["CREATE PUBLICATION p"]);
    count_published(&mut world);
    run_all(&mut world, &mut writer, &[SWAP, "DROP PUBLICATION p"]);
    assert_eq!(world.ask(&mut writer, SWAP), "ERROR 23505");
}

#[test]
fn rows_under_an_exclusion_constraint_are_sent_in_an_order_that_keeps_it() {
    let mut world = World::new();
    let mut writer = world.set_up(
        "CREATE TABLE stays (id int PRIMARY KEY, n int, EXCLUDE USING gist (int4range(n, n + 2) WITH &&));
         INSERT INTO stays VALUES (1, 2), (2, 4), (3, 6), (4, 8); CREATE PUBLICATION p FOR TABLE stays",
    );
    run_all(
        &mut world,
        &mut writer,
        &[CREATE_SLOT, "UPDATE stays SET n = n + 1", "UPDATE stays SET n = n - 3"],
    );
    let changes = consume(&mut world).unwrap();
    let ids = changes.iter().filter_map(|line| line.strip_prefix("stays: UPDATE: id:")?.chars().next());
    assert_eq!(String::from_iter(ids), "43211234");
    assert_eq!(world.ask(&mut writer, "UPDATE stays SET n = 6 - n"), "ERROR 23P01");
}

#[test]
fn a_swap_of_keys_that_no_subscriber_is_owed_stops_no_stream() {
    let publish = "CREATE PUBLICATION p FOR TABLE t";
    let update = "UPDATE t SET n = 0";
    for story in [
        &["BEGIN", update, "SAVEPOINT s", SWAP, "ROLLBACK TO s", "COMMIT", publish][..],
        &["CREATE PUBLICATION p", "BEGIN", SWAP, "ALTER PUBLICATION p ADD TABLE t", update, "COMMIT"],
        &[
            "CREATE PUBLICATION p FOR TABLE t",
            "BEGIN",
            "ALTER PUBLICATION p DROP TABLE t",
            SWAP,
            "ALTER PUBLICATION p ADD TABLE t",
            update,
            "COMMIT",
        ],
        &["CREATE PUBLICATION p", SWAP, "ALTER PUBLICATION p ADD TABLE t", update],
    ] {
        let (mut world, mut writer) = world_of_two_rows();
        run_all(&mut world, &mut writer, story);
        assert_eq!(count_published(&mut world), [0, 0, 2, 0], "{story:?}");
    }
}

#[test]
fn a_later_publication_stops_the_stream_at_updates_that_are_told_as_deletes_and_inserts() {
    for actions in ["insert", "update", "delete", "insert, update", "insert, update, delete"] {
        let (mut huge, mut writer) = world_of_wide_rows("a");
        let slots = [
            "SELECT pg_drop_replication_slot('s')",
            "SELECT pg_create_logical_replication_slot('all_tables', 'test_decoding')",
            CREATE_PGOUTPUT_SLOT,
        ];
        run_all(&mut huge, &mut writer, &slots);
        for ((mut world, mut writer), update) in
            [((huge, writer), "UPDATE a SET id = id # 1"), (world_of_two_rows(), SWAP)]
        {
            let publish = format!("CREATE PUBLICATION p FOR ALL TABLES WITH (publish = '{actions}')");
            run_all(&mut world, &mut writer, &[update, &publish]);
            let (counts, outcome) = follow_publications(&mut world, "p");
            assert_eq!(counts, [0; 4], "{actions}, {update}");
            assert!(outcome.unwrap_err().contains("did not exist at an exchange"), "{actions}, {update}");
        }
    }
}

#[test]
fn a_swap_of_keys_stops_the_stream_of_a_publication_that_its_transaction_goes_on_to_make() {
    for start in [&["BEGIN"][..], &["CREATE PUBLICATION p", "BEGIN", "DROP PUBLICATION p"]] {
        let (mut world, mut writer) = world_of_two_rows();
        run_all(&mut world, &mut writer, start);
        run_all(&mut world, &mut writer, &[SWAP, "CREATE PUBLICATION p FOR TABLE t", "COMMIT"]);
        assert!(follow_publications(&mut world, "p").1.unwrap_err().contains("did not exist at an exchange"));
    }
}
