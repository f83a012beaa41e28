//! What tables take of storage, and giving it back.

use crate::support::{Connection, World};
use protocol::{Node, Role};

const ORDERS: &str =
    "CREATE TABLE orders (id int PRIMARY KEY, note text); CREATE INDEX by_note ON orders (note);
    CREATE VIEW everything AS TABLE orders;
    INSERT INTO orders SELECT n, repeat('x', 100) FROM generate_series(1, 1000) n";

fn storage_metric(world: &World, connection: &Connection, name: &str) -> u64 {
    let node = connection.database.topology().nodes_in(Role::Storage).next().unwrap();
    world.cluster.world.report(node).unwrap().metrics.iter().find(|metric| metric.0 == name).unwrap().1
}

#[test]
fn relations_report_their_sizes() {
    let mut world = World::new();
    let mut connection = world.set_up(ORDERS);
    for claim in [
        "pg_relation_size('orders') BETWEEN 100000 AND 150000",
        "pg_table_size('orders') = pg_relation_size('orders')",
        "pg_indexes_size('orders') = pg_relation_size('by_note') AND pg_relation_size('by_note') > 100000",
        "pg_total_relation_size('orders') = pg_table_size('orders') + pg_indexes_size('orders')",
        "pg_database_size(current_database()) = pg_total_relation_size('orders')",
        "pg_relation_size('everything') = 0 AND pg_relation_size('orders_pkey') = 0",
        "pg_relation_size(987654321) IS NULL",
        "pg_table_size(oid) > 0 FROM pg_class WHERE relname = 'orders'",
        "pg_database_size(oid) > 0 FROM pg_database WHERE datname = current_database()",
    ] {
        assert_eq!(world.ask(&mut connection, &format!("SELECT {claim}")), "t", "{claim}");
    }
}

#[test]
fn truncate_frees_the_rows_without_writing_each_and_an_older_snapshot_still_has_them() {
    let mut world = World::new();
    let (mut writer, mut reader) = (world.set_up(ORDERS), world.connect());
    world.ask(&mut reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM orders");
    let written = storage_metric(&world, &writer, "storage_rows_written_total");
    assert!(storage_metric(&world, &writer, "storage_disk_bytes") > 200_000);

    let engine = writer.engine.clone();
    let truncate = async {
        writer.run("TRUNCATE orders").await.unwrap();
        writer.wait(1_000).await;
    };
    world.cluster.block_on(futures_util::future::select(Box::pin(truncate), Box::pin(engine.tidy())));
    assert!(storage_metric(&world, &writer, "storage_disk_bytes") < 10_000);
    assert!(storage_metric(&world, &writer, "storage_rows_written_total") < written + 1000);
    assert_eq!(world.ask(&mut reader, "SELECT count(*) FROM orders"), "1000");
}

/// What is looked for is cut to the length of a key, which must change no answer.
#[test]
fn values_longer_than_any_key_sort_among_the_longest_keys() {
    let mut world = World::new();
    let mut session = world.set_up(
        "CREATE TABLE names (name text PRIMARY KEY);
         INSERT INTO names VALUES ('a'), (repeat('x', 8180)), (repeat('x', 8179) || 'y'), ('z')",
    );
    for length in [8181, 8186, 8187, 8188, 20_000] {
        let count = |test| format!("(SELECT count(*) FROM names WHERE name {test} repeat('x', {length}))");
        let counts = ["<", "<=", "=", ">=", ">"].map(count).join(" || ' ' || ");
        assert_eq!(world.ask(&mut session, &format!("SELECT {counts}")), "2 2 0 2 2", "with {length}");
    }
}
