"""S2: after setval has returned, an open transaction goes on drawing from the old block, and so gets the very ids that setval was meant to pass over.

docs/sql.md says that setval voids blocks "for all transactions that begin afterwards". In PostgreSQL it counts at once, for everybody.
crates/sql/executor/src/execute/sequence.rs, `draw`, compares the block with the transaction's snapshot, and not with the present.
Fix: void a block as soon as the gateway's stream shows the change, and have setval wait until every block has been voided or has lapsed.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE SEQUENCE ids", "SELECT count(nextval('ids')) FROM generate_series(1, 5000)", "BEGIN; SELECT nextval('ids')")
    b.must("SELECT setval('ids', 1000000)")
    time.sleep(0.5)
    drawn = a("SELECT nextval('ids')")
    expect(drawn == "40001" or drawn > 1_000_000, True, what=f"that nextval, which gave {drawn}, comes after setval's million")
