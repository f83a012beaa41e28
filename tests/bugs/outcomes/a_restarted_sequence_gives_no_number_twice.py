"""S1: after ALTER SEQUENCE … RESTART has committed, an open transaction draws from the sequence as it was, so both it and others get the same ids.

Restarting at the highest id plus one is the usual repair after rows have been loaded with ids of their own. No block of values is involved.
Cause: RESTART gives the sequence a new `incarnation`, which is a new row (`configured`, crates/sql/executor/src/ddl/sequence.rs). `sequence::call`
(crates/sql/executor/src/execute/sequence.rs) takes the incarnation from its transaction's catalog, the old row stays usable for ever, and no guard ties the commit to it.
Fix: have nextval guard the sequence's definition, so that such a commit fails with 40001, or close the old row in the commit of RESTART and draw from the new one.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    insert = "INSERT INTO orders (buyer) VALUES (%s)"
    a.must("CREATE TABLE orders (id serial, buyer text)", "INSERT INTO orders (buyer) VALUES ('first'), ('second')")
    a.must("BEGIN", "SELECT 1")
    b.must("ALTER SEQUENCE orders_id_seq RESTART WITH 3")
    b(insert, ("b",))
    a(insert, ("a",))
    a("COMMIT")
    expect(b.rows("SELECT id, string_agg(buyer, ' and ' ORDER BY buyer) FROM orders GROUP BY id HAVING count(*) > 1"), [], what="ids that were given twice")
