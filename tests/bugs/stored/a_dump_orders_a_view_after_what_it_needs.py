"""S5: pg_dump puts a view before the primary key or the sequence that it needs, so the restore fails and leaves the view out.

`SELECT id, name, count(*) … GROUP BY id` is valid only while id is the primary key, which a dump adds last. PostgreSQL records that in pg_depend,
and pg_dump then defines the view afterwards. `pg_depend` and its relatives in crates/sql/executor/src/system/pg_catalog.rs list neither that,
nor a sequence or a `regclass` that a view or a parameter's default names.
Fix: have the binder report those dependencies, and list them. pg_dump will then use CREATE OR REPLACE VIEW for the first.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _dump import restored

with server() as s:
    Session(s.url).must("CREATE TABLE events (id int PRIMARY KEY, name text)", "CREATE TABLE orders (event int)", "CREATE SEQUENCE tickets",
                        "CREATE VIEW sales AS SELECT id, name, count(event) FROM events LEFT JOIN orders ON event = id GROUP BY id",
                        "CREATE VIEW next_ticket AS SELECT nextval('tickets')")
    copy, errors = restored(s.url)
    expect_all(("the errors of the restore", errors, []), ("the view that groups by a key", copy("SELECT count(*) FROM sales"), 0),
               ("the view that draws from a sequence", copy("SELECT * FROM next_ticket"), 1))
