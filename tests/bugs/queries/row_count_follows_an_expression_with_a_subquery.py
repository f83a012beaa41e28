"""S2: after an assignment or an IF with a subquery, `GET DIAGNOSTICS … ROW_COUNT` gives the earlier statement's count, where PostgreSQL gives 1.

Promise: D50 (lead L9).
Cause (a guess): only statements set the count. PostgreSQL runs such an expression as a query of one row.
Seen in every run. It holds with ON_POSTGRES=1, and for an expression with no subquery.
"""
from rig import *

with server() as s:
    client = Session(s.url)
    client.must("CREATE TABLE t AS SELECT generate_series(1, 4) AS id")

    def count_after(step):
        client.must(f"""CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$DECLARE n int;
                        BEGIN UPDATE t SET id = id; {step}; GET DIAGNOSTICS n = ROW_COUNT; RETURN n; END$$""")
        return client("SELECT f()")

    expect_all(*[(step, count_after(step), wanted) for step, wanted in [
        ("n := 7", 4), ("n := (SELECT max(id) FROM t)", 1), ("IF EXISTS (SELECT FROM t) THEN NULL; END IF", 1)]])
