"""S2: At PostgreSQL's READ COMMITTED, a locking query that has waited gives a changed row new partners from a stable set-returning function in SQL that computes its results, and from a few rare subqueries.

Promises: D116, D240. The outcome is mostly that of running after the rival. With the row's name in a `HAVING`, the row is left out.
Cause: the conditions that name the changed row are out of the join's reach. See journal/bugs/a-lateral-subquery-gives-a-new-partner.md.
Shows every time. It holds with ON_POSTGRES=1.
"""
from rig import *
from _scenes import blocked, read_committed

QUERIES = [("SELECT w.id FROM jobs j, next_of(j.team) w (id)", []),
           ("SELECT w.id FROM jobs j, LATERAL (WITH c AS (TABLE workers) SELECT id FROM c WHERE team = j.team) w", [(10,)]),
           ("SELECT w.id FROM jobs j, LATERAL (SELECT max(id) id FROM workers GROUP BY team HAVING team = j.team) w", [(10,)]),
           ("SELECT w.id FROM jobs j, LATERAL (SELECT w.id FROM jobs k LEFT JOIN workers w ON w.team = j.team) w", [(10,)])]


def after_a_wait(query, wanted):
    a.must("UPDATE jobs SET team = 1", "BEGIN", "UPDATE jobs SET team = 2")
    answer = blocked(b, f"{query} FOR UPDATE OF j", watcher)
    a.must("COMMIT")
    return query, answer.result(20), wanted


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY, team int)", "INSERT INTO jobs VALUES (1, 1)",
           "CREATE TABLE workers (id int PRIMARY KEY, team int)", "INSERT INTO workers VALUES (10, 1), (20, 2)",
           "CREATE FUNCTION next_of(t int) RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT id + 1 FROM workers WHERE team = t'")
    expect_all(*(after_a_wait(*case) for case in QUERIES))
