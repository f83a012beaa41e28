"""S4: an import that follows makes the application's updates fail in the source, for tables that inherit from a carried one.

`publish` in crates/operate/import/src/source.rs writes `FOR TABLE ONLY a, b, c`, where ONLY applies to the first table alone. So the children of
the others are published too, although they were skipped and `obstacles` has not looked at them. A child inherits no primary key, so each UPDATE or DELETE
that reaches it now fails with 55000 in the production database. An insert into one stops the importer for good.

A fix: write ONLY before each table.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _import import Import

with postgres() as p, cluster() as c:
    source = Session(p.url)
    source.must("CREATE TABLE accounts (id int PRIMARY KEY)", "CREATE TABLE events (id int PRIMARY KEY, state text)",
                "CREATE TABLE events_old () INHERITS (events)", "INSERT INTO events VALUES (1, 'new')")
    with Import(p.url, c.url, "--skip-unsupported") as moving:
        print(moving.said())
        expect(source("UPDATE events SET state = 'done' WHERE id = 1"), 1, what="the application's update in the source")
