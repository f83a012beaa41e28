"""S2: at READ COMMITTED, a FOR loop over SKIP LOCKED that can end early leaves out a free row that has been updated, also with a join, a subquery, WITH or a volatile condition.

Seen on 782cca0b. It must still leave out one that has been deleted, or no longer matches.
"""
from rig import *
from _scenes import read_committed
from _sweeps import *

QUERIES = [
    "SELECT id FROM jobs JOIN (VALUES (0), (1)) kinds (kind) ON kind = id % 2 ORDER BY id FOR UPDATE OF jobs SKIP LOCKED",
    "SELECT id FROM jobs WHERE random() < 2 ORDER BY id FOR SHARE SKIP LOCKED",
    f"SELECT id FROM ({JOBS}) free",
    f"WITH free AS ({JOBS}) TABLE free",
]
LEAVE = "EXIT WHEN job > 100;"
with server() as s:
    sessions = read_committed(s)
    expect_all(*((query, sweep(*sessions, CHANGE, query, LEAVE), (1, 100)) for query in QUERIES),
               ("no longer matches", sweep(*sessions, CHANGE, JOBS.replace("ORDER", "WHERE n IS NULL ORDER"), LEAVE), (1, 99)),
               ("inserted again", sweep(*sessions, "DELETE FROM jobs WHERE id = 50; INSERT INTO jobs VALUES (50)", JOBS, LEAVE), (1, 99)))
