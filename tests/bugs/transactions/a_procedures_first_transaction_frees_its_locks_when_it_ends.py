"""S2: a procedure or DO block keeps its first transaction's locks after ROLLBACK, or after a COMMIT that wrote nothing, so it waits for itself for ever.

`UPDATE t …; ROLLBACK; UPDATE t …` is enough, with no rival and no fault. No deadlock is reported, and all other writers of the row wait too.
Where it does not wait, the answer is wrong (S2): SKIP LOCKED passes over a free job, and `pg_xact_status` says "in progress".
Promise: D298, D50 and D95.
Cause: `plan_and_run` (crates/sql/session/src/session/run.rs) holds an `Rc` of the first transaction while `query_with_routines` runs
the whole procedure. A transaction is rolled back only by being dropped, so `Session::rollback` frees nothing.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and for the case in which the transaction is not the first.
"""
# Expected to fail until its bug is fixed.
from rig import *

FINISH = "UPDATE jobs SET state = 'done';"
BODIES = {
    "an update that is rolled back": f"UPDATE jobs SET state = 'tried'; ROLLBACK; {FINISH}",
    "a lock that is committed": f"PERFORM FROM jobs FOR UPDATE; COMMIT; {FINISH}",
    "SKIP LOCKED": "UPDATE jobs SET state = 'tried'; ROLLBACK; UPDATE jobs SET state = 'done' WHERE id IN (SELECT id FROM jobs FOR UPDATE SKIP LOCKED);",
    "an advisory lock": f"PERFORM pg_advisory_xact_lock(1); ROLLBACK; IF pg_try_advisory_xact_lock(1) THEN {FINISH} END IF;",
    "the transaction's id": f"DECLARE x xid8 := pg_current_xact_id(); BEGIN ROLLBACK; IF pg_xact_status(x) = 'aborted' THEN {FINISH} END IF; END;",
    "a later transaction": f"COMMIT; UPDATE jobs SET state = 'tried'; ROLLBACK; {FINISH}",
}

with server() as s:
    client, cases = Session(s.url), []
    client.must("CREATE TABLE jobs (id int PRIMARY KEY, state text)", "INSERT INTO jobs VALUES (1)", "SET statement_timeout = '4s'")
    for name, body in BODIES.items():
        client.must("UPDATE jobs SET state = 'new'")
        told = client(f"DO $$ BEGIN {body} END $$")
        cases.append((name, "hangs" if told == "57014" else client("SELECT state FROM jobs"), "done"))
    expect_all(*cases)
