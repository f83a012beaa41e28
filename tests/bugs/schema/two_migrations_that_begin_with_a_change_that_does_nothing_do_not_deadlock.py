"""S5: Two sessions that run one migration deadlock, if its first statement on a table does nothing and a later one changes that table.

That is what `ADD COLUMN IF NOT EXISTS` or `CREATE INDEX IF NOT EXISTS` does when two copies of an application start together.
Promises: D28, D50. No fault. 0.4.0 does not have the bug: it came with 2bb55095. It shows at both meanings of READ COMMITTED.
Cause: `await_rivals` (ddl/src/overtaken.rs) keeps a shared turn, and both sessions then ask for the exclusive one.
Seen every time. It holds with ON_POSTGRES=1.
"""
from rig import Session, expect, meanwhile, server

OLD, NEW = "BEGIN; ALTER TABLE seats ADD IF NOT EXISTS price int", "ALTER TABLE seats ADD IF NOT EXISTS zone int"

with server() as s:
    one, other = Session(s.urls[0]), Session(s.urls[1])
    one.must("CREATE TABLE seats (id int, price int)", OLD)
    begun = other.waiting(OLD, 1)
    first = meanwhile(lambda: (one(NEW), one("COMMIT")))
    assert begun.result(30) == -1
    second = other(NEW), other("COMMIT")
    expect((first.result(30), second), ((-1, -1), (-1, -1)), what="the two migrations")
