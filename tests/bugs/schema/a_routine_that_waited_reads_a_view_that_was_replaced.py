"""S5: A transaction block gets 40001 if a function waits for a row lock, and then makes its first use of a view that was replaced during the wait.

Promise: D50. Nothing wrong is stored, and a retry works. At PostgreSQL's READ COMMITTED it takes a block that has changed the schema.
Cause, by reading: since d498e79c a view's definition counts as a read, and the routine goes on with the catalog from before the wait.
`begin` in executor/src/routine/query.rs asks `needs_newer_catalog` about `guarded_views`, but not `views`.
Seen: in every run. It is a regression: 0.4.0 holds, though there an altered table does the same. Control: it holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
import time

from rig import Session, expect, meanwhile, server

with server() as s:
    shop, rival, migration = Session(s.urls[0]), Session(s.urls[0]), Session(s.urls[1])
    shop.must("CREATE TABLE stock (id int PRIMARY KEY, sold int)", "INSERT INTO stock VALUES (1, 0)", "CREATE TABLE visits (id int)",
              "CREATE TABLE prices (price int)", "CREATE VIEW offers AS TABLE prices",
              """CREATE FUNCTION sell() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
                     UPDATE stock SET sold = sold + 1 WHERE id = 1; RETURN (SELECT count(*) FROM offers); END $$""")
    pid = shop("SELECT pg_backend_pid()")
    rival.must("BEGIN", "UPDATE stock SET sold = sold + 1 WHERE id = 1 RETURNING sold")
    shop.must("BEGIN", "INSERT INTO visits VALUES (1)")
    sale = meanwhile(shop, "SELECT sell()")
    while not sale.done() and not migration(f"SELECT pg_blocking_pids({pid})"):
        time.sleep(0.02)
    print("the routine waits:", not sale.done())
    migration.must("CREATE OR REPLACE VIEW offers AS SELECT price, 1 AS more FROM prices")
    rival.must("COMMIT")
    expect([sale.result(20), shop("COMMIT")], [0, -1], what="the routine and its commit")
