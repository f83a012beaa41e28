"""S2: If both a write in `WITH` and its reader fail, the write's error is reported even where PostgreSQL reports the reader's, which is in an earlier row.

Promise: D50. Nothing is stored, and the error is a real one. With no handler and no volatile routine, the write runs whole before its first row is read.
Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect, server

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int NOT NULL)")
    expect(a("WITH w AS (INSERT INTO t VALUES (5), (6), (NULL) RETURNING id) SELECT 1 / (id - 5) FROM w"), "22012")
