//! Transactions that only seem to be in each other's way, and those that are.

use crate::support::story::tell;
use crate::support::{Connection, World};
use futures_util::future::join_all;

const HELD_SEATS: &str = "
    CREATE TABLE events (id int PRIMARY KEY, sold int);
    CREATE TABLE seats (event int, number int, cart int, note text, PRIMARY KEY (event, number));
    CREATE TABLE passes (id int PRIMARY KEY, event int, cart int);
    CREATE INDEX ON passes (event);
    INSERT INTO events VALUES (1, 0);
    INSERT INTO seats VALUES (1, 1, 10), (1, 2, 20), (1, 3, 30);
    INSERT INTO passes VALUES (1, 1, 10), (2, 1, 20);
";

#[test]
fn deltas_pass_though_rejected_rows_have_changed() {
    for table in ["seats", "passes"] {
        let story = "
            a BEGIN
            b BEGIN
            a UPDATE things SET cart = -10 WHERE event = 1 AND cart = 10
            b UPDATE things SET cart = -20 WHERE event = 1 AND cart = 20
            a UPDATE events SET sold = sold + 1 WHERE id = 1
            b UPDATE events SET sold = sold + 1 WHERE id = 1
            a COMMIT
            b COMMIT
            a SELECT sold FROM events => 2
        ";
        tell(HELD_SEATS, &story.replace("things", table));
    }
}

/// `change` is committed between a's scan and its lock, which needs a newer snapshot.
fn refresh_past(change: &str, answer: &str) {
    let story = format!(
        "
        a BEGIN
        a SELECT number FROM seats WHERE event = 1 AND cart = 10 => 1
        b {change}
        b UPDATE events SET sold = 5
        a SELECT sold FROM events WHERE id = 1 FOR UPDATE => {answer}
        "
    );
    tell(HELD_SEATS, story.trim());
}

#[test]
fn a_refresh_passes_rows_that_match_neither_before_nor_after() {
    refresh_past("UPDATE seats SET cart = 21 WHERE number = 2", "5");
    refresh_past("INSERT INTO seats VALUES (1, 4, 40)", "5");
    refresh_past("DELETE FROM seats WHERE number = 3", "5");
    refresh_past("UPDATE seats SET note = repeat('long', 1000) WHERE number = 2", "5");
    refresh_past("UPDATE seats SET note = 'not read' WHERE number = 1", "5");
}

#[test]
fn a_refresh_stops_at_a_row_that_matches_before_or_after() {
    refresh_past("UPDATE seats SET cart = 10 WHERE number = 2", "ERROR 40001");
    refresh_past("UPDATE seats SET cart = cart - 10 WHERE number = 2", "ERROR 40001");
    refresh_past("UPDATE seats SET cart = 10, note = repeat('long', 1000) WHERE number = 2", "ERROR 40001");
    refresh_past("INSERT INTO seats VALUES (1, 4, 10)", "ERROR 40001");
    refresh_past("UPDATE seats SET cart = 11 WHERE number = 1", "ERROR 40001");
    refresh_past("DELETE FROM seats WHERE number = 1", "ERROR 40001");
}

const WALLET: &str = "CREATE TABLE wallets (id int PRIMARY KEY, name text UNIQUE, balance int);
    INSERT INTO wallets VALUES (1, 'ann', 0)";

/// Has `clients` sessions each read the balance and write it back 20 times. Returns how often one had to retry.
fn deposit(world: &mut World, gateway: &Connection, clients: usize, query: &str) -> usize {
    let client = async |mut connection: Connection| {
        let (mut deposits, mut retries) = (0, 0);
        while deposits < 20 {
            connection.ask("BEGIN").await;
            let answers = connection.ask(query).await;
            let balance: i64 = answers.rsplit("; ").next().unwrap().parse().expect("a query never fails");
            connection.ask(&format!("UPDATE wallets SET balance = {} WHERE id = 1", balance + 1)).await;
            match connection.ask("COMMIT").await.as_str() {
                "COMMIT" => deposits += 1,
                _ => retries += 1,
            }
        }
        retries
    };
    world.cluster.block_on(join_all((0..clients).map(|_| client(gateway.neighbour())))).into_iter().sum()
}

#[test]
fn those_who_read_a_row_and_then_write_it_learn_to_queue() {
    for condition in ["id = 1", "name = 'ann'"] {
        let (mut world, query) = (World::new(), format!("SELECT balance FROM wallets WHERE {condition}"));
        let mut gateway = world.set_up(WALLET);
        let retries = deposit(&mut world, &gateway, 30, &query);
        assert_eq!(world.ask(&mut gateway, "SELECT balance FROM wallets"), "600");
        assert!(retries < 60, "{retries} retries for 600 commits");
    }
}

#[test]
fn a_lock_that_nobody_asked_for_holds_nobody_up_for_long() {
    let (mut world, query) = (World::new(), "SELECT balance FROM wallets WHERE id = 1");
    let mut writer = world.set_up(WALLET);
    deposit(&mut world, &writer, 10, query);
    let (mut reader, clock) = (writer.neighbour(), world.cluster.clock());
    let mut timed = |connection: &mut Connection, text: &str| {
        let began = clock.now();
        (world.ask(connection, text), (clock.now() - began).as_millis())
    };
    timed(&mut reader, "BEGIN");
    assert_eq!(timed(&mut reader, query).0, "200");
    timed(&mut writer, "BEGIN");
    let (answer, waited) = timed(&mut writer, "UPDATE wallets SET balance = 0 WHERE id = 1");
    assert!(answer == "UPDATE 1" && (200..400).contains(&waited), "{answer} after {waited} ms");

    assert_eq!(timed(&mut reader, "COMMIT").0, "COMMIT");
    timed(&mut reader, "BEGIN");
    let (answer, waited) = timed(&mut reader, query);
    assert!(answer == "200" && (450..1100).contains(&waited), "{answer} after {waited} ms");
    assert_eq!(timed(&mut writer, "COMMIT").0, "COMMIT");
    assert_eq!(timed(&mut reader, query).0, "200");
}

#[test]
fn a_lock_that_the_client_asked_for_does_not_lapse_with_one_that_it_did_not() {
    let query = "SELECT balance FROM wallets WHERE id = 1";
    let after_sharing = |id| format!("SELECT name FROM wallets WHERE id = {id} FOR SHARE; {query}");
    let before_picking = format!("{query}; {query} FOR UPDATE SKIP LOCKED");
    for (lesson, locking) in [(after_sharing(2), after_sharing(1)), (query.into(), before_picking)] {
        let mut world = World::new();
        let mut rival = world.set_up(&format!("{WALLET}, (2, 'bob', 0)"));
        deposit(&mut world, &rival, 10, &lesson);
        let mut holder = rival.neighbour();
        world.ask(&mut holder, "BEGIN");
        assert!(world.ask(&mut holder, &locking).ends_with("200"));
        world.cluster.block_on(rival.wait(500));
        assert_eq!(world.ask(&mut rival, &format!("{query} FOR UPDATE NOWAIT")), "ERROR 55P03", "{locking}");
    }
}

#[test]
fn an_aggregate_depends_on_every_row_that_it_counted() {
    tell(
        HELD_SEATS,
        "a BEGIN
        a SELECT count(*) FROM seats WHERE event = 1 AND cart > 15 => 2
        b UPDATE seats SET cart = 0 WHERE number = 3
        b UPDATE events SET sold = 5
        a SELECT sold FROM events WHERE id = 1 FOR UPDATE => ERROR 40001",
    );
}

#[test]
fn a_counter_in_coalesce_gets_deltas_once_it_is_not_null() {
    let mut world = World::new();
    let mut first =
        world.set_up("CREATE TABLE users (id int PRIMARY KEY, orders int); INSERT INTO users VALUES (1)");
    let mut second = world.connect();
    let add = "UPDATE users SET orders = COALESCE(orders, 10) + 1 WHERE id = 1";
    assert_eq!(world.ask(&mut first, add), "UPDATE 1");
    for connection in [&mut first, &mut second] {
        world.ask(connection, "BEGIN");
        assert_eq!(world.ask(connection, add), "UPDATE 1");
    }
    assert_eq!(world.ask(&mut second, "COMMIT"), "COMMIT");
    assert_eq!(world.ask(&mut first, "COMMIT"), "COMMIT");
    assert_eq!(world.ask(&mut first, "SELECT orders FROM users"), "13");
}

#[test]
fn a_party_that_has_lost_a_seat_queues_behind_one_that_has_lost_none() {
    let setup = "CREATE TABLE seats (show int, id int, fan text, PRIMARY KEY (show, id));
        INSERT INTO seats VALUES (1, 1), (1, 2); CREATE TABLE chairs (show int, id int, PRIMARY KEY (show, id))";
    for (take, tag) in [
        ("INSERT INTO chairs SELECT 1, unnest(ARRAY[#]) ON CONFLICT DO NOTHING", "INSERT 0"),
        ("UPDATE seats SET fan = 'me' WHERE show = 1 AND id IN (#) AND fan IS NULL", "UPDATE"),
    ] {
        let [first, second, both] = ["1", "2", "1, 2"].map(|seats| take.replace('#', seats));
        crate::support::story::tell_at(
            "REPEATABLE READ",
            setup,
            &format!(
                "
                a BEGIN; {first}
                b BEGIN; {second}
                c BEGIN; {second}   => …
                d BEGIN; {both}     => …
                a COMMIT
                d …                 => …
                e BEGIN; {second}   => …
                b ROLLBACK
                c …                 => BEGIN; {tag} 1
                c ROLLBACK
                e …                 => BEGIN; {tag} 1
                e ROLLBACK
                d …                 => BEGIN; {tag} 1"
            ),
        );
    }
}
