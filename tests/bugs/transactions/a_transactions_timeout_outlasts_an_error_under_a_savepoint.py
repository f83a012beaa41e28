"""S5: `transaction_timeout` never ends a transaction in which a statement has failed under a savepoint, so a forgotten one keeps its locks for good.

That is any transaction that has caught a duplicate key in a nested block, as an ORM's "get or create" does. It holds before and after the ROLLBACK TO.

Promise: D628 (the three timeouts end a session, and free its locks), and docs/runbook.md ("has had one transaction open for so long, counted from its start").
PostgreSQL 18 has the same gap, so only Ledgerline's own wording is broken.

Cause (read): `Activity::await_client` in crates/sql/context/src/context/activity.rs clears `transaction_began` for every status but
`InTransaction`, and so for `Failed` too. ROLLBACK TO goes on with the open transaction, and nothing sets it again.

Suggested fix: clear it only when the session has no open transaction.

It showed in 4 runs of 4. 0.4.1 refuses the setting.
The control: with CONTROL=1 no statement fails. It holds.
"""
from rig import *

with cluster(gateways=1, journals=1, checkers=1) as running:
    other, cases = Session(running.url), []
    other.must("CREATE TABLE seats (id int PRIMARY KEY, holder text)", "INSERT INTO seats VALUES (1), (2)", "SET lock_timeout = '3s'")
    for seat, last in [(1, "ROLLBACK TO nested"), (2, None)]:
        forgotten = Session(running.url)
        forgotten.must("SET transaction_timeout = '1s'", "BEGIN", f"SELECT FROM seats WHERE id = {seat} FOR UPDATE", "SAVEPOINT nested")
        if not os.environ.get("CONTROL"):
            assert forgotten("INSERT INTO seats VALUES (1)") == "23505"
        if last:
            forgotten.must(last)
        cases.append((f"the lock of a seat, 3 s later, after {last or 'the error'}", other(f"SELECT id FROM seats WHERE id = {seat} FOR UPDATE"), seat))
    expect_all(*cases)
