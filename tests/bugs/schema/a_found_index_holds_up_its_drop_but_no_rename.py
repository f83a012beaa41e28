"""S5: `CREATE INDEX IF NOT EXISTS` must wait for an open drop of its index under any name, and for no rename.

Promise: D50. It guards the fix of two_migrations_that_find_an_index_and_rename_it_do_not_deadlock.py. It holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

FIND = "CREATE INDEX IF NOT EXISTS by_n ON t (n)"
RENAME = "ALTER INDEX IF EXISTS by_n RENAME TO t_n"
INDEXES = "SELECT string_agg(indexname, ' ') FROM pg_indexes WHERE tablename = 't'"

with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    b.must("SET lock_timeout = 20000")
    a.must("CREATE TABLE t (n int)", FIND, f"BEGIN; {FIND}; {RENAME}")
    b.must(f"BEGIN; {FIND}")
    second = b.waiting(RENAME)
    a.must("COMMIT")
    cases = [("the second migration", [second.result(20), b("COMMIT"), a(INDEXES)], [-1, -1, "t_n"])]

    a.must("DROP INDEX t_n", FIND, f"BEGIN; {RENAME}; DROP INDEX t_n")
    found = b.waiting(FIND)
    a.must("COMMIT")
    expect_all(*cases, ("the index that was dropped under another name", [found.result(20), a(INDEXES)], [-1, "by_n"]))
