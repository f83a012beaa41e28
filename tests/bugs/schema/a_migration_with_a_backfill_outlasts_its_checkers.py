"""S5: A migration or a large transaction that has updated or deleted a row fails with 40001 if that row's checker is killed, although it has no rival.

Storage can vouch for its rows (crates/commit/transaction/src/state/vouching.rs), but the commit also asks whether the lock that the
UPDATE took has lasted. Nothing is lost, and the client can run it again.
Fix: once storage has vouched for a written row, let go of a lock on it that the client has not asked for.
"""
# Slow set: takes long.
from rig import *

with cluster() as c:
    session = Session(c.url)
    session.must("CREATE TABLE orders (id int PRIMARY KEY, cents int)", "INSERT INTO orders VALUES (1, 100)",
                 "BEGIN", "ALTER TABLE orders ADD euros int", "UPDATE orders SET euros = cents / 100")
    time.sleep(2)
    send(signal.SIGKILL, *c.pids("checker"))
    time.sleep(3)
    c.healthy()
    expect(session("COMMIT"), -1, what="the COMMIT")
