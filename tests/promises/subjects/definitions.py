"""A function that is replaced under an index and a view, and a backfill that stays open for long enough to lose its checkers."""
import asyncio
from time import monotonic as now

from clients import MAIN
from records import change, ok

SHELVES, FARES, FIRST_MODULUS = 300, 8, 7
AISLE = "CREATE OR REPLACE FUNCTION aisle(bigint) RETURNS bigint IMMUTABLE LANGUAGE sql AS 'SELECT $1 % {}'"
SCHEMA = [(MAIN, text) for text in [
    AISLE.format(FIRST_MODULUS), "CREATE TABLE shelves (id bigint PRIMARY KEY)", "CREATE INDEX ON shelves (aisle(id))",
    "CREATE VIEW aisles AS SELECT aisle(id) AS number FROM shelves", f"INSERT INTO shelves SELECT generate_series(1, {SHELVES})",
    "CREATE TABLE fares (id int PRIMARY KEY, cents bigint)", f"INSERT INTO fares SELECT n, 0 FROM generate_series(0, {FARES - 1}) n",
]]
FINAL, ERRORS = dict(shelves=(MAIN, "SELECT id FROM shelves"), fares=(MAIN, "SELECT id, cents FROM fares")), {}
SAMPLE, MODULI = 59, [FIRST_MODULUS, 5, 9, 13]  # Each leaves another remainder of the sample
COUNTS = ("SELECT aisle($1), (SELECT count(*) FROM shelves WHERE aisle(id) = 2), (SELECT count(*) FROM shelves WHERE aisle(id) + 0 = 2),"
          " (SELECT count(*) FROM aisles WHERE number = 2)")


async def restock(c, untouched):
    old = untouched.pop(0) if untouched else None
    async with c.operation("restock", old=old) as op:
        await c.simple("BEGIN")
        await c.run("DELETE FROM shelves WHERE id = $1", old)
        await c.run("INSERT INTO shelves VALUES ($1)", op["id"])
        await c.commit()
    untouched += [op["id"]] if op["outcome"] == "ok" else [old] * (op["outcome"] == "failed")
    await c.rest(0.25)


async def redefine(c):
    """The reader is at another gateway, and prepared its query before."""
    async with c.operation("redefine", modulus=c.random.choice(MODULI)) as op:
        await c.simple(AISLE.format(op["modulus"]), commits=True)
    reader = c.helper("reader", c.random.choice([1, 2]))
    for _ in range(3):
        async with reader.operation("aisle", wanted=SAMPLE % op["modulus"] if op["outcome"] == "ok" else None) as read:
            [[read["sample"], *read["counts"]]] = await reader.run(COUNTS, SAMPLE)
        await c.rest(0.5)


async def backfill(c):
    """Moves the fares to a new column. It holds every row from the answer to its UPDATE on."""
    async with c.operation("backfill") as op:
        await c.simple("BEGIN; ALTER TABLE fares ADD fresh bigint")
        await c.simple("UPDATE fares SET fresh = cents")
        op["locked"] = now()
        await asyncio.sleep(c.random.choice([0.1, 1, 4]))
        await c.simple("ALTER TABLE fares DROP cents; ALTER TABLE fares RENAME fresh TO cents")
        await c.commit()
    await c.rest(1.5)


async def raise_a_fare(c):
    """Some only lock their row, so that nothing but the lock keeps them from a backfill."""
    async with c.operation("fare", row=c.random.randrange(FARES), by=c.random.choice([0, 1])) as op:
        await c.simple("BEGIN")
        [[cents]] = await c.once(f"SELECT cents FROM fares WHERE id = {op['row']} FOR UPDATE")
        op["locked"] = now()
        if op["by"]:
            await c.simple(f"UPDATE fares SET cents = {cents + 1} WHERE id = {op['row']}")
        await c.commit(mark=bool(op["by"]))
    await c.rest(0.4)


JOBS = [(1, restock, (list(range(1, SHELVES + 1)),)), (0, redefine, ()), (2, backfill, ()), (0, raise_a_fare, ()), (1, raise_a_fare, ())]


def judge(j):
    restocks, raises, backfills = j.committed("restock"), j.committed("fare"), j.committed("backfill")
    shelves = (set(range(1, SHELVES + 1)) | {op["id"] for op in restocks}) - {op["old"] for op in restocks}
    j.same("D53", "shelves", ((id,) for id in shelves))
    for op in j.ok("aisle"):
        j.require("D98", len(set(op["counts"])) == 1, "an index, a scan and a view disagree on a function", op)
        j.require("D55", op["wanted"] in (None, op["sample"]), "a prepared query called a function that had been replaced", op)
    j.same("D51", "fares", ((row, sum(op["row"] == row for op in raises)) for row in range(FARES)))
    for op in raises + [op for op in j.ok("fare") if not op["by"]]:
        rivals = [one for one in backfills if one["locked"] < op["commit_sent"] and op["locked"] < one["commit_sent"]]
        j.require("D26", not rivals, "held a row at once with a backfill, and both committed", op, *rivals)


PLANTS = [("D53", "replacing a function loses a row", lambda r: change(r, "shelves", lambda rows: rows[1:])),
          ("D98", "an index keeps an old function", lambda r: ok(r, "aisle").update(counts=[1, 2, 2])),
          ("D55", "a query keeps an old function", lambda r: ok(r, "aisle").update(wanted=-1)),
          ("D51", "a backfill loses an update", lambda r: change(r, "fares", lambda rows: [[id, cents - 1] for id, cents in rows])),
          ("D26", "a backfill shares a row", lambda r: ok(r, "backfill").update(locked=0))]
