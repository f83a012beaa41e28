"""S1: some updates are published as a delete and an insert, which wipes a subscriber's own columns, or stops it for good if deletes are not published.

docs/replication.md admits the form ("a transaction comes as its net effect"), and not these results. It hits an update of a primary key, and one whose unique value
another row takes over. A row that is inserted and deleted in one transaction (the outbox pattern) is not sent at all, even to a publication of inserts.
crates/sql/publisher/src/decoder.rs, `net_effect`; sender.rs, `send`, filters by action only after that.
Fix: keep a published table's changes in order, with the old key of a moved row. Refusing `publish` options would mend only three of the cases.
"""
# Slow set: takes long.
from rig import *
from _scenes import Subscription

HAND_OVER = "BEGIN; UPDATE seats SET code = 9 WHERE id = 1; UPDATE seats SET code = 1 WHERE id = 2; COMMIT"


def after(change, publish="insert, update, delete, truncate"):
    try:
        feed = Subscription(s, other, "CREATE TABLE seats (id int PRIMARY KEY, code int UNIQUE)",
                            "INSERT INTO seats VALUES (1, 1), (2, 2)", f"WITH (publish = '{publish}')")
    except psycopg.errors.FeatureNotSupported:
        return "0A000"
    feed.copy.must("ALTER TABLE seats ADD note text; UPDATE seats SET note = 'kept'")
    return "0A000" if feed.source(change) == "0A000" else feed.finally_has("SELECT * FROM seats ORDER BY id")


with server() as s, postgres() as other:
    expect_all(
        ("a unique value that is handed over", after(HAND_OVER), [(1, 9, "kept"), (2, 1, "kept")]),
        ("the same without deletes", after(HAND_OVER, "insert, update"), [(1, 9, "kept"), (2, 1, "kept")], "0A000"),
        ("a new primary key without deletes", after("UPDATE seats SET id = 5 WHERE id = 1", "insert, update"), [(2, 2, "kept"), (5, 1, "kept")], "0A000"),
        ("an outbox", after("BEGIN; INSERT INTO seats VALUES (3, 3); DELETE FROM seats WHERE id = 3; COMMIT", "insert"),
         [(1, 1, "kept"), (2, 2, "kept"), (3, 3, None)], "0A000"),
    )
