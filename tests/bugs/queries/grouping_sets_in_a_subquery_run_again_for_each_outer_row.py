"""S2: a subquery with grouping sets over a volatile function makes its rows once for all outer rows, if it names the outer row only outside its aggregates, FROM and WHERE.

Observed at fe4cc4d. `Binder::made_once` (crates/sql/planner/src/bind/volatile.rs) keeps the rows for as long as the slots that they themselves read stay the same.

Fix: make them again at each run of the query that they belong to.
"""
from rig import *

SUBTOTALS = "SELECT sum(draw()) + o.n AS total FROM seats GROUP BY ROLLUP (side)"

with server() as s:
    one = Session(s.url)
    one.must("CREATE SEQUENCE calls", "CREATE FUNCTION draw() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('calls'); END $$",
             "CREATE TABLE seats AS SELECT n, n % 2 AS side FROM generate_series(1, 5) n")

    def calls(query):
        one.must("SELECT setval('calls', 1, false)")
        answer = one.rows(query)
        return answer if isinstance(answer, str) else one("SELECT nextval('calls') - 1")

    expect_all(("the calls in a lateral subquery", calls(f"SELECT * FROM seats o, LATERAL ({SUBTOTALS}) x"), 25, "0A000"),
               ("the calls in a scalar subquery", calls(f"SELECT (SELECT max(total) FROM ({SUBTOTALS}) x) FROM seats o"), 25, "0A000"))
