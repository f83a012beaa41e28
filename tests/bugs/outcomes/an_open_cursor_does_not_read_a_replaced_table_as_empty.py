"""S2: An open cursor finds a table empty that has had two rows in every committed state, after another session has reloaded it.

A plain SELECT of a contested row takes an intention lock, which may move the snapshot, and no cursor is run ahead for that. The move
passes the TRUNCATE of a table that the cursor has not opened yet. `guard` (crates/commit/transaction/src/state/schema.rs) would notice,
but the next statement's `advance_schema` forgets the old catalog's epoch. The cursor then reads the old storage, which has been
emptied, at the new snapshot. A cursor should declare all of its tables when it is opened, or keep its own catalog's epoch.
"""
# Slow set: depends on a race.
from rig import *

DECLARE = "DECLARE c CURSOR FOR SELECT (SELECT count(*) FROM prices WHERE id > events.id) FROM events"
READ = "SELECT n FROM hot WHERE id = 1"
with cluster() as c:
    a, b = Session(c.urls[0]), Session(c.urls[1])
    a.must("CREATE TABLE events (id int PRIMARY KEY)", "INSERT INTO events VALUES (1)",
           "CREATE TABLE prices (id int PRIMARY KEY)", "INSERT INTO prices VALUES (2), (3)",
           "CREATE TABLE hot (id int PRIMARY KEY, n int)", "INSERT INTO hot VALUES (1, 0)")
    end = time.time() + 8

    def contend():
        """Teaches the gateway that this query's row is then written, and often lost."""
        rival = Session(c.urls[0])
        while time.time() < end:
            for statement in "BEGIN", DECLARE, READ, f"UPDATE hot SET n = {random.randrange(1000)} WHERE id = 1", "COMMIT":
                rival(statement)

    for _ in range(12):
        meanwhile(contend)
    time.sleep(2)
    for _ in range(5):
        a.must("BEGIN", DECLARE)
        b.must("BEGIN; TRUNCATE prices; INSERT INTO prices VALUES (2), (3); COMMIT")
        time.sleep(0.5)
        a(READ), a("SELECT 1")
        expect(a("FETCH c"), 2, "40001", "25P02", what="the cursor's count")
        a.must("ROLLBACK")
