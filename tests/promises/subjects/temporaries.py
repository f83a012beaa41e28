"""Temporary tables, which must last as long as their session, belong to it alone, and go with it."""
import asyncio
from time import monotonic as now

from records import calm, ok

SCHEMA, FINAL, ERRORS = [], {}, {}
LINGERING = 5  # seconds, for which a table may outlast its session


async def scribble(c):
    other = c.helper("other", c.random.choice([0, 1]))
    async with c.operation("temporary") as made:
        table = f"scratch{made['id']}"
        await c.simple(f"BEGIN; CREATE TEMPORARY TABLE {table} (id bigint PRIMARY KEY)")
        await asyncio.sleep(c.random.choice([0, 0, 1, 8]))
        await c.commit()
    connection, end, sure, doubtful = c.connection, now() + c.random.choice([3, 10, 90]), 0, 0
    while made["outcome"] == "ok" and not connection.is_closed() and now() < end and not c.worker.is_over():
        async with c.operation("scribble", least=sure, most=sure + doubtful) as op:
            [[op["rows"]]] = await c.once(f"SELECT count(*) FROM {table}")
            await c.simple(f"INSERT INTO {table} VALUES ({op['id']})", commits=True)
        sure, doubtful = sure + (op["outcome"] == "ok"), doubtful + (op["outcome"] == "doubt")
        async with other.operation("peek") as op:
            [[op["seen"]]] = await other.once(f"SELECT to_regclass('{table}') IS NOT NULL")
        await c.rest(0.4)
    if not connection.is_closed():
        connection.terminate()
        async with other.operation("leftover", left=1) as op:
            while op["left"] and now() < op["t0"] + LINGERING:
                await asyncio.sleep(0.2)
                [[op["left"]]] = await other.once(f"SELECT count(*) FROM pg_class WHERE relname = '{table}'")


JOBS = [(g, scribble, ()) for g in range(3)]


def judge(j):
    for op in j.record["scribble"]:
        j.require("D58", op.get("code") != "42P01", "a living session lost its temporary table", op)
        if "rows" in op:
            j.require("D58", op["least"] <= op["rows"] <= op["most"], "a temporary table has other rows than were committed", op)
    for op in j.ok("peek"):
        j.require("D58", not op["seen"], "another session could name a temporary table", op)
    for op in j.ok("leftover"):
        if j.weather(op) == "quiet":
            j.require("D58", not op["left"], f"a temporary table outlasted its session by {LINGERING} s", op)


PLANTS = [("D58", "a temporary table is lost", lambda r: ok(r, "scribble").update(code="42P01", message="planted")),
          ("D58", "a temporary row is lost", lambda r: ok(r, "scribble").update(rows=-1)),
          ("D58", "another session names it", lambda r: ok(r, "peek").update(seen=True)),
          ("D58", "it outlasts its session", lambda r: ok(calm(r), "leftover").update(left=1))]
