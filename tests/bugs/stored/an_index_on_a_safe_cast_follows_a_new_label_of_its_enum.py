"""S2: After `ALTER TYPE … ADD VALUE`, an index on a function that catches a failed cast to that enum gives wrong rows, and once such a row is deleted, queries fail with XX001.

The function is the usual safe cast: `RETURN x::status`, with a handler that returns 'unknown'. Three rows say 'held' before the enum has that label.
The new label changes what the function gives for them, but the index is not rebuilt. A search for 'held' finds none of them, and one for 'unknown' returns them.
A `DELETE` of one leaves its old entry behind, so a count still includes it, and reading the rows ends with "an index entry leads to no row". It takes one session and no fault.

Promises: D149, D98, D561, and docs/sql/schema.md: an expression index "is rebuilt when a function or a type in its expression changes".

Cause (read, and borne out by the control): `compute_alike` in crates/sql/context/src/stale.rs passes over any change of a type that only decides whether a step fails,
since a failure gives no entry. With `Op::Catch`, which is new in 0.5, a failure gives a value. A new label counts there only for the `enum_…` functions (`lists_labels`).

Suggested fix: below an `Op::Catch`, count every change that could make a step fail or cease to.

It showed in every run, at both levels. 0.4.1 refuses such an index with 0A000.
Control: with CONTROL=1 the label is added before the index is made, and the test holds. PostgreSQL never rebuilds an index for such a change, so it is no control here.
"""
# Expected to fail until its bug is fixed.
from rig import *

with cluster(journals=1) as running:
    sql = Session(running.url)
    sql.must(
        "CREATE TYPE status AS ENUM ('paid', 'unknown')",
        """CREATE FUNCTION status_of(word text) RETURNS status IMMUTABLE LANGUAGE plpgsql
           AS $$ BEGIN RETURN word::status; EXCEPTION WHEN invalid_text_representation THEN RETURN 'unknown'::status; END $$""",
        "CREATE TABLE orders (id int PRIMARY KEY, word text)",
        "INSERT INTO orders SELECT id, CASE WHEN id <= 3 THEN 'held' WHEN id = 4 THEN 'junk' ELSE 'paid' END FROM generate_series(1, 3000) id",
    )
    steps = ["CREATE INDEX by_status ON orders (status_of(word))", "ALTER TYPE status ADD VALUE 'held'"]
    for step in reversed(steps) if os.environ.get("CONTROL") else steps:
        if sql(step) == "0A000":
            # A refusal gives no wrong answer.
            sys.exit(0)
    assert sql.rows("SELECT id FROM orders WHERE status_of(word)::text = 'held' ORDER BY id") == [(1,), (2,), (3,)], sql.complaint
    expect_all(
        ("the held orders", sql.rows("SELECT id FROM orders WHERE status_of(word) = 'held' ORDER BY id"), [(1,), (2,), (3,)]),
        ("the unknown ones", sql.rows("SELECT id FROM orders WHERE status_of(word) = 'unknown' ORDER BY id"), [(4,)]),
        ("deleting a held one", sql("DELETE FROM orders WHERE id = 1"), 1),
        ("the count of unknown ones", sql("SELECT count(*) FROM orders WHERE status_of(word) = 'unknown'"), 1),
        ("their words", sql.rows("SELECT word FROM orders WHERE status_of(word) = 'unknown'"), [("junk",)]),
    )
