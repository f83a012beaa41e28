"""Payments by plain updates in both kinds of database, read by statements, by cursors and at exported snapshots."""
import asyncpg

from clients import COMMITTED, MAIN, Rollback
from records import calm, change, ok

DATABASES, PURSES, COINS = [MAIN, COMMITTED], 12, 100
SCHEMA = [(database, text) for database in DATABASES for text in [
    "CREATE TABLE purses (id int PRIMARY KEY, coins bigint NOT NULL)", f"INSERT INTO purses SELECT n, {COINS} FROM generate_series(0, {PURSES - 1}) n"]]
FINAL = {f"purses in {database}": (database, "SELECT id, coins FROM purses") for database in DATABASES}
ERRORS = {}
ROWS = "SELECT id, coins FROM purses ORDER BY id"
UPDATES = ["UPDATE purses SET coins = coins + {by} WHERE id = {id}",
           "UPDATE purses SET coins = abs(coins + 1000000) - 1000000 + {by} WHERE id = {id}",
           "UPDATE purses SET coins = coins + step FROM (VALUES ({id}, {by})) AS v (target, step) WHERE id = target",
           "MERGE INTO purses USING (VALUES ({id}, {by})) AS v (target, step) ON id = target WHEN MATCHED THEN UPDATE SET coins = coins + step"]


async def pay(c, database):
    c, (source, target), amount = c.helper("payer", database=database), c.random.sample(range(PURSES), 2), c.random.randint(1, 9)
    async with c.operation("pay", database=database, changes=sorted([(source, -amount), (target, amount)]), counts=[]) as op:
        await c.simple("BEGIN")
        for id, by in op["changes"]:
            op["counts"].append(int((await c.simple(c.random.choice(UPDATES).format(id=id, by=by))).split()[-1]))
        await c.commit()
    await c.rest(0.12)


async def leaf_through(c):
    """Fetches a few rows at a time, while its own transaction and others change those to come."""
    database, style = c.random.choice(DATABASES), c.random.choice(["plain", "own-write", "with-hold", "for-update"])
    c = c.helper("reader", database=database)
    async with c.operation("cursor", database=database, style=style, rows=[]) as op:
        await c.simple("CLOSE ALL")
        await c.simple(f"BEGIN; DECLARE pages CURSOR {'WITH HOLD' * (style == 'with-hold')} FOR {ROWS} {'FOR UPDATE' * (style == 'for-update')}")
        for page in range(PURSES // 4):
            op["rows"] += await c.once("FETCH 4 FROM pages")
            if page == 0 and style == "own-write":
                await c.simple(f"UPDATE purses SET coins = 0 WHERE id = {PURSES - 1}")
            if page == 0 and style == "with-hold":
                await c.commit(mark=False)
            await c.rest(0.01 if style in ("own-write", "for-update") else 0.3)
        op["is_whole"] = True
        if style != "with-hold":
            raise Rollback
    await c.rest(0.3)


async def share_a_snapshot(c):
    database = c.random.choice(DATABASES)
    c, other = c.helper("exporter", database=database), c.helper("importer", c.random.choice([1, 2]), database=database)
    async with c.operation("shared-snapshot") as op:
        await c.simple("BEGIN ISOLATION LEVEL REPEATABLE READ")
        [[name]] = await c.once("SELECT pg_export_snapshot()")
        await c.rest(0.5)
        async with other.operation("imported-snapshot"):
            try:
                await other.simple(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{name}'")
            except (asyncpg.InvalidParameterValueError, asyncpg.UndefinedObjectError) as error:
                op["refusal"] = str(error)
                raise Rollback from None
            op["theirs"] = await other.read(ROWS)
            await other.commit(mark=False)
        op["ours"] = await c.read(ROWS)
        await c.commit(mark=False)
    await c.rest(0.3)


JOBS = [(g, pay, (database,)) for g in range(3) for database in DATABASES] + [(0, leaf_through, ()), (1, leaf_through, ()), (2, share_a_snapshot, ())]


def is_whole(rows):
    return [id for id, _ in rows] == list(range(PURSES)) and sum(coins for _, coins in rows) == PURSES * COINS


def judge(j):
    for database in DATABASES:
        coins = [COINS] * PURSES
        for id, by in (one for op in j.committed("pay") if op["database"] == database for one in op["changes"]):
            coins[id] += by
        j.same("B4" if database == MAIN else "D39", f"purses in {database}", enumerate(coins))
    for op in j.record["pay"]:
        j.require("D50", set(op["counts"]) <= {1}, "an update of one row counted another number", op)
        if op["database"] == COMMITTED:
            j.require("D28", op.get("code") != "40P01", "a deadlock among transactions that lock in one order", op)
            if j.weather(op) == "quiet":
                j.require("D39", op.get("code") != "40001", f"a payment got 40001 with no fault: {op.get('message')}", op)
    for op in j.record["cursor"]:
        if op.get("is_whole"):
            j.require("D96", is_whole(op["rows"]), f"a cursor ({op['style']}) showed no one snapshot", op)
    for op in j.ok("shared-snapshot"):
        j.require("D20", is_whole(op["ours"]) and op.get("theirs", op["ours"]) == op["ours"], "an imported snapshot differs from its exporter's", op)
        j.require("B8", "refusal" not in op, f"the snapshot of an open transaction was refused for good: {op.get('refusal')}", op)


PLANTS = [("D39", "a payment is lost", lambda r: change(r, f"purses in {COMMITTED}", lambda rows: [[id, coins + 1] for id, coins in rows])),
          ("D39", "a payment gets 40001", lambda r: ok(calm(r), "pay", lambda op: op["database"] == COMMITTED).update(code="40001", message="planted")),
          ("D50", "an update misses its row", lambda r: ok(r, "pay").update(counts=[1, 0])),
          ("D96", "a cursor loses a row", lambda r: ok(r, "cursor")["rows"].pop()),
          ("D20", "an imported snapshot differs", lambda r: ok(r, "shared-snapshot").update(theirs=[])),
          ("B8", "a living snapshot is refused", lambda r: ok(r, "shared-snapshot").update(refusal="planted"))]
