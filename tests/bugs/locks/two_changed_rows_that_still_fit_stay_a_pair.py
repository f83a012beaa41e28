"""S2: At PostgreSQL's READ COMMITTED, a locking join leaves out a pair that fitted before a rival changed both of its rows, and fits after.

Cause: the condition is tested with one row as it was and the other as it is. Promise: D240. It holds with ON_POSTGRES=1.
"""
from rig import *
from _scenes import queued, read_committed


def after_a_wait(table, condition):
    a.must("BEGIN", "UPDATE orders SET n = n + 1", "UPDATE plain SET n = n + 1 WHERE id = 7", "UPDATE parted SET n = n + 1 WHERE id = 7")
    query = f"SELECT e.id FROM orders o JOIN {table} e ON e.id = o.event AND {condition} WHERE o.id = 1 FOR UPDATE"
    answer = queued(lambda: b.rows(query), watcher, 1)
    a.must("COMMIT")
    return query, answer.result(20), [(7,)]


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE plain (id int PRIMARY KEY, n int)", "CREATE TABLE parted (id int PRIMARY KEY, n int) PARTITION BY RANGE (id)",
           "CREATE TABLE early PARTITION OF parted FOR VALUES FROM (0) TO (6)", "CREATE TABLE late PARTITION OF parted DEFAULT",
           "INSERT INTO plain SELECT generate_series(1, 3000), 0", "INSERT INTO parted TABLE plain", "ANALYZE",
           "CREATE TABLE orders (id int PRIMARY KEY, event int, n int)", "INSERT INTO orders VALUES (1, 7, 0)")
    expect_all(*(after_a_wait(table, f"o.n {sign} e.n") for table in ("plain", "parted") for sign in (">=", "<=", "=")))
