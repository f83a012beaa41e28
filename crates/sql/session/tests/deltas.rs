//! Deltas beside locks, and the times that are set with them.

use std::time::Duration;

use crate::support::World;
use crate::support::story::tell;
use futures_util::future::join_all;

const STOCK: &str = "
    CREATE TABLE stock (id int PRIMARY KEY, n int CHECK (n >= 0), changed date, opens date, closes date, CHECK (opens < closes));
    INSERT INTO stock VALUES (1, 10, NULL, '2027-01-01', '2027-12-31')";

#[test]
fn deltas_with_stamps_pass_each_other_and_the_last_to_commit_stays() {
    tell(
        STOCK,
        "
        a BEGIN; UPDATE stock SET changed = '2027-03-01', n = n - 1 WHERE id = 1
        b UPDATE stock SET n = n - 2, changed = '2027-03-02' WHERE id = 1   => UPDATE 1
        a COMMIT                                                            => COMMIT
        b SELECT n || ' ' || changed FROM stock                             => 7 2027-03-01",
    );
}

#[test]
fn a_stamp_is_seen_by_its_transaction_and_is_rolled_back() {
    tell(
        STOCK,
        "
        a BEGIN; UPDATE stock SET n = n - 1, changed = '2027-03-01'; SAVEPOINT s
        a UPDATE stock SET n = n - 1, changed = '2027-03-02'; UPDATE stock SET n = n - 1
        a SELECT n || ' ' || changed FROM stock     => 7 2027-03-02
        a ROLLBACK TO s; COMMIT
        a SELECT n || ' ' || changed FROM stock     => 9 2027-03-01
        a ALTER TABLE stock ADD seen date
        a UPDATE stock SET n = n - 1, seen = '2027-03-03'
        a UPDATE stock SET n = n - 1, changed = NULL
        a SELECT n || ' ' || seen FROM stock WHERE changed IS NULL  => 7 2027-03-03",
    );
}

#[test]
fn a_stamp_that_was_read_is_not_lost() {
    tell(
        STOCK,
        "
        a BEGIN; SELECT changed FROM stock WHERE id = 1
        b UPDATE stock SET n = n - 1, changed = '2027-03-02' WHERE id = 1
        a UPDATE stock SET n = n - 1, changed = '2027-03-01' WHERE id = 1
        a COMMIT        => ERROR 40001",
    );
}

#[test]
fn a_time_that_is_tested_or_checked_with_another_is_no_stamp() {
    for (first, second, answer) in [
        ("opens = '2027-08-01'", "closes = '2027-04-01'", "ERROR 23514"),
        (
            "changed = '2027-03-01' WHERE changed IS NULL",
            "changed = '2027-03-02' WHERE changed IS NULL",
            "UPDATE 0",
        ),
    ] {
        let story = format!(
            "a BEGIN; UPDATE stock SET n = n - 1, {first}
             b UPDATE stock SET n = n - 1, {second} => …
             a COMMIT
             b … => {answer}"
        );
        tell(STOCK, &story);
    }
}

/// Has each of eight clients commit 25 transactions, with a pause after each statement. Returns how long that took, and
/// how often one had to be tried again.
fn crowd(setup: &str, statements: impl Fn(usize, usize) -> Vec<String>) -> (Duration, usize) {
    let mut world = World::new();
    let first = world.set_up(setup);
    let (clock, statements) = (world.cluster.clock(), &statements);
    let (began, connections) = (clock.now(), [(); 8].map(|()| first.neighbour()));
    let clients = connections.into_iter().enumerate().map(async |(client, mut connection)| {
        let (mut commits, mut retries) = (0, 0);
        'transactions: while commits < 25 {
            for statement in
                [vec!["BEGIN".into()], statements(client, commits), vec!["COMMIT".into()]].concat()
            {
                let answer = connection.ask(&statement).await;
                if answer.starts_with("ERROR") {
                    assert_eq!(answer, "ERROR 40001", "{statement}");
                    connection.ask("ROLLBACK").await;
                    retries += 1;
                    continue 'transactions;
                }
                connection.wait(1).await;
            }
            commits += 1;
        }
        retries
    });
    let retries = world.cluster.block_on(join_all(clients)).into_iter().sum();
    (clock.now() - began, retries)
}

#[test]
fn transfers_in_order_are_no_slower_if_the_credit_is_a_delta() {
    let bank = "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts SELECT generate_series(0, 4), 0";
    let [locks, deltas] = ["RETURNING balance", ""].map(|returning| {
        crowd(bank, |client, round| {
            let payer = (client + round) % 5;
            let payee = (payer + 1 + (client * 3 + round / 2) % 4) % 5;
            let debit =
                format!("UPDATE accounts SET balance = balance - 1 WHERE id = {payer} RETURNING balance");
            let credit = format!("UPDATE accounts SET balance = balance + 1 WHERE id = {payee} {returning}");
            if payer < payee { vec![debit, credit] } else { vec![credit, debit] }
        })
    });
    assert!(deltas.0 < 2 * locks.0 && deltas.1 < 20, "{deltas:?} against {locks:?}");
}

#[test]
fn edits_that_first_bump_one_row_come_to_take_turns() {
    let cart = "CREATE TABLE carts (id int PRIMARY KEY, version int); CREATE TABLE lines (line int PRIMARY KEY, note text);
        INSERT INTO carts VALUES (1, 0); INSERT INTO lines VALUES (0), (1)";
    let [locks, deltas] = ["RETURNING version", ""].map(|returning| {
        crowd(cart, |client, _| {
            let edit = |line| format!("UPDATE lines SET note = '{client}' WHERE line = {}", line % 2);
            vec![
                format!("UPDATE carts SET version = version + 1 WHERE id = 1 {returning}"),
                edit(client),
                edit(client + 1),
            ]
        })
    });
    assert!(deltas.0 < 2 * locks.0 && deltas.1 < 40, "{deltas:?} against {locks:?}");
}

#[test]
fn those_who_read_their_counter_after_adding_to_it_come_to_queue() {
    let statements = [
        "UPDATE stock SET n = n + 1, changed = current_date WHERE id = 1",
        "SELECT n FROM stock WHERE id = 1",
    ];
    let (_, retries) = crowd(STOCK, |_, _| statements.map(String::from).into());
    assert!(retries < 40, "{retries} retries for 200 commits");
}

#[test]
fn those_who_read_a_list_or_a_range_and_write_it_back_come_to_queue() {
    let tiers = "CREATE TABLE tiers (event int, tier int, n int, PRIMARY KEY (event, tier)); INSERT INTO tiers VALUES (1, 1), (1, 2)";
    for rows in ["event = 1", "event = 1 AND tier IN (1, 2)"] {
        let statements = |client, round| {
            vec![
                format!("SELECT * FROM tiers WHERE {rows}"),
                format!("UPDATE tiers SET n = {client}0{round} WHERE {rows}"),
            ]
        };
        let (_, retries) = crowd(tiers, statements);
        assert!(retries < 40, "{retries} retries for 200 commits of {rows}");
    }
}

#[test]
fn a_counter_that_was_replaced_meanwhile_is_held_to_its_new_value() {
    tell(
        &format!("{STOCK}; INSERT INTO stock VALUES (2, 10)"),
        "
        a BEGIN; UPDATE stock SET n = n - 1 WHERE id = 1
        b UPDATE stock SET n = 1
        a SELECT n FROM stock WHERE id = 2 FOR UPDATE   => 1
        b UPDATE stock SET n = n - 1 WHERE id = 1       => UPDATE 1
        a COMMIT                                        => ERROR 40001
        b SELECT n FROM stock WHERE id = 1              => 0",
    );
}

#[test]
fn of_two_edits_that_find_their_cycle_at_once_only_one_gives_up() {
    for delay_micros in (0..6000).step_by(500) {
        let mut world = World::new();
        world.set_up(
            "CREATE TABLE carts (id int PRIMARY KEY, version int); CREATE TABLE lines (line int PRIMARY KEY, note text);
             INSERT INTO carts VALUES (1, 0); INSERT INTO lines VALUES (0), (1)",
        );
        let (mut connections, clock) = ([world.connect(), world.connect()], world.cluster.clock());
        let edit = |line: usize| format!("UPDATE lines SET note = 'x' WHERE line = {line}");
        for (line, connection) in connections.iter_mut().enumerate() {
            world.ask(connection, &format!("BEGIN; UPDATE carts SET version = version + 1; {}", edit(line)));
        }
        let edits = connections.iter_mut().enumerate().map(async |(line, connection)| {
            clock.sleep(Duration::from_micros(delay_micros * line as u64)).await;
            connection.ask(&edit(1 - line)).await
        });
        let mut answers = world.cluster.block_on(join_all(edits));
        answers.sort();
        assert_eq!(answers, ["ERROR 40001", "UPDATE 1"], "{delay_micros} µs apart");
    }
}
