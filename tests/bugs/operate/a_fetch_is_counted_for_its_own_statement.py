"""S5: `pg_stat_statements` lays a portal's runs to whichever statement was bound last.

JDBC with a fetch size, or an asyncpg cursor, reads a query in batches and runs other statements between them. Each later batch then counts as a
run of the other statement: an UPDATE of one row that ran 3 times shows 6 calls, and has the time of the batches.

Promise: D399 (`pg_stat_statements` sums the successful runs), D400; docs/monitoring.md (Statements).
Cause: `Conversation::bound` (crates/sql/gateway/src/conversation.rs) is one shape for the whole connection, and `Request::Execute` records
under it whatever the portal.
Seen 3 of 3 times. 0.4.0 has it too. With CONTROL=1 the query is read to its end before the updates.
"""
import asyncio

import asyncpg

from rig import *


async def report(url):
    connection = await asyncpg.connect(url)
    async with connection.transaction():
        cursor = await connection.cursor("SELECT id FROM seats")
        await cursor.fetch(100 if os.environ.get("CONTROL") else 10)
        for _ in range(3):
            await connection.execute("UPDATE progress SET done = $1", 1)
            if not os.environ.get("CONTROL"):
                await cursor.fetch(10)
    await connection.close()


with cluster(gateways=1) as c:
    one = Session(c.url)
    one.must("CREATE TABLE seats AS SELECT generate_series(1, 40) AS id", "CREATE TABLE progress AS SELECT 0 AS done")
    asyncio.run(report(c.url))
    expect(one.rows("SELECT calls, rows FROM pg_stat_statements WHERE query LIKE 'UPDATE progress%'"), [(3, 3)], what="the update's calls and rows")
