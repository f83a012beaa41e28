//! What a snapshot may move past, and what is left when a move or a statement fails.

use crate::support::World;
use crate::support::story::{tell, tell_at};
use futures_util::future::{join, select};
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::pin::pin;

const POSTGRESQL: &str = "ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql';";

const WALLETS: &str = "
    CREATE TABLE wallets (id int PRIMARY KEY, balance int); INSERT INTO wallets VALUES (1, 100);
    CREATE TABLE orders (id int PRIMARY KEY, status text); INSERT INTO orders VALUES (1, 'due'), (2, 'due')";

#[test]
fn a_fetch_that_fails_after_moving_the_snapshot_dooms_its_transaction() {
    tell(
        WALLETS,
        "
        a BEGIN; DECLARE due CURSOR FOR SELECT balance FROM orders o, wallets ORDER BY o.id FOR UPDATE OF o
        a FETCH due                                 => 100
        b UPDATE orders SET status = 'paid' WHERE id = 2; UPDATE wallets SET balance = 70
        a SAVEPOINT s
        a FETCH due                                 => ERROR 40001
        a ROLLBACK TO s
        a UPDATE wallets SET balance = 90           => ERROR 40001",
    );
}

#[test]
fn a_fetch_that_times_out_leaves_its_reads_in_force() {
    tell(
        WALLETS,
        "
        a BEGIN; DECLARE due CURSOR FOR SELECT balance FROM orders o, wallets ORDER BY o.id FOR UPDATE OF o
        a FETCH due                                 => 100
        b UPDATE orders SET status = 'paid' WHERE id = 2; UPDATE wallets SET balance = 70
        b BEGIN; SELECT FROM orders WHERE id = 2 FOR UPDATE
        a SET lock_timeout = 50; SAVEPOINT s
        a FETCH due                                 => ERROR 55P03
        a ROLLBACK TO s
        a UPDATE wallets SET balance = 90           => ERROR 40001",
    );
}

#[test]
fn the_snapshot_passes_what_became_of_candidates_but_no_new_candidate() {
    let rivals = [
        ("UPDATE seats SET status = 'sold' WHERE id = 3", "1"),
        ("DELETE FROM seats WHERE id = 3", "1"),
        ("UPDATE seats SET note = 'aisle' WHERE id = 1", "1"),
        ("UPDATE seats SET status = 'free' WHERE id = 1", "ERROR 40001"),
        ("INSERT INTO seats VALUES (0, 'free')", "ERROR 40001"),
    ];
    for (index, condition) in
        [("", "status"), ("", "lower(status)"), ("CREATE INDEX ON seats (status)", "status")]
    {
        for (rival, answer) in rivals {
            tell_at(
                "REPEATABLE READ",
                &format!(
                    "{WALLETS}; CREATE TABLE seats (id int PRIMARY KEY, status text, note text);
                    INSERT INTO seats VALUES (1, 'sold'), (2, 'free'), (3, 'free'); {index}"
                ),
                &format!(
                    "
                    a BEGIN
                    a SELECT id FROM seats WHERE {condition} = 'free' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED => 2
                    b {rival}; UPDATE wallets SET balance = 1
                    a SELECT balance FROM wallets FOR UPDATE /* {index} {condition} {rival} */ => {answer}"
                ),
            );
        }
    }
}

const VIEW: &str = "
    CREATE TABLE old (id int PRIMARY KEY); CREATE TABLE new (id int PRIMARY KEY);
    CREATE VIEW below AS TABLE old; CREATE VIEW orders AS TABLE below;
    CREATE FUNCTION place() RETURNS void LANGUAGE sql AS 'INSERT INTO orders VALUES (1)'";
const MIGRATION: &str = "CREATE OR REPLACE VIEW below AS TABLE new; INSERT INTO new TABLE old";

#[test]
fn a_change_of_a_view_meets_those_who_write_through_it() {
    for write in ["INSERT INTO orders VALUES (1)", "INSERT INTO below SELECT 1", "SELECT place()"] {
        tell(
            VIEW,
            &format!(
                "
                a BEGIN; {write}
                b BEGIN; {MIGRATION}
                a COMMIT
                b COMMIT                            => ERROR 40001
                a DELETE FROM orders
                a BEGIN; {write}
                b {MIGRATION}
                a COMMIT                            => ERROR 40001"
            ),
        );
        tell_at(
            "READ COMMITTED",
            &format!("{POSTGRESQL} {VIEW}"),
            &format!(
                "
                a BEGIN; {write}
                b {MIGRATION}                       => …
                a COMMIT
                b …
                b TABLE orders                      => 1"
            ),
        );
    }
}

#[test]
fn a_procedure_frees_its_first_locks_and_invites_no_retry_after_a_commit() {
    tell(
        &format!(
            "{WALLETS};
            CREATE PROCEDURE twice() LANGUAGE plpgsql AS $$ BEGIN
                UPDATE wallets SET balance = 1; ROLLBACK; UPDATE wallets SET balance = 2; COMMIT;
                RAISE serialization_failure;
            END $$"
        ),
        "
        a CALL twice()                              => ERROR 40003
        a SELECT balance FROM wallets               => 2",
    );
}

#[test]
fn a_session_that_is_terminated_at_any_moment_is_told_57p01_only_if_nothing_was_committed() {
    const DEPOSIT: &str = "UPDATE wallets SET balance = 101";
    let mut answers = BTreeSet::new();
    for ending in ["SELECT pg_advisory_unlock_all()", "COMMIT; SELECT pg_sleep(0.02)"] {
        for millis in 0..40 {
            let mut world = World::new();
            let (mut admin, mut victim) = (world.set_up(WALLETS), world.connect());
            let pid = world.ask(&mut victim, "SELECT pg_backend_pid() FROM pg_advisory_lock(1)");
            let (termination, request) =
                (victim.session.termination(), format!("SELECT pg_sleep(0.005); {DEPOSIT}; {ending}"));
            let told = async move {
                let answer = pin!(victim.run(&request));
                let terminated = poll_fn(|task| termination.poll(task).map(Err));
                select(answer, terminated)
                    .await
                    .factor_first()
                    .0
                    .err()
                    .map(|error| error.code.as_str().to_owned())
            };
            let (told, _) = world.cluster.block_on(join(told, async {
                admin.wait(millis).await;
                admin.ask(&format!("SELECT pg_terminate_backend({pid}), pg_sleep(0.1)")).await
            }));
            let is_committed = world.ask(&mut admin, "SELECT balance FROM wallets") == "101";
            assert_eq!(is_committed, told.as_deref() != Some("57P01"), "{ending}, after {millis} ms");
            answers.extend(told);
        }
    }
    // A termination that a commit holds back cancels the statement after it.
    assert_eq!(Vec::from_iter(answers), ["40003", "57014", "57P01"]);
}

#[test]
fn a_cursor_whose_first_fetch_was_stopped_gives_no_row_of_its_retracted_reads() {
    tell(
        WALLETS,
        "
        a BEGIN; DECLARE due CURSOR FOR SELECT balance FROM orders o, wallets ORDER BY o.id FOR UPDATE OF o
        b UPDATE orders SET status = 'paid' WHERE id = 1; UPDATE wallets SET balance = 70
        b BEGIN; SELECT FROM orders WHERE id = 1 FOR UPDATE
        a SET statement_timeout = 50; SAVEPOINT s
        a FETCH due                                 => ERROR 57014
        a ROLLBACK TO s
        a FETCH due                                 => ERROR 55000",
    );
}

#[test]
fn a_new_checkers_advisory_lock_shows_what_was_done_under_it() {
    for lock in [
        "SELECT pg_advisory_xact_lock(1)",
        "SELECT pg_try_advisory_xact_lock(1)",
        "SELECT pg_advisory_lock(1)",
    ] {
        for age_ms in [0, 3000] {
            let mut world = World::new();
            let (mut earlier, mut later) = (world.set_up(WALLETS), world.connect());
            world.ask(&mut later, "BEGIN; TABLE orders");
            world.ask(&mut earlier, "SELECT pg_advisory_xact_lock(1); UPDATE wallets SET balance = 70");
            world.cluster.block_on(earlier.wait(age_ms));
            world.cluster.restart(protocol::Role::Checker);
            let answer = world.ask(&mut later, &format!("{lock}; SELECT balance FROM wallets"));
            assert!(
                answer.ends_with("; 70") || answer == "ERROR 40001",
                "{lock} after {age_ms} ms: {answer}"
            );
        }
    }
}

#[test]
fn a_serializable_commit_passes_a_change_only_if_its_reads_would_have_gone_the_same() {
    for (rival, answer) in [
        ("SELECT FROM orders WHERE id = 2 FOR UPDATE; UPDATE wallets SET balance = 1", "COMMIT"),
        ("UPDATE orders SET status = repeat('long', 1000) WHERE id = 2", "COMMIT"),
        ("UPDATE orders SET status = 'paid' WHERE id = 2", "ERROR 40001"),
    ] {
        tell_at(
            "SERIALIZABLE",
            &WALLETS.replace("id int PRIMARY KEY, status text", "id int, status text, shop int DEFAULT 1, PRIMARY KEY (shop, id)"),
            &format!(
                "
                a BEGIN; INSERT INTO wallets VALUES (2, 0); SELECT id FROM orders WHERE shop = 1 AND status = 'paid'
                b {rival}
                a COMMIT /* {rival} */ => {answer}"
            ),
        );
    }
}

#[test]
fn a_statement_that_starts_afresh_keeps_its_transactions_mode() {
    tell_at(
        "READ COMMITTED",
        WALLETS,
        "
        a INSERT INTO wallets VALUES (2, 0)
        a INSERT INTO wallets VALUES (3, 0)
        a INSERT INTO wallets VALUES (4, 0)
        a BEGIN READ ONLY; COMMIT
        a INSERT INTO wallets VALUES (4, 0)         => ERROR 23505
        a SET default_transaction_read_only = on
        a INSERT INTO wallets VALUES (5, 0)         => ERROR 25006",
    );
}
