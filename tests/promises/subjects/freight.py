"""Loads of over 32 MiB at PostgreSQL's READ COMMITTED, which have no rival, and so must outlast their checkers."""
import asyncio

from clients import BULK_PATIENCE, COMMITTED
from faults import DOUBLE, SEVERAL
from records import calm, change, ok

CRATES, FILLER = 3600, "x" * 10_000
SCHEMA = [(COMMITTED, "CREATE TABLE freight (id int PRIMARY KEY, writer bigint NOT NULL, filler text)")]
WEIGH = "SELECT writer, count(*) FROM freight GROUP BY writer"
FINAL, ERRORS = dict(freight=(COMMITTED, WEIGH)), {}


async def ship(c):
    """It stays open for some seconds once it is large, so that faults fall into it. It leaves no mark, since that table has other writers."""
    async def lines():
        for low in range(0, CRATES, 100):
            yield "".join(f"{id}\t{op['id']}\t{FILLER}\n" for id in range(low, low + 100)).encode()
            await asyncio.sleep(0.02)

    shipper, weigher = c.helper("shipper", database=COMMITTED), c.helper("weigher", 1, database=COMMITTED)
    shipper.patience = weigher.patience = BULK_PATIENCE
    async with shipper.operation("ship") as op:
        await shipper.simple("BEGIN; TRUNCATE freight")
        await shipper.copy("COPY freight", shipper.connection.copy_to_table("freight", source=lines()))
        await asyncio.sleep(6)
        await shipper.simple("SELECT 1 FROM freight WHERE id = 0")
        await shipper.commit(mark=False)
    async with weigher.operation("weigh-freight", after=op["id"]) as weighed:
        weighed["groups"] = await weigher.once(WEIGH)
    await c.rest(0.5)


JOBS = [(1, ship, ())]


def must_be_outlasted(fault):
    """It spares every gateway and switch, and takes one machine at most, or else the checkers."""
    return not fault["cut_off"] and fault["fault"] not in DOUBLE and (fault["target"] not in SEVERAL or fault["target"] == "all-checkers")


def judge(j):
    shipped, acknowledged = {op["id"] for op in j.record["ship"] if op["outcome"] != "failed"}, {op["id"] for op in j.ok("ship")}
    for op in j.ok("weigh-freight") + [dict(groups=j.final["freight"], after=max(acknowledged, default=0))]:
        j.require("D34", len(op["groups"]) <= 1 and all(id in shipped and rows == CRATES for id, rows in op["groups"]), "saw part of a load, or a failed one", op)
        if op["after"] in acknowledged:
            j.require("B5", any(id >= op["after"] for id, _ in op["groups"]), "missed a load that had been acknowledged", op)
    for op in j.record["ship"]:
        faults = j.during(op["t0"], op["t1"], after=3)
        # The promise is of one process at a time, so a statement need not wait while there is no checker at all.
        has_none = any(fault["target"] == "all-checkers" and op["t1"] < fault["well"] for fault in faults) and "timed out" in op.get("message", "")
        if not has_none and all(map(must_be_outlasted, faults)):
            j.require("D41" if faults else "D35", op["outcome"] == "ok", f"a load with no rival got {op.get('code')}: {op.get('message')}", op)


def fails_with_its_checker(record):
    op = ok(record, "ship")
    record["fault"] = [record["fault"][0] | dict(fault="kill", target="checker", cut_off=[], t0=op["t0"], t1=op["t1"], well=op["t1"])]
    op.update(outcome="failed", code="40001", message="planted")


PLANTS = [("D34", "part of a wide load is seen", lambda r: ok(r, "weigh-freight").update(groups=[[0, 1]])),
          ("B5", "a wide load is lost", lambda r: change(r, "freight", lambda rows: [])),
          ("D35", "a wide load fails with no fault", lambda r: ok(calm(r), "ship").update(outcome="failed", code="40001", message="planted")),
          ("D41", "a load fails with its checker", fails_with_its_checker)]
