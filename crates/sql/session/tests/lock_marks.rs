//! Whoever gets a lock sees all that was done under it, or fails.
//!
//! `tests/bugs/locks` has every pair of locks, and checks them against PostgreSQL. Here are the waits that a child's lock
//! must and must not cause, and random transactions while the checkers change.

use crate::support::story::{tell, tell_at};
use crate::support::{Connection, World};
use futures_util::future::{Either, join_all, select};
use protocol::{RangeMap, Role, Time};
use simulator::{Dice, Disturbance, Effect};
use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

const ORDERS: &str = "
    CREATE TABLE orders (id int PRIMARY KEY, code int UNIQUE, note text, lines int DEFAULT 0);
    CREATE TABLE lines (id int PRIMARY KEY, order_id int REFERENCES orders); CREATE INDEX ON lines (order_id);
    CREATE TABLE work (id int PRIMARY KEY);
    INSERT INTO orders VALUES (1, 1), (2, 2); INSERT INTO lines VALUES (1, 1)";

#[test]
fn for_update_and_a_new_child_wait_for_each_other() {
    tell(
        ORDERS,
        "
        a BEGIN; INSERT INTO lines VALUES (2, 1)
        b SELECT id FROM orders WHERE id = 1 FOR UPDATE NOWAIT  => ERROR 55P03
        b SELECT id FROM orders ORDER BY id FOR UPDATE SKIP LOCKED => 2
        b BEGIN
        b SELECT id FROM orders WHERE id = 1 FOR UPDATE         => …
        a UPDATE orders SET note = 'two' WHERE id = 1
        a COMMIT
        b …                                                     => 1
        b SELECT count(*) FROM lines                            => 2
        b INSERT INTO work VALUES (1)
        a BEGIN
        a INSERT INTO lines VALUES (3, 1)                       => …
        c INSERT INTO lines VALUES (4, 1)                       => …
        b COMMIT
        a …                                                     => INSERT 0 1
        c …                                                     => INSERT 0 1
        a SELECT count(*) FROM work                             => 1
        a COMMIT",
    );
}

#[test]
fn children_pass_each_other_and_the_updates_of_their_parent() {
    tell(
        ORDERS,
        "
        a BEGIN; INSERT INTO lines VALUES (2, 1)
        b BEGIN; INSERT INTO lines VALUES (3, 1)
        c UPDATE orders SET note = 'new', code = code WHERE id = 1
        c UPDATE orders SET lines = lines + 1 WHERE id = 1
        c BEGIN; SELECT FROM orders WHERE id = 1 FOR NO KEY UPDATE
        d INSERT INTO lines VALUES (4, 1)
        b COMMIT
        c INSERT INTO work VALUES (1); COMMIT
        a COMMIT",
    );
}

#[test]
fn sharers_pass_each_others_commits_whatever_they_have_read() {
    tell_at(
        "READ COMMITTED",
        ORDERS,
        "
        a BEGIN
        a SELECT count(*) FROM work                             => 0
        b BEGIN; SELECT FROM orders WHERE id = 1 FOR SHARE; INSERT INTO work VALUES (1)
        b INSERT INTO lines VALUES (2, 2); COMMIT
        a SELECT id FROM orders WHERE id = 1 FOR SHARE          => 1
        a INSERT INTO lines VALUES (3, 2); COMMIT",
    );
}

#[test]
fn for_update_fails_if_it_has_read_what_a_child_or_a_sharer_did() {
    let holders = [
        "INSERT INTO lines VALUES (2, 1)",
        "SELECT FROM orders WHERE id = 1 FOR SHARE",
        "INSERT INTO orders VALUES (1) ON CONFLICT (id) DO UPDATE SET note = 'new' WHERE false",
    ];
    for holder in holders {
        let story = format!(
            "
            a BEGIN
            a SELECT count(*) FROM work                         => 0
            b BEGIN; {holder}; INSERT INTO work VALUES (1); COMMIT
            a SELECT id FROM orders WHERE id = 1 FOR UPDATE     => ERROR 40001"
        );
        tell(ORDERS, &story);
    }
}

#[test]
fn a_child_that_is_rolled_back_gives_its_parent_up() {
    tell(
        ORDERS,
        "
        a BEGIN; SAVEPOINT s; INSERT INTO lines VALUES (2, 1); ROLLBACK TO s
        b BEGIN; SELECT FROM orders WHERE id = 1 FOR UPDATE; INSERT INTO work VALUES (1); COMMIT
        a INSERT INTO work VALUES (2); COMMIT",
    );
}

/// The row of such a parent is known only once its entry has been read, and the child does not wait for a further reply.
#[test]
fn a_child_that_has_had_no_answer_fails_beside_for_update_and_the_next_one_waits() {
    tell(
        &format!("{ORDERS}; CREATE TABLE notes (code int REFERENCES orders (code))"),
        "
        a BEGIN; SELECT FROM orders WHERE id = 1 FOR UPDATE; INSERT INTO work VALUES (1)
        b BEGIN; INSERT INTO notes VALUES (1)
        b COMMIT                                                => …
        a COMMIT
        b …                                                     => ERROR 40001
        a BEGIN; SELECT FROM orders WHERE id = 1 FOR UPDATE; INSERT INTO work VALUES (2)
        b BEGIN
        b INSERT INTO notes VALUES (1)                          => …
        a COMMIT
        b …                                                     => INSERT 0 1
        b COMMIT",
    );
}

#[test]
fn a_deferred_child_commits_after_for_update_only_if_its_reads_stand() {
    let setup =
        format!("{ORDERS}; CREATE TABLE notes (code int REFERENCES orders (code) INITIALLY DEFERRED)");
    for (read, outcome) in [("lines", "COMMIT"), ("work", "ERROR 40001")] {
        let story = format!(
            "
            a BEGIN; SELECT FROM orders WHERE id = 1 FOR UPDATE; INSERT INTO work VALUES (1)
            b BEGIN; INSERT INTO notes VALUES (1); SELECT FROM {read} WHERE id = 1
            b COMMIT                                            => …
            a COMMIT
            b …                                                 => {outcome}"
        );
        tell(&setup, &story);
    }
}

#[test]
fn once_a_child_has_failed_for_not_waiting_the_next_waits_at_its_statement() {
    tell(
        &format!("{ORDERS}; CREATE TABLE notes (code int REFERENCES orders (code))"),
        "
        a BEGIN; SELECT FROM orders WHERE id = 1 FOR UPDATE; INSERT INTO work VALUES (1)
        b BEGIN; INSERT INTO notes VALUES (1); SELECT FROM work WHERE id = 1; SELECT FROM orders WHERE id = 2 FOR SHARE
        b COMMIT                                            => …
        a COMMIT
        b …                                                 => ERROR 40001
        a BEGIN; SELECT FROM orders WHERE id = 1 FOR UPDATE; INSERT INTO work VALUES (2)
        b BEGIN; INSERT INTO notes VALUES (1)               => …
        a COMMIT
        b …
        b SELECT count(*) FROM work                         => 2
        b COMMIT                                            => COMMIT",
    );
}

/// A cycle of waits takes some tenths of a second to break.
#[test]
fn children_that_the_gateway_retries_make_no_cycle_with_for_update() {
    const CHARGE: &str =
        "PERFORM FROM orders WHERE id = 1 FOR UPDATE; UPDATE orders SET note = $own WHERE id = 1";
    const ADD: &str = "INSERT INTO lines VALUES ($own, 1)";
    const LOOK: &str = "PERFORM note FROM orders WHERE id = 1";
    const REKEY: &str = "UPDATE orders SET code = $own WHERE id = 1";
    const TOUCH: &str = "UPDATE orders SET note = $own WHERE id = 1";
    for steps in [[ADD, LOOK], [LOOK, ADD], [ADD, TOUCH], [REKEY, LOOK]] {
        let mut world = World::new();
        world.set_up(ORDERS);
        let clock = &world.cluster.clock();
        let repeat = async |mut connection: Connection, client: u32, body: String| {
            let mut slowest = Duration::ZERO;
            for own in (1..=20).map(|number| (100 * client + number).to_string()) {
                let began = clock.now();
                connection.run(&format!("DO $$ BEGIN {}; END $$", body.replace("$own", &own))).await.unwrap();
                slowest = slowest.max(clock.now() - began);
            }
            slowest
        };
        let body_of = |client| if client <= 2 { CHARGE.into() } else { steps.join("; ") };
        let clients = join_all((1..=5).map(|client| repeat(world.connect(), client, body_of(client))));
        let slowest = world.cluster.block_on(clients).into_iter().max().unwrap();
        assert!(slowest < Duration::from_millis(400), "one has taken {slowest:?} beside {steps:?}");
    }
}

#[test]
fn a_parents_removal_waits_for_the_removal_of_its_last_child() {
    for action in ["", "ON DELETE RESTRICT ON UPDATE RESTRICT", "DEFERRABLE INITIALLY DEFERRED"] {
        let setup = ORDERS.replace("REFERENCES orders", &format!("REFERENCES orders {action}"));
        for leaving in ["DELETE FROM lines", "UPDATE lines SET order_id = 2"] {
            for (ending, outcome) in [("COMMIT", "DELETE 1"), ("ROLLBACK", "ERROR 23503")] {
                let story = format!(
                    "
                    a BEGIN; {leaving}
                    b DELETE FROM orders WHERE id = 1           => …
                    a {ending}
                    b …                                         => {outcome}"
                );
                tell_at("READ COMMITTED", &setup, &story);
            }
        }
    }
}

/// Each with its strength, from `FOR KEY SHARE` to `FOR UPDATE`. Two conflict if theirs add up to more than 4.
const WAYS: [(&str, u32); 9] = [
    ("INSERT INTO lines VALUES ($own, $order)", 1),
    ("INSERT INTO notes VALUES ($order)", 1),
    ("INSERT INTO later_lines VALUES ($order)", 1),
    ("SELECT FROM orders WHERE id = $order FOR SHARE", 2),
    ("SELECT FROM orders WHERE id = $order FOR NO KEY UPDATE", 3),
    ("UPDATE orders SET note = '$own' WHERE id = $order", 3),
    ("UPDATE orders SET lines = lines + 1 WHERE id = $order", 3),
    ("INSERT INTO orders VALUES ($order) ON CONFLICT (id) DO UPDATE SET note = '' WHERE false", 3),
    ("SELECT FROM orders WHERE id = $order FOR UPDATE", 4),
];

/// A transaction that has committed, with the others whose work it saw after it had its lock.
#[derive(Debug)]
struct Holder {
    id: u32,
    order: u32,
    way: (&'static str, u32),
    seen: BTreeSet<u32>,
}

async fn hold_locks(mut connection: Connection, mut dice: Dice, client: u32) -> Vec<Holder> {
    let mut committed = Vec::new();
    for id in (1..=25).map(|number| 100 * client + number) {
        let (order, way) = (dice.between(1..=2), dice.pick(&WAYS));
        let lock = way.0.replace("$own", &id.to_string()).replace("$order", &order.to_string());
        let look = format!("SELECT id FROM work WHERE order_id = {order}");
        let early = dice.pick(&["BEGIN", "BEGIN; SELECT FROM work WHERE order_id = 0"]);
        let work = format!("INSERT INTO work VALUES ({order}, {id})");
        let mut answers = Vec::new();
        for statement in [early, &lock, &look, &work, "COMMIT"] {
            connection.wait(dice.between(0..=40)).await;
            let Ok(lines) = connection.run(statement).await else { break };
            answers.push(lines);
        }
        match &answers[..] {
            [_, _, seen, _, _] => committed.push(Holder {
                id,
                order,
                way,
                seen: seen.iter().flat_map(|it| it.parse()).collect(),
            }),
            _ => _ = connection.run("ROLLBACK").await,
        }
    }
    committed
}

#[test]
fn of_two_holders_that_commit_one_has_seen_the_other_while_checkers_change() {
    for seed in 0..12 {
        let (mut world, mut dice) = (World::new(), Dice::new(seed));
        world.set_up(&format!(
            "{ORDERS}; DROP TABLE work; CREATE TABLE work (order_id int, id int, PRIMARY KEY (order_id, id));
            CREATE TABLE notes (code int REFERENCES orders (code));
            CREATE TABLE later_lines (order_id int REFERENCES orders INITIALLY DEFERRED)"
        ));
        let clock = world.cluster.clock();
        let mut clients =
            pin!(join_all((1..=4).map(|client| hold_locks(world.connect(), dice.fork(), client))));
        let holders = loop {
            match world.cluster.block_on(select(&mut clients, pin!(clock.sleep(Duration::from_millis(700)))))
            {
                Either::Left((holders, _)) => break Vec::from_iter(holders.into_iter().flatten()),
                Either::Right(_) if seed % 2 == 1 && dice.percent(50) => world.cluster.restart(Role::Checker),
                Either::Right(_) => {
                    let partitions = dice.between(1..=3);
                    world
                        .cluster
                        .rearrange(|topology| topology.checkers = RangeMap::even(vec![None; partitions]));
                }
            }
        };
        assert!(holders.len() > 40, "seed {seed}: only {} transactions committed", holders.len());
        for (place, one) in holders.iter().enumerate() {
            let is_rival = |other: &&Holder| one.order == other.order && one.way.1 + other.way.1 > 4;
            for other in holders[..place].iter().filter(is_rival) {
                let has_seen = one.seen.contains(&other.id) || other.seen.contains(&one.id);
                assert!(has_seen, "seed {seed}, neither has seen the other: {one:?} and {other:?}");
            }
        }
    }
}

#[test]
fn a_staged_load_of_children_is_not_missed_by_for_update() {
    let mut world = World::new();
    world.bulk_sizes = crate::loads::SIZES;
    let (mut loader, mut cashier) = (world.set_up(ORDERS), world.connect());
    world.ask(&mut cashier, "BEGIN; SELECT FROM work");
    let load = "INSERT INTO lines SELECT generate_series(2, 2000), 1";
    assert_eq!(world.ask(&mut loader, load), "INSERT 0 1999");
    let charge = "SELECT FROM orders WHERE id = 1 FOR UPDATE;
        UPDATE orders SET lines = (SELECT count(*) FROM lines) WHERE id = 1; COMMIT";
    let answer = world.ask(&mut cashier, charge);
    let counted = world.ask(&mut loader, "SELECT lines FROM orders WHERE id = 1");
    assert!(counted == "2000" || answer == "ERROR 40001", "{counted} lines are charged for: {answer}");
}

/// How long the first of some checkouts takes, and the last, when each message to a checker or to storage takes 20 ms.
fn times_of_checkouts(references: [&str; 2]) -> [Duration; 2] {
    let mut world = World::new();
    let mut fan = world.set_up(&format!(
        "CREATE TABLE carts (id int PRIMARY KEY, note text); CREATE TABLE wallets (id int PRIMARY KEY);
        CREATE TABLE items (cart int {0}); CREATE TABLE sales (id int PRIMARY KEY, wallet int {1}, cart int {0});
        INSERT INTO carts SELECT generate_series(100, 299); INSERT INTO wallets SELECT generate_series(1100, 1299)",
        references[0], references[1]
    ));
    let (from, clock) = (vec![world.gateway_of(&fan)], world.cluster.clock());
    let topology = world.cluster.topology();
    let to = topology.nodes_in(Role::Checker).chain(topology.nodes_in(Role::Storage)).collect();
    let (effect, until) = (Effect::Slow { by: Duration::from_millis(20) }, Time::NEVER);
    let disturbance = Disturbance { from: from.into_iter().collect(), to, effect, until };
    world.cluster.world.network.disturb(disturbance);
    let check_out = |cart: u32| {
        let (began, wallet) = (clock.now(), cart + 1000);
        world.ask(&mut fan, "BEGIN");
        world.ask(&mut fan, &format!("SELECT FROM carts WHERE id = {cart} FOR UPDATE"));
        world.ask(&mut fan, &format!("INSERT INTO sales VALUES ({}, {wallet}, {})", cart + 5000, cart + 100));
        assert_eq!(world.ask(&mut fan, "COMMIT"), "COMMIT");
        clock.now() - began
    };
    let times = Vec::from_iter((100..140).map(check_out));
    [times[1], times[39]]
}

#[test]
fn parent_locks_cost_a_checkout_no_round_trip() {
    let without = times_of_checkouts(["", ""]);
    let with = times_of_checkouts(["REFERENCES carts", "REFERENCES wallets"]);
    let is_as_fast =
        with.iter().zip(without).all(|(with, without)| *with < without + Duration::from_millis(10));
    assert!(is_as_fast, "{with:?} with foreign keys, and {without:?} without");
}

/// Its foreign key has no index.
fn carts(ty: &str, [first, second]: [&str; 2]) -> String {
    format!(
        "CREATE TABLE carts (id {ty} PRIMARY KEY); CREATE TABLE notes (n int);
        CREATE TABLE lines (id int PRIMARY KEY, cart {ty} REFERENCES carts ON DELETE CASCADE);
        INSERT INTO carts VALUES ('{first}'), ('{second}'); INSERT INTO lines VALUES (1, '{first}'), (2, '{second}')"
    )
}

#[test]
fn checkouts_that_each_delete_their_own_cart_both_commit() {
    let uuids = ["00000000-0000-0000-0000-000000000001", "00000000-0000-0000-0000-000000000002"];
    for (ty, ids @ [first, second]) in [("int", ["1", "2"]), ("text", ["a", "b"]), ("uuid", uuids)] {
        tell_at(
            "READ COMMITTED",
            &format!(
                "ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'; {}",
                carts(ty, ids)
            ),
            &format!(
                "
                a BEGIN; DELETE FROM carts WHERE id = '{first}'
                b BEGIN; INSERT INTO lines VALUES (3, '{second}'); DELETE FROM carts WHERE id = '{second}'
                b COMMIT                        => COMMIT
                a COMMIT                        => COMMIT
                a SELECT count(*) FROM lines    => 0"
            ),
        );
    }
}

#[test]
fn checkouts_that_each_delete_their_own_cart_both_commit_at_any_level() {
    tell(
        &carts("int", ["1", "2"]),
        "
        a BEGIN; DELETE FROM carts WHERE id = 1
        b INSERT INTO lines VALUES (3, 2)
        b BEGIN; INSERT INTO lines VALUES (4, 2); DELETE FROM carts WHERE id = 2
        b COMMIT                        => COMMIT
        a COMMIT                        => COMMIT
        a SELECT count(*) FROM lines    => 0",
    );
}

#[test]
fn a_carts_removal_misses_no_line_that_has_come_and_gone() {
    for visit in [
        "b INSERT INTO lines VALUES (3, 1)",
        "b INSERT INTO lines VALUES (3, 1); INSERT INTO notes VALUES (1)\nb DELETE FROM lines WHERE id = 3",
        "b UPDATE lines SET cart = 1 WHERE id = 2\nb UPDATE lines SET cart = 2 WHERE id = 2",
    ] {
        let story = format!("a BEGIN; DELETE FROM carts WHERE id = 1\n{visit}\na COMMIT => ERROR 40001");
        tell(&carts("int", ["1", "2"]), &story);
    }
}

#[test]
fn a_carts_removal_waits_for_no_open_line() {
    tell(
        &carts("int", ["1", "2"]),
        "
        b BEGIN; INSERT INTO lines VALUES (3, 1)
        a DELETE FROM carts WHERE id = 1    => DELETE 1
        b COMMIT                            => ERROR 40001",
    );
}
