//! What statements cost, in simulated time.

use crate::support::{Connection, World};
use futures_util::future::{join_all, select};
use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

#[test]
fn a_sequence_that_is_busy_only_across_the_cluster_is_taken_in_blocks() {
    let mut world = World::new();
    world.set_up("CREATE SEQUENCE s CACHE 32");
    let mut gateways: Vec<Connection> = (0..8).map(|_| world.connect()).collect();
    let clock = world.cluster.clock();
    let draw = async |(number, gateway): (u64, &mut Connection)| {
        let (mut values, mut waits) = (Vec::new(), 0);
        gateway.wait(80 * number).await;
        for _ in 0..10 {
            gateway.ask("BEGIN; SELECT 1").await;
            let began = clock.now();
            values.push(gateway.ask("SELECT nextval('s')").await);
            waits += usize::from(clock.now() > began);
            gateway.ask("COMMIT").await;
            gateway.wait(640).await;
        }
        (values, waits)
    };
    let (values, waits): (Vec<_>, Vec<_>) =
        world.cluster.block_on(join_all((0..).zip(&mut gateways).map(draw))).into_iter().unzip();
    assert_eq!(values.into_iter().flatten().collect::<BTreeSet<_>>().len(), 80);
    assert!(
        waits.iter().sum::<usize>() <= 16 + 8,
        "of ten values each, these many were waited for: {waits:?}"
    );
}

#[test]
fn a_busy_sequence_is_restocked_before_it_runs_out() {
    let mut world = World::new();
    let mut gateway = world.set_up("CREATE SEQUENCE s CACHE 32");
    let (clock, upkeep) = (world.cluster.clock(), gateway.engine.clone().tidy());
    let draw = async {
        gateway.ask("BEGIN").await;
        for expected in 1..=400 {
            let began = clock.now();
            assert_eq!(gateway.ask("SELECT nextval('s')").await, expected.to_string());
            assert!(expected <= 20 || clock.now() == began, "value {expected} was waited for");
            gateway.wait(50).await;
        }
        gateway.ask("SELECT setval('s', 1000)").await;
        gateway.wait(50).await;
        assert_eq!(gateway.ask("SELECT nextval('s')").await, "1001");
    };
    world.cluster.block_on(select(pin!(draw), pin!(upkeep)));
}

/// The first would take hours if each place of the template looked at all before it.
#[test]
fn long_templates_and_wide_formats_take_linear_time() {
    let mut world = World::new();
    let mut gateway = world.connect();
    assert_eq!(world.ask(&mut gateway, "SELECT length(to_char(1, repeat('9', 20000000)))"), "20000001");
    let padded = "SELECT format('<%70000s|%-3s>', 'x', 'y') = '<' || repeat(' ', 69999) || 'x|y  >'";
    assert_eq!(world.ask(&mut gateway, padded), "t");
}

const SHOP: &str = "
    CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, name text);
    CREATE TABLE items (id int PRIMARY KEY);
    CREATE TABLE orders (id int PRIMARY KEY, buyer int REFERENCES users, item int REFERENCES items);
    CREATE TABLE lines (id int PRIMARY KEY, buyer int REFERENCES users INITIALLY DEFERRED,
        item int REFERENCES items INITIALLY DEFERRED);
    INSERT INTO users SELECT n, n || '@example.com' FROM generate_series(1, 20) n;
    INSERT INTO items SELECT generate_series(1, 20)";

/// What the last statement costs within a transaction, in units of a lookup. `#` differs from run to run.
fn round_trips(statements: &[&str]) -> u32 {
    // A message's delay varies twofold, so one world's few runs can be off by half a round trip.
    let (times, units): (Vec<_>, Vec<_>) = (0..10).map(|shift| time_and_unit(statements, shift)).unzip();
    times.iter().sum::<Duration>().div_duration_f64(units.iter().sum()).round() as u32
}

/// So many lookups come first as to `shift` the world's random delays.
fn time_and_unit(statements: &[&str], shift: u32) -> (Duration, Duration) {
    let mut world = World::new();
    let (mut gateway, clock) = (world.set_up(SHOP), world.cluster.clock());
    (0..shift).for_each(|_| drop(world.ask(&mut gateway, "SELECT FROM items WHERE id = 0")));
    let mut total_time = |statements: &[&str]| {
        let (last, earlier) = statements.split_last().unwrap();
        let mut total = Duration::ZERO;
        // Too few for the gateway to learn what follows.
        for number in ["1", "2", "3", "4"] {
            world.ask(&mut gateway, "BEGIN; SELECT FROM items WHERE id = 0");
            earlier.iter().for_each(|text| drop(world.ask(&mut gateway, &text.replace('#', number))));
            let began = clock.now();
            let answer = world.ask(&mut gateway, &last.replace('#', number));
            assert!(!answer.contains("ERROR"), "{last} gave {answer}");
            total += clock.now() - began;
            world.ask(&mut gateway, "ROLLBACK");
        }
        total
    };
    (total_time(statements), total_time(&["SELECT FROM users WHERE id = #"]))
}

#[test]
fn the_constraints_of_a_statement_share_one_round_trip() {
    assert_eq!(round_trips(&["INSERT INTO orders VALUES (#, #, #)"]), 1);
    let three_tables = "WITH a AS (INSERT INTO users VALUES (10#)), b AS (INSERT INTO items VALUES (10#))
        INSERT INTO orders VALUES (#, #, #)";
    assert_eq!(round_trips(&[three_tables]), 1);
    assert_eq!(round_trips(&["INSERT INTO lines VALUES (#, #, #)", "SET CONSTRAINTS ALL IMMEDIATE"]), 0);
}

#[test]
fn a_lock_costs_no_round_trip_of_its_own() {
    assert_eq!(round_trips(&["SELECT name FROM users WHERE id = # LIMIT 1 FOR UPDATE"]), 1);
    assert_eq!(round_trips(&["UPDATE users SET name = 'Ann' WHERE email = '#@example.com'"]), 2);
    let insert = "INSERT INTO users VALUES (10#)";
    assert_eq!(round_trips(&[insert, "UPDATE users SET name = 'Ann' WHERE id = 10#"]), 0);
}

#[test]
fn inserts_with_generated_keys_share_the_first_ones_round_trip() {
    let mut world = World::new();
    let mut gateway = world.set_up(
        "CREATE TABLE carts (id serial PRIMARY KEY); CREATE TABLE lines (id serial PRIMARY KEY, cart int REFERENCES carts);
        ALTER SEQUENCE carts_id_seq CACHE 32; ALTER SEQUENCE lines_id_seq CACHE 32",
    );
    let (clock, mut next_line) = (world.cluster.clock(), 1);
    let (mut first_inserts, mut later_inserts) = (Duration::ZERO, Duration::ZERO);
    for (cart, lines) in (1..=60).zip([3, 2, 3, 1, 2].into_iter().cycle()) {
        world.ask(&mut gateway, "BEGIN; SELECT 1");
        let began = clock.now();
        world.ask(&mut gateway, "INSERT INTO carts DEFAULT VALUES");
        let between = clock.now();
        for _ in 0..lines {
            let id =
                world.ask(&mut gateway, &format!("INSERT INTO lines (cart) VALUES ({cart}) RETURNING id"));
            assert_eq!(id, next_line.to_string(), "a wrong guess leaves no gap");
            next_line += 1;
        }
        if cart > 30 {
            first_inserts += between - began;
            later_inserts += clock.now() - between;
        }
        world.ask(&mut gateway, "COMMIT");
    }
    assert!(
        later_inserts < first_inserts,
        "{later_inserts:?} for 66 lines, and {first_inserts:?} for 30 carts"
    );

    // A key that was looked up early is still found to be taken, by the statement that inserts it.
    world.ask(&mut gateway, &format!("INSERT INTO lines VALUES ({next_line})"));
    world.ask(&mut gateway, "BEGIN; INSERT INTO carts DEFAULT VALUES");
    assert_eq!(world.ask(&mut gateway, "INSERT INTO lines DEFAULT VALUES"), "ERROR 23505");
    world.ask(&mut gateway, "ROLLBACK; SELECT setval('lines_id_seq', 5000)");
    assert_eq!(world.ask(&mut gateway, "INSERT INTO lines DEFAULT VALUES RETURNING id"), "5001");
}
