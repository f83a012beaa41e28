"""S2: a view with `WITH orders AS (SELECT … FROM orders WHERE …)` is dumped so that it reads the table instead, and restores without error to other answers.

`Sight::respell` in crates/sql/executor/src/system/definitions.rs qualifies every RangeVar that is spelled like one of the view's sources, whether it
means the table, a WITH query or an item of FOR UPDATE OF. pg_get_viewdef and psql's \\d+ show the same wrong text when the table is not on the path.
Fix: have the binder record the position of each name that it resolved to a relation, and respell only those.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _dump import restored

with server() as s:
    Session(s.url).must("CREATE TABLE orders (id int PRIMARY KEY, paid bool, total int)", "INSERT INTO orders VALUES (1, true, 10), (2, false, 500)",
                        "CREATE VIEW revenue AS WITH orders AS (SELECT * FROM orders WHERE paid) SELECT sum(total) FROM orders")
    copy, errors = restored(s.url)
    expect_all(("the errors of the restore", errors, []), ("the revenue after a restore", copy("SELECT * FROM revenue"), 10))
