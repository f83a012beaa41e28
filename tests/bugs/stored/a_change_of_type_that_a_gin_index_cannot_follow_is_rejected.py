"""S5: a column with a GIN index can be changed to a type that GIN cannot index, such as `jsonb` to `text`. The database's dump then does not restore.

Seen on 681fe0ad. The change of type does not look for the index's operator class again. PostgreSQL rejects it with 42704.
"""
from _dump import restored
from rig import Session, expect_all, server

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE events (id int PRIMARY KEY, facts jsonb)", "CREATE INDEX ON events USING gin (facts)")
    expect_all(("the change of type", a("ALTER TABLE events ALTER facts TYPE text"), "42704"),
               ("the errors of the restore", restored(s.url)[1], []))
