"""S2: at READ COMMITTED, a FOR loop with EXIT or RETURN over SKIP LOCKED leaves out a free row that was updated during an earlier round, if the lock is in a WITH query that is read twice, or is joined to a volatile function in FROM.

Seen on 782cca0b too. The row is left for the next such loop.
"""
from rig import *
from _scenes import read_committed
from _sweeps import *

QUERIES = [
    f"WITH free AS ({JOBS}) TABLE free UNION ALL TABLE free",
    "SELECT id FROM jobs, random() ORDER BY id FOR UPDATE OF jobs SKIP LOCKED",
]
with server() as s:
    sessions = read_committed(s)
    expect_all(*((query, sweep(*sessions, CHANGE, query, "EXIT WHEN job > 100;"), (1, 100)) for query in QUERIES))
