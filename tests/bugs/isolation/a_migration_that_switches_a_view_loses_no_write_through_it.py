"""S1: a migration that points a view at a new table and copies the rows loses orders that were written through the view meanwhile.

Both transactions commit, in either order, at the default level and under PostgreSQL's READ COMMITTED. The order lands in the old table, so no
query of the view ever shows it, and it goes when that table is dropped. PostgreSQL makes the change of the view wait for the view's writers.
Promises: D118 (a migration that copies rows and drops the old ones loses none), B5, and docs/read-committed.md, which lists no such difference.
Cause: `note_alterations` (crates/sql/executor/src/catalog_change/difference.rs) leaves views out of `redefined`, and `view_as_target`
(crates/sql/planner/src/bind/view.rs) has a write guard and lock only the table. So a change of a view and its writers never meet.
Seen on 088d0b04, 3 of 3. Control: CONTROL=1 commits the order before the migration begins, and holds. So does ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

MIGRATION = "BEGIN; CREATE OR REPLACE VIEW orders AS TABLE orders_v2; INSERT INTO orders_v2 TABLE orders_v1"


def attempt(url, level, order_commits_first):
    fan, migration = Session(url, dbname="shop"), Session(url, dbname="shop")
    migration.must("DROP TABLE IF EXISTS orders_v2 CASCADE", "CREATE TABLE orders_v1 (id int PRIMARY KEY)", "CREATE TABLE orders_v2 (id int PRIMARY KEY)",
                   "CREATE VIEW orders AS TABLE orders_v1", "INSERT INTO orders VALUES (1)")
    fan.must("BEGIN", "INSERT INTO orders VALUES (2)")
    if os.environ.get("CONTROL"):
        fan.must("COMMIT")
    copied = migration.waiting(MIGRATION if order_commits_first else MIGRATION + "; COMMIT", 1)
    is_confirmed = not isinstance(fan("COMMIT"), str)
    if isinstance(copied.result(20), str) | isinstance(migration("COMMIT"), str):
        migration.must(MIGRATION, "COMMIT")
    migration.must("DROP TABLE orders_v1")
    what = f"{level}, the {'order' if order_commits_first else 'migration'} commits first"
    return what, fan("SELECT array_agg(id ORDER BY id) FROM orders"), [1, 2] if is_confirmed else [1]


with server() as s:
    admin = Session(s.url)
    admin.must("CREATE DATABASE shop")
    cases = []
    for level in "snapshot", "postgresql":
        admin.must(f"ALTER DATABASE shop SET ledgerline.read_committed = '{level}'")
        cases += [attempt(s.url, level, True), attempt(s.url, level, False)]
    expect_all(*cases)
