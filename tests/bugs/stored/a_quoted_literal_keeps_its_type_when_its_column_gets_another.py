"""S2: after `ALTER COLUMN … TYPE`, quoted literals in checks and partial indexes are read as the new type, so a unique index admits duplicates.

`WHERE active = 't'` matches no row once the boolean is text, nor `WHERE state = 'new   '` once the `char(6)` is. `BETWEEN '1000' AND '99999'`
becomes a comparison of texts. PostgreSQL keeps each literal's type: it goes on refusing the same rows, or rejects the change with 42883.
0.4.0 has it too.
Promises: D98, D31, D50.
Cause: `redraft_around` in `ddl/src/text.rs` says that literals keep their types, but `print_with_types` adds a cast only to those that
have a `Meaning::Literal`, such as dates and enums.
Seen 3 of 3 on 4663694d. Control: it holds with ON_POSTGRES=1, and with CONTROL=1, which leaves the changes out.
"""
import os

from rig import Session, expect_all, server

with server() as s:
    session = Session(s.url)
    session.must("CREATE TABLE holds (seat int, active bool)", "CREATE UNIQUE INDEX ON holds (seat) WHERE active = 't'", "INSERT INTO holds VALUES (1, true)",
                 "CREATE TABLE carts (fan int, state char(6))", "CREATE UNIQUE INDEX ON carts (fan) WHERE state = 'new   '",
                 "INSERT INTO carts VALUES (1, 'new')", "CREATE TABLE venues (zip int CHECK (zip BETWEEN '1000' AND '99999'))")
    if not os.environ.get("CONTROL"):
        for table, column in ("holds", "active"), ("carts", "state"), ("venues", "zip"):
            assert session(f"ALTER TABLE {table} ALTER {column} TYPE text") in (-1, "42883", "0A000"), session.complaint
    expect_all(("a second active hold", session("INSERT INTO holds TABLE holds"), "23505"),
               ("a second new cart", session("INSERT INTO carts TABLE carts"), "23505"),
               ("a zip code below the bound", session("INSERT INTO venues VALUES ('5')"), "23514"))
