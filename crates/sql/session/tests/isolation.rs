//! The table of anomalies in `docs/isolation.md`, and what happens on hot rows.

use std::pin::pin;
use std::time::Duration;

use crate::support::World;
use futures_util::future::{join, join_all, maybe_done, select};

const SETUP: &str = "
    CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n >= 0), note text);
    CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES t, code text UNIQUE);
    INSERT INTO t VALUES (1, 10), (2, 20)";

fn tell(story: &str) {
    crate::support::story::tell(SETUP, story);
}

#[test]
fn no_dirty_write() {
    tell(
        "
        a BEGIN; UPDATE t SET n = 11 WHERE id = 1
        b BEGIN; UPDATE t SET n = 12 WHERE id = 1   => …
        a UPDATE t SET n = 21 WHERE id = 2; COMMIT
        b …                                         => BEGIN; UPDATE 1
        b UPDATE t SET n = 22 WHERE id = 2; COMMIT
        c SELECT n FROM t                           => 12; 22",
    );
}

#[test]
fn no_dirty_or_intermediate_read() {
    tell(
        "
        a BEGIN; UPDATE t SET n = 11 WHERE id = 1
        b SELECT n FROM t WHERE id = 1              => 10
        a UPDATE t SET n = 12 WHERE id = 1; ROLLBACK
        b SELECT n FROM t WHERE id = 1              => 10",
    );
}

#[test]
fn a_write_that_moves_its_snapshot_takes_the_rows_that_are_new_there() {
    tell(
        "
        a BEGIN; UPDATE t SET note = 'a' WHERE id = 1; INSERT INTO t SELECT 3, n FROM t WHERE id = 2
        b BEGIN; UPDATE t SET n = 1                 => …
        a COMMIT
        b …                                         => BEGIN; UPDATE 3
        b INSERT INTO t VALUES (4, 40); COMMIT
        a BEGIN; UPDATE t SET n = 1 WHERE id IN (1, 4)
        b DELETE FROM t WHERE n = 1                 => …
        a COMMIT
        b …                                         => DELETE 4",
    );
}

#[test]
fn a_cursor_that_locks_passes_over_a_row_that_got_a_new_stamp() {
    crate::support::story::tell(
        "CREATE TABLE t (id int PRIMARY KEY, n int, day date); INSERT INTO t VALUES (1, 0, '2020-01-01')",
        "
        a BEGIN; UPDATE t SET n = n + 1, day = '2020-01-02' WHERE id = 1
        a DECLARE c CURSOR FOR SELECT day FROM t WHERE id = 1 FOR UPDATE
        a UPDATE t SET n = n + 0, day = '2020-01-03' WHERE id = 1
        a MOVE c                                    => MOVE 0",
    );
}

#[test]
fn no_read_skew_and_no_phantom() {
    tell(
        "
        a BEGIN; SELECT n FROM t WHERE id = 1
        b UPDATE t SET n = 15; INSERT INTO t VALUES (3, 30)
        a SELECT n FROM t                           => 10; 20
        a COMMIT                                    => COMMIT",
    );
}

#[test]
fn no_lost_update() {
    tell(
        "
        a BEGIN; SELECT n FROM t WHERE id = 1
        b BEGIN; SELECT n FROM t WHERE id = 1
        a UPDATE t SET n = 11 WHERE id = 1; COMMIT
        b UPDATE t SET n = 11 WHERE id = 1          => ERROR 40001",
    );
}

#[test]
fn looking_at_a_counter_makes_its_update_an_ordinary_one() {
    tell(
        "
        a BEGIN; SELECT n FROM t WHERE id = 1
        a UPDATE t SET n = n + 1 WHERE id = 1
        b UPDATE t SET n = n + 1 WHERE id = 1
        a COMMIT                                    => ERROR 40001",
    );
}

#[test]
fn write_skew_only_below_serializable() {
    tell(
        "
        a BEGIN; SELECT sum(n) FROM t
        b BEGIN; SELECT sum(n) FROM t
        a UPDATE t SET n = 0 WHERE id = 1
        b UPDATE t SET n = 0 WHERE id = 2
        a COMMIT
        b COMMIT                                    => COMMIT / ERROR 40001",
    );
}

#[test]
fn write_skew_on_a_predicate_only_below_serializable() {
    tell(
        "
        a BEGIN; SELECT count(*) FROM t WHERE n = 30
        b BEGIN; SELECT count(*) FROM t WHERE n = 30
        a INSERT INTO t VALUES (3, 30); COMMIT
        b INSERT INTO t VALUES (4, 30)
        b COMMIT                                    => COMMIT / ERROR 40001",
    );
}

#[test]
fn read_only_anomaly_only_below_serializable() {
    tell(
        "
        a BEGIN; SELECT n FROM t
        b UPDATE t SET n = 25 WHERE id = 2
        c SELECT n FROM t                           => 10; 25
        a UPDATE t SET n = 0 WHERE id = 1
        a COMMIT                                    => COMMIT / ERROR 40001",
    );
}

#[test]
fn a_counter_bumped_to_serialise_other_reads_does_so() {
    tell(
        "
        a BEGIN; UPDATE t SET n = n + 1 WHERE id = 1; SELECT count(*) FROM child
        b BEGIN; UPDATE t SET n = n + 1 WHERE id = 1; SELECT count(*) FROM child
        a INSERT INTO child VALUES (1); COMMIT
        b INSERT INTO child VALUES (2)
        b COMMIT                                    => ERROR 40001",
    );
}

#[test]
fn a_delta_survives_a_change_to_the_rest_of_its_row() {
    tell(
        "
        a BEGIN; UPDATE t SET n = n - 4 WHERE id = 1
        b UPDATE t SET note = 'renamed', n = 5 WHERE id = 1
        a COMMIT
        a SELECT n, note FROM t WHERE id = 1        => 1 | renamed
        a BEGIN; UPDATE t SET n = n - 1 WHERE id = 1
        b UPDATE t SET n = 0 WHERE id = 1
        a COMMIT                                    => ERROR 40001
        a BEGIN; UPDATE t SET n = n + 1 WHERE id = 1 AND note = 'renamed'
        b UPDATE t SET note = 'closed' WHERE id = 1
        a COMMIT                                    => ERROR 40001",
    );
}

#[test]
fn a_snapshot_moves_past_a_change_to_columns_that_were_not_read() {
    tell(
        "
        a BEGIN; SELECT n FROM t WHERE id = 1
        b UPDATE t SET note = 'renamed'
        a UPDATE t SET n = 21 WHERE id = 2; COMMIT",
    );
}

#[test]
fn a_snapshot_does_not_move_past_a_unique_key_going_to_another_row() {
    for addition in [
        "UPDATE u SET n = n + 1 WHERE name = 'ann'",
        "INSERT INTO u VALUES (3, 'ann', 1) ON CONFLICT (name) DO UPDATE SET n = u.n + 1",
    ] {
        tell(&format!(
            "
            a CREATE TABLE u (id int PRIMARY KEY, name text UNIQUE, n int)
            a INSERT INTO u VALUES (1, 'ann', 0), (2, 'bob', 0)
            a BEGIN; {addition}
            b UPDATE u SET name = CASE id WHEN 1 THEN 'bob' ELSE 'ann' END
            a COMMIT                                    => ERROR 40001"
        ));
    }
    tell(
        "
        a CREATE TABLE u (id int PRIMARY KEY, name text UNIQUE, n int)
        a INSERT INTO u VALUES (1, 'ann', 1), (2, 'bob', 2)
        a BEGIN; SELECT n FROM u WHERE name = 'ann'
        b BEGIN; UPDATE u SET name = CASE id WHEN 1 THEN 'bob' ELSE 'ann' END; UPDATE t SET note = 'x'; COMMIT
        a UPDATE t SET note = 'y' WHERE id = 1          => ERROR 40001",
    );
}

#[test]
fn deltas_pass_one_another_down_to_the_bound() {
    tell(
        "
        a BEGIN; UPDATE t SET n = n - 4 WHERE id = 1
        b BEGIN; UPDATE t SET n = n - 6 WHERE id = 1 AND n >= 6
        c BEGIN; INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = t.n - excluded.n
        b COMMIT
        a COMMIT
        c COMMIT                                    => ERROR 40001
        c UPDATE t SET n = n - 1 WHERE id = 1       => ERROR 23514
        c UPDATE t SET n = n - 1 WHERE id = 1 AND n > 0 => UPDATE 0",
    );
}

#[test]
fn the_loser_of_a_seat_waits_and_finds_it_taken() {
    tell(
        "
        a BEGIN; UPDATE t SET note = 'a' WHERE id = 1 AND note IS NULL
        b BEGIN
        b UPDATE t SET note = 'b' WHERE id = 1 AND note IS NULL => …
        a COMMIT
        b …                                         => UPDATE 0",
    );
}

#[test]
fn locks_can_be_skipped_refused_shared_and_timed() {
    tell(
        "
        a BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE
        b SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED => 2
        b SELECT id FROM t FOR SHARE NOWAIT         => ERROR 55P03
        b SET lock_timeout = '20ms'; DELETE FROM t  => ERROR 55P03
        b SET statement_timeout = '20ms'; DELETE FROM t => ERROR 57014
        a ROLLBACK; BEGIN; SELECT FROM t FOR SHARE
        b SELECT id FROM t FOR SHARE NOWAIT         => 1; 2",
    );
}

#[test]
fn a_deadlock_ends_one_side() {
    tell(
        "
        a BEGIN; DELETE FROM t WHERE id = 1
        b BEGIN; DELETE FROM t WHERE id = 2
        a DELETE FROM t WHERE id = 2                => …
        b DELETE FROM t WHERE id = 1                => ERROR 40P01
        a …                                         => DELETE 1",
    );
}

#[test]
fn keys_hold_against_rivals() {
    tell(
        "
        a BEGIN; INSERT INTO child VALUES (1, 1, 'x')
        b BEGIN; INSERT INTO child VALUES (1, 2, 'y')
        c BEGIN; DELETE FROM t WHERE id = 1
        d BEGIN
        d INSERT INTO child VALUES (2, 2, 'x')      => …
        a COMMIT
        d …                                         => ERROR 23505
        b COMMIT                                    => ERROR 40001
        c COMMIT                                    => ERROR 40001
        a BEGIN; INSERT INTO child VALUES (3, 2)
        c DELETE FROM t WHERE id = 2
        a COMMIT                                    => ERROR 40001",
    );
}

#[test]
fn a_parent_may_change_but_not_vanish_under_a_new_child() {
    tell(
        "
        a BEGIN; INSERT INTO child VALUES (1, 1)
        b UPDATE t SET note = 'renamed' WHERE id = 1
        a COMMIT                                    => COMMIT
        a BEGIN; INSERT INTO child VALUES (2, 2)
        b ALTER TABLE t ALTER note TYPE varchar(9); DELETE FROM t WHERE id = 2
        a COMMIT                                    => ERROR 40001
        b INSERT INTO t VALUES (2)
        a BEGIN; DELETE FROM t WHERE id = 2
        b ALTER TABLE child ALTER code TYPE varchar(9); INSERT INTO child VALUES (2, 2)
        a COMMIT                                    => ERROR 40001",
    );
}

#[test]
fn a_writer_cannot_miss_a_new_index_or_constraint() {
    tell(
        "
        a BEGIN; INSERT INTO t VALUES (3, 30)
        b CREATE INDEX ON t (n)
        a COMMIT                                    => ERROR 40001
        b CREATE TABLE orphans (parent int); INSERT INTO orphans VALUES (1)
        a BEGIN; DELETE FROM t WHERE id = 1
        b ALTER TABLE orphans ADD FOREIGN KEY (parent) REFERENCES t
        a COMMIT                                    => ERROR 40001
        b BEGIN; ALTER TABLE t ADD CHECK (n < 25)
        a INSERT INTO t VALUES (3, 30)
        b COMMIT                                    => ERROR 40001",
    );
}

#[test]
fn a_conflict_names_its_row() {
    let mut world = World::new();
    let (mut first, mut second) = (world.set_up(SETUP), world.connect());
    world.ask(&mut first, "BEGIN; INSERT INTO child VALUES (1, 1, 'x')");
    world.ask(&mut second, "INSERT INTO child VALUES (1, 2, 'y')");
    let error = world.cluster.block_on(first.run("COMMIT")).unwrap_err();
    assert_eq!(error.detail.as_deref(), Some("Key (id)=(1) of table \"child\"."));
}

#[test]
fn a_crowd_sees_no_conflicts_while_indexes_are_built() {
    let mut world = World::new();
    let mut builder = world.set_up(
        "CREATE TABLE seats (id serial PRIMARY KEY, owner int, code int);
         CREATE TABLE stock (id int PRIMARY KEY, remaining int CHECK (remaining >= 0));
         INSERT INTO stock VALUES (1, 300);
         INSERT INTO seats (code) SELECT generate_series(1, 20000)",
    );
    let crowd = (0..8).map(|fan| (fan, world.connect())).map(async |(fan, mut connection)| {
        let mut sold = 0;
        for round in 0..50 {
            let seat = 1 + (fan * 7 + round * 13) % 40;
            let script = format!(
                "UPDATE seats SET owner = {fan}, code = code + 100000 WHERE id = {seat};
                 INSERT INTO seats (owner) VALUES ({fan});
                 UPDATE stock SET remaining = remaining - 1 WHERE id = 1 AND remaining > 0"
            );
            sold += usize::from(connection.run(&script).await.unwrap()[2] == "UPDATE 1");
        }
        sold
    });
    let crowd = join_all(crowd.collect::<Vec<_>>());
    let building = async {
        builder.run("CREATE INDEX ON seats (owner)").await.unwrap();
        builder.run("ALTER TABLE seats ADD UNIQUE (code)").await.unwrap();
        builder.run("ALTER TABLE seats ADD COLUMN price int DEFAULT 5").await.unwrap();
    };
    let (sold, ()) = world.cluster.block_on(futures_util::future::join(crowd, building));
    assert_eq!(sold.iter().sum::<usize>(), 300);
    for (indexed, scanned) in [
        ("owner IN (0, 1, 2, 3, 4, 5, 6, 7)", "owner + 0 >= 0"),
        ("code = ANY (SELECT code FROM seats)", "code + 0 > 0"),
    ] {
        let mut digest =
            |test| world.ask(&mut builder, &format!("SELECT count(*), sum(id) FROM seats WHERE {test}"));
        assert_eq!(digest(indexed), digest(scanned));
    }
}

#[test]
fn a_session_lock_counts_and_outlives_transactions() {
    tell("
        a SELECT pg_try_advisory_lock(7), pg_try_advisory_lock(7) => t | t
        b SELECT pg_try_advisory_lock(7), pg_try_advisory_xact_lock(7), pg_try_advisory_lock(0, 7) => f | f | t
        b BEGIN
        b SELECT pg_advisory_lock(7)        => …
        a UPDATE t SET note = 'migrated' WHERE id = 1
        a SELECT pg_advisory_unlock(7)      => t
        b …                                 => …
        a SELECT pg_advisory_unlock(7), pg_advisory_unlock(7) => t | f
        b …
        b SELECT note FROM t WHERE id = 1   => migrated
        b UPDATE t SET note = 'again' WHERE id = 1
        b SELECT pg_advisory_unlock_all()
        b COMMIT                            => COMMIT
        a SELECT pg_try_advisory_lock(7)    => t",
    );
}

#[test]
fn a_transaction_lock_passes_on_what_was_done_under_it() {
    tell(
        "
        a BEGIN
        b BEGIN
        a SELECT pg_advisory_xact_lock(7)
        c SELECT pg_try_advisory_lock(7), pg_try_advisory_xact_lock(7) => f | f
        b SELECT pg_advisory_xact_lock(7)   => …
        a INSERT INTO t VALUES (3, 30)
        a COMMIT                            => COMMIT
        b …
        b SELECT count(*) FROM t            => 3
        b COMMIT                            => COMMIT",
    );
}

#[test]
fn a_lock_passes_on_what_was_done_under_it_although_its_checker_is_replaced() {
    let kinds = [("pg_advisory_lock(7)", "SELECT pg_advisory_unlock(7)"), ("pg_advisory_xact_lock(7)", "")];
    for ((lock, unlock), microseconds) in
        kinds.into_iter().flat_map(|kind| (0..240).map(move |step| (kind, 250 * step)))
    {
        let mut world = World::new();
        let (mut first, mut second) = (world.set_up(SETUP), world.connect());
        world.ask(&mut first, &format!("BEGIN; SELECT {lock}; INSERT INTO t VALUES (3, 30)"));
        let [waiter, holder] =
            [format!("SELECT {lock}; SELECT count(*) FROM t"), format!("COMMIT; {unlock}")];
        let clock = world.cluster.clock();
        let mut both = pin!(maybe_done(join(second.ask(&waiter), async {
            first.wait(10).await;
            first.ask(&holder).await
        })));
        let moment = pin!(clock.sleep(Duration::from_micros(10_000 + microseconds)));
        world.cluster.block_on(select(moment, both.as_mut()));
        world.cluster.restart(protocol::Role::Checker);
        world.cluster.block_on(both.as_mut());
        let (seen, committed) = both.take_output().unwrap();
        let rows = if committed.contains("ERROR") { "; 2" } else { "; 3" };
        assert!(seen.ends_with(rows), "{lock}, after {microseconds}: {seen}, but {committed}");
    }
}

/// These gateways never renew a lock, as if they were paused.
#[test]
fn nothing_commits_under_a_lock_that_was_lost() {
    let mut world = World::new();
    let (mut paused, mut other) = (world.set_up(SETUP), world.connect());
    world.ask(&mut paused, "SELECT pg_advisory_lock(7)");
    assert_eq!(world.ask(&mut other, "SELECT pg_advisory_lock(7), 'taken over'"), " | taken over");
    assert_eq!(world.ask(&mut paused, "INSERT INTO t VALUES (3, 30)"), "ERROR 55000");
    assert_eq!(world.ask(&mut other, "SELECT count(*) FROM t"), "2");
}
