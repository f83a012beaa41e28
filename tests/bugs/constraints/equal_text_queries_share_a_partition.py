"""S2: two `tsquery` values that differ only in weights go to different partitions, so a unique key admits both.

Promises: D31, D50.
Cause: rows are routed by their bytes.
Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect, server

with server() as s:
    session = Session(s.url)
    if session("CREATE TABLE searches (query tsquery UNIQUE) PARTITION BY LIST (query)") != "0A000":
        session.must("CREATE TABLE jazz PARTITION OF searches FOR VALUES IN ('jazz')", "CREATE TABLE rest PARTITION OF searches DEFAULT")
        expect(session("INSERT INTO searches VALUES ('jazz'), ('jazz:A')"), "23505")
