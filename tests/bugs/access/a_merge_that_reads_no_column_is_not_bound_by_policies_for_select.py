"""S2: A MERGE that names no column of its target matches only the rows that the policies for SELECT show, so it updates too few or inserts too many.

PostgreSQL applies those policies only if the statement reads the target, as Ledgerline does for UPDATE and DELETE. Nothing leaks.

Promises: D50, D320.
Cause: `Binder::merge` in crates/sql/planner/src/bind/merge.rs restricts the target by `PolicyCommand::Select` without asking `reads_target`.
Seen 3 of 3. Control: it holds with ON_POSTGRES=1, and the plain UPDATE is right.
"""
# Expected to fail until its bug is fixed.
from _roles import *

with server() as s:
    Session(s.url).must("CREATE USER sensor", "CREATE TABLE latest (reading int)", "INSERT INTO latest VALUES (1)", "GRANT INSERT, UPDATE ON latest TO sensor",
                        "ALTER TABLE latest ENABLE ROW LEVEL SECURITY",
                        "CREATE POLICY changes ON latest FOR UPDATE USING (true)", "CREATE POLICY adds ON latest FOR INSERT WITH CHECK (true)")
    sensor = log_in(s.url, "sensor")
    assert sensor("UPDATE latest SET reading = 2") == 1
    done = sensor("MERGE INTO latest USING (VALUES (3)) new (n) ON true WHEN MATCHED THEN UPDATE SET reading = n WHEN NOT MATCHED THEN INSERT VALUES (n)")
    expect((done, Session(s.url).rows("TABLE latest ORDER BY 1")), (1, [(3,)]), ("0A000", [(2,)]), what="the answer and the rows")
