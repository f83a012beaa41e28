"""What a second client is told about a row that only one other has touched. Each scene has a row of its own, so there is one right answer.

Deltas in five kinds of statement pass one another, "sold out" is true and takes no lock, and SKIP LOCKED skips just the rows that are held.
"""
from typing import Any

from clients import COMMITTED, MAIN, Client, Rollback
from records import Op, Record, calm, ok

BOTH = [MAIN, COMMITTED]
# A gateway that has seen a table's rows locked may queue its deltas. So `jars` is never locked, and `stalls` is.
SCHEMA = [(database, f"CREATE TABLE {table} (id bigint PRIMARY KEY, n int NOT NULL CHECK (n >= 0))") for database in BOTH for table in ("jars", "stalls")]
SCHEMA += [(MAIN, text) for text in [
    "CREATE TABLE takings (jar bigint)", "CREATE TABLE tips (jar bigint)",
    "CREATE FUNCTION ring_up(jar bigint) RETURNS void LANGUAGE plpgsql AS 'BEGIN UPDATE jars SET n = n + 1 WHERE id = jar; END'",
    "CREATE FUNCTION count_tip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE jars SET n = n + 1 WHERE id = NEW.jar; RETURN NULL; END'",
    "CREATE TRIGGER count_tip AFTER INSERT ON tips FOR EACH ROW EXECUTE FUNCTION count_tip()"]]
SCHEMA += [(database, """CREATE FUNCTION sell_one(stall bigint) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
    UPDATE stalls SET n = n - 1 WHERE id = stall; RETURN true; EXCEPTION WHEN check_violation THEN RETURN false; END $$""") for database in BOTH]
FINAL = dict(jars=(MAIN, "SELECT id, n FROM jars"))
ERRORS = {"ring": ["55P03"], "sell": ["23514", "55P03"]}
ADD = "UPDATE jars SET n = n + 1 WHERE id = $1"
DELTAS = {"in WITH": f"WITH rung AS ({ADD} RETURNING *) INSERT INTO takings SELECT id FROM rung",
          "beside WITH": f"WITH kept AS (INSERT INTO takings VALUES ($1)) {ADD}",
          "with FROM": "UPDATE jars SET n = n + step FROM (VALUES ($1::bigint, 1)) AS v (jar, step) WHERE id = jar",
          "in a routine": "SELECT ring_up($1)", "in a trigger": "INSERT INTO tips VALUES ($1)"}
SALES = dict(update="UPDATE stalls SET n = n - 1 WHERE id = $1 RETURNING true", routine="SELECT sell_one($1)",
             common="WITH sold AS (UPDATE stalls SET n = n - 1 WHERE id = $1 RETURNING id) SELECT true FROM sold")
LOCK, RESTOCK = "SELECT n FROM stalls WHERE id = $1 FOR UPDATE", "UPDATE stalls SET n = n + 1 WHERE id = $1"


async def set_up(c: Client, table: str) -> int | None:
    async with c.operation("set-up") as op:
        await c.run(f"INSERT INTO {table} VALUES ($1, 0)", op["id"], commits=True)
    return op["id"] if op["outcome"] == "ok" else None


def pair(c: Client, database: str) -> tuple[Client, Client]:
    return c.helper("first", database=database), c.helper("second", c.random.randrange(3), database=database)


async def ring_twice(c: Client) -> None:
    (first, second), form = pair(c, MAIN), c.random.choice(list(DELTAS))
    if jar := await set_up(first, "jars"):
        await second.connect()
        async with first.operation("ring", jar=jar, form=form):
            await first.simple("BEGIN")
            await first.run(DELTAS[form], jar)
            async with second.operation("ring", jar=jar, form=form):
                await second.simple("BEGIN; SET LOCAL lock_timeout = 2000")
                await second.run(DELTAS[form], jar)
                await second.commit()
            await first.commit()
    await c.rest(0.2)


async def sell(c: Client, stall: int, way: str, left: int, scene: str, before: Any = None) -> bool:
    """`before` is awaited once the transaction has its snapshot. Gives whether the row is known to be empty afterwards."""
    async with c.operation("sell", way=way, left=left, scene=scene, database=c.login["database"]) as op:
        if before:
            await c.simple("BEGIN; SET LOCAL lock_timeout = 2000; SELECT 1 FROM jars WHERE id = 0")
            if not await before():
                raise Rollback
        [[op["sold"]]] = await c.run(SALES[way], stall, commits=not before)
        if before:
            await c.commit(mark=False)
    return op["outcome"] == "ok" or op["code"] == "23514"


async def sell_the_last(c: Client) -> None:
    async def restock() -> bool:
        async with first.operation("refill") as op:
            await first.run(RESTOCK, stall, commits=True)
        return op["outcome"] == "ok"

    async def nothing() -> bool:
        return True

    database, way = c.random.choice([MAIN, MAIN, COMMITTED]), c.random.choice(list(SALES))
    first, second = pair(c, database)
    if (stall := await set_up(first, "stalls")) and await sell(second, stall, way, 0, "at first"):
        if c.random.random() < 0.5:
            is_empty = await sell(second, stall, way, 1, "at an older snapshot", restock)
        else:
            is_empty = await restock() and await sell(second, stall, way, 1, "just after a restock")
        if is_empty and await sell(second, stall, way, 0, "after the last") and database == MAIN:
            async with first.operation("hold-stall"):
                await first.simple("BEGIN")
                await first.run(LOCK, stall)
                await sell(second, stall, way, 0, "beside a holder", nothing)
                raise Rollback
    await c.rest(0.2)


async def skip(c: Client) -> None:
    """The second tries the row while the first has it, or the instant that the first has ended."""
    async def take(is_free: bool) -> None:
        async with second.operation("skip", holder=held["id"], is_free=is_free, end=end) as op:
            if not second.connection.is_in_transaction():
                await second.simple("BEGIN")
            op["rows"] = await second.run(LOCK + " SKIP LOCKED", stall)
            await second.commit(mark=False)

    (first, second), end = pair(c, c.random.choice(BOTH)), c.random.choice(["write", "write", "commit", "rollback"])
    if stall := await set_up(first, "stalls"):
        async with first.operation("hold-stall", end=end) as held:
            await first.simple("BEGIN")
            await first.run(LOCK, stall)
            await take(is_free=False)
            if c.random.random() < 0.5:
                async with second.operation("look-first"):
                    await second.simple("BEGIN; SELECT 1 FROM jars WHERE id = 0")
            if end == "write":
                await first.run("UPDATE stalls SET n = 7 WHERE id = $1", stall)
            await (first.simple("ROLLBACK") if end == "rollback" else first.commit(mark=False))
        if held["outcome"] == "ok":
            await take(is_free=True)
        elif second.connection:
            second.connection.terminate()
    await c.rest(0.15)


JOBS = [(0, ring_twice, ()), (1, sell_the_last, ()), (2, sell_the_last, ()), (0, skip, ()), (2, skip, ())]


def is_refused(op: Op) -> bool:
    return op.get("code") == "23514" or op.get("sold") is False


def judge(j: Any) -> None:
    counts = dict(j.final["jars"])
    for op in j.committed("ring"):
        counts[op["jar"]] = counts.get(op["jar"], 0) - 1
    j.require("B4", not any(counts.values()), f"jars differ from their commits: {[jar for jar, n in counts.items() if n][:5]}")
    for op in j.record["ring"]:
        if j.weather(op) == "quiet":
            j.require("D420", op["outcome"] == "ok", f"one of two deltas {op['form']} got {op.get('code')} with no fault: {op.get('message')}", op)
    for op in j.record["sell"]:
        if op["left"]:
            j.require("D419", not is_refused(op), f"sold out ({op['way']}) {op['scene']}, with one left", op)
        else:
            j.require("D24", not (op.get("sold") and op["outcome"] == "ok"), f"sold ({op['way']}) {op['scene']}, with none left", op)
        if op["scene"] == "beside a holder" and j.weather(op) == "quiet":
            j.require("D421", is_refused(op), f"a refusal ({op['way']}) waited for the row's holder: {op.get('code')}", op)
    holds = {op["id"]: op for op in j.ok("hold-stall")}
    for op in j.record["skip"]:
        if "rows" not in op or not (held := holds.get(op["holder"])):
            continue
        if not op["is_free"] and op["end"] != "rollback" and op["outcome"] == "ok":
            j.require("D37", not op["rows"], "SKIP LOCKED took a row that was held, and both committed", op, held)
        # Under a fault, only a commit that has written tells the row's checker of its end for sure.
        elif op["is_free"] and (op["end"] == "write" or j.weather(dict(t0=held["t0"], t1=op["t1"])) == "quiet"):
            j.require("D422", op["rows"] == [[7 * (op["end"] == "write")]], f"SKIP LOCKED gave {op['rows']} after its holder's {op['end']}", op, held)


def skipped(record: Record, is_free: bool) -> Op:
    holders = {op["id"] for op in record["hold-stall"] if op["outcome"] == "ok"}
    return ok(record, "skip", lambda op: op["is_free"] == is_free and op["end"] == "write" and op["holder"] in holders)


def sale(record: Record, scene: str) -> Op:
    return next(op for op in record["sell"] if op["scene"] == scene)


PLANTS = [("D420", f"a delta {form} waits", lambda r, form=form: ok(calm(r), "ring", lambda op: op["form"] == form).update(outcome="failed", code="55P03", message=""))
          for form in DELTAS]
PLANTS += [("D419", f"sold out {scene}", lambda r, scene=scene: sale(r, scene).update(sold=False)) for scene in ("at an older snapshot", "just after a restock")]
PLANTS += [("B4", "a delta is lost", lambda r: ok(r, "ring").update(jar=0)),
           ("D24", "the last one is sold twice", lambda r: sale(r, "after the last").update(sold=True, outcome="ok")),
           ("D421", "a refusal waits for a holder", lambda r: sale(calm(r), "beside a holder").update(sold=None, code="55P03", message="")),
           ("D37", "a held row is not skipped", lambda r: skipped(r, is_free=False).update(rows=[[0]])),
           ("D422", "a free row is skipped", lambda r: skipped(r, is_free=True).update(rows=[])),
           ("D422", "a freed row is out of date", lambda r: skipped(r, is_free=True).update(rows=[[0]]))]
