"""S2: At PostgreSQL's READ COMMITTED, a locking query that has waited gives a changed row new partners from a stable set-returning function in SQL, or from the `ON` of a join in a `LATERAL` subquery.

Promises: D116, D240. PostgreSQL merges both into the query, and drops the pairs that no longer fit. The outcome here is that of running after the rival.
Cause: the conditions that name the changed row are out of the join's reach. See journal/bugs/a-lateral-subquery-gives-a-new-partner.md.
Shows every time. 0.4.0 has it too. It holds with ON_POSTGRES=1, and the change of `tries` is the control.
"""
from rig import *
from _scenes import blocked, read_committed

PARTNERS = ["workers_of(j.team) w (id)", "LATERAL (SELECT w.id + 0 id FROM workers v JOIN workers w ON w.id = v.id AND w.team = j.team) w"]


def after_a_wait(partner, change, wanted):
    a.must("UPDATE jobs SET team = 1", "BEGIN", f"UPDATE jobs SET {change}")
    answer = blocked(b, f"SELECT w.id FROM jobs j, {partner} FOR UPDATE OF j", watcher)
    a.must("COMMIT")
    return f"{change}: {partner}", answer.result(20), wanted


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY, team int, tries int)", "INSERT INTO jobs VALUES (1, 1, 0)",
           "CREATE TABLE workers (id int PRIMARY KEY, team int)", "INSERT INTO workers VALUES (10, 1), (20, 2)",
           "CREATE FUNCTION workers_of(t int) RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT id FROM workers WHERE team = t'")
    expect_all(*(after_a_wait(partner, *case) for partner in PARTNERS for case in (("tries = tries + 1", [(10,)]), ("team = 2", []))))
