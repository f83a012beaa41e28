"""S1: pg_dump succeeds but its dump cannot be restored if a default is `(now() AT TIME ZONE 'utc')` or the like: the table and all its rows are missing.

The catalog keeps an expression without its outer parentheses, and `Sight::value_definition` in crates/sql/executor/src/system/definitions.rs
shows it so. After DEFAULT the grammar takes no bare AT TIME ZONE, IS, IN, LIKE, NOT, AND or OR, so CREATE TABLE is a syntax error, here and on
PostgreSQL. A domain's default fails likewise, and a trailing COLLATE silently becomes the column's.
Fix: put parentheses around any such expression, as PostgreSQL's pg_get_expr does.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _dump import restored

with server() as s:
    Session(s.url).must("CREATE TABLE orders (id int PRIMARY KEY, created timestamp DEFAULT (now() AT TIME ZONE 'utc'))",
                        "INSERT INTO orders SELECT generate_series(1, 10)")
    copy, errors = restored(s.url)
    expect_all(("the errors of the restore", errors, []), ("the restored orders", copy("SELECT count(*) FROM orders"), 10))
