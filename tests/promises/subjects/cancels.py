"""Lone writes with cancels and timeouts that fall at any moment, and waits that must end when they are told to."""
import asyncio
import contextlib
from time import monotonic as now

from clients import LOST, MAIN
from records import calm, change, ok

LATEST = 1.0  # seconds, by which a statement may outlast its timeout or cancel
SCHEMA = [(MAIN, "CREATE TABLE receipts (id bigint PRIMARY KEY)"),
          (MAIN, "CREATE TABLE tallies (id int PRIMARY KEY, n bigint NOT NULL)"),
          (MAIN, "INSERT INTO tallies VALUES (0, 0), (1, 0)")]
FINAL = dict(receipts=(MAIN, "SELECT id FROM receipts"), tallies=(MAIN, "SELECT n FROM tallies WHERE id = 0"))
ERRORS = dict(hurried=["57014"], interrupted=["57014", "55P03"])
WAITS = dict(sleep="SELECT pg_sleep(3)", row="SELECT 1 FROM tallies WHERE id = 1 FOR UPDATE", advisory="SELECT pg_advisory_xact_lock(-1)",
             counter="UPDATE tallies SET n = n + 1 WHERE id = 1")


async def cancel(connection, url, seconds=0):
    await asyncio.sleep(seconds)
    with contextlib.suppress(*LOST):
        await asyncio.wait_for(connection.cancel(url), 1)


async def hurry(c):
    """Asks for one row, as drivers do for a single value. Half of the rows are long, and so take a while to send."""
    c, seconds, style = c.helper("wire", wire=True), c.random.uniform(0.001, 0.03), c.random.choice(["timeout", "cancel"])
    async with c.operation("hurried", style=style, marked=True) as op:
        await c.simple(f"SET statement_timeout = {round(seconds * 1000) * (style == 'timeout')}")
        canceller = asyncio.create_task(cancel(c.connection, c.random.choice(c.worker.urls), seconds) if style == "cancel" else asyncio.sleep(0))
        try:
            await c.pipeline([f"WITH m AS (INSERT INTO marks VALUES ({op['id']})), t AS (UPDATE tallies SET n = n + 1 WHERE id = 0)"
                              f" INSERT INTO receipts VALUES ({op['id']}) RETURNING repeat('x', {c.random.choice([1, 50_000])})"], commits=True, most_rows=1)
        finally:
            await canceller
    await c.rest(0.06)


async def interrupt(c):
    """Keeps a statement waiting for three seconds, unless it heeds what is sent after a third of one."""
    waiter, wait = c.helper("waiter", c.random.choice([1, 2]), wire=True), c.random.choice(list(WAITS))
    by = c.random.choice(["statement_timeout", "request", "pg_cancel_backend"] + ["lock_timeout"] * (wait != "sleep"))

    async def wait_in_vain():
        async with waiter.operation("interrupted", wait=wait, by=by) as op:
            await waiter.simple("SET statement_timeout = 0; SET lock_timeout = 0" + f"; SET {by} = 300" * by.endswith("timeout"))
            op["due"] = now() + 0.3
            began.set_result(op)
            await waiter.simple(WAITS[wait], commits=True)

    await waiter.connect()
    waiting = None
    async with c.operation("obstacle"):
        await c.simple(f"BEGIN; {WAITS['row']}; {WAITS['advisory']}")
        began, waiting = asyncio.Future(), asyncio.create_task(wait_in_vain())
        await asyncio.wait([began, waiting], return_when=asyncio.FIRST_COMPLETED)
        await asyncio.wait([waiting], timeout=0.3)
        if not waiting.done() and not by.endswith("timeout"):
            await (cancel(waiter.connection, c.url) if by == "request" else c.simple(f"SELECT pg_cancel_backend({waiter.connection.pid})"))
            began.result()["due"] = now()
        await asyncio.wait([waiting], timeout=2.7)
        await c.simple("ROLLBACK")
    if waiting:
        await waiting
    await c.rest(0.3)


JOBS = [(g, hurry, ()) for g in range(3)] + [(0, interrupt, ())]


def judge(j):
    winners = j.committed("hurried")
    j.same("B9", "receipts", ((op["id"],) for op in winners))
    j.same("D4", "tallies", [(len(winners),)])
    for op in j.record["interrupted"]:
        if "due" in op and j.weather(op) == "quiet":
            late = op["t1"] - op["due"] - j.stalled(op["file"], op["due"], op["t1"])
            for promise in {"lock_timeout": ["D37"], "statement_timeout": ["D59"]}.get(op["by"], ["D59", "D62"]):
                j.require(promise, late < LATEST, f"a wait ({op['wait']}) went on for {late:.2f} s after its {op['by']}", op)
            if op["wait"] != "sleep":
                j.require("D26", op["outcome"] != "ok" or op["t1"] > op["due"] + 2, f"got past a lock ({op['wait']}) that was held", op)


def late(by):
    def plant(record):
        op = next(op for op in calm(record)["interrupted"] if op["by"] == by and "due" in op)
        op["t1"] = op["due"] + 2
    return plant


def got_past(record):
    op = next(op for op in calm(record)["interrupted"] if op["wait"] != "sleep" and "due" in op)
    op.update(outcome="ok", t1=op["due"])


PLANTS = [("D4", "a cancelled statement has committed", lambda r: ok(r, "hurried").update(outcome="failed", code="57014", message="planted")),
          ("D4", "a hurried statement counts twice", lambda r: change(r, "tallies", lambda rows: [[rows[0][0] + 1]])),
          ("B9", "a hurried statement lacks its row", lambda r: change(r, "receipts", lambda rows: rows[1:])),
          ("D59", "a timeout is late", late("statement_timeout")), ("D37", "lock_timeout is late", late("lock_timeout")),
          ("D62", "a cancel at another gateway is late", late("request")), ("D26", "a waiter does not wait", got_past)]
