//! What a transaction does not wait for, once its statements have been seen, and that it changes no answer.

use crate::support::{Connection, World};
use futures_util::future::join_all;
use protocol::{Node, NodeId};
use std::time::Duration;

const SHOP: &str = "
    CREATE TABLE seats (event int, number int, sold_to int, PRIMARY KEY (event, number));
    CREATE TABLE wallets (account int PRIMARY KEY, balance int CHECK (balance >= 0));
    CREATE TABLE orders (id int PRIMARY KEY, account int);
    CREATE INDEX ON orders (account);
    CREATE TABLE stock (event int PRIMARY KEY, remaining int CHECK (remaining >= 0));
    INSERT INTO seats SELECT 7, n FROM generate_series(100, 199) n;
    INSERT INTO wallets SELECT n, 50 FROM generate_series(1100, 1199) n;
    INSERT INTO stock VALUES (7, 100), (8, 0)";

fn count(connection: &Connection, name: &str) -> u64 {
    let metrics = connection.database.report().metrics;
    metrics.into_iter().find(|(other, _)| *other == format!("gateway_{name}_total")).expect(name).1
}

/// Returns the last answer.
fn check_out(world: &mut World, fan: &mut Connection, seat: u32, price: u32, event: u32) -> String {
    let (account, order) = (seat + 1000, seat + 5000);
    let statements = [
        "BEGIN".to_owned(),
        format!("UPDATE seats SET sold_to = {order} WHERE event = 7 AND number = {seat} AND sold_to IS NULL"),
        format!("UPDATE wallets SET balance = balance - {price} WHERE account = {account}"),
        format!("INSERT INTO orders VALUES ({order}, {account})"),
        format!("UPDATE stock SET remaining = remaining - 1 WHERE event = {event}"),
        "COMMIT".to_owned(),
    ];
    statements.map(|statement| world.ask(fan, &statement)).last().expect("there are statements").clone()
}

fn practised_shop() -> (World, Connection) {
    let mut world = World::new();
    let mut fan = world.set_up(SHOP);
    for seat in 100..110 {
        assert_eq!(check_out(&mut world, &mut fan, seat, 10 + seat % 3, 7), "COMMIT");
    }
    (world, fan)
}

#[test]
fn a_learned_checkout_waits_for_neither_its_snapshot_nor_its_checks_nor_its_receipt() {
    let (mut world, mut fan) = practised_shop();
    let names = ["tentative_hits", "commits_seen_in_cuts", "checks", "checks_sent_early"];
    let before = names.map(|name| count(&fan, name));
    (110..150).for_each(|seat| assert_eq!(check_out(&mut world, &mut fan, seat, 11, 7), "COMMIT"));
    let [tentative, by_cut, checks, early] =
        [0, 1, 2, 3].map(|place| count(&fan, names[place]) - before[place]);
    assert_eq!((tentative, early), (40, checks));
    assert!(
        by_cut > 20,
        "on so fast a network some receipts may overtake their cuts, but not {}",
        40 - by_cut
    );
    assert_eq!(world.ask(&mut fan, "SELECT remaining FROM stock WHERE event = 7"), "50");
}

#[test]
fn a_checkout_that_goes_otherwise_than_foreseen_gets_the_right_answer() {
    let (mut world, mut fan) = practised_shop();
    assert_eq!(check_out(&mut world, &mut fan, 110, 50, 7), "COMMIT", "a price that was never seen");
    assert_eq!(check_out(&mut world, &mut fan, 111, 51, 7), "ROLLBACK", "more than the wallet holds");
    assert_eq!(check_out(&mut world, &mut fan, 112, 10, 8), "ROLLBACK", "another event, which is sold out");
    assert_eq!(world.ask(&mut fan, "SELECT count(*) FROM orders"), "11");
    assert_eq!(world.ask(&mut fan, "SELECT balance FROM wallets WHERE account = 1110"), "0");
}

#[test]
fn a_first_statement_sees_what_another_gateway_has_just_committed() {
    let (mut world, mut fan) = practised_shop();
    let mut rival = world.connect();
    let take = |seat| {
        format!("UPDATE seats SET sold_to = 1 WHERE event = 7 AND number = {seat} AND sold_to IS NULL")
    };
    for seat in 110..130 {
        assert_eq!(world.ask(&mut rival, &take(seat)), "UPDATE 1");
        assert_eq!(world.ask(&mut fan, &take(seat)), "UPDATE 0");
    }
    for seat in 130..140 {
        world.ask(&mut rival, "ALTER TABLE seats ADD CONSTRAINT closed CHECK (sold_to <> 1) NOT VALID");
        world.ask(&mut fan, "BEGIN");
        assert!(world.ask(&mut fan, &take(seat)).contains("23514"));
        world.ask(&mut fan, "ROLLBACK");
        world.ask(&mut rival, "ALTER TABLE seats DROP CONSTRAINT closed");
        world.ask(&mut fan, "BEGIN");
        assert_eq!(world.ask(&mut fan, &take(seat)), "UPDATE 1");
        world.ask(&mut fan, "COMMIT");
    }
}

#[test]
fn a_buyer_who_has_waited_for_a_sold_seat_asks_no_other_checker() {
    let (mut world, mut fan) = practised_shop();
    let take = "UPDATE seats SET sold_to = 5150 WHERE event = 7 AND number = 150 AND sold_to IS NULL";
    let mut rival = world.set_up(&format!("BEGIN; {take}"));
    world.ask(&mut fan, "SET ledgerline.trace = on");
    world.ask(&mut fan, "BEGIN");
    let sell = async {
        rival.wait(20).await;
        rival.ask("COMMIT").await
    };
    let answer = world.cluster.block_on(futures_util::future::join(fan.ask(take), sell)).0;
    assert!(answer.contains("UPDATE 0") && !answer.contains("head start"), "{answer}");
}

#[test]
fn a_trace_shows_each_wait_of_a_commit_in_order() {
    let (mut world, mut fan) = practised_shop();
    world.ask(&mut fan, "SET ledgerline.trace = on");
    let answer = world.ask(&mut fan, "UPDATE seats SET sold_to = 1 WHERE event = 7 AND number = 150");
    let mut rest = &answer[..];
    for event in
        ["the snapshot", "storage has answered", "row locks are granted", "appends to", "committed at"]
    {
        rest = rest.split_once(event).unwrap_or_else(|| panic!("{event:?} is missing from {answer}")).1;
    }
    world.ask(&mut fan, "RESET ledgerline.trace");
    assert_eq!(world.ask(&mut fan, "DELETE FROM seats WHERE event = 7 AND number = 150"), "DELETE 1");
}

/// A connection whose gateway has run `practice`, and then has heard nothing of another's `change`.
fn left_behind(schema: &str, practice: &[&str], change: &str) -> (World, Connection) {
    let mut world = World::new();
    let mut rival = world.set_up(schema);
    let others = world.cluster.world.running();
    let mut laggard = world.connect();
    let gateway = world.cluster.world.running().into_iter().find(|node| !others.contains(node));
    let gateway = gateway.expect("the connection has a gateway of its own");
    practice
        .repeat(3)
        .iter()
        .for_each(|text| assert!(!world.ask(&mut laggard, text).contains("ERROR"), "{text}"));
    world.cluster.world.pause(gateway, true);
    assert!(!world.ask(&mut rival, change).contains("ERROR"));
    world.cluster.world.pause(gateway, false);
    (world, laggard)
}

#[test]
fn a_literal_is_read_as_the_type_that_its_column_has_just_been_given() {
    let (mut world, mut laggard) = left_behind(
        "CREATE TABLE agents (id int PRIMARY KEY, code int); INSERT INTO agents VALUES (1, 0)",
        &["UPDATE agents SET code = '5' WHERE id = 1"],
        "ALTER TABLE agents ALTER code TYPE text",
    );
    assert_eq!(world.ask(&mut laggard, "UPDATE agents SET code = '007' WHERE id = 1"), "UPDATE 1");
    assert_eq!(world.ask(&mut laggard, "SELECT code FROM agents"), "007");
}

#[test]
fn a_stale_row_causes_no_effect_that_a_rollback_would_leave() {
    let restart =
        |id| format!("SELECT setval('numbers', 500) FROM jobs WHERE id = {id} AND is_due FOR UPDATE");
    let (mut world, mut laggard) = left_behind(
        "CREATE SEQUENCE numbers; CREATE TABLE jobs (id int PRIMARY KEY, is_due bool);
         INSERT INTO jobs VALUES (1, true), (2, false)",
        &[&restart(2)],
        "UPDATE jobs SET is_due = false WHERE id = 1",
    );
    assert_eq!(world.ask(&mut laggard, &restart(1)), "");
    assert_eq!(world.ask(&mut laggard, "SELECT nextval('numbers')"), "1");

    let restart = |id| {
        format!("UPDATE jobs SET is_due = false WHERE id = {id} AND is_due AND setval('numbers', 500) > 0")
    };
    let (mut world, mut laggard) = left_behind(
        "CREATE SEQUENCE numbers; CREATE TABLE jobs (id int PRIMARY KEY, is_due bool);
         INSERT INTO jobs VALUES (1, true), (2, false)",
        &[&restart(2)],
        "UPDATE jobs SET is_due = false WHERE id = 1",
    );
    assert_eq!(world.ask(&mut laggard, &restart(1)), "UPDATE 0");
    assert_eq!(world.ask(&mut laggard, "SELECT nextval('numbers')"), "1");
}

#[test]
fn a_right_that_has_just_been_revoked_causes_no_effect() {
    let restart = |value| format!("UPDATE jobs SET number = setval('numbers', {value}) WHERE id = 1");
    let (mut world, mut laggard) = left_behind(
        "CREATE SEQUENCE numbers; CREATE TABLE jobs (id int PRIMARY KEY, number bigint);
         INSERT INTO jobs VALUES (1, 0); CREATE ROLE clerk; GRANT ALL ON jobs, numbers TO clerk",
        &["SET ROLE clerk", &restart(7)],
        "REVOKE UPDATE ON numbers FROM clerk",
    );
    assert_eq!(world.ask(&mut laggard, &restart(500)), "ERROR 42501");
    assert_eq!(world.ask(&mut laggard, "SELECT nextval('numbers')"), "8");
}

#[test]
fn rows_that_are_read_often_come_from_the_cache_and_are_as_fresh_as_any() {
    let mut world = World::new();
    world.cluster = simulator::Cluster::start_adjusted(|settings| settings.cache = Some(Default::default()));
    let (mut fan, mut clerk) = (world.set_up(SHOP), world.connect());
    let free = "SELECT count(*) FROM seats WHERE event = 7 AND sold_to IS NULL";
    for _ in 0..100 {
        assert_eq!(world.ask(&mut fan, free), "100");
        world.cluster.block_on(fan.wait(5));
    }
    let lookups = count(&fan, "lookups");
    for seat in 100..150 {
        world.ask(&mut clerk, &format!("UPDATE seats SET sold_to = 1 WHERE event = 7 AND number = {seat}"));
        assert_eq!(world.ask(&mut fan, free), (199 - seat).to_string());
    }
    assert_eq!(count(&fan, "lookups"), lookups);
}

#[test]
fn workers_that_share_a_queue_do_not_take_turns_at_its_head() {
    let mut world = World::new();
    let owner = world
        .set_up("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 200)");
    let mut workers: Vec<_> = (0..40).map(|_| owner.neighbour()).collect();
    let questions = || {
        let metrics = owner.database.report().metrics;
        metrics
            .into_iter()
            .find(|(name, _)| name.contains("waits_total") && name.contains("claim"))
            .unwrap()
            .1
    };
    let before = questions();
    let take = "BEGIN; SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
    let taken = join_all(workers.iter_mut().map(|worker| worker.ask(take)));
    let taken: std::collections::BTreeSet<_> = world.cluster.block_on(taken).into_iter().collect();
    assert_eq!(taken.len(), 40, "{taken:?}");
    assert!(questions() - before < 40 * 8, "{} questions to checkers", questions() - before);
}

/// How long a statement takes that arrives after the session has waited for it, and its answer.
fn timed(world: &mut World, connection: &mut Connection, text: &str) -> (Duration, String) {
    let began = world.cluster.clock().now();
    connection.session.pause();
    let answer = world.ask(connection, text);
    (world.cluster.clock().now() - began, answer)
}

const CHANGE: &str = "UPDATE notes SET body = 'changed' WHERE id = 1";

/// An owner, and a clerk at another gateway who has written a row in a transaction that is still open.
fn clerk_at_work() -> (World, Connection, Connection, NodeId) {
    let mut world = World::new();
    let owner = world.set_up(
        "CREATE TABLE notes (id int PRIMARY KEY, body text); CREATE SEQUENCE tally CACHE 1000;
         CREATE USER clerk; GRANT ALL ON notes, tally TO clerk",
    );
    let others = world.cluster.world.running();
    let mut clerk = world.connect_as("clerk");
    let gateway = world.cluster.world.running().into_iter().find(|node| !others.contains(node));
    assert_eq!(world.ask(&mut clerk, "BEGIN; INSERT INTO notes VALUES (1, 'new')"), "BEGIN; INSERT 0 1");
    assert_eq!(world.ask(&mut clerk, CHANGE), "UPDATE 1", "from now on it has the row's lock");
    (world, owner, clerk, gateway.expect("the connection has a gateway of its own"))
}

/// Starts a statement at a `gateway` that is paused, and then lets that go on.
fn answer_on_waking(world: &mut World, clerk: &mut Connection, gateway: NodeId, text: &str) -> String {
    clerk.session.pause();
    let mut asked = std::pin::pin!(clerk.ask(text));
    let early = world.cluster.block_on(futures_util::future::poll_immediate(&mut asked));
    assert_eq!(early, None, "{text} was answered without asking");
    world.cluster.world.pause(gateway, false);
    world.cluster.block_on(asked)
}

#[test]
fn an_ordinary_roles_write_outlives_a_later_revoke() {
    let (mut world, mut owner, mut clerk, _) = clerk_at_work();
    assert_eq!(timed(&mut world, &mut clerk, CHANGE).1, "UPDATE 1");
    let (time, answer) = timed(&mut world, &mut owner, "REVOKE ALL ON notes FROM clerk");
    assert!(answer == "REVOKE" && time < Duration::from_millis(200), "{answer} after {time:?}");
    world.cluster.block_on(clerk.wait(900));
    assert_eq!(timed(&mut world, &mut clerk, "COMMIT").1, "COMMIT");
    assert_eq!(world.ask(&mut owner, "SELECT body FROM notes"), "changed");
}

#[test]
fn a_gateway_that_slept_through_a_change_answers_only_if_no_right_was_lost() {
    const DRAW: &str = "UPDATE notes SET body = nextval('tally') WHERE id = 1";
    for (change, answer, drawn, rows) in [
        ("REVOKE ALL ON notes FROM clerk", "ERROR 42501", "1", "0"),
        ("CREATE TABLE other (id int)", "UPDATE 1", "2", "1"),
    ] {
        for write in [CHANGE, DRAW] {
            let (mut world, mut owner, mut clerk, gateway) = clerk_at_work();
            assert_eq!(world.ask(&mut clerk, "SELECT nextval('tally')"), "1");
            world.are_surveys_lost.set(true);
            world.cluster.world.pause(gateway, true);
            assert!(!world.ask(&mut owner, change).contains("ERROR"));
            world.cluster.block_on(owner.wait(700));
            assert_eq!(answer_on_waking(&mut world, &mut clerk, gateway, write), answer, "{change}");
            timed(&mut world, &mut clerk, "COMMIT");
            assert_eq!(world.ask(&mut owner, "SELECT count(*) FROM notes"), rows);
            assert_eq!(
                world.ask(&mut clerk, "SELECT currval('tally')"),
                if write == DRAW { drawn } else { "1" }
            );
        }
    }
}

#[test]
fn a_load_beyond_the_old_keys_takes_a_lookup_for_each_bucket_and_still_meets_duplicates() {
    let mut world = World::new();
    let mut clerk =
        world.set_up("CREATE TABLE sales (id int PRIMARY KEY); INSERT INTO sales VALUES (1), (15000)");
    let load = |first: u32| format!("INSERT INTO sales SELECT generate_series({first}, {})", first + 4999);
    assert_eq!(world.ask(&mut clerk, "BEGIN; SELECT id FROM sales WHERE id = 1"), "BEGIN; id:int4; 1");
    let before = count(&clerk, "lookups");
    assert_eq!(world.ask(&mut clerk, &load(2)), "INSERT 0 5000");
    assert!(count(&clerk, "lookups") - before < 300, "{} lookups", count(&clerk, "lookups") - before);
    world.ask(&mut clerk, "SAVEPOINT loaded");
    for (first, whose) in
        [(5001, "its own"), (10001, "the last"), (12000, "one between"), (15000, "the first")]
    {
        assert_eq!(world.ask(&mut clerk, &load(first)), "ERROR 23505", "{whose}");
        world.ask(&mut clerk, "ROLLBACK TO loaded");
    }
    world.ask(&mut clerk, "DELETE FROM sales WHERE id IN (5001, 15000)");
    assert_eq!([5001, 12000].map(|first| world.ask(&mut clerk, &load(first))), ["INSERT 0 5000"; 2]);
}

#[test]
fn no_write_at_a_sleeping_gateway_reads_by_a_lost_right() {
    for write in [
        CHANGE,
        "UPDATE notes SET body = set_config('own.copy', body, false) WHERE id = 1",
        "UPDATE notes SET body = body::int WHERE id = 1",
    ] {
        let (mut world, mut owner, mut clerk, gateway) = clerk_at_work();
        world.are_surveys_lost.set(true);
        world.cluster.world.pause(gateway, true);
        assert_eq!(world.ask(&mut owner, "REVOKE SELECT ON notes FROM clerk"), "REVOKE");
        assert_eq!(answer_on_waking(&mut world, &mut clerk, gateway, write), "ERROR 42501");
        assert_eq!(timed(&mut world, &mut clerk, "SELECT 1").1, "ERROR 25P02");
    }
}

#[test]
fn a_silent_gateway_costs_a_revoke_the_lease_on_which_older_releases_rely() {
    let (mut world, mut owner, _clerk, _) = clerk_at_work();
    world.silent_gateways.borrow_mut().push(NodeId(99));
    let (time, answer) = timed(&mut world, &mut owner, "REVOKE ALL ON notes FROM clerk");
    assert!(answer == "REVOKE" && time > Duration::from_millis(450), "{answer} after {time:?}");
}

#[test]
fn a_first_statement_runs_on_no_row_that_it_has_lost_the_right_to() {
    let (mut world, laggard) = left_behind(
        "CREATE TABLE cards (id int PRIMARY KEY); CREATE ROLE eve; GRANT ALL ON cards TO eve",
        &["DELETE FROM cards WHERE id = 1"],
        "REVOKE ALL ON cards FROM eve",
    );
    let transaction = laggard.database.begin(transaction::Isolation::Snapshot);
    let keys = [protocol::Key::new(0, protocol::TableId::FIRST_FOR_USERS, &[1])];
    let rows = world.cluster.block_on(async {
        transaction.begin_tentatively().await?;
        assert!(transaction.is_tentative());
        transaction.begin_statement();
        transaction.request_locks_ahead(&keys, transaction::LockMode::Write);
        transaction.get(&keys, transaction::Reading::Untracked).await
    });
    assert_eq!(rows, Err(transaction::Error::SchemaChanged));
}

#[test]
fn no_statement_misses_a_commit_before_a_told_position() {
    let mut world = World::new();
    let mut shop =
        world.set_up("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE shows (id int PRIMARY KEY)");
    let mut consumer = world.connect();
    for (id, first, then, answer) in
        [(1, "shows", "orders", "1"), (2, "orders", "shows", "0"), (3, "orders", "orders", "ERROR 40001")]
    {
        world.ask(&mut consumer, &format!("BEGIN; TABLE {first}"));
        world.ask(&mut shop, &format!("INSERT INTO orders VALUES ({id})"));
        let reached = world.ask(&mut shop, "SELECT pg_current_wal_lsn()");
        assert_eq!(world.ask(&mut consumer, &format!("SELECT pg_current_wal_lsn() >= '{reached}'")), "t");
        assert_eq!(world.ask(&mut consumer, &format!("SELECT count(*) FROM {then}")), answer);
        world.ask(&mut consumer, "ROLLBACK");
    }
}

#[test]
fn a_domains_validation_stops_an_open_copy_of_an_old_value() {
    let mut world = World::new();
    let mut owner = world.set_up(
        "CREATE DOMAIN small AS int; CREATE TABLE orders (n small); INSERT INTO orders VALUES (500);
         ALTER DOMAIN small ADD CONSTRAINT low CHECK (VALUE < 100) NOT VALID; CREATE TABLE archive (n small)",
    );
    let mut archiver = world.connect();
    world.ask(&mut archiver, "BEGIN");
    assert_eq!(world.ask(&mut archiver, "INSERT INTO archive TABLE orders"), "INSERT 0 1");
    world.ask(&mut owner, "DELETE FROM orders");
    assert_eq!(world.ask(&mut owner, "ALTER DOMAIN small VALIDATE CONSTRAINT low"), "ALTER DOMAIN");
    assert_eq!(world.ask(&mut archiver, "COMMIT"), "ERROR 40001");
}

#[test]
fn renamed_parts_of_a_type_stop_an_open_transactions_view() {
    let mut world = World::new();
    let mut owner = world.set_up(
        "CREATE TYPE audience AS ENUM ('all'); CREATE TABLE papers (a audience); INSERT INTO papers VALUES ('all');
         CREATE VIEW shown AS SELECT 1 AS n FROM papers WHERE a::text = 'all'; CREATE USER eve; GRANT ALL ON shown TO eve",
    );
    let mut eve = world.connect_as("eve");
    world.ask(&mut eve, "BEGIN; SELECT 1");
    assert_eq!(world.ask(&mut owner, "ALTER TYPE audience RENAME VALUE 'all' TO 'none'"), "ALTER TYPE");
    assert_eq!(timed(&mut world, &mut eve, "TABLE shown").1, "ERROR 40001");
}

#[test]
fn a_gateway_that_was_told_of_a_revoke_does_not_go_by_its_stream() {
    let (mut world, mut owner, mut clerk, gateway) = clerk_at_work();
    world.cluster.world.pause(gateway, true);
    assert_eq!(world.ask(&mut owner, "REVOKE ALL ON notes FROM clerk"), "REVOKE");
    // The session has not waited for its client, and neither does a routine between its statements.
    let mut asked = std::pin::pin!(clerk.ask(CHANGE));
    assert_eq!(world.cluster.block_on(futures_util::future::poll_immediate(&mut asked)), None);
    world.cluster.world.pause(gateway, false);
    assert_eq!(world.cluster.block_on(asked), "ERROR 42501");
}

#[test]
fn a_revoke_meets_a_grant_from_after_its_snapshot() {
    let mut world = World::new();
    let mut granter = world.set_up("CREATE TABLE notes (id int); CREATE USER clerk");
    let mut revoker = world.connect();
    world.ask(&mut revoker, "BEGIN; SELECT 1");
    assert_eq!(world.ask(&mut granter, "GRANT SELECT ON notes TO clerk"), "GRANT");
    assert_eq!(world.ask(&mut revoker, "REVOKE SELECT ON notes FROM clerk; COMMIT"), "REVOKE; COMMIT");
    assert_eq!(world.ask(&mut granter, "SELECT has_table_privilege('clerk', 'notes', 'SELECT')"), "f");
}

/// Unlike a REVOKE on a table, these lock nothing that would bring the news.
#[test]
fn a_revoke_meets_a_grant_although_it_names_no_object() {
    for (grant, revoke, right) in [
        (
            "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO clerk",
            "ALTER DEFAULT PRIVILEGES REVOKE SELECT ON TABLES FROM clerk",
            "has_table_privilege('clerk', 'later', 'SELECT')",
        ),
        (
            "GRANT SELECT ON notes TO clerk",
            "DROP OWNED BY clerk",
            "has_table_privilege('clerk', 'notes', 'SELECT')",
        ),
        (
            "ALTER ROLE clerk SUPERUSER",
            "ALTER ROLE clerk NOSUPERUSER",
            "rolsuper FROM pg_roles WHERE rolname = 'clerk'",
        ),
    ] {
        let mut world = World::new();
        let (mut granter, mut revoker) =
            (world.set_up("CREATE TABLE notes (); CREATE USER clerk"), world.connect());
        world.cluster.block_on(async {
            revoker.run("BEGIN; SELECT 1").await.unwrap();
            granter.run(grant).await.unwrap();
            revoker.run(&format!("{revoke}; COMMIT")).await.unwrap();
            granter.run("CREATE TABLE later ()").await.unwrap();
            assert_eq!(granter.ask(&format!("SELECT {right}")).await, "f", "after {revoke}");
        });
    }
}
