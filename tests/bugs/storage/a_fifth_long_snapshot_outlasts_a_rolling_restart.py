"""S5: `restart --keep-gateways` ends every long snapshot but the four oldest. Their readers get 40001, "snapshot too old" (L17).

The cluster is nearly idle, the snapshots are over 75 s old, and only one store is down at a time.
Promise: D40 (a snapshot can be read for as long as its transaction is open, through restarts of storage). Its caveat admits the limit.
Cause: each store saves the four oldest snapshots, and holds the others in memory. `restart` neither waits for those nor has them saved.
Seen in 3 of 3 runs, and 0.4.0 has it too. It holds with CONTROL=1, which has four readers.
"""
# Slow set: takes long.
from rig import *

with cluster(gateways=1, journals=1, checkers=1, gateway_cache=0) as c:
    writer, readers = Session(c.url), [Session(c.url) for _ in range(4 if os.environ.get("CONTROL") else 6)]
    writer.must("CREATE TABLE stock (id int PRIMARY KEY, n int)", "INSERT INTO stock VALUES (1, 0)")
    for number, reader in enumerate(readers):
        writer.must(f"UPDATE stock SET n = {number}")
        reader.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM stock")
        time.sleep(2)
    writer.must("UPDATE stock SET n = -1")
    time.sleep(75)
    c.do("restart", "--keep-gateways").check_returncode()
    expect([reader("SELECT n FROM stock WHERE id = 1") for reader in readers], list(range(len(readers))), what="what the readers see")
