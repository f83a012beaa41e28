"""S1: ALTER COLUMN ... TYPE on a published table deletes the subscriber's rows from other sources, or stops the subscriber for good.

docs/replication.md admits that a rewrite comes as a TRUNCATE and all its rows. PostgreSQL sends nothing for one. A subscriber cannot
truncate a parent of a foreign key by itself, so it fails at that transaction for ever. If the publication leaves out `truncate`, only the inserts are sent,
and it fails on duplicate keys for ever. crates/sql/publisher/src/decoder.rs, `truncated_by` and `loads_ended_by`; sender.rs, `send`.
Fix: tell a rewrite from a TRUNCATE with a load, and send nothing for it (or updates). Refusing to rewrite a published table would do too.
"""
# Slow set: takes long.
from rig import *
from _scenes import Subscription

EVENTS = "CREATE TABLE events (id int PRIMARY KEY, price int)"
ROWS = "INSERT INTO events VALUES (1, 10), (2, 20)"


def after_a_rewrite(schema=EVENTS, options="", at_the_subscriber="SELECT"):
    feed = Subscription(s, other, schema, ROWS, options)
    feed.copy.must(at_the_subscriber)
    assert feed.source("ALTER TABLE events ALTER price TYPE numeric") in (-1, "0A000")
    return feed.finally_has("SELECT id FROM events ORDER BY id")


with server() as s, postgres() as other:
    expect_all(
        ("a subscriber with a row of its own", after_a_rewrite(at_the_subscriber="INSERT INTO events VALUES (9, 90)"), [(1,), (2,), (9,)]),
        ("a table with a child", after_a_rewrite(f"{EVENTS}; CREATE TABLE orders (id int PRIMARY KEY, event int REFERENCES events)"), [(1,), (2,)]),
        ("a publication without truncate", after_a_rewrite(options="WITH (publish = 'insert, update, delete')"), [(1,), (2,)]),
    )
