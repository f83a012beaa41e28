"""S2: At PostgreSQL's READ COMMITTED, a locking query that has waited gives a changed row a new partner, or none, from a `LATERAL` subquery with `LIMIT` or `FOR UPDATE`.

Promises: D116, D240: "A changed row gets no new partner in a join." PostgreSQL keeps the subquery's row, and does not test the conditions inside it again.
Cause: the subquery runs again for the changed row, and `is_new_pair` knows no inner side that is a limit or a lock. The outcome is that of running after the rival.
Shows every time. ledgerline-before and 0.4.0 have it too. It holds with ON_POSTGRES=1, and the change of `tries` is the control.
"""
from rig import *
from _scenes import blocked, read_committed

PARTNER = "LATERAL (SELECT * FROM workers w WHERE w.team = j.team {}) w"
LOCK = f"SELECT j.id, w.id FROM jobs j, {PARTNER} FOR UPDATE OF j"
LOCK_LEFT = f"SELECT j.id, w.id FROM jobs j LEFT JOIN {PARTNER} ON true FOR UPDATE OF j"
ENDS = ["ORDER BY id LIMIT 1", "FOR UPDATE"]


def after_a_wait(change, query):
    a.must("UPDATE jobs SET team = 1", "BEGIN", f"UPDATE jobs SET {change}")
    answer = blocked(b, query, watcher)
    a.must("COMMIT")
    return f"{change}: {query}", answer.result(20), [(1, 10)]


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY, team int, tries int)", "INSERT INTO jobs VALUES (1, 1, 0)",
           "CREATE TABLE workers (id int PRIMARY KEY, team int)", "INSERT INTO workers VALUES (10, 1), (20, 2)")
    expect_all(*(after_a_wait(change, query.format(end)) for change in ("tries = tries + 1", "team = 2", "team = 3") for query in (LOCK, LOCK_LEFT) for end in ENDS))
