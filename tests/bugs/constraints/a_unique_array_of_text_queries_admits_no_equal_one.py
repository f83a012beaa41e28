"""S2: a unique key on a `tsquery[]` admits two arrays that differ only in weights, although `DISTINCT` now takes them for one.

It is a relative of the known issue about `=` of such arrays. 0.4.0 admits them too.
Promises: D31, D50.
Cause: `best_encoding` and `IndexLayout::encode` look for the type `tsquery` itself, while `ignores_marks_of` also takes its arrays.
Seen 3 of 3 on ab955256. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect, server

with server() as s:
    session = Session(s.url)
    session.must("CREATE TABLE searches (queries tsquery[])", "INSERT INTO searches VALUES ('{jazz}')")
    if session("ALTER TABLE searches ADD UNIQUE (queries)") != "0A000":
        answer = session("INSERT INTO searches VALUES ('{jazz:A}')")
        expect(answer, "23505", what=f"the insert, which leaves {session.rows('SELECT count(*), count(DISTINCT queries) FROM searches')}")
