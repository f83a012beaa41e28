"""S5: A large transaction on a table that nobody else writes fails with "snapshot too old" if a checker is late for a moment.

This is the likely reason for the failures in docs/promises.md, also with no fault. A checker that is kept off the processor for 250 ms loses
its seat, and placement moves seats too. The new holder knows one second of the past. But `Spill::run`
(crates/sql/executor/src/load/spill.rs) has `require_table` cover the copied table from the transaction's first snapshot, and both
`check_table` and `catch_up` (crates/commit/transaction/src/state/staged.rs) ask the checkers about all that time. One row in the
table is enough, and so is one ordinary write of another table. So the longer a transaction is, the surer it is to fail, although
docs/sql.md promises any size. Storage could vouch instead, from its change log or by comparing the two snapshots.
"""
# Slow set: takes gigabytes, depends on a race.
from rig import *

with cluster() as c:
    a = Session(c.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY, pad text)", "INSERT INTO t VALUES (0, '')", "BEGIN")
    for piece in range(29):
        inserted = a(f"INSERT INTO t SELECT g, repeat('x', 1000) FROM generate_series({piece}0001, {piece + 1}0000) g")
        expect(inserted, 10_000, what=f"statement {piece + 1} ({a.complaint})")
        if piece == 3:
            for checker in c.pids("checker"):
                send(signal.SIGSTOP, checker)
                time.sleep(0.5)
                send(signal.SIGCONT, checker)
                time.sleep(0.3)
    expect(a("COMMIT"), -1, what="COMMIT")
