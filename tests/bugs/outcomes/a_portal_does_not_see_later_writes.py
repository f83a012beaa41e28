"""S2: a driver's cursor shows what its transaction wrote after the cursor was opened, so "open a cursor, empty the table, copy the rows back" loses them all.

docs/sql.md admits it under "Prepared statements", and scripts/compare-protocol excuses it. asyncpg opens a cursor by Bind, and sends Execute only at the first fetch.
In crates/sql/session/src/session.rs, `bind` starts nothing, and a portal's query starts in `execute`.
Fix: before a transaction writes, start the portals that are bound and not yet run, as is done for those that are paused.
"""
# Expected to fail until its bug is fixed.
import asyncio

import asyncpg
from rig import *


async def fetched_after_a_delete():
    connection = await asyncpg.connect(s.url)
    await connection.execute("CREATE TABLE t AS SELECT generate_series(1, 100) AS id")
    async with connection.transaction():
        cursor = await connection.cursor("SELECT id FROM t")
        await connection.execute("DELETE FROM t")
        return len(await cursor.fetch(1000))


with server() as s, contextlib.suppress(asyncpg.FeatureNotSupportedError):
    expect(asyncio.run(fetched_after_a_delete()), 100, what="the rows of the cursor")
