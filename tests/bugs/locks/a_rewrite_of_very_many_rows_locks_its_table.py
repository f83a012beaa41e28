"""S2: an UPDATE that rewrites more rows than it can lock one by one leaves them all to SKIP LOCKED and NOWAIT.

Seen at 5f342bb5.
Cause: a rewrite took no locks, and there was no lock on a table to take in their place.
"""
# Slow set: takes long.
from rig import *

FREE = "SELECT count(*) FROM (SELECT FROM t WHERE id % 1000 = 0 FOR UPDATE SKIP LOCKED) free"
with server() as s:
    a, b = Session(s.url), Session(s.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY, note text)", "INSERT INTO t SELECT generate_series(1, 400000), repeat('x', 100)")
    a("SET statement_memory_limit = '80MB'")
    a.must("BEGIN", "SAVEPOINT before", "UPDATE t SET note = upper(note)")
    expect(b(FREE), 0, what="the free rows")
    a.must("ROLLBACK TO before")
    expect(b(FREE), 400, what="the free rows after a rollback")
    a.must("UPDATE t SET note = upper(note)")
    if not os.environ.get("ON_POSTGRES"):
        expect(s.do("scale", "--checkers=3").returncode, 0, what="the status of scale")
    expect(b(FREE), 0, what="the free rows after scale")
    waiting = b.waiting("UPDATE t SET note = left(note, 1) WHERE id = 399999")
    expect((a("COMMIT"), waiting.result(30), a("SELECT note FROM t WHERE id = 399999")), (-1, 1, "X"))
