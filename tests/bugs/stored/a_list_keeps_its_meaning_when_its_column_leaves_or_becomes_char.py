"""S2: after `ALTER COLUMN … TYPE` from or to `char(n)`, an `IN` list treats trailing spaces otherwise, so a unique index admits duplicates.

The first case is new with 0eb847c7 or 8106ef5e: 0.4.0 refuses that duplicate. 0.4.0 has the other two too.
Promises: D98, D31, D50.
Cause, by reading: the strings get their casts, but the column gets none, and `IN` then gives the whole list the column's new type.
PostgreSQL has stored `= ANY (array)`, whose type stays. See `spell_out_casts` in crates/sql/ddl/src/implicit_casts.rs.
Seen in every run on 4f3869f1. It holds with ON_POSTGRES=1, and with CONTROL=1, which leaves the changes out.
"""
import os

from rig import Session, expect_all, server

with server() as s:
    session = Session(s.url)
    session.must("CREATE TABLE carts (fan int, state char(4))", "CREATE UNIQUE INDEX ON carts (fan) WHERE state IN ('new ', 'held')",
                 "CREATE TABLE holds (fan int, state char(4))", "CREATE UNIQUE INDEX ON holds (fan) WHERE state IN ('new', 'held')",
                 "CREATE TABLE codes (state text CHECK (state IN ('new ', 'held')))")
    if not os.environ.get("CONTROL"):
        for table, kind in ("carts", "varchar"), ("holds", "varchar"), ("codes", "char(4)"):
            assert session(f"ALTER TABLE {table} ALTER state TYPE {kind}") in (-1, "0A000"), session.complaint
    expect_all(("two new carts", session("INSERT INTO carts VALUES (1, 'new '), (1, 'new ')"), "23505"),
               ("two new holds", session("INSERT INTO holds VALUES (1, 'new'), (1, 'new ')"), "23505"),
               ("a state that is not listed", session("INSERT INTO codes VALUES ('new')"), "23514"))
