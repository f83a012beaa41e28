"""S1: Rows whose DELETE was acknowledged come back at the end of an ALTER TABLE that rewrites beside writers.

A batch of the copy (`copy_old_rows` in crates/sql/executor/src/execute/mirror.rs) reads its rows untracked. It relies on a
conflict with a writer, who deletes the row's entry although that is still absent. But the batch only puts rows, so if a checker
answers "too old", as one that has just taken over does, `reread_at_new_snapshot` (crates/commit/transaction/src/state/reread.rs)
compares values instead. The entry is absent at both snapshots, so the batch commits copies of rows that are gone. The online
build of an index (`fill` in ddl/task.rs) gets entries of deleted rows in the same way. Such a batch must not be moved by values:
let it fail and be made again, or have it require the rows that it has read.

Here the gateway is paused for two seconds, while rows are deleted and the checkers are restarted. About half of such pauses
show it, so up to eight are made.
"""
# Slow set: takes long, depends on a race.
from rig import *

ROWS = 100_000
with cluster() as c:
    a, b = Session(c.urls[0]), Session(c.urls[1])
    a.must("CREATE TABLE t (id int PRIMARY KEY, v text)")
    for first in range(1, ROWS, 20_000):
        a.must(f"INSERT INTO t SELECT g, g FROM generate_series({first}, {first + 19_999}) g")
    gateway = next(p["pid"] for p in c.processes("gateway") if p["url"] == c.urls[0])

    rewrite = meanwhile(a, "ALTER TABLE t ALTER v TYPE int USING v::int")
    # A writer makes the first try lose. Once writers keep both forms, a value that is no number is refused.
    probe = None
    while probe != "22P02" and not rewrite.done():
        b("UPDATE t SET v = v WHERE id = 1")
        probe = b("BEGIN; INSERT INTO t VALUES (0, 'x'::text); ROLLBACK")
        b("ROLLBACK")

    deleted = []
    for remainder in range(2, 10):
        time.sleep(0.15)
        if rewrite.done():
            break
        send(signal.SIGSTOP, gateway)
        time.sleep(0.3)
        if b(f"DELETE FROM t WHERE id % 100 = {remainder}") == ROWS // 100:
            deleted.append(remainder)
        time.sleep(1.2)
        send(signal.SIGKILL, *c.pids("checker"))
        time.sleep(0.7)
        send(signal.SIGCONT, gateway)
    expect(rewrite.result(120), -1, "40001", what="ALTER TABLE")
    assert deleted, "the rewrite was over before any row was deleted"
    b.must("SET ledgerline.patient_reads = on")
    expect(b("SELECT count(*) FROM t WHERE id %% 100 = ANY (%s)", [deleted]), 0, what="deleted rows that are there")
