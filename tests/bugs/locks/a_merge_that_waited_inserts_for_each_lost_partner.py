"""S5: At PostgreSQL's READ COMMITTED, a `MERGE` that has waited inserts fewer rows than PostgreSQL if a source row loses some or all of its several matches.

Promise: D116, if the rows that it had found are the join's. read-committed.md does not spell this out, nor list it among the differences.
Cause: PostgreSQL takes each pair that a rival has ended to `WHEN NOT MATCHED`. Here the join runs again, and a source row is unmatched once, and only if no match is left.
The outcome of these cases is that of running after the rival.
Shows every time. ledgerline-before and 0.4.0 have it too. It holds with ON_POSTGRES=1, and the first case is the control.
"""
from rig import *
from _scenes import blocked, read_committed


def after_a_wait(rival, *wanted):
    a.must("DELETE FROM prices", "INSERT INTO prices VALUES ('north', 1, 10), ('south', 1, 10)", "BEGIN", rival)
    answer = blocked(b, """MERGE INTO prices p USING (VALUES (1, 11)) f (item, price) ON p.item = f.item
                           WHEN MATCHED THEN UPDATE SET price = f.price WHEN NOT MATCHED THEN INSERT VALUES ('new', f.item, f.price)""", watcher)
    a.must("COMMIT")
    return rival, (answer.result(20), a.rows("SELECT shop, price FROM prices WHERE item = 1 ORDER BY shop")), (2, [(shop, 11) for shop in wanted])


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE prices (shop text, item int, price int)")
    expect_all(after_a_wait("UPDATE prices SET price = 99", "north", "south"),
               after_a_wait("DELETE FROM prices WHERE shop = 'north'", "new", "south"),
               after_a_wait("UPDATE prices SET item = 2 WHERE shop = 'south'", "new", "north"),
               after_a_wait("DELETE FROM prices", "new", "new"))
