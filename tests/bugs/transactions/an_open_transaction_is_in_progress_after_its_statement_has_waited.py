"""S2: if the statement that first asks for a transaction's id then waits for a changed row, `pg_xact_status` calls the open transaction "aborted", and so kills it.

No fault is needed. The transaction's COMMIT then fails with 40001, so nothing is applied twice.
Promise: D223 and D50.
Cause: `undo_statement` (crates/commit/transaction/src/state.rs) gives back the hint that says "in progress", and keeps `public_id`. So in the
second run `Transaction::public_id` (commit/outcome.rs) returns at once, and does not take the hint again.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and for the case in which the rival rolls back.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    client, rival, cases = Session(s.url), Session(s.urls[1]), []
    rival.must("CREATE TABLE seats (id int PRIMARY KEY, holder text)", "INSERT INTO seats VALUES (1)",
               """CREATE FUNCTION take() RETURNS xid8 LANGUAGE plpgsql AS $$
                  DECLARE id xid8 := pg_current_xact_id(); BEGIN UPDATE seats SET holder = 'client'; RETURN id; END $$""")
    for end in "ROLLBACK", "COMMIT":
        rival.must("BEGIN", "UPDATE seats SET holder = 'rival'")
        client.must("BEGIN")
        taken = client.waiting("SELECT take()")
        rival.must(end)
        cases.append((f"the status after the rival's {end}", rival(f"SELECT pg_xact_status('{taken.result(30)}')"), "in progress"))
        cases.append((f"the commit after the rival's {end}", client("COMMIT"), -1))
    expect_all(*cases)
