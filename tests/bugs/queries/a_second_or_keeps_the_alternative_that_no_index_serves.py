"""S2: after a wide OR on an index's first column, a second OR loses its alternative on another column, so rows are silently missed.

`(due IS NULL OR due < 5 OR due > 40) AND (due > 45 OR pinned)`, with an index on (due, priority), reads only `due > 45`.
Promises: D149, D57 and D50.
Cause: `through` (crates/sql/planner/src/optimize/access.rs) takes an OR's alternatives if each is guessed to be narrower than the ranges so far.
The first OR's guesses add up to more than TABLE_ROWS, so an alternative with no bounds at all passes, and `ranges.retain` then drops it.
Seen on 088d0b04, 3 of 3. Control: CONTROL=1 leaves out the index, and holds. So does ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

WIDE = "(due IS NULL OR due < 5 OR due > 40)"
QUERIES = [
    f"SELECT id FROM {{}} WHERE {WIDE} AND (due > 45 OR pinned) ORDER BY due, priority, id LIMIT 5",
    f"SELECT min(due) FROM {{}} WHERE {WIDE} AND (due = 45 OR pinned)",
    f"SELECT count(*) FROM {{}} WHERE project = 1 AND {WIDE} AND (due = 45 OR pinned)",
    f"WITH changed AS (UPDATE {{}} SET done = true WHERE project = 1 AND {WIDE} AND (due IS NULL OR pinned) RETURNING 1) SELECT count(*) FROM changed",
]

with server() as s:
    session = Session(s.url)
    session.must(
        "CREATE TABLE tasks (id int PRIMARY KEY, project int, due int, priority int, pinned bool, done bool)",
        "INSERT INTO tasks SELECT n, 1, nullif(n % 50, 0), n % 5, n % 4 = 0, false FROM generate_series(1, 1000) n",
        "CREATE TABLE plain AS SELECT * FROM tasks",
        "CREATE INDEX ON tasks (project)",
        *["CREATE INDEX ON tasks (due, priority)"] * (not os.environ.get("CONTROL")))
    expect_all(*((query.format("tasks"), session.rows(query.format("tasks")), session.rows(query.format("plain"))) for query in QUERIES))
