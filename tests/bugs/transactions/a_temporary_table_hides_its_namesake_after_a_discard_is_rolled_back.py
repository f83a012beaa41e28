"""S1: After `DISCARD TEMP` is rolled back to a savepoint, a DELETE or TRUNCATE of a temporary table empties the permanent table of that name.

It takes a savepoint and the DISCARD before the transaction's first query, and any query, even one that fails, before the `ROLLBACK TO`.
With no permanent namesake, the temporary table gets 42P01 until the transaction ends.

Promises: D282, D90, D58.
Cause: `Session::read_catalog` in crates/sql/session/src/session/snapshot.rs gives every savepoint the `own_view` of the present state, which
has no temporary schema. `ROLLBACK TO` then brings back `state.temporary` beside a catalog that does not name it.
Seen 3 of 3, and 0.4.0 has it too. Control: it holds with ON_POSTGRES=1, and with a query before the savepoint (the first case).
"""
from rig import *


def left(url, first, between, write):
    a = Session(url)
    a.must("DROP TABLE IF EXISTS orders", "CREATE TABLE orders AS SELECT generate_series(1, 3) AS id", "CREATE TEMP TABLE orders AS SELECT 9 AS id",
           "BEGIN", *first, "SAVEPOINT s", "DISCARD TEMP")
    a(between)
    a.must("ROLLBACK TO s", write, "COMMIT")
    return a("SELECT count(*) FROM public.orders"), a("SELECT count(*) FROM pg_temp.orders")


with server() as s:
    expect_all(("permanent and temporary rows, in the control", left(s.url, ["SELECT 1"], "SELECT 1", "DELETE FROM orders"), (3, 0)),
               ("permanent and temporary rows after a DELETE", left(s.url, [], "SELECT 1", "DELETE FROM orders"), (3, 0)),
               ("the same after an error and a TRUNCATE", left(s.url, [], "SELECT 1 / 0", "TRUNCATE orders"), (3, 0)))
