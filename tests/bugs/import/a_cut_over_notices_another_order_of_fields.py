"""S1: A cut-over goes ahead in silence after the source has swapped the names of a composite type's fields, so each stored value's fields are swapped.

The importer says that both sides have the same rows, and `(place).lat` is the longitude in the target. Another order of a table's columns
goes unnoticed too, as after DROP COLUMN and ADD COLUMN. An INSERT without a list of columns then fills other columns than it did in the source.
Promises D78 and D122, and import.md: the cut-over refuses "if the source has changed or dropped an object and the target has not".
No fault. 0.4.0 has the bug too.
Cause: `read` (crates/operate/import/src/catalogs.rs) knows a column by its name and leaves out its place, and rows are compared by their text.
Seen 3 of 3 on 4663694d. It holds with CONTROL=1, which leaves out the migration.
"""
import os

from _import import Import
from rig import Session, cluster, expect_all, postgres

MIGRATION = """ALTER TYPE spot RENAME ATTRIBUTE lat TO was_lat; ALTER TYPE spot RENAME ATTRIBUTE lon TO lat; ALTER TYPE spot RENAME ATTRIBUTE was_lat TO lon;
               ALTER TABLE orders DROP fee; ALTER TABLE orders ADD fee int"""
PROBES = {"the latitude": "SELECT (place).lat FROM venues", "a new order's total": "INSERT INTO orders VALUES (2, 100, 5) RETURNING total"}

with postgres() as p, cluster(gateways=1) as c:
    source = Session(p.url)
    source.must("CREATE TYPE spot AS (lat int, lon int)", "CREATE TABLE venues (id int PRIMARY KEY, place spot)", "INSERT INTO venues VALUES (1, (13, 52))",
                "CREATE TABLE orders (id int PRIMARY KEY, fee int, total int)", "INSERT INTO orders VALUES (1, 5, 100)")
    with Import(p.url, c.url) as moving:
        assert moving.is_running(), moving.said()
        source.must("SELECT" if os.environ.get("CONTROL") else MIGRATION, "BEGIN")
        wanted = {what: source(probe) for what, probe in PROBES.items()}
        source.must("ROLLBACK")
        if moving.cut_over("--accept-schema-changes"):
            expect_all(*((what, Session(c.url)(probe), wanted[what]) for what, probe in PROBES.items()))
        else:
            assert "spot" in moving.answer.stderr and "orders" in moving.answer.stderr, moving.answer.stderr
