"""Bulk loads, rows of 40 MB, and writes that lock tens of thousands of rows."""
import asyncio

from clients import BULK_PATIENCE, MAIN
from records import calm, ok
from . import scrolls

CARGO, CROWD = 40_000, 20_000
SCHEMA = [(MAIN, text) for text in [
    "CREATE TABLE cargo (id int PRIMARY KEY, writer bigint NOT NULL, filler text)", "CREATE INDEX ON cargo (writer, id)",
    "CREATE TABLE crowd (id int PRIMARY KEY, writer bigint NOT NULL)", f"INSERT INTO crowd SELECT n, 0 FROM generate_series(1, {CROWD}) n"]]
FINAL, ERRORS = {}, {"intrude": ["55P03"]}


async def load(c):
    async def lines():
        for low in range(0, CARGO, 1000):
            yield "".join(f"{id}\t{op['id']}\t{id:0100}\n" for id in range(low, low + 1000)).encode()

    c.patience = BULK_PATIENCE
    async with c.operation("large", size="a load") as op:
        await c.simple("BEGIN; TRUNCATE cargo")
        await c.copy("COPY cargo", c.connection.copy_to_table("cargo", source=lines()))
        await c.commit()
    await c.rest(4)


async def weigh(c):
    async with c.operation("cargo") as op:
        op["groups"] = await c.once("SELECT writer, count(*), (SELECT count(*) FROM cargo c WHERE c.writer = cargo.writer) FROM cargo GROUP BY writer")
    await c.rest(2)


async def lock_a_crowd(c):
    """A rival at another gateway tries one of the last rows."""
    rival, c.patience = c.helper("rival", 1), BULK_PATIENCE
    async with c.operation("crowd") as op:
        await c.simple("BEGIN")
        await c.simple(c.random.choice([f"UPDATE crowd SET writer = {op['id']}", "SELECT count(*) FROM (SELECT 1 FROM crowd FOR UPDATE) AS locked"]))
        await asyncio.sleep(0.1)
        async with rival.operation("intrude") as intrusion:
            await rival.simple(f"BEGIN; SELECT 1 FROM crowd WHERE id = {CROWD - c.random.randrange(100)} FOR UPDATE NOWAIT")
            await rival.commit(mark=False)
        op["intruded"] = intrusion["outcome"] == "ok"
        await c.commit()
    await c.rest(4)


JOBS = [(0, load, ()), (1, weigh, ()), (2, lock_a_crowd, ()), (0, scrolls.copy_scrolls, (scrolls.HUGE,))]


def judge(j):
    loads = [op for op in j.ok("large") if op["size"] == "a load"]
    for op in j.ok("cargo"):
        j.require("D34", len(op["groups"]) <= 1 and all(id in j.marks and rows == entries == CARGO for id, rows, entries in op["groups"]), "saw part of a load, or a failed one", op)
        floor = max((one["id"] for one in loads if one["t1"] < op["t0"]), default=0)
        j.require("B5", max((id for id, _, _ in op["groups"]), default=0) >= floor, "missed a load that had been acknowledged", op)
    for op in j.committed("crowd"):
        j.require("D26", not op["intruded"], f"two held one of {CROWD} rows at once, and both committed", op)
    for op in j.record["crowd"]:
        if j.weather(op) == "quiet":
            j.require("D35", op["outcome"] == "ok", f"locking {CROWD} rows with no fault: {op.get('code')} {op.get('message')}", op)


PLANTS = [("D34", "part of a load is seen", lambda r: ok(r, "cargo").update(groups=[[0, 1, 1]])),
          ("B5", "a load is not seen", lambda r: r["cargo"][-1].update(groups=[])),
          ("D26", "one of many rows has two holders", lambda r: ok(r, "crowd").update(intruded=True)),
          ("D35", "many locks fail with no fault", lambda r: ok(calm(r), "crowd").update(outcome="failed"))]
