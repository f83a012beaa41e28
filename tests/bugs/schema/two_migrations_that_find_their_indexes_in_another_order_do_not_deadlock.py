"""S5: Two blocks that say `CREATE INDEX IF NOT EXISTS` for two existing indexes, in opposite orders, end in 40P01.

Promise: D50. A regression: both commit on 0.4.0, and on PostgreSQL, where this takes only a SHARE lock.
Cause: since 10fe3477 `await_rivals` (crates/sql/ddl/src/overtaken.rs) takes a table's turn exclusively, whatever the statement.
Seen every time. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect, server

T, U = "CREATE INDEX IF NOT EXISTS ti ON t (n)", "CREATE INDEX IF NOT EXISTS ui ON u (n)"

with server() as s:
    a, b = Session(s.url), Session(s.urls[1])
    a.must("CREATE TABLE t (n int)", "CREATE TABLE u (n int)", T, U, "BEGIN", T)
    b.must("BEGIN", U)
    answers = [a.waiting(f"{U}; COMMIT"), b.waiting(f"{T}; COMMIT")]
    expect([it.result(20) for it in answers], [-1, -1])
