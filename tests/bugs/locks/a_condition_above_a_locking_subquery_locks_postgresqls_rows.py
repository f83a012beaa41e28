"""S5: under some conditions of the outer query, a subquery with FOR UPDATE locks other rows than PostgreSQL's. Every row that is returned is locked.

Seen at 60753cf3 and 782cca0b. With `WHERE id = (SELECT 2)` all its rows are locked, so rivals wait for them or skip them.
If it reads from a further subquery with a LIMIT, the rows that the condition rejects are not locked, and in PostgreSQL they are.
Cause: `push_below` (crates/sql/planner/src/optimize.rs) moves a condition below a lock unless it is volatile or has a subquery, whatever lies under the lock.
No fix has been tried.
"""
from rig import *


def locked_by(table, query):
    a, b = Session(s.url), Session(s.url)
    a.must(f"CREATE TABLE {table} (id int PRIMARY KEY)", f"INSERT INTO {table} SELECT generate_series(1, 5)", "BEGIN", query)
    free = {row[0] for row in b.rows(f"SELECT id FROM {table} FOR UPDATE SKIP LOCKED")}
    a.must("ROLLBACK")
    return {1, 2, 3, 4, 5} - free


with server() as s:
    expect_all(
        ("a condition with a subquery", locked_by("t", "SELECT id FROM (SELECT * FROM t FOR UPDATE) x WHERE id = (SELECT 2)"), {2}),
        ("a limit under the lock",
         locked_by("u", "SELECT id FROM (SELECT * FROM (SELECT * FROM u ORDER BY id LIMIT 3) y FOR UPDATE) x WHERE id >= 3"), {1, 2, 3}),
    )
