"""S2: ON DELETE SET NULL passes by a partitioned table's guard that reads its transition table, and fires the statement triggers of its partitions.

Promise: D50.
Cause: crates/sql/executor/src/write/foreign.rs runs an action as a statement on each partition, and not as one on the table that has the key.
Shown 3 of 3. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE fans (id int PRIMARY KEY)", "CREATE TABLE calls (name text)",
           "CREATE TABLE orders (fan int REFERENCES fans ON DELETE SET NULL, state text) PARTITION BY LIST (state)",
           "CREATE TABLE unpaid PARTITION OF orders FOR VALUES IN ('unpaid')", "CREATE TABLE paid PARTITION OF orders FOR VALUES IN ('paid')",
           "INSERT INTO fans VALUES (1), (2)", "INSERT INTO orders VALUES (1, 'paid'), (2, 'unpaid')",
           """CREATE FUNCTION guard() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  IF EXISTS (SELECT FROM changed WHERE state = 'unpaid' AND fan IS NULL) THEN RAISE 'nobody would owe this order'; END IF;
                  RETURN NULL;
              END $$""",
           "CREATE TRIGGER guard AFTER UPDATE ON orders REFERENCING NEW TABLE changed EXECUTE FUNCTION guard()",
           "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO calls VALUES (TG_TABLE_NAME); RETURN NULL; END'",
           "CREATE TRIGGER note AFTER UPDATE ON paid EXECUTE FUNCTION note()", "DELETE FROM fans WHERE id = 1")
    expect_all(("the calls of a partition's statement trigger", a.rows("TABLE calls"), []),
               ("deleting a fan who owes", a("DELETE FROM fans WHERE id = 2"), "P0001"))
