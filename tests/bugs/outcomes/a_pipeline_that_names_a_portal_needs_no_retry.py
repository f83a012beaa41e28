"""S5: a pipeline that names its portals, or gives a write a limit of rows as JDBC does, gets 40001 with no fault if a rival has changed one of its answers.

Observed at 4ffff453. Answers that have not been sent are given afresh, but not after either of those (crates/sql/session/src/session/replay.rs).
"""
from rig import *
from _pipelines import *

with server() as s:
    either = (["INSERT 0 2", "UPDATE 1"], 2), (["INSERT 0 0", "UPDATE 1"], 0)
    expect_all(
        ("named portals", beside_rival(s, bind(NOTE, "a"), execute("a"), close("a"), bind(FREE, "b"), execute("b")), *either),
        ("portals that are bound ahead", beside_rival(s, bind(NOTE, "a"), bind(FREE, "b"), execute("a"), execute("b"), close("b")), *either),
        ("a limit of one row", beside_rival(s, bind(NOTE), execute("", 1), bind(FREE), execute("", 1)), *either),
    )
