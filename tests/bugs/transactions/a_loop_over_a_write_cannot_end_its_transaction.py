"""S2: a procedure may COMMIT or ROLLBACK inside a loop over DELETE or INSERT … RETURNING, which PostgreSQL refuses with 55000.

The first COMMIT then deletes all of the queue, so a failure in the second round leaves the other jobs neither queued nor done.
Promise: D50.
Cause: `end_transaction` (crates/sql/executor/src/routine/suspend.rs) does not ask whether an enclosing loop's query writes.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    client = Session(s.url)
    client.must("CREATE TABLE queue AS SELECT generate_series(1, 5) AS id", "CREATE TABLE done (id int, slot int UNIQUE)")
    told = client("""DO $$ DECLARE job int; BEGIN
        FOR job IN DELETE FROM queue RETURNING id LOOP INSERT INTO done VALUES (job, 1); COMMIT; END LOOP; END $$""")
    expect_all(("the error", told, "55000", "0A000"),
               ("jobs that are queued or done", client("SELECT count(*) + (SELECT count(*) FROM done) FROM queue"), 5))
