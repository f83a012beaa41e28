"""S5: Two copies of a migration end in 40P01 if each finds its index by `CREATE INDEX IF NOT EXISTS` and then renames it.

Promise: D50. No fault. A regression: both commit on 0.4.0. Just before dc46a5fe the second waited, and then got 42P07.
Cause: `IdleTurn::Namesake` keeps the name's turn shared, and both then want it exclusively.
Seen every time. It holds with ON_POSTGRES=1.
"""
from rig import Session, expect, server

FIND = "BEGIN; CREATE INDEX IF NOT EXISTS by_n ON t (n)"
RENAME = "ALTER INDEX IF EXISTS by_n RENAME TO t_n; COMMIT"

with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE TABLE t (n int)", "CREATE INDEX by_n ON t (n)", FIND)
    found, renamed = b.waiting(FIND), a.waiting(RENAME)
    expect([found.result(20), b(RENAME), renamed.result(20)], [-1] * 3)
