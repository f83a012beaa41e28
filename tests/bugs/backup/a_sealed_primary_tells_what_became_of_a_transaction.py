"""S5: On a primary that has been sealed, `pg_xact_status` fails with 25006 for a transaction that did not commit.

A switch is just when connections are cut, and the promoted standby answers NULL for such an id. So neither cluster says `aborted`.

Promise: D5 (`pg_xact_status` at any gateway answers) and D356 (a sealed primary's reads go on).
Cause: `Database::outcome` in crates/commit/transaction/src/commit/outcome.rs has to commit a record before it says `aborted`.
Seen: 3 of 3.
Control: with CONTROL=1 the cluster is not demoted.
"""
# Expected to fail until its bug is fixed.
import os
import time

from _follow import following
from rig import Session, cluster, expect

with cluster() as c, following(c, archive := c.folder.parent / "archive"):
    buyer = Session(c.url)
    buyer.must("CREATE TABLE orders (id int PRIMARY KEY)", "BEGIN", "INSERT INTO orders VALUES (1)")
    transaction = buyer("SELECT pg_current_xact_id()::text")
    if not os.environ.get("CONTROL"):
        c.do("demote", "--to", archive).check_returncode()
    buyer.connection.close()
    time.sleep(3)
    expect(Session(c.urls[1])(f"SELECT pg_xact_status('{transaction}')"), "aborted", what="the status of the lost transaction")
