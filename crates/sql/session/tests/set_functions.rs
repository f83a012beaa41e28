//! Set-returning functions in SQL, which a query binds as subqueries, as a locking statement does at PostgreSQL's READ COMMITTED.

use crate::support::World;
use crate::support::story::tell_at;

const SETUP: &str = "ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql';
    CREATE DOMAIN small AS int CHECK (VALUE < 25);
    CREATE TABLE jobs (id int PRIMARY KEY, team int, t text); INSERT INTO jobs VALUES (1, 1, 'a'), (2, 2, 'B'), (3, NULL, NULL);
    CREATE TABLE workers (id int PRIMARY KEY, team int); INSERT INTO workers VALUES (10, 1), (11, 1), (20, 2), (30, 3);
    CREATE TYPE pair AS (n numeric(5, 1), s text);
    CREATE FUNCTION staff(t int) RETURNS SETOF workers LANGUAGE sql STABLE AS 'SELECT * FROM workers WHERE team = t'";

#[test]
fn an_inlined_function_gives_the_rows_of_a_call() {
    let inlined = [
        ("(t int) RETURNS SETOF int", "SELECT id FROM workers WHERE team = t", "f(j.team) w"),
        ("(team int) RETURNS SETOF int", "SELECT id + team FROM workers WHERE team = f.team", "f(j.team) w"),
        (
            "(int, int DEFAULT 1) RETURNS SETOF text",
            "SELECT id FROM workers WHERE team >= $1 ORDER BY id DESC LIMIT $2",
            "f(j.team) w",
        ),
        ("() RETURNS SETOF bigint", "SELECT count(*) FROM workers GROUP BY team", "f() w"),
        ("(t int) RETURNS TABLE (a int, b text)", "SELECT t, 'x' UNION ALL SELECT NULL, NULL", "f(j.team) w"),
        ("(t int, OUT only_one int) RETURNS SETOF int", "VALUES (t), (t + 1)", "f(j.team) w"),
        ("(t int) RETURNS SETOF pair", "SELECT id / 3.0, t FROM workers", "f(j.team) w"),
        (
            "(t int) RETURNS SETOF record",
            "SELECT id, t FROM workers WHERE team = t",
            "f(j.team) w (a int, b int)",
        ),
        ("(t int) RETURNS SETOF small", "SELECT id FROM workers WHERE team = t", "f(j.team) w"),
        ("(t int) RETURNS SETOF small", "SELECT id FROM workers WHERE team > t", "f(j.team) w"),
        ("(r jobs) RETURNS SETOF int", "SELECT id + r.id FROM workers WHERE team = (r).team", "f(j) w"),
        ("(r jobs) RETURNS SETOF jobs", "SELECT r.*", "f(j) w"),
        ("(s text) RETURNS SETOF bool", "SELECT s < 'b' AND s > 'A'", "f(j.t COLLATE \"en-x-icu\") w"),
        ("(VARIADIC ts int[]) RETURNS SETOF int", "SELECT unnest(ts)", "f(j.id, j.team) w"),
        (
            "(t int) RETURNS SETOF int",
            "WITH c AS MATERIALIZED (SELECT id + t AS n FROM workers) SELECT n FROM c",
            "f(j.team) w",
        ),
        ("(t int) RETURNS SETOF int", "SELECT (SELECT max(id) FROM workers WHERE team <= t)", "f(j.team) w"),
        (
            "(t int) RETURNS SETOF int",
            "SELECT a.id + b.id + t FROM staff(t) a, staff(t + 1) b",
            "f(j.team) w",
        ),
        // Neither the statement's WITH query nor its columns are in sight.
        ("(t int) RETURNS SETOF int", "SELECT id + t FROM workers", "f(j.id) w"),
    ];
    let called = [
        ("(t int) RETURNS SETOF int STRICT", "SELECT coalesce(t, 0)", "f(j.team) w"),
        ("(t int) RETURNS SETOF int SECURITY DEFINER", "SELECT t", "f(j.team) w"),
        ("(t int) RETURNS SETOF int SET timezone = 'UTC'", "SELECT t", "f(j.team) w"),
        ("(t int) RETURNS SETOF int", "SELECT 1; SELECT t", "f(j.team) w"),
        ("(t int) RETURNS SETOF int", "SELECT t", "f(j.team) WITH ORDINALITY w"),
        ("(t int) RETURNS SETOF int", "SELECT t", "f((SELECT j.team)) w"),
        ("(t int) RETURNS SETOF bigint", "SELECT sum(t) FROM workers", "f(j.team) w"),
        ("(t int) RETURNS SETOF workers", "SELECT w FROM workers w WHERE team = t", "f(j.team) w"),
        ("(t int) RETURNS SETOF int", "SELECT id FROM workers FOR UPDATE", "f(j.team) w"),
        (
            "(t int) RETURNS SETOF int",
            "SELECT t UNION ALL SELECT n FROM (SELECT WHERE t > 0 OFFSET 0) z, LATERAL (SELECT * FROM f(t - 1) WHERE t > 0) r (n)",
            "f(j.team) w",
        ),
    ];
    let mut world = World::new();
    world.set_up(SETUP);
    let mut connection = world.connect();
    let mut ask = |text: &str| world.cluster.block_on(connection.ask(text));
    for (cases, is_inlined) in [(&inlined[..], true), (&called[..], false)] {
        for (header, body, call) in cases {
            let made = ask(&format!(
                "DROP FUNCTION IF EXISTS f; CREATE FUNCTION f{header} LANGUAGE sql STABLE AS $${body}$$"
            ));
            assert!(!made.starts_with("ERROR"), "{body}: {made}");
            let query = format!(
                "WITH workers AS (SELECT 0 AS id) SELECT j.id, w::text FROM jobs j LEFT JOIN {call} ON true ORDER BY 1, 2"
            );
            let locking = format!("{query} FOR UPDATE OF j");
            let answers = [ask(&locking), ask(&query)];
            let plan = ask(&format!("EXPLAIN {locking}"));
            assert_eq!(!plan.contains("f("), is_inlined, "{body}: {plan}");
            if is_inlined {
                // A volatile function is always called.
                ask("ALTER FUNCTION f VOLATILE");
            }
            assert!(ask(&format!("EXPLAIN {query}")).contains("f("), "{body}");
            assert_eq!(answers, [ask(&query), ask(&query)], "{body}");
        }
    }
}

#[test]
fn an_inlined_function_keeps_the_rights_the_names_and_the_locks_of_a_call() {
    let setup = format!(
        "{SETUP}; CREATE USER ann; GRANT SELECT, UPDATE ON jobs TO ann;
        CREATE SCHEMA other; CREATE TABLE other.workers AS SELECT 99 AS id, 1 AS team;
        CREATE FUNCTION ids(t int) RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT id FROM workers WHERE team = t';
        CREATE VIEW teams AS SELECT j.id AS job, w.id FROM jobs j, ids(j.team) w (id); GRANT SELECT, UPDATE ON teams TO ann;
        CREATE FUNCTION bound(t int) RETURNS SETOF int LANGUAGE sql STABLE BEGIN ATOMIC SELECT id FROM workers WHERE team = t; END;
        CREATE FUNCTION take(crew int, job int) RETURNS int LANGUAGE sql AS 'SELECT w.id + job FROM jobs j, staff(crew) w WHERE j.id = job FOR UPDATE'"
    );
    tell_at(
        "READ COMMITTED",
        &setup,
        "
        ann SELECT id FROM teams WHERE job = 2 FOR UPDATE => ERROR 42501
        a GRANT SELECT (id) ON workers TO ann
        ann SELECT id FROM teams WHERE job = 2 FOR UPDATE => ERROR 42501
        a GRANT SELECT ON workers TO ann
        ann BEGIN
        ann SELECT id FROM teams WHERE job = 2 FOR UPDATE => 20
        a SELECT id FROM workers WHERE id = 20 FOR UPDATE NOWAIT => 20
        a SELECT id FROM jobs WHERE id = 2 FOR UPDATE NOWAIT => ERROR 55P03
        ann COMMIT
        a ALTER TABLE workers ENABLE ROW LEVEL SECURITY; CREATE POLICY odd ON workers USING (id % 2 = 1)
        ann SELECT id FROM teams WHERE job = 1 FOR UPDATE => 11
        a REVOKE EXECUTE ON FUNCTION ids FROM PUBLIC
        ann SELECT id FROM teams WHERE job = 1 FOR UPDATE => ERROR 42501
        a SELECT take(2, 1) => 21
        a PREPARE pick (int) AS SELECT id FROM teams WHERE job = $1 ORDER BY id FOR UPDATE
        a EXECUTE pick(1) => 10; 11
        a SET search_path = other, public
        a EXECUTE pick(1) => 99
        a SELECT w FROM jobs j, bound(j.team) w WHERE j.id = 2 FOR UPDATE => 20
        a RESET search_path
        a EXECUTE pick(1) => 10; 11
        b CREATE OR REPLACE FUNCTION ids(t int) RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT 7'
        a EXECUTE pick(1) => 7",
    );
}
