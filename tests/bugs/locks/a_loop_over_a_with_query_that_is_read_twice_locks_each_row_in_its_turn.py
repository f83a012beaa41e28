"""S5: at READ COMMITTED, a FOR loop over SKIP LOCKED locks all its rows before the first round, if the lock is in a WITH query that is read twice.

Seen on 782cca0b. It must still leave out a row that has been deleted, or no longer matches.
"""
from rig import *
from _scenes import read_committed
from _sweeps import *

TWICE = f"WITH free AS ({JOBS}) TABLE free UNION ALL TABLE free"
with server() as s:
    sessions = read_committed(s)
    expect_all(("changed", sweep(*sessions, CHANGE, TWICE), (1, 100)),
               ("no longer matches", sweep(*sessions, CHANGE, TWICE.replace("ORDER", "WHERE n IS NULL ORDER")), (1, 99)),
               ("inserted again", sweep(*sessions, "DELETE FROM jobs WHERE id = 50; INSERT INTO jobs VALUES (50)", TWICE), (1, 99)))
