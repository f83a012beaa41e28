//! Locks that a client takes for their own sake, at every isolation level.

use crate::support::World;
use crate::support::story::{tell, tell_at};
use futures_util::future::{Either, select};
use protocol::{Role, Topology};
use simulator::{Disturbance, Effect};
use std::time::Duration;

const SETUP: &str = "
    CREATE TABLE jobs (id int PRIMARY KEY, n int);
    CREATE VIEW doubled AS SELECT id * 2 AS twice, n FROM jobs;
    INSERT INTO jobs VALUES (1, 0), (2, 0)";

const TAKE: &str = "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";

#[test]
fn an_idle_transaction_keeps_its_locks() {
    let mut world = World::new();
    let (mut worker, mut rival) = (world.set_up(SETUP), world.connect());
    world.ask(&mut worker, &format!("BEGIN; {TAKE}"));
    world.cluster.block_on(rival.wait(30_000));
    assert_eq!(world.ask(&mut rival, TAKE), "2");
    assert_eq!(world.ask(&mut worker, "COMMIT"), "COMMIT");
}

/// Planned changes after which every key has another checker.
const MOVES: [fn(&mut Topology); 2] = [
    |topology| {
        let owners: Vec<_> = topology.checkers.values().flatten().map(|partition| partition.node).collect();
        owners.into_iter().for_each(|owner| topology.drain(owner));
    },
    |topology| {
        let mut owners: Vec<_> = topology.checkers.values().copied().collect();
        topology.checkers.values_mut().for_each(|partition| *partition = owners.pop().unwrap());
    },
];

const READ_COMMITTED: &str = "ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'";

#[test]
fn an_idle_transaction_outlasts_a_planned_move_of_its_keys() {
    let write = "UPDATE jobs SET n = 1 WHERE id = 1; INSERT INTO jobs VALUES (3, 0)";
    let cases = [
        ("SELECT 1", TAKE, "COMMIT"),
        (READ_COMMITTED, TAKE, "DELETE FROM jobs WHERE id = 1; COMMIT"),
        (READ_COMMITTED, write, "COMMIT"),
        (READ_COMMITTED, &format!("SELECT pg_advisory_xact_lock(1), txid_current(); {write}"), "COMMIT"),
    ];
    for (change, (setting, before, after)) in MOVES.into_iter().flat_map(|it| cases.map(|case| (it, case))) {
        let mut world = World::new();
        world.set_up(&format!("{SETUP}; CREATE INDEX ON jobs (n); {setting}"));
        let (mut worker, mut rival) = (world.connect(), world.connect());
        world.ask(&mut worker, &format!("BEGIN; {before}"));
        world.tidy(&[&worker], 5);
        world.cluster.rearrange(change);
        assert_eq!(world.ask(&mut rival, TAKE), "2", "during the move, after {before}");
        world.tidy(&[&worker], 5);
        assert_eq!(world.ask(&mut rival, TAKE), "2", "after {before}");
        assert!(world.ask(&mut worker, after).ends_with("COMMIT"), "{before}; {after}");
    }
}

#[test]
fn a_waiter_outlasts_a_planned_move_of_its_keys() {
    for change in MOVES {
        let mut world = World::new();
        world.set_up(&format!("{SETUP}; {READ_COMMITTED}"));
        let (mut holder, mut waiter) = (world.connect(), world.connect());
        world.ask(&mut holder, "BEGIN; UPDATE jobs SET n = 1");
        world.ask(&mut waiter, "BEGIN");
        let mut waiting = Box::pin(waiter.ask("UPDATE jobs SET n = n + 2; COMMIT"));
        for moves in [true, false] {
            let waited = world.cluster.block_on(select(&mut waiting, Box::pin(holder.wait(3000))));
            assert!(matches!(waited, Either::Right(_)), "it has passed the lock");
            moves.then(|| world.cluster.rearrange(change));
        }
        world.ask(&mut holder, "ROLLBACK");
        assert_eq!(world.cluster.block_on(waiting), "UPDATE 2; COMMIT");
    }
}

#[test]
fn whoever_lost_a_lock_cannot_commit_even_with_nothing_written() {
    for lock in [TAKE, "SELECT id FROM jobs FOR SHARE"] {
        let mut world = World::new();
        let mut worker = world.set_up(SETUP);
        world.ask(&mut worker, &format!("BEGIN; {lock}"));
        world.cluster.restart(Role::Checker);
        world.cluster.block_on(worker.wait(500));
        assert_eq!(world.ask(&mut worker, "COMMIT"), "ERROR 40001", "after {lock}");
    }
}

#[test]
fn whoever_locked_a_row_cannot_commit_once_its_table_is_emptied_or_rewritten() {
    for lock in ["FOR UPDATE", "FOR SHARE", "FOR UPDATE SKIP LOCKED"] {
        for change in ["TRUNCATE stock", "ALTER TABLE stock ALTER n TYPE text USING 'gone'"] {
            for work in ["SELECT 1", "INSERT INTO jobs VALUES (3, 0)"] {
                let mut world = World::new();
                let (mut worker, mut rival) = (world.set_up(SETUP), world.connect());
                world.ask(
                    &mut rival,
                    "CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 5)",
                );
                world.ask(&mut worker, "BEGIN");
                assert_eq!(world.ask(&mut worker, &format!("SELECT n FROM stock {lock}")), "5");
                assert!(!world.ask(&mut rival, change).starts_with("ERROR"));
                world.ask(&mut worker, work);
                assert_eq!(world.ask(&mut worker, "COMMIT"), "ERROR 40001", "{lock}, {change}, {work}");
            }
        }
    }
}

#[test]
fn a_locker_passes_the_change_of_a_table_that_it_has_only_read() {
    tell(
        &format!("{SETUP}; CREATE TABLE notes (id int PRIMARY KEY)"),
        &format!(
            "
            a BEGIN; TABLE notes; {TAKE}
            b TRUNCATE notes
            a COMMIT => COMMIT"
        ),
    );
}

#[test]
fn a_shared_lock_outlasts_the_rollback_of_its_upgrade() {
    tell(
        SETUP,
        "
        a BEGIN; SELECT id FROM jobs WHERE id = 1 FOR SHARE
        a SAVEPOINT s; UPDATE jobs SET n = 7; ROLLBACK TO s
        b SELECT id FROM jobs FOR UPDATE SKIP LOCKED    => 2
        b SELECT id FROM jobs FOR SHARE SKIP LOCKED     => 1; 2
        a COMMIT                                        => COMMIT",
    );
}

#[test]
fn a_lock_is_shared_again_once_its_upgrade_has_failed() {
    for (setting, upgrade) in [("lock_timeout = 0", "FOR UPDATE NOWAIT"), ("lock_timeout = 50", "FOR UPDATE")]
    {
        tell(
            SETUP,
            &format!(
                "
                a BEGIN; SET {setting}; SELECT id FROM jobs WHERE id = 1 FOR SHARE; SAVEPOINT s
                b BEGIN; SELECT id FROM jobs WHERE id = 1 FOR SHARE
                a SELECT id FROM jobs WHERE id = 1 {upgrade}    => ERROR 55P03
                a ROLLBACK TO s
                c SELECT id FROM jobs FOR SHARE NOWAIT          => 1; 2
                b COMMIT                                        => COMMIT
                c SELECT id FROM jobs FOR SHARE NOWAIT          => 1; 2
                c SELECT id FROM jobs FOR UPDATE SKIP LOCKED    => 2
                a UPDATE jobs SET n = 1 WHERE id = 1            => UPDATE 1
                c SELECT id FROM jobs FOR SHARE SKIP LOCKED     => 2
                a COMMIT                                        => COMMIT"
            ),
        );
    }
}

#[test]
fn a_read_only_transaction_takes_advisory_locks() {
    for setup in [SETUP, &format!("{SETUP}; {READ_COMMITTED}")] {
        for lock in ["pg_advisory_xact_lock", "pg_advisory_xact_lock_shared", "pg_advisory_lock"] {
            tell(
                setup,
                &format!(
                    "
                    a BEGIN READ ONLY; SELECT n FROM jobs WHERE id = 1
                    b BEGIN; SELECT pg_advisory_xact_lock(1); UPDATE jobs SET n = 5 WHERE id = 2
                    a SELECT 1 FROM {lock}(1)                   => …
                    b COMMIT                                    => COMMIT
                    a …                                         => 1
                    a SELECT n FROM jobs WHERE id = 2           => 5
                    b SELECT pg_try_advisory_xact_lock(1)       => f
                    a COMMIT; SELECT pg_advisory_unlock_all()
                    b SELECT 1 FROM pg_advisory_xact_lock(1)    => 1
                    a BEGIN READ ONLY; SELECT {lock}(1) FROM jobs FOR SHARE => ERROR 25006"
                ),
            );
        }
    }
}

#[test]
fn an_advisory_lock_is_taken_however_many_rows_are_locked() {
    tell(
        &format!("{SETUP}; INSERT INTO jobs SELECT generate_series(3, 17000)"),
        "
        a BEGIN
        a SELECT count(*) FROM (SELECT FROM jobs FOR UPDATE) s          => 17000
        a SELECT pg_try_advisory_xact_lock(1)                           => t
        b SELECT pg_try_advisory_xact_lock(1)                           => f
        a COMMIT                                                        => COMMIT",
    );
}

#[test]
fn shared_advisory_locks_keep_out_only_an_exclusive_one() {
    tell(
        SETUP,
        "
        a BEGIN; SELECT pg_advisory_xact_lock_shared(1); UPDATE jobs SET n = 1 WHERE id = 1
        b BEGIN; SELECT pg_advisory_xact_lock_shared(1); UPDATE jobs SET n = 2 WHERE id = 2
        c SELECT pg_try_advisory_xact_lock(1), pg_try_advisory_lock(1)  => f | f
        c BEGIN
        c SELECT 1 FROM pg_advisory_xact_lock(1)    => …
        a COMMIT                                    => COMMIT
        b COMMIT                                    => COMMIT
        c …                                         => 1
        c SELECT sum(n) FROM jobs                   => 3
        a SELECT pg_try_advisory_xact_lock_shared(1)                    => f
        c COMMIT; SELECT pg_advisory_lock(1)
        a SELECT pg_try_advisory_xact_lock_shared(1)                    => f",
    );
}

#[test]
fn for_update_reaches_through_views_and_subqueries() {
    for source in ["doubled", "(SELECT id * 2 AS twice FROM jobs ORDER BY n) s", "(TABLE doubled) s"] {
        tell(
            SETUP,
            &format!(
                "
                a BEGIN
                a SELECT twice FROM {source} WHERE twice = 2 FOR UPDATE => 2
                b {TAKE}                                                => 2
                b SELECT twice FROM {source} FOR SHARE SKIP LOCKED      => 4"
            ),
        );
    }
    tell_at(
        "READ COMMITTED",
        SETUP,
        "
        a SELECT * FROM (SELECT count(*) FROM jobs) s FOR UPDATE        => ERROR 0A000
        a CREATE USER clerk; GRANT SELECT ON doubled TO clerk
        clerk SELECT count(*) FROM (SELECT * FROM doubled FOR UPDATE) s => ERROR 42501
        a GRANT UPDATE ON doubled TO clerk
        clerk SELECT count(*) FROM (SELECT * FROM doubled FOR UPDATE) s => 2",
    );
}

#[test]
fn a_transaction_that_has_only_locked_may_have_read_what_has_since_changed() {
    tell(
        SETUP,
        &format!(
            "
            a BEGIN; SELECT sum(n) FROM jobs; {TAKE}
            b UPDATE jobs SET n = 1 WHERE id = 2
            a COMMIT                                => COMMIT"
        ),
    );
}

#[test]
fn a_statement_that_waits_for_a_session_has_not_yet_locked_its_row() {
    tell(
        SETUP,
        "
        a SELECT pg_advisory_lock(1)
        b SELECT n FROM jobs WHERE id = 1 AND pg_advisory_xact_lock(1) IS NOT NULL FOR UPDATE => …
        a UPDATE jobs SET n = 5 WHERE id = 1        => UPDATE 1
        a SELECT pg_advisory_unlock(1)
        b …                                         => 5",
    );
}

#[test]
fn a_lock_whose_holder_has_committed_is_free_even_if_its_checker_has_yet_to_hear_of_that() {
    for (before, attempt, answer) in [
        ("SELECT 1", "SELECT pg_try_advisory_lock(1)", "t"),
        ("SELECT pg_advisory_xact_lock(1)", "SELECT pg_try_advisory_xact_lock(1)", "t"),
        ("UPDATE jobs SET n = 7 WHERE id = 1", "SELECT n FROM jobs WHERE id = 1 FOR UPDATE NOWAIT", "7"),
    ] {
        let mut world = World::new();
        let (mut holder, mut next) = (world.set_up(SETUP), world.connect());
        world.ask(&mut next, "TABLE jobs");
        world.ask(&mut holder, &format!("BEGIN; {before}"));
        world.cluster.block_on(holder.wait(20));
        let topology = world.cluster.topology();
        let [from, to] = [Role::Router, Role::Checker].map(|role| topology.nodes_in(role).collect());
        let until = world.cluster.clock().now() + Duration::from_millis(30);
        world.cluster.world.network.disturb(Disturbance { from, to, effect: Effect::Hold, until });
        assert_eq!(world.ask(&mut holder, "COMMIT"), "COMMIT");
        assert_eq!(world.ask(&mut next, attempt), answer, "{attempt}");
    }
}
