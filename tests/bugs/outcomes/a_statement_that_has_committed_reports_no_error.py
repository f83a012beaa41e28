"""S1: a lone INSERT … RETURNING is reported as cancelled (57014) although it has committed, so the client's retry applies it twice (promise 5).

It takes a driver that asks for a limited number of rows, as asyncpg's `fetchval` and `fetchrow` do, and a timeout or a cancel that falls during the commit.
Cause: when Sync follows an Execute, `run_portal` (crates/sql/session/src/session/portal.rs) commits first, and only then hands out the rows that it has
kept, by `fetch_rest`. That is `interruptible`, so its next checkpoint raises the timeout, the cancel or a limit on memory. An error in printing a value
would come as late. A long row always has a checkpoint. With a short one it took 4 of 21,000 commits under random timeouts and cancels, with no fault.
Fix: send the rows that were asked for before the commit, as PostgreSQL does. Nothing after a commit may fail its statement.
"""
# Expected to fail until its bug is fixed.
import asyncio

import asyncpg
from rig import *


async def insert(c, order):
    connection = await asyncpg.connect(c.url)
    statement = await connection.prepare("INSERT INTO orders VALUES ($1, $2) RETURNING *")
    await connection.execute("SET statement_timeout = 300")
    # A slow moment of the disks, which only the commit waits for.
    journals = c.pids("journal")
    send(signal.SIGSTOP, *journals)
    threading.Timer(0.6, send, (signal.SIGCONT, *journals)).start()
    try:
        await statement.fetchrow(order, "x" * 50_000)
        return "succeeded"
    except asyncpg.PostgresError as error:
        return error.sqlstate


with cluster() as c:
    look, cases = Session(c.url), []
    look.must("CREATE TABLE orders (id int PRIMARY KEY, receipt text)")
    for order in range(3):
        told = asyncio.run(insert(c, order))
        time.sleep(1)
        rows = look("SELECT count(*) FROM orders WHERE id = %s", (order,))
        cases.append((f"rows of order {order}, whose client was told {told}", rows, *{"succeeded": [1], "40003": [0, 1]}.get(told, [0])))
    expect_all(*cases)
