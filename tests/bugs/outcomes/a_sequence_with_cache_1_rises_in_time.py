"""S2: once a sequence is busy, a later nextval gives a smaller number, even with CACHE 1. So "the latest row is the one with the highest id" is wrong.

docs/sql.md admits it, and it is a deliberate trade for speed. PostgreSQL does that only for a sequence that asks for it by CACHE.
crates/sql/executor/src/services/sequence_block.rs gives each thread a block. Fix: take no blocks where CACHE 1 is written out (or refuse that), or
hand out one block for the cluster from a checker, as journal/an-orms-statement.md proposes.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    if a("CREATE SEQUENCE ids CACHE 1") != "0A000":
        drawn = [session("SELECT nextval('ids')") for _ in range(100) for session in (a, b)]
        expect([pair for pair in zip(drawn, drawn[1:]) if pair[0] > pair[1]][:3], [], what="numbers that were drawn in this order")
