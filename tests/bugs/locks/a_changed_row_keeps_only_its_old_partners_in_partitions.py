"""S2: At PostgreSQL's READ COMMITTED, a row that changed during a wait gets new partners in a partitioned table, by a range or a filter as by a key.

It must keep the partners that still fit. Promise: D240. It holds with ON_POSTGRES=1.
"""
from rig import *
from _scenes import queued, read_committed


def after_a_wait(rest, *wanted, partner="e.id"):
    """The first two orders get other events, the third only another note, and the last stays as it is."""
    a.must("DELETE FROM orders", "INSERT INTO orders VALUES (1, 1, 0), (2, 7, 0), (3, 8, 0), (4, 2, 0)", "BEGIN",
           "UPDATE orders SET event = event + (id < 3)::int, note = 1 WHERE id < 4")
    answer = queued(lambda: b.rows(f"SELECT o.id, {partner} FROM orders o {rest} FOR UPDATE OF o"), watcher, 1)
    a.must("COMMIT")
    return rest, sorted(row for row in answer.result(20) if row[1] is not None), list(wanted)


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE events (id int PRIMARY KEY, price int) PARTITION BY RANGE (id)", "CREATE TABLE early PARTITION OF events FOR VALUES FROM (0) TO (6)",
           "CREATE TABLE late (price int, id int NOT NULL)", "ALTER TABLE events ATTACH PARTITION late DEFAULT",
           "INSERT INTO events SELECT id, 10 * id FROM generate_series(1, 3000) id", "ANALYZE events", "CREATE TABLE orders (id int PRIMARY KEY, event int, note int)")
    expect_all(after_a_wait("JOIN events e ON e.id = o.event", (3, 8), (4, 2)),
               after_a_wait("LEFT JOIN events e ON e.id = o.event", (3, 8), (4, 2)),
               after_a_wait("LEFT JOIN events e ON e.id BETWEEN o.event AND o.event + 1", (1, 2), (2, 8), (3, 8), (3, 9), (4, 2), (4, 3)),
               after_a_wait("LEFT JOIN events e ON e.id = o.id + 4 AND e.price < 10 * (o.event + 4)", (2, 6), (3, 7)),
               after_a_wait("LEFT JOIN events e ON e.price - 10 * o.event = 0", (3, 8), (4, 2)),
               after_a_wait("WHERE EXISTS (SELECT FROM events e WHERE e.id = o.event)", (3, 8), (4, 2), partner="o.event"))
