"""S5: a pipeline gets 40001 with no fault if it conflicts after a query with a limit of rows, a query that is bound before a write and run after it, PREPARE or DECLARE.

Observed at 4ffff453, as at 95cb781. Nothing is committed, so a retry is safe. A second run would have to make those portals and statements anew
(crates/sql/session/src/session/replay.rs).
"""
from rig import *
from _pipelines import *

with server() as s:
    note, free, read = bind(NOTE) + execute(), bind(FREE) + execute(), "SELECT id FROM seats"
    expect_all(*((what, "40001" in beside_rival(s, *messages)[0], False) for what, *messages in [
        ("a limit of rows", note, bind(read), execute("", 1), free),
        ("a query that is bound ahead", bind(read, "later"), note, free, execute("later")),
        ("PREPARE", note, bind(f"PREPARE p AS {read}"), execute(), free),
        ("DECLARE", bind("BEGIN"), execute(), note, bind(f"DECLARE c CURSOR FOR {read}"), execute(), free, bind("COMMIT"), execute()),
    ]))
