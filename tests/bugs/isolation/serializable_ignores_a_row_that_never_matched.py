"""S5: at SERIALIZABLE, `WHERE event = 1 AND cart = 7` gives 40001 for a short row that matched neither before nor after a rival's commit.

That happens if the rival has only locked the row, or if a megabyte of unrelated commits has followed its update, which under load is a moment.
Promise: D224, and "Rows that a scan rejects" in docs/isolation.md, whose list of exceptions has neither case.
Cause: `disturbs_range` (crates/commit/checker/src/history.rs) takes a row to match unless `Recent::row_at` (recent.rs) has it, and that keeps only
1 MiB of the stream, and nothing for a lock. Unlike a refresh, a commit does not then compare the rows (`step_after_change` in commit/machine.rs).
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1. The first case is the control.
"""
# Expected to fail until its bug is fixed.
from rig import *

OTHER_SEAT = "UPDATE seats SET cart = cart + 100 WHERE event = 1 AND id = 3 RETURNING cart"


def commit_after(*rivals):
    a.must("BEGIN ISOLATION LEVEL SERIALIZABLE", "SELECT id FROM seats WHERE event = 1 AND cart = 7", "INSERT INTO orders VALUES ('mine')")
    b.must(*rivals)
    return a("COMMIT")


with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE TABLE seats (event int, id int, cart int, PRIMARY KEY (event, id))", "CREATE TABLE orders (note text)",
           "INSERT INTO seats SELECT 1, id, id FROM generate_series(1, 10) id")
    expect_all(
        ("another seat is updated", commit_after(OTHER_SEAT), -1),
        ("the same, before other commits", commit_after(OTHER_SEAT, "INSERT INTO orders SELECT repeat('x', 500) FROM generate_series(1, 10000)", "SELECT pg_sleep(0.3)"), -1),
        ("another seat is locked", commit_after("BEGIN", "SELECT FROM seats WHERE event = 1 AND id = 3 FOR UPDATE", "INSERT INTO orders VALUES ('hers')", "COMMIT"), -1),
    )
