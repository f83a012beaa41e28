//! By default a sequence's numbers rise in real time, at any gateway, and cost few round trips.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, join_all, select};
use protocol::{Node, Role};

use crate::support::story::tell;
use crate::support::{Connection, Transcript, World};

const TABLES: &str = "CREATE SEQUENCE s; CREATE TABLE t (id bigint PRIMARY KEY DEFAULT nextval('s'), n int);
    CREATE TABLE wallets (id int PRIMARY KEY); INSERT INTO wallets VALUES (1)";

fn requests(connection: &Connection) -> u64 {
    metric(connection, "gateway_sequence_requests_total")
}

fn metric(connection: &Connection, wanted: &str) -> u64 {
    let metrics = connection.database.report().metrics;
    metrics.into_iter().find(|(name, _)| name == wanted).unwrap().1
}

/// A gateway whose sequence has so many numbers at its owner that no test needs a reservation.
fn well_supplied() -> (World, Connection) {
    let mut world = World::new();
    let mut gateway = world.set_up(TABLES);
    world.ask(&mut gateway, "SELECT count(nextval('s')) FROM generate_series(1, 10000)");
    (world, gateway)
}

/// How long `statement` takes in 200 transactions that begin with `opening`. A `#` in it stands for the round.
fn time(world: &mut World, gateway: &mut Connection, opening: &str, statement: &str) -> f64 {
    let (clock, mut total) = (world.cluster.clock(), Duration::ZERO);
    for round in 0..200 {
        world.ask(gateway, opening);
        gateway.session.pause();
        world.cluster.block_on(gateway.wait(3));
        let began = clock.now();
        let answer = world.ask(gateway, &statement.replace('#', &round.to_string()));
        assert!(!answer.contains("ERROR"), "{statement} gave {answer}");
        total += clock.now() - began;
        world.ask(gateway, "ROLLBACK");
    }
    total.as_secs_f64()
}

#[test]
fn a_lone_client_sees_no_gap_at_any_gateway() {
    for (options, step) in [("", 1), ("INCREMENT -3", -3)] {
        let mut world = World::new();
        let mut pool = [world.set_up(&format!("CREATE SEQUENCE s {options}")), world.connect()];
        let upkeep = join_all(pool.iter().map(|gateway| gateway.engine.clone().tidy()));
        let draws = async {
            let mut expected = (0..).map(|index: i64| (i64::signum(step) + index * step).to_string());
            for (turn, count) in [1, 2, 1, 5, 40, 1, 700].into_iter().cycle().take(70).enumerate() {
                let query = format!("SELECT nextval('s') FROM generate_series(1, {count})");
                let wanted = Vec::from_iter(expected.by_ref().take(count));
                assert_eq!(pool[turn % 2].ask(&query).await, wanted.join("; "));
                assert_eq!(pool[0].ask("SELECT last_value FROM pg_sequences").await, wanted[count - 1]);
            }
        };
        world.cluster.block_on(select(pin!(draws), pin!(upkeep)));
    }
}

#[test]
fn unused_numbers_go_back_before_anything_else_looks_at_the_sequence() {
    let story = "
        a SELECT nextval('s') / (4 - n) FROM generate_series(1, 9) n => ERROR 22012
        b SELECT nextval('s') => 5
        a DO $$ begin PERFORM nextval('s') FROM generate_series(1, 4); INSERT INTO t SELECT last_value FROM s; end $$
        b SELECT id FROM t => 9
        a SELECT nextval('s'), nextval('s'), setval('s', 100), nextval('s') => 10 | 11 | 100 | 101
        a DO $$ begin PERFORM nextval('s'), nextval('s'); ALTER SEQUENCE s INCREMENT 10; end $$
        b SELECT nextval('s') => 113
    ";
    tell(TABLES, story);
}

#[test]
fn a_routine_that_has_waited_draws_a_later_number_than_the_one_it_waited_for() {
    for wait in ["FROM wallets FOR UPDATE", "pg_advisory_xact_lock(1)"] {
        let story = format!(
            "
            b BEGIN; SELECT {wait}
            a DO $$ begin PERFORM nextval('s'), nextval('s'); PERFORM {wait}; INSERT INTO t (n) VALUES (2); end $$ => …
            b INSERT INTO t (n) VALUES (1); COMMIT
            a … => DO
            b SELECT n FROM t ORDER BY id => 1; 2
            "
        );
        tell(TABLES, &story);
    }
}

#[test]
fn an_older_transaction_follows_a_change_of_cache() {
    let story = "
        a BEGIN; SELECT n FROM t
        b ALTER SEQUENCE s CACHE 32
        a SELECT count(nextval('s')) FROM generate_series(1, 100)
        b ALTER SEQUENCE s CACHE 1 RESTART 1000
        a SELECT nextval('s') => 1000
        b SELECT nextval('s') => 1001
        a SELECT nextval('s') => 1002
    ";
    tell(TABLES, story);
}

#[test]
fn a_new_owner_goes_on_after_a_small_gap() {
    let mut world = World::new();
    let mut gateway = world.set_up(TABLES);
    assert_eq!(world.ask(&mut gateway, "SELECT nextval('s')"), "1");
    world.cluster.restart(Role::Checker);
    assert_eq!(world.ask(&mut gateway, "SELECT nextval('s')"), "33");
}

#[test]
fn a_stall_of_some_seconds_only_delays_an_open_transactions_call() {
    let mut world = World::new();
    let mut gateway = world.set_up(TABLES);
    let clock = world.cluster.clock();
    world.ask(&mut gateway, "BEGIN; SELECT nextval('s')");
    gateway.session.pause();
    let sequencers = Vec::from_iter(world.cluster.topology().nodes_in(Role::Sequencer));
    sequencers.iter().for_each(|&node| world.cluster.world.pause(node, true));
    let mut drawn = pin!(gateway.ask("SELECT nextval('s')"));
    let stall = pin!(clock.sleep(Duration::from_millis(9500)));
    let has_waited = matches!(world.cluster.block_on(select(drawn.as_mut(), stall)), Either::Right(_));
    assert!(has_waited, "nothing has shown that the owner is current");
    sequencers.iter().for_each(|&node| world.cluster.world.pause(node, false));
    assert_eq!(world.cluster.block_on(drawn), "2");
}

#[test]
fn many_numbers_take_few_requests() {
    let (mut world, mut gateway) = well_supplied();
    for (statement, expected) in [
        ("INSERT INTO t (n) VALUES (1)", 1),
        ("INSERT INTO t (n) VALUES (1), (2), (3), (4), (5)", 1),
        // Batches of 1, 2, 4 … 512, and the return of the rest.
        ("INSERT INTO t (n) SELECT generate_series(1, 1000)", 11),
        ("DO $$ BEGIN FOR i IN 1..1000 LOOP INSERT INTO t (n) VALUES (i); END LOOP; END $$", 11),
    ] {
        let before = requests(&gateway);
        assert!(!world.ask(&mut gateway, statement).contains("ERROR"), "{statement}");
        assert_eq!(requests(&gateway) - before, expected, "{statement}");
    }
}

#[test]
fn a_copy_takes_one_batch_for_each_piece_of_data() {
    let (mut world, mut gateway) = well_supplied();
    let (mut client, before) = (Transcript::default(), requests(&gateway));
    client.copy_input = vec!["7\n".repeat(127).into(); 10];
    world.cluster.block_on(gateway.session.simple("COPY t (n) FROM STDIN", &mut client)).unwrap();
    // The first piece takes batches of 1, 2, 4 … 64.
    assert_eq!(requests(&gateway) - before, 7 + 9);
    assert_eq!(world.ask(&mut gateway, "SELECT count(*), max(id) - min(id) + 1 FROM t"), "1270 | 1270");
}

#[test]
fn calls_that_wait_together_share_one_request() {
    let (mut world, gateway) = well_supplied();
    let (mut clients, before) = (Vec::from_iter((0..20).map(|_| gateway.neighbour())), requests(&gateway));
    world.cluster.block_on(join_all(clients.iter_mut().map(|client| client.ask("BEGIN; SELECT 1"))));
    world.cluster.block_on(join_all(clients.iter_mut().map(|client| client.ask("SELECT nextval('s')"))));
    assert_eq!(requests(&gateway) - before, 1);
}

#[test]
fn a_crowd_at_an_idle_sequence_waits_for_few_reservations() {
    let mut world = World::new();
    world.set_up(TABLES);
    let mut gateways = Vec::from_iter((0..12).map(|_| world.connect()));
    let (clock, commit) = (
        world.cluster.clock(),
        time(&mut world, &mut gateways[0], "SELECT", "INSERT INTO wallets VALUES (# + 2)") / 200.0,
    );
    let client = async |number: usize| {
        let (mut connection, mut longest) = (gateways[number % gateways.len()].neighbour(), Duration::ZERO);
        for _ in 0..20 {
            let began = clock.now();
            assert!(!connection.ask("SELECT nextval('s')").await.contains("ERROR"));
            longest = longest.max(clock.now() - began);
        }
        longest
    };
    let longest = world.cluster.block_on(join_all((0..240).map(client))).into_iter().max().unwrap();
    let commits = longest.as_secs_f64() / commit;
    assert!(commits < 8.0, "a number took as long as {commits:.1} commits");
}

#[test]
fn draws_do_not_wait_long_for_a_gateway_that_never_supplies() {
    let mut world = World::new();
    world.set_up(TABLES);
    let [mut first, mut second] = [(); 2].map(|()| world.connect());
    let (watcher, mut stuck) = (first.neighbour(), Box::pin(first.ask("SELECT nextval('s')")));
    world.cluster.block_on(async {
        while requests(&watcher) == 0 {
            select(stuck.as_mut(), pin!(watcher.wait(0))).await;
        }
        watcher.wait(10).await;
    });
    let began = world.cluster.clock().now();
    assert_eq!(world.ask(&mut second, "SELECT nextval('s')"), "1");
    assert!(world.cluster.clock().now() - began < 2 * protocol::timing::STALL);
}

#[test]
fn a_number_costs_one_round_trip_and_none_beside_the_snapshot_of_a_lone_insert() {
    let (mut world, mut gateway) = well_supplied();
    // It has no key, so that an insert waits for no lookup.
    world.ask(&mut gateway, "CREATE TABLE u (id bigint DEFAULT nextval('s'), n int)");
    let mut time = |opening: &str, statement: &str| time(&mut world, &mut gateway, opening, statement);
    let snapshot = time("BEGIN", "SELECT 1");
    let in_transaction = time("BEGIN; SELECT 1", "INSERT INTO u (n) VALUES (#)") / snapshot;
    assert_eq!(in_transaction.round(), 1.0, "{in_transaction}");
    // Of two rows, since the check of one that has no number to wait for would travel beside the snapshot too.
    let (drawn, given) = ("INSERT INTO u (n) VALUES (#), (#)", "INSERT INTO u VALUES (#, #), (#, #)");
    let alone = (time("", drawn) - time("", given)) / snapshot;
    assert!(alone < 0.3, "a lone insert waits {alone} round trips longer for its number");
    let of_one_row = (time("", "INSERT INTO u (n) VALUES (#)") - time("", given)) / snapshot;
    assert!(of_one_row < 0.3, "one row waits {of_one_row} round trips longer for its number");
}

#[test]
fn an_insert_looks_up_its_keys_in_the_round_trip_that_draws_its_number() {
    let (mut world, mut gateway) = well_supplied();
    world.ask(&mut gateway, "CREATE TABLE parents AS SELECT generate_series(0, 200) id");
    world.ask(&mut gateway, "ALTER TABLE parents ADD PRIMARY KEY (id)");
    let round_trip = time(&mut world, &mut gateway, "BEGIN; SELECT 1", "SELECT nextval('s')");
    for (columns, ending) in [
        ("id bigint PRIMARY KEY DEFAULT nextval('s'), n int", ""),
        ("id serial PRIMARY KEY, n int", "RETURNING id"),
        ("id bigserial PRIMARY KEY, n int UNIQUE", ""),
        ("id bigserial PRIMARY KEY, n int REFERENCES parents", ""),
        ("id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n int UNIQUE REFERENCES parents", "RETURNING *"),
    ] {
        world.ask(&mut gateway, &format!("DROP TABLE IF EXISTS u; CREATE TABLE u ({columns})"));
        world.ask(
            &mut gateway,
            "SELECT count(nextval(pg_get_serial_sequence('u', 'id'))) FROM generate_series(1, 10000)",
        );
        let insert = format!("INSERT INTO u (n) VALUES (#) {ending}");
        let round_trips = time(&mut world, &mut gateway, "BEGIN; SELECT 1", &insert) / round_trip;
        assert_eq!(round_trips.round(), 1.0, "{columns}: {round_trips}");
    }
}

#[test]
fn a_drawn_key_that_exists_fails_its_statement_whether_or_not_it_was_guessed() {
    let (mut world, mut gateway) = well_supplied();
    let mut rival = world.connect();
    world.ask(&mut gateway, "INSERT INTO t SELECT generate_series(10000, 12000, 5)");
    let mut last = 10_000;
    // Guesses cover what a rival draws in between, until that is too much.
    for (between, lookups) in [(0, 1), (2, 3), (20, 1)] {
        for round in 0..20 {
            world.ask(&mut rival, &format!("SELECT nextval('s') FROM generate_series(1, {between})"));
            last += between + 1;
            world.ask(&mut gateway, "BEGIN; SELECT 1");
            let before = metric(&gateway, "gateway_lookups_total");
            let answer = world.ask(&mut gateway, "INSERT INTO t (n) VALUES (1) RETURNING id");
            assert_eq!(answer, if last % 5 == 0 { "ERROR 23505".into() } else { last.to_string() });
            if round >= 10 {
                assert_eq!(metric(&gateway, "gateway_lookups_total") - before, lookups, "{between} between");
            }
            world.ask(&mut gateway, "COMMIT");
        }
    }
}

#[test]
fn an_insert_that_waits_for_an_altered_sequence_keeps_nobody_from_its_unique_value() {
    let warm_up = ["a INSERT INTO u DEFAULT VALUES"; 10].join("\n");
    let story = format!(
        "{warm_up}
        a BEGIN; SELECT 1
        b BEGIN; ALTER SEQUENCE s RESTART 100
        a INSERT INTO u (n) VALUES (7) RETURNING id => …
        b SAVEPOINT p
        b INSERT INTO u (n) VALUES (7) RETURNING id => 100
        b ROLLBACK TO p; COMMIT
        a … => 101
        "
    );
    tell(
        "CREATE SEQUENCE s; CREATE TABLE u (id bigint PRIMARY KEY DEFAULT nextval('s'), n int UNIQUE)",
        &story,
    );
}
