"""S2: `EXCEPTION WHEN OTHERS` catches a 40001 that only the gateway's own second run raises, so the block reports success and has written nothing.

The block draws over 16 numbers, sets its sequence back, and then waits for a row that a rival changes. PostgreSQL does all of the work.
Promise: D299, D56 and D90.
Cause: `guarded` (crates/sql/executor/src/routine/exception.rs) hands every `Failure::Sql` but a refusal to the handlers. Some 40001s are of that
kind: those of `call` and `set` (crates/sql/context/src/sequence.rs), and of `security_has_changed` (crates/sql/planner/src/bind/policy.rs).
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

CLOSE_THE_DAY = """DO $$ BEGIN
    INSERT INTO receipts SELECT nextval('numbers') FROM generate_series(1, 20);
    PERFORM setval('numbers', 1, false);
    UPDATE till SET state = 'closed';
EXCEPTION WHEN OTHERS THEN
    INSERT INTO errors VALUES (SQLSTATE);
END $$"""

with server() as s:
    client, rival = Session(s.url), Session(s.url)
    rival.must("CREATE SEQUENCE numbers START 100", "CREATE TABLE receipts (number bigint)", "CREATE TABLE errors (code text)",
               "CREATE TABLE till (id int PRIMARY KEY, state text)", "INSERT INTO till VALUES (1, 'open')", "BEGIN", "UPDATE till SET state = 'counted'")
    told = client.waiting(CLOSE_THE_DAY, 1)
    rival.must("COMMIT")
    told = told.result(30)
    expect_all(("what the handler caught", rival("SELECT code FROM errors"), None),
               ("the receipts", rival("SELECT count(*) FROM receipts"), 0 if told == "40001" else 20))
