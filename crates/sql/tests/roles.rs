//! Who may do what. Each line is a user or `user@database`, a statement and its answer.

mod support;

use std::collections::BTreeMap;

use sql::Verifier;
use support::World;

const SETUP: &str = "
    CREATE USER clerk PASSWORD 'sesame'; CREATE USER manager; CREATE ROLE staff;
    CREATE TABLE wallets (id serial PRIMARY KEY, balance int); INSERT INTO wallets VALUES (100, 5);
    CREATE VIEW total AS SELECT sum(balance) FROM wallets;
    CREATE SCHEMA office AUTHORIZATION manager";

fn check(story: &str) {
    let (mut world, mut connections) = (World::new(), BTreeMap::new());
    world.set_up(SETUP);
    for line in story.lines().map(str::trim).filter(|line| !line.is_empty()) {
        let (user, rest) = line.split_once(':').unwrap();
        let (statement, expected) = rest.split_once("=>").unwrap();
        let connection = connections.entry(user).or_insert_with(|| {
            let (user, database) = user.split_once('@').unwrap_or((user, "ledgerline"));
            world.connect_to(database, user).unwrap()
        });
        assert_eq!(
            world.ask(connection, statement),
            expected.trim().replace("denied", "ERROR 42501"),
            "{line}"
        );
    }
}

#[test]
fn no_road_leads_to_rows_without_a_grant() {
    check(
        "
        clerk: SELECT * FROM wallets                                    => denied
        clerk: SELECT 1 WHERE EXISTS (SELECT FROM wallets)              => denied
        clerk: WITH gone AS (DELETE FROM wallets) SELECT 1              => denied
        clerk: EXPLAIN ANALYZE UPDATE wallets SET balance = 0           => denied
        clerk: SELECT * FROM total                                      => denied
        clerk: COPY wallets TO STDOUT                                   => denied
        clerk: COPY (TABLE wallets) TO STDOUT                           => denied
        clerk: COPY wallets FROM STDIN                                  => denied
        clerk: TRUNCATE wallets                                         => denied
        clerk: SELECT setval('wallets_id_seq', 1)                       => denied
        clerk: SELECT nextval('wallets_id_seq')                         => denied
        manager: CREATE TABLE office.loot AS TABLE wallets              => denied
        manager: CREATE VIEW office.peek AS TABLE wallets               => denied
        manager: CREATE TABLE office.probe (id int REFERENCES wallets)  => denied
    ",
    );
}

#[test]
fn a_privilege_allows_just_what_it_names_and_ends_with_its_revoke() {
    check("
        root:  GRANT INSERT, UPDATE, DELETE ON wallets TO clerk         => GRANT
        clerk: INSERT INTO wallets (balance) VALUES (1)                 => INSERT 0 1
        clerk: UPDATE wallets SET balance = 7                           => UPDATE 2
        clerk: UPDATE wallets SET balance = 1 / (balance - 7)           => denied
        clerk: UPDATE wallets SET balance = 0 WHERE balance > 5         => denied
        clerk: DELETE FROM wallets RETURNING balance                    => denied
        clerk: INSERT INTO wallets VALUES (100) ON CONFLICT (id) DO UPDATE SET id = wallets.balance => denied
        root:  GRANT SELECT ON total TO PUBLIC                          => GRANT
        clerk: SELECT * FROM total                                      => 14
        root:  GRANT SELECT, TRUNCATE ON ALL TABLES IN SCHEMA public TO staff => GRANT
        root:  GRANT staff TO clerk                                     => GRANT ROLE
        clerk: PREPARE look AS SELECT count(*) FROM wallets             => PREPARE
        clerk: EXECUTE look                                             => 2
        clerk: ALTER TABLE wallets ALTER id TYPE int USING id + 1       => denied
        clerk: TRUNCATE wallets                                         => TRUNCATE TABLE
        root:  REVOKE ALL ON wallets FROM clerk                         => REVOKE
        clerk: SELECT * FROM wallets FOR UPDATE                         => denied
        root:  REVOKE staff FROM clerk                                  => REVOKE ROLE
        clerk: EXECUTE look                                             => denied
        clerk: SELECT has_table_privilege('wallets', 'select'), has_table_privilege('staff', 'wallets', 'select') => f | t
    ");
}

#[test]
fn only_an_owner_changes_an_object_and_only_a_superuser_a_role() {
    check("
        clerk:   CREATE TABLE notes (id int)                            => denied
        clerk:   CREATE SCHEMA mine                                     => denied
        clerk:   DROP TABLE wallets CASCADE                             => denied
        clerk:   CREATE INDEX ON wallets (balance)                      => denied
        clerk:   ALTER TABLE wallets OWNER TO clerk                     => denied
        clerk:   GRANT ALL ON wallets TO clerk                          => denied
        clerk:   GRANT ledgerline TO clerk                              => denied
        clerk:   ALTER ROLE clerk SUPERUSER                             => denied
        clerk:   ALTER ROLE ledgerline PASSWORD 'mine'                  => denied
        clerk:   ALTER ROLE clerk PASSWORD 'new'                        => ALTER ROLE
        manager: CREATE TABLE office.notes (id int)                     => CREATE TABLE
        manager: ALTER TABLE office.notes SET SCHEMA public             => denied
        manager: ALTER TABLE office.notes OWNER TO ledgerline           => denied
        manager: GRANT SELECT ON office.notes TO clerk                  => GRANT
        clerk:   SELECT count(*) FROM office.notes                      => denied
        manager: GRANT USAGE ON SCHEMA office TO clerk                  => GRANT
        clerk:   SELECT count(*) FROM office.notes                      => 0
        root:    SELECT relacl FROM pg_class WHERE relname = 'notes'    => {manager=arwdDxt/manager,clerk=r/manager}
        root:    DROP ROLE manager                                      => ERROR 2BP01
        manager: DROP SCHEMA office CASCADE                             => DROP SCHEMA
        root:    DROP ROLE manager, clerk                               => DROP ROLE
    ");
}

#[test]
fn a_dropped_role_does_not_inherit_from_its_namesake() {
    let mut world = World::new();
    let (mut root, mut clerk) = (world.set_up(SETUP), world.connect_as("clerk"));
    let initial = Verifier::new("cluster", vec![0; 16]);
    world.cluster.block_on(clerk.session.log_in(&initial, async |_| Ok(true))).unwrap();
    world.ask(&mut root, "DROP ROLE clerk; CREATE USER clerk SUPERUSER");
    assert_eq!(world.ask(&mut clerk, "SELECT * FROM wallets"), "ERROR 42501");
}

#[test]
fn databases_share_nothing_but_roles() {
    check(
        "
        manager: CREATE DATABASE shop                                   => denied
        ledgerline: ALTER USER manager CREATEDB                         => ALTER ROLE
        manager: CREATE DATABASE shop ENCODING 'UTF8'                   => CREATE DATABASE
        manager: CREATE DATABASE shop                                   => ERROR 42P04
        manager@shop: TABLE wallets                                     => ERROR 42P01
        manager@shop: TABLE ledgerline.public.wallets                   => ERROR 42P01
        manager@shop: CREATE TABLE wallets AS SELECT 7                  => SELECT 1
        manager@shop: CREATE SCHEMA office                              => CREATE SCHEMA
        manager@shop: TABLE shop.public.wallets                         => 7
        manager@shop: SELECT count(*) FROM pg_tables                    => 1
        manager@shop: SELECT pg_try_advisory_lock(1)                    => t
        manager: SELECT pg_try_advisory_lock(1)                         => t
        ledgerline@postgres: TABLE wallets                              => 100 | 5
        ledgerline@shop: CREATE VIEW own AS SELECT 1; ALTER VIEW own OWNER TO staff => CREATE VIEW; ALTER TABLE
        ledgerline: DROP ROLE staff                                     => ERROR 2BP01
        clerk@shop: TABLE wallets                                       => denied
        clerk: DROP DATABASE shop                                       => denied
        manager@shop: DROP DATABASE shop                                => ERROR 55006
        manager@shop: BEGIN; INSERT INTO wallets VALUES (8)             => BEGIN; INSERT 0 1
        manager: DROP DATABASE shop                                     => DROP DATABASE
        manager@shop: COMMIT                                            => ERROR 40001
        manager: CREATE DATABASE shop                                   => CREATE DATABASE
        manager@shop: SELECT 1                                          => ERROR 3D000
        ledgerline: DROP ROLE staff                                     => DROP ROLE
        ledgerline: TABLE total                                         => 5",
    );
    assert_eq!(World::new().connect_to("nowhere", "ledgerline").err().unwrap().code, "3D000");
}

#[test]
fn a_role_is_told_only_of_its_own_rights() {
    let mut world = World::new();
    world.set_up("CREATE USER shop; CREATE TABLE open (id int); CREATE TABLE shut (id int); GRANT SELECT ON open TO shop");
    let mut shop = world.connect_to("ledgerline", "shop").unwrap();
    let text = "SELECT current_setting('is_superuser'), table_name FROM information_schema.tables WHERE table_schema = 'public'";
    assert_eq!(world.ask(&mut shop, text), "off | open");
}
