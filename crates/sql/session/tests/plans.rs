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

/// `plain_jobs` has the same rows, and no index or key. Their times straddle both of a year's changes of the clocks.
const JOBS: &str = "
    CREATE TABLE jobs (id int PRIMARY KEY, queue text, priority int, at timestamp, day date, made timestamptz, stuck bool, worker int);
    CREATE INDEX ON jobs (queue, priority, at);
    CREATE INDEX ON jobs (priority DESC NULLS LAST, queue NULLS FIRST, day DESC, worker);
    CREATE INDEX ON jobs (at);
    CREATE INDEX ON jobs (day);
    CREATE INDEX ON jobs (made);
    CREATE INDEX ON jobs (stuck);
    CREATE INDEX ON jobs (worker);
    INSERT INTO jobs SELECT n, nullif('q' || n % 3, 'q2'), nullif(n / 500, 2), at, at, at AT TIME ZONE 'UTC', nullif(n % 300, 7) = 0,
            CASE WHEN n % 400 = 0 THEN n END
        FROM generate_series(1, 3000) n,
            LATERAL (SELECT CASE WHEN n % 2 = 0 THEN date '2026-03-31' ELSE date '2026-10-28' END - nullif(n, 9) * interval '5 min' AS at) it;
    INSERT INTO jobs (id, at, day, made) VALUES (-1, '-infinity', '-infinity', '-infinity'), (-2, 'infinity', 'infinity', 'infinity');
    CREATE TABLE plain_jobs AS SELECT * FROM jobs";

#[test]
fn other_spellings_of_a_query_for_few_rows_read_few() {
    let (mut world, mut connection) = shop();
    world.ask(&mut connection, JOBS);
    for query in [
        "SELECT id FROM jobs WHERE at > timestamptz '2026-10-27 20:00+00'",
        "SELECT id FROM jobs WHERE day > timestamp '2026-10-28 20:00'",
        "SELECT id FROM jobs WHERE made::date <= '2026-03-20'",
        "SELECT id FROM jobs WHERE queue = 'q0' AND at <= timestamptz '2026-03-21 00:00+00' ORDER BY priority, at LIMIT 2",
        "SELECT id FROM jobs WHERE stuck",
        "SELECT id FROM jobs WHERE stuck IS TRUE",
        "SELECT id FROM jobs WHERE worker IS NOT NULL",
        "SELECT id FROM jobs WHERE NOT id < 2990",
        "SELECT o.id FROM orders o LEFT JOIN fans f ON f.id = fan WHERE email IN ('f77', 'f78')",
        "SELECT o.id FROM orders o LEFT JOIN fans f ON f.id = fan WHERE starts_with(email, 'f777')",
        "SELECT o.id FROM orders o LEFT JOIN fans f ON f.id = fan WHERE f.id = 5 OR email = 'f77'",
        "SELECT o.id FROM orders o FULL JOIN fans f ON f.id = fan WHERE f.id IN (77, 999)",
        "SELECT o.id + e.id AS id FROM orders o LEFT JOIN fans e ON e.id = event JOIN fans f ON f.id = fan WHERE f.email LIKE 'f777%'",
        "SELECT o.id FROM orders o JOIN fans f ON f.id = fan OR f.id = o.id WHERE email = 'f77'",
        "SELECT o.id FROM orders o JOIN fans e ON e.id = event WHERE email = 'f0' ORDER BY rank DESC NULLS LAST, code DESC LIMIT 5",
        "SELECT id FROM fans WHERE id = 77 AND id IN (SELECT fan FROM orders WHERE status = 'paid')",
        "SELECT id FROM fans WHERE city = 7 AND id IN (SELECT fan FROM orders WHERE status = 'paid')",
        "SELECT id FROM fans WHERE id IN (SELECT fan FROM orders WHERE status = 'paid') ORDER BY id LIMIT 5",
        "SELECT id + n AS id FROM (SELECT *, rank() OVER (PARTITION BY fan ORDER BY status) n FROM orders) it WHERE fan = 77",
        "SELECT id * n AS id FROM (SELECT id, row_number() OVER (ORDER BY id DESC) n FROM orders) it WHERE n BETWEEN 6 AND 10",
        "SELECT dense_rank() OVER (ORDER BY made) AS id FROM orders ORDER BY made LIMIT 9",
    ] {
        let plan = world.ask(&mut connection, &format!("EXPLAIN ANALYZE {query}"));
        assert!(
            (1..100).contains(&total(&plan, "Rows Read: ")) && !plan.contains("Seq Scan"),
            "{query}: {plan}"
        );
        let query = format!("SELECT array_agg(id ORDER BY id) FROM ({query}) found");
        let plain = query.replace("orders", "twin").replace("jobs", "plain_jobs");
        assert_eq!(world.ask(&mut connection, &query), world.ask(&mut connection, &plain), "{query}");
    }
    let before = lookups(&connection);
    assert_eq!(world.ask(&mut connection, "SELECT count(*) FROM jobs WHERE now() < '2000-01-01'"), "0");
    assert_eq!(lookups(&connection), before);
}

#[test]
fn bounds_through_casts_and_skips_within_an_index_lose_no_row() {
    let mut world = World::new();
    let mut connection = world.set_up(JOBS);
    let mut compare = |zone: &str, query: &str| {
        world.ask(&mut connection, &format!("SET TIME ZONE '{zone}'"));
        let [indexed, plain] = ["jobs", "plain_jobs"].map(|table| {
            world.ask(
                &mut connection,
                &format!("SELECT count(*), sum(id) FROM (SELECT id FROM {table} WHERE {query}) it"),
            )
        });
        assert!(
            indexed == plain && !plain.starts_with("ERROR"),
            "{query} in {zone}: {indexed} against {plain}"
        );
    };
    for comparison in ["<", "<=", "=", ">=", ">"] {
        for (column, value) in [
            ("at", "timestamptz '2026-03-29 01:10+00'"),
            ("at", "timestamptz '2026-10-25 00:35+00'"),
            ("at", "timestamptz '2026-10-25 01:35+00'"),
            ("at", "timestamptz 'infinity'"),
            ("day", "timestamptz '2026-10-24 22:00+00'"),
            ("day", "timestamp '-infinity'"),
            ("made::date", "'2026-03-29'"),
            ("made::timestamp", "'2026-10-25 02:35'"),
        ] {
            ["Europe/Oslo", "-11"]
                .iter()
                .for_each(|zone| compare(zone, &format!("{column} {comparison} {value}")));
        }
        for query in [
            "queue = 'q1' AND at ? '2026-03-25 10:40' ORDER BY priority, at LIMIT 300",
            "queue = 'q1' AND at ? '2026-03-25 10:40' ORDER BY priority DESC, at DESC LIMIT 300",
            "priority IN (0, 3) AND day ? '2026-03-25'",
            "priority > 0 AND queue ? 'q1' AND day >= '2026-03-23' AND worker ? 1600",
            "day ? '2026-10-23' ORDER BY priority NULLS FIRST, queue DESC NULLS LAST, day, worker DESC, id DESC LIMIT 200",
        ] {
            compare("UTC", &query.replace('?', comparison));
        }
    }
    for query in ["NOT stuck", "stuck IS FALSE", "stuck IS NOT TRUE", "at IS NOT NULL", "stuck OR id = 5"] {
        compare("UTC", query);
    }
}

#[test]
fn a_scan_that_skips_depends_on_the_entries_that_would_pass() {
    tell(
        &format!("{JOBS}; DROP INDEX jobs_at_idx"),
        "
        a BEGIN
        a SELECT count(worker) FROM jobs WHERE queue = 'q0' AND at < '2020-01-01'                  => 0
        b UPDATE jobs SET at = '2019-01-01' WHERE id = 2400; UPDATE jobs SET worker = 1 WHERE id = 1
        a UPDATE jobs SET worker = 2 WHERE id = 1                                                 => ERROR 40001",
    );
}

#[test]
fn a_subquery_in_a_joined_view_runs_only_for_the_rows_that_the_join_keeps() {
    let (mut world, mut connection) = shop();
    // The subquery fails for fan 5.
    let view = "(SELECT id, city, (SELECT count(*) * 60 / (f.id - 5) FROM orders WHERE fan = f.id) AS score FROM fans f) v";
    let joined =
        format!("FROM {view}, (VALUES (7, 4), (6, 4)) w (fan, city) WHERE (id = w.fan OR v.city = w.city)");
    for (query, expected) in [
        (format!("SELECT array_agg(score ORDER BY id) {joined}"), "{180,120,60,60,45,45}"),
        (format!("SELECT id {joined} ORDER BY id DESC, score + 0 LIMIT 1"), "9"),
    ] {
        assert_eq!(world.ask(&mut connection, &query), expected, "{query}");
    }
    let needed_early =
        format!("SELECT id {} AND score > 25 * w.fan", joined.replace("f.id - 5", "nullif(f.id - 5, 0)"));
    assert_eq!(world.ask(&mut connection, &needed_early), "6");
}
