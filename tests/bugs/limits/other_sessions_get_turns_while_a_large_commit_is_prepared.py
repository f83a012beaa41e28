"""S5: A guard for a fix: other sessions of a thread run, and can look at its locks, while it prepares a commit of many rows.

Promise: B6. `pg_locks` reads the state of a transaction that has been set aside in the middle of a pass over that state.
"""
# Slow set: takes long.
from rig import *

ROWS = 400_000

with cluster(gateways=1, gateway_threads=1, journals=1, checkers=1) as c:
    loader, watcher = Session(c.url), Session(c.url)
    loader.must("CREATE TABLE sales (k int PRIMARY KEY)", "INSERT INTO sales VALUES (0)", "BEGIN", "SELECT FROM sales FOR UPDATE",
                f"INSERT INTO sales SELECT generate_series(1, {ROWS})")
    commit = meanwhile(loader, "COMMIT")
    while not commit.done():
        expect(watcher("SELECT count(*) >= 0 FROM pg_locks FULL JOIN pg_stat_activity USING (pid)"), True)
    expect([commit.result(), watcher("SELECT count(*) FROM sales")], [-1, ROWS + 1], what="the commit and the rows")
