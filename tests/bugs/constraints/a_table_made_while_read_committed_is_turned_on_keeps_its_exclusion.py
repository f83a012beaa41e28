"""S2: Two overlapping bookings commit under an exclusion constraint, if their table was created while the transaction that turns on PostgreSQL's READ COMMITTED was open.

A migration runs `ALTER DATABASE … SET ledgerline.read_committed` in a block. Before it commits, another session creates the table, and a client begins to book a room.
The migration commits, and a new session books the same room for the same days. Both bookings then commit, with no error.

Promises: D170 (no two committed rows break an exclusion constraint), and docs/read-committed.md: turning the setting on "fails the transactions that are writing at that moment".

Cause (read, and borne out by the control): `fail_unlocked_writers` in crates/sql/ddl/src/defaults.rs touches the guards of the tables that the statement's own snapshot has,
and nothing requires that list to stay complete. So the first booker goes on, with no lock and no marks. Since 0.5, a writer at READ COMMITTED relies on its rivals' marks alone
(`has_marks` in `Excluder::check`, crates/sql/executor/src/write/exclusion.rs), and does not require the gap that it has read.

Suggested fix: have the switch conflict with the creation of any table in that database, or have each writer guard its database's setting.

It showed in every run. 0.4.1 holds: the second commit gets 40001.
Control: with CONTROL=1 the table is created before the migration begins, and the test holds.
"""
# Expected to fail until its bug is fixed.
from concurrent.futures import wait

from rig import *

TABLE = "CREATE TABLE bookings (id int PRIMARY KEY, room int, days daterange, EXCLUDE USING gist (room WITH =, days WITH &&))"
SWITCH = "ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'"

with cluster(journals=1) as running:
    migration, ann = Session(running.urls[0]), Session(running.urls[1])
    ann.must("CREATE EXTENSION btree_gist", *[TABLE] * bool(os.environ.get("CONTROL")))
    migration.must("BEGIN", SWITCH)

    def begin_booking():
        ann.must(*[TABLE] * (not os.environ.get("CONTROL")), "BEGIN", "INSERT INTO bookings VALUES (1, 7, '[2030-05-01, 2030-05-05)')")

    # The table may wait for the migration, or fail it.
    begun = meanwhile(begin_booking)
    wait([begun], timeout=3)
    if migration("COMMIT") == "40001":
        migration.must(SWITCH)
    begun.result(30)
    bob = Session(running.urls[0])
    assert bob("SHOW transaction_isolation") == "read committed"
    bob.must("BEGIN")
    second = bob.waiting("INSERT INTO bookings VALUES (2, 7, '[2030-05-03, 2030-05-08)')")
    ends = [ann("COMMIT"), second.result(30), bob("COMMIT")]
    expect(migration("SELECT count(*) FROM bookings"), 1, what=f"the bookings of the room, after the answers {ends}")
