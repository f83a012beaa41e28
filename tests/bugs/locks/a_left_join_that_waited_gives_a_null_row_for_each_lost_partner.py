"""S5: At PostgreSQL's READ COMMITTED, a locking `LEFT JOIN` that has waited gives fewer rows than PostgreSQL if a changed row loses some or all of its several partners.

Promise: D116, if the rows that it had found are the join's. read-committed.md does not spell this out, nor list it among the differences.
Cause: PostgreSQL tests each pair again, and gives a row of nulls for each that fails. Here the join runs again, and gives one only if no partner is left.
The outcome of these cases is that of running after the rival.
Shows every time. ledgerline-before and 0.4.0 have it too. It holds with ON_POSTGRES=1, and the first case is the control.
"""
from rig import *
from _scenes import blocked, read_committed


def after_a_wait(team, new_team, wanted):
    a.must(f"UPDATE jobs SET team = {team}", "BEGIN", f"UPDATE jobs SET team = {new_team}")
    answer = blocked(b, "SELECT j.team, w.id FROM jobs j LEFT JOIN workers w ON j.team IN (w.team, w.second_team) FOR UPDATE OF j", watcher)
    a.must("COMMIT")
    return f"from team {team} to {new_team}", sorted(answer.result(20), key=str), wanted


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY, team int)", "INSERT INTO jobs VALUES (1, 1)",
           "CREATE TABLE workers (id int PRIMARY KEY, team int, second_team int)", "INSERT INTO workers VALUES (10, 1, NULL), (20, 2, NULL), (21, 2, 3)")
    expect_all(after_a_wait(1, 9, [(9, None)]), after_a_wait(2, 9, [(9, None), (9, None)]), after_a_wait(2, 3, [(3, 21), (3, None)]))
