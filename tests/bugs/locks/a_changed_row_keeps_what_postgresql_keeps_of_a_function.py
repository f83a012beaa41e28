"""S2: At PostgreSQL's READ COMMITTED, a locking query that has waited calls a stable set-returning function in SQL anew, whatever its query is.

Promises: D116, D240. PostgreSQL keeps the rows of one that it cannot merge into the query, and tests the others again.
It holds with ON_POSTGRES=1.
"""
from rig import *
from _scenes import blocked, read_committed

BODIES = [("SELECT id FROM workers WHERE team <= t", [(10,)]),
          ("SELECT id FROM workers WHERE team = t", [(None,)]),
          ("SELECT id FROM workers WHERE team = t ORDER BY id LIMIT 1", [(10,)]),
          ("SELECT t FROM workers WHERE id = 10", [(2,)]),
          ("SELECT id + t FROM workers WHERE id = 10", [(12,)])]


def after_a_wait(body, wanted):
    a.must(f"CREATE OR REPLACE FUNCTION f(t int) RETURNS SETOF int LANGUAGE sql STABLE AS '{body}'",
           "UPDATE jobs SET team = 1", "BEGIN", "UPDATE jobs SET team = 2")
    answer = blocked(b, "SELECT w.id FROM jobs j LEFT JOIN f(j.team) w (id) ON true FOR UPDATE OF j", watcher)
    a.must("COMMIT")
    return body, answer.result(20), wanted


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY, team int)", "INSERT INTO jobs VALUES (1, 1)",
           "CREATE TABLE workers (id int PRIMARY KEY, team int)", "INSERT INTO workers VALUES (10, 1), (20, 2)")
    expect_all(*(after_a_wait(*case) for case in BODIES))
