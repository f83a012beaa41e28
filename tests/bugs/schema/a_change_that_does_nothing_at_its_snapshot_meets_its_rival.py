"""S2: A change of schema that would do nothing at its snapshot is reported as done and is lost, if another session has changed the object since.

After `SET NOT NULL` has committed, nulls go in. After `CREATE UNIQUE INDEX IF NOT EXISTS`, duplicates do. After `CREATE OR REPLACE VIEW`, the view has the rival's query.
A lone statement is lost too, if the rival is still open: it does not wait. That half also shows under PostgreSQL's READ COMMITTED.
Promise: D280, D51, and docs/sql/schema.md (Two changes at once: "A change waits for an open transaction that has changed the same object", and "goes on from what that transaction did, or fails with 40001").
Cause: as in access/a_revoke_takes_a_right_that_is_newer_than_its_snapshot.py. Only the difference from the snapshot's catalog is locked and written, and there is none.
Seen every time. 0.4.0 has it too. It holds with ON_POSTGRES=1.
"""
from rig import *

SCENE = """DROP TABLE IF EXISTS seats CASCADE; CREATE TABLE seats (id int NOT NULL);
CREATE UNIQUE INDEX one_each ON seats (id); CREATE OR REPLACE VIEW fee AS SELECT 1 AS cents"""
# The rival's change, ours, a probe, and its answer once ours has been made.
CASES = [("ALTER TABLE seats ALTER id DROP NOT NULL", "ALTER TABLE seats ALTER id SET NOT NULL", "INSERT INTO seats VALUES (NULL)", "23502"),
         ("DROP INDEX one_each", "CREATE UNIQUE INDEX IF NOT EXISTS one_each ON seats (id)", "INSERT INTO seats VALUES (1), (1)", "23505"),
         ("CREATE OR REPLACE VIEW fee AS SELECT 2 AS cents", "CREATE OR REPLACE VIEW fee AS SELECT 1 AS cents", "TABLE fee", 1),
         ("CREATE POLICY anybody ON seats USING (true)", "DROP POLICY IF EXISTS anybody ON seats", "SELECT count(*) FROM pg_policies", 0)]

with server() as s:
    migrator, rival, cases = Session(s.urls[0]), Session(s.urls[1]), []
    for state in ("committed", "open"):
        for theirs, ours, probe, wanted in CASES:
            migrator.must(SCENE)
            if state == "committed":
                migrator.must("BEGIN", "SELECT 1")
                rival.must(theirs)
                told = {migrator(ours), migrator("COMMIT")}
            else:
                rival.must("BEGIN", theirs)
                answer = migrator.waiting(ours)
                told = {rival("COMMIT"), answer.result(20)}
            assert told <= {-1, "40001"}, told
            if told == {-1}:
                cases.append((f"{probe} after {ours}, whose rival was {state}", rival(probe), wanted))
    expect_all(*cases)
