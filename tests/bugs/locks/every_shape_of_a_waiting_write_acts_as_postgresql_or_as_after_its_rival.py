"""S2: At PostgreSQL's READ COMMITTED, a write that waits for a rival who moves or deletes rows stores neither what PostgreSQL does, nor what it would after the rival.

Promises: D116, D240. It runs the matrix of waits. PostgreSQL's outcome counts only where that loses no update, so it FAILS with ON_POSTGRES=1.
Cause: a row that is locked through a view that sorts, is a barrier or has a `WITH` loses its partner if the rival changes its join column.
"""
from _waits import matrix
from rig import expect_all


def complaint(case):
    if case.waited == case.serial or case.waited == case.postgresqls and not case.lost_updates():
        return ""
    return f"against PostgreSQL: {case.waited.difference(case.postgresqls) or 'the same'}; against the run after the rival: {case.waited.difference(case.serial)}"


expect_all(*((case.name, complaint(case), "") for case in matrix("move", "delete")))
