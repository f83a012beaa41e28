"""S2: At PostgreSQL's READ COMMITTED, a `MERGE` with a volatile `WHEN` condition overwrites a matched row for which it had no action, if a rival changes that while it waits for another.

Promise: D116. A function is volatile unless it says otherwise. The outcome is that of running after the rival.
Cause: `merge_found` takes no look as at first if a condition is volatile, for the sake of a_merge_that_waited_updates_a_row_whose_volatile_condition_always_held.py.
Shows every time. ledgerline-before and 0.4.0 have it too, even with a plain condition. It holds with ON_POSTGRES=1, and the first case is the control.
"""
from rig import *
from _scenes import blocked, read_committed

CONDITIONS = ["p.price <> f.price", "p.price <> f.price AND random() < 2", "differ(p.price, f.price)"]


def after_a_wait(condition):
    a.must("DELETE FROM prices", "INSERT INTO prices VALUES (1, 10), (2, 20)", "BEGIN", "UPDATE prices SET price = 99")
    answer = blocked(b, f"MERGE INTO prices p USING feed f ON p.id = f.id WHEN MATCHED AND {condition} THEN UPDATE SET price = f.price", watcher)
    a.must("COMMIT")
    return condition, (answer.result(20), a.rows("SELECT * FROM prices ORDER BY id")), (1, [(1, 11), (2, 99)])


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE prices (id int PRIMARY KEY, price int)", "CREATE TABLE feed (id int PRIMARY KEY, price int)", "INSERT INTO feed VALUES (1, 11), (2, 20)",
           "CREATE FUNCTION differ(x int, y int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN x <> y; END'")
    expect_all(*map(after_a_wait, CONDITIONS))
