"""S2: At PostgreSQL's READ COMMITTED, a locking `LEFT JOIN` that has waited returns a row that its `WHERE` had rejected for its partner's sake, if a rival gives that row another partner.

That fits neither order. Promises: D116, D240. Cause: the condition's look at the row as it was found saw nulls in place of the lost partner.
0.4.0 has it too. It holds with ON_POSTGRES=1. The small limit of memory has the join on an expression sort its inputs.
"""
from rig import *
from _scenes import blocked, read_committed


def after_a_wait(condition, memory):
    a.must("UPDATE jobs SET team = id", "BEGIN", "UPDATE jobs SET team = team + 2")
    b.must(f"SELECT set_config(name, '{memory}', false) FROM pg_settings WHERE name = 'statement_memory_limit'")
    answer = blocked(b, f"SELECT j.id, t.id FROM shifts s, jobs j LEFT JOIN teams t ON {condition} WHERE t.is_away IS NOT TRUE FOR UPDATE OF s, j", watcher)
    a.must("COMMIT")
    return f"{condition} in {memory}", answer.result(20), [(1, None)]


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE shifts (id int PRIMARY KEY)", "INSERT INTO shifts VALUES (1)", "CREATE TABLE jobs (id int PRIMARY KEY, team int)", "INSERT INTO jobs VALUES (1, 1), (2, 2)",
           "CREATE TABLE teams (id int PRIMARY KEY, is_away boolean)", "INSERT INTO teams SELECT id, id > 1 FROM generate_series(1, 20000) id")
    expect_all(after_a_wait("t.id = j.team", "64MB"), after_a_wait("t.id + 0 = j.team", "64MB"), after_a_wait("t.id + 0 = j.team", "1500kB"))
