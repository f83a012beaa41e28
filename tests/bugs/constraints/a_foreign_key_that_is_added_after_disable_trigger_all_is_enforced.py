"""S2: A foreign key that is added after a table's `DISABLE TRIGGER ALL` is reported as valid, and is not enforced: orphans commit, and its cascade does not run.

In PostgreSQL the statement turns off the triggers that exist then. A key that is made later has triggers of its own, which are on.
Here the table keeps a flag, which also covers later keys, and the keys of new tables that refer to it. It even outlives all of the keys that
were turned off. No catalog shows the flag.

Promises: D32 (a foreign key leaves no orphan), D562, and docs/sql.md (PostgreSQL's answer, or 0A000).

Cause (read, and borne out by the control): `Options::ignores_foreign_keys` is a property of the table. It is set by `switch_foreign_keys` in
crates/sql/ddl/src/trigger.rs, and tested by `enforce` in crates/sql/executor/src/write/foreign.rs.

Suggested fix: keep the flag for each side of each key, or refuse a new key with 0A000 while one of its tables has the flag.

It showed in every run. 0.4.1 refuses `DISABLE TRIGGER ALL` with 0A000.
Control: ON_POSTGRES=1. With CONTROL=1 no trigger is disabled, and the test holds.
"""
# Expected to fail until its bug is fixed.
import os

from rig import Session, expect_all, server

with server() as running:
    sql = Session(running.url)
    sql.must(
        "CREATE TABLE fans (id int PRIMARY KEY); INSERT INTO fans VALUES (1)",
        "CREATE TABLE orders (id int PRIMARY KEY, fan int CONSTRAINT old_key REFERENCES fans)",
    )
    if not os.environ.get("CONTROL"):
        sql("ALTER TABLE orders DISABLE TRIGGER ALL")
    # A migration loads its rows, and then replaces the key that it has turned off.
    sql.must("INSERT INTO orders VALUES (10, 1), (11, 1)", "ALTER TABLE orders DROP CONSTRAINT old_key")
    cases = []
    if sql("ALTER TABLE orders ADD CONSTRAINT new_key FOREIGN KEY (fan) REFERENCES fans") != "0A000":
        cases.append(("an order of no fan", sql("INSERT INTO orders VALUES (12, 99)"), "23503"))
    if sql("CREATE TABLE tickets (id int PRIMARY KEY, order_id int REFERENCES orders)") != "0A000":
        sql.must("INSERT INTO tickets VALUES (100, 10)")
        cases.append(("deleting an order that has a ticket", sql("DELETE FROM orders WHERE id = 10"), "23503"))
    if sql("CREATE TABLE notes (id int PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE)") != "0A000":
        sql.must("INSERT INTO notes VALUES (100, 11)", "DELETE FROM orders WHERE id = 11")
        cases.append(("the notes of a deleted order", sql("SELECT count(*) FROM notes"), 0))
    expect_all(*cases)
