"""S2: `ALTER COLUMN id TYPE bigint` leaves an identity's sequence an integer, so inserts stop at 2,147,483,647. A `RESTART` beside it is ignored in silence.

Promise: D50. No fault. 0.4.0 does not have the bug: it came with 2944c5fe.
Cause, by reading: `identity_sequence` (crates/sql/ddl/src/sequence.rs) asks for the foundations of the column's default, which the change of type has just made a draft.
Seen 3 of 3 on 2944c5fe. It holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

with server(gateways=1) as c:
    s = Session(c.url)
    s.must("CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY (START 2147483647) PRIMARY KEY)", "INSERT INTO orders DEFAULT VALUES",
           "ALTER TABLE orders ALTER id TYPE bigint",
           "CREATE TABLE bills (id int GENERATED ALWAYS AS IDENTITY)", "ALTER TABLE bills ALTER id TYPE bigint, ALTER id RESTART 300",
           "CREATE TABLE notes (id int GENERATED ALWAYS AS IDENTITY (START 2147483647), n int)", "INSERT INTO notes DEFAULT VALUES",
           "ALTER TABLE notes ALTER n TYPE bigint, ALTER id TYPE bigint")
    expect_all(("the next id", s("INSERT INTO orders DEFAULT VALUES RETURNING id"), 2147483648),
               ("the next id after two changes at once", s("INSERT INTO notes DEFAULT VALUES RETURNING id"), 2147483648),
               ("the id after RESTART", s("INSERT INTO bills DEFAULT VALUES RETURNING id"), 300))
