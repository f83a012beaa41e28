"""S1: At PostgreSQL's READ COMMITTED, a statement that waits for a row overwrites the update that it waited for, or damages another row.

Promises: D39, D116. A guard over the whole matrix of waits. A rival that only adds to balances must leave just what it would have left by going first.
It FAILS with ON_POSTGRES=1: PostgreSQL keeps what a function in `FROM`, or a `LATERAL` with `sum` or `LIMIT`, computed before the wait.
"""
from _waits import matrix
from rig import expect_all


def verdict(case):
    if case.name.endswith("move"):
        return f"the accounts that {case.name} damages", case.lost_updates(), []
    return case.name, case.waited.difference(case.serial), ""


expect_all(*map(verdict, matrix("add_first", "add_all", "move")))
