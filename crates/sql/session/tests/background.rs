//! Long statements beside a gateway whose short ones are late.

use std::pin::pin;
use std::time::Duration;

use crate::support::{Connection, World};
use futures_util::future::{Either, join, select};
use protocol::Role;

/// Its slices take no simulated time, and its rests do.
const LONG: &str = "SELECT count(md5(n::text)) FROM generate_series(1, 2000000) n";
const SECOND: Duration = Duration::from_secs(1);

/// How long `work` takes while the gateway of `connection` has clients whose answers get ever slower.
fn time_beside_clients(world: &mut World, connection: &Connection, work: impl Future) -> Duration {
    let database = &connection.database;
    let clients = async {
        for micros in (1_000..).step_by(200) {
            (0..10).for_each(|_| database.count_answer(Duration::from_micros(micros)));
            connection.wait(10).await;
        }
    };
    let timed = async {
        connection.wait(1000).await;
        let began = database.now();
        work.await;
        database.now() - began
    };
    world.cluster.block_on(async {
        let Either::Left((time, _)) = select(pin!(timed), pin!(clients)).await else { unreachable!() };
        time
    })
}

#[test]
fn only_long_statements_give_way_unless_the_setting_says_otherwise() {
    let mut world = World::new();
    let gateway = world.set_up("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    let mut time = |priority: &str, statement: &str, runs: usize| {
        let mut session = gateway.neighbour();
        world.ask(&mut session, &format!("SET statement_priority = {priority}"));
        time_beside_clients(&mut world, &gateway, async {
            for _ in 0..runs {
                session.run(statement).await.unwrap();
            }
        })
    };
    let (auto, foreground) = (time("auto", LONG, 1), time("foreground", LONG, 1));
    assert!(auto > 2 * foreground, "{auto:?}, {foreground:?}");
    let write = "INSERT INTO t SELECT n FROM generate_series(2, 400) n; DELETE FROM t WHERE id > 1";
    let (auto, background) = (time("auto", write, 20), time("background", write, 20));
    assert!(background > auto + SECOND / 10, "{background:?}, {auto:?}");
}

#[test]
fn a_long_statement_does_not_give_way_while_its_lock_is_awaited() {
    let mut world = World::new();
    let gateway = world.set_up("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    let mut rival = world.connect();
    let mut time = |rivals_statement: &str| {
        let mut holder = gateway.neighbour();
        time_beside_clients(&mut world, &gateway, async {
            holder.run("BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE").await.unwrap();
            let hold = async {
                holder.run(LONG).await.unwrap();
                holder.run("ROLLBACK").await.unwrap();
            };
            join(hold, rival.run(rivals_statement)).await.1.unwrap();
        })
    };
    let alone = time("SELECT");
    for lock in ["UPDATE", "SHARE"] {
        let awaited = time(&format!("SELECT FROM t WHERE id = 1 FOR {lock}"));
        assert!(alone > 2 * awaited, "{alone:?}, and {awaited:?} before FOR {lock}");
    }
}

/// The order of this join is in doubt, so its planning samples both tables.
const JOIN: &str = "SELECT count(*) FROM wide, numbers WHERE i BETWEEN 8 AND 15 AND k = i";

fn set_up_join(world: &mut World) -> Connection {
    world.set_up(
        "CREATE TABLE numbers (i int PRIMARY KEY, team int); CREATE INDEX ON numbers (team);
         CREATE TABLE wide (k int, pad text) PARTITION BY RANGE (k);
         CREATE TABLE first PARTITION OF wide (PRIMARY KEY (k)) FOR VALUES FROM (0) TO (1200);
         CREATE TABLE last PARTITION OF wide (PRIMARY KEY (k)) DEFAULT;
         INSERT INTO numbers SELECT i, i / 8 FROM generate_series(0, 1599) i;
         INSERT INTO wide SELECT i, repeat(md5(i::text), 100) FROM numbers",
    )
}

#[test]
fn a_read_of_few_rows_does_not_queue_behind_long_work() {
    let few_long_rows = "SELECT sum(length(md5(pad))) FROM letters";
    for read in [JOIN, few_long_rows] {
        let mut world = World::new();
        let gateway = set_up_join(&mut world);
        let (mut session, database) = (gateway.neighbour(), &gateway.database);
        let letters = "CREATE TABLE letters AS SELECT repeat(pad, 10) AS pad FROM wide WHERE k < 200";
        world.ask(&mut session, letters);
        let load = async || {
            loop {
                let _permit = database.await_step().await;
                database.charge_step(transaction::Cost::of_time(SECOND / 10));
                gateway.wait(1).await;
            }
        };
        let time = time_beside_clients(&mut world, &gateway, async {
            select(pin!(join(load(), load())), pin!(session.run(read))).await;
        });
        assert!(time < SECOND / 2, "{time:?} for {read}");
    }
}

#[test]
fn the_waits_of_a_sample_count_towards_the_limit_of_its_read() {
    let mut world = World::new();
    let mut session = set_up_join(&mut world);
    world.ask(&mut session, "CREATE FUNCTION joined() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM wide, numbers WHERE i BETWEEN 8 AND 15 AND k = i); END'");
    for read in [JOIN, "SELECT joined()"] {
        let mut session = world.connect();
        world.ask(&mut session, "SELECT FROM numbers WHERE i = 1");
        let database = session.database.clone();
        let (began, mut answer) = (database.now(), pin!(session.ask(read)));
        let mut run_for = |world: &mut World, time| {
            matches!(world.cluster.block_on(select(&mut answer, pin!(database.sleep(time)))), Either::Left(_))
        };
        // Storage stands still for 0.9 s at a time, and runs for a moment in between.
        loop {
            world.cluster.pause(Role::Storage);
            let is_answered = run_for(&mut world, SECOND * 9 / 10);
            world.cluster.resume(Role::Storage);
            if is_answered || run_for(&mut world, SECOND / 10_000) {
                break;
            }
        }
        assert!(database.now() - began < 2 * SECOND, "{:?} for {read}", database.now() - began);
    }
}

#[test]
fn a_scan_that_passes_over_many_rows_gives_way_within_its_first_wave() {
    let mut world = World::new();
    let gateway = world.set_up(
        "CREATE TABLE orders (id int PRIMARY KEY, fan int); INSERT INTO orders SELECT i, i FROM generate_series(1, 60000) i;
         CREATE TABLE venues (id int PRIMARY KEY, fan int); INSERT INTO venues SELECT i, i FROM generate_series(1, 600) i",
    );
    let mut round_trips = |table: &str, has_clients: bool| {
        let (mut session, mut plan) = (gateway.neighbour(), String::new());
        let query = format!("EXPLAIN ANALYZE SELECT id FROM {table} WHERE fan = 7");
        let ask = async { plan = session.ask(&query).await };
        if has_clients {
            time_beside_clients(&mut world, &gateway, ask);
        } else {
            world.cluster.block_on(ask);
        }
        let count = plan.split("Round Trips: ").nth(1).unwrap_or_else(|| panic!("{plan}"));
        count.split(|it: char| !it.is_ascii_digit()).next().unwrap().parse::<u32>().unwrap()
    };
    let alone = ["orders", "venues"].map(|table| round_trips(table, false));
    assert_eq!((alone, ["orders", "venues"].map(|table| round_trips(table, true))), ([1, 1], [4, 1]));
}
