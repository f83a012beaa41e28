"""S5: A lone ALTER TABLE that should go on beside its writers "until it is done" fails with 40001 if they update the table's first rows.

A batch of the copy loses to any write of a row that it copies, and is then made smaller. But `Task::advance`
(crates/sql/executor/src/ddl/task.rs) does that only when it resumes. The first batch always takes the first 32 rows of each bucket,
8,192 in all, so a hundred updates a second among those beat it 64 times running, and the rewrite is given up. Make the first batch
small too. It shows in nearly every run.
"""
# Slow set: depends on a race.
from rig import *

with server() as s:
    a = Session(s.urls[0])
    a.must("CREATE TABLE orders (id int PRIMARY KEY, code int, paid bool)")
    for first in range(1, 60_000, 20_000):
        a.must(f"INSERT INTO orders SELECT g, g, false FROM generate_series({first}, {first + 19_999}) g")
    rewrite = meanwhile(a, "ALTER TABLE orders ALTER code TYPE text")

    def pay(first):
        b = Session(s.urls[1])
        for order in range(first, 60_000, 4):
            if rewrite.done():
                break
            b(f"UPDATE orders SET paid = true WHERE id = {order}")
            time.sleep(0.01)

    for first in range(1, 5):
        meanwhile(pay, first)
    expect(rewrite.result(240), -1, what="ALTER TABLE")
