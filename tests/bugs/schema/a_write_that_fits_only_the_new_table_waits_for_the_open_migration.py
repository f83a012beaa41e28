"""S5: Under PostgreSQL's READ COMMITTED, a write that fits only the changed table fails at once (42703, 42804, 42P10) while the `ALTER TABLE` is open, where PostgreSQL waits and then succeeds.

That is so for a Parse and for a simple query. No data is harmed.

Promises: docs/read-committed.md ("A change of a table waits for the table's writers, and they wait for it"), and the changelog ("a write that is prepared during `ALTER COLUMN … TYPE` waits for it, where it failed with 42804").
Cause (read): the tables to wait for come from the plan, and `prepared.plan(…)?` in `await_changes_of_its_tables` fails first, under the old catalog.
It showed in every run. 3c6d0995 has it too.
Control: ON_POSTGRES=1. With CONTROL=1 the migration commits first, and the test holds.
"""
# Expected to fail until its bug is fixed.
from rig import *

CASES = [
    ("ALTER TABLE t ALTER v TYPE text", "UPDATE t SET v = lower(%s)"),
    ("ALTER TABLE t ADD note text", "UPDATE t SET note = %s"),
    ("CREATE UNIQUE INDEX ON t (v)", "INSERT INTO t VALUES (2, %s) ON CONFLICT (v) DO NOTHING"),
]

with server(journals=1) as running:
    if not os.environ.get("ON_POSTGRES"):
        Session(running.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    migration, client, cases = Session(running.urls[0]), Session(running.urls[1]), []
    for change, write in CASES:
        migration.must("DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)", "BEGIN", change)
        if os.environ.get("CONTROL"):
            migration.must("COMMIT")
        answer = meanwhile(client, write, ["7"])
        time.sleep(0.7)
        migration.must("COMMIT")
        cases.append((f"{write} beside {change}", answer.result(20), 1))
    expect_all(*cases)
