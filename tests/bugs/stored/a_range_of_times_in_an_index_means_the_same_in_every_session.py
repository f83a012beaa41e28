"""S1: A tstzrange literal in an index, a CHECK or a default is read again in each session's time zone, so a unique index admits duplicates.

Stored expressions are text. `fix_moments` (crates/sql/planner/src/bind/stored.rs) pins the literals that depend on the zone or the
order of dates, but the binder notes only dates, times and arrays of them, and not ranges, multiranges or composites. Each gateway
thread then keeps the meaning of whichever session first used the table there. Note every literal whose type contains a date or a time.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    tokyo, utc = Session(s.urls[0]), Session(s.urls[1])
    utc.must("SET timezone = 'UTC'")
    tokyo.must("SET timezone = 'Asia/Tokyo'", "CREATE TABLE tickets (id int PRIMARY KEY, fan int, at timestamptz, valid tstzrange DEFAULT '[2028-01-01,)')")
    if tokyo("CREATE UNIQUE INDEX ON tickets (fan) WHERE at <@ '[2028-01-01,)'::tstzrange") == "0A000":
        sys.exit(0)
    tokyo.must("INSERT INTO tickets VALUES (1, 7, '2028-01-01 03:00+09')")
    utc.must("INSERT INTO tickets (id) VALUES (3)")
    expect_all(("a second ticket for the fan", utc("INSERT INTO tickets VALUES (2, 7, '2028-01-01 03:00+09')"), "23505"),
               ("the default", utc("SELECT lower(valid)::text FROM tickets WHERE id = 3"), "2027-12-31 15:00:00+00"))
