"""S1: Under PostgreSQL's READ COMMITTED, a migration that copies a table and then truncates or drops it commits, and wipes out acknowledged writes, if another migration has meanwhile replaced that table by a namesake.

Promises: D118, and read-committed.md: "A transaction fails if it reads a table, another changes what was read or the table's
definition, and the first then takes something away from the table." It takes no fault.
PostgreSQL makes the rival wait, but loses such writes with or without one, so this is Ledgerline's own promise.
Cause: `state/left_behind.rs` finds the reads that guard a change by the table that is taken away. The statement's fresh catalog gives the name
to a table with another oid, of which nothing was read. A new table does not count as changed either: after a read of a
partitioned table, `DROP` or `DETACH` of a partition that was made and written since commits too (seen by hand).
Seen: in two records (393 and 312 wrong audits), and in every run of this. 0.4.0 has it too.
Control: with CONTROL=1 there is no rival. The migration then gets 40001, and the write stays.
"""
from rig import *

RIVAL = """LOCK seats; CREATE TABLE fresh (LIKE seats INCLUDING ALL); INSERT INTO fresh SELECT * FROM seats;
           DROP TABLE seats; ALTER TABLE fresh RENAME TO seats"""
ENDINGS = ["TRUNCATE seats; INSERT INTO seats SELECT * FROM kept", "DROP TABLE seats; ALTER TABLE kept RENAME TO seats"]

with cluster() as c:
    Session(c.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    migration, rival, shop, cases = Session(c.urls[0]), Session(c.urls[1]), Session(c.urls[1]), []
    rival.must("SET lock_timeout = 1000")
    for ending in ENDINGS:
        shop.must("DROP TABLE IF EXISTS seats, kept", "CREATE TABLE seats (id int PRIMARY KEY, fan text)", "INSERT INTO seats VALUES (1, NULL)")
        migration.must("BEGIN", "CREATE TABLE kept AS SELECT * FROM seats")
        if not os.environ.get("CONTROL"):
            print("the rival:", rival(RIVAL))
        shop.must("UPDATE seats SET fan = 'ann' WHERE id = 1")
        print("the migration:", migration(ending), migration("COMMIT"))
        cases.append((f"the sold seat after {ending}", shop("SELECT fan FROM seats"), "ann"))
    expect_all(*cases)
