"""S2: At PostgreSQL's READ COMMITTED, a `MERGE` with a volatile source or condition inserts again a matched row for which it had no action, if a rival deletes that while it waits for another.

Promises: D116, D240. 0.4.0 has it too. See journal/bugs/a-merge-acted-on-rows-that-had-no-action.md. It holds with ON_POSTGRES=1.
"""
from rig import *
from _scenes import blocked, read_committed

with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE prices (id int PRIMARY KEY, price float)", "INSERT INTO prices VALUES (1, 0), (2, 0)",
           "BEGIN", "DELETE FROM prices WHERE id = 2", "UPDATE prices SET price = 1")
    answer = blocked(b, """MERGE INTO prices p USING (SELECT id, random() price FROM generate_series(1, 2) id) f ON p.id = f.id
                           WHEN MATCHED AND p.id = 1 THEN UPDATE SET price = f.price WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.price)""", watcher)
    a.must("COMMIT")
    expect((answer.result(20), a.rows("SELECT id FROM prices ORDER BY id")), (1, [(1,)]))
