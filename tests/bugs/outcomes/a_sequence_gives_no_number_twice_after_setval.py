"""S1: after setval, a gateway's thread winds the sequence back to where its own old block had got to, so nextval gives the same numbers to two sessions.

Nothing runs concurrently, and no transaction is open. A table without a unique index gets duplicate ids, and one with it refuses good inserts.
Cause: `next` (crates/sql/executor/src/execute/sequence.rs) gives back what it left of its last block if the stored position is still at that block's end,
which it takes to mean that nobody has drawn since. But after setval the sequence passes the same place again, and blocks have the same sizes as before.
Fix: store a number with the position that rises with every block and every setval, and give a rest back only if that is unchanged.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    for attempt in range(3):
        a.must(f"CREATE TABLE orders{attempt} (id serial, note text)")
        insert = f"INSERT INTO orders{attempt} (note) SELECT 'x' FROM generate_series(1, %s)"
        a(insert, (20,))
        b.must(f"DELETE FROM orders{attempt}", f"SELECT setval('orders{attempt}_id_seq', 1, false)")
        b(insert, (30,))
        a(insert, (5,))
        expect(a.rows(f"SELECT id FROM orders{attempt} GROUP BY id HAVING count(*) > 1 ORDER BY id"), [], what="ids that were given twice")
