"""S1: if a transaction alters a sequence, draws from it and rolls back, the sequence can be left wound back, and gives its old numbers again.

It takes a change under which the sequence goes back: CYCLE with a lower MAXVALUE, or a negative INCREMENT. In PostgreSQL the rollback undoes those draws.
Cause: only RESTART gives a sequence a new incarnation (`configured`, crates/sql/executor/src/ddl/sequence.rs). So `take_block` and `Block::draw`
(crates/sql/executor/src/execute/sequence.rs) apply the uncommitted definition to the position and the block that everybody shares. A block even passes MINVALUE.
Fix: keep the draws under an uncommitted definition private to its transaction, as after RESTART, or refuse them.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a, cases = Session(s.url), []
    for name, used, change in ("cycled", 5, "MAXVALUE 5 CYCLE"), ("reversed", 20, "INCREMENT -1"):
        draw = lambda count: [a(f"SELECT nextval('{name}')") for _ in range(count)]
        a.must(f"CREATE SEQUENCE {name}")
        before = draw(used)
        a.must("BEGIN", f"ALTER SEQUENCE {name} {change}")
        draw(2)
        a.must("ROLLBACK")
        cases.append((f"numbers that were given again after {change} was rolled back", [number for number in draw(3) if number in before], []))
    expect_all(*cases)
