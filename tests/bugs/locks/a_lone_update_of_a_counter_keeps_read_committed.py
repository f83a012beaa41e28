"""S2: at PostgreSQL's READ COMMITTED, the trigger of a lone counter update takes FOR UPDATE and then misses the last holder's commit.

It stores a wrong count. Inside BEGIN the same statement is right, as docs/read-committed.md promises.
Cause: `plan_and_run` (crates/sql/session/src/session/run.rs) turns a lone statement with deltas into snapshot isolation, since "with one statement
the levels are alike". `must_see_sharers` (crates/sql/executor/src/execute/lock.rs) then no longer holds for its routines.
Fix: ask the session's level there, or keep READ COMMITTED for a statement that has triggers.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    use_read_committed(s)
    a, b = sessions(s, 2)
    a.must("CREATE TABLE carts (id int PRIMARY KEY)", "CREATE TABLE items (cart int REFERENCES carts)", "CREATE TABLE totals (items bigint)",
           "CREATE TABLE rounds (id int PRIMARY KEY, n int)", "INSERT INTO carts VALUES (1)", "INSERT INTO rounds VALUES (1, 0)", """
        CREATE FUNCTION settle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            PERFORM FROM carts WHERE id = 1 FOR UPDATE;
            INSERT INTO totals SELECT count(*) FROM items WHERE cart = 1;
            RETURN NULL;
        END $$""", "CREATE TRIGGER settle AFTER UPDATE ON rounds FOR EACH STATEMENT EXECUTE FUNCTION settle()")
    a.must("BEGIN", "INSERT INTO items VALUES (1)")
    settled = b.waiting("UPDATE rounds SET n = n + 1 WHERE id = 1")
    a.must("COMMIT")
    assert settled.result(10) == 1
    expect(a("SELECT items FROM totals"), 1, what="the items that were counted under the lock")
