"""One contended checkout in eight spellings. Buyers come in rushes, several at once at one gateway, so that they queue and pass one another.

A purchase is its own mark. The scarce block sells out and is restocked all the time.
"""
import asyncio
from collections import Counter
from time import monotonic as now
from typing import Any

from clients import COMMITTED, MAIN, Client, Rollback
from records import Op, Record, Running, change, grouped, ok

DATABASES, FANS, PRICE, RUSH = [MAIN, COMMITTED], 200, 10, 4
SCARCE, PLAIN, NUMBERED, ORDERED, LOCKED, SEATED = range(6)  # the blocks
FREE = [4] + [10**7] * 5
SCHEMA = [(database, text) for database in DATABASES for text in [
    "CREATE TABLE blocks (id int PRIMARY KEY, price int NOT NULL, free int NOT NULL CHECK (free >= 0), latest bigint)",
    "INSERT INTO blocks VALUES " + ", ".join(f"({block}, {PRICE}, {free})" for block, free in enumerate(FREE)),
    "CREATE TABLE fans (id int PRIMARY KEY, credit bigint NOT NULL CHECK (credit >= 0))", f"INSERT INTO fans SELECT generate_series(0, {FANS - 1}), {10**9}",
    "CREATE TABLE purchases (id bigint PRIMARY KEY, fan int NOT NULL, block int NOT NULL, places int NOT NULL, total int NOT NULL, left_over int)",
    "CREATE TABLE slips (id bigserial PRIMARY KEY, purchase bigint NOT NULL, block int NOT NULL)",
    "CREATE TABLE benches (place int PRIMARY KEY, purchase bigint NOT NULL REFERENCES purchases)",
    """CREATE FUNCTION purchase(number bigint, buyer int, wanted int, party int) RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE cost int; BEGIN
       UPDATE blocks SET free = free - party WHERE id = wanted RETURNING price * party INTO cost;
       UPDATE fans SET credit = credit - cost WHERE id = buyer;
       INSERT INTO purchases VALUES (number, buyer, wanted, party, cost);
       RETURN true;
       EXCEPTION WHEN check_violation THEN RETURN false; END $$"""]]
TABLES = dict(blocks="id, free", fans="id, credit", purchases="id, fan, block, places, total, left_over", slips="id, purchase", benches="place, purchase")
FINAL = {f"{table} in {database}": (database, f"SELECT {columns} FROM {table}") for table, columns in TABLES.items() for database in DATABASES}
ERRORS = {}

# Each statement gets the purchase's id, its fan, its block and its number of places.
TAKE, PAY = "UPDATE blocks SET free = free - $4 WHERE id = $3", f"UPDATE fans SET credit = credit - $4 * {PRICE} WHERE id = $2"
BUY, SLIP = f"INSERT INTO purchases VALUES ($1, $2, $3, $4, $4 * {PRICE})", "INSERT INTO slips (purchase, block) VALUES ($1, $3)"
TYPES = [20, 23, 23, 23]
WHOLE = dict(
    statement=([SCARCE, PLAIN], [f"""WITH taken AS ({TAKE} AND free >= $4 RETURNING id, price * $4 AS cost),
        bought AS (INSERT INTO purchases SELECT $1, $2, id, $4, cost FROM taken RETURNING fan, total)
        UPDATE fans SET credit = credit - total FROM bought WHERE fans.id = fan"""]),
    soldout=([SCARCE, SCARCE, PLAIN], ["SELECT purchase($1, $2, $3, $4)"]),
    serial=([PLAIN], [BUY, "INSERT INTO slips (purchase, block) SELECT $1, $3 FROM generate_series(1, $4)", PAY, TAKE]),
    pipeline=([NUMBERED], ["UPDATE blocks SET free = free - $4, latest = $1 WHERE id = $3 AND free >= $4",
                           "INSERT INTO purchases SELECT latest, $2, id, $4, price * $4, free FROM blocks WHERE id = $3 AND latest = $1",
                           "UPDATE fans SET credit = credit - total FROM purchases WHERE purchases.id = $1 AND fans.id = fan"]),
    ordered=([ORDERED], [TAKE, SLIP + " RETURNING id", BUY, PAY]))
BLOCKS = {spelling: blocks for spelling, (blocks, _) in WHOLE.items()} | dict(steps=[ORDERED], locked=[LOCKED], together=[SEATED])


async def send(c: Client, *texts: str, commits: bool = False) -> list[tuple[str, list[list[str]]]]:
    c.may_commit = commits
    return await c.exchange(texts[0], c.connection.prepared_pipeline(texts, TYPES, [c.op[name] for name in ("id", "fan", "block", "places")]))


async def buy_whole(c: Client, op: Op) -> None:
    op.update(lone=True, commit_sent=now())
    answers = await send(c, *WHOLE[op["spelling"]][1], commits=True)
    op["refused"] = answers[0] in [("UPDATE 0", []), ("SELECT 1", [["f"]])]
    if op["spelling"] == "ordered":
        op["slip"] = int(answers[1][1][0][0])


async def buy_in_steps(c: Client, op: Op) -> None:
    await c.simple("BEGIN")
    if op["spelling"] == "steps":
        answers = [await send(c, text) for text in WHOLE["ordered"][1]]
        op["slip"] = int(answers[1][0][1][0][0])
    elif op["spelling"] == "locked":
        [(_, [[free]])] = await send(c, "SELECT free FROM blocks WHERE id = $3 FOR UPDATE")
        left = int(free) - op["places"]
        await c.simple(f"INSERT INTO purchases VALUES ({op['id']}, {op['fan']}, {LOCKED}, {op['places']}, {op['places'] * PRICE}, {left})")
        for text in (SLIP, PAY):
            await send(c, text)
        await c.simple(f"UPDATE blocks SET free = {left} WHERE id = {LOCKED}")
    else:
        first = op["first"] = c.worker.tick(4) * 2 + c.random.randrange(12)
        await send(c, BUY)
        got = await c.simple(f"INSERT INTO benches SELECT generate_series({first}, {first + op['places'] - 1}), {op['id']} ON CONFLICT DO NOTHING")
        if got != f"INSERT 0 {op['places']}":
            raise Rollback
        await send(c, PAY, TAKE)
    await c.commit(mark=False)


async def buy_together(c: Client, database: str, spelling: str, buyers: int, times: int = 1) -> None:
    async def buy(buyer: Client) -> None:
        for _ in range(times):
            fields = dict(block=c.random.choice(BLOCKS[spelling]), fan=c.random.randrange(FANS), places=c.random.randint(1, 3))
            async with buyer.operation("purchase", database=database, spelling=spelling, **fields) as op:
                await (buy_whole if spelling in WHOLE else buy_in_steps)(buyer, op)

    await asyncio.gather(*(buy(c.helper(f"buyer {n}", wire=True, database=database)) for n in range(buyers)))


async def rush(c: Client, database: str) -> None:
    await buy_together(c, database, c.random.choice([*BLOCKS, *WHOLE]), c.random.randint(1, RUSH))
    await c.rest(0.15 if database == MAIN else 0.4)


async def stampede(c: Client) -> None:
    """Enough whole transactions at one row for them to commit in groups, if the cluster has no slot."""
    await buy_together(c, MAIN, c.random.choice(["pipeline", "ordered"]), 3 * RUSH, times=6)
    await c.rest(0.5)


async def restock(c: Client, database: str) -> None:
    """As a purchase of less than nothing."""
    c = c.helper("promoter", wire=True, database=database)
    async with c.operation("purchase", database=database, spelling="restock", block=SCARCE, fan=0, places=-c.random.randint(1, 3)) as op:
        op["commit_sent"] = now()
        await send(c, BUY, PAY, TAKE, commits=True)
    await c.rest(0.5 if database == MAIN else 3)


async def take_stock(c: Client, database: str) -> None:
    """Adds everything up at one snapshot, and follows the slips of one block by their ids."""
    c = c.helper("auditor", database=database)
    async with c.operation("stocktaking", database=database) as op:
        [op["sums"]] = await c.run(f"SELECT (SELECT {sum(FREE)} - sum(free) FROM blocks), (SELECT ({FANS * 10**9} - sum(credit)::bigint) / {PRICE} FROM fans),"
                                   " (SELECT coalesce(sum(places), 0) FROM purchases)")
    for _ in range(10):
        async with c.operation("follow", database=database, after=getattr(c, "last_slip", 0)) as op:
            op["ids"] = [id for id, in await c.read(f"SELECT id FROM slips WHERE id > $1 AND block = {ORDERED} ORDER BY id", op["after"])]
            c.last_slip = max(op["ids"], default=op["after"])
        await c.rest(0.1)


JOBS = [(g, rush, (database,)) for g in range(3) for database in DATABASES]
JOBS += [(g, job, (database,)) for g, job in enumerate([restock, take_stock]) for database in DATABASES]


def judge_books(j: Any, database: str, sold: list[Op]) -> None:
    for table, field, start, unit in [("blocks", "block", FREE, 1), ("fans", "fan", [10**9] * FANS, PRICE)]:
        groups = grouped(sold, lambda op: op[field])
        j.same("D418", f"{table} in {database}", ((id, value - unit * sum(op["places"] for op in groups[id])) for id, value in enumerate(start)))
    j.same("D418", f"benches in {database}", ((op["first"] + n, op["id"]) for op in sold if "first" in op for n in range(op["places"])))
    left, by_id = dict(enumerate(FREE)), {op["id"]: op for op in sold}
    for id, _, block, places, _, left_over in sorted((row for row in j.final[f"purchases in {database}"] if row[5] is not None), key=lambda row: -row[5]):
        j.require("D418", left_over == left[block] - places, "the numbers of a block's places overlap, or leave a gap", by_id.get(id, {}))
        left[block] = left_over
    for op in j.ok("stocktaking"):
        if op["database"] == database:
            j.require("B3", len(set(op["sums"])) == 1, "blocks, fans and purchases disagree at one snapshot", op)


def judge_slips(j: Any, database: str, sold: list[Op]) -> None:
    slips = grouped(j.final[f"slips in {database}"], lambda row: row[1])
    counts = {op["id"]: dict(serial=op["places"], ordered=1, steps=1, locked=1).get(op["spelling"], 0) for op in sold}
    j.require("D418", +Counter(counts) == Counter({id: len(rows) for id, rows in slips.items()}), "the slips are not those of the purchases")
    drawn = [(op, [id for id, _ in slips[op["id"]]]) for op in sold if op["id"] in slips]
    highest = Running((op["t1"], max(ids)) for op, ids in drawn if op["outcome"] == "ok")
    for op, ids in drawn:
        j.require("D135", min(ids) > highest.before(op["t0"]), f"a checkout ({op['spelling']}) got {min(ids)} after a greater id had been committed", op)
        j.require("D90", op.get("slip", ids[0]) == ids[0], "a slip has another id than was told", op)
    followed = [id for op in j.ok("follow") if op["database"] == database for id in op["ids"]]
    seen, last = set(followed), max(followed, default=0)
    for op, [id, *_] in drawn:
        if op["block"] == ORDERED and id < last:
            j.require("D406", id in seen, f"a reader that follows ids had passed {id} before it was committed", op)


def judge_scarcity(j: Any, ops: list[Op], sold: list[Op]) -> None:
    """A change took effect between the sending of its commit and its answer, which bounds the stock at every moment."""
    def answered(op: Op) -> float:
        return op["t1"] + 30 * (op["outcome"] != "ok")

    changes = [op for op in sold if op["block"] == SCARCE]
    least = Running(((op["commit_sent"] if op["places"] > 0 else answered(op), -op["places"]) for op in changes), int.__add__)
    most = Running(((op["commit_sent"] if op["places"] < 0 else answered(op), -op["places"]) for op in changes), int.__add__)
    taken = Running(((op["commit_sent"], op["places"]) for op in changes if op["places"] > 0), int.__add__)
    for op in changes:
        j.require("D24", FREE[SCARCE] + most.before(answered(op) + 1e-9) >= 0, "sold what was not there", op)
    for op in ops:
        if op.get("refused"):
            lowest = FREE[op["block"]] + least.before(op["t0"]) - taken.before(op["t1"]) + taken.before(op["t0"])
            j.require("D419", lowest < op["places"], f"sold out ({op['spelling']}), with at least {lowest} left", op)


def judge(j: Any) -> None:
    for database in DATABASES:
        ops = [op for op in j.record["purchase"] if op["database"] == database]
        stored = {row[0]: row[1:5] for row in j.final[f"purchases in {database}"]}
        for op in ops:
            if op["outcome"] == "failed" or op.get("refused"):
                j.require("D4", op["id"] not in stored, f"a checkout ({op['spelling']}) was refused or failed, and is there", op)
            elif op["outcome"] == "ok" or op["id"] in stored:
                row = [op["fan"], op["block"], op["places"], op["places"] * PRICE]
                j.require("B2", stored.get(op["id"]) == row, f"a checkout ({op['spelling']}) is gone, or differs", op)
        sold = [op for op in ops if op["id"] in stored]
        judge_books(j, database, sold)
        judge_slips(j, database, sold)
        judge_scarcity(j, ops, sold)


def bought(record: Record, spelling: str) -> Op:
    return ok(record, "purchase", lambda op: op["spelling"] == spelling and op["database"] == MAIN and not op.get("refused"))


def unpaid(spelling: str) -> Any:
    def plant(record: Record) -> None:
        op = bought(record, spelling)
        change(record, f"fans in {MAIN}", lambda rows: [[id, credit + op["places"] * PRICE * (id == op["fan"])] for id, credit in rows])
    return plant


def sold_out_after_a_restock(record: Record) -> None:
    common = dict(kind="purchase", database=MAIN, block=SCARCE, fan=0, outcome="ok")
    record["purchase"] += [dict(common, id=1, spelling="restock", places=-3, t0=1e9, commit_sent=1e9, t1=1e9 + 1),
                           dict(common, id=2, spelling="soldout", places=3, refused=True, t0=1e9 + 2, commit_sent=1e9 + 2, t1=1e9 + 3)]
    change(record, f"purchases in {MAIN}", lambda rows: [*rows, [1, 0, SCARCE, -3, -3 * PRICE, None]])


def slip_falls(record: Record) -> None:
    purchase = bought(record, "serial")["id"]
    change(record, f"slips in {MAIN}", lambda rows: [[-id if of == purchase else id, of] for id, of in rows])


PLANTS = [("D418", f"a checkout is not paid for: {spelling}", unpaid(spelling)) for spelling in BLOCKS] + [
    ("D418", "two purchases have the same places", lambda r: change(r, f"purchases in {MAIN}", lambda rows: [[*row[:5], row[5] and 1] for row in rows])),
    ("D418", "a slip is left behind", lambda r: change(r, f"slips in {MAIN}", lambda rows: [*rows, [0, 1]])),
    ("D418", "a party loses a bench", lambda r: change(r, f"benches in {MAIN}", lambda rows: rows[1:])),
    ("D419", "sold out after a restock", sold_out_after_a_restock),
    ("D24", "the scarce block is oversold", lambda r: ok(r, "purchase", lambda op: op["block"] == SCARCE and op.get("refused") is False).update(places=10**6)),
    ("D4", "a refused checkout is there", lambda r: bought(r, "soldout").update(refused=True)),
    ("B2", "a checkout is lost", lambda r: change(r, f"purchases in {COMMITTED}", lambda rows: [])),
    ("B3", "part of a checkout is seen", lambda r: ok(r, "stocktaking")["sums"].append(-10**6)),
    ("D135", "a checkout's id falls", slip_falls),
    ("D90", "a slip's id was told wrongly", lambda r: bought(r, "ordered").update(slip=0)),
    ("D406", "an id is committed behind its reader", lambda r: next(op for op in r["follow"] if op.get("ids"))["ids"].pop(0))]
