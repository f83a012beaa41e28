"""S5: `ALTER COLUMN … TYPE` of an empty table computes for over 20 s if a check lists 4,000 values for the column. 0.4.0 takes under a second.

So a migration with a `statement_timeout` fails. 1,000 values take seconds. It is new: 0.4.0 does not have the bug.
Promise: D50 (what works in PostgreSQL works, or is refused).
Cause, by reading: `with_cast_operands` (crates/sql/ddl/src/implicit_casts.rs, 8106ef5e) copies and binds the whole expression for each operand.
Seen in every run on 4f3869f1. It holds with ON_POSTGRES=1, and with CONTROL=1, which lists 10 values.
"""
# Slow set: takes long, judges a time.
import os

from rig import Session, expect, server

CODES = ", ".join(map(str, range(10 if os.environ.get("CONTROL") else 4000)))

with server() as s:
    session = Session(s.url)
    session.must(f"CREATE TABLE venues (zip numeric CHECK (zip IN ({CODES})))", "SET statement_timeout = '20s'")
    expect(session("ALTER TABLE venues ALTER zip TYPE bigint"), -1, what="the change of type")
