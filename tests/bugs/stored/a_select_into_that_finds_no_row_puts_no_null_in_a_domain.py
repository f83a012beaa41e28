"""S2: A `SELECT … INTO` that finds no row puts NULL in a variable of a NOT NULL domain, and an INSERT then stores it in a column of that domain.

Promise: D50. No fault, and no NOT VALID check. 0.4.0 does not have the bug: it came with 668bc24e.
Cause, by reading: in executor/src/routine/activation.rs, a target gets the `Origin` of the query's column even if no row came.
Seen every time. It holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

WAYS = ["SELECT price INTO x FROM seats WHERE id = 9", "EXECUTE 'SELECT price FROM seats WHERE id = 9' INTO x",
        "UPDATE seats SET id = 8 WHERE id = 9 RETURNING price INTO x", "FOR x IN SELECT price FROM seats WHERE id = 9 LOOP END LOOP"]

with server() as s:
    a = Session(s.url)
    a.must("CREATE DOMAIN cents AS int NOT NULL", "CREATE TABLE seats (id int, price cents)", "CREATE TABLE orders (price cents)")
    cases = [(way, a(f"DO $$DECLARE x seats.price%TYPE := 1; BEGIN {way}; INSERT INTO orders VALUES (x); END$$"), "23502") for way in WAYS]
    expect_all(*cases, ("the stored nulls", a("SELECT count(*) - count(price) FROM orders"), 0))
