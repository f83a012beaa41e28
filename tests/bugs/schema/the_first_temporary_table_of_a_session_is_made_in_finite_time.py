"""S4: CREATE TEMP TABLE spins for ever if it is the session's first, and its routine has been running for a moment, or its snapshot cannot move.

`Difference::lock` (crates/sql/executor/src/ddl/difference.rs) calls `catch_up_with_schema`, and so has the statement run again,
whenever it has taken a new lock. It relies on the next run asking for the same ones, "none being named after a new oid". But the key of
the table's name has the oid of the new temporary schema, which is another at each run. Each run also takes more locks and oids.

Fix: name those locks without the new oid (or take none within a schema that is itself new), and bound the number of runs.
"""
# Slow set: takes long.
from rig import *

with server() as s:
    other, cases = Session(s.url), []
    other.must("CREATE TABLE t (k int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 1)")

    session = Session(s.url)
    session.must("SET statement_timeout = '20s'")
    cases.append(("after a second in a routine", session("DO $$ BEGIN PERFORM pg_sleep(1); CREATE TEMP TABLE scratch (a int); END $$"), -1))

    session = Session(s.url)
    session.must("SET statement_timeout = '20s'", "BEGIN", "SELECT * FROM t")
    other.must("UPDATE t SET v = 2", "CREATE TABLE unrelated ()")
    cases.append(("after others have changed a row that was read, and the schema", session("CREATE TEMP TABLE scratch (a int)"), -1, "40001"))
    expect_all(*cases)
