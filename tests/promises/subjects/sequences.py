"""Sequences that are set and restarted, while all gateways draw from them."""
import asyncio
import itertools

from clients import MAIN, Rollback
from records import Running, grouped, ok

ERA = 10**8  # `forward` is moved to the start of the next, which is further than anybody draws
SCHEMA = [(MAIN, f"CREATE SEQUENCE {name}") for name in ("forward", "backward CACHE 32", "orderly")]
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


async def draw(c):
    await (draw_from(c, "forward", c.random.choice([1, 1, 3, 40])) if c.random.random() < 0.8 else draw_from(c, "orderly", c.random.choice([1, 1, 1, 5])))
    await c.rest(0.05)


async def outlast_doubt(op):
    """A move that is in doubt must not land after the next one."""
    await asyncio.sleep(12 * (op["outcome"] != "ok" and op["code"] != "rollback"))


async def move_forward(c, eras):
    era, style = next(eras), c.random.choice(["setval", "restart", "restart-in-block", "rolled-back"])
    async with c.operation("move", era=era, style=style) as op:
        if style == "setval":
            await c.simple(f"SELECT setval('forward', {era * ERA})", commits=True)
        elif style == "restart":
            await c.simple(f"ALTER SEQUENCE forward RESTART WITH {era * ERA} CACHE {c.random.choice([1, 32])}", commits=True)
        else:
            await c.simple(f"BEGIN; ALTER SEQUENCE forward RESTART WITH {era * ERA}")
            op["numbers"] = [one for one, in await c.run("SELECT nextval('forward') FROM generate_series(1, 3)")]
            await c.rest(0.05)
            if style == "rolled-back":
                raise Rollback
            await c.commit()
    await outlast_doubt(op)
    await c.rest(0.8)


async def go_back(c, rounds):
    """Nothing runs beside anything else. Each gateway may have a block left from the round before."""
    restart = f"ALTER SEQUENCE backward RESTART CACHE {c.random.choice([1, 32])}"
    async with c.operation("rewind", round=next(rounds)) as op:
        await c.simple(c.random.choice(["SELECT setval('backward', 1, false)", restart]), commits=True)
    for _ in range(6 * (op["outcome"] == "ok")):
        await draw_from(c.helper("drawer", c.random.randrange(3)), "backward", c.random.choice([5, 20, 30]), round=op["round"])
    await outlast_doubt(op)
    await c.rest(0.8)


JOBS = [(g, draw, ()) for g in range(3)] + [(1, move_forward, (itertools.count(1),)), (2, go_back, (itertools.count(),))]


def judge(j):
    draws, moves = grouped(j.record["draw"], lambda op: op["sequence"]), {op["era"]: op for op in j.record["move"]}
    for ops in (draws["forward"] + j.committed("move"), draws["orderly"], *grouped(draws["backward"], lambda op: op["round"]).values()):
        first = {}
        for op in ops:
            for number in op.get("numbers", []):
                j.require("D32", number not in first, f"a sequence gave {number} twice", op, first.get(number, {}))
                first[number] = op
    floor = Running((op["t1"], op["era"]) for op in j.ok("move"))
    for op in draws["forward"]:
        for era in {number // ERA for number in op["numbers"]}:
            j.require("D91", era >= floor.before(op["t0"]), "drew from before a move that had been acknowledged", op, moves.get(floor.before(op["t0"]), {}))
            move = moves.get(era, {})
            j.require("D91", move.get("outcome") != "failed" or move["style"] == "setval", "drew from a RESTART that did not commit", op, move)
    highest = Running((op["t1"], number) for op in draws["orderly"] for number in op["numbers"])
    for op in draws["orderly"]:
        j.require("D50", all(number > highest.before(op["t0"]) for number in op["numbers"]), "a later number was smaller", op)


def drawn(record, sequence):
    return ok(record, "draw", lambda op: op["sequence"] == sequence)


def from_a_failed_restart(record):
    record["move"].append(dict(kind="move", id=1, era=10**6, style="rolled-back", outcome="failed", code="rollback", t0=0, t1=1))
    drawn(record, "forward")["numbers"] = [10**6 * ERA]


PLANTS = [("D32", "a number repeats after setval", lambda r: drawn(r, "backward")["numbers"].extend([7, 7])),
          ("D91", "a block outlives a move", lambda r: drawn(r, "forward").update(numbers=[ERA - 1])),
          ("D91", "a RESTART outlives its rollback", from_a_failed_restart),
          ("D50", "numbers do not rise", lambda r: drawn(r, "orderly").update(numbers=[0]))]
