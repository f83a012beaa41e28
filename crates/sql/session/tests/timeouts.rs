//! A read waits for two seconds in all, whatever it waits for.

use std::pin::pin;
use std::time::Duration;

use crate::support::{Connection, Transcript, World};
use futures_util::future::{Either, join_all, join3, select};
use protocol::Role;

const TABLE: &str = "CREATE TABLE t (a int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 2)";

#[track_caller]
fn assert_gives_up_in_time(world: &mut World, connection: &mut Connection, query: &str) {
    let began = world.cluster.clock().now();
    assert_eq!(world.ask(connection, query), "ERROR 40001");
    let waited = world.cluster.clock().now() - began;
    assert!(waited <= Duration::from_secs(2), "{query} waited {waited:?}");
}

#[test]
fn sessions_that_queue_for_the_catalog_do_not_each_wait_afresh() {
    let mut world = World::new();
    world.set_up("CREATE TABLE t (a int PRIMARY KEY)");
    let first = world.connect();
    let connections = [first.neighbour(), first.neighbour(), first];
    world.cluster.pause(Role::Storage);

    let clock = world.cluster.clock();
    let reads = connections.into_iter().zip(0..).map(async |(mut connection, place)| {
        connection.wait(300 * place).await;
        let began = clock.now();
        (connection.ask("SELECT * FROM t").await, clock.now() - began)
    });
    for (answer, waited) in world.cluster.block_on(join_all(reads)) {
        assert_eq!(answer, "ERROR 40001");
        assert!(waited <= Duration::from_secs(2), "it waited {waited:?}");
    }
}

#[test]
fn a_read_after_the_snapshot_has_passed_a_change_of_schema_is_still_a_read() {
    let mut world = World::new();
    let (mut rival, mut reader) = (world.set_up(TABLE), world.connect());
    world.ask(&mut reader, "BEGIN; SELECT 1");
    world.ask(&mut rival, "CREATE TABLE unrelated (); UPDATE t SET n = 7 WHERE a = 1");
    assert_eq!(world.ask(&mut reader, "SELECT n FROM t WHERE a = 1 FOR UPDATE"), "7");
    world.cluster.pause(Role::Storage);
    assert_gives_up_in_time(&mut world, &mut reader, "SELECT n FROM t WHERE a = 2");
}

#[test]
fn a_query_that_locks_waits_for_storage_no_longer_than_any_other() {
    let mut world = World::new();
    let mut reader = world.set_up(TABLE);
    world.ask(&mut reader, "SELECT 1");
    world.cluster.pause(Role::Storage);
    assert_gives_up_in_time(&mut world, &mut reader, "SELECT n FROM t WHERE a = 1 FOR UPDATE");
}

/// The sequencer is out of reach for a while, and then storage for good.
#[test]
fn the_wait_for_the_newest_rights_is_part_of_the_statements() {
    let mut world = World::new();
    let mut owner = world.set_up(&format!("{TABLE}; CREATE USER alice; GRANT SELECT ON t TO alice"));
    let mut alice = world.connect_as("alice");
    world.ask(&mut alice, "BEGIN; SELECT 1");
    world.ask(&mut owner, "CREATE TABLE unrelated ()");
    let mut neighbour = alice.neighbour();
    world.ask(&mut neighbour, "SELECT 1");
    world.cluster.pause(Role::Storage);
    world.cluster.pause(Role::Sequencer);

    let clock = world.cluster.clock();
    let began = clock.now();
    let mut read = pin!(alice.ask("SELECT n FROM t WHERE a = 1"));
    world.cluster.block_on(select(read.as_mut(), pin!(neighbour.wait(1000))));
    world.cluster.restart(Role::Sequencer);
    assert_eq!(world.cluster.block_on(read), "ERROR 40001");
    assert!(clock.now() - began <= Duration::from_secs(2), "it waited {:?}", clock.now() - began);
}

/// Storage stands still for four seconds, from the third second of a query on.
#[test]
fn a_long_query_outlasts_a_stall_only_if_its_client_has_asked_for_that() {
    let slow = "SELECT (SELECT n FROM t WHERE a = wanted) FROM generate_series(1, 2) wanted WHERE pg_sleep(wanted) IS NOT NULL";
    for (before, query, outcome) in [
        ("SET ledgerline.patient_reads = on", slow.to_owned(), true),
        ("SET ledgerline.patient_reads = on; BEGIN READ ONLY", format!("COPY ({slow}) TO STDOUT"), true),
        ("SELECT 1", slow.to_owned(), false),
        ("BEGIN READ ONLY", format!("COPY ({slow}) TO STDOUT"), false),
    ] {
        let mut world = World::new();
        let (mut reader, other) = (world.set_up(TABLE), world.connect());
        world.ask(&mut reader, before);
        let mut read = pin!(reader.ask(&query));
        world.cluster.block_on(select(read.as_mut(), pin!(other.wait(2_500))));
        world.cluster.pause(Role::Storage);
        let answer = match world.cluster.block_on(select(read.as_mut(), pin!(other.wait(4_000)))) {
            Either::Left((answer, _)) => answer,
            Either::Right(_) => {
                let storage: Vec<_> = world.cluster.topology().nodes_in(Role::Storage).collect();
                storage.into_iter().for_each(|node| world.cluster.world.pause(node, false));
                world.cluster.block_on(read)
            }
        };
        assert_eq!(answer != "ERROR 40001", outcome, "{before}: {answer}");
    }
}

/// Storage stands still for most of the limit before each of two lookups.
#[test]
fn only_a_short_read_has_one_limit_for_all_of_its_lookups() {
    let lookups =
        "(SELECT n FROM t WHERE a = wanted) FROM generate_series(1, 2) wanted WHERE pg_sleep(1) IS NOT NULL";
    let after_a_scan =
        lookups.replace("(1, 2)", "(1, (SELECT count(*) / 1000 FROM many WHERE random() < 2))");
    let after_a_count = lookups.replace("(1, 2)", "(1, (SELECT count(*) / 5000 FROM most))");
    // The second page of a scan is asked for as bulk if the first was slow.
    let short_scans =
        lookups.replace("n FROM t WHERE a = wanted", "max(n * random()) FROM few WHERE wanted > random()");
    // Each of its rows fills a page.
    let long_rows = |what| {
        lookups.replace("n FROM t WHERE a = wanted", &format!("{what} FROM wide WHERE a = 1 + 0 * wanted"))
    };
    let within_a_scan = "(SELECT n FROM t WHERE a = wide.n) FROM wide WHERE a = 1 AND body > '' AND pg_sleep(1) IS NOT NULL LIMIT 2";
    for (query, outcome) in [
        (format!("SELECT {}", long_rows("max(length(body) * random())")), "ERROR 40001"),
        (format!("SELECT {}", long_rows("count(*)")), "ERROR 40001"),
        (format!("SELECT {within_a_scan}"), "ERROR 40001"),
        (format!("SELECT {lookups}"), "ERROR 40001"),
        (format!("SELECT {short_scans}"), "ERROR 40001"),
        (format!("SELECT {after_a_scan}"), "1; 2"),
        (format!("SELECT {after_a_count}"), "1; 2"),
        (format!("INSERT INTO many SELECT {lookups}"), "INSERT 0 2"),
    ] {
        let mut world = World::new();
        let mut reader = world.set_up(&format!(
            "{TABLE}; CREATE TABLE many AS SELECT generate_series(1, 2000) n;
            CREATE TABLE few (a int, n int, PRIMARY KEY (a, n)); INSERT INTO few SELECT 1, generate_series(1, 300);
            CREATE TABLE most (LIKE few INCLUDING ALL); INSERT INTO most SELECT 1, generate_series(1, 10000);
            CREATE TABLE wide (a int, n int, body text, PRIMARY KEY (a, n));
            INSERT INTO wide SELECT 1, generate_series(1, 3), repeat('x', 1100000)"
        ));
        let (clock, storage) =
            (world.cluster.clock(), Vec::from_iter(world.cluster.topology().nodes_in(Role::Storage)));
        let mut read = pin!(futures_util::future::maybe_done(reader.ask(&query)));
        for (is_paused, milliseconds) in
            [(false, 900), (true, 1600), (false, 900), (true, 1700), (false, 3000)]
        {
            storage.iter().for_each(|&node| world.cluster.world.pause(node, is_paused));
            let going_on = async {
                read.as_mut().await;
                std::future::pending::<()>().await
            };
            world
                .cluster
                .block_on(select(pin!(going_on), pin!(clock.sleep(Duration::from_millis(milliseconds)))));
        }
        assert_eq!(read.take_output().unwrap(), outcome, "{query}");
    }
}

#[test]
fn a_transaction_that_is_cancelled_between_two_tries_is_not_told_to_retry() {
    const STEPS: [&str; 2] =
        ["SELECT n * 0, pg_sleep(0.004) IS NULL FROM t WHERE a = 2", "UPDATE t SET n = -n WHERE a = 1"];
    let mut world = World::new();
    let (mut own, mut rival, clock) = (world.set_up(TABLE), world.connect(), world.cluster.clock());
    // It loses its first tries, and pauses for up to a millisecond after the second. So some of these times fall in that pause.
    for (micros, is_pipeline) in (4000..20_000).step_by(100).flat_map(|it| [(it, true), (it, false)]) {
        let (canceller, mut transcript) = (own.session.canceller(), Transcript::default());
        let run = async {
            match is_pipeline {
                true => own.pipeline(&STEPS.map(|text| (text, &[][..])), &mut transcript).await,
                false => own.run(&STEPS.join("; ")).await.map(drop),
            }
        };
        let cancel = async {
            clock.sleep(Duration::from_micros(micros)).await;
            canceller.cancel();
        };
        let interfere = async {
            for _ in 0..8 {
                rival.ask("UPDATE t SET n = n + 1 WHERE a IN (1, 2)").await;
                rival.wait(1).await;
            }
        };
        let code =
            world.cluster.block_on(join3(run, cancel, interfere)).0.err().map(|it| it.code.to_string());
        assert!(code.as_deref().is_none_or(|it| it == "57014"), "{code:?} after {micros} µs");
    }
}
