"""S2: an uncorrelated subquery with random(), nextval or a volatile function runs again for every outer row if it reads a WITH query.

`UPDATE … WHERE id IN (SELECT id FROM eligible ORDER BY random() LIMIT 3)` then changes any number of rows, not three.
`Binder::subquery` in crates/sql/planner/src/bind/expression.rs counts every free slot as a correlation, and a CteScan reads its
query's `generation` slot. So the subquery is marked volatile, and `Execution::subquery` in crates/sql/executor/src/execute/subquery.rs
does not keep its answer. The same happens to one that uses only the columns of a query two levels up.
Fix: as PostgreSQL's InitPlans do, run a subquery again only when a value that it reads from outside has been set anew.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("CREATE TABLE fans (id int PRIMARY KEY, banned bool DEFAULT false, prizes int[] DEFAULT '{}', batch bigint)",
             "INSERT INTO fans SELECT generate_series(1, 100)", "CREATE SEQUENCE batches")
    draws = [sql(f"""WITH eligible AS (SELECT id FROM fans WHERE NOT banned)
                     UPDATE fans SET prizes = prizes || {draw} WHERE id + 0 IN (SELECT id FROM eligible ORDER BY random() LIMIT 3)""")
             for draw in range(12)]
    stamped = sql("WITH settings AS (SELECT 1000 AS base) UPDATE fans SET batch = (SELECT base + nextval('batches') FROM settings)")
    expect_all(("the winners of twelve draws of three", draws, [3] * 12, ["0A000"] * 12),
               ("the batch numbers that one UPDATE gave out", sql("SELECT count(DISTINCT batch) FROM fans"), 0 if stamped == "0A000" else 1))
