"""S2: a FOR loop over SKIP LOCKED leaves out a row that nobody holds, if it was updated during an earlier round.

Seen on 255b9289, and not on 18dfe327. See `lock_for_loop` in crates/sql/executor/src/execute/lock.rs.
"""
from rig import *
from _scenes import read_committed
from _sweeps import *

with server() as s:
    levels = {"the default": (Session(s.url), Session(s.url)), "READ COMMITTED": read_committed(s)}
    expect_all(*((f"{query} at {level}", sweep(*sessions, CHANGE, query)[1], 100)
                 for level, sessions in levels.items() for query in (JOBS, f"WITH free AS ({JOBS}) TABLE free")))
