//! Loads, rewrites and index builds of more rows than fit in one commit. Here a batch holds a few dozen.

use std::pin::pin;
use std::time::Duration;

use crate::support::{Connection, Transcript, World};
use futures_util::future::{Either, join, select};
use protocol::message::read::Scan;
use protocol::{Key, KeyRange, NodeId, RangeId, RangeMap, RangeSpec, Role};
use session::{BulkSizes, Stride};
use transaction::{Database, Reading};

pub const SIZES: BulkSizes = BulkSizes {
    stride: Stride { batch_bytes: 4 << 10, batches_in_flight: 3 },
    gentle_stride: Stride { batch_bytes: 1 << 10, batches_in_flight: 1 },
    buffer_bytes: 8 << 10,
    least_bytes_for_files: usize::MAX,
    threads: 1,
    shared_table_bytes: 32 << 10,
    changed_bytes: 16 << 10,
    filter_bytes: 256,
    lease: Duration::from_secs(2),
    batch_rows: usize::MAX,
};
const TABLE: &str =
    "CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, sold int DEFAULT 0 CHECK (sold < 9))";
const LOAD: &str = "INSERT INTO t SELECT n, -n FROM generate_series(1, 1000) n";
const COUNT: &str = "SELECT count(*), (SELECT count(*) FROM t WHERE code < 0) FROM t";

/// A world with an empty table, and two connections to gateways of their own.
fn start() -> (World, Connection, Connection) {
    let mut world = World::new();
    world.bulk_sizes = SIZES;
    let (loader, other) = (world.set_up(TABLE), world.connect());
    (world, loader, other)
}

/// Runs each statement, and compares its answer.
#[track_caller]
fn check(world: &mut World, connection: &mut Connection, steps: &[(&str, &str)]) {
    for (statement, answer) in steps {
        assert_eq!(world.ask(connection, statement), *answer, "{statement}");
    }
}

/// How many keys storage holds, of all tables.
async fn stored_keys(reader: &Database) -> usize {
    let (transaction, mut rest, mut count) = (reader.begin(Default::default()), Some(KeyRange::all()), 0);
    while let Some(range) = rest {
        let page = transaction.scan(&[Scan::whole(range)], Reading::Untracked).await.unwrap().remove(0);
        (count, rest) = (count + page.rows.len(), page.rest);
    }
    count
}

fn count_keys(world: &mut World) -> usize {
    let reader = world.cluster.add_gateway();
    world.cluster.block_on(stored_keys(&reader))
}

#[test]
fn a_load_is_committed_in_pieces_and_seen_all_at_once() {
    let (mut world, mut loader, mut other) = start();
    check(&mut world, &mut loader, &[("BEGIN", "BEGIN"), (LOAD, "INSERT 0 1000"), (COUNT, "1000 | 1000")]);
    assert!(count_keys(&mut world) > 2000);
    check(&mut world, &mut other, &[(COUNT, "0 | 0")]);
    check(&mut world, &mut loader, &[("COMMIT", "COMMIT")]);
    world.tidy(&[&loader, &other], 10);
    check(&mut world, &mut other, &[(COUNT, "1000 | 1000")]);
}

#[test]
fn a_transaction_can_go_on_to_change_what_it_has_loaded() {
    let (mut world, mut loader, mut other) = start();
    let mut copy = Transcript::default();
    copy.copy_input = (1..=1000).map(|id| format!("{id}\t-{id}\t0\n").into()).collect();
    let script = "BEGIN; SELECT pg_export_snapshot(); TRUNCATE t; COPY t FROM STDIN";
    world.cluster.block_on(loader.session.simple(script, &mut copy)).unwrap();
    let steps = [
        ("UPDATE t SET sold = sold + 1 WHERE id = 1", "UPDATE 1"),
        ("UPDATE t SET code = 2 WHERE id = 2", "UPDATE 1"),
        ("SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED", "1"),
        ("DELETE FROM t WHERE code = -3", "DELETE 1"),
        ("SAVEPOINT s; INSERT INTO t VALUES (4)", "ERROR 23505"),
        ("ROLLBACK TO s; CREATE INDEX ON t (sold); COMMIT", "ROLLBACK; CREATE INDEX; COMMIT"),
    ];
    check(&mut world, &mut loader, &steps);
    check(&mut world, &mut other, &[(COUNT, "999 | 998"), ("SELECT id FROM t WHERE sold = 1", "1")]);
}

#[test]
fn a_duplicate_is_found_however_far_from_its_twin() {
    let (mut world, mut loader, _) = start();
    for twin in [1, 500, 900, 999] {
        let load = format!(
            "INSERT INTO t SELECT n, CASE n WHEN 1000 THEN {twin} ELSE n END FROM generate_series(1, 1000) n"
        );
        let error = world.cluster.block_on(loader.run(&load)).unwrap_err();
        assert_eq!(error.detail.as_deref(), Some(&*format!("Key (code)=({twin}) already exists.")));
    }
    let breaks_check = "INSERT INTO t SELECT n, n, n / 100 FROM generate_series(1, 1000) n";
    check(&mut world, &mut loader, &[(breaks_check, "ERROR 23514"), (COUNT, "0 | 0")]);
    world.tidy(&[&loader], 1);
    assert!(count_keys(&mut world) < 10);
}

#[test]
fn foreign_keys_hold_for_a_load() {
    let (mut world, mut loader, mut other) = start();
    let children = |parent: &str| format!("INSERT INTO c SELECT n, {parent} FROM generate_series(1, 1000) n");
    let tables = "CREATE TABLE c (id int PRIMARY KEY, t int REFERENCES t DEFERRABLE, next int REFERENCES c)";
    world.ask(&mut loader, &format!("{tables}; INSERT INTO t VALUES (1)"));
    let deferred = format!("BEGIN; SET CONSTRAINTS ALL DEFERRED; {}", children("2"));
    let loaded = "BEGIN; SET CONSTRAINTS; INSERT 0 1000";
    let steps = [
        (&*children("1 + n / 1000"), "ERROR 23503"),
        (&children("1, n + 1"), "ERROR 23503"),
        (&deferred, loaded),
        ("COMMIT", "ERROR 23503"),
        (&format!("BEGIN; {}", children("1")), "BEGIN; INSERT 0 1000"),
    ];
    check(&mut world, &mut loader, &steps);
    check(&mut world, &mut other, &[("DELETE FROM t", "DELETE 1")]);
    let steps = [
        ("COMMIT", "ERROR 40001"),
        (&*deferred, loaded),
        ("INSERT INTO t VALUES (2); COMMIT", "INSERT 0 1; COMMIT"),
        (&format!("TRUNCATE c; {}", children("2, n % 1000 + 1")), "TRUNCATE TABLE; INSERT 0 1000"),
    ];
    check(&mut world, &mut loader, &steps);
}

#[test]
fn a_load_undoes_nothing_that_others_did_to_its_table() {
    for deed in ["INSERT INTO t VALUES (0)", "ALTER TABLE t ADD more int", "CREATE VIEW v AS TABLE t"] {
        let (mut world, mut loader, mut other) = start();
        world.ask(&mut loader, &format!("BEGIN; {LOAD}"));
        world.cluster.block_on(other.run(deed)).unwrap();
        check(&mut world, &mut loader, &[("COMMIT", "ERROR 40001")]);
    }
}

/// A parallel `pg_restore` may add a table's key while it is still loading the table.
#[test]
fn a_change_of_schema_waits_for_a_slow_load_of_a_truncated_table() {
    let (mut world, mut loader, mut other) = start();
    world.ask(&mut loader, "BEGIN; TRUNCATE t");
    let slow_load = format!("{LOAD} WHERE pg_sleep(0.02 + 0 * n) IS NOT NULL; COMMIT");
    let answers =
        world.cluster.block_on(join(loader.ask(&slow_load), other.ask("ALTER TABLE t ADD more int")));
    assert_eq!(answers, ("INSERT 0 1000; COMMIT".into(), "ALTER TABLE".into()));
}

#[test]
fn loads_that_fit_in_a_transaction_share_an_empty_table() {
    let (mut world, mut loader, mut other) = start();
    let half =
        |first: u32| format!("BEGIN; INSERT INTO t SELECT n, -n FROM generate_series({first}, 400, 2) n");
    check(&mut world, &mut loader, &[(&half(1), "BEGIN; INSERT 0 200")]);
    check(&mut world, &mut other, &[(&half(2), "BEGIN; INSERT 0 200"), ("COMMIT", "COMMIT")]);
    check(&mut world, &mut loader, &[("COMMIT", "COMMIT"), (COUNT, "400 | 400")]);
}

#[test]
fn a_load_outlives_the_checkers_and_unrelated_changes_of_schema() {
    let (mut world, mut loader, mut other) = start();
    world.ask(&mut loader, &format!("BEGIN; TRUNCATE t; {LOAD}"));
    check(&mut world, &mut other, &[("CREATE TABLE u AS SELECT generate_series(1, 1000)", "SELECT 1000")]);
    world.tidy(&[&loader, &other], 10);
    world.cluster.restart(Role::Checker);
    world.tidy(&[&loader, &other], 3);
    check(&mut world, &mut loader, &[("COMMIT", "COMMIT"), (COUNT, "1000 | 1000")]);
}

#[test]
fn one_at_read_committed_outlives_their_failure_unless_it_is_small_or_has_asked_for_a_lock() {
    let few = "INSERT INTO t SELECT n, -n FROM generate_series(1, 10) n";
    let (after_truncate, under_lock) = (format!("TRUNCATE t; {LOAD}"), format!("LOCK t; {LOAD}"));
    let loads = [few, LOAD, &after_truncate, &under_lock];
    for (load, has_failed) in loads.into_iter().flat_map(|load| [(load, true), (load, false)]) {
        let (mut world, mut owner, other) = start();
        world.ask(&mut owner, "ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'");
        let mut loader = world.connect();
        world.ask(&mut loader, &format!("BEGIN; {load}"));
        world.tidy(&[&loader, &other], 10);
        if has_failed {
            world.cluster.restart(Role::Checker);
        } else {
            world.cluster.rearrange(|topology| {
                let owners: Vec<_> = topology.checkers.values().flatten().map(|seat| seat.node).collect();
                owners.into_iter().for_each(|owner| topology.drain(owner));
            });
        }
        world.tidy(&[&loader, &other], 3);
        let is_regained = load == LOAD || load == after_truncate;
        let outcome = if has_failed && !is_regained { "ERROR 40001" } else { "COMMIT" };
        assert_eq!(world.ask(&mut loader, "COMMIT"), outcome, "{load}");
        let rows = match outcome {
            "COMMIT" if load == few => "10 | 10",
            "COMMIT" => "1000 | 1000",
            _ => "0 | 0",
        };
        assert_eq!(world.ask(&mut loader, COUNT), rows, "{load}");
    }
}

#[test]
fn a_load_at_read_committed_does_not_carry_an_earlier_write_past_a_rival() {
    let (mut world, mut owner, _) = start();
    world.ask(&mut owner, "CREATE TABLE u (id int PRIMARY KEY, n int); INSERT INTO u VALUES (1, 0)");
    world.ask(&mut owner, "ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'");
    let (mut loader, mut other) = (world.connect(), world.connect());
    world.ask(&mut loader, "BEGIN; UPDATE u SET n = n + 1");
    // The loader's lock goes with the checker. Its next snapshot comes too soon for the update to be confirmed.
    world.cluster.restart(Role::Checker);
    check(&mut world, &mut other, &[("UPDATE u SET n = 50", "UPDATE 1")]);
    assert_eq!(world.ask(&mut loader, &format!("{LOAD}; COMMIT")), "ERROR 40001");
    check(&mut world, &mut other, &[("SELECT n FROM u", "50")]);
}

/// Checkers do not see the rows that go when a table's storage is emptied. Only its guard protects a reader.
#[test]
fn a_reader_of_a_table_that_is_emptied_keeps_its_rows_and_is_not_refreshed() {
    for (level, next, answer) in [
        ("REPEATABLE READ", "UPDATE u SET n = 2 WHERE id = 1", "ERROR 40001"),
        ("REPEATABLE READ", "INSERT INTO u VALUES (2, 2); COMMIT", "INSERT 0 1; COMMIT"),
        ("SERIALIZABLE", "INSERT INTO u VALUES (2, 2); COMMIT", "ERROR 40001"),
    ] {
        for emptying in ["TRUNCATE t", "DROP TABLE t"] {
            let (mut world, mut reader, mut other) = start();
            world.ask(&mut other, "CREATE TABLE u (id int PRIMARY KEY, n int); INSERT INTO u VALUES (1, 0)");
            world.ask(&mut other, LOAD);
            let full = count_keys(&mut world);
            world.ask(&mut reader, &format!("BEGIN ISOLATION LEVEL {level}; {COUNT}"));
            world.ask(&mut other, &format!("{emptying}; UPDATE u SET n = 1"));
            world.tidy(&[&other], 3);
            assert!(count_keys(&mut world) < full - 1000, "the rows have not gone yet");
            check(&mut world, &mut reader, &[(COUNT, "1000 | 1000"), (next, answer)]);
        }
    }
}

#[test]
fn a_load_takes_no_privilege_but_insert() {
    let (mut world, mut owner, _) = start();
    world.ask(&mut owner, "CREATE ROLE clerk LOGIN; GRANT INSERT ON t TO clerk");
    let mut clerk = world.connect_as("clerk");
    check(&mut world, &mut clerk, &[(LOAD, "INSERT 0 1000")]);
}

#[test]
fn the_rows_of_a_load_whose_gateway_fell_silent_are_reclaimed_and_it_cannot_commit() {
    let (mut world, mut loader, other) = start();
    world.ask(&mut loader, &format!("BEGIN; {LOAD}"));
    world.tidy(&[&other], 20);
    assert!(count_keys(&mut world) < 10);
    check(&mut world, &mut loader, &[("COMMIT", "ERROR 40001"), (COUNT, "0 | 0")]);
}

#[test]
fn rows_are_reclaimed_although_a_range_ends_among_the_leases_or_the_retired() {
    let (mut world, mut loader, other) = start();
    world.cluster.rearrange(|topology| {
        let mut pieces: Vec<_> =
            topology.ranges.pieces().iter().map(|(keys, spec)| (keys.start.clone(), spec.clone())).collect();
        for (id, table) in [(101, catalog::LEASES), (100, catalog::RETIRED)] {
            let spec = RangeSpec { id: RangeId(id), ..pieces[0].1.clone() };
            pieces.insert(1, (Key::new(0, table, &[0]), spec));
        }
        topology.ranges = RangeMap::from_starts(pieces);
    });
    world.ask(&mut loader, &format!("BEGIN; {LOAD}"));
    world.tidy(&[&other], 20);
    assert!(count_keys(&mut world) < 10);
}

#[test]
fn a_load_that_is_cancelled_or_rolled_back_leaves_nothing() {
    let (mut world, mut loader, _) = start();
    let (canceller, reader) = (loader.session.canceller(), world.cluster.add_gateway());
    let cancel = async {
        while stored_keys(&reader).await < 500 {}
        canceller.cancel();
    };
    let endless = "INSERT INTO t SELECT n, n FROM generate_series(1, 1000) a, generate_series(1000 * a, 1000 * a + 999) n";
    assert_eq!(world.cluster.block_on(join(loader.ask(endless), cancel)).0, "ERROR 57014");
    world.ask(&mut loader, &format!("BEGIN; SAVEPOINT s; {LOAD}; ROLLBACK TO s"));
    check(&mut world, &mut loader, &[(COUNT, "0 | 0"), ("COMMIT", "COMMIT")]);
    world.tidy(&[&loader], 1);
    assert!(count_keys(&mut world) < 10);
}

#[test]
fn rewrites_and_new_keys_are_staged_too() {
    let (mut world, mut loader, mut other) = start();
    world.ask(&mut loader, LOAD);
    let steps = [
        ("CREATE TABLE u AS TABLE t", "SELECT 1000"),
        ("ALTER TABLE u ADD PRIMARY KEY (sold)", "ERROR 23505"),
        ("ALTER TABLE u ADD PRIMARY KEY (code), ALTER id TYPE numeric(9, 1), ADD UNIQUE (id)", "ALTER TABLE"),
        ("SELECT count(*), (SELECT code FROM u WHERE id = 7) FROM u", "1000 | -7"),
        ("BEGIN; ALTER TABLE t ALTER code TYPE text", "BEGIN; ALTER TABLE"),
    ];
    check(&mut world, &mut loader, &steps);
    check(&mut world, &mut other, &[("UPDATE t SET sold = 1 WHERE id = 5", "UPDATE 1")]);
    check(&mut world, &mut loader, &[("COMMIT", "ERROR 40001")]);
}

const UNFINISHED_CONSTRAINTS: &str = "(SELECT count(*) FROM pg_depend
    WHERE classid = 'pg_constraint'::regclass AND objid NOT IN (SELECT oid FROM pg_constraint))";

#[test]
fn a_build_whose_gateway_stops_at_any_moment_is_whole_or_leaves_nothing() {
    let builds = ["CREATE UNIQUE INDEX ON t (id, sold)", "ALTER TABLE t ALTER code SET NOT NULL"];
    let unfinished = &format!(
        "SELECT (SELECT count(*) FROM pg_index WHERE NOT indisvalid)
        + (SELECT count(*) FROM pg_constraint WHERE NOT convalidated) + {UNFINISHED_CONSTRAINTS}"
    );
    let shape = "SELECT (SELECT count(*) FROM pg_index), (SELECT count(*) FROM pg_constraint),
        (SELECT attnotnull FROM pg_attribute WHERE attrelid = 't'::regclass AND attname = 'code')";
    for build in builds {
        let mut times_caught_halfway = 0;
        for milliseconds in (0..).step_by(4) {
            let (mut world, mut builder, mut other) = start();
            let before = world.ask(&mut other, shape);
            let gateway = world.gateway_of(&builder);
            let mut building = Box::pin(builder.ask(build));
            if let Either::Left(_) =
                world.cluster.block_on(select(&mut building, pin!(other.wait(milliseconds))))
            {
                break;
            }
            world.cluster.world.pause(gateway, true);
            world.cluster.block_on(other.wait(100));
            times_caught_halfway += u32::from(world.ask(&mut other, unfinished) != "0");
            world.tidy(&[&other], 6);
            assert_eq!(world.ask(&mut other, unfinished), "0");
            // The gateway comes back, and must not report a build that has been removed.
            world.cluster.world.pause(gateway, false);
            let answer = world.cluster.block_on(building);
            assert_eq!(world.ask(&mut other, shape) == before, answer == "ERROR 40001", "{build}: {answer}");
        }
        assert!(times_caught_halfway > 0, "{build}");
    }
}

#[test]
fn widening_a_column_rewrites_nothing() {
    let (mut world, mut loader, _) = start();
    let table = "CREATE TABLE w (n numeric(6, 2), v varchar(9), t timestamp(0));
        INSERT INTO w SELECT n, n, '2020-01-01' FROM generate_series(1, 1000) n";
    world.ask(&mut loader, table);
    let before = count_keys(&mut world);
    let widenings = [
        "n TYPE numeric(9, 2)",
        "n TYPE numeric",
        "v TYPE varchar(10)",
        "v TYPE text",
        "t TYPE timestamp(3)",
    ];
    for widening in widenings {
        check(&mut world, &mut loader, &[(&format!("ALTER TABLE w ALTER {widening}"), "ALTER TABLE")]);
        assert_eq!(count_keys(&mut world), before, "{widening}");
    }
    let steps = [
        ("ALTER TABLE w ALTER n TYPE numeric(5, 2)", "ERROR 22003"),
        ("ALTER TABLE w ALTER n TYPE numeric(9, 2)", "ALTER TABLE"),
        (
            "ALTER TABLE w ALTER n TYPE numeric(12, 3); SELECT max(n)::text FROM w",
            "ALTER TABLE; max:text; 1000.000",
        ),
    ];
    check(&mut world, &mut loader, &steps);
}

#[test]
fn not_null_is_set_beside_a_writer() {
    let (mut world, mut loader, mut other) = start();
    world.ask(&mut loader, LOAD);
    let writing = async {
        for id in 1..200 {
            other.ask(&format!("UPDATE t SET sold = 1 WHERE id = {id}")).await;
        }
    };
    let altering = loader.ask("ALTER TABLE t ALTER code SET NOT NULL");
    let first = world.cluster.block_on(async {
        matches!(select(pin!(altering), pin!(writing)).await, Either::Left((answer, _)) if answer == "ALTER TABLE")
    });
    assert!(first, "the change had to wait for the writer to stop");
    let checks =
        &format!("SELECT count(*) + {UNFINISHED_CONSTRAINTS} FROM pg_constraint WHERE contype = 'c'");
    check(&mut world, &mut loader, &[("INSERT INTO t VALUES (0)", "ERROR 23502"), (checks, "1")]);
}

#[test]
fn others_see_the_progress_of_a_copy_and_of_an_index() {
    let (mut world, mut loader, mut other) = start();
    let mut copy = Transcript::default();
    copy.copy_input = (1..=5000).map(|id| format!("0\t{id}\n").into()).collect();
    world.ask(&mut loader, "CREATE TABLE p (block int, id int, PRIMARY KEY (block, id))");
    let views = [
        (
            "COPY p FROM STDIN",
            "pg_stat_progress_copy WHERE tuples_processed > 0 AND bytes_processed > 0",
            "COPY FROM",
        ),
        (
            "CREATE INDEX ON p (id)",
            "pg_stat_progress_create_index WHERE tuples_done > 0",
            "CREATE INDEX CONCURRENTLY",
        ),
    ];
    for (statement, view, command) in views {
        let query = format!("SELECT relid::regclass::text, command FROM {view}");
        let watching = async {
            for _ in 0..100 {
                if other.ask(&query).await == format!("p | {command}") {
                    return true;
                }
            }
            false
        };
        let (done, was_seen) =
            world.cluster.block_on(join(loader.session.simple(statement, &mut copy), watching));
        assert!(done.is_ok() && was_seen, "{statement}: {done:?}");
        assert_eq!(world.ask(&mut other, &query), "");
    }
}

#[test]
fn a_large_update_or_delete_rewrites_its_table() {
    let (mut world, mut writer, mut other) = start();
    world.ask(
        &mut writer,
        &format!("{LOAD}; ALTER TABLE t ADD twice int GENERATED ALWAYS AS (2 * sold) STORED"),
    );
    world.ask(&mut writer, "ALTER TABLE t ADD late int DEFAULT 5");
    let sums = "SELECT count(*), sum(sold), sum(twice), sum(late), (SELECT id FROM t WHERE code = 7) FROM t";
    let steps = [
        ("UPDATE t SET code = 1 WHERE id > 100", "ERROR 23505"),
        ("UPDATE t SET sold = id", "ERROR 23514"),
        ("BEGIN; UPDATE t SET sold = 2 WHERE id = 1000", "BEGIN; UPDATE 1"),
        ("UPDATE t SET sold = sold + 1, code = -code WHERE nullif(id, 1) <> 2", "UPDATE 998"),
        ("SAVEPOINT s; DELETE FROM t; ROLLBACK TO s", "SAVEPOINT; DELETE 1000; ROLLBACK"),
        ("DELETE FROM t WHERE id IN (SELECT id FROM t WHERE id BETWEEN 101 AND 900)", "DELETE 800"),
        (sums, "200 | 200 | 400 | 1000 | 7"),
    ];
    check(&mut world, &mut writer, &steps);
    assert!(count_keys(&mut world) > 4000, "the rows are not staged");
    check(&mut world, &mut other, &[(sums, "1000 | 0 | 0 | 5000 | NULL")]);
    check(&mut world, &mut writer, &[("COMMIT", "COMMIT")]);
    world.tidy(&[&writer], 1);
    check(&mut world, &mut other, &[(sums, "200 | 200 | 400 | 1000 | 7")]);
    assert!(count_keys(&mut world) < 420);
}

#[test]
fn a_delete_of_wide_rows_keeps_only_their_keys_and_so_passes_other_writers() {
    let (mut world, mut deleter, mut other) = start();
    let table = "CREATE TABLE wide (id int PRIMARY KEY, code int, hall int REFERENCES t, note text);
                 CREATE INDEX ON wide (abs(code)) WHERE hall = 1; INSERT INTO t VALUES (1);
                 INSERT INTO wide SELECT n, n, 1, repeat('x', 1000) FROM generate_series(1, 60) n";
    run(&mut world, &mut deleter, table);
    check(
        &mut world,
        &mut deleter,
        &[("BEGIN; DELETE FROM wide WHERE note > '' AND id <= 50", "BEGIN; DELETE 50")],
    );
    check(&mut world, &mut other, &[("INSERT INTO wide VALUES (0, 0, 1)", "INSERT 0 1")]);
    let by_index = "SELECT count(*) FROM wide WHERE abs(code) >= 0 AND hall = 1";
    let returning = "WITH gone AS (DELETE FROM wide RETURNING note) SELECT sum(length(note)) FROM gone";
    check(&mut world, &mut deleter, &[("COMMIT", "COMMIT"), (by_index, "11"), (returning, "10000")]);
    assert!(count_keys(&mut world) < 20);
}

#[test]
fn a_rewriting_update_loses_no_other_write() {
    let (mut world, mut writer, mut other) = start();
    world.ask(&mut writer, LOAD);
    check(&mut world, &mut writer, &[("BEGIN; UPDATE t SET sold = 1 WHERE id > 1", "BEGIN; UPDATE 999")]);
    check(&mut world, &mut other, &[("UPDATE t SET sold = 2 WHERE id = 1", "UPDATE 1")]);
    check(&mut world, &mut writer, &[("COMMIT", "ERROR 40001"), ("SELECT sum(sold) FROM t", "2")]);
}

#[test]
fn a_rewrite_locks_just_the_rows_that_it_changes() {
    for change in ["UPDATE t SET id = -id", "DELETE FROM t"] {
        let (mut world, mut writer, mut other) = start();
        world.ask(&mut writer, LOAD);
        run(&mut world, &mut writer, &format!("BEGIN; {change} WHERE id > 1"));
        check(&mut world, &mut other, &[("SELECT id FROM t FOR UPDATE SKIP LOCKED", "1")]);
        check(&mut world, &mut writer, &[("COMMIT", "COMMIT")]);
    }
}

#[test]
fn a_row_of_a_copied_table_is_locked_where_others_find_it() {
    let more = "INSERT INTO t SELECT n, -n FROM generate_series(1001, 3000) n";
    let copies = [
        "UPDATE t SET sold = 1 WHERE id > 4".into(),
        more.into(),
        in_pieces(&INSERT_PIECE.replace("n, -n", "n + 2000, n")),
    ];
    for copy in copies {
        let (mut world, mut writer, mut other) = start();
        world.ask(&mut writer, LOAD);
        run(&mut world, &mut writer, &format!("BEGIN; {copy}; UPDATE t SET sold = 2 WHERE id = 1"));
        run(&mut world, &mut writer, "SELECT FROM t WHERE id = 2 FOR UPDATE");
        run(&mut world, &mut writer, "SELECT FROM t WHERE id = 3 FOR UPDATE SKIP LOCKED");
        check(&mut world, &mut other, &[("SELECT id FROM t WHERE id < 5 FOR UPDATE SKIP LOCKED", "4")]);
        check(&mut world, &mut writer, &[("COMMIT", "COMMIT")]);
    }
}

#[test]
fn changes_that_foreign_keys_must_see_are_never_a_rewrite() {
    let (mut world, mut writer, _) = start();
    let children = "CREATE TABLE c (id int PRIMARY KEY, t int REFERENCES t ON DELETE CASCADE);
        INSERT INTO c SELECT id, id FROM t";
    world.ask(&mut writer, &format!("{LOAD}; {children}"));
    let steps = [
        ("UPDATE c SET t = t + 1", "ERROR 23503"),
        ("UPDATE t SET id = -id", "ERROR 23503"),
        ("DELETE FROM t WHERE id > 10", "DELETE 990"),
        ("SELECT count(*) FROM c", "10"),
    ];
    check(&mut world, &mut writer, &steps);
}

#[test]
fn a_large_load_into_a_table_with_rows_keeps_them() {
    let (mut world, mut loader, mut other) = start();
    world.ask(&mut other, "INSERT INTO t VALUES (2000, -2000), (2001, -2001), (7, -7000)");
    let steps = [
        (LOAD, "ERROR 23505"),
        ("BEGIN; DELETE FROM t WHERE id = 7; UPDATE t SET sold = sold + 3", "BEGIN; DELETE 1; UPDATE 2"),
        (LOAD, "INSERT 0 1000"),
        ("INSERT INTO t SELECT id + 3000, code - 3000, sold FROM t", "INSERT 0 1002"),
    ];
    check(&mut world, &mut loader, &steps);
    assert!(count_keys(&mut world) > 6000, "the rows are not staged");
    check(&mut world, &mut other, &[(COUNT, "3 | 3")]);
    check(&mut world, &mut loader, &[("COMMIT", "COMMIT")]);
    check(&mut world, &mut other, &[(COUNT, "2004 | 2004"), ("SELECT sum(sold) FROM t", "12")]);
}

#[test]
fn a_large_load_into_a_table_with_rows_loses_no_other_write() {
    for level in ["snapshot", "postgresql"] {
        let (mut world, mut owner, _) = start();
        if level == "postgresql" {
            world.ask(&mut owner, "ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'");
        }
        let (mut loader, mut other) = (world.connect(), world.connect());
        world.ask(&mut other, "INSERT INTO t VALUES (0, 0)");
        check(&mut world, &mut loader, &[(&format!("BEGIN; {LOAD}"), "BEGIN; INSERT 0 1000")]);
        check(&mut world, &mut other, &[("UPDATE t SET sold = 2", "UPDATE 1")]);
        world.ask(&mut loader, COUNT);
        check(&mut world, &mut loader, &[("COMMIT", "ERROR 40001"), ("SELECT sum(sold) FROM t", "2")]);
    }
}

#[test]
fn an_ordinary_insert_of_a_query_outlives_the_checkers_unless_its_source_has_changed() {
    for (deed, outcome) in [
        ("UPDATE source SET unread = 1", "COMMIT"),
        ("UPDATE source SET n = 6 WHERE n = 5", "ERROR 40001"),
        ("DELETE FROM source WHERE n = 5", "ERROR 40001"),
        ("INSERT INTO source VALUES (6)", "ERROR 40001"),
    ] {
        let (mut world, mut loader, mut other) = start();
        world.ask(&mut other, "CREATE TABLE source AS SELECT generate_series(1, 5) n, 0 unread");
        world.ask(&mut loader, "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO t SELECT n FROM source");
        world.ask(&mut other, deed);
        world.cluster.block_on(other.wait(3_000));
        world.cluster.restart(Role::Checker);
        world.cluster.block_on(other.wait(3_000));
        assert_eq!(world.ask(&mut loader, "COMMIT"), outcome, "{deed}");
    }
}

/// Statements that each write a twentieth of what [`LOAD`] does.
fn in_pieces(statement: &str) -> String {
    let piece = |first| statement.replace('@', &format!("{first}")).replace('#', &format!("{}", first + 49));
    (1..=1000).step_by(50).map(piece).collect::<Vec<_>>().join("; ")
}

const INSERT_PIECE: &str = "INSERT INTO t SELECT n, -n FROM generate_series(@, #) n ON CONFLICT DO NOTHING";

#[track_caller]
fn run(world: &mut World, connection: &mut Connection, script: &str) {
    world.cluster.block_on(connection.run(script)).unwrap();
}

#[test]
fn a_transaction_of_many_statements_is_spilled_and_seen_all_at_once() {
    for level in ["snapshot", "postgresql"] {
        let (mut world, mut owner, _) = start();
        if level == "postgresql" {
            run(
                &mut world,
                &mut owner,
                "ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'",
            );
        }
        let (mut writer, mut other) = (world.connect(), world.connect());
        let tables = "INSERT INTO t VALUES (0, 0); CREATE TABLE hot AS SELECT generate_series(1, 2) id, 0 n";
        run(&mut world, &mut other, tables);
        run(
            &mut world,
            &mut writer,
            "BEGIN; UPDATE hot SET n = n + 1 WHERE id = 1; UPDATE t SET sold = sold + 5",
        );
        for statement in [
            INSERT_PIECE,
            "UPDATE t SET sold = sold + 1 WHERE id BETWEEN @ AND #",
            "UPDATE t SET sold = sold + 1, code = -code WHERE id BETWEEN @ AND # AND id % 2 = 0",
            "DELETE FROM t WHERE id BETWEEN @ AND # AND id % 10 = 0",
        ] {
            run(&mut world, &mut writer, &in_pieces(statement));
        }
        let sums = "SELECT count(*), sum(sold), (SELECT count(*) FROM t WHERE code < 0) FROM t";
        assert!(count_keys(&mut world) > 1500, "the rows are not staged");
        check(&mut world, &mut other, &[(sums, "1 | 0 | 0")]);
        check(&mut world, &mut writer, &[(sums, "901 | 1305 | 500"), ("COMMIT", "COMMIT")]);
        world.tidy(&[&writer], 1);
        check(&mut world, &mut other, &[(sums, "901 | 1305 | 500"), ("SELECT sum(n) FROM hot", "1")]);
        assert!(count_keys(&mut world) < 1820);
    }
}

#[test]
fn a_spilled_transaction_loses_to_any_writer_of_a_table_that_it_has_copied_and_to_no_other() {
    for (before, deed, outcome, count) in [
        ("SELECT", "INSERT INTO t VALUES (2000)", "ERROR 40001", "1"),
        ("INSERT INTO t VALUES (0)", "INSERT INTO t VALUES (2000)", "ERROR 40001", "2"),
        ("INSERT INTO t VALUES (0)", "UPDATE hot SET n = 7 WHERE id = 2", "COMMIT", "1001"),
        ("INSERT INTO t VALUES (0)", "UPDATE hot SET n = 7 WHERE id = 3", "ERROR 40001", "1"),
    ] {
        let (mut world, mut writer, mut other) = start();
        let hot = "CREATE TABLE hot (id int PRIMARY KEY, n int); INSERT INTO hot VALUES (2, 0), (3, 0)";
        run(&mut world, &mut other, &format!("{before}; {hot}"));
        run(&mut world, &mut writer, "BEGIN; UPDATE hot SET n = n + 1 WHERE id = 3");
        run(&mut world, &mut writer, &in_pieces(INSERT_PIECE));
        run(&mut world, &mut other, deed);
        check(&mut world, &mut writer, &[("COMMIT", outcome), ("SELECT count(*) FROM t", count)]);
    }
}

#[test]
fn only_savepoints_from_before_spilled_writes_are_lost() {
    let (mut world, mut writer, _) = start();
    run(&mut world, &mut writer, "BEGIN");
    let guarded =
        format!("SAVEPOINT s; DELETE FROM t WHERE id = @ - 1; ROLLBACK TO s; {INSERT_PIECE}; RELEASE s");
    run(&mut world, &mut writer, &in_pieces(&guarded));
    check(&mut world, &mut writer, &[("COMMIT", "COMMIT"), (COUNT, "1000 | 1000")]);

    run(&mut world, &mut writer, "BEGIN; SAVEPOINT early");
    run(&mut world, &mut writer, &in_pieces("DELETE FROM t WHERE id BETWEEN @ AND #"));
    let steps = [("ROLLBACK TO early", "ERROR 54000"), ("COMMIT", "ROLLBACK"), (COUNT, "1000 | 1000")];
    check(&mut world, &mut writer, &steps);
}

#[test]
fn foreign_keys_hold_for_a_spilled_transaction() {
    let children = "INSERT INTO c SELECT n, 1 FROM generate_series(@, #) n ON CONFLICT DO NOTHING";
    for (work, deed) in [
        (children, "DELETE FROM t WHERE id = 1"),
        ("DELETE FROM t WHERE id BETWEEN @ AND #", "INSERT INTO c VALUES (1, 1)"),
    ] {
        for is_spilled_first in [false, true] {
            let (mut world, mut writer, mut other) = start();
            run(&mut world, &mut other, LOAD);
            run(&mut world, &mut other, "CREATE TABLE c (id int PRIMARY KEY, t int REFERENCES t)");
            run(&mut world, &mut other, &format!("BEGIN; {deed}"));
            // The rival's locks lapse while it is idle.
            world.cluster.block_on(other.wait(6_000));
            run(&mut world, &mut writer, &format!("BEGIN; {}", in_pieces(work)));
            let [first, second] =
                if is_spilled_first { [&mut writer, &mut other] } else { [&mut other, &mut writer] };
            check(&mut world, first, &[("COMMIT", "COMMIT")]);
            check(&mut world, second, &[("COMMIT", "ERROR 40001")]);
        }
    }
}

#[test]
fn an_ordinary_load_that_its_checkers_cannot_judge_is_staged_after_all() {
    let (mut world, mut loader, other) = start();
    // An exported snapshot cannot be moved, so storage cannot vouch for the ordinary commit either.
    let load =
        "BEGIN; SELECT pg_export_snapshot(); INSERT INTO t SELECT n, -n FROM generate_series(1, 130) n";
    run(&mut world, &mut loader, load);
    assert!(count_keys(&mut world) < 10, "the rows are staged");
    world.cluster.block_on(other.wait(3_000));
    world.cluster.restart(Role::Checker);
    world.cluster.block_on(other.wait(3_000));
    check(&mut world, &mut loader, &[("COMMIT", "COMMIT"), (COUNT, "130 | 130")]);
}

#[test]
fn a_copy_of_a_table_stops_soon_after_the_table_is_written() {
    let (mut world, mut writer, mut other) = start();
    run(&mut world, &mut writer, LOAD);
    run(&mut world, &mut writer, "BEGIN; SELECT 1");
    run(&mut world, &mut other, "UPDATE t SET sold = 2 WHERE id = 1");
    check(&mut world, &mut writer, &[("UPDATE t SET sold = 1 WHERE id > 1", "ERROR 40001")]);
    assert!(count_keys(&mut world) < 2400);
}

/// Runs `change` while another session keeps writing `w`, and a twin of it that nobody alters, in the same ways.
fn alter_beside_writer(world: &mut World, [alterer, writer]: [&mut Connection; 2], change: &str) -> String {
    let has_ended = std::cell::Cell::new(false);
    let altering = async {
        let answer = alterer.ask(change).await;
        has_ended.set(true);
        answer
    };
    let writing = async {
        for round in (1..).take_while(|_| !has_ended.get()) {
            let id = round * 37 % 1000 + 1;
            let statement = match round % 4 {
                0 => format!("UPDATE @ SET n = n + 1 WHERE id = {id}"),
                1 => format!("UPDATE @ SET id = -id, code = code + 9000 WHERE id = {id}"),
                2 => format!("DELETE FROM @ WHERE id = {id}"),
                _ => format!("INSERT INTO @ (id, code, n) VALUES ({round} + 1000, -{round}, 1)"),
            };
            let both = ["w", "twin"].map(|table| statement.replace('@', table)).join("; ");
            writer.run(&both).await.unwrap();
            assert!(round < 2000, "{change} has had to wait for the writer to stop");
        }
    };
    world.cluster.block_on(join(altering, writing)).0
}

fn start_with_twins(key: &str) -> (World, Connection, Connection) {
    let (mut world, mut alterer, writer) = start();
    let table = format!(
        "CREATE TABLE @ (id int {key}, code int UNIQUE, n int);
        INSERT INTO @ SELECT n, n, 0 FROM generate_series(1, 1000) n"
    );
    ["w", "twin"].iter().for_each(|name| run(&mut world, &mut alterer, &table.replace('@', name)));
    (world, alterer, writer)
}

const DIFFERENCES: &str = "SELECT count(*) FROM w FULL JOIN twin USING (id, code)
    WHERE w.n::int IS DISTINCT FROM twin.n OR NOT EXISTS (SELECT FROM w own WHERE own.code = w.code)";

#[test]
fn a_table_is_rewritten_beside_a_writer() {
    for (key, change, proof) in [
        (
            "",
            "ADD PRIMARY KEY (id)",
            "SELECT bool_or(indisprimary) FROM pg_index WHERE indrelid = 'w'::regclass",
        ),
        ("PRIMARY KEY", "ALTER id TYPE numeric", "SELECT pg_typeof(max(id)) = 'numeric'::regtype FROM w"),
        (
            "",
            "ALTER n TYPE numeric(9, 1) USING n + 0.1",
            "SELECT bool_and(n % 1 = 0.1) FROM w WHERE code > 0",
        ),
        (
            "PRIMARY KEY",
            "ADD token uuid UNIQUE DEFAULT gen_random_uuid()",
            "SELECT count(token) = count(*) FROM w",
        ),
    ] {
        let (mut world, mut alterer, mut writer) = start_with_twins(key);
        let answer =
            alter_beside_writer(&mut world, [&mut alterer, &mut writer], &format!("ALTER TABLE w {change}"));
        assert_eq!(answer, "ALTER TABLE", "{change}");
        check(&mut world, &mut writer, &[(DIFFERENCES, "0"), (proof, "t")]);
        run(&mut world, &mut alterer, "DROP TABLE w, twin");
        world.tidy(&[&alterer], 1);
        assert!(count_keys(&mut world) < 10, "{change}");
    }
}

#[test]
fn a_rewrite_beside_a_writer_that_meets_a_bad_row_leaves_the_table_as_it_was() {
    for (bad_row, error) in [("(0, 0, 0), (0, NULL, 0)", "ERROR 23505"), ("(NULL, 0, 0)", "ERROR 23502")] {
        let (mut world, mut alterer, mut writer) = start_with_twins("");
        run(&mut world, &mut alterer, &format!("INSERT INTO w VALUES {bad_row}"));
        let answer = alter_beside_writer(
            &mut world,
            [&mut alterer, &mut writer],
            "ALTER TABLE w ADD PRIMARY KEY (id)",
        );
        assert_eq!(answer, error);
        run(&mut world, &mut writer, "INSERT INTO w VALUES (0); DELETE FROM w WHERE id = 0 OR id IS NULL");
        check(&mut world, &mut writer, &[(DIFFERENCES, "0")]);
    }
}

#[test]
fn a_copied_table_outlasts_the_checkers_unless_it_is_written() {
    for (deed, outcome) in
        [("SELECT 1", "COMMIT"), ("UPDATE t SET sold = 1", "ERROR 40001"), ("DELETE FROM t", "ERROR 40001")]
    {
        let (mut world, mut loader, mut other) = start();
        run(&mut world, &mut other, "INSERT INTO t VALUES (0); CREATE TABLE totals AS SELECT 0 AS n");
        run(
            &mut world,
            &mut loader,
            &format!("BEGIN; UPDATE totals SET n = n + 1; {}", in_pieces(INSERT_PIECE)),
        );
        run(&mut world, &mut other, deed);
        world.cluster.block_on(other.wait(1_200));
        world.cluster.restart(Role::Checker);
        world.cluster.block_on(other.wait(1_200));
        let total = if outcome == "COMMIT" { "1" } else { "0" };
        check(&mut world, &mut loader, &[("COMMIT", outcome), ("TABLE totals", total)]);
    }
}

#[test]
fn the_delta_of_a_load_passes_those_of_others() {
    let (mut world, mut loader, mut other) = start();
    let count = "UPDATE totals SET n = n + 1 WHERE id = 1";
    run(
        &mut world,
        &mut other,
        "CREATE TABLE totals (id int PRIMARY KEY, n int); INSERT INTO totals VALUES (1, 0)",
    );
    run(&mut world, &mut loader, &format!("BEGIN; {LOAD}; {count}"));
    run(&mut world, &mut other, count);
    check(&mut world, &mut loader, &[("COMMIT", "COMMIT"), ("SELECT n FROM totals", "2")]);
}

#[test]
fn an_update_whose_new_rows_are_too_large_rewrites_its_table() {
    let (mut world, mut loader, _) = start();
    run(&mut world, &mut loader, "CREATE TABLE w AS SELECT n, '' AS body FROM generate_series(1, 20) n");
    let before = count_keys(&mut world);
    check(&mut world, &mut loader, &[("BEGIN; UPDATE w SET body = repeat('x', 2000)", "BEGIN; UPDATE 20")]);
    assert!(count_keys(&mut world) >= before + 20, "the rows are staged");
    check(&mut world, &mut loader, &[("COMMIT", "COMMIT"), ("SELECT sum(length(body)) FROM w", "40000")]);
}

#[test]
fn the_rights_to_a_dropped_table_stay_for_as_long_as_an_older_snapshot() {
    for (change, answer) in [("SELECT 1", "0"), ("REVOKE SELECT ON t FROM clerk", "ERROR 42501")] {
        let (mut world, mut owner, _) = start();
        world.ask(&mut owner, "CREATE USER clerk; GRANT SELECT ON t TO clerk");
        let mut clerk = world.connect_as("clerk");
        world.ask(&mut clerk, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t");
        world.ask(&mut owner, change);
        world.ask(&mut owner, "DROP TABLE t");
        world.tidy(&[&owner], 10);
        assert_eq!(world.ask(&mut clerk, "SELECT count(*) FROM t"), answer);
    }
}

#[test]
fn rights_are_deleted_only_on_the_word_of_every_gateway() {
    let (mut world, mut owner, _) = start();
    let before = world.cluster.block_on(stored_keys(&owner.database));
    for (left, silent) in [(2, vec![NodeId(1)]), (0, Vec::new())] {
        world.silent_gateways.replace(silent);
        world.ask(&mut owner, "CREATE TABLE basket (); GRANT SELECT ON basket TO PUBLIC; DROP TABLE basket");
        world.tidy(&[&owner], 10);
        assert_eq!(world.cluster.block_on(stored_keys(&owner.database)), before + left);
    }
}

#[test]
fn only_the_positions_of_sequences_that_were_rolled_back_are_deleted() {
    let (mut world, mut owner, _) = start();
    let made = |name| format!("CREATE SEQUENCE {name}; SELECT nextval('{name}')");
    world.ask(&mut owner, &format!("BEGIN; {}; SAVEPOINT s; {}", made("kept"), made("undone")));
    world.ask(&mut owner, "ALTER SEQUENCE kept INCREMENT 5; DROP SEQUENCE kept; ROLLBACK TO s; COMMIT");
    let before = world.cluster.block_on(stored_keys(&owner.database));
    world.ask(&mut owner, &format!("BEGIN; {}; ROLLBACK", made("undone")));
    let mut leaver = owner.neighbour();
    world.ask(&mut leaver, &format!("BEGIN; {}", made("left")));
    drop(leaver);
    world.tidy(&[&owner], 2);
    assert_eq!(world.cluster.block_on(stored_keys(&owner.database)), before - 2);
    assert_eq!(world.ask(&mut owner, "SELECT nextval('kept')"), "2");
}

#[test]
fn a_load_that_is_rolled_back_to_a_savepoint_has_still_seen_that_its_keys_were_free() {
    let (mut world, mut loader, mut other) = start();
    world.set_up("CREATE TABLE seen (id int)");
    let load = "INSERT INTO t SELECT n, n FROM generate_series(1, 5) n";
    world
        .ask(&mut loader, &format!("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT s; {load}; ROLLBACK TO s"));
    world.ask(&mut other, "INSERT INTO t VALUES (3, -3)");
    assert!(world.ask(&mut loader, "INSERT INTO seen VALUES (1); COMMIT").ends_with("ERROR 40001"));
}

#[test]
fn large_writes_heed_policies_and_the_checks_of_views() {
    let (mut world, mut session, _) = start();
    let secure = "CREATE ROLE clerk; GRANT ALL ON t TO clerk; ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE POLICY even ON t USING (id % 2 = 0 AND sold < 5); SET ROLE clerk";
    let steps = [
        (LOAD, "INSERT 0 1000"),
        ("CREATE VIEW few AS SELECT * FROM t WHERE sold < 1 WITH CHECK OPTION", "CREATE VIEW"),
        ("UPDATE few SET sold = id / 1000", "ERROR 44000"),
        ("INSERT INTO few SELECT n, -n, n / 2000 FROM generate_series(1001, 2000) n", "ERROR 44000"),
        (secure, "CREATE ROLE; GRANT; ALTER TABLE; CREATE POLICY; SET"),
        ("INSERT INTO t SELECT n * 2 + n / 2000 FROM generate_series(1001, 2000) n", "ERROR 42501"),
        ("INSERT INTO t SELECT n * 2 FROM generate_series(1001, 2000) n", "INSERT 0 1000"),
        ("UPDATE t SET sold = id / 800", "ERROR 42501"),
        ("UPDATE t SET sold = 2", "UPDATE 1500"),
        ("DELETE FROM t", "DELETE 1500"),
        ("RESET ROLE; SELECT count(*) FROM t WHERE sold = 0", "RESET; count:int8; 500"),
    ];
    check(&mut world, &mut session, &steps);
}

#[test]
fn large_writes_heed_the_bounds_of_partitions_and_deferred_constraints() {
    let (mut world, mut session, _) = start();
    let tables = "CREATE TABLE p (id int PRIMARY KEY, code int, sold int) PARTITION BY RANGE (id);
        ALTER TABLE p ATTACH PARTITION t FOR VALUES FROM (1) TO (2000); CREATE TABLE rest PARTITION OF p DEFAULT;
        CREATE TABLE c (id int REFERENCES p); CREATE TABLE d (id int PRIMARY KEY, n int UNIQUE INITIALLY DEFERRED)";
    let steps = [
        (tables, "CREATE TABLE; ALTER TABLE; CREATE TABLE; CREATE TABLE; CREATE TABLE"),
        (LOAD, "INSERT 0 1000"),
        ("INSERT INTO t SELECT generate_series(1001, 2000)", "ERROR 23514"),
        ("UPDATE t SET id = id + 1000", "ERROR 23514"),
        ("INSERT INTO p SELECT generate_series(1001, 3000)", "INSERT 0 2000"),
        ("SELECT count(*) FROM rest", "1001"),
        ("INSERT INTO c VALUES (5)", "INSERT 0 1"),
        ("DELETE FROM t", "ERROR 23503"),
        ("DELETE FROM p WHERE id > 5", "DELETE 2995"),
        ("INSERT INTO d SELECT n, n % 999 FROM generate_series(1, 1000) n", "ERROR 23505"),
        ("INSERT INTO d SELECT n, n FROM generate_series(1, 1000) n", "INSERT 0 1000"),
        ("INSERT INTO d SELECT n, n % 2999 FROM generate_series(1001, 3000) n", "ERROR 23505"),
        ("UPDATE d SET n = n % 999", "ERROR 23505"),
        ("BEGIN; INSERT INTO d VALUES (0, 1); UPDATE d SET id = id + 5000; COMMIT", "ERROR 23505"),
    ];
    check(&mut world, &mut session, &steps);
}

#[test]
fn a_locking_cursor_skips_the_rows_that_were_changed_before_and_after_a_spill() {
    for (before, within) in [(LOAD, ""), ("", LOAD)] {
        let (mut world, mut batch, _) = start();
        world.ask(&mut batch, &format!("ALTER TABLE t ADD note text; {before}"));
        world.ask(
            &mut batch,
            &format!("BEGIN; {within}; DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id FOR UPDATE"),
        );
        let spill = "UPDATE t SET note = repeat('x', 4000) WHERE id = 900 + {}";
        check(&mut world, &mut batch, &[("FETCH c", "1"), ("DELETE FROM t WHERE id = 2", "DELETE 1")]);
        for id in 0..20 {
            check(&mut world, &mut batch, &[(&spill.replace("{}", &id.to_string()), "UPDATE 1")]);
        }
        check(
            &mut world,
            &mut batch,
            &[
                ("DELETE FROM t WHERE id = 3", "DELETE 1"),
                ("FETCH c", "4"),
                ("UPDATE t SET note = repeat('y', 100)", "UPDATE 998"),
                ("FETCH c", "ERROR 0A000"),
            ],
        );
    }
}
