"""S2: At PostgreSQL's READ COMMITTED, a `MERGE` whose source deletes or locks its rows brings back a matched row for which it had no action, if a rival deletes that while it waits.

Promises: D116, D240. Cause: `is_calm_merge` leaves these sources out, as it does those with a volatile function, which are a known issue.
ledgerline-before brings the row back too, but it also updated row 3, so its outcome was that of running after the rival.
Since 5eecae45, row 3 is judged as before the rival and row 2 as after it. That is neither PostgreSQL's outcome nor that of either order.
Shows every time. It holds with ON_POSTGRES=1, and the first case is the control.
"""
from rig import *
from _scenes import blocked, read_committed

SOURCES = ["SELECT * FROM feed", "DELETE FROM feed RETURNING *", "SELECT * FROM feed FOR UPDATE SKIP LOCKED", "SELECT * FROM feed WHERE random() < 2"]


def after_a_wait(source):
    a.must("DELETE FROM prices", "DELETE FROM feed", "INSERT INTO prices VALUES (1, 10), (2, 20), (3, 30)", "INSERT INTO feed VALUES (1, 11), (2, 20), (3, 30)",
           "BEGIN", "DELETE FROM prices WHERE id = 2", "UPDATE prices SET price = 99")
    answer = blocked(b, f"""WITH f AS ({source}) MERGE INTO prices p USING f ON p.id = f.id
                            WHEN MATCHED AND p.price <> f.price THEN UPDATE SET price = f.price WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.price)""", watcher)
    a.must("COMMIT")
    return source, (answer.result(20), a.rows("SELECT * FROM prices ORDER BY id")), (1, [(1, 11), (3, 99)])


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE prices (id int PRIMARY KEY, price int)", "CREATE TABLE feed (id int PRIMARY KEY, price int)")
    expect_all(*map(after_a_wait, SOURCES))
