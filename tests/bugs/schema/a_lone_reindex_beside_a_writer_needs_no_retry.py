"""S5: With no fault, a lone REINDEX of an index on an expression gets 40001 if its table is being written.

Seen on 18dfe327. It breaks D36. PostgreSQL makes the writers wait. At 95cb781 REINDEX did nothing.
Fix: rebuild in batches, as CREATE INDEX does.
"""
# Slow set: takes long, depends on a race.
from rig import *

with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE TABLE orders (id int PRIMARY KEY)", "CREATE INDEX doubled ON orders ((id * 2))",
           "INSERT INTO orders SELECT generate_series(1, 100000)")
    rebuild, writes = meanwhile(a, "REINDEX INDEX doubled"), []
    while not rebuild.done():
        writes.append(b("INSERT INTO orders VALUES (%s)", [-len(writes)]))
        time.sleep(0.01)
    expect_all(("REINDEX", rebuild.result(), -1), ("the writes beside it", set(writes), {1}))
