"""S2: at REPEATABLE READ, a transaction that has searched with SKIP LOCKED goes on to see half of a rival's transaction, and commits.

It finds no free seat, while nobody holds any. A refund then frees a seat and raises the event's stock. The first one's UPDATE of the event moves
its snapshot past the refund, so it closes the sale beside a stock of 1, and the same search now finds a seat. PostgreSQL gives 40001.
Promise: D20 (no read skew or phantom), and B3. docs/isolation.md: the snapshot moves only if nothing else that was read has changed.
Cause: `mark` (crates/sql/planner/src/optimize/liveness.rs) makes the whole scan under SKIP LOCKED `Reading::Untracked`, and only the rows that are
taken are noted. So `refresh` (crates/commit/transaction/src/state/refresh.rs) knows nothing of rows that failed the condition, or were absent.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and with CONTROL=1, which leaves SKIP LOCKED out.
"""
# Expected to fail until its bug is fixed.
from rig import *

SEARCH = "SELECT id FROM seats WHERE status = 'free' ORDER BY id LIMIT 1 FOR UPDATE" + ("" if os.environ.get("CONTROL") else " SKIP LOCKED")


def seen_beside(refund):
    a.must("DELETE FROM seats", "INSERT INTO seats VALUES (1, 'sold')", "UPDATE events SET remaining = 0", "BEGIN ISOLATION LEVEL REPEATABLE READ")
    first = a(SEARCH)
    b.must("BEGIN", refund, "UPDATE events SET remaining = remaining + 1, is_open = true WHERE id = 1", "COMMIT")
    remaining = a("UPDATE events SET is_open = false WHERE id = 1 RETURNING remaining")
    seen = remaining if remaining == "40001" else dict(seat_at_first=first, remaining=remaining, seat_now=a(SEARCH))
    a("COMMIT")
    return seen


with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE TABLE seats (id int PRIMARY KEY, status text)", "CREATE TABLE events (id int PRIMARY KEY, remaining int, is_open bool)",
           "INSERT INTO events VALUES (1, 0, true)")
    expect_all(
        ("a seat is freed", seen_beside("UPDATE seats SET status = 'free' WHERE id = 1"), "40001"),
        ("a seat is added", seen_beside("INSERT INTO seats VALUES (2, 'free')"), "40001"),
    )
