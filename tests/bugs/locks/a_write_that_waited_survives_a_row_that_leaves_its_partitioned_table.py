"""S4: At PostgreSQL's READ COMMITTED, a write to a partition that has partitions itself ends its session with XX000, if a rival moves its row out of that by way of the root while it waits.

PostgreSQL gives 40001. To take the row for deleted, as running after the rival would, is as good.
Cause: `follow_to_partition` took the row's new leaf to be one of its own table's. 0.4.0 does not have it. It holds with ON_POSTGRES=1.
"""
from rig import *
from _scenes import blocked, read_committed

WRITES = ["MERGE INTO early p USING (VALUES (10)) f (price) ON p.price = f.price WHEN MATCHED THEN DELETE",
          "MERGE INTO early p USING (VALUES (10)) f (price) ON p.price = f.price WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN DO NOTHING",
          "UPDATE early p SET price = 11 FROM (VALUES (10), (20)) f (price) WHERE p.price = f.price"]


def after_a_wait(write):
    a.must("UPDATE prices SET id = 1", "BEGIN", "UPDATE prices SET id = 20")
    answer = blocked(b, write, watcher)
    a.must("COMMIT")
    count = answer.result(20)
    return write, (0 if count == "40001" else count, a.rows("SELECT * FROM prices")), (0, [(20, 10)])


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE prices (id int, price int) PARTITION BY RANGE (id)", "CREATE TABLE late PARTITION OF prices DEFAULT",
           "CREATE TABLE early PARTITION OF prices FOR VALUES FROM (0) TO (10) PARTITION BY RANGE (id)", "CREATE TABLE earliest PARTITION OF early DEFAULT",
           "INSERT INTO prices VALUES (1, 10)")
    expect_all(*map(after_a_wait, WRITES))
