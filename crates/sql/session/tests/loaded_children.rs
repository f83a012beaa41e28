//! At PostgreSQL's READ COMMITTED, `FOR UPDATE` misses no child of a load, even one that holds no lock on its parent.

use crate::support::{Connection, Transcript, World};
use protocol::{Key, RangeMap, Role};

const ROWS: u32 = 3000;
const ORDERS: &str = "
    ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql';
    CREATE TABLE orders (id int PRIMARY KEY, code int UNIQUE, lines int);
    INSERT INTO orders SELECT n, n FROM generate_series(0, 20) n";

/// A load into `lines`, of children of the orders from 1 to 20.
#[derive(Clone, Copy, Debug)]
struct Load {
    is_staged: bool,
    reference: &'static str,
}

fn loads() -> impl Iterator<Item = Load> {
    let by = |reference| [false, true].map(|is_staged| Load { is_staged, reference });
    ["orders", "orders (code)"].into_iter().flat_map(by)
}

impl Load {
    fn world(self) -> World {
        let mut world = World::new();
        if self.is_staged {
            world.bulk_sizes = crate::loads::SIZES;
        }
        let columns = format!("(id int PRIMARY KEY, parent int REFERENCES {})", self.reference);
        world.set_up(&format!("{ORDERS}; CREATE TABLE lines {columns}; CREATE TABLE notes {columns}"));
        world
    }
}

fn copy(world: &mut World, table: &str) -> Connection {
    copy_at(world, "READ COMMITTED", table)
}

/// Leaves its transaction open.
fn copy_at(world: &mut World, level: &str, table: &str) -> Connection {
    let (mut loader, mut rows) = (world.connect(), Transcript::default());
    rows.copy_input = (0..ROWS).map(|id| format!("{id}\t{}\n", 1 + id % 20).into()).collect();
    let script = format!("BEGIN ISOLATION LEVEL {level}; COPY {table} FROM STDIN");
    world.cluster.block_on(loader.session.simple(&script, &mut rows)).unwrap();
    loader
}

fn restart_checkers(world: &mut World, loaders: &[&Connection]) {
    world.tidy(loaders, 3);
    world.cluster.restart(Role::Checker);
    world.tidy(loaders, 3);
}

/// Locks an order, and counts its lines.
fn hold(world: &mut World, holder: &mut Connection, order: u32) -> String {
    let lock =
        format!("BEGIN; SET LOCAL lock_timeout = '1s'; SELECT FROM orders WHERE id = {order} FOR UPDATE");
    world.cluster.block_on(holder.run(&lock)).unwrap();
    world.ask(holder, &format!("SELECT count(*) FROM lines WHERE parent = {order}"))
}

/// The load commits while another transaction holds a parent, and has counted its children.
fn check_holder_fails(world: &mut World, mut loader: Connection, load: Load) {
    let (mut writer, mut reader) = (world.connect(), world.connect());
    assert_eq!([hold(world, &mut writer, 1), hold(world, &mut reader, 2)], ["0"; 2], "{load:?}");
    world.ask(&mut writer, "UPDATE orders SET lines = 0 WHERE id = 1");
    assert_eq!(world.ask(&mut loader, "COMMIT"), "COMMIT", "{load:?}");
    assert_eq!([&mut writer, &mut reader].map(|it| world.ask(it, "COMMIT")), ["ERROR 40001"; 2], "{load:?}");
    assert_eq!(hold(world, &mut writer, 1), "150", "{load:?}");
}

#[test]
fn for_update_misses_no_child_of_a_copy_that_has_outlasted_its_checkers() {
    for load in loads().filter(|load| load.is_staged) {
        let mut world = load.world();
        let loader = copy(&mut world, "lines");
        restart_checkers(&mut world, &[&loader]);
        check_holder_fails(&mut world, loader, load);
    }
}

#[test]
fn for_update_misses_no_child_of_a_copy_that_has_lost_only_hints() {
    let mut world = Load { is_staged: true, reference: "orders" }.world();
    // No stripe of a table's lock is in the buckets between these two.
    let [first, end] = [1, 32].map(|bucket| Key::from(&[bucket][..]));
    let partitions = [Key::start(), first.clone(), end].map(|start| (start, None));
    world.cluster.rearrange(|topology| topology.checkers = RangeMap::from_starts(partitions.into()));
    let (mut loader, mut holder) = (copy(&mut world, "lines"), world.connect());
    world.tidy(&[&loader], 3);
    let checker = world.cluster.topology().checkers.get(&first).1.unwrap().node;
    // If it came back, it would be given another partition, with locks.
    world.cluster.world.pause(checker, true);
    world.tidy(&[&loader], 3);
    let order = world.ask(&mut holder, "SELECT id FROM orders WHERE id > 0 LIMIT 1 FOR UPDATE SKIP LOCKED");
    assert_eq!(hold(&mut world, &mut holder, order.parse().unwrap()), "0");
    assert_eq!([&mut loader, &mut holder].map(|it| world.ask(it, "COMMIT")), ["COMMIT", "ERROR 40001"]);
}

#[test]
fn for_update_and_an_unstaged_copy_whose_checkers_have_failed_do_not_both_commit() {
    for level in crate::support::story::LEVELS {
        let mut world = Load { is_staged: false, reference: "orders" }.world();
        let mut holder = world.connect();
        let mut loader = copy_at(&mut world, level, "lines");
        restart_checkers(&mut world, &[&loader]);
        assert_eq!(hold(&mut world, &mut holder, 1), "0");
        let outcomes = [&mut loader, &mut holder].map(|it| world.ask(it, "COMMIT"));
        assert!(outcomes.contains(&"ERROR 40001".into()), "{outcomes:?} at {level}");
    }
}

#[test]
fn for_update_misses_no_child_of_a_copy_with_too_many_parents_to_lock() {
    for load in loads() {
        let mut world = load.world();
        world.cluster.gateway_config().most_loaded_parents = 10;
        let loader = copy(&mut world, "lines");
        check_holder_fails(&mut world, loader, load);
    }
}

#[test]
fn for_update_misses_no_child_of_a_staged_copy_with_a_deferred_key() {
    let load = Load { is_staged: true, reference: "orders INITIALLY DEFERRED" };
    let mut world = load.world();
    let loader = copy(&mut world, "lines");
    check_holder_fails(&mut world, loader, load);
}

#[test]
fn for_update_misses_no_child_of_a_staged_insert_into_a_table_with_rows() {
    let load = Load { is_staged: true, reference: "orders" };
    let mut world = load.world();
    let mut loader = world.connect();
    world.ask(&mut loader, "INSERT INTO lines VALUES (0, 0)");
    world.ask(&mut loader, "BEGIN; INSERT INTO lines SELECT n, 1 + n % 20 FROM generate_series(1, 3000) n");
    check_holder_fails(&mut world, loader, load);
}

#[test]
fn two_copies_with_the_same_parents_outlast_their_checkers() {
    for load in loads().filter(|load| load.is_staged) {
        let mut world = load.world();
        let (mut first, mut second) = (copy(&mut world, "lines"), copy(&mut world, "notes"));
        restart_checkers(&mut world, &[&first, &second]);
        assert_eq!([&mut first, &mut second].map(|it| world.ask(it, "COMMIT")), ["COMMIT"; 2], "{load:?}");
    }
}

#[test]
fn two_copies_with_too_many_parents_to_lock_pass_each_other() {
    for load in loads() {
        let mut world = load.world();
        world.cluster.gateway_config().most_loaded_parents = 10;
        let (mut first, mut second) = (copy(&mut world, "lines"), copy(&mut world, "notes"));
        assert_eq!([&mut first, &mut second].map(|it| world.ask(it, "COMMIT")), ["COMMIT"; 2], "{load:?}");
    }
}

#[test]
fn a_copy_that_has_kept_its_locks_fails_no_holder_of_another_parent() {
    for load in loads() {
        let mut world = load.world();
        let (mut loader, mut holder) = (copy(&mut world, "lines"), world.connect());
        world.ask(&mut holder, "BEGIN; SELECT FROM orders WHERE id = 0 FOR UPDATE");
        assert_eq!([&mut loader, &mut holder].map(|it| world.ask(it, "COMMIT")), ["COMMIT"; 2], "{load:?}");
    }
}

/// The child's lock is lost, and the new checkers have forgotten its snapshot. So storage compares what it has read.
#[test]
fn a_child_whose_parent_lock_was_lost_commits_only_if_it_has_missed_nothing_of_the_holders() {
    for (look, outcome) in [
        ("SELECT FROM lines WHERE id = 9", "COMMIT"),
        ("SELECT lines FROM orders WHERE id = 1", "ERROR 40001"),
    ] {
        let mut world = World::new();
        world.set_up(
            "CREATE TABLE orders (id int PRIMARY KEY, lines int); INSERT INTO orders VALUES (1);
             CREATE TABLE lines (id int PRIMARY KEY, parent int REFERENCES orders); INSERT INTO lines VALUES (9)",
        );
        let (mut child, mut holder) = (world.connect(), world.connect());
        world.ask(&mut child, &format!("BEGIN; {look}; INSERT INTO lines VALUES (1, 1)"));
        restart_checkers(&mut world, &[&child]);
        assert_eq!(hold(&mut world, &mut holder, 1), "0");
        world.ask(&mut holder, "UPDATE orders SET lines = 0 WHERE id = 1; COMMIT");
        assert_eq!(world.ask(&mut child, "COMMIT"), outcome, "{look}");
    }
}
