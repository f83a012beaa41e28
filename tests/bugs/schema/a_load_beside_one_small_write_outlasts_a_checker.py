"""S5: At PostgreSQL's READ COMMITTED, a load gets 40001 at COMMIT after its checkers have restarted, with no rival, if its transaction also deletes one row elsewhere, or inserts one under an exclusion or deferrable unique constraint.

D41 and D118. docs/sql/bulk-loads.md: "A load survives the failure of any process but its own gateway". It excepts only a transaction
"that has asked for a lock or for its own id", and these ask for neither.
The error is "snapshot too old". Nothing is lost.

Cause, by reading: `is_only_about_rows` in transaction/src/state/vouching.rs takes every `Write::Touch` for a client's lock, and then
lets storage vouch for nothing. At this level these statements lock keys by themselves.

It showed in 3 of 3 runs, and 0.4.0 has it too. With CONTROL=1 no checker is killed, and all commit. After the kill, so do the load alone, and all at the usual level.
"""
# Slow set: takes long.
from rig import *

WRITES = {
    "nothing else": ("SELECT 1", "SELECT 1"),
    "a deleted row": ("CREATE TABLE todo (id int PRIMARY KEY); INSERT INTO todo VALUES (7)", "DELETE FROM todo WHERE id = 7"),
    "an exclusion": ("CREATE TABLE bookings (id int PRIMARY KEY, days int4range, EXCLUDE USING gist (days WITH &&))", "INSERT INTO bookings VALUES (1, '[1,9)')"),
    "a deferrable key": ("CREATE TABLE ranks (id int PRIMARY KEY, place int UNIQUE DEFERRABLE)", "INSERT INTO ranks VALUES (1, 1)"),
}

with cluster() as c:
    Session(c.url).must("CREATE DATABASE usual", "CREATE DATABASE committed", "ALTER DATABASE committed SET ledgerline.read_committed = 'postgresql'")
    loaders = {}
    for database in "usual", "committed":
        for number, (name, (tables, _)) in enumerate(WRITES.items()):
            one = loaders[database, name] = Session(c.url, dbname=database)
            one.must(f"CREATE SCHEMA s{number}", f"SET search_path = s{number}", "CREATE TABLE seats (id int PRIMARY KEY, note text)", tables)
    for (_, name), one in loaders.items():
        one.must("BEGIN", "TRUNCATE seats", "INSERT INTO seats SELECT n, repeat('x', 100) FROM generate_series(1, 30000) n", WRITES[name][1])
    time.sleep(3)
    if not os.environ.get("CONTROL"):
        send(signal.SIGKILL, *c.pids("checker"))
    time.sleep(2)
    assert c.healthy()
    ends = {case: (one("COMMIT"), one("SELECT count(*) FROM seats")) for case, one in loaders.items()}
    expect_all(*((f"in database {database}, a load and {name}", end, (-1, 30000)) for (database, name), end in ends.items()))
