"""S1: at READ COMMITTED, a table under ACCESS EXCLUSIVE is still written by functions, DO, triggers and cascades, so "lock it, copy it, truncate it" loses acknowledged rows.

docs/read-committed.md says that LOCK TABLE works in every mode, and admits that the statements in routines take no table locks.
crates/sql/executor/src/table_locks.rs, `lock_for_statement`, is called only for the client's own statement, and `row_uses` has no table that a cascade reaches.
Fix: take the writer's lock in execute/routine/query.rs, `run_program`, and in execute/foreign.rs.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _scenes import read_committed

with server() as s:
    a, b = read_committed(s)
    a.must("CREATE TABLE events (id int PRIMARY KEY, n int); INSERT INTO events VALUES (1, 0), (2, 0)",
           "CREATE TABLE log (event int REFERENCES events ON DELETE CASCADE); INSERT INTO log VALUES (1)",
           "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (NULL); RETURN NULL; END'",
           "CREATE TRIGGER note AFTER UPDATE ON events FOR EACH ROW EXECUTE FUNCTION note()",
           "CREATE TABLE archive (event int)", "BEGIN; LOCK TABLE log; INSERT INTO archive TABLE log")
    b.must("SET lock_timeout = '500ms'")
    assert b("INSERT INTO log VALUES (NULL)") == "55P03"
    in_do = b("DO 'BEGIN INSERT INTO log VALUES (2); END'")
    expect_all(
        ("an INSERT in DO", in_do, "55P03"),
        ("an INSERT by a trigger", b("UPDATE events SET n = 1 WHERE id = 2"), "55P03"),
        ("a DELETE by a cascade", b("DELETE FROM events WHERE id = 1"), "55P03"),
        ("what the holder sees", a.rows("SELECT event FROM log"), [(1,)]),
        ("an acknowledged row is truncated and not archived", in_do == -1 and a("TRUNCATE log; COMMIT") == -1, False),
    )
