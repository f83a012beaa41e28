"""S5: Beside an open migration that retires a column and its index, `CREATE UNIQUE INDEX IF NOT EXISTS` finds the old index at once. The new column gets none, and admits duplicates.

Promise: D50. PostgreSQL waits for the `ALTER TABLE`, and then builds the index. The outcome equals the order "index first, migration second".
Cause: `note_dropped_indexes` takes the turn of a renamed index only if its table is renamed too.
Possible fix: also take it if the transaction has changed the table's columns.
Seen in every run. A regression of b25bf58e that 48004827 missed: the binary before those waits. 0.4.0 has it too. It holds with ON_POSTGRES=1.
"""
from rig import Session, expect, server

FIND = "CREATE UNIQUE INDEX IF NOT EXISTS by_n ON t (n)"

with server() as s:
    swap, migration = Session(s.urls[0]), Session(s.urls[1])
    swap.must("CREATE TABLE t (n int)", FIND, "BEGIN",
              "ALTER TABLE t RENAME n TO old_n", "ALTER INDEX by_n RENAME TO by_old_n", "ALTER TABLE t ADD n bigint")
    found = migration.waiting(FIND)
    swap.must("COMMIT")
    expect([found.result(20), migration("INSERT INTO t (n) VALUES (1), (1)")], [-1, "23505"], what="the index and a duplicate")
