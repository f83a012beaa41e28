"""S1: what is committed between ALTER PUBLICATION … RENAME and the subscriber's change to the new name never reaches the subscriber.

`PgOutput::adopt` in crates/sql/publisher/src/output/pgoutput.rs lets a publication that does not exist publish nothing. The stream goes on with one warning, and
its keepalives move the slot past the changes. PostgreSQL 15 stops the stream instead, and so loses nothing. docs/replication.md says that a
consumer gets every committed transaction, and does not list this among the differences.

A fix: follow a publication by its oid through a rename, and stop with an error while a name that was asked for does not exist at present.
"""
# Slow set: takes long.
from rig import *
from _subscriber import eventually, subscribe

with server() as s, postgres() as p:
    shop = Session(s.url)
    shop.must("CREATE TABLE orders (id int PRIMARY KEY)")
    copy = subscribe(s.url, p.url)
    shop.must("ALTER PUBLICATION shop RENAME TO tickets", "INSERT INTO orders VALUES (1)")
    time.sleep(3)
    copy.must("ALTER SUBSCRIPTION shop SET PUBLICATION tickets")
    time.sleep(1)
    shop.must("INSERT INTO orders VALUES (2)")
    expect(eventually(lambda: copy.rows("TABLE orders ORDER BY id"), [(1,), (2,)]), [(1,), (2,)], what="the subscriber's orders")
