"""S2: an UPDATE so large that it rewrites its table locks no rows. Another transaction gets one with FOR UPDATE NOWAIT, and one of the two then fails.

Seen at fce66e0.
Cause: the rewrite stages a copy of the table, and takes no lock unless the database has PostgreSQL's READ COMMITTED.
Fix: give every table a lock that a rewrite takes, and that whoever locks a row shares.
"""
from rig import *

with server() as s:
    a, b = Session(s.url), Session(s.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY, note text)", "INSERT INTO t SELECT generate_series(1, 16000), repeat('x', 2000)")
    # So that few rows are too many for an ordinary write.
    a("SET statement_memory_limit = '80MB'")
    a.must("BEGIN", "UPDATE t SET note = upper(note)")
    expect(b("SELECT id FROM t WHERE id = 1 FOR UPDATE NOWAIT"), "55P03", what="locking a row that is being changed")
