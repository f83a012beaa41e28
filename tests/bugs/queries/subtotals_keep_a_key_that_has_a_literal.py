"""S2: with ROLLUP, CUBE or GROUPING SETS, an output such as `to_char(day, 'YYYY-MM')` is NULL in its own subtotals, or filled in where it should be NULL.

`Template::of` in crates/sql/session/src/session/template.rs turns the literal of the select list into a parameter, and leaves that
of GROUP BY. The two expressions then differ, so `replace_computed` (planner/src/bind/grouping.rs, `group_by_sets`) computes the output
from the other keys, which are masked. It shows with the simple protocol when the table is read by key and the output's columns are keys too.
Fix: set `needs_literals` for a statement with grouping sets.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("CREATE TABLE sales (shop int, day date, amount int, PRIMARY KEY (shop, day))",
             "INSERT INTO sales VALUES (1, '2024-01-01', 1), (1, '2024-01-02', 2), (1, '2024-02-01', 4)")
    rows = sql.rows("""SELECT to_char(day, 'YYYY-MM'), day, sum(amount) FROM sales WHERE shop = 1
                       GROUP BY ROLLUP (to_char(day, 'YYYY-MM'), day) ORDER BY 3, 1""")
    expect([(month, total) for month, day, total in rows if day is None], [("2024-01", 3), ("2024-02", 4), (None, 7)], what="the subtotals")
