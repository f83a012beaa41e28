//! A session's advisory locks, which outlast its transactions.

use crate::support::story::{tell, tell_at};
use crate::support::{Connection, World};
use futures_util::future::{Either, join, join_all, select};
use protocol::Role;
use std::time::Duration;

const SETUP: &str =
    "CREATE TABLE jobs (id serial PRIMARY KEY, note text); INSERT INTO jobs (note) VALUES ('')";
const READ_COMMITTED: &str = "ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'";

#[test]
fn a_lock_is_free_once_unlocked_and_is_taken_whatever_follows() {
    tell(
        SETUP,
        "
        a SELECT pg_advisory_lock(1), pg_advisory_lock(2)
        a BEGIN; INSERT INTO jobs (note) VALUES ('a'); SELECT pg_advisory_unlock(1)
        b SELECT pg_try_advisory_xact_lock(1)                       => t
        a COMMIT                                                    => COMMIT
        a DO $$ begin PERFORM pg_advisory_unlock(2), pg_advisory_lock(3); RAISE 'no'; END $$ => ERROR P0001
        b SELECT pg_try_advisory_lock(2), pg_try_advisory_lock(3)   => t | f
        a BEGIN; SELECT pg_advisory_lock(4); ROLLBACK
        b SELECT pg_try_advisory_lock(4)                            => f",
    );
}

#[test]
fn a_session_never_waits_for_itself() {
    tell(
        SETUP,
        "
        a BEGIN; SELECT pg_advisory_xact_lock(1), pg_advisory_xact_lock_shared(2)
        a SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(2)   => t | t
        a COMMIT                                                    => COMMIT
        b SELECT 1 FROM pg_advisory_lock(1)                         => …
        a BEGIN; SELECT pg_advisory_xact_lock(1), pg_advisory_lock(1)
        a SELECT pg_advisory_unlock_all()
        b …                                                         => …
        a COMMIT                                                    => COMMIT
        b …                                                         => 1",
    );
}

#[test]
fn sessions_and_transactions_wait_in_one_queue() {
    tell(
        SETUP,
        "
        a BEGIN; SELECT pg_advisory_xact_lock_shared(1)
        b SELECT 1 FROM pg_advisory_lock(1)                 => …
        c SELECT 1 FROM pg_advisory_xact_lock_shared(1)     => …
        a COMMIT
        b …                                                 => 1
        c …                                                 => …
        b SELECT pg_advisory_unlock(1)                      => t
        c …                                                 => 1",
    );
}

#[test]
fn a_deadlock_through_a_sessions_lock_ends_one_side() {
    let (one, two) = ("SELECT 1 FROM pg_advisory_lock(1)", "SELECT 1 FROM pg_advisory_lock(2)");
    let row = "UPDATE jobs SET note = 'x'";
    for (holds, wants) in [(two, two), (&format!("BEGIN; {row}"), row)] {
        let mut world = World::new();
        let (mut first, mut second) = (world.set_up(SETUP), world.connect());
        world.ask(&mut first, one);
        world.ask(&mut second, holds);
        let ask = async |connection: &mut crate::support::Connection, text| {
            let answer = connection.ask(text).await;
            connection.ask("ROLLBACK; SELECT pg_advisory_unlock_all()").await;
            answer
        };
        let answers = world.cluster.block_on(join(ask(&mut first, wants), ask(&mut second, one)));
        assert!((answers.0 == "ERROR 40P01") != (answers.1 == "ERROR 40P01"), "{answers:?}");
    }
}

#[test]
fn a_free_lock_is_taken_without_a_second_run() {
    for setting in ["SELECT 1", READ_COMMITTED] {
        tell(
            &format!("{SETUP}; {setting}"),
            "
            a BEGIN; SELECT count(*) FROM jobs
            b INSERT INTO jobs VALUES (9)
            a SELECT pg_try_advisory_lock(nextval('jobs_id_seq')), lastval() < 5    => t | t
            a ROLLBACK; BEGIN; SELECT pg_advisory_lock(7); INSERT INTO jobs VALUES (8)
            a COMMIT                                                                => COMMIT",
        );
    }
}

#[test]
fn an_imported_snapshot_may_be_older_than_a_lock() {
    let mut world = World::new();
    let (mut leader, mut worker) = (world.set_up(SETUP), world.connect());
    world.ask(&mut leader, "BEGIN ISOLATION LEVEL REPEATABLE READ");
    let snapshot = world.ask(&mut leader, "SELECT pg_export_snapshot()");
    world.ask(&mut worker, "SELECT pg_advisory_lock(1)");
    for work in ["SELECT 1", "INSERT INTO jobs VALUES (7)"] {
        world.ask(&mut worker, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        world.ask(&mut worker, &format!("SET TRANSACTION SNAPSHOT '{snapshot}'; {work}"));
        assert_eq!(world.ask(&mut worker, "COMMIT"), "COMMIT", "{work}");
    }
    assert_eq!(world.ask(&mut worker, "SELECT pg_advisory_unlock(1)"), "t");
}

#[test]
fn nothing_commits_under_a_lock_that_has_lapsed() {
    let write = "INSERT INTO jobs VALUES (7)";
    for work in [
        format!("{write}; SELECT pg_advisory_unlock(1)"),
        format!("BEGIN; {write}; SELECT pg_advisory_unlock(1); COMMIT"),
        format!("SELECT pg_advisory_lock(1); {write}"),
        format!("{write}; DO 'BEGIN PERFORM pg_advisory_lock(1); EXCEPTION WHEN others THEN NULL; END'"),
    ] {
        let mut world = World::new();
        let (mut holder, mut rival) = (world.set_up(SETUP), world.connect());
        // Nobody renews its pulse.
        world.ask(&mut holder, "SELECT pg_advisory_lock(1)");
        world.ask(&mut rival, "SELECT pg_advisory_xact_lock(1)");
        assert_eq!(world.ask(&mut holder, &work), "ERROR 55000", "{work}");
        assert_eq!(world.ask(&mut holder, "SELECT pg_try_advisory_lock(1)"), "t", "after {work}");
    }
}

#[test]
fn a_wait_for_a_sessions_lock_heeds_its_timeout() {
    tell_at(
        "READ COMMITTED",
        SETUP,
        "
        a SELECT pg_advisory_lock(1)
        b SET lock_timeout = 200; SELECT pg_advisory_lock(1)    => ERROR 55P03
        b BEGIN; SELECT pg_try_advisory_xact_lock_shared(1)
        a SELECT pg_advisory_unlock(1)
        c SELECT pg_try_advisory_lock(1)                        => t",
    );
}

#[test]
fn a_checker_that_fails_as_a_lock_is_taken_makes_no_deadlock() {
    for micros in (0..8_000).step_by(125) {
        let mut world = World::new();
        let mut sessions = [world.set_up(SETUP), world.connect(), world.connect()];
        sessions.iter_mut().for_each(|session| _ = world.ask(session, "TABLE jobs"));
        let mut turns = Box::pin(join_all(sessions.iter_mut().map(async |session| {
            let answer = session.ask("SELECT pg_advisory_lock(1)").await;
            session.ask("SELECT pg_advisory_unlock_all()").await;
            answer
        })));
        let clock = world.cluster.clock();
        world.cluster.block_on(select(turns.as_mut(), Box::pin(clock.sleep(Duration::from_micros(micros)))));
        world.cluster.restart(Role::Checker);
        let answers = world.cluster.block_on(turns);
        assert_eq!(answers, [""; 3], "after {micros} microseconds");
    }
}

#[test]
fn a_rollback_frees_a_transactions_lock_that_the_session_also_held() {
    let caught = "DO 'begin PERFORM pg_advisory_xact_lock(1); RAISE ''no''; EXCEPTION WHEN others THEN END'";
    for (work, is_free) in [
        ("SAVEPOINT s; SELECT pg_advisory_xact_lock(1); ROLLBACK TO s", "t"),
        (caught, "t"),
        ("SELECT pg_advisory_xact_lock(1); SAVEPOINT s; SELECT pg_advisory_xact_lock(1); ROLLBACK TO s", "f"),
    ] {
        tell(
            "SELECT 1",
            &format!(
                "
                a SELECT pg_advisory_lock(1)
                a BEGIN; {work}; SELECT pg_advisory_unlock(1)
                b SELECT pg_try_advisory_lock(1)    => {is_free}
                a COMMIT                            => COMMIT"
            ),
        );
    }
}

#[test]
fn a_statement_may_take_and_free_more_locks_than_a_session_can_hold() {
    let mut world = World::new();
    let (mut session, mut other) = (world.connect(), world.connect());
    let cycle = "SELECT count(*) FROM generate_series(1, 1400) n
        WHERE CASE WHEN pg_try_advisory_lock(n % 1100) THEN pg_advisory_unlock(n % 1100) END";
    assert_eq!(world.ask(&mut session, cycle), "1400");
    let take =
        |last| format!("SELECT count(*) FROM generate_series(1, {last}) n WHERE pg_try_advisory_lock(n)");
    assert_eq!(world.ask(&mut other, &take(1024)), "1024");
    assert_eq!(world.ask(&mut other, &take(1025)), "ERROR 54000");
}

/// The first session has unlocked lock 1 while storage was away, and its row is left.
fn leave_a_row(world: &mut World) -> [Connection; 2] {
    let (mut holder, rival) = (world.set_up(SETUP), world.connect());
    world.ask(&mut holder, "SELECT pg_advisory_lock(1)");
    world.cluster.pause(Role::Storage);
    assert_eq!(world.ask(&mut holder, "SELECT pg_advisory_unlock(1)"), "t");
    world.cluster.resume(Role::Storage);
    world.cluster.block_on(holder.wait(1000));
    [holder, rival]
}

#[test]
fn a_lock_that_is_unlocked_in_an_outage_is_free_after_it() {
    let mut world = World::new();
    let [holder, mut rival] = leave_a_row(&mut world);
    assert_eq!(world.ask(&mut rival, "SELECT pg_try_advisory_xact_lock(1)"), "f");
    world.tidy(&[&holder], 1);
    assert_eq!(world.ask(&mut rival, "SELECT pg_try_advisory_xact_lock(1)"), "t");
}

/// The gateway begins to remove the row after 50 ms, and is held up at each of its steps in turn.
#[test]
fn a_lock_that_is_taken_again_outlasts_the_removal_of_its_old_row() {
    for micros in (49_500..56_000).step_by(125) {
        let mut world = World::new();
        let [mut holder, mut rival] = leave_a_row(&mut world);
        let (clock, mut tidying) = (world.cluster.clock(), Box::pin(holder.engine.clone().tidy()));
        world
            .cluster
            .block_on(select(tidying.as_mut(), Box::pin(clock.sleep(Duration::from_micros(micros)))));
        assert_eq!(world.ask(&mut holder, "SELECT pg_advisory_lock(1)"), "");
        world.cluster.block_on(select(tidying.as_mut(), Box::pin(holder.wait(200))));
        assert_eq!(
            world.ask(&mut rival, "SELECT pg_try_advisory_lock(1)"),
            "f",
            "after {micros} microseconds"
        );
    }
}

#[test]
fn a_lock_outlasts_fifteen_seconds_of_silence_that_begin_just_before_a_heartbeat() {
    let mut world = World::new();
    let (mut holder, mut rival) = (world.set_up(SETUP), world.connect());
    world.ask(&mut holder, "SELECT pg_advisory_lock(1)");
    // Nobody renews its pulse, which was due after 3 s.
    for (milliseconds, is_free) in [(2_900 + 15_000, "f"), (500, "t")] {
        world.cluster.block_on(holder.wait(milliseconds));
        assert_eq!(world.ask(&mut rival, "SELECT pg_try_advisory_xact_lock(1)"), is_free);
    }
}

/// The journals hold up the removal for longer than a failed statement waits.
#[test]
fn a_lock_that_is_taken_again_while_its_removal_is_under_way_has_one_holder() {
    for role in [Role::Journal, Role::Checker] {
        let mut world = World::new();
        let (mut holder, mut rival) = (world.set_up(SETUP), world.connect());
        world.ask(&mut holder, "SELECT pg_advisory_lock(1)");
        world.ask(&mut holder, "BEGIN; TABLE jobs; SAVEPOINT s");
        let (clock, stalled) =
            (world.cluster.clock(), "DO $$ begin PERFORM pg_advisory_unlock(1); RAISE 'no'; END $$");
        world.cluster.pause(role);
        assert_eq!(world.ask(&mut holder, stalled), "ERROR P0001");
        let mut again = Box::pin(holder.ask("ROLLBACK TO s; SELECT pg_try_advisory_lock(1)"));
        let early =
            world.cluster.block_on(select(again.as_mut(), Box::pin(clock.sleep(Duration::from_millis(20)))));
        let early = if let Either::Left((answer, _)) = early { Some(answer) } else { None };
        world.cluster.resume(role);
        let first = early.unwrap_or_else(|| world.cluster.block_on(again));
        world.cluster.block_on(rival.wait(1000));
        let second = world.ask(&mut rival, "SELECT pg_try_advisory_lock(1)");
        assert!(!(first.ends_with('t') && second == "t"), "{role:?}");
    }
}
