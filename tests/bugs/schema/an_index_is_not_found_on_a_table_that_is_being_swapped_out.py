"""S5: Beside an open swap of its table, `CREATE UNIQUE INDEX IF NOT EXISTS` finds the old table's index at once. The new table gets none, and admits duplicates.

Promise: D50. PostgreSQL waits for the swap, and then builds the index on the new table. The outcome equals the order "index first, swap second".
Cause: since b25bf58e, `IdleTurn::Namesake` shares only `turn_to_drop`, which `note_dropped_indexes` takes neither for an index whose table
moves to another schema, nor for one whose table is renamed.
Seen in every run. A regression of b25bf58e: the binary before it waits, and builds the index. 0.4.0 has it too. It holds with ON_POSTGRES=1.
Possible fix: a table that changes its name or its schema takes `turn_to_drop` of all its indexes.
"""
from rig import Session, expect_all, server

FIND = "CREATE UNIQUE INDEX IF NOT EXISTS by_n ON t (n)"

with server() as s:
    rotation, migration, cases = Session(s.urls[0]), Session(s.urls[1]), []
    for away in "ALTER TABLE t SET SCHEMA archive", "ALTER TABLE t RENAME TO t_old; ALTER INDEX by_n RENAME TO old_n":
        rotation.must("CREATE SCHEMA archive", "CREATE TABLE t (n int)", FIND, f"BEGIN; {away}; CREATE TABLE t (n int)")
        found = migration.waiting(FIND)
        rotation.must("COMMIT")
        cases.append((f"the index and a duplicate beside {away}", [found.result(20), migration("INSERT INTO t VALUES (1), (1)")], [-1, "23505"]))
        rotation.must("DROP SCHEMA archive CASCADE", "DROP TABLE IF EXISTS t, t_old")
    expect_all(*cases)
