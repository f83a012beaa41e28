"""S4: `ADD COLUMN promo int REFERENCES promos` reads the whole table, although the new column can hold only NULL, and it does so without the online route.
Under PostgreSQL's READ COMMITTED that stops the table's writers for as long. At the default level it had not ended after 30 s.

This is what Django's `AddField` sends for a nullable foreign key. PostgreSQL skips the scan, and is done in milliseconds. Over 750,000 tickets it stopped a sale until its time limit of 8 s.
docs/sql/schema.md says that adding a column with no default "takes one commit" while others write the table, and that a lone `ADD CONSTRAINT` works beside them.

Promise: the table in docs/sql/schema.md, "Changing a table that is in use", and the spirit of D276.

Cause (read, and borne out by the control): `add_constraint` in crates/sql/ddl/src/constraint.rs gives every new key a `Task::Validate`. crates/sql/ddl/src/alter.rs runs that
online only for `AtAddConstraint`, `AtValidateConstraint` and `AtSetNotNull`, and not for `AtAddColumn`.

Suggested fix: a key with a new column that has no default is valid from the start, unless it is `MATCH FULL` and has other columns too.

It showed in every run, and 0.4.1 has it too.
Control: ON_POSTGRES=1. With CONTROL=1 the column and its key are added by two statements, and the test holds.
"""
# Slow set: takes long, judges a time.
from rig import *
from _sale_beside_a_change import expect_both_to_go_on

TICKETS = 1_000_000

with server() as running:
    sql = Session(running.url)
    sql.must(
        "CREATE TABLE promos (id int PRIMARY KEY)",
        f"CREATE TABLE tickets AS SELECT i AS id, md5(i::text) AS barcode FROM generate_series(1, {TICKETS}) i",
    )
    changes = [f"ALTER TABLE tickets ADD COLUMN {name} int REFERENCES promos" for name in ("promo", "voucher")]
    if os.environ.get("CONTROL"):
        sql.must("ALTER TABLE tickets ADD COLUMN promo int, ADD COLUMN voucher int")
        changes = [f"ALTER TABLE tickets ADD FOREIGN KEY ({name}) REFERENCES promos" for name in ("promo", "voucher")]
    expect_both_to_go_on(running.url, changes, "INSERT INTO tickets (id) VALUES (%s)", TICKETS + 1)
