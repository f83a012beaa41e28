"""S2: After `ALTER … TYPE citext`, `CHECK (mail NOT SIMILAR TO 'admin@%')` lets 'ADMIN@…' in.

Promises: D31 and D50. One session, no fault. 0.4.0 has the bug too.
Cause, a guess: the fix for stored patterns covers LIKE and `~`, but not SIMILAR TO.
Seen in 2 of 2 runs. Control: it holds on PostgreSQL.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE EXTENSION citext", "CREATE TABLE fans (mail text CHECK (mail NOT SIMILAR TO 'admin@%'))", "ALTER TABLE fans ALTER mail TYPE citext")
    expect_all(("a plain query", a("SELECT 'ADMIN@x'::citext SIMILAR TO 'admin@%'"), True),
               ("the insert", a("INSERT INTO fans VALUES ('ADMIN@x')"), "23514"))
