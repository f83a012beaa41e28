"""S1: A cascade deletes the children of a table that is under `DISABLE TRIGGER ALL`, which PostgreSQL keeps.

An operator turns the keys of `orders` off, so that it can be emptied and loaded again while its tickets stay. Deleting from `orders` does spare the
tickets. But deleting an event cascades to its orders, as in PostgreSQL, and from there to their tickets, which are gone with no error.

Promises: D562 and docs/sql.md (a write stores what PostgreSQL could store). The catalog's own comment says that such a table's changes "cause no cascade".

Cause (read, and borne out by the control): `enforce` in crates/sql/executor/src/write/foreign.rs drops the changes of such tables once, at its
start. The changes that `act_at_once` adds are not filtered.

Suggested fix: filter the cascaded changes too, also in `turns::take`.

It showed in every run. 0.4.1 refuses the `ALTER TABLE` with 0A000.
Control: ON_POSTGRES=1. With CONTROL=1 the orders are deleted directly, and the test holds.
"""
# Expected to fail until its bug is fixed.
import os

from rig import Session, expect_all, server

with server() as running:
    sql = Session(running.url)
    sql.must(
        "CREATE TABLE events (id int PRIMARY KEY)",
        "CREATE TABLE orders (id int PRIMARY KEY, event int REFERENCES events ON DELETE CASCADE)",
        "CREATE TABLE tickets (id int PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE)",
        "INSERT INTO events VALUES (1); INSERT INTO orders VALUES (10, 1); INSERT INTO tickets VALUES (100, 10), (101, 10)",
    )
    if sql("ALTER TABLE orders DISABLE TRIGGER ALL") != "0A000":
        sql.must("DELETE FROM orders" if os.environ.get("CONTROL") else "DELETE FROM events")
        expect_all(("the orders", sql("SELECT count(*) FROM orders"), 0), ("the tickets", sql("SELECT count(*) FROM tickets"), 2))
