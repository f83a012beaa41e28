//! Who may do what. Each line is a user or `user@database`, a statement and its answer.
//! Another `+` after the user means another connection.

mod support;

use std::collections::BTreeMap;
use std::time::Duration;

use session::{Session, Verifier};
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
    world.cluster.block_on(clerk.session.log_in(&initial, async |_| Ok(true))).unwrap();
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
        let snapshot = world.ask(&mut root, "SELECT pg_export_snapshot()");
        world.ask(&mut root, withdrawal);
        for statement in ["TABLE wallets", "INSERT INTO wallets VALUES (1, 1)", "COPY wallets TO STDOUT"] {
            world.ask(
                &mut clerk,
                &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot}'"),
            );
            assert_eq!(world.ask(&mut clerk, statement), "ERROR 42501", "{statement} after {withdrawal}");
            world.ask(&mut clerk, "ROLLBACK");
        }
    }
}

#[test]
fn a_snapshot_from_before_a_role_does_not_make_it_a_superuser() {
    let mut world = World::new();
    let mut root = world.set_up(SETUP);
    let snapshot = world.ask(&mut root, "SELECT pg_export_snapshot()");
    world.ask(&mut root, "CREATE USER newcomer");
    let text = format!(
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot}'; TABLE wallets"
    );
    let mut newcomer = world.connect_as("newcomer");
    assert_eq!(world.ask(&mut newcomer, &text), "ERROR 42501");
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
        clerk:   SELECT pid, locktype, relation::regclass, classid, objid, objsubid, granted FROM pg_locks ORDER BY 2, 6 => 2 | advisory | NULL | 1 | 2 | 1 | t; 2 | advisory | NULL | 1 | 4294967294 | 2 | t; 2 | tuple | wallets | NULL | NULL | NULL | t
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
