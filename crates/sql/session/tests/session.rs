//! What scripts cannot show: the extended protocol, COPY, limits, and work in the background.

use crate::support::{Transcript, World};
use bytes::Bytes;
use futures_util::future::{join, join_all, select};
use session::{Formats, Session};
use types::Type;

/// Parse, Bind and Execute, with no Sync.
async fn pipe(session: &mut Session, text: &str, values: &[&str], out: &mut Transcript) -> types::Result<()> {
    let values: Vec<_> = values.iter().map(|value| Some(value.as_bytes())).collect();
    session.prepare_to_bind("", text, &[]).await?;
    session.bind("", "", &values, &Formats::default(), Formats::default()).await?;
    session.execute("", 0, false, out).await
}

#[test]
fn parameters_take_the_types_of_their_uses() {
    let mut world = World::new();
    let session =
        &mut world.set_up("CREATE TABLE t (id bigint PRIMARY KEY, at date, note varchar(9))").session;
    let text = "UPDATE t SET at = $1, note = $2 WHERE id = ANY ($3) AND id IN (SELECT length($4) LIMIT $5)";
    world.cluster.block_on(session.prepare("s", text, &[])).unwrap();
    let expected = [Type::DATE, Type::VARCHAR, Type::INT8.array().unwrap(), Type::TEXT, Type::INT8];
    assert_eq!(world.cluster.block_on(session.describe_statement("s")).unwrap(), (&expected[..], None));
}

#[test]
fn a_prepared_statement_follows_the_schema_but_keeps_its_result_type() {
    let mut world = World::new();
    let mut other = world.set_up("CREATE TABLE t (id int)");
    let (session, mut out) = (&mut world.connect().session, Transcript::default());
    world.cluster.block_on(async {
        session.prepare("all", "SELECT * FROM t", &[]).await.unwrap();
        session.sync(&mut out).await.unwrap();
        for (change, outcome) in [
            ("DROP TABLE t; CREATE TABLE t AS SELECT 7 AS id", Ok(())),
            ("ALTER TABLE t RENAME id TO other", Err("0A000")),
            ("ALTER TABLE t RENAME other TO id; ALTER TABLE t ADD more int", Err("0A000")),
        ] {
            other.run(change).await.unwrap();
            session.bind("", "all", &[], &Formats::default(), Formats::default()).await.unwrap();
            assert_eq!(
                session.execute("", 0, true, &mut out).await.map_err(|error| error.code),
                outcome.map_err(Into::into)
            );
        }
    });
    assert_eq!(out.lines, ["7", "SELECT 1"]);
}

#[test]
fn a_statement_prepared_without_a_snapshot_is_described_at_one() {
    let mut world = World::new();
    let mut other = world.set_up("CREATE TABLE t (id int)");
    let (session, mut out) = (&mut world.connect().session, Transcript::default());
    world.cluster.block_on(async {
        for name in ["planned", "deferred"] {
            session.prepare(name, "SELECT * FROM t", &[]).await.unwrap();
            session.sync(&mut out).await.unwrap();
        }
        other.run("ALTER TABLE t ADD more int").await.unwrap();
        assert_eq!(session.describe_statement("deferred").await.unwrap().1.unwrap().len(), 2);
        session.sync(&mut out).await.unwrap();
        session.simple("DROP TABLE t", &mut out).await.unwrap();
        assert_eq!(session.prepare("gone", "SELECT * FROM t", &[]).await.unwrap_err().code, "42P01");
    });
}

#[test]
fn a_portal_hands_out_its_rows_in_parts() {
    let mut world = World::new();
    let (session, mut out) = (&mut world.connect().session, Transcript::default());
    world.cluster.block_on(async {
        session.prepare_to_bind("", "SELECT generate_series(1, 3)", &[]).await.unwrap();
        session.bind("p", "", &[], &Formats::default(), Formats::default()).await.unwrap();
        session.execute("p", 2, false, &mut out).await.unwrap();
        session.execute("p", 2, false, &mut out).await.unwrap();
    });
    assert_eq!(out.lines, ["1", "2", "suspended", "3", "SELECT 1"]);
}

#[test]
fn a_pipeline_that_loses_is_run_again_only_if_its_answers_stay_the_same() {
    for (read, outcome, total) in [("SELECT 1", Ok(()), "12"), ("SELECT n FROM t", Err("40001"), "10")] {
        let mut world = World::new();
        let mut rival =
            world.set_up("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)");
        let (session, mut out) = (&mut world.connect().session, Transcript::default());
        world.cluster.block_on(async {
            pipe(session, read, &[], &mut out).await.unwrap();
            pipe(session, "UPDATE t SET n = n + $1 WHERE id = 1", &["2"], &mut out).await.unwrap();
            rival.run("UPDATE t SET n = 10").await.unwrap();
            assert_eq!(session.sync(&mut out).await.map_err(|error| error.code), outcome.map_err(Into::into));
            assert_eq!(rival.ask("SELECT n FROM t").await, total);
        });
        assert_eq!(out.lines.len(), 3);
    }
}

#[test]
fn copy_reads_back_what_it_wrote_however_the_data_is_cut() {
    let mut world = World::new();
    let mut connection = world.set_up(
        r#"CREATE TABLE source (id int, note text); CREATE TABLE target (id int, note text, extra serial);
           INSERT INTO source VALUES (1, NULL), (2, ''), (3, E'\\N'), (4, E'a\t"b",\r\n\\.\né')"#,
    );
    for options in
        ["FORMAT text", "FORMAT csv, HEADER", "FORMAT csv, ESCAPE '\\', DELIMITER ';'", "FORMAT binary"]
    {
        let lines =
            world.cluster.block_on(connection.run(&format!("COPY source TO STDOUT ({options})"))).unwrap();
        let mut input = Transcript::default();
        input.copy_input =
            lines[..lines.len() - 1].concat().chars().map(|byte| Bytes::from(vec![byte as u8])).collect();
        let copy = format!("TRUNCATE target; COPY target (id, note) FROM STDIN ({options})");
        world.cluster.block_on(connection.session.simple(&copy, &mut input)).unwrap();
        let same = "SELECT count(*) FROM (TABLE source INTERSECT SELECT id, note FROM target) both_have";
        assert_eq!(world.ask(&mut connection, same), "4", "{options}");
    }
}

#[test]
fn copy_needs_the_header_that_it_is_to_check() {
    let mut world = World::new();
    world.set_up("CREATE TABLE t (id int, note text)");
    for (options, data, expected) in [
        ("HEADER MATCH", "", Some("22P04")),
        ("HEADER MATCH", "\\.\n", Some("22P04")),
        ("HEADER MATCH, FORMAT csv", "", Some("22P04")),
        ("FORMAT binary", "", Some("22P04")),
        ("HEADER MATCH", "id\tnote", None),
        ("HEADER", "", None),
    ] {
        let (mut connection, mut input) = (world.connect(), Transcript::default());
        input.copy_input = data.bytes().map(|byte| Bytes::from(vec![byte])).collect();
        let copy = format!("COPY t FROM STDIN ({options})");
        let error = world.cluster.block_on(connection.session.simple(&copy, &mut input)).err();
        assert_eq!(error.as_ref().map(|error| error.code.as_str()), expected, "{options}: {data:?}");
    }
}

#[test]
fn an_exported_snapshot_and_a_transaction_id_mean_the_same_at_any_gateway() {
    let mut world = World::new();
    let (mut first, mut second) = (world.set_up("CREATE TABLE t (id int)"), world.connect());
    world.ask(&mut first, "BEGIN");
    let snapshot = world.ask(&mut first, "SELECT pg_export_snapshot()");
    let id = world.ask(&mut first, "INSERT INTO t VALUES (1) RETURNING pg_current_xact_id()");
    world.set_up("INSERT INTO t VALUES (2)");
    world.ask(&mut second, &format!("BEGIN; SET TRANSACTION SNAPSHOT '{snapshot}'"));
    world.ask(&mut first, "COMMIT");
    assert_eq!(world.ask(&mut second, "SELECT count(*) FROM t"), "0");
    world.ask(&mut second, "COMMIT");
    assert_eq!(world.ask(&mut second, &format!("SELECT pg_xact_status('{id}')")), "committed");
}

#[test]
fn asking_about_ids_that_are_not_yet_in_use_fails_nobody() {
    let mut world = World::new();
    let (mut asker, mut user) = (world.set_up("CREATE TABLE t (id int)"), world.connect());
    for asks_after_the_snapshot in [false, true] {
        let last: i64 = world.ask(&mut user, "SELECT txid_current()").parse().unwrap();
        world.ask(&mut user, "BEGIN ISOLATION LEVEL SERIALIZABLE");
        if asks_after_the_snapshot {
            world.ask(&mut user, "SELECT count(*) FROM t");
        }
        let question = format!("SELECT DISTINCT txid_status({last} + n) FROM generate_series(1, 60) n");
        assert_eq!(world.ask(&mut asker, &question), "aborted");
        let id: i64 =
            world.ask(&mut user, "INSERT INTO t VALUES (1) RETURNING txid_current()").parse().unwrap();
        assert_eq!(world.ask(&mut user, "COMMIT"), "COMMIT");
        assert_eq!(world.ask(&mut asker, &format!("SELECT txid_status({id})")), "committed");
        assert_eq!(world.ask(&mut asker, &question), "aborted");
    }
}

#[test]
fn gateways_never_draw_the_same_value_from_a_sequence() {
    for cache in [1, 32] {
        let mut world = World::new();
        world.set_up(&format!(
            "CREATE TABLE t (id serial PRIMARY KEY); ALTER SEQUENCE t_id_seq CACHE {cache}"
        ));
        let mut connections: Vec<_> = (0..4).map(|_| world.connect()).collect();
        let insert = "INSERT INTO t SELECT FROM generate_series(1, 3000)";
        let answers =
            world.cluster.block_on(join_all(connections.iter_mut().map(|connection| connection.ask(insert))));
        assert_eq!(answers, ["INSERT 0 3000"; 4]);
        world.ask(&mut connections[0], "SELECT setval('t_id_seq', 1000000)");
        for (connection, next) in connections.iter_mut().zip(1_000_001..) {
            assert!(world.ask(connection, "SELECT nextval('t_id_seq')").parse::<i32>().unwrap() >= next);
        }
    }
}

#[test]
fn a_sequence_counts_in_order_when_slow_and_is_seldom_visited_when_busy() {
    let mut world = World::new();
    world.set_up("CREATE SEQUENCE slow; CREATE SEQUENCE busy CACHE 32");
    let mut connections: Vec<_> = (0..4).map(|_| world.connect()).collect();
    for expected in 1..=80 {
        let connection = &mut connections[expected % 4];
        assert_eq!(world.ask(connection, "SELECT nextval('slow')"), expected.to_string());
        world.cluster.block_on(connection.wait(150));
    }
    let draws = connections.iter_mut().map(async |connection| {
        let mut values = Vec::new();
        for _ in 0..2000 {
            values.push(connection.ask("SELECT nextval('busy')").await.parse::<i64>().unwrap());
            connection.wait(5).await;
        }
        values[200..].windows(2).filter(|pair| pair[1] != pair[0] + 1).count()
    });
    let jumps = world.cluster.block_on(join_all(draws));
    assert!(jumps.iter().all(|&jumps| jumps <= 5), "{jumps:?}");
}

#[test]
fn a_runaway_statement_is_stopped() {
    let mut world = World::new();
    let mut connection = world.connect();
    let endless = "SELECT count(*) FROM generate_series(1, 1e15::bigint)";
    let (canceller, clock) = (connection.session.canceller(), world.cluster.clock());
    let cancel = async {
        clock.sleep(std::time::Duration::ZERO).await;
        canceller.cancel();
    };
    assert_eq!(world.cluster.block_on(join(connection.ask(endless), cancel)).0, "ERROR 57014");
    world.ask(&mut connection, "SET statement_memory_limit = '1MB'");
    assert_eq!(
        world.ask(&mut connection, &format!("{endless} n HAVING array_agg(n) IS NULL")),
        "ERROR 53200"
    );
    world.ask(&mut connection, "SET temp_file_limit = '1MB'");
    assert_eq!(world.ask(&mut connection, &format!("{endless} n GROUP BY n")), "ERROR 53400");
    assert_eq!(
        world.ask(&mut connection, "SELECT n FROM generate_series(1, 200000) n ORDER BY -n LIMIT 1"),
        "200000"
    );
}

#[test]
fn nesting_is_answered_or_refused_but_never_overflows_the_stack() {
    let test = || {
        let mut world = World::new();
        let mut connection = world.connect();
        let shapes = [
            ("", " + 1"),
            ("(SELECT ", ")"),
            ("abs(", ")"),
            ("", " UNION SELECT 1"),
            ("", "::int"),
            ("CASE WHEN true THEN ", " END"),
        ];
        for (before, after) in shapes {
            for depth in [50, 900, 1900, 3900, 100_000] {
                let answer = world.ask(
                    &mut connection,
                    &format!("SELECT {}1{}", before.repeat(depth), after.repeat(depth)),
                );
                let is_refused = depth > 50 && ["ERROR 54001", "ERROR 42601"].contains(&answer.as_str());
                assert!(is_refused || answer.parse::<u32>().is_ok(), "{before}1{after} at {depth}: {answer}");
            }
        }
    };
    std::thread::Builder::new().stack_size(session::STACK_BYTES).spawn(test).unwrap().join().unwrap();
}

#[test]
fn a_stored_sum_may_have_as_many_terms_as_there_may_be_levels() {
    let test = || {
        let mut world = World::new();
        let [ones, columns] = ["1", "n"].map(|term| vec![term; 3900].join(" + "));
        let mut connection = world.set_up(&format!(
            "CREATE TABLE t (n int DEFAULT {ones}, CHECK ({columns} > 0));
             CREATE VIEW v AS SELECT {columns} FROM t; INSERT INTO t DEFAULT VALUES"
        ));
        assert_eq!(world.ask(&mut connection, "TABLE v"), "15210000");
    };
    std::thread::Builder::new().stack_size(session::STACK_BYTES).spawn(test).unwrap().join().unwrap();
}

#[test]
fn nesting_that_doubles_at_each_level_does_not_hang() {
    let test = || {
        let mut world = World::new();
        let mut connection =
            world.set_up("CREATE TABLE t (n bigint, b bool); INSERT INTO t VALUES (1, true)");
        for (before, after) in [("(", " IN (b, b))"), ("(", " BETWEEN b AND b)"), ("((", ", b) < (b, b))")] {
            let text = format!("SELECT {}b{} FROM t", before.repeat(60), after.repeat(60));
            assert_eq!(world.ask(&mut connection, &text), "ERROR 54001");
        }
        let doubled = format!("{}t{}", "(SELECT n + n AS n FROM ".repeat(60), ") s".repeat(60));
        assert_eq!(world.ask(&mut connection, &format!("SELECT count(*) FROM {doubled} WHERE n > 0")), "1");
    };
    std::thread::Builder::new().stack_size(session::STACK_BYTES).spawn(test).unwrap().join().unwrap();
}

#[test]
fn the_rows_of_a_dropped_table_leave_storage() {
    let mut world = World::new();
    let mut connection =
        world.set_up("CREATE TABLE t (id int UNIQUE); INSERT INTO t SELECT generate_series(1, 9000)");
    let reader = world.cluster.add_gateway();
    let stored_rows = async || {
        let (transaction, mut count) = (reader.begin(Default::default()), 0);
        let mut rest = Some(protocol::KeyRange::all());
        while let Some(range) = rest {
            let scan = protocol::message::read::Scan {
                limit: 10_000,
                ..protocol::message::read::Scan::whole(range)
            };
            let page = transaction.scan(&[scan], transaction::Reading::Untracked).await.unwrap().remove(0);
            (count, rest) = (count + page.rows.len(), page.rest);
        }
        count
    };
    let tidying = Box::pin(connection.engine.clone().tidy());
    let story = Box::pin(async {
        assert!(stored_rows().await > 18_000);
        connection.run("DROP TABLE t").await.unwrap();
        connection.wait(2000).await;
        assert!(stored_rows().await < 10);
    });
    world.cluster.block_on(select(tidying, story));
}

#[test]
fn a_portal_makes_only_the_rows_that_are_asked_for() {
    let mut world = World::new();
    let (session, mut out) = (&mut world.set_up("CREATE SEQUENCE s").session, Transcript::default());
    world.cluster.block_on(async {
        session.prepare("draw", "SELECT nextval('s') FROM generate_series(1, 9)", &[]).await.unwrap();
        session.bind("p", "draw", &[], &Formats::default(), Formats::default()).await.unwrap();
        session.execute("p", 1, false, &mut out).await.unwrap();
        pipe(session, "SELECT nextval('s')", &[], &mut out).await.unwrap();
        session.execute("p", 1, false, &mut out).await.unwrap();
        session.sync(&mut out).await.unwrap();
        pipe(session, "SELECT nextval('s')", &[], &mut out).await.unwrap();
    });
    out.lines.retain(|line| line.len() == 1);
    assert_eq!(out.lines, ["1", "2", "3", "4"]);
}

#[test]
fn only_a_statement_that_runs_fixes_the_snapshot() {
    for begin in ["", "BEGIN", "BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT s"] {
        let mut world = World::new();
        let mut rival = world.set_up("CREATE TABLE t (n int); INSERT INTO t VALUES (0)");
        let (session, mut out) = (&mut world.connect().session, Transcript::default());
        let mut wait_for_client = async |session: &mut Session| {
            session.pause();
            rival.run("UPDATE t SET n = n + 1").await.unwrap();
        };
        world.cluster.block_on(async {
            session.simple(begin, &mut Transcript::default()).await.unwrap();
            session.prepare_to_bind("", "SELECT n FROM t", &[]).await.unwrap();
            wait_for_client(session).await;
            session.bind("", "", &[], &Formats::default(), Formats::default()).await.unwrap();
            session.describe_statement("").await.unwrap();
            wait_for_client(session).await;
            session.execute("", 0, false, &mut out).await.unwrap();
            wait_for_client(session).await;
            pipe(session, "SELECT n FROM t", &[], &mut out).await.unwrap();
        });
        assert_eq!(out.lines, ["2", "SELECT 1", "2", "SELECT 1"], "{begin}");
    }
}

#[test]
fn a_pipeline_is_run_again_if_new_checkers_find_its_snapshot_too_old() {
    for last in [None, Some("UPDATE t SET n = n * 2 WHERE id = 2")] {
        let mut world = World::new();
        let mut rival =
            world.set_up("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)");
        let (session, mut out) = (&mut world.connect().session, Transcript::default());
        world.cluster.block_on(pipe(session, "UPDATE t SET n = n + 1 WHERE id = 1", &[], &mut out)).unwrap();
        assert_eq!(world.ask(&mut rival, "UPDATE t SET n = n + 10"), "UPDATE 2");
        world.cluster.block_on(rival.wait(2500));
        world.cluster.restart(protocol::Role::Checker);
        world.cluster.block_on(async {
            if let Some(text) = last {
                pipe(session, text, &[], &mut out).await.unwrap();
            }
            session.sync(&mut out).await.unwrap();
        });
        let wanted = if last.is_some() { "11; 20" } else { "11; 10" };
        assert_eq!(world.ask(&mut rival, "SELECT n FROM t ORDER BY id"), wanted);
    }
}
