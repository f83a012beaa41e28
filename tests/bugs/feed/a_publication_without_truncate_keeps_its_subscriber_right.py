"""S1: a publication that leaves out `truncate` loses the deletes of "DELETE, then a large load", and sends every row again after a rewrite.

Both give the table new storage, and `Decoder::truncated_by` in crates/sql/publisher/src/decoder.rs stands a TRUNCATE in for what went, though nobody ran
one. `Sender::send` drops that where `truncate` is not published, and still sends the rows. Debezium skips truncations by default too.
The subscriber then silently keeps deleted rows, or has each row twice. docs/replication.md says that a published table is never
replaced for a huge write, but `look_at_old_rows` in crates/sql/executor/src/load.rs asks `is_published` only if the transaction still sees rows.

A fix: publish real deletes as deletes and a rewrite as nothing (or as updates), and keep TRUNCATE for TRUNCATE.
"""
# Slow set: takes gigabytes.
from rig import *
from _subscriber import eventually, subscribe

with server() as s, postgres() as p:
    shop = Session(s.url)
    shop.must("CREATE TABLE prices (id int PRIMARY KEY, note text)", "INSERT INTO prices VALUES (-1, 'old'), (-2, 'old')",
              "CREATE TABLE payments (fan int, cents int)", "INSERT INTO payments VALUES (1, 100), (2, 200)", "CREATE TABLE done (id int)")
    copy = subscribe(s.url, p.url, "WITH (publish = 'insert, update, delete')")
    shop("ALTER TABLE payments ALTER cents TYPE numeric")
    shop("DELETE FROM prices; INSERT INTO prices SELECT i, repeat('x', 100000) FROM generate_series(1, 2300) i")
    shop.must("INSERT INTO done VALUES (1)")
    expect(eventually(lambda: copy("SELECT count(*) FROM done"), 1, 90), 1, what="the last transaction, at the subscriber")
    both = lambda query: (copy(query), shop(query))
    expect_all(("the subscriber's sum of payments", *both("SELECT sum(cents) FROM payments")),
               ("the subscriber's deleted prices", *both("SELECT count(*) FROM prices WHERE id < 0")))
