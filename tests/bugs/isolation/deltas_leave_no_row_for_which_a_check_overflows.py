"""S2: two deltas that each pass `CHECK (sold + held >= 0)` both commit although the sum then overflows, so the row can no longer be updated or restored.

One after the other, and on PostgreSQL, the second gets 22003. It takes values near the limit of their type.
Promise: D31 (checks hold), and D50.
Cause: `bound` (crates/sql/planner/src/bind/counter.rs) moves the other terms across the comparison, and `addition`
(crates/sql/executor/src/write/update.rs) bounds only the counter by its type, and not the sums that the check computes.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and with CONTROL=1, which commits the first before the second begins.
"""
# Expected to fail until its bug is fixed.
from rig import *

SELL = "UPDATE sections SET sold = sold + 10000 WHERE id = 1"

with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE TABLE sections (id int PRIMARY KEY, name text, sold smallint, held smallint, CHECK (sold + held >= 0))",
           "INSERT INTO sections VALUES (1, 'floor', 0, 15000)", "BEGIN", SELL)
    if os.environ.get("CONTROL"):
        a.must("COMMIT")
    rival = b.waiting(SELL)
    a("COMMIT")
    rival.result(30)
    expect(a("UPDATE sections SET name = 'stalls' WHERE id = 1"), 1, what="renaming the section")
