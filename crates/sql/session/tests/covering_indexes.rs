//! An index's included columns spare a query its rows, and stay equal to them whoever writes.

use crate::support::{Connection, World};
use futures_util::future::join;
use protocol::Node;
use std::cell::Cell;

const ORDERS: &str = "CREATE TABLE orders (id int PRIMARY KEY, fan int, total numeric, note text)";

fn lookups(connection: &Connection) -> u64 {
    connection.database.report().metric("gateway_lookups_total").expect("a gateway counts its lookups")
}

/// Compares the totals that the index holds with those of the rows.
fn assert_entries_match(world: &mut World, connection: &mut Connection) {
    let query = |source: &str| {
        format!("SELECT md5(string_agg(id || '=' || total, ',' ORDER BY id)) FROM orders WHERE {source}")
    };
    let by_index = query("fan BETWEEN 0 AND 9999");
    assert!(world.ask(connection, &format!("EXPLAIN {by_index}")).contains("Index Only Scan"));
    let of_rows = world.ask(connection, &query("note IS NULL"));
    assert_eq!(of_rows.len(), 32, "{of_rows}");
    assert_eq!(world.ask(connection, &by_index), of_rows);
}

#[test]
fn a_fans_orders_take_one_lookup_even_beside_a_narrower_index() {
    let mut world = World::new();
    let mut fan = world.set_up(&format!(
        "{ORDERS}; CREATE INDEX ON orders (fan); CREATE INDEX ON orders (fan) INCLUDE (total);
         INSERT INTO orders SELECT n, n % 2, n FROM generate_series(1, 100) n"
    ));
    assert_eq!(world.ask(&mut fan, "SELECT fan FROM orders WHERE id = 1"), "1", "this loads the catalog");
    for (columns, expected) in [("id, total", 1), ("id, note", 51)] {
        let before = lookups(&fan);
        let rows = world.ask(&mut fan, &format!("SELECT {columns} FROM orders WHERE fan = 1"));
        assert_eq!((rows.split("; ").count(), lookups(&fan) - before), (50, expected), "{columns}");
    }
}

#[test]
fn an_online_build_misses_no_change_of_an_included_column() {
    for kind in ["INDEX", "UNIQUE INDEX"] {
        let mut world = World::new();
        let mut owner = world
            .set_up(&format!("{ORDERS}; INSERT INTO orders SELECT n, n, 0 FROM generate_series(1, 6000) n"));
        let (mut clerk, is_built) = (world.connect(), Cell::new(false));
        let build = async {
            assert_eq!(
                owner.ask(&format!("CREATE {kind} ON orders (fan) INCLUDE (total)")).await,
                "CREATE INDEX"
            );
            is_built.set(true);
        };
        let write = async {
            let mut writes = 0;
            while !is_built.get() {
                writes += 1;
                let id = 1 + writes * 1009 % 6000;
                assert_eq!(
                    clerk.ask(&format!("UPDATE orders SET total = total + 1 WHERE id = {id}")).await,
                    "UPDATE 1"
                );
            }
            writes
        };
        let ((), writes) = world.cluster.block_on(join(build, write));
        assert!(writes > 3, "only {writes} writes met the build");
        assert_entries_match(&mut world, &mut owner);
    }
}

#[test]
fn loads_rewrites_and_templates_carry_included_columns() {
    let mut world = World::new();
    world.set_up("CREATE DATABASE shop");
    let mut owner = world.connect_to("shop", "ledgerline").unwrap();
    let load = "INSERT INTO orders SELECT n, n % 100, n / 8.0 FROM generate_series(1, 20000) n";
    world.ask(&mut owner, &format!("{ORDERS}; CREATE INDEX ON orders (fan) INCLUDE (total); {load}"));
    assert_entries_match(&mut world, &mut owner);
    assert_eq!(world.ask(&mut owner, "ALTER TABLE orders ALTER total TYPE int"), "ALTER TABLE");
    assert_entries_match(&mut world, &mut owner);
    drop(owner);
    world.set_up("CREATE DATABASE copy TEMPLATE shop");
    let mut reader = world.connect_to("copy", "ledgerline").unwrap();
    assert_entries_match(&mut world, &mut reader);
}
