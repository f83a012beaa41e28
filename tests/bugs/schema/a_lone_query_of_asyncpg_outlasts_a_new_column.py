"""S5: A lone asyncpg query that waits for a migration now fails with 40001, where it succeeded before. It is enough to add a column under `RETURNING *`.

asyncpg sends Parse, Describe and Flush, and then Bind, Execute and Sync. The last release answered 0A000 from RevalidateCachedQuery, on which asyncpg prepares
the statement again by itself, so the application saw success, as on PostgreSQL. It does not retry 40001.

Promises: D36 (a single statement needs no retry), D249 (changed result columns give 0A000), D50.

Cause (read): `parse_again` in crates/sql/session/src/session/draft.rs fails with LiteralsOutdated (40001) if the statement was described in this transaction,
also when only its result's columns have changed, before `check_columns` can give the error that drivers know.

It showed in every run. It is new: 3c6d0995 holds.
Control: ON_POSTGRES=1. With CONTROL=1 the migration commits first, and the test holds.
"""
from rig import *
import asyncio
import asyncpg


async def ask(url, text):
    connection = await asyncpg.connect(url)
    try:
        return len(await connection.fetch(text, 1))
    except asyncpg.PostgresError as error:
        return error.sqlstate
    finally:
        await connection.close()


with server(journals=1) as running:
    cases = []
    for level in ["postgresql"] if os.environ.get("ON_POSTGRES") else ["snapshot", "postgresql"]:
        if not os.environ.get("ON_POSTGRES"):
            Session(running.url).must(f"ALTER DATABASE ledgerline SET ledgerline.read_committed = '{level}'")
        migration = Session(running.url)
        for change, text in [("ADD note text", "UPDATE seats SET buyer = 7 WHERE id = $1 RETURNING *"),
                             ("ADD note text", "SELECT * FROM seats WHERE id = $1 FOR UPDATE"),
                             ("ALTER buyer TYPE bigint", "UPDATE seats SET buyer = $1 WHERE id = 1 RETURNING buyer")]:
            migration.must("DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int PRIMARY KEY, buyer int); INSERT INTO seats VALUES (1, NULL)",
                           "BEGIN", "UPDATE seats SET buyer = 3", f"ALTER TABLE seats {change}", *["COMMIT"] * bool(os.environ.get("CONTROL")))
            answer = meanwhile(asyncio.run, ask(running.urls[1], text))
            time.sleep(1.2)
            assert os.environ.get("CONTROL") or not answer.done(), answer.result()
            migration.must("COMMIT")
            cases.append((f"with read_committed = {level}, beside {change}, {text}", answer.result(30), 1))
    expect_all(*cases)
