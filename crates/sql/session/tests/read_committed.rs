//! PostgreSQL's READ COMMITTED, in a database that has asked for it.

use std::cell::Cell;

use crate::support::World;
use crate::support::story::tell_at;
use futures_util::future::{Either, join_all, select};
use protocol::Role;

const SETUP: &str = "
    ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql';
    CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n >= 0), code text UNIQUE);
    CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES t);
    CREATE TABLE late (id int PRIMARY KEY, parent int REFERENCES t DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE dependant (id int PRIMARY KEY, parent int REFERENCES t ON DELETE CASCADE, n int);
    CREATE INDEX ON child (parent); CREATE INDEX ON late (parent); CREATE INDEX ON dependant (parent);
    INSERT INTO t VALUES (1, 10, 'a'), (2, 20, 'b')";

fn tell(story: &str) {
    tell_at("READ COMMITTED", SETUP, story);
}

#[test]
fn only_the_owner_sets_it_and_only_for_a_whole_database() {
    tell_at(
        "READ COMMITTED",
        "CREATE USER clerk",
        "
        a SHOW transaction_isolation                                                 => repeatable read
        a SET ledgerline.read_committed = 'postgresql'                               => ERROR 55P02
        a SELECT set_config('Ledgerline.Read_Committed', 'postgresql', true)         => ERROR 55P02
        clerk ALTER ROLE clerk SET ledgerline.read_committed = 'snapshot'            => ERROR 55P02
        clerk ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql' => ERROR 42501
        a ALTER DATABASE ledgerline SET ledgerline.read_committed = 'on'             => ERROR 22023
        a ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'
        b RESET ALL; SHOW transaction_isolation                  => RESET; transaction_isolation:text; read committed
        b SET ledgerline.read_committed = 'snapshot'                                 => ERROR 55P02",
    );
}

#[test]
fn a_routine_that_locks_a_row_sees_what_its_sharers_committed() {
    tell(
        "
        a CREATE FUNCTION census() RETURNS bigint LANGUAGE sql AS 'SELECT FROM t WHERE id = 1 FOR UPDATE; SELECT count(*) FROM child'
        a BEGIN; INSERT INTO child VALUES (1, 1)
        b BEGIN
        b SELECT census()                           => …
        a COMMIT
        b …                                         => 1
        a INSERT INTO child VALUES (2, 1)           => …
        b COMMIT
        a …                                         => INSERT 0 1
        a BEGIN; SELECT FROM t WHERE id = 1 FOR SHARE; INSERT INTO child VALUES (3, 2)
        b SELECT census()                           => …
        a COMMIT
        b …                                         => 3",
    );
}

#[test]
fn a_routine_that_locks_many_rows_one_by_one_is_run_only_once() {
    tell(
        "
        a INSERT INTO t SELECT generate_series(3, 40); CREATE SEQUENCE runs
        a DO $$ begin PERFORM nextval('runs'); FOR i IN 1..40 LOOP PERFORM FROM t WHERE id = i FOR UPDATE; END LOOP; end $$
        a SELECT currval('runs')                    => 1",
    );
}

#[test]
fn a_delete_of_parents_ends_however_many_more_are_inserted() {
    for level in ["READ COMMITTED", "REPEATABLE READ"] {
        let mut world = World::new();
        world.set_up(SETUP);
        let (mut deleter, mut inserters) = (world.connect(), [(); 8].map(|()| world.connect()));
        let last_id = Cell::new(2);
        let inserts = inserters.iter_mut().map(async |inserter| {
            while last_id.get() < 2000 {
                last_id.update(|id| id + 1);
                inserter.ask(&format!("INSERT INTO t VALUES ({})", last_id.get())).await;
            }
        });
        let delete = format!("BEGIN ISOLATION LEVEL {level}; DELETE FROM t; COMMIT");
        let first = world.cluster.block_on(select(Box::pin(deleter.ask(&delete)), join_all(inserts)));
        assert!(matches!(first, Either::Left((answer, _)) if answer.ends_with("COMMIT")), "at {level}");
    }
}

#[test]
fn a_cascade_that_waits_for_a_child_row_finds_every_child() {
    tell(
        "
        a INSERT INTO dependant VALUES (1, 1, 0)
        a BEGIN; INSERT INTO dependant VALUES (2, 1, 0)
        b BEGIN; UPDATE dependant SET n = 1 WHERE id = 1
        c BEGIN; UPDATE t SET n = 21 WHERE id = 2
        c DELETE FROM t WHERE id = 1                => …
        a COMMIT
        c …                                         => …
        b COMMIT
        c …                                         => DELETE 1
        c COMMIT                                    => COMMIT
        a SELECT count(*), (SELECT n FROM t) FROM dependant     => 0 | 21",
    );
}

#[test]
fn a_conflict_without_the_setting_names_it() {
    let mut world = World::new();
    let (mut a, mut b) = (world.set_up("CREATE TABLE t (n int); INSERT INTO t VALUES (1)"), world.connect());
    world.ask(&mut a, "BEGIN; SELECT n FROM t");
    world.ask(&mut b, "UPDATE t SET n = 2");
    let error = world.cluster.block_on(a.run("UPDATE t SET n = 3")).unwrap_err();
    assert!(error.hint.as_ref().is_some_and(|hint| hint.contains("ledgerline.read_committed")), "{error:?}");
}

#[test]
fn each_statement_has_a_fresh_snapshot_and_catalog() {
    tell(
        "
        a BEGIN; UPDATE t SET n = 11 WHERE id = 1
        b UPDATE t SET n = 21 WHERE id = 2; CREATE TABLE fresh (i int)
        a SELECT n FROM t ORDER BY id               => 11; 21
        a SELECT count(*) FROM fresh                => 0
        b ALTER TABLE fresh ADD j int
        a INSERT INTO fresh VALUES (1, 2); COMMIT   => INSERT 0 1; COMMIT",
    );
}

#[test]
fn the_stronger_levels_keep_their_snapshots() {
    let story = "
        a BEGIN; SELECT n FROM t WHERE id = 1
        b UPDATE t SET n = 11 WHERE id = 1
        a SELECT n FROM t WHERE id = 1              => 10
        a UPDATE t SET n = 12 WHERE id = 1          => ERROR 40001";
    tell_at("REPEATABLE READ", SETUP, story);
    tell_at("SERIALIZABLE", SETUP, story);
}

#[test]
fn a_cursor_keeps_the_snapshot_at_which_it_was_opened() {
    tell(
        "
        a BEGIN; DECLARE c CURSOR FOR SELECT (SELECT n FROM t WHERE id = i) FROM generate_series(1, 2) i
        a FETCH c                                   => 10
        b UPDATE t SET n = 0
        a SELECT sum(n) FROM t                      => 0
        a FETCH c                                   => 20",
    );
}

#[test]
fn a_writer_waits_and_looks_again() {
    tell(
        "
        a BEGIN; SELECT n FROM t; UPDATE t SET n = n - 10 WHERE id = 1 AND n >= 10
        b BEGIN; SELECT n FROM t; UPDATE t SET n = 21 WHERE id = 2
        b UPDATE t SET n = n - 10 WHERE id = 1 AND n >= 10      => …
        a COMMIT
        b …                                         => UPDATE 0
        b UPDATE t SET n = 5 WHERE id = 1; COMMIT   => UPDATE 1; COMMIT",
    );
}

#[test]
fn a_duplicate_key_fails_at_its_statement() {
    for duplicate in ["(3, 0, 'x')", "(4, 0, 'c')"] {
        tell(&format!(
            "
            a BEGIN; INSERT INTO t VALUES (3, 0, 'c')
            b BEGIN; SELECT max(id) FROM t; SAVEPOINT s
            b INSERT INTO t VALUES {duplicate}      => …
            a COMMIT
            b …                                     => ERROR 23505
            b ROLLBACK TO s; INSERT INTO t SELECT max(id) + 1 FROM t; COMMIT
            a SELECT max(id) FROM t                 => 4"
        ));
    }
}

#[test]
fn an_insert_waits_for_the_removal_of_its_key() {
    for row in ["(1, 0, 'x')", "(3, 0, 'a')"] {
        tell(&format!(
            "
            a BEGIN; DELETE FROM t WHERE id = 1
            b INSERT INTO t VALUES {row}            => …
            a COMMIT
            b …                                     => INSERT 0 1"
        ));
    }
}

#[test]
fn a_child_holds_its_parent_but_lets_it_be_updated() {
    tell(
        "
        a BEGIN; INSERT INTO child VALUES (1, 1)
        b UPDATE t SET n = 11 WHERE id = 1          => UPDATE 1
        b BEGIN; SELECT 1
        b DELETE FROM t WHERE id = 1                => …
        a UPDATE t SET n = 12 WHERE id = 1          => UPDATE 1
        a COMMIT                                    => COMMIT
        b …                                         => ERROR 23503
        a BEGIN; INSERT INTO dependant VALUES (1, 2)
        c BEGIN; SELECT 1
        c DELETE FROM t WHERE id = 2                => …
        a COMMIT
        c …                                         => DELETE 1
        c COMMIT                                    => COMMIT
        c SELECT count(*) FROM dependant            => 0",
    );
}

#[test]
fn a_child_waits_for_its_parent_to_be_deleted() {
    tell(
        "
        a BEGIN; DELETE FROM t WHERE id = 1
        b INSERT INTO child VALUES (1, 1)           => …
        c BEGIN; INSERT INTO late VALUES (1, 1)
        c COMMIT                                    => …
        a COMMIT                                    => COMMIT
        b …                                         => ERROR 23503
        c …                                         => ERROR 23503
        c BEGIN; INSERT INTO late VALUES (1, 3)
        a INSERT INTO t VALUES (3)
        c COMMIT                                    => COMMIT",
    );
}

#[test]
fn a_savepoint_gives_back_the_locks_that_were_taken_after_it() {
    tell(
        "
        a BEGIN; INSERT INTO child VALUES (1, 1)
        a SAVEPOINT s; INSERT INTO child VALUES (2, 2); SELECT pg_advisory_xact_lock(1)
        a ROLLBACK TO s
        b DELETE FROM t WHERE id = 2                => DELETE 1
        b SELECT pg_try_advisory_xact_lock(1)       => t
        b SELECT id FROM t FOR UPDATE NOWAIT        => ERROR 55P03
        a COMMIT                                    => COMMIT",
    );
}

#[test]
fn lone_counters_pass_one_another() {
    let mut world = World::new();
    world.set_up(SETUP);
    let mut connections: Vec<_> = (0..12).map(|_| world.connect()).collect();
    let takes = connections.iter_mut().map(|it| it.ask("UPDATE t SET n = n - 1 WHERE id = 1 AND n > 0"));
    let answers = world.cluster.block_on(join_all(takes));
    let count = |wanted| answers.iter().filter(|answer| *answer == wanted).count();
    assert_eq!((count("UPDATE 1"), count("UPDATE 0")), (10, 2));
}

#[test]
fn a_write_whose_lock_was_lost_overwrites_nobody() {
    let mut world = World::new();
    world.set_up(SETUP);
    let [mut a, mut b] = [(); 2].map(|()| world.connect());
    world.ask(&mut a, "BEGIN; UPDATE t SET n = n + 1 WHERE id = 1");
    world.cluster.restart(Role::Checker);
    world.cluster.block_on(b.wait(1000));
    assert_eq!(world.ask(&mut b, "UPDATE t SET n = 50 WHERE id = 1"), "UPDATE 1");
    assert_eq!(world.ask(&mut a, "SELECT 1; COMMIT"), "ERROR 40001");
    assert_eq!(world.ask(&mut b, "SELECT n FROM t WHERE id = 1"), "50");
}

#[test]
fn a_change_of_schema_waits_for_writers_and_they_for_it() {
    tell(
        "
        a BEGIN; INSERT INTO t VALUES (3, NULL)
        b BEGIN
        b ALTER TABLE t ALTER n SET NOT NULL        => …
        a COMMIT                                    => COMMIT
        b …                                         => ERROR 23502
        b ROLLBACK; BEGIN; ALTER TABLE t ADD note text DEFAULT 'new'
        a BEGIN; SELECT count(*) FROM t
        a INSERT INTO t VALUES (4) RETURNING *      => …
        b COMMIT                                    => COMMIT
        a …                                         => 4 | NULL | NULL | new
        a COMMIT                                    => COMMIT",
    );
}

#[test]
fn lock_table_has_the_conflicts_that_it_has_in_postgresql() {
    let conflicts = [
        ("ROW SHARE", ".....x"),
        ("ROW EXCLUSIVE", "...xxx"),
        ("SHARE UPDATE EXCLUSIVE", "..xxxx"),
        ("SHARE", ".xx.xx"),
        ("SHARE ROW EXCLUSIVE", ".xxxxx"),
        ("EXCLUSIVE", "xxxxxx"),
    ];
    let mut story = String::new();
    for (held, marks) in conflicts {
        for ((wanted, _), mark) in conflicts.iter().zip(marks.chars()) {
            let answer = if mark == 'x' { "ERROR 55P03" } else { "BEGIN; LOCK TABLE" };
            story += &format!(
                "a BEGIN; LOCK t IN {held} MODE
                b BEGIN; LOCK t IN {wanted} MODE NOWAIT => {answer}
                b ROLLBACK
                a ROLLBACK\n"
            );
        }
    }
    tell(&story);
}

#[test]
fn whoever_locks_a_table_sees_all_of_its_writers() {
    crate::support::story::tell(
        SETUP,
        "
        a BEGIN; INSERT INTO t VALUES (3)
        b BEGIN; LOCK t                             => …
        a COMMIT
        b …                                         => BEGIN; LOCK TABLE
        b SELECT count(*) FROM t                    => 3
        a DELETE FROM t                             => …
        b INSERT INTO t VALUES (4); COMMIT
        a …                                         => DELETE 4",
    );
}

#[test]
fn a_key_that_is_shared_is_not_given_back_to_break_a_cycle() {
    tell(
        "
        a BEGIN; SELECT id FROM t WHERE id = 1 FOR KEY SHARE
        b BEGIN
        b SELECT id FROM t WHERE id = 1 FOR UPDATE  => …
        a DELETE FROM t WHERE id = 1                => DELETE 1
        b …                                         => …
        a COMMIT                                    => COMMIT
        b …                                         => ",
    );
}

#[test]
fn a_merge_waits_for_a_row_and_then_chooses_its_clause_afresh() {
    let merge = "MERGE INTO t USING (SELECT 1 AS id) one ON t.id = one.id \
        WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (1, 0)";
    tell(&format!(
        "a BEGIN; UPDATE t SET n = 50 WHERE id = 1
         b {merge}                       => …
         a COMMIT
         b …                             => MERGE 1
         a SELECT n FROM t WHERE id = 1  => 51
         a BEGIN; DELETE FROM t WHERE id = 1
         b {merge}                       => …
         a COMMIT
         b …                             => MERGE 1
         a SELECT n FROM t WHERE id = 1  => 0"
    ));
}

#[test]
fn a_routine_may_change_a_table_that_it_has_just_created() {
    tell(
        "a DO $$ begin CREATE TABLE u (n int); CREATE INDEX ON u (n); LOCK u; INSERT INTO u VALUES (7); end $$
         b SELECT n FROM u => 7",
    );
}

#[test]
fn a_routine_may_lock_and_delete_a_row_whose_key_it_has_just_generated() {
    tell(
        "a CREATE TABLE u (id serial PRIMARY KEY, code serial UNIQUE); CREATE TABLE v (code int REFERENCES u (code))
         a DO $$ begin INSERT INTO u DEFAULT VALUES; PERFORM FROM u FOR UPDATE; end $$
         a SELECT id FROM u => 1
         a DO $$ begin INSERT INTO u DEFAULT VALUES; DELETE FROM u; end $$
         a SELECT count(*) FROM u => 0",
    );
}

#[test]
fn workers_that_take_jobs_in_a_routine_never_fail() {
    let mut world = World::new();
    world.set_up(SETUP);
    let mut reader = world.set_up(
        "CREATE TABLE jobs AS SELECT generate_series(1, 80) AS id, 0 AS runs;
         CREATE FUNCTION take() RETURNS int LANGUAGE sql AS 'UPDATE jobs SET runs = runs + 1 WHERE id =
           (SELECT id FROM jobs WHERE runs = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id'",
    );
    let mut workers: Vec<_> = (0..8).map(|_| world.connect()).collect();
    world.cluster.block_on(join_all(workers.iter_mut().map(async |worker| {
        for _ in 0..10 {
            for statement in ["BEGIN", "SELECT take()", "COMMIT"] {
                worker.run(statement).await.unwrap();
            }
        }
    })));
    assert_eq!(world.ask(&mut reader, "SELECT count(*) FROM jobs WHERE runs = 1"), "80");
}

#[test]
fn a_migration_that_turns_to_a_copy_loses_no_row() {
    for (read, change) in [
        ("TABLE t", "DROP TABLE t CASCADE"),
        ("TABLE t", "TRUNCATE t CASCADE"),
        (
            "SELECT id FROM t WHERE code = 'c'",
            "ALTER TABLE t DROP CONSTRAINT t_code_key; DROP TABLE t CASCADE",
        ),
        ("SELECT id FROM t WHERE code = 'c'", "REINDEX INDEX t_code_key; TRUNCATE t CASCADE"),
        ("TABLE t", "ALTER TABLE t RENAME TO old"),
        ("TABLE t", "ALTER TABLE t ADD m int; ALTER TABLE t DROP n"),
        ("TABLE t", "SAVEPOINT s; DROP TABLE t CASCADE; ROLLBACK TO s; DROP TABLE t CASCADE"),
        ("SELECT id FROM t WHERE code = 'c'", "DO 'begin DROP TABLE t CASCADE; end'"),
        (
            "SELECT id FROM child WHERE id = ANY (ARRAY(SELECT generate_series(1, 20000))); TABLE t",
            "DROP TABLE t CASCADE",
        ),
    ] {
        tell(&format!(
            "
            a BEGIN; CREATE TABLE copy AS {read}
            b INSERT INTO t VALUES (3, 30, 'c')
            a {change}; COMMIT                      => ERROR 40001
            a ROLLBACK
            a BEGIN; CREATE TABLE copy AS {read}
            a {change}; COMMIT"
        ));
    }
}

#[test]
fn a_migration_that_turns_to_a_copy_loses_no_partition() {
    for change in ["DROP TABLE p", "TRUNCATE p", "ALTER TABLE p RENAME TO old"] {
        tell(&format!(
            "
            a CREATE TABLE p (n int) PARTITION BY LIST (n)
            a BEGIN; CREATE TABLE copy AS TABLE p
            b CREATE TABLE one PARTITION OF p FOR VALUES IN (1); INSERT INTO p VALUES (1)
            a {change}; COMMIT                      => ERROR 40001"
        ));
    }
}

#[test]
fn a_migration_that_swaps_schemas_loses_no_row() {
    let schemas =
        "CREATE SCHEMA live; CREATE TABLE live.t (n int); CREATE SCHEMA next; CREATE TABLE next.t (n int)";
    let copy = "INSERT INTO next.t TABLE live.t";
    let swap = "ALTER SCHEMA live RENAME TO retired; ALTER SCHEMA next RENAME TO live";
    let locking = format!("{SETUP}; {schemas}");
    let story = format!(
        "
        a BEGIN; {copy}
        b INSERT INTO live.t VALUES (1)
        a {swap}; COMMIT                    => ERROR 40001"
    );
    tell_at("READ COMMITTED", &locking, &story);
    tell_at("REPEATABLE READ", schemas, &story);
    let story = format!(
        "
        b BEGIN; INSERT INTO live.t VALUES (1)
        a {copy}; {swap}
        b COMMIT                            => ERROR 40001"
    );
    tell_at("REPEATABLE READ", schemas, &story);
    let story = format!(
        "
        b BEGIN; INSERT INTO live.t VALUES (1)
        a {swap}; INSERT INTO live.t TABLE retired.t    => …
        b COMMIT
        a …
        a TABLE live.t                                  => 1
        b BEGIN; INSERT INTO live.t VALUES (2)
        a ALTER SCHEMA live RENAME TO alone
        b COMMIT"
    );
    tell_at("READ COMMITTED", &locking, &story);
}

#[test]
fn a_migration_minds_no_write_that_it_cannot_lose() {
    tell(
        "
        a BEGIN; UPDATE t SET n = 0 WHERE n IS NULL
        b INSERT INTO t VALUES (3, 30, 'c')
        a ALTER TABLE t ALTER n SET NOT NULL, ADD m int; CREATE INDEX ON t (n); COMMIT
        a BEGIN; SELECT n FROM t WHERE id = 1
        b UPDATE t SET n = 21 WHERE id = 2
        a ALTER TABLE t DROP m; COMMIT
        b BEGIN; INSERT INTO t VALUES (4, 40, 'd')
        a BEGIN
        a LOCK TABLE t                              => …
        b COMMIT
        a …
        a CREATE TABLE copy AS TABLE t; DROP TABLE t CASCADE; COMMIT
        a SELECT count(*) FROM copy                 => 4",
    );
}

#[test]
fn a_child_finds_a_parent_that_is_newer_than_its_statement() {
    tell(
        "
        a INSERT INTO child SELECT 1, 3 FROM pg_sleep(1)    => …
        b INSERT INTO t VALUES (3)
        a …                                                 => INSERT 0 1
        a UPDATE child SET parent = 4 FROM pg_sleep(1)      => …
        b INSERT INTO t VALUES (5)
        a …                                                 => ERROR 23503",
    );
}
