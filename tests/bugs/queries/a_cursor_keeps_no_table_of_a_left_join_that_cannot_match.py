"""S5: An open cursor makes `CREATE INDEX` fail with 55006 on a left join's table that PostgreSQL leaves out, as with `ON id = NULL`.

Promise: D50. Cause: since d787fcb6, `needs_right_table` (planner/src/plan/opened.rs) keeps a table without a unique key, and
`may_be_known_empty` sees neither a comparison with NULL nor two equalities that contradict each other.
Seen: in every run. It is a regression: the binary before the fix and 0.4.0 hold. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

with server() as s:
    a, cases = Session(s.url), []
    a.must("CREATE TABLE u (i int)", "CREATE TABLE t (id int)")
    for condition in ["id = NULL", "id = i WHERE i = 1 AND i = 2"]:
        a.must("BEGIN", f"DECLARE c CURSOR FOR SELECT i FROM u LEFT JOIN t ON {condition}")
        cases.append((condition, a("CREATE INDEX ON t (id)"), -1))
        a.must("ROLLBACK")
    expect_all(*cases)
