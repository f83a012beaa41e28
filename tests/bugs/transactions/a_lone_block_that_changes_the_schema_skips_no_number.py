"""S5: a DO block that works for a while and then changes the schema is run twice with no rival and no fault, so its sequence skips all that the first run drew.

A block that draws 300 numbers ends 300 away from PostgreSQL, and takes twice as long.
Promise: D136 (with no failure, a lone client sees 1, 2, 3), and D50.
Cause: `catch_up_with_schema` (crates/commit/transaction/src/state/schema.rs) starts a first statement again if its snapshot has aged, and
`nextval` (crates/sql/context/src/sequence.rs) then draws anew.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and for the case that changes no schema.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    cases = []
    for change in "NULL", "ALTER SEQUENCE ids MAXVALUE 100000", "CREATE TEMP TABLE scratch (id int)":
        client = Session(s.url)
        client.must("DROP SEQUENCE IF EXISTS ids", "CREATE SEQUENCE ids",
                    f"DO $$ BEGIN PERFORM nextval('ids') FROM generate_series(1, 300); PERFORM pg_sleep(1); {change}; END $$")
        cases.append((f"the next number after a block with {change}", client("SELECT nextval('ids')"), 301))
    expect_all(*cases)
