//! Long queries: what they leave to storage, how they are planned, and that spilling changes no answer.

use crate::support::{Connection, World};

/// 6,000 orders by 600 fans, of whom 6 live in Oslo, for 10 shows.
fn shop() -> (World, Connection) {
    let mut world = World::new();
    let mut connection = world.connect();
    let done = world.ask(
        &mut connection,
        "CREATE TABLE shows (id int PRIMARY KEY, title text);
         CREATE TABLE fans (id int PRIMARY KEY, city text);
         CREATE TABLE orders (show int, id int, fan int, price numeric, note text, PRIMARY KEY (show, id));
         INSERT INTO shows SELECT n, 'show ' || n FROM generate_series(0, 9) n;
         INSERT INTO fans SELECT n, CASE n % 100 WHEN 0 THEN 'Oslo' ELSE 'Rome' END FROM generate_series(0, 599) n;
         INSERT INTO orders SELECT n % 10, n, nullif(n % 601, 600), n % 2999 * 0.50, md5((n / 2)::text)
             FROM generate_series(1, 6000) n",
    );
    assert!(!done.contains("ERROR"), "{done}");
    (world, connection)
}

/// The joins and the tables of a plan, from the top down.
fn outline(world: &mut World, connection: &mut Connection, query: &str) -> String {
    let lines = world.cluster.block_on(connection.run(&format!("EXPLAIN {query}"))).unwrap();
    let steps = lines.iter().filter_map(|line| match line.trim_start_matches([' ', '-', '>']) {
        step if step.ends_with(" Join") => step.split(' ').next(),
        step if step.contains("Scan") => step.rsplit(' ').next(),
        _ => None,
    });
    steps.collect::<Vec<_>>().join(" ")
}

/// How many rows or groups the scan of `orders` gives.
fn orders_received(world: &mut World, connection: &mut Connection, query: &str) -> u32 {
    let plan = world.ask(connection, &format!("EXPLAIN ANALYZE {query}"));
    let received = plan.split("orders (actual rows=").nth(1).and_then(|rest| rest.split(' ').next());
    received.and_then(|rows| rows.parse().ok()).unwrap_or_else(|| panic!("{plan}"))
}

#[test]
fn storage_sends_groups_and_first_rows_in_place_of_all() {
    let (mut world, mut connection) = shop();
    for query in
        ["SELECT sum(price), count(fan) FROM orders", "SELECT id FROM orders ORDER BY price DESC LIMIT 1"]
    {
        assert!(orders_received(&mut world, &mut connection, query) < 1500, "{query}");
    }
}

#[test]
fn storage_leaves_out_rows_that_a_hash_join_has_no_partner_for() {
    let (mut world, mut connection) = shop();
    let from = "FROM orders JOIN fans ON fan = fans.id WHERE city = 'Oslo'";
    assert_eq!(world.ask(&mut connection, &format!("SELECT count(*) {from}")), "59");
    assert!(orders_received(&mut world, &mut connection, &format!("SELECT * {from}")) < 1500);
    let outer =
        "SELECT count(*) FROM orders LEFT JOIN (SELECT id + 0 AS id FROM fans WHERE id < 9) f ON fan = f.id";
    assert_eq!(world.ask(&mut connection, outer), "6000");
}

#[test]
fn joins_of_whole_tables_follow_their_sizes() {
    let (mut world, mut connection) = shop();
    let mut check =
        |query, expected| assert_eq!(outline(&mut world, &mut connection, query), expected, "{query}");
    check("SELECT count(*) FROM fans JOIN orders ON fan = fans.id", "Hash orders fans");
    check("SELECT count(*) FROM fans JOIN orders ON fan = fans.id WHERE price = 7", "Batched orders fans");
    check(
        "SELECT count(*) FROM shows, fans, orders WHERE fan = fans.id AND show = shows.id AND city = 'Oslo'",
        "Hash Batched shows orders fans",
    );
    check(
        "SELECT count(*) FROM fans, orders WHERE fan = fans.id AND city = 'Oslo' OR fan = fans.id AND price > 9",
        "Hash orders fans",
    );
    // Keys decide this one, whatever the sizes are.
    check("SELECT city FROM fans JOIN orders ON fan = fans.id WHERE show = 1", "Batched orders fans");
}

#[test]
fn a_plan_follows_a_table_that_grows() {
    let (mut world, mut connection) = shop();
    let query = "SELECT count(*) FROM shows JOIN fans ON city = title";
    assert_eq!(outline(&mut world, &mut connection, query), "Hash fans shows");
    world.ask(
        &mut connection,
        "INSERT INTO shows SELECT n, n FROM generate_series(10, 3000) n; SELECT pg_sleep(2)",
    );
    assert_eq!(outline(&mut world, &mut connection, query), "Hash shows fans");
    world.ask(&mut connection, "DELETE FROM shows WHERE id > 9; ANALYZE");
    assert_eq!(outline(&mut world, &mut connection, query), "Hash fans shows");
}

#[test]
fn spilling_changes_no_answer() {
    let (mut world, mut connection) = shop();
    let pairs = "o.price = p.price + 1 AND o.id % 3 > p.id % 2";
    let queries = [
        "SELECT id, note FROM orders ORDER BY fan DESC, price, id".into(),
        "SELECT id FROM orders ORDER BY note DESC, id LIMIT 2500 OFFSET 100".into(),
        "SELECT * FROM (SELECT id, price, id > 9, id / 7.0::float8, 1e50 * id, 'a'::char(3), note::bytea, id * interval '1 h',
             jsonb_build_object('a', price), ARRAY[[fan], [NULL::int]], row(note, NULL, row(price)) FROM orders OFFSET 0) o
         ORDER BY -id".into(),
        "SELECT note, count(*), sum(price), max(fan), count(DISTINCT show) FROM orders GROUP BY note".into(),
        "SELECT price, array_agg(id ORDER BY id) FROM orders GROUP BY price".into(),
        "SELECT DISTINCT ON (note) note, id FROM orders ORDER BY note DESC, id DESC".into(),
        format!("SELECT o.id, p.note FROM orders o JOIN orders p ON {pairs}"),
        format!("SELECT o.id, p.note FROM orders o LEFT JOIN orders p ON {pairs}"),
        "SELECT o.id, p.note FROM orders o FULL JOIN orders p ON o.fan = p.fan + 300 AND o.show = p.show".into(),
        format!("SELECT id FROM orders o WHERE NOT EXISTS (SELECT FROM orders p WHERE {pairs})"),
        format!("SELECT id FROM orders o WHERE EXISTS (SELECT FROM orders p WHERE {pairs}) ORDER BY show, id"),
    ];
    for query in queries {
        let mut answer = |memory: &str, files: &str| {
            let settings =
                format!("SET statement_memory_limit = '{memory}'; SET temp_file_limit = '{files}'");
            world.ask(&mut connection, &settings);
            let mut lines =
                world.cluster.block_on(connection.run(&query)).map_err(|error| error.code.to_string())?;
            if query.ends_with(')') || !query.rsplit(')').next().unwrap().contains("ORDER BY") {
                lines.sort();
            }
            Ok::<_, String>(lines)
        };
        let expected = answer("1GB", "0").unwrap_or_else(|code| panic!("{code} for {query}"));
        assert_eq!(answer("1MB", "0").err().as_deref(), Some("53400"), "it does not spill: {query}");
        assert!(answer("1MB", "1GB") == Ok(expected), "another answer: {query}");
    }
}

#[test]
fn grouping_sets_of_many_rows_need_little_memory() {
    let (mut world, mut connection) = shop();
    let query = "SELECT show, fan % 3, grouping(show, fan % 3), count(*), sum(price), max(note)
        FROM orders, generate_series(1, 4) GROUP BY CUBE (show, fan % 3) ORDER BY 3, 1, 2";
    let expected = world.ask(&mut connection, query);
    assert!(expected.contains("24000"), "{expected}");
    world.ask(&mut connection, "SET statement_memory_limit = '4MB'");
    assert_eq!(world.ask(&mut connection, query), expected);
}
