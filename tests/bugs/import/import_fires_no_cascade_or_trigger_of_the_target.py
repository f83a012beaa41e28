"""S1: once a new foreign key is repeated in the target, as the guide tells, an UPDATE of a parent in the source deletes its children in the target.

For a changed schema docs/import.md says "Make the listed ones in the target … and cut over with --accept-schema-changes". The importer
goes on following, and applies every update as a DELETE and a COPY (`Changes::apply` in crates/operate/import/src/follow/batch.rs),
in a session in which foreign keys and triggers act. So ON DELETE CASCADE removes rows that the source still has, and a
trigger does its work a second time. The cut-over reports success and the target takes writes.

A fix: apply with foreign keys and triggers off (as session_replication_role = replica does), or take the statements for the switch
from the accepted schema and refuse to follow while the target has any of them.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _import import Import

KEY = "ALTER TABLE orders ADD CONSTRAINT of_fan FOREIGN KEY (fan) REFERENCES fans ON DELETE CASCADE"
with postgres() as p, cluster() as c:
    source = Session(p.url)
    source.must("CREATE TABLE fans (id int PRIMARY KEY, name text)", "CREATE TABLE orders (id int PRIMARY KEY, fan int)",
                "INSERT INTO fans VALUES (1, 'Ann'), (2, 'Bob')", "INSERT INTO orders VALUES (10, 1), (11, 1), (20, 2)")
    with Import(p.url, c.url) as moving:
        source.must(KEY)
        target = Session(c.url)
        target.must("SET default_transaction_read_only = off")
        target(KEY)
        source.must("UPDATE fans SET name = 'Anne' WHERE id = 1")
        if moving.cut_over("--accept-schema-changes"):
            expect(Session(c.url).rows("SELECT id FROM orders ORDER BY id"), [(10,), (11,), (20,)], what="orders after the cut-over")
