"""S5: A load whose keys take most of its memory loses to a writer of its table if it has a foreign key.

Such a load no longer replaces its table, and checks its foreign keys in a way of its own. That must leave no orphan and reject no valid row.
"""
# Slow set: takes long.
from rig import *

ROWS = 200_000
PARENT = "REFERENCES parents"
DEFERRED = PARENT + " DEFERRABLE INITIALLY DEFERRED"
RIVAL = "INSERT INTO t VALUES (-1, NULL)"
ORPHAN = "CASE n WHEN 150000 THEN 5000 ELSE n % 1000 END"
# The constraint, the column's value, a further statement, the rival's, and what the transaction gets.
CASES = {
    "valid": (PARENT, "nullif(n % 1000, 7)", "SELECT 1", RIVAL, -1),
    "orphan": (PARENT, ORPHAN, "SELECT 1", RIVAL, "23503"),
    "parent_updated": (PARENT, "n % 1000", "SELECT 1", "UPDATE parents SET name = 'x'", -1),
    "parent_deleted": (PARENT, "n % 1000", "SELECT 1", "DELETE FROM parents WHERE id = 999", "40001"),
    "other_parent_deleted": (PARENT, "n % 999", "SELECT 1", "DELETE FROM parents WHERE id = 999", -1),
    "parent_of_new_key_deleted": ("", "n % 1000", "SELECT 1", "DELETE FROM parents WHERE id = 999", "40001"),
    "same_key": (PARENT, "n % 1000", "SELECT 1", "INSERT INTO t VALUES (77, NULL)", "40001"),
    "deferred_parent": (DEFERRED, ORPHAN, "INSERT INTO parents VALUES (5000)", RIVAL, -1),
    "deferred_parents": (DEFERRED, "n", f"INSERT INTO parents SELECT generate_series(1000, {ROWS})", RIVAL, -1),
    "deferred_orphan": (DEFERRED, ORPHAN, "SELECT 1", RIVAL, "23503"),
    "later_row": ("REFERENCES t", f"n % {ROWS} + 1", "SELECT 1", RIVAL, -1),
    "no_such_row": ("REFERENCES t", "n + 1", "SELECT 1", RIVAL, "23503"),
    "old_row_deleted": ("REFERENCES t", "n - 1", "SELECT 1", "DELETE FROM t", "40001"),
}


def outcome(url, name, constraint, value, further, deed):
    loader, rival = Session(url, dbname=name), Session(url, dbname=name)
    rival.must("DROP TABLE IF EXISTS t, parents", "CREATE TABLE parents (id int PRIMARY KEY, name text)", "INSERT INTO parents SELECT generate_series(0, 999)",
               f"CREATE TABLE t (id int PRIMARY KEY, parent int {constraint})", "INSERT INTO t VALUES (0, NULL)")
    loader.must("SET statement_memory_limit = '64MB'", "BEGIN")
    if not constraint:
        loader.must("ALTER TABLE t ADD FOREIGN KEY (parent) " + PARENT)
    if (loaded := loader(f"INSERT INTO t SELECT n, {value} FROM generate_series(1, {ROWS}) n")) != ROWS:
        return loaded
    loader.must(further)
    rival.must(deed)
    return loader("COMMIT")


with server(gateways=1, journals=1, checkers=1) as s:
    Session(s.url).must("CREATE DATABASE snapshot", "CREATE DATABASE committed", "ALTER DATABASE committed SET ledgerline.read_committed = 'postgresql'")
    Session(s.url).must("CREATE DATABASE serial", "ALTER DATABASE serial SET default_transaction_isolation = 'serializable'")
    # Under READ COMMITTED the rival would wait for a transaction that adds the constraint itself.
    runs = [(case, name) for name in ["snapshot", "committed", "serial"] for case in CASES if CASES[case][0] or name != "committed"]
    expect_all(*[(f"{case}, in {name}", outcome(s.url, name, *CASES[case][:-1]), CASES[case][-1]) for case, name in runs])
