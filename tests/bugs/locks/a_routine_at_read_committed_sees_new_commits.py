"""S2: at PostgreSQL's READ COMMITTED, a volatile routine never sees what is committed while it runs, so a loop that waits for a flag hangs.

docs/read-committed.md admits that a routine's statements share their caller's snapshot. docs/promises.md says that each statement is fresh.
Cause: `Activation::execute` (crates/sql/executor/src/execute/routine/query.rs) takes no new snapshot.
Fix: renew the snapshot before each statement of a volatile routine that is called by DO or CALL, or whose caller has no more to read.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    use_read_committed(s)
    a, b = sessions(s, 2)
    a.must("CREATE TABLE flags (is_up bool)", "INSERT INTO flags VALUES (false)", "SET statement_timeout = '5s'")
    waited = a.waiting("DO $$ BEGIN LOOP EXIT WHEN (SELECT is_up FROM flags); PERFORM pg_sleep(0.05); END LOOP; END $$")
    b.must("UPDATE flags SET is_up = true")
    expect(waited.result(20), -1, what="a loop that waits for the flag")
