"""S5: An unnamed statement with `RETURNING *` or `SELECT * … FOR UPDATE` fails with 0A000, "cached plan must not change result type", if it waits for a migration that adds a column.

The client has prepared nothing: it sends Parse, Bind, Describe, Execute and Sync at once, as psycopg and node-postgres do for any query with parameters.
PostgreSQL never gives that error there, so no driver retries it. It shows at both levels, with no fault. Nothing wrong is stored.

Promises: D50 and B15. read-committed.md says that a statement whose tables change while it waits is planned again.

Cause (read): the new plan, or the automatic retry, is checked against the columns of the first Parse (`check_columns` in crates/sql/session/src/session.rs),
although their description has not left the gateway. 40001 would keep the promise at the default level.

It showed in every run, on 3c6d0995 and on 0.4.1.
Control: ON_POSTGRES=1. With CONTROL=1 the statements name their columns, and the test holds.
"""
from rig import *

SCENE = "DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int PRIMARY KEY, buyer int); INSERT INTO seats VALUES (1, NULL)"
COLUMNS = "id, buyer" if os.environ.get("CONTROL") else "*"

with server(journals=1) as running:
    cases = []
    for level in ["postgresql"] if os.environ.get("ON_POSTGRES") else ["snapshot", "postgresql"]:
        if not os.environ.get("ON_POSTGRES"):
            Session(running.url).must(f"ALTER DATABASE ledgerline SET ledgerline.read_committed = '{level}'")
        migration, client = Session(running.urls[0]), Session(running.urls[1])
        for text in f"UPDATE seats SET buyer = 7 WHERE id = %s RETURNING {COLUMNS}", f"SELECT {COLUMNS} FROM seats WHERE id = %s FOR UPDATE":
            migration.must(SCENE, "BEGIN", "ALTER TABLE seats ADD COLUMN note text", *["UPDATE seats SET note = ''"] * (level == "snapshot"))
            answer = meanwhile(client, text, [1])
            time.sleep(1.5)
            assert not answer.done(), answer.result()
            migration.must("COMMIT")
            cases.append((f"with read_committed = {level}, {text}", answer.result(30), 1, *["40001"] * (level == "snapshot")))
    expect_all(*cases)
