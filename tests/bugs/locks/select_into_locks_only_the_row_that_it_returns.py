"""S2: in PL/pgSQL, SELECT ... INTO ... FOR UPDATE SKIP LOCKED locks every free row and returns one, so the next worker is told that the queue is empty.

PostgreSQL locks a row when it is fetched. The same happens under an outer LIMIT. docs/sql.md admits it only for cursors.
Cause: `Execution::lock` (crates/sql/executor/src/execute/lock.rs) sizes its batch by its own LIMIT alone, and knows nothing of `Wanted::First`.
Fix: pass the number of rows that are wanted down to it.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    a, b = sessions(s, 2)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs VALUES (1), (2), (3)", """
        CREATE FUNCTION next_job() RETURNS int LANGUAGE plpgsql AS $$
        DECLARE job int;
        BEGIN SELECT id INTO job FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED; RETURN job; END $$""", "BEGIN")
    time.sleep(0.3)
    expect((a("SELECT next_job()"), b("SELECT next_job()")), (1, 2), what="the jobs of two workers")
