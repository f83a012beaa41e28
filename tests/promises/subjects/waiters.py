"""Statements and cursors that wait for a row at PostgreSQL's READ COMMITTED, and thousands of locks that are held while checkers change."""
import asyncio

from clients import COMMITTED, MAIN
from records import calm, ok

LOCKERS = 12_000
SCHEMA = [(COMMITTED, "CREATE TABLE parcels (van bigint, id int, weight int NOT NULL, due boolean NOT NULL, PRIMARY KEY (van, id))"),
          (MAIN, "CREATE TABLE lockers (id int PRIMARY KEY)"), (MAIN, f"INSERT INTO lockers SELECT generate_series(1, {LOCKERS})")]
FINAL, ERRORS = {}, {}
LOAD = "INSERT INTO parcels VALUES ({van}, 1, 10, true), ({van}, 2, 20, true), ({van}, 3, 30, true), ({van}, 4, 40, false)"
DUE = "SELECT id, weight FROM parcels WHERE van = {van} AND due ORDER BY weight"
WAITS = dict(update="UPDATE parcels SET due = false WHERE van = {van} AND due RETURNING id, weight",
             delete="DELETE FROM parcels WHERE van = {van} AND due RETURNING id, weight",
             query=DUE + " FOR UPDATE", share=DUE + " FOR SHARE", limit=DUE + " LIMIT 2 FOR UPDATE", cursor=DUE + " FOR UPDATE")
SECOND = "van = {van} AND id = 2"
# What the holder does to the second parcel, and what a waiter then gets for it.
CHANGES = dict(heavier=(f"UPDATE parcels SET weight = 99 WHERE {SECOND}", [[2, 99]]), kept=(f"SELECT 1 FROM parcels WHERE {SECOND}", [[2, 20]]),
               delivered=(f"UPDATE parcels SET due = false WHERE {SECOND}", []), gone=(f"DELETE FROM parcels WHERE {SECOND}", []))
MOVES = dict(moved=(f"UPDATE parcels SET id = 7 WHERE {SECOND}", [[7, 20]]), replaced=(f"DELETE FROM parcels WHERE {SECOND}; INSERT INTO parcels VALUES ({{van}}, 2, 21, true)", []),
             succeeded=(f"UPDATE parcels SET id = 7 WHERE {SECOND}; INSERT INTO parcels VALUES ({{van}}, 2, 21, true)", [[7, 20]]))
MORE = "UPDATE parcels SET due = true WHERE van = {van} AND id = 4; INSERT INTO parcels VALUES ({van}, 5, 5, true)"


async def wait_for_a_parcel(c, changes):
    """Once the waiter is seen to wait, the holder changes that row, and makes two more meet the condition."""
    holder, waiter = c.helper("holder", database=COMMITTED), c.helper("waiter", c.random.randrange(3), database=COMMITTED)
    way, change, is_held = c.random.choice(list(WAITS)), c.random.choice(list(changes)), asyncio.Event()

    async def hold():
        async with holder.operation("hold-parcel", van=van, change=change):
            try:
                await holder.simple(f"BEGIN; SELECT 1 FROM parcels WHERE {SECOND} FOR UPDATE".format(van=van))
            finally:
                is_held.set()
            await holder.see_waiting(pid)
            await holder.simple(f"{changes[change][0]}; {MORE}".format(van=van))
            await holder.commit()

    async def wait():
        await is_held.wait()
        async with waiter.operation("await-parcel", van=van, way=way) as op:
            text = WAITS[way].format(van=van)
            await waiter.simple("BEGIN" + f"; DECLARE due CURSOR FOR {text}" * (way == "cursor"))
            op["rows"] = await waiter.once("FETCH 1 FROM due") + await waiter.once("FETCH ALL FROM due") if way == "cursor" else await waiter.once(text)
            await waiter.commit(mark=way in ("update", "delete"))

    async with holder.operation("load-van") as load:
        van = load["id"]
        await holder.simple(LOAD.format(van=van), commits=True)
    if load["outcome"] == "ok":
        await waiter.connect()
        pid = waiter.connection.get_server_pid()
        await asyncio.gather(hold(), wait())
    await c.rest(0.15)


async def hold_all_lockers(c):
    """Meanwhile a rival at another gateway keeps looking for a free one."""
    rival = c.helper("rival", c.random.choice([1, 2]))
    async with c.operation("hold-lockers") as op:
        await c.simple("BEGIN")
        [[op["rows"]]] = await c.run("SELECT count(*) FROM (SELECT id FROM lockers FOR UPDATE) AS held")
        for _ in range(c.random.choice([4, 12])):
            async with rival.operation("try-lockers", holder=op["id"]) as attempt:
                attempt["rows"] = len(await rival.run("SELECT id FROM lockers WHERE id = ANY($1::int[]) FOR UPDATE SKIP LOCKED", c.random.sample(range(1, LOCKERS), 20)))
            await asyncio.sleep(0.4)
        await c.commit(mark=False)
    await c.rest(1)


JOBS = [(0, wait_for_a_parcel, (CHANGES,)), (2, wait_for_a_parcel, (CHANGES,)), (1, wait_for_a_parcel, (MOVES,)), (1, hold_all_lockers, ())]


def as_told(way, rows):
    return sorted(rows) if way in ("update", "delete") else rows[:2] if way == "limit" else rows


def judge(j):
    holders = {op["van"]: op for op in j.committed("hold-parcel")}
    for op in j.record["await-parcel"]:
        weather, holder = j.weather(op), holders.get(op["van"])
        if weather == "quiet":
            j.require("D39", op["outcome"] == "ok", f"a waiter ({op['way']}) got {op.get('code')} with no fault: {op.get('message')}", op)
        if "rows" in op and holder and (op["outcome"] == "ok" or weather == "quiet"):
            found = [[1, 10], *(CHANGES | MOVES)[holder["change"]][1], [3, 30]]
            rows = sorted(op["rows"]) if op["way"] in ("update", "delete") else op["rows"]
            j.require("D116", rows == as_told(op["way"], found), f"a waiter ({op['way']}, {holder['change']}) got {rows}", op, holder)
    winners = {op["id"]: op for op in j.ok("hold-lockers")}
    for op in j.ok("try-lockers"):
        if op["holder"] in winners:
            j.require("D26", not op["rows"], "took a row from the holder of thousands, and both committed", op, winners[op["holder"]])
    for op in j.record["hold-lockers"]:
        if (weather := j.weather(op)) != "faults":
            j.require("D27", op["outcome"] == "ok" and op["rows"] == LOCKERS, f"the holder of thousands of rows got {op.get('code')} with no fault ({weather})", op)


def waiter(record, way):
    vans = {op["van"] for op in record["hold-parcel"] if op["outcome"] == "ok"}
    return ok(calm(record), "await-parcel", lambda op: op["way"] == way and op["van"] in vans)


def afresh_after_a_fault(record):
    op = waiter(record, "update")
    record["fault"] = [dict(fault="kill", target="checker", gateways=[], cut_off=[], t0=op["t0"], t1=op["t1"], well=op["t1"], problem=None, complaint=None)]
    op["rows"] += [[4, 40], [5, 5]]


PLANTS = [("D116", "a waiter runs afresh after a fault", afresh_after_a_fault),
          ("D116", "a waiter takes a new row", lambda r: waiter(r, "update")["rows"].append([5, 5])),
          ("D116", "a cursor sorts its rows anew", lambda r: waiter(r, "cursor")["rows"].reverse()),
          ("D39", "a waiter gets 40001", lambda r: waiter(r, "query").update(outcome="failed", code="40001", message="planted")),
          ("D26", "one of many locks has two holders", lambda r: ok(r, "try-lockers", lambda op: op["holder"] == ok(r, "hold-lockers")["id"]).update(rows=1)),
          ("D27", "many locks are lost with no fault", lambda r: ok(calm(r), "hold-lockers").update(outcome="failed", code="40001", message="planted"))]
