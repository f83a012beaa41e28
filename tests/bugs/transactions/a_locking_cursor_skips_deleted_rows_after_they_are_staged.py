"""S2: A `FOR UPDATE` cursor returns rows that its own transaction has deleted, and old values of rows that it has updated, once those writes have been staged.

D50, D57 and D304. docs/sql/queries.md: a row "is skipped if the same transaction has changed it since". It is, until the transaction's
writes are spilled: after 32 MiB if it has loaded the table itself. A batch that pays what its cursor returns then pays cancelled refunds.

Cause, by reading: session/src/session/rest.rs passes over a row only if `Transaction::has_replaced` finds it in the write set.
A spill takes those writes out (`forget_tables`). A table that the transaction has not loaded showed the same after 255 MiB of writes.

It showed in 3 of 3 runs, and 0.4.0 has it too. It holds with ON_POSTGRES=1, and with CONTROL=1, which writes 4 MB in place of 40.
"""
from rig import *

LENGTH = 4_000 if os.environ.get("CONTROL") else 40_000

with server() as s:
    one = Session(s.url)
    one.must("BEGIN", "CREATE TABLE refunds (id int PRIMARY KEY, amount int, receipt text)",
             "INSERT INTO refunds SELECT n, 50, repeat('x', 100) FROM generate_series(1, 10000) n",
             "DECLARE due CURSOR FOR SELECT id, amount FROM refunds WHERE amount > 0 ORDER BY id FOR UPDATE", "FETCH 1000 FROM due",
             "DELETE FROM refunds WHERE id = 1001", "UPDATE refunds SET amount = 0 WHERE id = 1002",
             f"UPDATE refunds SET receipt = repeat('y', {LENGTH}) WHERE id <= 1000")
    expect(one.rows("FETCH 2 FROM due"), [(1003, 50), (1004, 50)], "0A000", what="the next two rows")
