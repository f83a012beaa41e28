"""S2: PL/pgSQL's `EXECUTE … INTO` stops its query after one row, so the other rows' function calls are not made, and ROW_COUNT is 1.

Only a static `SELECT INTO` stops early in PostgreSQL. `Activation::run` in crates/sql/executor/src/execute/routine/interpret.rs asks for
`Wanted::First` for both kinds.
Fix: for a dynamic query, keep the first row and run on to the end.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("CREATE TABLE jobs (id int)", "INSERT INTO jobs VALUES (1), (2), (3)", "CREATE TABLE done (id int)",
             "CREATE FUNCTION work(job int) RETURNS int LANGUAGE sql AS 'INSERT INTO done VALUES (job) RETURNING id'",
             """CREATE FUNCTION work_all() RETURNS int LANGUAGE plpgsql AS $$DECLARE first int; total int;
                BEGIN EXECUTE 'SELECT work(id) FROM jobs' INTO first; GET DIAGNOSTICS total = ROW_COUNT; RETURN total; END$$""")
    expect_all(("ROW_COUNT", sql("SELECT work_all()"), 3), ("the jobs that were done", sql("SELECT count(*) FROM done"), 3))
