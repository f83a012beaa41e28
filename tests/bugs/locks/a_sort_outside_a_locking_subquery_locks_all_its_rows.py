"""S5: `SELECT … FROM (SELECT … FOR UPDATE) x ORDER BY key LIMIT n` locks only the rows that it returns. PostgreSQL locks all those of the subquery.

Seen on 18dfe327 and 255b9289. With any other order than the primary key's, all are locked.
Cause: the wish for that order, and the limit with it, are passed below the lock (`wish_below`, crates/sql/planner/src/optimize.rs).
Fix: pass no wish for an order below a lock.
"""
from rig import *

with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 9)",
           "BEGIN", "SELECT FROM (TABLE jobs FOR UPDATE) locked ORDER BY id LIMIT 2")
    expect(b("SELECT count(*) FROM (TABLE jobs FOR UPDATE SKIP LOCKED) free"), 0, what="the rows that are free")
