"""S2: a WITH query that names no outer column is computed again for each outer row if it stands within a correlated or lateral subquery.

PostgreSQL computes it once for the statement. So `(WITH batch AS (SELECT nextval('batches') AS n) SELECT n FROM batch WHERE orders.id > 0)`
gives all rows one number there, and each its own here, and a function in it writes once for each row.
`Execution::with` in crates/sql/executor/src/execute/operators.rs forgets the rows of every WITH query each time that it is entered.
Fix: keep the rows of one that has no free slots.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("CREATE TABLE orders (id int PRIMARY KEY, batch bigint)", "INSERT INTO orders SELECT generate_series(1, 5)", "CREATE SEQUENCE batches",
             "UPDATE orders SET batch = (WITH new AS (SELECT nextval('batches') AS n) SELECT n FROM new WHERE orders.id > 0)")
    expect(sql("SELECT count(DISTINCT batch) FROM orders"), 1, what="the number of batches")
