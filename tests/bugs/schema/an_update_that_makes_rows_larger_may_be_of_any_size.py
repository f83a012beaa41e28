"""S5: A plain UPDATE that fills a column fails with 54000 at 255 MiB, although such an UPDATE is said to be of any size.

The error's own hint says so too. `change_rows` (crates/sql/executor/src/execute/write.rs) turns to a rewrite only if the *old* rows
outgrow `changed_bytes` in memory. New values and index entries do not count, so a backfill goes the ordinary way and fails. It should
also give `Failure::TooManyRows` when the new rows or the write set outgrow the limit.
"""
# Slow set: takes gigabytes.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY, body text)", "INSERT INTO t SELECT generate_series(1, 30000)")
    expect(a("UPDATE t SET body = repeat('x', 10000)"), 30_000, what="UPDATE")
