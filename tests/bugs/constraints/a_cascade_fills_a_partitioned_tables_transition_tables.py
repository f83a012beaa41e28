"""S2: when a foreign key's action changes a partitioned table, that table's statement triggers get empty transition tables.

A trigger that archives deleted tickets, or keeps their total, silently misses every row of a cascade. The statement triggers of the partitions fire
instead, which they do not in PostgreSQL.

Promise: D50, and routines.md ("the actions of foreign keys fire triggers too").
Cause: crates/sql/executor/src/write/foreign.rs begins an operation for the partitioned table, which has no rows, and another for each partition's
copy of the key. `Transitions::note` in routine/transition.rs files each row under its partition alone.
Shown 3 of 3. It holds with ON_POSTGRES=1, and with CONTROL=1, in which the table has no partitions.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    tickets = "CREATE TABLE tickets (id int, show int REFERENCES shows ON DELETE CASCADE ON UPDATE CASCADE)"
    partitions = " PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF tickets FOR VALUES FROM (0) TO (10); CREATE TABLE rest PARTITION OF tickets DEFAULT"
    a.must("CREATE TABLE shows (id int PRIMARY KEY)", tickets + ("" if os.environ.get("CONTROL") else partitions),
           "CREATE TABLE history (what text, id int)",
           "CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO history SELECT TG_OP, id FROM was; RETURN NULL; END'",
           "CREATE TRIGGER gone AFTER DELETE ON tickets REFERENCING OLD TABLE was EXECUTE FUNCTION keep()",
           "CREATE TRIGGER changed AFTER UPDATE ON tickets REFERENCING OLD TABLE was EXECUTE FUNCTION keep()",
           "INSERT INTO shows VALUES (1), (2)", "INSERT INTO tickets VALUES (1, 1), (11, 1), (2, 2), (12, 2)",
           "DELETE FROM shows WHERE id = 1", "UPDATE shows SET id = 3")
    kept = lambda what: a("SELECT array_agg(id ORDER BY id) FROM history WHERE what = %s", [what])
    expect_all(("the history of ON DELETE CASCADE", kept("DELETE"), [1, 11]), ("the history of ON UPDATE CASCADE", kept("UPDATE"), [2, 12]))
