"""S5: With default settings, a plain UPDATE of 2.2 million rows of four integers fails with 53200, although one of 2.8 million works.

Promise: D306 (an UPDATE of any size works). The statement meets all the conditions of docs/sql/bulk-loads.md.
Cause, by reading: `is_too_large` (crates/sql/executor/src/write.rs) chooses a rewrite only by the memory of the rows while they are gathered. Writing them takes more,
and that 53200 is not `is_too_many_rows`, so nothing falls back. The gap moves with `statement_memory_limit`: at 256 MB, 550,000 and 700,000 rows fail, and 400,000 and a million work.
Seen every time, with no fault. With CONTROL=1 the table has 2.8 million rows.
"""
# Slow set: takes long, takes gigabytes.
from rig import *

with server(gateways=1, storage_memory=128) as s:
    a, rows = Session(s.url), 2_800_000 if os.environ.get("CONTROL") else 2_200_000
    a.must("BEGIN", "CREATE TABLE seats (id int PRIMARY KEY, event int, price int, place int)",
           f"INSERT INTO seats SELECT n, n % 10, n, n FROM generate_series(1, {rows}) n", "COMMIT")
    expect(a("UPDATE seats SET price = 0"), rows)
