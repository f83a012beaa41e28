//! Who may do what. Each line is a user or `user@database`, a statement and its answer.
//! Another `+` after the user means another connection.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::support::World;
use session::{Session, Verifier};

const SETUP: &str = "
    CREATE USER root SUPERUSER; CREATE USER clerk PASSWORD 'sesame'; CREATE USER manager; CREATE ROLE staff;
    CREATE TABLE wallets (id serial PRIMARY KEY, balance int); INSERT INTO wallets VALUES (100, 5);
    CREATE VIEW total AS SELECT sum(balance) FROM wallets;
    CREATE SCHEMA office AUTHORIZATION manager";

fn check(story: &str) {
    let (mut world, mut connections) = (World::new(), BTreeMap::new());
    world.set_up(SETUP);
    for line in story.lines().map(str::trim).filter(|line| !line.is_empty()) {
        let (user, rest) = line.split_once(':').unwrap();
        let (statement, expected) = rest.split_once("=>").unwrap();
        let statement = statement.trim();
        let connection = connections.entry(user).or_insert_with(|| {
            let user = user.trim_end_matches('+');
            let (user, database) = user.split_once('@').unwrap_or((user, "ledgerline"));
            world.connect_to(database, user)
        });
        let expected = expected.trim().replace("denied", "ERROR 42501");
        let answer = match connection {
            Err(refusal) => format!("FATAL {}", refusal.code),
            Ok(connection) if expected.starts_with("DETAIL") => {
                let error = world.cluster.block_on(connection.run(statement)).expect_err(line);
                format!("DETAIL {} {}", error.code, error.detail.as_deref().unwrap_or("none"))
            }
            Ok(connection) => world.ask(connection, statement),
        };
        assert_eq!(answer, expected, "{line}");
        // Lets every gateway hear of it.
        world.cluster.block_on(world.cluster.clock().sleep(Duration::from_millis(20)));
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
        clerk: INSERT INTO wallets (balance) VALUES (1)                 => denied
        root:  GRANT USAGE ON wallets_id_seq TO clerk                   => GRANT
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
fn a_cascade_takes_along_what_others_have_built() {
    check("
        root:    GRANT CREATE ON SCHEMA public TO clerk                         => GRANT
        manager: GRANT ALL ON SCHEMA office TO clerk                            => GRANT
        manager: CREATE TABLE office.desks (id int PRIMARY KEY, floor int)      => CREATE TABLE
        manager: CREATE SEQUENCE office.numbers                                 => CREATE SEQUENCE
        manager: CREATE TYPE office.mood AS ENUM ('busy')                       => CREATE TYPE
        manager: CREATE FUNCTION office.one() RETURNS int LANGUAGE sql AS 'SELECT 1'    => CREATE FUNCTION
        manager: GRANT ALL ON office.desks TO clerk                             => GRANT
        clerk:   CREATE VIEW floors AS SELECT floor FROM office.desks           => CREATE VIEW
        clerk:   CREATE VIEW ids AS SELECT id FROM office.desks                 => CREATE VIEW
        clerk:   CREATE TABLE chairs (id int PRIMARY KEY DEFAULT nextval('office.numbers'), desk int REFERENCES office.desks, mood office.mood, legs int DEFAULT office.one()) => CREATE TABLE
        clerk:   CREATE TABLE office.mugs (id serial)                           => CREATE TABLE
        manager: DROP TABLE office.desks                                        => ERROR 2BP01
        manager: DROP VIEW ids CASCADE                                          => denied
        manager: DROP TABLE office.desks, chairs CASCADE                        => denied
        manager: ALTER TABLE office.desks DROP floor CASCADE                    => ALTER TABLE
        clerk:   TABLE floors                                                   => ERROR 42P01
        manager: DROP TABLE office.desks CASCADE                                => DROP TABLE
        clerk:   TABLE ids                                                      => ERROR 42P01
        manager: DROP SEQUENCE office.numbers CASCADE                           => DROP SEQUENCE
        manager: DROP FUNCTION office.one CASCADE                               => DROP FUNCTION
        manager: DROP TYPE office.mood CASCADE                                  => DROP TYPE
        clerk:   INSERT INTO chairs VALUES (1, 7) RETURNING *                   => 1 | 7 | NULL
        clerk:   INSERT INTO chairs (desk) VALUES (7)                           => ERROR 23502
        manager: DROP SCHEMA office CASCADE                                     => DROP SCHEMA
        clerk:   DROP TABLE chairs                                              => DROP TABLE
        root:    REVOKE CREATE ON SCHEMA public FROM clerk; DROP ROLE clerk     => REVOKE; DROP ROLE
    ");
}

#[test]
fn a_dropped_role_does_not_inherit_from_its_namesake() {
    let mut world = World::new();
    let (mut root, mut clerk) = (world.set_up(SETUP), world.connect_as("clerk"));
    let initial = Verifier::new("cluster", vec![0; 16]);
    let startup = [("user".into(), "clerk".into()), ("database".into(), "ledgerline".into())];
    clerk.session = Session::new(clerk.engine.clone(), 99, &startup).unwrap();
    let claim = world.cluster.block_on(clerk.session.claim()).unwrap();
    world.cluster.block_on(clerk.session.log_in(&claim, &initial, async |_| Ok(true))).unwrap();
    world.cluster.block_on(clerk.session.enter_database(&startup, None)).unwrap();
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
        ledgerline@shop: CREATE VIEW own AS SELECT 1; ALTER VIEW own OWNER TO staff => CREATE VIEW; ALTER VIEW
        ledgerline: DROP ROLE staff                                     => ERROR 2BP01
        clerk@shop: TABLE wallets                                       => denied
        clerk: DROP DATABASE shop                                       => denied
        manager@shop: DROP DATABASE shop                                => ERROR 55006
        manager@shop: BEGIN; INSERT INTO wallets VALUES (8)             => BEGIN; INSERT 0 1
        manager: DROP DATABASE shop WITH (FORCE)                        => denied
        ledgerline: DROP DATABASE shop WITH (FORCE)                     => DROP DATABASE
        manager@shop: COMMIT                                            => ERROR 40001
        manager: CREATE DATABASE shop                                   => CREATE DATABASE
        manager@shop: SELECT 1                                          => ERROR 3D000
        manager: CREATE DATABASE own                                    => CREATE DATABASE
        manager@own: CREATE TABLE notes (n int)                         => CREATE TABLE
        manager@own: BEGIN; INSERT INTO notes VALUES (1)                => BEGIN; INSERT 0 1
        manager: DROP DATABASE own WITH (FORCE)                         => DROP DATABASE
        manager@own: COMMIT                                             => ERROR 40001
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

#[test]
fn an_imported_snapshot_brings_back_no_right() {
    for withdrawal in [
        "REVOKE ALL ON wallets FROM staff",
        "REVOKE ALL ON wallets FROM staff; DROP TABLE wallets CASCADE",
        "REVOKE staff FROM clerk",
        "REVOKE USAGE ON SCHEMA public FROM PUBLIC",
        "DROP ROLE clerk",
    ] {
        let mut world = World::new();
        let mut root = world.set_up(&format!("{SETUP}; GRANT ALL ON wallets TO staff; GRANT staff TO clerk"));
        let mut clerk = world.connect_as("clerk");
        let mut exporter = world.set_up("BEGIN");
        let snapshot = world.ask(&mut exporter, "SELECT pg_export_snapshot()");
        world.ask(&mut root, withdrawal);
        for statement in ["TABLE wallets", "INSERT INTO wallets VALUES (1, 1)", "COPY wallets TO STDOUT"] {
            let text = format!(
                "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot}'; {statement}"
            );
            assert_eq!(world.ask(&mut clerk, &text), "ERROR 42501", "{statement} after {withdrawal}");
            world.ask(&mut clerk, "ROLLBACK");
        }
    }
}

#[test]
fn a_snapshot_from_before_a_role_does_not_make_it_a_superuser() {
    let mut world = World::new();
    let mut root = world.set_up(SETUP);
    let mut exporter = world.set_up("BEGIN");
    let snapshot = world.ask(&mut exporter, "SELECT pg_export_snapshot()");
    world.ask(&mut root, "CREATE USER newcomer");
    let mut newcomer = world.connect_as("newcomer");
    for statement in [
        "TABLE wallets",
        "CREATE FUNCTION pg_temp.f() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT 1'",
    ] {
        let text = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot}'; {statement}"
        );
        assert_eq!(world.ask(&mut newcomer, &text), "ERROR 42501");
        world.ask(&mut newcomer, "ROLLBACK");
    }
}

#[test]
fn a_snapshot_is_imported_by_its_secret_name_and_while_its_exporter_is_open() {
    let mut world = World::new();
    let (mut exporter, mut importer) = (world.set_up("CREATE DATABASE other"), world.connect());
    let mut outsider = world.connect_to("other", "ledgerline").unwrap();
    let import = |name: &str| format!("BEGIN; SET TRANSACTION SNAPSHOT '{name}'");
    world.ask(&mut exporter, "BEGIN");
    let name = world.ask(&mut exporter, "SELECT pg_export_snapshot()");
    assert_eq!(world.ask(&mut outsider, &import(&name)), "ERROR 0A000");
    let guess = format!("{}{}", &name[..name.len() - 1], if name.ends_with('0') { 1 } else { 0 });
    for (name, answer) in
        [(&*guess, "ERROR 22023"), ("0000000000000010", "ERROR 22023"), (&name, "BEGIN; SET")]
    {
        assert_eq!(world.ask(&mut importer, &import(name)), answer);
        world.ask(&mut importer, "ROLLBACK");
    }
    world.ask(&mut exporter, "COMMIT; BEGIN; SELECT 1");
    assert_eq!(world.ask(&mut importer, &import(&name)), "ERROR 22023");
}

#[test]
fn a_session_lasts_no_longer_than_its_right_to_be_who_it_is() {
    check(
        "
        root:    GRANT SELECT ON wallets TO staff, PUBLIC; GRANT staff TO manager => GRANT; GRANT ROLE
        clerk:   TABLE wallets                                          => 100 | 5
        root:    DROP ROLE clerk                                        => DROP ROLE
        clerk:   TABLE wallets                                          => denied
        clerk:   SELECT pg_advisory_lock(1)                             => denied
        clerk:   CREATE FUNCTION pg_temp.f() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT 1' => denied
        manager: SET ROLE staff                                         => SET
        root:    REVOKE staff FROM manager                              => REVOKE ROLE
        manager: TABLE wallets                                          => denied
        manager: RESET ROLE                                             => RESET
        manager: TABLE wallets                                          => 100 | 5
        root:    CREATE USER boss SUPERUSER; CREATE USER chief SUPERUSER => CREATE ROLE; CREATE ROLE
        boss:    SET ROLE ledgerline; BEGIN; SELECT 1 AS n              => SET; BEGIN; n:int4; 1
        chief:   SET SESSION AUTHORIZATION ledgerline                   => SET
        root:    DROP ROLE boss; ALTER ROLE chief NOSUPERUSER           => DROP ROLE; ALTER ROLE
        boss:    CREATE USER backdoor SUPERUSER                         => denied
        chief:   ALTER ROLE chief SUPERUSER                             => denied
    ",
    );
}

#[test]
fn the_founder_owns_only_what_it_has_made_or_been_given() {
    check("
        ledgerline: GRANT ledgerline TO clerk                              => GRANT ROLE
        clerk:   BEGIN; TABLE wallets; COMMENT ON TABLE wallets IS 'x'; ROLLBACK => BEGIN; id:int4 | balance:int4; 100 | 5; COMMENT; ROLLBACK
        ledgerline: CREATE DATABASE shop                                   => CREATE DATABASE
        ledgerline@shop: CREATE TABLE t (id serial); CREATE TEMP TABLE u ()   => CREATE TABLE; CREATE TABLE
        ledgerline: CREATE DATABASE copy TEMPLATE shop                     => CREATE DATABASE
        ledgerline@copy: SELECT DISTINCT relowner FROM pg_class UNION SELECT nspowner FROM pg_namespace UNION SELECT datdba FROM pg_database UNION SELECT typowner FROM pg_type => 10
        clerk:   BEGIN; SELECT count(*) FROM wallets                    => BEGIN; count:int8; 1
        ledgerline: DROP DATABASE copy WITH (FORCE)                        => DROP DATABASE
        ledgerline: DROP VIEW total                                        => DROP VIEW
        clerk:   CREATE TABLE notes ()                                  => CREATE TABLE
        ledgerline: ALTER TABLE wallets OWNER TO manager                   => ALTER TABLE
        clerk:   TABLE wallets                                          => denied
        manager: CREATE EXTENSION pgcrypto SCHEMA office                => denied
        ledgerline: CREATE EXTENSION pgcrypto SCHEMA pg_temp               => ERROR 0A000
    ");
}

#[test]
fn a_former_owner_keeps_nothing() {
    check(
        "
        manager: ALTER DEFAULT PRIVILEGES GRANT ALL ON SEQUENCES TO manager => ALTER DEFAULT PRIVILEGES
        manager: CREATE TABLE office.notes (id serial)                  => CREATE TABLE
        manager: GRANT ALL ON office.notes TO manager                   => GRANT
        root:    ALTER TABLE office.notes OWNER TO clerk                => ALTER TABLE
        manager: TABLE office.notes                                     => denied
        manager: SELECT nextval('office.notes_id_seq')                  => denied
    ",
    );
}

#[test]
fn code_that_runs_as_its_owner_cannot_become_anybody_else() {
    check("
        manager: CREATE FUNCTION office.inner(q text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE q; END' => CREATE FUNCTION
        manager: CREATE FUNCTION office.run(q text) RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT office.inner(q); SELECT current_user::text' => CREATE FUNCTION
        root:    SELECT office.run('RESET ROLE')                        => denied
        root:    SELECT office.run('SET LOCAL ROLE ledgerline')         => denied
        root:    SELECT office.run('RESET SESSION AUTHORIZATION')       => denied
        root:    SELECT office.run('SELECT set_config(''ROLE'', NULL, true)') => denied
        root:    SELECT office.run('SET temp_file_limit = 1')           => denied
        root:    SELECT office.run('SET app.note = 1'), current_user, current_setting('app.note') => manager | root | 1
        root:    SET ROLE clerk                                         => SET
    ");
}

#[test]
fn an_open_transaction_gets_nothing_done_by_a_routine_that_has_lost_its_rights() {
    for withdrawal in [
        "DROP FUNCTION top_up",
        "ALTER FUNCTION top_up SECURITY INVOKER",
        "ALTER FUNCTION top_up OWNER TO staff",
    ] {
        let mut world = World::new();
        let function = "CREATE FUNCTION top_up() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'UPDATE wallets SET balance = 99'";
        let mut root = world.set_up(&format!("{SETUP}; {function}"));
        let mut clerk = world.connect_as("clerk");
        world.ask(&mut clerk, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
        world.ask(&mut root, withdrawal);
        world.cluster.block_on(root.wait(20));
        world.ask(&mut clerk, "SELECT top_up(); COMMIT");
        assert_eq!(world.ask(&mut root, "TABLE wallets"), "100 | 5", "after {withdrawal}");
    }
}

#[test]
fn a_revoke_stops_the_next_statement_of_a_routine() {
    for statement in [
        "UPDATE wallets SET balance = 0",
        "EXECUTE 'SELECT pg_sleep(0); DELETE FROM wallets'",
        "RAISE NOTICE '%', (SELECT max(balance) FROM wallets)",
        "PERFORM pg_drop_replication_slot('none')",
        "SET temp_file_limit = '1TB'",
    ] {
        let mut world = World::new();
        let mut root = world.set_up(&format!("{SETUP}; ALTER ROLE clerk SUPERUSER"));
        let mut clerk = world.connect_as("clerk");
        let block = format!("DO $$ BEGIN PERFORM pg_sleep(1); {statement}; END $$");
        let demotion = async {
            root.wait(300).await;
            root.ask("ALTER ROLE clerk NOSUPERUSER").await
        };
        let both = futures_util::future::join(clerk.ask(&block), demotion);
        assert_eq!(world.cluster.block_on(both).0, "ERROR 42501", "{statement}");
    }
    check(
        "
        root:  ALTER ROLE clerk REPLICATION                             => ALTER ROLE
        clerk: BEGIN                                                    => BEGIN
        clerk: SELECT 1                                                 => 1
        root:  ALTER ROLE clerk NOREPLICATION                           => ALTER ROLE
        clerk: SELECT pg_drop_replication_slot('none')                  => denied
    ",
    );
}

#[test]
fn a_foreign_keys_action_is_taken_as_the_owner_of_its_table() {
    check("
        root:    GRANT REFERENCES ON wallets TO manager; GRANT ALL ON wallets TO clerk => GRANT; GRANT
        root:    INSERT INTO wallets VALUES (1), (2), (3), (4)          => INSERT 0 4
        manager: CREATE TABLE office.log (who text)                     => CREATE TABLE
        manager: CREATE FUNCTION office.note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF OLD.wallet = 2 THEN RESET ROLE; END IF; INSERT INTO office.log VALUES (current_user); RETURN OLD; END' => CREATE FUNCTION
        manager: CREATE TABLE office.cards (wallet int REFERENCES wallets ON DELETE CASCADE) => CREATE TABLE
        manager: CREATE TRIGGER note BEFORE DELETE ON office.cards FOR EACH ROW EXECUTE FUNCTION office.note() => CREATE TRIGGER
        manager: CREATE TABLE office.pins (wallet int NOT NULL REFERENCES wallets ON DELETE SET NULL, pin int) => CREATE TABLE
        manager: INSERT INTO office.cards VALUES (1), (2); INSERT INTO office.pins VALUES (3, 1234) => INSERT 0 2; INSERT 0 1
        clerk:   DELETE FROM wallets WHERE id = 1                       => DELETE 1
        clerk:   SELECT current_user                                    => clerk
        manager: TABLE office.log                                       => manager
        root:    DELETE FROM wallets WHERE id = 2                       => denied
        root:    SELECT current_user                                    => root
        clerk:   DELETE FROM wallets WHERE id = 3                       => DETAIL 23502 none
    ");
}

#[test]
fn only_an_identity_column_draws_without_a_privilege() {
    check(
        "
        root:  CREATE TABLE orders (id smallint GENERATED ALWAYS AS IDENTITY, n int) => CREATE TABLE
        root:  GRANT ALL ON orders TO clerk                             => GRANT
        clerk: INSERT INTO orders (n) VALUES (1), (2)                   => INSERT 0 2
        clerk: UPDATE orders SET id = DEFAULT                           => UPDATE 2
        clerk: INSERT INTO orders (n) VALUES (nextval('orders_id_seq')) => denied
        clerk: SELECT currval('orders_id_seq')                          => denied
        clerk: CREATE TEMP TABLE mine (id int DEFAULT nextval('orders_id_seq')) => CREATE TABLE
        clerk: INSERT INTO mine DEFAULT VALUES                          => denied
    ",
    );
}

#[test]
fn a_schema_that_may_not_be_used_hides_nothing_and_lends_no_type() {
    check("
        manager: CREATE TABLE office.total (n int); CREATE TYPE office.mood AS ENUM ('busy'); CREATE DOMAIN office.age AS int => CREATE TABLE; CREATE TYPE; CREATE DOMAIN
        manager: CREATE FUNCTION office.lower(int) RETURNS int LANGUAGE sql AS 'SELECT 1' => CREATE FUNCTION
        root:    CREATE TABLE days (mood office.mood DEFAULT 'busy'::office.mood CHECK (mood = 'busy'::office.mood)) => CREATE TABLE
        root:    GRANT ALL ON total, days TO clerk                      => GRANT
        clerk:   SET search_path = office, public                       => SET
        clerk:   SELECT sum, current_schemas(false) FROM total          => 5 | {public}
        clerk:   SELECT lower(1)                                        => ERROR 42883
        clerk:   SELECT 'busy'::office.mood                             => denied
        clerk:   SELECT 1::office.age                                   => denied
        clerk:   CREATE TEMP TABLE mine (row office.total)              => denied
        clerk:   INSERT INTO days DEFAULT VALUES RETURNING *            => busy
    ");
}

#[test]
fn naming_takes_usage_of_the_schema_and_using_takes_only_the_privilege() {
    check("
        manager: CREATE TYPE office.mood AS ENUM ('busy'); CREATE SEQUENCE office.ids => CREATE TYPE; CREATE SEQUENCE
        manager: CREATE FUNCTION office.same(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1' => CREATE FUNCTION
        root:    CREATE TABLE days (id int DEFAULT office.same(nextval('office.ids')::int) CHECK (office.same(id) > 0)) => CREATE TABLE
        root:    GRANT ALL ON days, office.ids TO clerk                 => GRANT
        clerk:   INSERT INTO days DEFAULT VALUES RETURNING id           => 1
        clerk:   SELECT nextval('office.ids')                           => denied
        clerk:   SELECT nextval('office.' || 'ids')                     => denied
        clerk:   SELECT to_regclass('office.ids')                       => denied
        clerk:   CREATE TEMP TABLE mine (mood text CHECK (mood::office.mood IS NULL)) => denied
        clerk:   CREATE TEMP TABLE mine (id int DEFAULT office.same(1)) => denied
        clerk:   CREATE TEMP TABLE mine (id int DEFAULT nextval('office.ids')) => denied
        clerk:   DROP TABLE IF EXISTS office.none                       => denied
        manager: CREATE TABLE office.desks (n int)                      => CREATE TABLE
        clerk:   DO 'DECLARE desk office.desks%ROWTYPE; BEGIN END'      => denied
    ");
}

#[test]
fn a_domains_functions_are_asked_for_whichever_way_a_value_enters_it() {
    check("
        root:  CREATE FUNCTION vet(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 > 0' => CREATE FUNCTION
        root:  REVOKE ALL ON FUNCTION vet FROM PUBLIC                   => REVOKE
        root:  CREATE DOMAIN vetted AS int CHECK (vet(VALUE)); CREATE TABLE cards (n vetted) => CREATE DOMAIN; CREATE TABLE
        clerk: CREATE TEMP TABLE mine (n int); INSERT INTO mine VALUES (1) => CREATE TABLE; INSERT 0 1
        root:  SELECT ('(1)'::cards).n                                  => 1
        clerk: SELECT ('(1)'::cards).n                                  => denied
        clerk: DO 'DECLARE n cards.n%TYPE := 1; BEGIN END'              => denied
        clerk: DO 'DECLARE n cards.n%TYPE; BEGIN END'                   => denied
        clerk: ALTER TABLE mine ALTER n TYPE vetted                     => denied
    ");
}

#[test]
fn the_first_password_does_not_come_back() {
    for removal in ["NULL", "''"] {
        let mut world = World::new();
        let root = world.set_up(&format!("ALTER ROLE ledgerline PASSWORD {removal}"));
        let mut session =
            Session::new(root.engine.clone(), 99, &[("user".into(), "ledgerline".into())]).unwrap();
        let first = Verifier::new("first", vec![0; 16]);
        let claim = world.cluster.block_on(session.claim()).unwrap();
        let login = session.log_in(&claim, &first, async |verifier| Ok(verifier.accepts("first")));
        assert_eq!(world.cluster.block_on(login).unwrap_err().code, "28P01");
    }
}

#[test]
fn a_revoke_reaches_an_open_transaction() {
    check(
        "
        root:    GRANT ALL ON wallets, wallets_id_seq, total TO clerk   => GRANT
        clerk:   PREPARE look AS SELECT count(*) FROM wallets           => PREPARE
        clerk:   BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s     => BEGIN; SAVEPOINT
        clerk:   EXECUTE look                                           => 1
        root:    REVOKE ALL ON wallets, wallets_id_seq FROM clerk       => REVOKE
        clerk:   EXECUTE look                                           => denied
        clerk:   ROLLBACK TO s; UPDATE wallets SET balance = 0          => denied
        clerk:   ROLLBACK TO s; SELECT setval('wallets_id_seq', 1)      => denied
        clerk:   ROLLBACK TO s; LOCK wallets IN ACCESS SHARE MODE       => denied
        clerk:   ROLLBACK TO s                                          => ROLLBACK
        clerk:   TABLE total                                            => 5
        clerk:   COMMIT                                                 => COMMIT
        root:    ALTER ROLE manager SUPERUSER                           => ALTER ROLE
        manager: BEGIN                                                  => BEGIN
        manager: TABLE wallets                                          => 100 | 5
        root:    ALTER ROLE manager NOSUPERUSER                         => ALTER ROLE
        manager: TABLE wallets                                          => denied
        root:    REVOKE ALL ON total FROM clerk; DROP ROLE clerk        => REVOKE; DROP ROLE
        clerk:   TABLE wallets                                          => denied
        staff:   SELECT 1                                               => FATAL 28000
    ",
    );
}

#[test]
fn an_error_shows_values_only_to_those_who_may_read_them() {
    check(
        r#"
        root:  CREATE TABLE cards (id int PRIMARY KEY, number text, pin int CHECK (pin > 0), UNIQUE (number, pin)) => CREATE TABLE
        root:  CREATE TABLE uses (number text, pin int, FOREIGN KEY (number, pin) REFERENCES cards (number, pin)) => CREATE TABLE
        root:  INSERT INTO cards VALUES (1, '4111', 1), (2, '4111', 2); INSERT INTO uses VALUES ('4111', 1) => INSERT 0 2; INSERT 0 1
        root:  GRANT UPDATE, DELETE ON cards, uses TO clerk             => GRANT
        clerk: UPDATE cards SET id = NULL                               => DETAIL 23502 none
        clerk: UPDATE cards SET pin = 0                                 => DETAIL 23514 none
        clerk: UPDATE cards SET pin = 7                                 => DETAIL 23505 none
        clerk: UPDATE uses SET pin = 7                                  => DETAIL 23503 Key is not present in table "cards".
        clerk: DELETE FROM cards                                        => DETAIL 23503 Key is still referenced from table "uses".
        root:  GRANT SELECT ON uses TO clerk                            => GRANT
        clerk: UPDATE uses SET pin = 7                                  => DETAIL 23503 Key (number, pin)=(4111, 7) is not present in table "cards".
        root:  GRANT UPDATE ON wallets TO clerk                         => GRANT
        root:  BEGIN; UPDATE wallets SET balance = 0                    => BEGIN; UPDATE 1
        clerk: SET lock_timeout = 10; UPDATE wallets SET balance = 1    => DETAIL 55P03 A row of table "wallets".
    "#,
    );
}

#[test]
fn rights_are_asked_for_even_when_nothing_would_change() {
    check(
        "
        root:    ALTER TABLE wallets ADD CONSTRAINT rich CHECK (balance > 9) NOT VALID => ALTER TABLE
        clerk:   ALTER TABLE wallets VALIDATE CONSTRAINT rich           => denied
        clerk:   ALTER TABLE wallets ALTER id SET NOT NULL              => denied
        clerk:   ALTER TABLE wallets DROP COLUMN IF EXISTS nothing      => denied
        clerk:   ALTER TABLE wallets SET SCHEMA public                  => denied
        clerk:   CREATE INDEX IF NOT EXISTS wallets_pkey ON wallets (id) => denied
        clerk:   CREATE TABLE IF NOT EXISTS wallets (id int)            => denied
        clerk:   COMMENT ON TABLE wallets IS NULL                       => denied
        clerk:   ALTER SEQUENCE wallets_id_seq INCREMENT 1              => denied
        clerk:   BEGIN; LOCK wallets IN ACCESS SHARE MODE               => denied
        clerk:   ROLLBACK                                               => ROLLBACK
        root:    GRANT INSERT ON wallets TO clerk                       => GRANT
        clerk:   INSERT INTO wallets VALUES (100, 10) ON CONFLICT (id) DO NOTHING => denied
        root:    CREATE SEQUENCE tickets; GRANT UPDATE ON tickets TO clerk => CREATE SEQUENCE; GRANT
        clerk:   SELECT nextval('tickets')                              => 1
        clerk:   SELECT lastval()                                       => denied
        root:    GRANT staff TO manager                                 => GRANT ROLE
        manager: CREATE TABLE office.notes (id int)                     => CREATE TABLE
        manager: ALTER TABLE office.notes OWNER TO staff                => denied
        root:    ALTER TABLE office.notes OWNER TO clerk                => ALTER TABLE
        clerk:   ALTER TABLE office.notes ADD CHECK (id > 0)            => denied
    ",
    );
}

#[test]
fn a_session_may_act_as_a_role_that_it_is_a_member_of() {
    check("
        root:  GRANT SELECT ON wallets TO clerk; GRANT staff TO clerk   => GRANT; GRANT ROLE
        clerk: SET ROLE manager                                         => denied
        clerk: SELECT set_config('role', 'ledgerline', false)           => denied
        clerk: SET ROLE nobody                                          => ERROR 22023
        clerk: SET SESSION AUTHORIZATION staff                          => denied
        clerk: TABLE wallets                                            => 100 | 5
        clerk: SET ROLE staff; RESET ALL                                => SET; RESET
        clerk: SELECT current_user, session_user                        => staff | clerk
        clerk: TABLE wallets                                            => denied
        clerk: BEGIN; RESET ROLE; ROLLBACK                              => BEGIN; RESET; ROLLBACK
        clerk: SHOW role                                                => staff
        clerk: DISCARD ALL                                              => DISCARD ALL
        clerk: BEGIN; SET LOCAL ROLE staff; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; COMMIT => BEGIN; SET; SET; COMMIT
        clerk: TABLE wallets                                            => 100 | 5
        root:  SET SESSION AUTHORIZATION manager                        => SET
        root:  SELECT session_user, current_setting('is_superuser')     => manager | off
        root:  SET ROLE clerk                                           => denied
        root:  CREATE TABLE office.notes (id int)                       => CREATE TABLE
        root:  RESET SESSION AUTHORIZATION                              => RESET
        root:  SELECT current_user, tableowner FROM pg_tables WHERE tablename = 'notes' => root | manager
    ");
}

#[test]
fn a_session_starts_with_the_defaults_of_its_role_and_database() {
    check("
        clerk:   ALTER DATABASE ledgerline SET statement_timeout = 0    => denied
        clerk:   ALTER ROLE manager SET statement_timeout = 0           => denied
        clerk:   ALTER ROLE ALL SET statement_timeout = 0               => denied
        clerk:   ALTER ROLE clerk SET role = manager                    => denied
        clerk:   ALTER ROLE clerk SET statement_timeout = 'soon'        => ERROR 22023
        root:    ALTER DATABASE ledgerline SET statement_timeout = '1s' => ALTER DATABASE
        root:    ALTER DATABASE ledgerline SET search_path = office, public => ALTER DATABASE
        clerk:   ALTER ROLE clerk SET statement_timeout = '2s'          => ALTER ROLE
        clerk:   SHOW statement_timeout                                 => 0
        manager: SELECT current_setting('statement_timeout'), current_schema => 1s | office
        clerk+:  SHOW statement_timeout                                 => 2s
        root:    ALTER ROLE clerk IN DATABASE ledgerline SET statement_timeout = '3s' => ALTER ROLE
        clerk++: SET statement_timeout = 0; RESET statement_timeout     => SET; RESET
        clerk++: SHOW statement_timeout                                 => 3s
        root:    SELECT setconfig FROM pg_db_role_setting WHERE setrole <> 0 ORDER BY setdatabase => {statement_timeout=2s}; {statement_timeout=3s}
        root:    ALTER ROLE clerk RESET ALL; ALTER ROLE clerk IN DATABASE ledgerline RESET statement_timeout => ALTER ROLE; ALTER ROLE
        root:    GRANT staff TO clerk; ALTER ROLE clerk SET role = staff => GRANT ROLE; ALTER ROLE
        clerk+++: SELECT current_setting('statement_timeout'), current_user => 1s | staff
        root:    REVOKE staff FROM clerk                                => REVOKE ROLE
        clerk++++: SELECT current_user                                  => clerk
    ");
}

#[test]
fn a_database_has_privileges_and_new_objects_have_defaults() {
    check("
        root:    CREATE DATABASE shop                                   => CREATE DATABASE
        root:    REVOKE ALL ON DATABASE shop FROM PUBLIC                => REVOKE
        clerk:   GRANT CONNECT ON DATABASE shop TO clerk                => denied
        clerk@shop: SELECT 1                                            => FATAL 42501
        root:    GRANT CONNECT, CREATE ON DATABASE shop TO manager      => GRANT
        root:    SELECT has_database_privilege('manager', 'shop', 'create'), has_database_privilege('clerk', 'shop', 'connect') => t | f
        manager@shop: CREATE SCHEMA own                                 => CREATE SCHEMA
        clerk:   ALTER DEFAULT PRIVILEGES FOR ROLE manager GRANT ALL ON TABLES TO clerk => denied
        manager: GRANT USAGE ON SCHEMA office TO clerk                  => GRANT
        manager: ALTER DEFAULT PRIVILEGES IN SCHEMA office GRANT SELECT ON TABLES TO clerk => ALTER DEFAULT PRIVILEGES
        manager: SELECT defaclobjtype, defaclacl FROM pg_default_acl    => r | {clerk=r/manager}
        manager: CREATE TABLE office.open AS SELECT 1                   => SELECT 1
        manager: ALTER DEFAULT PRIVILEGES IN SCHEMA office REVOKE ALL ON TABLES FROM clerk => ALTER DEFAULT PRIVILEGES
        manager: CREATE TABLE office.shut AS SELECT 2                   => SELECT 1
        clerk:   TABLE office.open                                      => 1
        clerk:   TABLE office.shut                                      => denied
    ");
}

#[test]
fn only_a_superuser_changes_a_limit() {
    check(
        "
        root:    ALTER ROLE clerk SET statement_time_limit = '1s'       => ALTER ROLE
        root:    ALTER ROLE clerk SET statement_memory_limit = '1MB'    => ALTER ROLE
        clerk+:  SET statement_time_limit = 0                           => denied
        clerk+:  SET statement_priority = foreground                    => denied
        clerk+:  SELECT set_config('Statement_Memory_Limit', '1TB', true) => denied
        clerk+:  ALTER ROLE clerk SET statement_memory_limit = '1TB'    => denied
        clerk+:  ALTER ROLE clerk RESET statement_time_limit            => denied
        clerk+:  ALTER ROLE clerk RESET ALL                             => ALTER ROLE
        clerk++: RESET ALL; SET statement_timeout = '1h'                => RESET; SET
        clerk++: SELECT pg_sleep(2)                                     => ERROR 57014
        clerk++: SELECT array_agg(g) FROM generate_series(1, 100000) g  => ERROR 53200
        clerk++: SET temp_file_limit = '1TB'                            => denied
    ",
    );
}

/// Here a session's process id is its place in the order of connecting, after the one that set things up.
#[test]
fn a_role_sees_and_stops_only_its_own_sessions() {
    check("
        root:    BEGIN; UPDATE wallets SET balance = 0; SELECT pg_advisory_lock(1, -2), pg_advisory_xact_lock(4294967298) IS NULL => BEGIN; UPDATE 1; pg_advisory_lock:void | ?column?:bool;  | f
        clerk:   SELECT pg_backend_pid()                                => 3
        manager: BEGIN; SELECT 1 / 0                                    => ERROR 22012
        clerk+:  SELECT usename, state, left(query, 14) FROM pg_stat_activity ORDER BY pid => root | NULL | <insufficient ; clerk | idle | SELECT pg_back; manager | NULL | <insufficient ; clerk | active | SELECT usename
        clerk:   SELECT pid, locktype, relation::regclass, classid, objid, objsubid, granted FROM pg_locks ORDER BY 2, 6 => 2 | advisory | NULL | 1 | 2 | 1 | t; 2 | advisory | NULL | 1 | 4294967294 | 2 | t; 2 | relation | wallets | NULL | NULL | NULL | t; 2 | tuple | wallets | NULL | NULL | NULL | t; 2 | virtualxid | NULL | NULL | NULL | NULL | t
        clerk:   SELECT pg_cancel_backend(5), pg_cancel_backend(99)     => t | f
        clerk:   SELECT pg_cancel_backend(pg_backend_pid())             => ERROR 57014
        clerk:   SELECT pg_terminate_backend(4)                         => denied
        ledgerline: GRANT pg_monitor, pg_signal_backend TO clerk        => GRANT ROLE
        clerk:   SELECT state, xact_start <= query_start FROM pg_stat_activity WHERE pid IN (2, 4) ORDER BY pid => idle in transaction | t; idle in transaction (aborted) | NULL
        clerk:   SELECT pg_cancel_backend(4)                            => t
        clerk:   SELECT pg_cancel_backend(2)                            => denied
    ");
}

#[test]
fn connection_limits_count_the_sessions_of_all_gateways() {
    check(
        "
        root:      ALTER ROLE clerk CONNECTION LIMIT 1                  => ALTER ROLE
        clerk:     ALTER ROLE clerk CONNECTION LIMIT -1                 => denied
        clerk+:    SELECT 1                                             => FATAL 53300
        root:      ALTER DATABASE ledgerline CONNECTION LIMIT 3         => ALTER DATABASE
        manager:   ALTER DATABASE ledgerline CONNECTION LIMIT -1        => denied
        manager+:  SELECT 1                                             => FATAL 53300
        root+:     SELECT datconnlimit FROM pg_database                 => 3
    ",
    );
}

#[test]
fn a_wait_for_a_row_names_its_holder() {
    let mut world = World::new();
    let (mut operator, mut holder, mut waiter) = (world.set_up(SETUP), world.connect(), world.connect());
    world.ask(&mut holder, "BEGIN; SELECT FROM wallets FOR UPDATE");
    let look_and_cancel = async {
        operator.wait(200).await;
        let text = "SELECT pid, wait_event, pg_blocking_pids(pid), pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
        operator.ask(text).await
    };
    let both = futures_util::future::join(waiter.ask("UPDATE wallets SET balance = 0"), look_and_cancel);
    assert_eq!(world.cluster.block_on(both), ("ERROR 57014".into(), "3 | tuple | {2} | t".into()));
}

#[test]
fn a_superuser_that_is_demoted_cannot_raise_its_limits() {
    check(
        "
        ledgerline: ALTER ROLE manager SUPERUSER => ALTER ROLE
        manager: SET statement_memory_limit = '2GB' => SET
        manager+: BEGIN => BEGIN
        manager+: SELECT 1 => 1
        ledgerline: ALTER ROLE manager NOSUPERUSER => ALTER ROLE
        manager: SET statement_memory_limit = '3GB' => denied
        manager: SELECT set_config('statement_time_limit', '0', false) => denied
        manager+: SET LOCAL statement_memory_limit = '3GB' => denied",
    );
}

#[test]
fn an_owner_is_told_that_it_cannot_give_up_a_privilege() {
    check(
        "
        manager: CREATE TABLE office.audit (line text) => CREATE TABLE
        manager: REVOKE UPDATE, DELETE ON office.audit FROM manager => ERROR 0A000
        ledgerline: REVOKE ALL ON ALL TABLES IN SCHEMA office FROM clerk, manager => ERROR 0A000
        ledgerline: REVOKE ALL ON wallets FROM ledgerline, manager => REVOKE",
    );
}

/// The session never pauses here, as when a statement arrives together with the end of a COPY's data.
#[test]
fn a_revoke_during_a_copy_counts_for_the_statement_behind_it() {
    let mut world = World::new();
    let mut admin =
        world.set_up(&format!("{SETUP}; CREATE TABLE notes (n int); GRANT ALL ON notes TO clerk"));
    let mut clerk = world.connect_as("clerk");
    for _ in 0..20 {
        assert_eq!(world.ask(&mut admin, "GRANT SELECT ON wallets TO clerk"), "GRANT");
        assert_eq!(world.ask(&mut clerk, "BEGIN"), "BEGIN");
        assert_eq!(world.ask(&mut clerk, "SELECT balance FROM wallets WHERE id = 100"), "5");
        assert_eq!(world.ask(&mut clerk, "COPY notes FROM STDIN"), "COPY 0");
        assert_eq!(world.ask(&mut admin, "REVOKE SELECT ON wallets FROM clerk"), "REVOKE");
        assert_eq!(world.ask(&mut clerk, "SELECT balance FROM wallets WHERE id = 100"), "ERROR 42501");
        assert_eq!(world.ask(&mut clerk, "ROLLBACK"), "ROLLBACK");
    }
}

#[test]
fn a_name_that_is_no_role_is_nobody() {
    check(
        "
        clerc:  SELECT 1                                                => FATAL 28000
        public: SELECT 1                                                => FATAL 28000
        root:   DROP ROLE clerk                                         => DROP ROLE
        clerk:  TABLE wallets                                           => FATAL 28000
        root:   ALTER VIEW total OWNER TO clerk                         => ERROR 42704
    ",
    );
}

#[test]
fn a_view_of_verifiers_needs_its_owners_right() {
    check(
        "
        root:  CREATE VIEW secrets AS SELECT count(*) > 0 AS has FROM pg_authid => CREATE VIEW
        root:  SELECT has FROM secrets                                  => t
        root:  ALTER VIEW secrets OWNER TO clerk                        => ALTER VIEW
        root:  SELECT has FROM secrets                                  => ERROR 42501
        root:  SELECT has_table_privilege('pg_authid', 'SELECT')        => t
        clerk: SELECT has_table_privilege('pg_authid', 'SELECT')        => f
        clerk: SELECT has_column_privilege('pg_authid', 'rolpassword', 'SELECT') => f
    ",
    );
}

#[test]
fn a_change_of_names_stops_only_those_who_lose_by_it() {
    for (change, query, answer) in [
        ("ALTER FUNCTION fee RENAME TO old_fee", "SELECT peek()", "ERROR 40001"),
        ("ALTER TABLE fees RENAME TO old_fees", "SELECT peek()", "ERROR 40001"),
        ("ALTER TABLE fees SET SCHEMA lobby", "SELECT peek()", "ERROR 40001"),
        ("ALTER VIEW total SET SCHEMA cellar", "TABLE total", "ERROR 42501"),
        ("ALTER VIEW total SET SCHEMA lobby", "TABLE total", "5"),
        ("ALTER VIEW total RENAME TO old_total", "TABLE total", "5"),
        ("ALTER TABLE wallets SET SCHEMA cellar", "TABLE total", "5"),
        ("CREATE OR REPLACE FUNCTION rate() RETURNS int RETURN 6", "SELECT rate()", "5"),
    ] {
        check(&format!("
            root:  CREATE SCHEMA cellar; CREATE SCHEMA lobby            => CREATE SCHEMA; CREATE SCHEMA
            root:  GRANT USAGE ON SCHEMA lobby TO PUBLIC; GRANT SELECT ON total TO clerk => GRANT; GRANT
            root:  CREATE TABLE fees AS SELECT 5 AS cents               => SELECT 1
            root:  CREATE FUNCTION rate() RETURNS int RETURN 5          => CREATE FUNCTION
            root:  CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'TABLE fees' => CREATE FUNCTION
            root:  CREATE FUNCTION peek() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT fee() FROM generate_series(1, 1)' => CREATE FUNCTION
            clerk: BEGIN                                                => BEGIN
            clerk: TABLE total                                          => 5
            clerk: {query}                                              => 5
            root:  DO $$BEGIN {change}; END$$                           => DO
            clerk: {query}                                              => {answer}
        "));
    }
}

#[test]
fn whatever_takes_a_right_away_reaches_an_open_transaction() {
    for (change, query) in [
        ("DROP VIEW total", "TABLE total"),
        ("CREATE OR REPLACE VIEW total AS SELECT 0::bigint AS sum", "TABLE total"),
        ("ALTER VIEW total OWNER TO manager", "TABLE total"),
        ("ALTER FUNCTION peek SECURITY INVOKER", "SELECT peek()"),
        ("CREATE OR REPLACE FUNCTION is_open() RETURNS bool RETURN false", "TABLE fees"),
        ("GRANT staff TO clerk", "TABLE fees"),
    ] {
        check(&format!("
            root:  CREATE FUNCTION peek() RETURNS int SECURITY DEFINER RETURN (SELECT balance FROM wallets) => CREATE FUNCTION
            root:  CREATE FUNCTION is_open() RETURNS bool RETURN true   => CREATE FUNCTION
            root:  CREATE TABLE fees AS SELECT 5 AS cents               => SELECT 1
            root:  ALTER TABLE fees ENABLE ROW LEVEL SECURITY; GRANT SELECT ON fees, total TO clerk => ALTER TABLE; GRANT
            root:  CREATE POLICY open ON fees USING (is_open())         => CREATE POLICY
            root:  CREATE POLICY shut ON fees AS RESTRICTIVE TO staff USING (false) => CREATE POLICY
            clerk: BEGIN                                                => BEGIN
            clerk: {query}                                              => 5
            root:  DO $$BEGIN {change}; END$$                           => DO
            clerk: {query}                                              => ERROR 40001
        "));
    }
}
