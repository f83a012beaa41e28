"""S2: at READ COMMITTED, a statement that has waited takes rows that were inserted meanwhile, if any session has changed any schema, as by making a temporary table.

Seen on 18dfe327. A second run kept to the snapshot of the first only if the whole cluster's catalog was the same.
"""
from rig import *
from _scenes import read_committed

CHANGES = ["CREATE TEMP TABLE brief ()", "DROP TABLE brief"]
LASTING_CHANGES = ["CREATE TABLE other (n int)", "ALTER TABLE other ADD m int", "DROP TABLE other"]
STATEMENTS = [
    ("MERGE INTO carts USING expired ON cart = id WHEN MATCHED THEN DELETE", CHANGES + LASTING_CHANGES),
    ("DELETE FROM carts WHERE random() < 2", CHANGES + LASTING_CHANGES),
    ("SELECT count(*) FROM (SELECT FROM carts LIMIT 9 FOR UPDATE) held", CHANGES),
    ("DELETE FROM carts WHERE is_expired(id) AND random() < 2", CHANGES + LASTING_CHANGES),
]
with server() as s:
    a, b, c = read_committed(s, 3)
    a.must("CREATE TABLE carts (id int PRIMARY KEY, n int)", "CREATE TABLE expired AS SELECT generate_series(1, 2) AS cart",
           "CREATE FUNCTION is_expired(id int) RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN id IN (TABLE expired); END'")

    def after_waiting(statement, change):
        a.must("DELETE FROM carts; INSERT INTO carts VALUES (1, 0)", "BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0)")
        waiting = b.waiting(statement, 0.02)
        while not waiting.done() and not c("SELECT count(*) FROM pg_locks WHERE NOT granted"):
            time.sleep(0.02)
        c.must(change)
        a.must("COMMIT")
        return waiting.result(20)

    cases = [(f"{statement}, beside {change}", after_waiting(statement, change), 1) for statement, changes in STATEMENTS for change in changes]
    # A table that is newer than the first run must not be read at its snapshot, where it is empty.
    a.must("CREATE SCHEMA first", "CREATE TABLE spared AS SELECT 3 AS cart")
    b.must("SET search_path = first, public")
    shadow = "CREATE TABLE first.spared AS SELECT 3 AS cart"
    cases.append(("beside a table that hides another", after_waiting("DELETE FROM carts WHERE 3 IN (TABLE spared) AND id = 1 AND random() < 2", shadow), 1))
    expect_all(*cases)
