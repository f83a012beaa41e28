"""S5: A lone statement gets 40001 if its routine reads a table, calls `pg_current_wal_lsn()`, and reads the table again after one commit to it.

Promise: D36. No fault, no lock, and no row had been sent. 0.4.0 gives no error, but the older count, which this test allows.
Cause, by reading: since 26dd5274 a lone statement is told the present too. It is not run again after `BehindToldPosition`.
Seen every time. It holds with ON_POSTGRES=1.
"""
# Slow set: depends on a race.
from rig import Session, expect, server

with server() as s:
    watcher, shop = Session(s.urls[0]), Session(s.urls[1])
    shop.must("CREATE TABLE orders (id int)", """CREATE FUNCTION sold() RETURNS bigint LANGUAGE plpgsql AS
              'BEGIN PERFORM FROM orders; PERFORM pg_sleep(1.5); PERFORM pg_current_wal_lsn(); RETURN (SELECT count(*) FROM orders); END'""")
    answer = watcher.waiting("SELECT sold()")
    shop.must("INSERT INTO orders VALUES (1)")
    expect(answer.result(30), 1, 0)
