"""S5: the COMMIT of a listener that has fallen behind is answered with 57P01, which is said to mean that nothing was done, although it has committed.

Cause: `Conversation::run` (crates/sql/gateway/src/conversation.rs) passes notifications on between a statement's completion and ReadyForQuery. If some were
missed, the FATAL error goes there too, and libpq, psycopg and others then report it as the result of the statement. Promise 5 allows only 40003 for a commit that may have happened.
Fix: send ReadyForQuery first, and end the connection after that. Or fail the transaction before it commits.
"""
# Expected to fail until its bug is fixed.
from rig import *

with cluster() as c:
    listener, sender = Session(c.urls[0]), Session(c.urls[1])
    listener.must("CREATE TABLE orders (id int)", "LISTEN news", "BEGIN", "INSERT INTO orders VALUES (1)")
    for _ in range(9):
        sender.must("SELECT count(pg_notify('news', n || repeat('x', 7900))) FROM generate_series(1, 1000) AS n")
    time.sleep(2)
    told = listener("COMMIT")
    rows = sender("SELECT count(*) FROM orders")
    expect(rows, *{-1: [1], "40003": [0, 1], "connection lost": [0, 1]}.get(told, [0]), what=f"rows of a transaction whose COMMIT was told {told}")
