"""S5: GROUP BY ROLLUP, CUBE or GROUPING SETS keeps every input row in memory and never spills, so 41 totals of a large table get 53200.

The plain GROUP BY of the same rows works under the same limit. The limit is lowered here only to keep the table small.
Promise: D310. Grouping sets are not among the six things that docs/reports.md says must fit in memory.
Cause: `group_by_sets` (crates/sql/planner/src/bind/grouping.rs) joins the rows to the list of sets with no condition. That becomes a hash join
with the table on its right and no keys, which `hash_join` (crates/sql/executor/src/query/hash_join.rs) does not spill.
Seen on 088d0b04, 3 of 3. Control: CONTROL=1 takes the same totals by UNION ALL, and holds. So does ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

TOTALS = "SELECT sum(price) FROM sales GROUP BY {}"
CASES = [("ROLLUP (region, day)", ["region, day", "region", "()"], 41), ("GROUPING SETS (region, day)", ["region", "day"], 12)]

with server() as s:
    session = Session(s.url)
    session.must(
        "CREATE TABLE sales (id int PRIMARY KEY, region int, day int, price int)",
        "INSERT INTO sales SELECT n, n % 5, n % 7, n % 100 FROM generate_series(1, 300000) n",
        *[] if os.environ.get("ON_POSTGRES") else ["SET statement_memory_limit = '16MB'", "SET ledgerline.patient_reads = on"])
    cases = []
    for sets, plain, wanted in CASES:
        query = " UNION ALL ".join(map(TOTALS.format, plain if os.environ.get("CONTROL") else [sets]))
        cases.append((sets, session(f"SELECT count(sum) FROM ({query}) totals"), wanted))
    expect_all(*cases)
