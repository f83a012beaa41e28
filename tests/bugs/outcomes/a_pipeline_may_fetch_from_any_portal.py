"""S5: a pipeline gets 40001 with no fault if it has fetched from an earlier transaction's cursor, and what it has read has changed by its conflict. And FETCH from a bound write is refused.

Seen on 255b9289. Nothing is committed, so a retry is safe. No rollback moves such a cursor back, so the answers before it cannot be given anew
(`has_fixed_answers`, crates/sql/session/src/session/replay.rs).
Fix: have a replay move the cursor back, and have FETCH run a portal that has only been bound.
"""
from rig import *
from _pipelines import *

with server() as s:
    held = bind("BEGIN"), execute(), bind("DECLARE held CURSOR WITH HOLD FOR VALUES (1), (2)"), execute(), bind("COMMIT"), execute()
    after_held, _ = beside_rival(s, *held, bind(NOTE), execute(), execute("held", 1), bind(FREE), execute())
    from_write = Wire(s.url).ask(bind("INSERT INTO notes VALUES (1) RETURNING seat", "adding"), bind("FETCH 1 adding"), execute())
    expect_all(("40001 after a held cursor", "40001" in after_held, False), ("FETCH from a write", from_write, ["FETCH 1"]))
