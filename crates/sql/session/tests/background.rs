//! Long statements beside a gateway whose short ones are late.

use std::pin::pin;
use std::time::Duration;

use crate::support::{Connection, World};
use futures_util::future::{Either, join, select};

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
