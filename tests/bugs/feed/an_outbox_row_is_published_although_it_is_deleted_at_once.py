"""S2: a row that one transaction inserts and deletes is never published, so the outbox pattern of Debezium sends no event.

docs/replication.md admits that a transaction comes as its net effect. With `publish = 'insert'`, as for an outbox or an archive, that silently drops
what the subscriber exists to keep. The gateway's write set has only each key's last state, so `Decoder::net_effect` in
crates/sql/publisher/src/decoder.rs never sees the row.

A fix: keep such rows in the entry for tables that are published, or refuse a publication that has inserts without deletes.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _subscriber import eventually, subscribe

with server() as s, postgres() as p:
    shop = Session(s.url)
    shop.must("CREATE TABLE outbox (id int PRIMARY KEY, event text)")
    try:
        copy = subscribe(s.url, p.url, "WITH (publish = 'insert')")
    except psycopg.errors.FeatureNotSupported:
        sys.exit()
    shop.must("INSERT INTO outbox VALUES (1, 'paid'); DELETE FROM outbox", "INSERT INTO outbox VALUES (2, 'sent')")
    eventually(lambda: copy("SELECT max(id) FROM outbox"), 2)
    expect(copy.rows("SELECT event FROM outbox ORDER BY id"), [("paid",), ("sent",)], what="the subscriber's events")
