"""S4: At PostgreSQL's READ COMMITTED, a DO block or routine never ends if it locks a table in a part that fails, catches the error, and then locks that table again.

Writes, `LOCK TABLE` and most changes of schema take such a lock, and the second must be one of the last two.
So an ordinary migration hangs, with no rival and no fault: "add a unique index, or a plain one
if there are duplicates". The gateway runs the statement again and again, until somebody cancels it.

Promise: D296 and D50 (exception handlers work as in PostgreSQL), and D92.

Cause: `table_locks::lock` (crates/sql/context/src/table_locks.rs) has the whole statement run again whenever the lock is newer than the
snapshot, and counts on finding it held in the next run. But `Activation::guarded` (crates/sql/executor/src/routine/exception.rs) rolls
back to its savepoint, which gives the lock up. So in every run the second request gets a new grant, and `catch_up_with_sharers` has no bound.

Seen 3 of 3. Control: it holds with ON_POSTGRES=1, and with CONTROL=1, which leaves the database at Ledgerline's own READ COMMITTED.
"""
# Expected to fail until its bug is fixed.
from rig import *

BODIES = {
    "a unique index, or else a plain one":
        "CREATE UNIQUE INDEX ON t (v); EXCEPTION WHEN unique_violation THEN CREATE INDEX ON t (v);",
    "a check, or else one that is not valid":
        "ALTER TABLE t ADD CHECK (v > 5); EXCEPTION WHEN check_violation THEN ALTER TABLE t ADD CHECK (v > 5) NOT VALID;",
    "NOT NULL, after filling the gaps if need be":
        "ALTER TABLE t ALTER v SET NOT NULL; EXCEPTION WHEN not_null_violation THEN UPDATE t SET v = 0; ALTER TABLE t ALTER v SET NOT NULL;",
    "a write that fails, and then a new column":
        "INSERT INTO t VALUES (1, 1); EXCEPTION WHEN unique_violation THEN ALTER TABLE t ADD w int;",
    "a loop that reloads a table, and skips a bad batch":
        "FOR n IN 0..1 LOOP BEGIN TRUNCATE t; INSERT INTO t VALUES (1, 1 / n); EXCEPTION WHEN division_by_zero THEN NULL; END; END LOOP;",
}

with server(gateways=1) as s:
    admin, cases = Session(s.url), []
    if not os.environ.get("CONTROL"):
        admin.must(f"ALTER DATABASE {admin('SELECT current_database()')} SET ledgerline.read_committed = 'postgresql'")
    for what, body in BODIES.items():
        session = Session(s.url)
        session.must("DROP TABLE IF EXISTS t", "CREATE TABLE t (k int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 1), (2, 1), (3, NULL)",
                     "SET statement_timeout = '5s'")
        cases.append((what, session(f"DO $$ BEGIN {body} END $$"), -1))
    expect_all(*cases)
