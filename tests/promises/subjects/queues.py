"""A queue that is worked off with SKIP LOCKED, and real deadlocks between gateways."""
import asyncio

from clients import COMMITTED, MAIN
from records import calm, change, grouped, ok

DATABASES, DETECTION = [MAIN, COMMITTED], 5  # seconds, in which a deadlock must be over
SCHEMA = [(database, text) for database in DATABASES for text in [
    "CREATE TABLE tasks (id bigint PRIMARY KEY)", "CREATE TABLE forks (id int PRIMARY KEY)", "INSERT INTO forks VALUES (0), (1)"]]
FINAL = {f"tasks in {database}": (database, "SELECT id FROM tasks") for database in DATABASES}
ERRORS = dict(dine=["55000"])
FREE = "SELECT id FROM tasks ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED"
TAKES = dict(subquery=f"DELETE FROM tasks WHERE id IN ({FREE}) RETURNING id", select=FREE,
             common=f"WITH free AS ({FREE}) DELETE FROM tasks USING free WHERE tasks.id = free.id RETURNING tasks.id")
FORKS = dict(row="SELECT 1 FROM forks WHERE id = {side} FOR UPDATE", advisory="SELECT pg_advisory_xact_lock({key}, {side})",
             session="SELECT pg_advisory_lock({key}, {side})")


async def post_or_work(c, database):
    c, way = c.helper("worker", database=database), c.random.choice([*TAKES, "post", "post"])
    async with c.operation("task", database=database, way=way, took=[]) as op:
        await c.simple("BEGIN")
        if way == "post":
            await c.simple(f"INSERT INTO tasks VALUES ({op['id']}), ({-op['id']})")
        else:
            op["took"] = [id for id, in await c.once(TAKES[way])]
        await c.rest(0.03)
        if way == "select" and op["took"]:
            await c.run("DELETE FROM tasks WHERE id = ANY($1::bigint[])", op["took"])
        await c.commit()
    await c.rest(0.15)


async def deadlock(c):
    """Each of two sessions takes one fork, and then asks for the other's."""
    database, fork, key = c.random.choice(DATABASES), c.random.choice(list(FORKS)), c.worker.tick(1000)
    holding = [asyncio.Event(), asyncio.Event()]

    async def dine(side):
        diner = c.helper("diner", side, database=database)
        async with diner.operation("dine", key=key, fork=fork, database=database) as op:
            try:
                await diner.simple("BEGIN; " + FORKS[fork].format(key=key, side=side))
            finally:
                holding[side].set()
            await holding[1 - side].wait()
            await diner.simple(FORKS[fork].format(key=key, side=1 - side))
            await diner.commit(mark=False)
        async with diner.operation("dined") as op:
            await diner.simple("SELECT pg_advisory_unlock_all()")
        if op["outcome"] != "ok":
            diner.connection.terminate()

    for side in range(2):
        await c.helper("diner", side, database=database).connect()
    await asyncio.gather(dine(0), dine(1))
    await c.rest(0.7)


JOBS = [(g, post_or_work, (database,)) for g in range(3) for database in DATABASES] + [(1, deadlock, ())]


def judge(j):
    for database in DATABASES:
        ops = [op for op in j.committed("task") if op["database"] == database]
        posted = {sign * op["id"] for op in ops if op["way"] == "post" for sign in (1, -1)}
        takers = grouped(((id, op) for op in ops for id in op["took"]), lambda pair: pair[0])
        for id, pairs in takers.items():
            j.require("D37", id in posted and len(pairs) == 1, f"task {id} was taken twice, or never posted", *(op for _, op in pairs))
        j.same("D37", f"tasks in {database}", ((id,) for id in posted - set(takers)))
    for op in j.record["task"]:
        j.require("D37", len(op["took"]) <= 2, "took more tasks than its LIMIT", op)
        if op["database"] == COMMITTED and j.weather(op) == "quiet":
            j.require("D39", op["outcome"] == "ok", f"a worker ({op['way']}) got {op.get('code')} with no fault: {op.get('message')}", op)
    for ops in grouped(j.record["dine"], lambda op: op["key"]).values():
        if all(j.weather(op) == "quiet" for op in ops):
            codes, seconds = sorted(op.get("code", "ok") for op in ops), max(op["t1"] - op["t0"] for op in ops)
            j.require("D28", codes == ["40P01", "ok"] and seconds < DETECTION, f"a real deadlock ({ops[0]['fork']}) ended in {codes} after {seconds:.1f} s", *ops)


def taken_twice(record):
    one, other = [op for op in record["task"] if op["outcome"] == "ok" and op["took"] and op["database"] == MAIN][:2]
    other["took"] = [one["took"][0]]


PLANTS = [("D37", "a task is taken twice", taken_twice),
          ("D37", "a task that was taken stays", lambda r: change(r, f"tasks in {MAIN}", lambda rows: rows + [[1]])),
          ("D28", "a deadlock ends both sides", lambda r: ok(calm(r), "dine").update(outcome="failed", code="40P01", message="planted"))]
