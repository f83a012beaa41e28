//! A delta shows no order that PostgreSQL's row lock forbids, and takes no lock where nobody could see one.

use crate::support::story::{tell, tell_at};

const LEDGER: &str = "
    CREATE TABLE wallets (id int PRIMARY KEY, balance int CHECK (balance >= 0));
    INSERT INTO wallets VALUES (1, 10), (2, 10);
    CREATE TABLE entries (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, wallet int, note text);
    CREATE SEQUENCE numbers; CREATE SEQUENCE cached CACHE 10;
    CREATE TABLE notes (wallet int);
    CREATE FUNCTION enter() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO entries (wallet) VALUES (NEW.wallet); RETURN NEW; END $$;
    CREATE TRIGGER enter AFTER INSERT ON notes FOR EACH ROW EXECUTE FUNCTION enter();
    CREATE FUNCTION credit(which int) RETURNS void LANGUAGE sql AS 'UPDATE wallets SET balance = balance + 5 WHERE id = which; INSERT INTO entries (wallet) VALUES (which)'";

const ADD: &str = "UPDATE wallets SET balance = balance + 5 WHERE id = 1";

#[test]
fn whoever_draws_a_number_after_a_delta_waits_for_the_rows_holder() {
    for credit in [
        format!("{ADD}; INSERT INTO entries (wallet) VALUES (1)"),
        format!("{ADD}; SELECT nextval('numbers')"),
        format!("{ADD}; SELECT last_value FROM numbers"),
        format!("{ADD}; INSERT INTO notes VALUES (1)"),
        format!("{ADD} RETURNING nextval('numbers')"),
        format!("SELECT nextval('numbers'); {ADD}; SELECT nextval('numbers')"),
        format!("{ADD}; SAVEPOINT s; SELECT nextval('numbers'); ROLLBACK TO s"),
        "SELECT credit(1)".into(),
    ] {
        tell(
            LEDGER,
            &format!(
                "
                a BEGIN; {credit}
                b BEGIN; {credit}                           => …
                a COMMIT                                    => COMMIT
                b …
                b COMMIT                                    => COMMIT
                a SELECT balance FROM wallets WHERE id = 1  => 20"
            ),
        );
    }
}

#[test]
fn a_number_from_before_the_wait_is_not_used_after_it() {
    tell(
        &format!(
            "{LEDGER};
            CREATE FUNCTION two() RETURNS bigint LANGUAGE plpgsql AS $$
            BEGIN PERFORM nextval('numbers') FROM generate_series(1, 5); {ADD}; RETURN nextval('numbers'); END $$;
            CREATE TABLE drawn (who text PRIMARY KEY, number bigint)"
        ),
        &format!(
            "
            a BEGIN; {ADD}; SELECT nextval('numbers')
            b INSERT INTO drawn VALUES ('b', two())         => …
            a INSERT INTO drawn VALUES ('a', nextval('numbers')); COMMIT
            b …
            a SELECT string_agg(who, '' ORDER BY number) FROM drawn     => ab"
        ),
    );
}

#[test]
fn a_counter_that_comes_last_or_a_cached_sequence_keeps_its_delta() {
    for credit in [
        format!("INSERT INTO entries (wallet) VALUES (1); {ADD}"),
        format!("{ADD}; SELECT nextval('cached')"),
    ] {
        tell(
            LEDGER,
            &format!(
                "
                a BEGIN; {credit}
                b BEGIN; {credit}
                b COMMIT                                    => COMMIT
                a COMMIT                                    => COMMIT
                a SELECT balance FROM wallets WHERE id = 1  => 20"
            ),
        );
    }
}

#[test]
fn a_delta_that_is_rolled_back_gives_up_its_lock() {
    tell(
        LEDGER,
        "
        a BEGIN; SAVEPOINT s; SELECT credit(1); ROLLBACK TO s
        b SELECT credit(1)
        a ROLLBACK",
    );
}

#[test]
fn transfers_in_opposite_directions_do_not_deadlock() {
    tell(
        LEDGER,
        "
        a BEGIN; UPDATE wallets SET balance = balance - 1 WHERE id = 1; UPDATE wallets SET balance = balance + 1 WHERE id = 2
        b BEGIN; UPDATE wallets SET balance = balance - 3 WHERE id = 2; UPDATE wallets SET balance = balance + 3 WHERE id = 1
        a INSERT INTO entries (wallet) VALUES (1)
        b INSERT INTO entries (wallet) VALUES (2)       => …
        a COMMIT
        b …
        b COMMIT
        a SELECT string_agg(balance::text, ' ' ORDER BY id) FROM wallets    => 12 8",
    );
}

#[test]
fn after_two_cycles_at_a_draw_a_delta_queues_before_its_transaction_locks_another_row() {
    const OTHER: &str = "SELECT FROM wallets WHERE id = 2 FOR UPDATE";
    let cycle = format!(
        "
        a BEGIN; {ADD}; {OTHER}
        b BEGIN; {ADD}; SELECT nextval('numbers')
        b {OTHER}                       => …
        a SELECT nextval('numbers')     => ERROR 40001
        a ROLLBACK
        b …
        b COMMIT"
    );
    let in_turn = format!(
        "
        a BEGIN; {ADD}; {OTHER}
        b BEGIN; {ADD}; SELECT nextval('numbers')   => …
        a SELECT nextval('numbers'); COMMIT
        b …
        b {OTHER}
        b COMMIT                                    => COMMIT"
    );
    tell(LEDGER, &format!("{cycle}{cycle}{in_turn}"));
}

#[test]
fn the_wait_heeds_its_timeout_although_the_row_has_changed() {
    tell(
        LEDGER,
        &format!(
            "
            b BEGIN; SET lock_timeout = '600ms'; {ADD}
            a SELECT credit(1)
            a BEGIN; SELECT credit(1)
            b SELECT nextval('numbers')     => ERROR 55P03"
        ),
    );
}

#[test]
fn a_bound_that_the_holder_has_used_up_fails_the_waiter() {
    tell(
        LEDGER,
        "
        a BEGIN; UPDATE wallets SET balance = balance - 7 WHERE id = 1; SELECT nextval('numbers')
        b BEGIN; UPDATE wallets SET balance = balance - 7 WHERE id = 1
        b SELECT nextval('numbers')     => …
        a COMMIT
        b …     => ERROR 40001",
    );
}

const CARTS: &str = "
    CREATE TABLE fans (id int PRIMARY KEY, version int); INSERT INTO fans VALUES (1, 0);
    CREATE TABLE carts (id int PRIMARY KEY, fan int, is_open bool);
    CREATE TABLE indexed (id int PRIMARY KEY, fan int, is_open bool); CREATE INDEX ON indexed (fan)";

const BUMP: &str = "UPDATE fans SET version = version + 1 WHERE id = 1";

#[test]
fn what_skip_locked_found_absent_counts_among_a_deltas_reads() {
    for table in ["carts", "indexed"] {
        for condition in ["fan = 1", "id = 1", "fan + 0 = 1 AND is_open", "fan = 1 ORDER BY id LIMIT 1"] {
            tell(
                CARTS,
                &format!(
                    "
                    b BEGIN
                    b SELECT count(*) FROM (SELECT FROM {table} WHERE {condition} FOR UPDATE SKIP LOCKED) s => 0
                    a BEGIN; INSERT INTO {table} VALUES (1, 1, true); {BUMP}; COMMIT
                    b INSERT INTO {table} VALUES (2, 1, true); {BUMP}
                    b COMMIT    => ERROR 40001"
                ),
            );
        }
    }
}

#[test]
fn workers_that_take_each_others_candidates_still_pass() {
    for (table, limit) in [("carts", 1), ("carts", 9), ("indexed", 1), ("indexed", 9)] {
        let take = |limit| {
            format!(
                "BEGIN; UPDATE {table} SET is_open = false WHERE id IN
                 (SELECT id FROM {table} WHERE fan = 1 AND is_open LIMIT {limit} FOR UPDATE SKIP LOCKED); {BUMP}"
            )
            .replace('\n', "")
        };
        tell_at(
            "READ COMMITTED",
            &format!("{CARTS}; INSERT INTO {table} SELECT n, 1, true FROM generate_series(1, 4) n"),
            &format!(
                "
                a {}
                b {}
                a COMMIT                        => COMMIT
                b COMMIT                        => COMMIT
                a SELECT version FROM fans      => 2",
                take(1),
                take(limit)
            ),
        );
    }
}
