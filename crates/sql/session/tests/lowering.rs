//! Lowered plans and single reads give the answers of the general path, under the same rights and limits.

use std::time::Duration;

use futures_util::future::{join, poll_immediate};
use protocol::Role;

use crate::support::story::LEVELS;
use crate::support::{Connection, World};

const SHOP: &str = "
    CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, name text, credit int CHECK (credit >= 0));
    CREATE TABLE orders (id int PRIMARY KEY, buyer int REFERENCES users, total numeric, note text);
    CREATE INDEX ON orders (buyer, total);
    CREATE TABLE lines (parent int, place int, item int, count int NOT NULL DEFAULT 1, PRIMARY KEY (parent, place));
    CREATE INDEX ON lines (item) WHERE count > 1;
    INSERT INTO users SELECT n, 'u' || n, nullif('n' || n % 4, 'n0'), n FROM generate_series(1, 12) n;
    INSERT INTO orders SELECT n, nullif(n % 9, 0), n * 7 % 5, 'x' || n FROM generate_series(1, 40) n;
    INSERT INTO lines SELECT p, n, (p + n) % 15, n % 3
        FROM generate_series(1, 12) p, generate_series(1, CASE p WHEN 11 THEN 300 ELSE p * p / 4 END) n";

const QUERIES: &[&str] = &[
    "SELECT * FROM users WHERE id = $1 AND credit > $2",
    "SELECT name, 10 / (credit - $2) FROM users WHERE email = 'u' || $1::int",
    "SELECT id FROM users WHERE id IN ($1, $2, NULL, 3) ORDER BY id DESC",
    "SELECT id, name FROM users WHERE id BETWEEN $1 AND $2",
    "SELECT id FROM users WHERE id = nullif($1, 4) OR id = $2",
    "SELECT id, note FROM orders WHERE buyer = $1 AND id > $2",
    "SELECT id FROM orders WHERE buyer IN ($1, $2)",
    "SELECT note FROM orders WHERE buyer = $1 ORDER BY total DESC LIMIT $2",
    "SELECT note FROM orders WHERE buyer = $1 ORDER BY note DESC OFFSET $2 % 3",
    "SELECT * FROM lines WHERE parent = $1 AND place >= $2",
    "SELECT place FROM lines WHERE parent = $1 AND count = 1 ORDER BY place DESC LIMIT $2 - 1 OFFSET 1",
    "SELECT 6 / (3 - place) FROM lines WHERE parent = $1 AND item % 2 = 0 ORDER BY place LIMIT $2",
    "SELECT * FROM (SELECT place FROM lines WHERE parent = $1 ORDER BY place LIMIT 5) l WHERE place <> $2 LIMIT 3",
    "SELECT count(*), sum(count) FILTER (WHERE item > $2), max(place) FROM lines WHERE parent = $1",
    "SELECT o.id, u.name FROM orders o JOIN users u ON u.id = buyer WHERE o.id IN ($1, $2)",
    "SELECT place, u.email FROM lines LEFT JOIN users u ON u.id = item AND credit > $2 WHERE parent = $1",
    "SELECT o.id, place FROM orders o JOIN lines ON parent = o.id WHERE buyer = $1 LIMIT $2",
    "SELECT id FROM users WHERE id IN ($1, $2) AND EXISTS (SELECT FROM orders WHERE buyer = users.id)",
    "SELECT id FROM users WHERE id IN ($1, $2) AND NOT EXISTS (SELECT FROM lines WHERE parent = id)",
];

/// All the answers to `statements`, each with many parameters, prepared and as text.
fn answers(world: &mut World, session: &mut Connection, statements: &[&str]) -> Vec<String> {
    let mut answers = Vec::new();
    for statement in statements {
        // The large group of lines comes last, since a plan that has met it sits the next runs out.
        for (first, second) in [(0, 1), (2, 2), (3, 7), (4, 0), (5, 9), (9, 1), (10, 3), (12, 13), (11, 2)] {
            let text = statement.replace("$1", &first.to_string()).replace("$2", &second.to_string());
            for answer in
                [world.cluster.block_on(session.call(statement, &[first, second])), world.ask(session, &text)]
            {
                answers.push(format!("{text} => {answer}"));
            }
            if session.session.status() == session::Status::Failed {
                world.ask(session, "ROLLBACK TO start");
            }
        }
    }
    answers
}

fn assert_alike(preamble: &str, statements: &[&str]) {
    let [lowered, general] = ["on", "off"].map(|lowering| {
        let mut world = World::new();
        let mut session = world.set_up(&format!("{SHOP}; SET ledgerline.lowering = {lowering}"));
        world.cluster.block_on(session.run(preamble)).unwrap();
        answers(&mut world, &mut session, statements)
    });
    lowered
        .iter()
        .zip(&general)
        .for_each(|(lowered, general)| assert_eq!(lowered, general, "after {preamble}"));
    let errors = general.iter().filter(|answer| answer.contains("ERROR")).count();
    assert!(errors < general.len() / 3, "{errors} of {} statements failed", general.len());
}

#[test]
fn queries_give_the_same_rows_in_the_same_order_either_way() {
    assert_alike("", QUERIES);
    for level in LEVELS {
        let own_writes =
            "DELETE FROM lines WHERE place IN (1, 4); UPDATE users SET credit = credit + 2 WHERE id < 6;
            INSERT INTO orders VALUES (0, 3, 9, 'new'); UPDATE orders SET buyer = 5 WHERE id = 2";
        assert_alike(&format!("BEGIN ISOLATION LEVEL {level}; {own_writes}; SAVEPOINT start"), QUERIES);
    }
}

#[test]
fn a_query_with_rival_paths_gives_the_same_rows_either_way() {
    let statements = [
        "SELECT id, note FROM orders WHERE buyer = $1 AND total = $2::int % 5 ORDER BY id",
        "SELECT id FROM orders WHERE buyer = $1 AND total = $2::int % 5 ORDER BY note DESC LIMIT 1",
        "SELECT count(*), sum(place) FROM lines WHERE parent = $1 AND item = $2 AND count > 1",
        "SELECT place, name FROM lines JOIN users ON id = place WHERE parent = $1 AND item = $2 AND count > 1 ORDER BY 1",
    ];
    let indexes = "DROP INDEX orders_buyer_total_idx; CREATE INDEX ON orders (buyer); CREATE INDEX ON orders (total, note)";
    assert_alike(indexes, &statements.repeat(3));
}

#[test]
fn writes_and_locking_reads_do_the_same_either_way() {
    let statements = &[
        "SELECT * FROM users WHERE email IN ('u' || $1::int, 'u' || $2::int) ORDER BY email DESC FOR UPDATE",
        "UPDATE users SET credit = credit - $2 WHERE id = $1",
        "UPDATE users SET email = 'u' || $2::int * 4 WHERE email = 'u' || $1::int RETURNING *",
        "UPDATE lines SET count = count * 2 WHERE parent = 12 AND place BETWEEN $1 AND $1 + $2 * 3 RETURNING place",
        "UPDATE orders SET buyer = $2, total = (SELECT credit FROM users WHERE id = $1) WHERE id = $1 RETURNING total",
        "DELETE FROM users WHERE id IN ($1 + 8, $2 + 9) AND name IS NOT NULL RETURNING id",
        "INSERT INTO lines VALUES ($1, $2) ON CONFLICT (parent, place) DO UPDATE SET item = 0 RETURNING *",
        "SELECT *, $1::int FROM users WHERE id > $2 ORDER BY id",
    ];
    assert_alike("", statements);
    for level in LEVELS {
        assert_alike(&format!("BEGIN ISOLATION LEVEL {level}; SAVEPOINT start"), statements);
    }
}

/// Each is followed by a look at all that it could have changed, by way of the tables and of their indexes.
const SHORT_WRITES: &[&str] = &[
    "UPDATE orders SET note = note || $2::int WHERE id = $1 RETURNING *",
    "UPDATE orders SET total = total + $2 WHERE id IN ($1, $2, 30) AND buyer <> 3 RETURNING 6 / (id - 9)",
    "UPDATE orders SET buyer = nullif($2 * 2, 2) WHERE id = $1",
    "UPDATE orders SET id = id + $2 * 20 WHERE id = nullif($1, 4)",
    "UPDATE users SET credit = credit - $2 WHERE id IN ($1, 6) AND credit >= $2 RETURNING name",
    "UPDATE users SET id = $2 + 20 WHERE email = 'u' || $1::int",
    "UPDATE lines SET count = nullif($2, 7) WHERE parent = $1 AND place = 1",
    "INSERT INTO orders VALUES (200 + $1, nullif($2 * 2, 0), 1) RETURNING id, note",
    "INSERT INTO orders VALUES (300 + $1, $2), (301 + $2, $1), (400 + $1, $2)",
    "INSERT INTO users VALUES ($1 + 8, 'u' || $2::int * 5) ON CONFLICT DO NOTHING RETURNING xmax = 0",
    "INSERT INTO users VALUES ($1 * 2, NULL, 'x', 5) ON CONFLICT (id) DO UPDATE SET credit = users.credit - $2",
    "INSERT INTO orders VALUES ($1 * 5, $2) ON CONFLICT (id) DO UPDATE SET buyer = excluded.buyer
        WHERE orders.total > 1 RETURNING *, xmax = 0",
    "SELECT id, note FROM orders WHERE id IN ($1, $2, 33) ORDER BY id LIMIT $2 FOR SHARE",
    "SELECT * FROM users WHERE id = $1 LIMIT 1 OFFSET $2 % 2 FOR UPDATE NOWAIT",
    "DELETE FROM lines WHERE parent = $1 AND place BETWEEN $2 AND $2 + 2 RETURNING *",
];

#[test]
fn short_writes_leave_the_same_rows_and_index_entries_either_way() {
    let everything = "SELECT $1::int + $2::int, md5(string_agg(row, ' ' ORDER BY row)) FROM (
        SELECT users::text FROM users UNION ALL SELECT orders::text FROM orders UNION ALL SELECT lines::text FROM lines
        UNION ALL SELECT (id, total)::text FROM orders WHERE buyer BETWEEN 0 AND 30
        UNION ALL SELECT (parent, place)::text FROM lines WHERE item BETWEEN 0 AND 15 AND count > 1) rows (row)";
    let statements = Vec::from_iter(SHORT_WRITES.iter().flat_map(|write| [write, everything]));
    assert_alike("", &statements);
    assert_alike("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT start", &statements);
}

#[test]
fn routines_do_the_same_either_way() {
    let routine = "CREATE FUNCTION buy(who int, amount int) RETURNS text LANGUAGE plpgsql AS $$
        DECLARE first int; left_over int;
        BEGIN
            SELECT place INTO first FROM lines WHERE parent = who ORDER BY place;
            PERFORM FROM users WHERE id = who FOR UPDATE;
            UPDATE users SET credit = credit - amount WHERE id = who;
            INSERT INTO orders VALUES (100 + who, who, amount) ON CONFLICT (id) DO UPDATE SET note = 'again';
            DELETE FROM lines WHERE parent = who AND place = first;
            SELECT credit INTO STRICT left_over FROM users WHERE id IN (who, amount * 12);
            RETURN concat_ws(' ', first, left_over, (SELECT note FROM orders WHERE id = 100 + who));
        EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE;
        END $$";
    assert_alike(routine, &["SELECT buy($1, $2)", "SELECT buy(n, $2) FROM generate_series($1, $1 + 2) n"]);
}

const NAME: &str = "SELECT name FROM users WHERE id = $1";

/// The founder, and an ordinary role on another gateway that has run [`NAME`].
fn founder_and_reader(world: &mut World) -> (Connection, Connection) {
    let founder = world.set_up(&format!("{SHOP}; CREATE ROLE clerk LOGIN; GRANT SELECT ON users TO clerk"));
    let mut reader = world.connect_as("clerk");
    (0..2).for_each(|_| assert_eq!(world.cluster.block_on(reader.call(NAME, &[1])), "n1"));
    (founder, reader)
}

#[test]
fn a_single_read_heeds_whatever_was_acknowledged_just_before_it() {
    for (change, answer) in [
        ("UPDATE users SET name = 'new' WHERE id = 1", "new"),
        ("REVOKE SELECT ON users FROM clerk", "ERROR 42501"),
        ("TRUNCATE users CASCADE", ""),
        ("ALTER TABLE users RENAME TO people", "ERROR 42P01"),
        ("ALTER TABLE users ALTER name TYPE varchar(9)", "ERROR 0A000"),
        ("ALTER TABLE users DROP name; ALTER TABLE users RENAME email TO name", "u1"),
    ] {
        let mut world = World::new();
        let (mut founder, mut reader) = founder_and_reader(&mut world);
        world.cluster.block_on(async {
            founder.run(change).await.unwrap();
            assert_eq!(reader.call(NAME, &[1]).await, answer, "after {change}");
        });
    }
}

/// The read begins with its old plan, so only its snapshot can tell of the change.
#[test]
fn a_single_read_heeds_a_change_that_its_gateway_has_slept_through() {
    for (change, answer) in [
        ("REVOKE SELECT ON users FROM clerk", "ERROR 42501"),
        ("ALTER TABLE users DROP name; ALTER TABLE users RENAME email TO name", "u1"),
    ] {
        let mut world = World::new();
        let (mut founder, mut reader) = founder_and_reader(&mut world);
        let gateway = world.gateway_of(&reader);
        world.cluster.world.pause(gateway, true);
        world.cluster.block_on(founder.run(change)).unwrap();
        let mut asked = std::pin::pin!(reader.call(NAME, &[1]));
        assert_eq!(world.cluster.block_on(poll_immediate(&mut asked)), None);
        world.cluster.world.pause(gateway, false);
        assert_eq!(world.cluster.block_on(asked), answer, "after {change}");
    }
}

#[test]
fn a_single_read_of_no_keys_needs_its_rights_too() {
    let mut world = World::new();
    let (mut founder, mut reader) = founder_and_reader(&mut world);
    world.cluster.block_on(async {
        let nothing = "SELECT name FROM users WHERE id = nullif($1, 0)";
        assert_eq!(reader.call(nothing, &[0]).await, "");
        founder.run("REVOKE SELECT ON users FROM clerk").await.unwrap();
        assert_eq!(reader.call(nothing, &[0]).await, "ERROR 42501");
    });
}

#[test]
fn a_single_read_is_cancelled_and_times_out() {
    for (timeout_ms, cancel_ms, answer, most_ms) in
        [(0, Some(50), "ERROR 57014", 60), (300, None, "ERROR 57014", 310), (0, None, "ERROR 40001", 2000)]
    {
        let mut world = World::new();
        let (_founder, mut reader) = founder_and_reader(&mut world);
        world.ask(&mut reader, &format!("SET statement_timeout = {timeout_ms}"));
        world.cluster.pause(Role::Storage);
        let (clock, canceller) = (world.cluster.clock(), reader.session.canceller());
        let cancel = async {
            let Some(after) = cancel_ms else { return };
            clock.sleep(Duration::from_millis(after)).await;
            canceller.cancel();
        };
        let began = clock.now();
        assert_eq!(world.cluster.block_on(join(reader.call(NAME, &[2]), cancel)).0, answer);
        assert!(clock.now() - began <= Duration::from_millis(most_ms), "it took {:?}", clock.now() - began);
    }
}
