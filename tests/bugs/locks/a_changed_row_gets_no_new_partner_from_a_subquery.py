"""S2: At PostgreSQL's READ COMMITTED, a write or a locking query that has waited gives a changed row a new partner in a join with a subquery, a view or a function.

Promises: D116, D240. Cause: a loop join tested its pairs as they were found only if its right input was a bare table.
0.4.0 has it too. It holds with ON_POSTGRES=1 but for the case of `unnest`, and the change of `tries` is the control.
"""
from rig import *
from _scenes import blocked, read_committed

GROUPED, COMPUTED = "(SELECT team, count(*) n FROM workers GROUP BY team) w", "(SELECT team, id + 1 n FROM workers) w"
# Each with its answers after a change of `tries`, and after one of `team`.
CASES = [
    (f"UPDATE jobs j SET tries = 0 FROM {GROUPED} WHERE w.team = j.team AND j.id = 1 RETURNING j.team", [(1,)], []),
    (f"SELECT w.n FROM jobs j JOIN {COMPUTED} ON w.team = j.team WHERE j.id = 1 FOR UPDATE OF j", [(11,)], []),
    (f"SELECT w.n FROM jobs j JOIN {COMPUTED} ON w.team = j.team WHERE j.id = 1 FOR UPDATE", [(11,)], []),
    (f"SELECT w.n FROM jobs j LEFT JOIN {COMPUTED} ON w.team = j.team WHERE j.id = 1 FOR UPDATE OF j", [(11,)], [(None,)]),
    ("SELECT w.n FROM jobs j, LATERAL (SELECT id + 1 n FROM workers WHERE team = j.team) w FOR UPDATE OF j", [(11,)], []),
    ("SELECT w.n FROM jobs j, LATERAL (SELECT max(id) n FROM workers WHERE team = j.team) w FOR UPDATE OF j", [(10,)], [(10,)]),
    ("SELECT w.n FROM jobs j JOIN LATERAL (SELECT DISTINCT id n FROM workers WHERE team = j.team) w ON w.n > 20 * j.tries FOR UPDATE OF j", [], [(10,)]),
    # PostgreSQL keeps the 1, which it has computed from the old row. Whoever stored that would lose the rival's update.
    ("SELECT n FROM jobs j, unnest(ARRAY[j.team]) n FOR UPDATE OF j", [(1,)], [(2,)]),
    ("SELECT j.id FROM jobs j WHERE EXISTS (SELECT FROM workers v JOIN workers w USING (id) WHERE w.team = j.team) FOR UPDATE", [(1,)], []),
]


def after_a_wait(change, statement, wanted):
    a.must("UPDATE jobs SET team = 1, tries = 0", "BEGIN", f"UPDATE jobs SET {change}")
    answer = blocked(b, statement, watcher)
    a.must("COMMIT")
    return f"{change}: {statement}", answer.result(20), wanted


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY, team int, tries int)", "INSERT INTO jobs VALUES (1, 1, 0)",
           "CREATE TABLE workers (id int PRIMARY KEY, team int)", "CREATE INDEX ON workers (team)", "INSERT INTO workers VALUES (10, 1), (20, 2)")
    expect_all(*(after_a_wait(change, statement, wanted) for statement, *answers in CASES for change, wanted in zip(("tries = 1", "team = 2"), answers, strict=True)))
