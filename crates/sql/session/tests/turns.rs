//! A transaction that keeps losing gets its turn, and nobody else pays for that with an error.

use crate::support::{Connection, World};
use futures_util::future::{join, join_all};
use std::cell::Cell;
use std::collections::BTreeSet;

const SHOP: &str = "
    CREATE TABLE events (id int PRIMARY KEY, remaining int CHECK (remaining >= 0), held int, note text);
    CREATE TABLE orders (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), event int REFERENCES events);
    CREATE TABLE reports (number bigint);
    INSERT INTO events SELECT id, 1000000, 0 FROM generate_series(1, 20) id;
    CREATE FUNCTION buy() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        IF (SELECT remaining FROM events WHERE id = 1) > 0 THEN
            UPDATE events SET remaining = remaining - 1 WHERE id = 1;
        END IF;
    END $$";
const DELTA: &str = "UPDATE events SET remaining = remaining - 1 WHERE id = 1";
const CHECKOUT: &str =
    "INSERT INTO orders (event) VALUES (1); UPDATE events SET remaining = remaining - 1 WHERE id = 1";

/// Two clients run `statement` a few times, while eight run `rival` without a pause. All must succeed.
fn beside(rival: &str, statement: &str) {
    let (mut world, is_done) = (World::new(), Cell::new(false));
    world.set_up(SHOP);
    let crowd = async |mut connection: Connection| {
        while !is_done.get() {
            connection.run(rival).await.expect(rival);
        }
    };
    let loser = async |mut connection: Connection| {
        for id in 2..6 {
            connection.wait(20).await;
            connection.run(&statement.replace("{id}", &id.to_string())).await.expect(statement);
        }
    };
    let crowd = join_all((0..8).map(|_| crowd(world.connect())));
    let losers = join_all((0..2).map(|_| loser(world.connect())));
    world.cluster.block_on(join(crowd, async {
        losers.await;
        is_done.set(true);
    }));
}

#[test]
fn a_reader_of_a_busy_counter_gets_its_turn() {
    beside(DELTA, "UPDATE events SET held = held + 1 WHERE id = 1 AND held + 1 <= remaining");
    beside(DELTA, "SELECT buy()");
    beside(
        DELTA,
        "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO reports SELECT sum(remaining) FROM events; END",
    );
}

#[test]
fn a_reader_of_a_busy_table_gets_its_turn() {
    beside(CHECKOUT, "DELETE FROM events WHERE id = {id}");
    beside(
        CHECKOUT,
        "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO reports SELECT count(*) FROM orders; END",
    );
}

#[test]
fn a_turn_at_a_table_makes_no_deadlock_with_those_whom_it_holds_back() {
    beside(
        "UPDATE events SET note = 'sold' WHERE id = 1; INSERT INTO orders (event) VALUES (1)",
        "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO reports SELECT count(*) FROM orders;
        UPDATE events SET note = 'counted' WHERE id = 1; END",
    );
}

/// One client runs `statement` once, while another keeps running `rival`. Returns the codes of the rival's errors.
fn once_beside(rival: &[&str], statement: &str) -> BTreeSet<String> {
    let (mut world, is_done, mut errors) = (World::new(), Cell::new(false), BTreeSet::new());
    let (mut other, mut loser) = (world.set_up(SHOP), world.connect());
    let rivalry = async {
        for id in (1..=20).cycle().take_while(|_| !is_done.get()) {
            for step in rival {
                let done = other.run(&step.replace("{id}", &id.to_string())).await;
                errors.extend(done.err().map(|error| error.code.as_str().to_owned()));
            }
            other.wait(20).await;
        }
    };
    world.cluster.block_on(join(rivalry, async {
        loser.run(statement).await.expect(statement);
        is_done.set(true);
    }));
    errors
}

fn report_of(seconds: f32, ending: &str) -> String {
    format!(
        "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO reports SELECT sum(remaining) FROM events;
        SELECT count(*), pg_sleep({seconds}) FROM orders; {ending}; END"
    )
}

#[test]
fn a_slow_statement_gets_its_turn() {
    for (rival, statement) in [
        (DELTA, &*report_of(3.0, "")),
        (CHECKOUT, &report_of(3.0, "")),
        (
            "UPDATE events SET note = random() WHERE id = {id}",
            "UPDATE events SET held = held + 1 WHERE note IS DISTINCT FROM '' AND (SELECT pg_sleep(3)) IS NOT NULL",
        ),
    ] {
        assert_eq!(once_beside(&[rival], statement), BTreeSet::new(), "{rival}");
    }
}

#[test]
fn whoever_will_not_wait_is_refused_only_a_row_that_the_loser_writes() {
    for lock in [
        "BEGIN; SELECT FROM events WHERE id = 1 FOR UPDATE NOWAIT",
        "BEGIN; SET LOCAL lock_timeout = 50; SELECT FROM events WHERE id = 1 FOR UPDATE",
    ] {
        let rival = [&format!("{lock}; {DELTA}"), "COMMIT"];
        assert_eq!(once_beside(&rival, &report_of(0.3, "")), BTreeSet::new(), "{lock}");
        assert_eq!(once_beside(&rival, &report_of(0.3, DELTA)), BTreeSet::from(["55P03".into()]), "{lock}");
    }
}

#[test]
fn a_deadlock_that_is_longer_than_any_chain_has_one_victim() {
    const RING: usize = 150;
    let mut world = World::new();
    let first = world.set_up(&format!(
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(0, {RING})"
    ));
    let member = async |id: usize, mut connection: Connection| {
        connection.run(&format!("BEGIN; SELECT FROM t WHERE id = {id} FOR UPDATE")).await.unwrap();
        connection.wait(1000).await;
        let answer =
            connection.run(&format!("SELECT FROM t WHERE id = {} FOR UPDATE", (id + 1) % RING)).await;
        connection.run("ROLLBACK").await.unwrap();
        answer.err().map(|error| error.code.as_str().to_owned())
    };
    let errors = world.cluster.block_on(join_all((0..RING).map(|id| member(id, first.neighbour()))));
    assert_eq!(Vec::from_iter(errors.into_iter().flatten()), ["40P01"]);
}
