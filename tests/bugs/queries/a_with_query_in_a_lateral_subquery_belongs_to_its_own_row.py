"""S2: beside a left join, a LATERAL subquery that sums up its own WITH query gives every row the figures of one other row.

Fans 1, 2 and 3 all get fan 1's totals, or all get fan 3's if the WITH query is read only once.
Promises: D50, D57 and D261.
Cause: `Postponed::take` (crates/sql/planner/src/optimize/postpone.rs) moves the columns that have subqueries above the join, and so out of
their `With` node. A batched lookup join has run that node for all its rows before the first column is computed, and the WITH query's rows
(`cte_rows` in crates/sql/executor/src/query/operators.rs), or the outer columns that it reads, are then those of another row.
Seen on 088d0b04, 3 of 3. Control: CONTROL=1 leaves out the left join, and holds. So does ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

CITY = "" if os.environ.get("CONTROL") else "LEFT JOIN cities c ON c.id = f.city"
QUERY = f"""SELECT f.id, s.* FROM fans f {CITY}
            CROSS JOIN LATERAL (WITH own AS (SELECT * FROM orders WHERE account = f.account) SELECT {{}}) s
            WHERE f.id IN (1, 2, 3) ORDER BY f.id"""

with server() as s:
    session = Session(s.url)
    session.must(
        "CREATE TABLE cities (id int PRIMARY KEY, name text)",
        "CREATE TABLE fans (id int PRIMARY KEY, city int, account int)",
        "CREATE TABLE orders (id int PRIMARY KEY, account int, total int)",
        "INSERT INTO cities VALUES (1, 'Oslo')",
        "INSERT INTO fans VALUES (1, 1, 11), (2, 1, 12), (3, 1, 13)",
        "INSERT INTO orders VALUES (1, 11, 10), (2, 12, 200), (3, 12, 300), (4, 13, 4000)")
    expect_all(
        ("read twice", session.rows(QUERY.format("(SELECT sum(total) FROM own), (SELECT count(*) FROM own)")), [(1, 10, 1), (2, 500, 2), (3, 4000, 1)]),
        ("read once", session.rows(QUERY.format("(SELECT sum(total) FROM own)")), [(1, 10), (2, 500), (3, 4000)]))
