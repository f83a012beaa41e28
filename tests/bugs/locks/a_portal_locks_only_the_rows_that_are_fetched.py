"""S2: a portal FOR UPDATE that a driver fetches in parts locks the rows that it has not fetched, and never shows what becomes of them.

Seen at 5f342bb5.
Cause: all rows of a query that locks are made and locked at once.
"""
import asyncio

import asyncpg
from rig import *

FREE = "SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED"


async def fetch_in_parts(url, rival):
    worker = await asyncpg.connect(url)
    async with worker.transaction():
        jobs = await worker.cursor("SELECT id, n FROM jobs WHERE n < $1 ORDER BY id FOR UPDATE", 9)
        expect([tuple(job) for job in await jobs.fetch(2)], [(1, 0), (2, 0)], what="the first part")
        expect(rival.rows(FREE), [(3,), (4,), (5,)], what="the jobs that have not been fetched")
        await worker.execute("UPDATE jobs SET n = 1 WHERE id = 2")
        rival.must("UPDATE jobs SET n = id + 5 WHERE id IN (3, 4)")
        expect([tuple(job) for job in await jobs.fetch(5)], [(3, 8), (5, 0)], what="the second part")
    async with worker.transaction():
        expect(await worker.fetchval("SELECT id FROM jobs ORDER BY id FOR UPDATE"), 1, what="the first job")
        expect(rival.rows(FREE), [(2,), (3,), (4,), (5,)], what="the other jobs")
    await worker.close()


with server() as s:
    rival = Session(s.url)
    rival.must("CREATE TABLE jobs (id int PRIMARY KEY, n int)", "INSERT INTO jobs SELECT generate_series(1, 5), 0")
    asyncio.run(fetch_in_parts(s.url, rival))
