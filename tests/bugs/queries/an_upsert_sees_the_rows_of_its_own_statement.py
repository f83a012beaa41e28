"""S2: ON CONFLICT DO NOTHING fails with 23505 when another part of the same statement has inserted or updated the row.

"Make sure that the buyer and the seller exist", with an upsert in each of two WITH queries, fails when they are the same person.
`Execution::upsert` in crates/sql/executor/src/execute/write.rs keeps `taken` for itself alone, and takes a row in `changed` to be gone
although an UPDATE may have left it under its key.
Fix: share the unique keys that have been written among all the writes of a statement.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("CREATE TABLE people (email text PRIMARY KEY, visits int DEFAULT 0)", "INSERT INTO people VALUES ('old@x')")
    ensure = "INSERT INTO people VALUES ('new@x') ON CONFLICT DO NOTHING"
    expect_all(("two upserts of one key", sql(f"WITH buyer AS ({ensure}), seller AS ({ensure}) SELECT 1"), 1, "0A000"),
               ("an upsert after an update", sql("""WITH seen AS (UPDATE people SET visits = visits + 1 WHERE email = 'old@x' RETURNING email)
                                                    INSERT INTO people SELECT email FROM seen ON CONFLICT DO NOTHING"""), 0, "0A000"))
