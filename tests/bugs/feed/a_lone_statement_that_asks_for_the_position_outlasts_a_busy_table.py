"""S5: An autocommit statement gets 40001 if its routine reads a table that is written without pause, calls `pg_current_wal_lsn()`, and reads the table again.

Promise: D36. To avoid it, ask for the position first. 0.4.0 gives no error, but misses commits from before the position.
Cause: the statement is run again, and each run meets another commit. See journal/bugs/a-lone-statement-behind-its-position-was-not-run-again.md.
It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
# Slow set: depends on a race.
from rig import Session, expect, meanwhile, server

with server() as s:
    watcher, shop = Session(s.urls[0]), Session(s.urls[1])
    shop.must("CREATE TABLE orders (id int)", """CREATE FUNCTION has_sold() RETURNS boolean LANGUAGE plpgsql AS
              'BEGIN PERFORM FROM orders; PERFORM pg_sleep(0.5); PERFORM pg_current_wal_lsn(); RETURN (SELECT count(*) > 0 FROM orders); END'""")
    answer = meanwhile(watcher, "SELECT has_sold()")
    while not answer.done():
        shop.must("INSERT INTO orders VALUES (1)")
    expect(answer.result(), True)
