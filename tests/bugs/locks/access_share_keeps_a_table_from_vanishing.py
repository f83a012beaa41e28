"""S2: LOCK TABLE ... IN ACCESS SHARE MODE reports success and locks nothing, so the table is emptied or dropped under its holder.

docs/read-committed.md admits it among the isolation specs. The comment in crates/sql/executor/src/ddl.rs, `lock`, says that a snapshot keeps the table
from vanishing, but LOCK takes no snapshot, and at READ COMMITTED each statement has a new one. table_locks.rs, `lock`, has no key for readers.
Fix: give an explicit ACCESS SHARE a key that ACCESS EXCLUSIVE and changes of the table need. At the default level, taking the snapshot at LOCK would do.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _scenes import read_committed


def count_after(change, a, b):
    a.must("DROP TABLE IF EXISTS t", "CREATE TABLE t AS SELECT 1 AS id", "BEGIN; LOCK TABLE t IN ACCESS SHARE MODE")
    b(f"SET lock_timeout = '500ms'; {change}")
    count = a("SELECT count(*) FROM t")
    a("ROLLBACK")
    return count


with server() as s:
    default, committed = (Session(s.urls[0]), Session(s.urls[1])), read_committed(s)
    expect_all(
        ("a locked table after another's DROP", count_after("DROP TABLE t", *default), 1),
        ("a locked table after another's TRUNCATE", count_after("TRUNCATE t", *default), 1),
        ("the same at READ COMMITTED", count_after("TRUNCATE t", *committed), 1),
    )
