"""S4: a rewrite of a table that a foreign key refers to stops a PostgreSQL subscriber for good, with all other tables of the subscription.

`Decoder::truncated_by` in crates/sql/publisher/src/decoder.rs publishes a rewrite (a change of type, a column with a volatile default, a new
primary key) as TRUNCATE of that table alone, and its rows. A subscriber that was set up as docs/replication.md says has the foreign keys, and
refuses: "cannot truncate a table referenced in a foreign key constraint". It gets the same transaction at every retry, so nothing
later arrives, and after a day the slot is lost. Between two PostgreSQL servers the same steps work.

A fix: publish a rewrite as PostgreSQL does, as nothing but the transaction's own changes, or as updates of the rows.
"""
# Slow set: takes long.
from rig import *
from _subscriber import eventually, subscribe

with server() as s, postgres() as p:
    shop = Session(s.url)
    shop.must("CREATE TABLE fans (id int PRIMARY KEY, credit int)", "CREATE TABLE orders (id int PRIMARY KEY, fan int REFERENCES fans)",
              "INSERT INTO fans VALUES (1, 5)", "INSERT INTO orders VALUES (1, 1)")
    copy = subscribe(s.url, p.url)
    change = "ALTER TABLE fans ALTER credit TYPE numeric"
    copy.must(change)
    expect(shop(change), -1, "0A000", what="the change")
    shop.must("INSERT INTO orders VALUES (2, 1)")
    expect(eventually(lambda: copy("SELECT count(*) FROM orders"), 2), 2, what="the subscriber's orders after 15 s")
