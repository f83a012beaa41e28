"""S5: At PostgreSQL's READ COMMITTED, a block that has changed the schema gets 40001 if its routine waits, and then reads a replaced view.

Promise: D50. It holds with ON_POSTGRES=1.
"""
import os
import time

from rig import Session, expect, meanwhile, server

with server() as s:
    if not os.environ.get("ON_POSTGRES"):
        Session(s.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = postgresql")
    shop, rival, migration = Session(s.urls[0]), Session(s.urls[0]), Session(s.urls[1])
    shop.must("CREATE TABLE stock (id int PRIMARY KEY, sold int)", "INSERT INTO stock VALUES (1, 0)",
              "CREATE TABLE prices (price int)", "CREATE VIEW offers AS TABLE prices",
              """CREATE FUNCTION sell() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
                     UPDATE stock SET sold = sold + 1 WHERE id = 1; RETURN (SELECT count(*) FROM offers); END $$""")
    pid = shop("SELECT pg_backend_pid()")
    rival.must("BEGIN", "UPDATE stock SET sold = sold + 1 WHERE id = 1 RETURNING sold")
    shop.must("BEGIN", "CREATE TABLE visits (id int)")
    sale = meanwhile(shop, "SELECT sell()")
    while not sale.done() and not migration(f"SELECT pg_blocking_pids({pid})"):
        time.sleep(0.02)
    assert not sale.done()
    migration.must("CREATE OR REPLACE VIEW offers AS SELECT 1 AS price")
    rival.must("COMMIT")
    expect([sale.result(20), shop("COMMIT")], [1, -1], what="the routine and its commit")
