//! Scans that choose among indexes as they run, and joins that are ordered by statistics.

use crate::support::story::tell;
use crate::support::{Connection, World};

/// `orders` has many indexes and skewed values. `twin` has the same rows, and no index or key.
const SHOP: &str = "
    CREATE TABLE fans (id int PRIMARY KEY, email text UNIQUE, city int);
    CREATE INDEX ON fans (city);
    INSERT INTO fans SELECT n, 'f' || n, n / 2 FROM generate_series(0, 999) n;
    CREATE TABLE orders (id int PRIMARY KEY, fan int, event int, status text, rank int, code text, gone bool, made date);
    CREATE INDEX by_day ON orders (made);
    CREATE INDEX by_status_and_day ON orders (status, made);
    CREATE INDEX by_status ON orders (status);
    CREATE INDEX by_event ON orders (event, status);
    CREATE INDEX by_fan ON orders (fan);
    CREATE INDEX by_rank ON orders (rank DESC, id);
    CREATE INDEX by_event_and_rank ON orders (event NULLS FIRST, rank DESC NULLS LAST, code DESC);
    CREATE UNIQUE INDEX by_code ON orders (code) WHERE NOT gone;
    CREATE INDEX open_by_rank ON orders (rank) WHERE status IN ('new', 'held');
    INSERT INTO orders SELECT n, n * 7 % 997, CASE WHEN n % 3 > 0 THEN 0 ELSE nullif(n % 41, 5) END,
        CASE WHEN n % 211 = 0 THEN 'held' WHEN n < 400 THEN 'new' ELSE 'paid' END, nullif(n % 11, 3),
        CASE n WHEN 1 THEN '' WHEN 2 THEN NULL ELSE 'c' || n END, n % 10 = 0, date '2027-01-01' + nullif(n / 3, 7)
        FROM generate_series(1, 3000) n;
    DELETE FROM orders WHERE id BETWEEN 150 AND 197 OR id = 2995;
    CREATE TABLE twin AS SELECT * FROM orders";

fn shop() -> (World, Connection) {
    let mut world = World::new();
    let connection = world.set_up(SHOP);
    (world, connection)
}

/// The sum of the lines with this `label` that EXPLAIN ANALYZE shows.
fn total(plan: &str, label: &str) -> usize {
    plan.split("; ").filter_map(|line| line.trim().strip_prefix(label)?.parse::<usize>().ok()).sum()
}

#[test]
fn a_query_for_a_few_indexed_rows_reads_few() {
    let (mut world, mut connection) = shop();
    for query in [
        "SELECT * FROM orders WHERE status = 'paid' AND fan = 77",
        "SELECT count(*) FROM orders WHERE event = 0 AND status = 'paid' AND fan = 77",
        "SELECT * FROM orders WHERE status = 'paid' AND id > 2990",
        "SELECT * FROM orders WHERE status = 'paid' ORDER BY id DESC LIMIT 5",
        "SELECT * FROM orders WHERE status = 'held' ORDER BY id DESC LIMIT 5",
        "SELECT * FROM orders WHERE fan = 77 OR id = 5 OR status = 'held'",
        "SELECT * FROM orders WHERE code = 'c77' AND gone = false",
        "SELECT * FROM orders WHERE code = 'c77' AND gone IS FALSE",
        "SELECT * FROM orders ORDER BY made DESC, fan LIMIT 5",
        "SELECT min(id), max(id), max(fan) FROM orders",
        "SELECT * FROM orders ORDER BY rank DESC, id LIMIT 5",
        "SELECT * FROM orders WHERE event = 0 ORDER BY rank NULLS FIRST, code LIMIT 5",
        "SELECT * FROM orders WHERE rank < 5 OR rank = 5 AND id > 2980 ORDER BY rank DESC, id LIMIT 5",
        "SELECT * FROM orders o WHERE EXISTS (SELECT FROM fans f WHERE f.id = o.fan AND email = 'f77')",
        "SELECT * FROM orders o WHERE status = 'paid' AND EXISTS (SELECT FROM fans f WHERE f.id = o.fan AND city = 7)",
        "SELECT * FROM orders WHERE status = 'paid' AND fan IN (SELECT id FROM fans WHERE city = 7)",
        "SELECT * FROM orders o JOIN fans f ON f.id = o.fan WHERE status = 'paid' AND email = 'f77'",
        "SELECT * FROM orders o JOIN fans f ON f.id = o.fan WHERE event = 0 AND status = 'paid' AND city = 7",
        "SELECT * FROM orders o JOIN fans f ON f.id = o.fan WHERE status = 'paid' ORDER BY o.id DESC LIMIT 5",
        "SELECT f.id, email, count(o.id) FROM fans f LEFT JOIN orders o ON fan = f.id GROUP BY f.id ORDER BY 1 LIMIT 5",
        "SELECT fan, count(*) FROM orders GROUP BY fan ORDER BY fan DESC LIMIT 5",
    ] {
        let plan = world.ask(&mut connection, &format!("EXPLAIN ANALYZE {query}"));
        assert!((1..100).contains(&total(&plan, "Rows Read: ")), "{query}: {plan}");
    }
}

#[test]
fn a_prepared_statement_follows_its_parameters_and_a_growing_table() {
    let (mut world, mut connection) = shop();
    let prepare = "DELETE FROM orders;
        PREPARE either (int, text) AS SELECT * FROM orders WHERE rank = $1 AND status = $2;
        PREPARE optional (int, text) AS SELECT * FROM orders WHERE ($1 IS NULL OR fan = $1) AND status = COALESCE($2, status);
        PREPARE joined (text, int) AS SELECT * FROM orders o JOIN fans f ON f.id = fan WHERE status = $1 AND city = $2";
    world.ask(&mut connection, prepare);
    let calls = [
        "either (4, 'held')",
        "either (99, 'paid')",
        "optional (77, NULL)",
        "optional (NULL, 'held')",
        "joined ('paid', 7)",
    ];
    calls.iter().for_each(|call| _ = world.ask(&mut connection, &format!("EXECUTE {call}")));
    world.ask(&mut connection, "INSERT INTO orders SELECT * FROM twin; SELECT pg_sleep(2)");
    for call in calls {
        world.ask(&mut connection, &format!("EXECUTE {call}"));
        let before = lookups(&connection);
        let answer = world.ask(&mut connection, &format!("EXECUTE {call}"));
        let made = lookups(&connection) - before;
        assert!(
            !answer.starts_with("ERROR") && (1..40).contains(&made),
            "{call} made {made} lookups: {answer}"
        );
    }
}

#[test]
fn every_path_gives_the_rows_that_a_table_without_indexes_does() {
    const CONDITIONS: [&str; 22] = [
        "id < 100 * $1",
        "id >= 2990 + $1",
        "made BETWEEN '2027-01-03' AND date '2027-01-09' + $1",
        "status = $2",
        "status = 'paid'",
        "status IN ('new', 'held')",
        "event = $1",
        "event IS NULL",
        "fan = $1",
        "fan IN ($1, 8, 9)",
        "rank > $1",
        "rank <= $1",
        "rank IS NOT NULL",
        "id > 2900",
        "NOT gone AND code >= 'c29'",
        "code < 'c2'",
        "(fan = $1 OR status = $2)",
        "(id < 9 OR event = $1 AND rank = 2 OR fan < 4)",
        "($1 IS NULL OR rank = $1)",
        "event = COALESCE($1, event)",
        "CASE WHEN $2 = 'paid' THEN true ELSE status = $2 END",
        "EXISTS (SELECT FROM fans f WHERE f.id = fan AND city = $1)",
    ];
    const FORMS: [&str; 13] = [
        "SELECT id FROM ? ORDER BY id LIMIT 12",
        "SELECT id FROM ? ORDER BY made DESC, id DESC LIMIT 8",
        "SELECT id FROM ? ORDER BY made, code DESC LIMIT 8",
        "SELECT count(*), sum(id) FROM ?",
        "SELECT count(*) FROM ?",
        "SELECT min(rank), max(rank), max(id) FROM ?",
        "SELECT id, code FROM ? ORDER BY id DESC LIMIT 7",
        "SELECT id, rank FROM ? ORDER BY rank, id DESC LIMIT 7 OFFSET 3",
        "SELECT id, rank FROM ? ORDER BY rank DESC, id LIMIT 3 FOR UPDATE",
        "SELECT event, rank, code FROM ? ORDER BY event NULLS FIRST, rank DESC NULLS LAST, code DESC LIMIT 300",
        "SELECT rank, code FROM ? ORDER BY event DESC NULLS LAST, rank NULLS FIRST, code LIMIT 9",
        "SELECT fan, sum(id) FROM ? GROUP BY fan HAVING count(*) > 1 ORDER BY fan LIMIT 4",
        "SELECT count(*) FROM (SELECT FROM ? LIMIT 5) few",
    ];
    let (mut world, mut connection) = shop();
    let mut state = 1u64;
    let mut below = |bound: usize| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1);
        (state >> 33) as usize % bound
    };
    for _ in 0..150 {
        let condition =
            Vec::from_iter((0..=below(3)).map(|_| CONDITIONS[below(CONDITIONS.len())])).join(" AND ");
        let form = FORMS[below(FORMS.len())];
        world.ask(&mut connection, "DEALLOCATE ALL");
        for table in ["orders", "twin"] {
            let query = form.replace('?', &format!("{table} WHERE {condition}"));
            assert_eq!(
                world.ask(&mut connection, &format!("PREPARE {table} (int, text) AS {query}")),
                "PREPARE"
            );
        }
        for _ in 0..3 {
            let arguments = format!(
                "{}, {}",
                ["0", "0", "2", "9", "NULL"][below(5)],
                ["'paid'", "'new'", "'held'", "NULL"][below(4)]
            );
            let [indexed, plain] = ["orders", "twin"]
                .map(|it| world.ask(&mut connection, &format!("EXECUTE {it} ({arguments})")));
            assert!(
                indexed == plain && !plain.starts_with("ERROR"),
                "{form}, {condition}, {arguments}:\n{indexed}\n{plain}"
            );
        }
    }
}

#[test]
fn the_reads_of_a_path_that_has_just_won_count() {
    tell(
        SHOP,
        "
        a BEGIN
        a SELECT count(*) FROM orders WHERE event = 0 AND status = 'paid' AND fan = 999    => 0
        b INSERT INTO orders VALUES (5000, 999, 0, 'paid'); UPDATE fans SET city = 0 WHERE id = 999
        a UPDATE fans SET city = 1 WHERE id = 999                                                 => ERROR 40001",
    );
}

#[test]
fn explain_counts_what_a_filter_removes_also_as_json() {
    let (mut world, mut connection) = shop();
    let query = "SELECT * FROM orders WHERE fan = 77 AND id % 2 = 0";
    let text = world.ask(&mut connection, &format!("EXPLAIN ANALYZE {query}"));
    let counts =
        ["Rows Read: ", "Rows Removed by Filter: ", "Round Trips: "].map(|label| total(&text, label));
    assert_eq!(counts, [3, 2, 2], "{text}");
    let json = world
        .ask(&mut connection, &format!("EXPLAIN (ANALYZE, FORMAT JSON) {query}"))
        .replace("\\n", "")
        .replace("; ", "");
    let fields =
        "p ->> 'Index Name' || ' ' || (p ->> 'Actual Rows') || ' ' || (p ->> 'Rows Removed by Filter')";
    let answer = world.ask(
        &mut connection,
        &format!("SELECT {fields} FROM (SELECT $j${json}$j$::jsonb -> 0 -> 'Plan' p) j"),
    );
    assert_eq!(answer, "by_fan 1 2");
}

fn lookups(connection: &Connection) -> u64 {
    let metrics = protocol::Node::report(&connection.database).metrics;
    metrics.into_iter().find(|it| it.0 == "gateway_lookups_total").unwrap().1
}

#[test]
fn a_page_in_order_does_not_ask_every_bucket() {
    let (mut world, mut connection) = shop();
    for (query, answer) in [
        ("SELECT id FROM orders WHERE id > 147 ORDER BY id LIMIT 3", "148; 149; 198"),
        ("SELECT id FROM orders WHERE id <= 256 ORDER BY id DESC LIMIT 3", "256; 255; 254"),
        ("SELECT id FROM orders ORDER BY id DESC LIMIT 3 OFFSET 4", "2996; 2994; 2993"),
        ("SELECT min(fan) + max(id) FROM orders", "3000"),
        ("SELECT id FROM orders WHERE made < '2027-01-03' ORDER BY id + 0", "1; 2; 3; 4; 5"),
    ] {
        let before = lookups(&connection);
        assert_eq!(world.ask(&mut connection, query), answer, "{query}");
        assert!(lookups(&connection) - before < 24, "{query} made {} lookups", lookups(&connection) - before);
    }
    world.ask(&mut connection, "BEGIN; DELETE FROM orders WHERE id = 3000; INSERT INTO orders VALUES (4000)");
    assert_eq!(world.ask(&mut connection, "SELECT id FROM orders ORDER BY id DESC LIMIT 2"), "4000; 2999");
}
