"""S5: A block that only drops or replaces a view, and has read nothing, gets 40001 if a view or the table below it is changed meanwhile.

Promise: D50. Nothing wrong is stored, and a retry works. PostgreSQL commits both, and neither waits.
Cause, by reading: `save` in ddl/src/lib.rs guards the table below, and since d498e79c the views on the way, whether or not the block has read them.
Seen: in every run. It is a regression: 0.4.0 holds. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

with server() as s:
    one, other, cases = Session(s.urls[0]), Session(s.urls[1]), []
    for change in ["DROP VIEW report", "CREATE OR REPLACE VIEW report AS SELECT 1 AS id"]:
        for below in ["CREATE OR REPLACE VIEW latest AS SELECT id, 1 AS more FROM orders", "ALTER TABLE orders ADD note text"]:
            one.must("CREATE TABLE orders (id int)", "CREATE VIEW latest AS TABLE orders", "CREATE VIEW report AS TABLE latest", "BEGIN", change)
            other.must("SET lock_timeout = 20000", below)
            cases.append((f"{change} beside {below}", one("COMMIT"), -1))
            one.must("DROP VIEW IF EXISTS report", "DROP TABLE orders CASCADE")
    expect_all(*cases)
