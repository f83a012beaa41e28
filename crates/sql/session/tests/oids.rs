//! The counter of oids reaches its end and begins again, and a row of the catalog cannot be read.

use crate::support::{Connection, World};
use catalog::{CATALOG, END_OF_OIDS, LATE_SHARED_OIDS, OID_COUNTER};
use protocol::Key;
use protocol::row::{self, Cell};
use transaction::{Isolation, Reading};

/// As if all the others had been drawn and dropped.
fn use_up_oids(world: &mut World, connection: &Connection) {
    set_counter(world, connection, b"", END_OF_OIDS - 1);
}

fn set_counter(world: &mut World, connection: &Connection, name: &[u8], next: u32) {
    world.cluster.block_on(async {
        let transaction = connection.database.begin(Isolation::Snapshot);
        transaction.snapshot().await.unwrap();
        let next = row::from_cells([Cell::integer(next.into())]);
        transaction.put(Key::new(0, OID_COUNTER, name), next).unwrap();
        transaction.commit().await.unwrap();
    });
}

const REPEATED: &str = "SELECT count(*) - count(DISTINCT oid) FROM pg_class";

#[test]
fn tables_can_be_made_for_ever_and_none_gets_the_rows_or_the_place_of_another() {
    let mut world = World::new();
    let mut first = world.set_up(
        "CREATE TABLE t0 (id int PRIMARY KEY); INSERT INTO t0 VALUES (0);
         CREATE TABLE gone (id int PRIMARY KEY); INSERT INTO gone VALUES (-1); CREATE PUBLICATION shop FOR TABLE gone",
    );
    world.ask(&mut first, "DROP TABLE gone");
    for wraparound in 1..4 {
        use_up_oids(&mut world, &first);
        let mut other = world.connect();
        let script = format!(
            "CREATE TABLE t{wraparound} (id int PRIMARY KEY); INSERT INTO t{wraparound} VALUES ({wraparound})"
        );
        assert_eq!(world.ask(&mut other, &script), "CREATE TABLE; INSERT 0 1");
        // This engine still has a block from before the wraparound.
        assert_eq!(
            world.ask(&mut first, &format!("CREATE TABLE u{wraparound} (id int UNIQUE)")),
            "CREATE TABLE"
        );
        world.tidy(&[&first, &other], 2);
    }
    let all = "TABLE t0 UNION ALL TABLE t1 UNION ALL TABLE t2 UNION ALL TABLE t3 UNION ALL TABLE u1 UNION ALL TABLE u3";
    assert_eq!(world.ask(&mut first, all), "0; 1; 2; 3");
    assert_eq!(world.ask(&mut first, REPEATED), "0");
    assert_eq!(world.ask(&mut first, "SELECT count(*) FROM pg_publication_tables"), "0");
}

#[test]
fn a_table_that_is_uncommitted_when_a_wraparound_begins_does_not_share_its_oids() {
    let mut world = World::new();
    let (mut slow, mut quick) = (world.connect(), world.connect());
    world.ask(&mut slow, "BEGIN; CREATE TABLE early (id int PRIMARY KEY); INSERT INTO early VALUES (1)");
    use_up_oids(&mut world, &quick);
    assert_eq!(world.ask(&mut quick, "CREATE TABLE late (id int PRIMARY KEY)"), "CREATE TABLE");
    assert_eq!(world.ask(&mut slow, "COMMIT"), "ERROR 40001");
    assert_eq!(world.ask(&mut quick, "SELECT count(*) FROM late"), "0");
}

#[test]
fn the_oid_of_a_dropped_role_is_never_given_again() {
    let mut world = World::new();
    let mut founder = world.set_up("CREATE USER eve");
    let oid = |name| format!("SELECT oid FROM pg_roles WHERE rolname = '{name}'");
    let dropped = world.ask(&mut founder, &oid("eve"));
    world.ask(&mut founder, "DROP USER eve");
    use_up_oids(&mut world, &founder);
    let mut other = world.connect();
    assert_eq!(world.ask(&mut other, "CREATE USER chief SUPERUSER"), "CREATE ROLE");
    assert_ne!(world.ask(&mut other, &oid("chief")), dropped);
}

#[test]
fn roles_and_databases_of_later_wraparounds_have_oids_of_their_own() {
    let mut world = World::new();
    let (mut founder, mut oids) = (world.connect(), std::collections::BTreeSet::new());
    for _ in 0..3 {
        assert_eq!(world.ask(&mut founder, "CREATE USER eve"), "CREATE ROLE");
        assert_eq!(world.ask(&mut founder, "CREATE DATABASE shop OWNER eve"), "CREATE DATABASE");
        let mut eve = world.connect_to("shop", "eve").unwrap();
        assert_eq!(world.ask(&mut eve, "CREATE TABLE t (id serial)"), "CREATE TABLE");
        assert!(oids.insert(world.ask(&mut eve, "SELECT 'eve'::regrole::oid")));
        assert!(oids.insert(world.ask(&mut eve, "SELECT oid FROM pg_database WHERE datname = 'shop'")));
        drop(eve);
        assert_eq!(world.ask(&mut founder, "DROP DATABASE shop"), "DROP DATABASE");
        assert_eq!(world.ask(&mut founder, "DROP USER eve"), "DROP ROLE");
        world.tidy(&[&founder], 5);
        use_up_oids(&mut world, &founder);
        world.set_up("CREATE TABLE passing (); DROP TABLE passing");
    }
}

#[test]
fn a_dropped_database_does_not_come_back_with_an_object_that_has_its_oid() {
    let mut world = World::new();
    let mut founder = world.set_up("CREATE DATABASE shop");
    let oid = world.ask(&mut founder, "SELECT oid FROM pg_database WHERE datname = 'shop'");
    let mut left = world.connect_to("shop", "ledgerline").unwrap();
    assert_eq!(world.ask(&mut founder, "DROP DATABASE shop WITH (FORCE)"), "DROP DATABASE");
    world.tidy(&[&founder], 10);
    use_up_oids(&mut world, &founder);
    let mut other = world.connect();
    assert_eq!(world.ask(&mut other, "CREATE SCHEMA heir"), "CREATE SCHEMA");
    assert_eq!(world.ask(&mut other, "SELECT 'heir'::regnamespace::oid"), oid);
    assert_eq!(world.ask(&mut left, "SELECT count(*) FROM pg_roles"), "ERROR 3D000");
}

#[test]
fn databases_can_be_made_for_ever_and_none_gets_the_sessions_of_another() {
    let mut world = World::new();
    let mut founder = world.set_up("CREATE DATABASE shop");
    let oid = |name| format!("SELECT oid FROM pg_database WHERE datname = '{name}'");
    let dropped = world.ask(&mut founder, &oid("shop"));
    let mut left = world.connect_to("shop", "ledgerline").unwrap();
    assert_eq!(world.ask(&mut founder, "DROP DATABASE shop WITH (FORCE)"), "DROP DATABASE");
    world.tidy(&[&founder], 10);
    use_up_oids(&mut world, &founder);
    set_counter(&mut world, &founder, b"shared", LATE_SHARED_OIDS.end - 1);
    let mut other = world.connect();
    for name in ["shop", "bank"] {
        assert_eq!(world.ask(&mut other, &format!("CREATE DATABASE {name}")), "CREATE DATABASE");
        assert_ne!(world.ask(&mut other, &oid(name)), dropped);
        let mut guest = world.connect_to(name, "ledgerline").unwrap();
        assert_eq!(world.ask(&mut guest, "CREATE TABLE t (id serial)"), "CREATE TABLE");
    }
    assert_eq!(world.ask(&mut left, "SELECT count(*) FROM pg_roles"), "ERROR 3D000");
    assert_eq!(world.ask(&mut other, "CREATE USER eve"), "CREATE ROLE");
}

#[test]
fn a_database_inherits_nothing_with_the_oid_of_another() {
    const OWN_OID: &str = "SELECT oid FROM pg_database WHERE datname = current_database()";
    let mut world = World::new();
    let mut founder = world.set_up("CREATE DATABASE shop");
    let mut left = world.connect_to("shop", "ledgerline").unwrap();
    for text in [
        "CREATE TABLE t AS SELECT 1 AS secret",
        "CREATE PUBLICATION p FOR ALL TABLES",
        "CREATE USER eve; GRANT CREATE ON DATABASE shop TO eve; GRANT ALL ON t TO eve",
        "ALTER DATABASE shop SET lock_timeout = '1s'",
        "SELECT pg_advisory_lock(1)",
    ] {
        assert!(!world.ask(&mut left, text).contains("ERROR"), "{text}");
    }
    let dropped = world.ask(&mut left, OWN_OID);
    drop(left);
    assert_eq!(world.ask(&mut founder, "DROP DATABASE shop"), "DROP DATABASE");
    world.tidy(&[&founder], 20);
    use_up_oids(&mut world, &founder);
    set_counter(&mut world, &founder, b"shared", LATE_SHARED_OIDS.end - 1);
    let mut other = world.connect();
    assert_eq!(world.ask(&mut other, "CREATE DATABASE bank"), "CREATE DATABASE");
    let mut eve = world.connect_to("bank", "eve").unwrap();
    assert_eq!(world.ask(&mut eve, OWN_OID), dropped);
    assert_eq!(world.ask(&mut eve, "TABLE t"), "ERROR 42P01");
    assert_eq!(world.ask(&mut eve, "SELECT count(*) FROM pg_publication"), "0");
    assert_eq!(world.ask(&mut eve, "CREATE SCHEMA hers"), "ERROR 42501");
    assert_eq!(world.ask(&mut eve, "SHOW lock_timeout"), "0");
    assert_eq!(world.ask(&mut eve, "SELECT pg_try_advisory_lock(1)"), "t");
}

#[test]
fn a_dropped_role_does_not_come_back_with_an_object_that_has_its_oid() {
    let mut world = World::new();
    let mut founder = world.set_up("CREATE USER eve SUPERUSER");
    let oid = world.ask(&mut founder, "SELECT 'eve'::regrole::oid");
    let mut left = world.connect_to("ledgerline", "eve").unwrap();
    assert_eq!(world.ask(&mut founder, "DROP USER eve"), "DROP ROLE");
    world.tidy(&[&founder], 10);
    use_up_oids(&mut world, &founder);
    let mut other = world.connect();
    assert_eq!(world.ask(&mut other, "CREATE SCHEMA heir"), "CREATE SCHEMA");
    assert_eq!(world.ask(&mut other, "SELECT 'heir'::regnamespace::oid"), oid);
    assert_eq!(world.ask(&mut other, "CREATE USER eve SUPERUSER"), "CREATE ROLE");
    assert_eq!(world.ask(&mut left, "SELECT count(*) FROM pg_roles"), "ERROR 42501");
}

/// Replaces the row of an object, and returns the one that it had.
pub fn replace_row(world: &mut World, connection: &Connection, oid: u32, row: Vec<u8>) -> Vec<u8> {
    world.cluster.block_on(async {
        let transaction = connection.database.begin(Isolation::Snapshot);
        let key = Key::new(0, CATALOG, &oid.to_be_bytes());
        let old = transaction.get(std::slice::from_ref(&key), Reading::Untracked).await.unwrap().remove(0);
        transaction.put(key, row.into()).unwrap();
        transaction.announce_schema();
        transaction.commit().await.unwrap();
        old.unwrap().to_vec()
    })
}

#[test]
fn an_object_that_cannot_be_read_is_an_error_and_loses_nothing() {
    let mut world = World::new();
    let mut founder = world.set_up(
        "CREATE TABLE broken (id serial PRIMARY KEY); CREATE TABLE child (id int REFERENCES broken);
         CREATE TABLE orders (id int); INSERT INTO broken VALUES (1)",
    );
    let oid: u32 = world.ask(&mut founder, "SELECT 'broken'::regclass::oid").parse().unwrap();
    let garbage = row::from_cells([Cell::Bytes(&[0xff; 3])]);
    let whole = replace_row(&mut world, &founder, oid, garbage.to_vec());
    for statement in ["TABLE orders", "INSERT INTO child VALUES (1)", "CREATE TABLE broken (id int)"] {
        assert_eq!(world.ask(&mut founder, statement), "ERROR XX001", "{statement}");
    }
    world.tidy(&[&founder], 10);

    replace_row(&mut world, &founder, oid, whole);
    assert_eq!(
        world.ask(&mut founder, "INSERT INTO child VALUES (1); TABLE broken"),
        "INSERT 0 1; id:int4; 1"
    );
}

#[test]
fn a_session_that_has_lost_its_temporary_schema_does_not_get_the_next_one_with_its_oid() {
    let mut world = World::new();
    let (mut absent, sweeper) = (world.connect(), world.connect());
    let create = "CREATE TEMP TABLE own (id int); INSERT INTO own VALUES (1); SELECT pg_my_temp_schema()";
    let first = world.ask(&mut absent, create);
    world.tidy(&[&sweeper], 1000);
    use_up_oids(&mut world, &sweeper);
    let mut other = world.connect();
    assert_eq!(world.ask(&mut other, create), first);
    assert_eq!(world.ask(&mut absent, "DELETE FROM own"), "ERROR 55000");
}
