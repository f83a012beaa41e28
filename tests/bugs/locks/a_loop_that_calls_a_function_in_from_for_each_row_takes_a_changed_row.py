"""S2: under PostgreSQL's READ COMMITTED, a FOR loop with EXIT or RETURN over SKIP LOCKED leaves out a free row that was updated during an earlier round, if a volatile function in FROM is given that row's columns.

Seen on 782cca0b too. The row is left for the next such loop.
What was tried: a changed row is put through the query again, and the values of a function in FROM are kept for that. It works only for a function that depends on no row.
Those of the others are gone by the row's turn, unless all were kept, without bound. To call the function again would repeat its writes, which is worse.
"""
from rig import *
from _scenes import read_committed
from _sweeps import *

QUERY = "SELECT id FROM jobs, pg_try_advisory_xact_lock(id) ORDER BY id FOR UPDATE OF jobs SKIP LOCKED"
with server() as s:
    expect(sweep(*read_committed(s), CHANGE, QUERY, "EXIT WHEN job > 100;"), (1, 100))
