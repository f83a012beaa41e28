"""Sequences that are set and restarted, while all gateways draw from them."""
import asyncio
import itertools

from clients import MAIN, Rollback
from records import Running, grouped, ok

ERA = 10**8  # A `forward` sequence is moved to the start of the next, which is further than anybody draws
# One pair of sequences always takes blocks. The other begins as a default one, and each RESTART chooses its CACHE anew.
CACHES = dict(cached=[32], changing=[1, 1, 32])
SCHEMA = [(MAIN, f"CREATE SEQUENCE {name}")
          for name in ("forward_cached CACHE 32", "backward_cached CACHE 32", "forward_changing", "backward_changing", "orderly CACHE 1")]
FINAL, ERRORS = {}, {}


async def draw_from(c, sequence, count, **fields):
    in_block = c.random.random() < 0.3
    async with c.operation("draw", sequence=sequence, numbers=[], **fields) as op:
        if in_block:
            await c.simple("BEGIN; SELECT 1 FROM banner")
            await c.rest(0.03)
        op["numbers"] = [one for one, in await c.run(f"SELECT nextval('{sequence}') FROM generate_series(1, $1::int)", count)]
        if in_block:
            await c.commit(mark=False)


async def draw(c, pair):
    if c.random.random() < 0.8:
        await draw_from(c, f"forward_{pair}", c.random.choice([1, 1, 3, 40]))
    else:
        await draw_from(c, "orderly", c.random.choice([1, 1, 1, 5]))
    await c.rest(0.05)


async def outlast_doubt(op):
    """A move that is in doubt must not land after the next one."""
    await asyncio.sleep(12 * (op["outcome"] != "ok" and op["code"] != "rollback"))


async def move_forward(c, pair, eras):
    name = f"forward_{pair}"
    era, style = next(eras), c.random.choice(["setval", "restart", "restart-in-block", "rolled-back"])
    async with c.operation("move", pair=pair, era=era, style=style) as op:
        if style == "setval":
            await c.simple(f"SELECT setval('{name}', {era * ERA})", commits=True)
        elif style == "restart":
            await c.simple(f"ALTER SEQUENCE {name} RESTART WITH {era * ERA} CACHE {c.random.choice(CACHES[pair])}", commits=True)
        else:
            await c.simple(f"BEGIN; ALTER SEQUENCE {name} RESTART WITH {era * ERA}")
            op["numbers"] = [one for one, in await c.run(f"SELECT nextval('{name}') FROM generate_series(1, 3)")]
            await c.rest(0.05)
            if style == "rolled-back":
                raise Rollback
            await c.commit()
    await outlast_doubt(op)
    await c.rest(0.8)


async def go_back(c, pair, rounds):
    """Nothing runs beside anything else. Each gateway may have a block left from the round before."""
    name = f"backward_{pair}"
    restart = f"ALTER SEQUENCE {name} RESTART CACHE {c.random.choice(CACHES[pair])}"
    async with c.operation("rewind", round=next(rounds)) as op:
        await c.simple(c.random.choice([f"SELECT setval('{name}', 1, false)", restart]), commits=True)
    for _ in range(6 * (op["outcome"] == "ok")):
        await draw_from(c.helper("drawer", c.random.randrange(3)), name, c.random.choice([5, 20, 30]), round=op["round"])
    await outlast_doubt(op)
    await c.rest(0.8)


JOBS = [(g, draw, (pair,)) for pair in CACHES for g in range(3)]
JOBS += [job for pair in CACHES for job in [(1, move_forward, (pair, itertools.count(1))), (2, go_back, (pair, itertools.count()))]]


def never_twice(j, ops):
    first = {}
    for op in ops:
        for number in op.get("numbers", []):
            j.require("D32", number not in first, f"a sequence gave {number} twice", op, first.get(number, {}))
            first[number] = op


def judge_pair(j, pair, draws):
    moves = {op["era"]: op for op in j.record["move"] if op["pair"] == pair}
    never_twice(j, draws[f"forward_{pair}"] + [op for op in j.committed("move") if op["pair"] == pair])
    for ops in grouped(draws[f"backward_{pair}"], lambda op: op["round"]).values():
        never_twice(j, ops)
    floor = Running((op["t1"], op["era"]) for op in moves.values() if op["outcome"] == "ok")
    for op in draws[f"forward_{pair}"]:
        for era in {number // ERA for number in op["numbers"]}:
            j.require("D91", era >= floor.before(op["t0"]), "drew from before a move that had been acknowledged", op, moves.get(floor.before(op["t0"]), {}))
            move = moves.get(era, {})
            j.require("D91", move.get("outcome") != "failed" or move["style"] == "setval", "drew from a RESTART that did not commit", op, move)


def judge(j):
    draws = grouped(j.record["draw"], lambda op: op["sequence"])
    for pair in CACHES:
        judge_pair(j, pair, draws)
    never_twice(j, draws["orderly"])
    highest = Running((op["t1"], number) for op in draws["orderly"] for number in op["numbers"])
    for op in draws["orderly"]:
        j.require("D50", all(number > highest.before(op["t0"]) for number in op["numbers"]), "a later number was smaller", op)


def drawn(record, sequence):
    return ok(record, "draw", lambda op: op["sequence"] == sequence)


def from_a_failed_restart(record):
    record["move"].append(dict(kind="move", pair="cached", id=1, era=10**6, style="rolled-back", outcome="failed", code="rollback", t0=0, t1=1))
    drawn(record, "forward_cached")["numbers"] = [10**6 * ERA]


PLANTS = [("D32", "a block's number repeats after setval", lambda r: drawn(r, "backward_cached")["numbers"].extend([7, 7])),
          ("D32", "a number repeats after setval", lambda r: drawn(r, "backward_changing")["numbers"].extend([7, 7])),
          ("D91", "a block outlives a move", lambda r: drawn(r, "forward_cached").update(numbers=[ERA - 1])),
          ("D91", "a checker's numbers outlive a move", lambda r: drawn(r, "forward_changing").update(numbers=[ERA - 1])),
          ("D91", "a RESTART outlives its rollback", from_a_failed_restart),
          ("D50", "numbers do not rise", lambda r: drawn(r, "orderly").update(numbers=[0]))]
