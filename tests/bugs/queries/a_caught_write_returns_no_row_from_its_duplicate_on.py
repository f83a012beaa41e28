"""S2: A caught `RETURN QUERY INSERT` returns a row that broke the primary key, and those after it, if a later row fails too. One in `WITH` returns none of its earlier rows.

Promise: D50. The extra rows came with 4f077a4e: 0.4.0 returns no row in any of these cases, which is wrong too.
journal/bugs/a-caught-write-returned-no-rows.md leaves both, but no test or known issue has them.
Cause: keys are checked only after all rows are made, so `Returned::before_failure` (crates/sql/executor/src/write/returned.rs) keeps unchecked rows.
Seen every time. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

WRITES = ["INSERT INTO t VALUES (5), (1), (6), (NULL) RETURNING id", "WITH added AS (INSERT INTO t VALUES (5), (1), (6) RETURNING id) TABLE added"]

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)",
           """CREATE FUNCTION caught(command text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY EXECUTE command;
              EXCEPTION WHEN integrity_constraint_violation THEN RETURN NEXT -1; END $$""")
    expect_all(*[(write, a("SELECT array_agg(id) FROM caught(%s) id", [write]), [5, -1]) for write in WRITES])
