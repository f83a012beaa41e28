//! Under PostgreSQL's READ COMMITTED: what a statement goes by once it has waited for a key, a partition or a table.

use crate::support::story::tell_at;
use crate::support::{Connection, World};
use futures_util::future::{join, join_all};
use std::cell::Cell;

fn tell(setup: &str, story: &str) {
    let setup = format!("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'; {setup}");
    tell_at("READ COMMITTED", &setup, story);
}

#[test]
fn an_insert_copies_no_row_that_came_while_it_waited() {
    for (rival, clause, billed) in [
        ("INSERT INTO billed VALUES (1, 1)", "ON CONFLICT DO NOTHING", "1; 5"),
        ("INSERT INTO billed VALUES (1, 1)", "ON CONFLICT (id) DO UPDATE SET fan = 1", "1; 5"),
        ("DELETE FROM billed", "UNION ALL SELECT 5, 1", "1; 5"),
        ("SELECT FROM fans FOR UPDATE", "", "1; 5"),
        ("SELECT FROM fans FOR UPDATE", "RETURNING id", "1; 5"),
    ] {
        tell(
            "CREATE TABLE fans (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY);
            CREATE TABLE billed (id int PRIMARY KEY, fan int REFERENCES fans);
            INSERT INTO fans VALUES (1); INSERT INTO orders VALUES (1); INSERT INTO billed VALUES (5, 1)",
            &format!(
                "
                a BEGIN; {rival}
                b INSERT INTO billed SELECT id, 1 FROM orders {clause} => …
                a INSERT INTO orders VALUES (2); COMMIT
                b …
                b SELECT id FROM billed ORDER BY id /* {rival} {clause} */ => {billed}"
            ),
        );
    }
}

#[test]
fn a_lone_statement_with_counters_takes_no_row_that_came_while_it_waited() {
    let upsert = "INSERT INTO totals SELECT item, sum(n) FROM sales GROUP BY item \
        ON CONFLICT (item) DO UPDATE SET n = totals.n + excluded.n";
    let update =
        "WITH first AS (INSERT INTO totals VALUES (2, 0) ON CONFLICT DO NOTHING) UPDATE sales SET n = n + 1";
    for (rival, statement, sums) in [
        ("UPDATE totals SET n = 100", upsert, "102 | 102"),
        ("INSERT INTO totals VALUES (2, 100)", upsert, "102 | 102"),
        ("DELETE FROM totals", upsert, "2 | 102"),
        ("INSERT INTO totals VALUES (2, 100)", update, "100 | 104"),
    ] {
        tell(
            "CREATE TABLE totals (item int PRIMARY KEY, n int); CREATE TABLE sales (item int, n int);
            INSERT INTO totals VALUES (1, 0); INSERT INTO sales VALUES (1, 1), (2, 1)",
            &format!(
                "
                a BEGIN; INSERT INTO sales VALUES (2, 100); {rival}
                b {statement} => …
                a COMMIT
                b …
                b SELECT sum(n), (SELECT sum(n) FROM sales) FROM totals /* {rival} */ => {sums}"
            ),
        );
    }
}

#[test]
fn a_write_that_waited_for_a_key_or_a_parent_keeps_to_its_rows() {
    for statement in [
        "WITH gone AS (DELETE FROM orders RETURNING id) INSERT INTO billed SELECT id, 1 FROM gone RETURNING id",
        "INSERT INTO billed SELECT id, 1 FROM orders FOR UPDATE RETURNING id",
        "INSERT INTO billed SELECT id, 1 FROM orders FOR UPDATE SKIP LOCKED RETURNING id",
        "UPDATE orders SET fan = fans.id FROM fans RETURNING orders.id",
        "UPDATE orders SET fan = (SELECT count(*) FROM orders) RETURNING fan",
    ] {
        tell(
            "CREATE TABLE fans (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY, fan int REFERENCES fans);
            CREATE TABLE billed (id int PRIMARY KEY, fan int REFERENCES fans);
            INSERT INTO fans VALUES (1); INSERT INTO orders VALUES (1)",
            &format!(
                "
                a BEGIN; SELECT FROM fans FOR UPDATE
                b {statement} => …
                a INSERT INTO orders VALUES (2); COMMIT
                b … => 1"
            ),
        );
    }
}

const ORDERS: &str = "
    CREATE TABLE orders (id int, year int, fan int, PRIMARY KEY (id, year)) PARTITION BY RANGE (year);
    CREATE TABLE early PARTITION OF orders FOR VALUES FROM (2030) TO (2040);
    CREATE TABLE late (fan int, year int NOT NULL, id int NOT NULL); ALTER TABLE orders ATTACH PARTITION late DEFAULT;
    CREATE TABLE banned (fan int PRIMARY KEY); INSERT INTO banned VALUES (7);
    INSERT INTO orders VALUES (1, 2030, 7), (3, 2050, 7);
    CREATE FUNCTION place() RETURNS void LANGUAGE sql AS 'INSERT INTO orders VALUES (9, 2030, 1)';
    CREATE FUNCTION on_cart() RETURNS trigger LANGUAGE plpgsql AS 'begin PERFORM place(); RETURN NULL; end';
    CREATE TABLE carts (id int); CREATE TRIGGER on_cart AFTER INSERT ON carts EXECUTE FUNCTION on_cart()";

#[test]
fn a_join_follows_rows_to_other_partitions_and_takes_no_new_ones() {
    for statement in [
        "DELETE FROM orders USING banned WHERE orders.fan = banned.fan RETURNING id, year",
        "UPDATE orders SET fan = 0 FROM banned WHERE orders.fan = banned.fan RETURNING id, year",
        "SELECT id, year FROM orders JOIN banned USING (fan) ORDER BY id, year FOR UPDATE",
        "SELECT id, year FROM orders WHERE fan = 7 ORDER BY id LIMIT 2 FOR UPDATE",
    ] {
        for (change, rows) in [("fan = 7", "1 | 2050; 3 | 2030"), ("fan = id + 6", "1 | 2050")] {
            tell(
                ORDERS,
                &format!(
                    "
                    a BEGIN; UPDATE orders SET year = 4080 - year, {change}
                    b WITH taken AS ({statement}) TABLE taken ORDER BY id => …
                    c INSERT INTO orders VALUES (2, 2030, 7)
                    a COMMIT
                    b …                             => {rows}"
                ),
            );
        }
    }
}

#[test]
fn a_writer_goes_on_after_a_change_of_a_table_that_it_did_not_name() {
    for (write, count) in [
        ("INSERT INTO orders VALUES (9, 2030, 1)", 1),
        ("UPDATE orders SET fan = 1", 2),
        ("SELECT FROM orders FOR UPDATE", 0),
        ("SELECT place()", 1),
        ("INSERT INTO carts VALUES (1)", 1),
    ] {
        tell(
            ORDERS,
            &format!(
                "
                a BEGIN; CREATE INDEX ON early (fan)
                b BEGIN; INSERT INTO banned VALUES (8)
                b {write}                           => …
                a COMMIT
                b …
                b COMMIT /* {write} */              => COMMIT
                b SELECT count(*), max(fan) FROM banned => 2 | 8
                b SELECT count(*) FROM orders WHERE fan = 1 => {count}"
            ),
        );
    }
}

#[test]
fn the_filling_of_an_index_fails_no_writer() {
    for index in ["(fan)", "USING gin (tags)"] {
        let (mut world, is_built) = (World::new(), Cell::new(false));
        world.set_up(
            "ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql';
            CREATE TABLE seats (id int PRIMARY KEY, fan int, tags int[]);
            INSERT INTO seats SELECT generate_series(1, 400), 0, '{0}'",
        );
        let write = async |id: u64, mut writer: Connection| {
            while !is_built.get() {
                let update =
                    format!("BEGIN; UPDATE seats SET fan = fan + 1, tags = ARRAY[fan + 1] WHERE id = {id}");
                writer.run(&update).await.expect(index);
                writer.wait(20 * id).await;
                writer.run("COMMIT").await.expect(index);
            }
        };
        let (writers, mut builder) = (join_all((1..5).map(|id| write(id, world.connect()))), world.connect());
        world.cluster.block_on(join(writers, async {
            builder.run(&format!("CREATE INDEX CONCURRENTLY ON seats {index}")).await.unwrap();
            is_built.set(true);
        }));
        let found = "SELECT count(*) FROM generate_series(0, 999) n, LATERAL (SELECT FROM seats WHERE fan = n AND tags @> ARRAY[n]) own";
        assert_eq!(world.ask(&mut builder, found), "400");
    }
}

#[test]
fn a_routines_upsert_copies_no_row_that_came_while_it_waited() {
    tell(
        "CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE billed (id int PRIMARY KEY); INSERT INTO orders VALUES (1);
        CREATE FUNCTION bill() RETURNS void LANGUAGE sql AS
            'INSERT INTO billed VALUES (9); INSERT INTO billed TABLE orders ON CONFLICT DO NOTHING'",
        "
        a BEGIN; INSERT INTO billed VALUES (1)
        b SELECT bill()                             => …
        a INSERT INTO orders VALUES (2); COMMIT
        b …
        b SELECT id FROM billed ORDER BY id         => 1; 9",
    );
}

#[test]
fn an_update_of_a_child_waits_for_a_change_of_its_parents_table() {
    tell(
        "CREATE TABLE fans (id int PRIMARY KEY); CREATE TABLE orders (fan int REFERENCES fans);
        INSERT INTO fans VALUES (1), (2); INSERT INTO orders VALUES (1)",
        "
        a BEGIN; ALTER TABLE fans ADD name text
        b BEGIN
        b UPDATE orders SET fan = 2                 => …
        a COMMIT
        b …
        b COMMIT                                    => COMMIT",
    );
}

#[test]
fn a_migration_empties_no_namesake_of_the_table_that_it_has_copied() {
    for removal in [
        "DROP TABLE shop.seats",
        "ALTER TABLE shop.seats RENAME TO old",
        "ALTER SCHEMA shop RENAME TO old; CREATE SCHEMA shop",
    ] {
        tell(
            "CREATE SCHEMA shop; CREATE TABLE shop.seats (id int); CREATE TABLE unrelated (id int)",
            &format!(
                "
                a BEGIN; CREATE TABLE kept AS TABLE shop.seats
                b {removal}
                a TRUNCATE unrelated
                b CREATE TABLE shop.seats (id int); INSERT INTO shop.seats VALUES (1)
                a TRUNCATE shop.seats  => ERROR 40001"
            ),
        );
    }
}

#[test]
fn a_merge_that_waited_acts_only_where_it_had_an_action() {
    tell(
        "CREATE TABLE prices (id int, price int); CREATE TABLE feed (id int, price int);
        INSERT INTO prices VALUES (1, 10), (2, 20), (3, 30), (4, 40), (4, 41);
        INSERT INTO feed VALUES (1, 11), (2, 20), (3, 30), (4, 41)",
        "
        a BEGIN; DELETE FROM prices WHERE id IN (2, 4); UPDATE prices SET price = 99
        b MERGE INTO prices p USING feed f ON p.id = f.id \
            WHEN MATCHED AND p.price <> f.price THEN UPDATE SET price = f.price \
            WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.price) => …
        a COMMIT
        b …
        b SELECT * FROM prices ORDER BY id => 1 | 11; 3 | 99; 4 | 41",
    );
}

#[test]
fn a_merge_that_waited_has_the_effects_of_its_source_once() {
    tell(
        "CREATE TABLE prices (id int PRIMARY KEY, price int); INSERT INTO prices VALUES (1, 10); CREATE TABLE calls (id int);
        CREATE FUNCTION noted(int) RETURNS int LANGUAGE sql AS 'INSERT INTO calls VALUES ($1) RETURNING id'",
        "
        a BEGIN; UPDATE prices SET price = 99
        b MERGE INTO prices p USING (SELECT noted(n) id FROM generate_series(1, 2) n) f ON p.id = f.id \
            WHEN MATCHED AND p.price > 0 THEN UPDATE SET price = 0 \
            WHEN NOT MATCHED THEN INSERT VALUES (f.id, 0) => …
        a COMMIT
        b …
        b SELECT id FROM calls ORDER BY id => 1; 2",
    );
}

const EVENTS: &str = "
    CREATE TABLE plain (id int PRIMARY KEY, n int); CREATE TABLE parted (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
    CREATE TABLE early PARTITION OF parted FOR VALUES FROM (0) TO (6); CREATE TABLE late PARTITION OF parted DEFAULT;
    INSERT INTO plain SELECT id, id FROM generate_series(1, 3000) id; INSERT INTO parted TABLE plain; ANALYZE plain; ANALYZE parted;
    CREATE TABLE orders (id int PRIMARY KEY, event int, n int); INSERT INTO orders VALUES (1, 7, 7)";

#[test]
fn a_join_that_waited_finds_no_new_partner_in_a_partition() {
    for (condition, partners) in [
        ("e.id = o.n", 0),
        ("e.id BETWEEN o.n AND o.n + 1", 1),
        ("e.id = o.event AND e.n < o.n", 0),
        ("e.n - o.n = 0", 0),
        ("e.id = o.event AND (SELECT e.n < o.n)", 0),
    ] {
        tell(
            EVENTS,
            &format!(
                "
                a BEGIN; UPDATE orders SET n = 8
                b SELECT count(id) FROM (SELECT e.id FROM orders o LEFT JOIN parted e ON {condition} FOR UPDATE OF o) pairs => …
                a COMMIT
                b … => {partners}"
            ),
        );
    }
}

#[test]
fn a_join_that_waited_keeps_two_changed_rows_that_still_fit() {
    for table in ["plain", "parted"] {
        for sign in ["<=", ">="] {
            tell(
                EVENTS,
                &format!(
                    "
                    a BEGIN; UPDATE orders SET n = 8; UPDATE {table} SET n = 8 WHERE id = 7
                    b SELECT e.id FROM orders o JOIN {table} e ON e.id = o.event AND o.n {sign} e.n WHERE o.id = 1 FOR UPDATE => …
                    a COMMIT
                    b … => 7"
                ),
            );
        }
    }
}

#[test]
fn a_merge_that_waited_shows_a_volatile_condition_no_old_row() {
    tell(
        "CREATE TABLE accounts (balance int); CREATE TABLE entries (amount int);
        INSERT INTO accounts VALUES (10); INSERT INTO entries VALUES (10);
        CREATE FUNCTION booked() RETURNS bigint LANGUAGE plpgsql AS 'begin RETURN (SELECT sum(amount) FROM entries); end'",
        "
        a BEGIN; UPDATE accounts SET balance = 15; INSERT INTO entries VALUES (5)
        b MERGE INTO accounts USING (VALUES (1)) f ON true WHEN MATCHED AND balance = booked() THEN DELETE => …
        a COMMIT
        b …
        b SELECT count(*) FROM accounts => 0",
    );
}
