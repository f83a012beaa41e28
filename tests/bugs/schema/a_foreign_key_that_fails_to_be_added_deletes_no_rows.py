"""S1: ADD FOREIGN KEY … ON DELETE CASCADE fails, and yet rows have been deleted by its cascade.

A lone statement commits its foreign key as `Validity::Validating`, scans, and removes the key again if it finds an orphan
(crates/sql/executor/src/ddl/task.rs). Meanwhile `act` (execute/foreign.rs) takes the key's actions as for any other. So a statement
that is reported as failed is half applied, and the rows do not come back. After a gateway's death that window lasts a minute. While a
new key is being validated, a writer that would set off its action should wait, or be refused.
"""
# Slow set: depends on a race.
from rig import *

with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE TABLE fans (id int PRIMARY KEY)", "INSERT INTO fans VALUES (1), (2)",
           "CREATE TABLE orders (id int PRIMARY KEY, fan int)", "CREATE INDEX ON orders (fan)", "INSERT INTO orders VALUES (0, 2)")
    for first in range(1, 200_000, 20_000):
        a.must(f"INSERT INTO orders SELECT g, 1 FROM generate_series({first}, {first + 19_999}) g")
    a.must("INSERT INTO orders VALUES (999999, 99)")

    for _ in range(10):
        change = meanwhile(a, "ALTER TABLE orders ADD FOREIGN KEY (fan) REFERENCES fans ON DELETE CASCADE")
        while not change.done() and not b("SELECT count(*) FROM pg_class WHERE relname = 'orders' AND relhastriggers"):
            pass
        b("DELETE FROM fans WHERE id = 2")
        assert change.result(60) in ("23503", "40001"), a.complaint
        expect(b("SELECT count(*) FROM orders WHERE id = 0"), 1, what="the order, after ALTER TABLE has failed")
        b("INSERT INTO fans VALUES (2)")
