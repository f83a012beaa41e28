"""S2: a unique key on a `tsquery` admits two values that `=` calls equal, because they differ only in weights or prefixes.

Promises: D31, D50.
Cause: an index entry has all of a value's stored bytes, and the comparison ignores weights and prefixes.
Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect, server

with server() as s:
    session = Session(s.url)
    session.must("CREATE TABLE searches (query tsquery)", "INSERT INTO searches VALUES ('jazz')")
    if session("ALTER TABLE searches ADD UNIQUE (query)") != "0A000":
        expect(session("INSERT INTO searches VALUES ('jazz:A')"), "23505")
