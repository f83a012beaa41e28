"""S2: a publication that leaves out `delete` gets an UPDATE of a key as a bare insert, which duplicates the row or stops the subscriber.

`Decoder::net_effect` in crates/sql/publisher/src/decoder.rs makes a delete and an insert of an update that changes the primary key or gives up a unique
value. `Sender::send` then filters by what they have become, and not by what the application did. With `publish = 'insert, update'`, the usual
setting for an archive, the delete is dropped. The subscriber has two rows, or fails on a unique index at every retry. With
`publish = 'update'` the change is lost, and with 'insert' a row is sent that nobody inserted.

A fix: carry "this was an update" with both halves and send an update with the old key, or refuse such a publication.
"""
# Slow set: takes long.
from rig import *
from _subscriber import eventually, subscribe

with server() as s, postgres() as p:
    shop = Session(s.url)
    shop.must("CREATE TABLE fans (email text PRIMARY KEY, credit int)", "INSERT INTO fans VALUES ('ann@old', 5)")
    try:
        copy = subscribe(s.url, p.url, "WITH (publish = 'insert, update')")
    except psycopg.errors.FeatureNotSupported:
        sys.exit()
    shop.must("UPDATE fans SET email = 'ann@new'")
    wanted = [("ann@new", 5)]
    expect(eventually(lambda: copy.rows("TABLE fans ORDER BY 1"), wanted, 10), wanted, what="the subscriber's fans")
