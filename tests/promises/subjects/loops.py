"""FOR loops over SKIP LOCKED at PostgreSQL's READ COMMITTED: workers that share a queue, and rows that change during a loop's first round."""
import asyncio
from time import monotonic as now

from clients import COMMITTED, Rollback
from records import calm, grouped, ok

CHORES = 16  # PostgreSQL locks the first ten at once
SCHEMA = [(COMMITTED, text) for text in [
    "CREATE TABLE errands (id bigint PRIMARY KEY)",
    "CREATE TABLE chores (batch bigint, id int, effort int NOT NULL, PRIMARY KEY (batch, id))",
    """CREATE FUNCTION run_errands() RETURNS SETOF bigint LANGUAGE plpgsql AS $$ DECLARE errand bigint; done int = 0; BEGIN
           FOR errand IN SELECT id FROM errands ORDER BY id FOR UPDATE SKIP LOCKED LOOP
               DELETE FROM errands WHERE id = errand; RETURN NEXT errand; done = done + 1; EXIT WHEN done = 3;
           END LOOP; END $$""",
    """CREATE FUNCTION do_chores(mine bigint) RETURNS SETOF chores LANGUAGE plpgsql AS $$ DECLARE chore chores; BEGIN
           FOR chore IN SELECT * FROM chores WHERE batch = mine AND effort > 0 ORDER BY id FOR UPDATE SKIP LOCKED LOOP
               IF chore.id = 1 THEN PERFORM FROM chores WHERE batch = mine AND id = 0 FOR UPDATE; END IF;
               RETURN NEXT chore; EXIT WHEN chore.id > 100;
           END LOOP; END $$"""]]
FINAL, ERRORS = dict(errands=(COMMITTED, "SELECT id FROM errands")), {}
CHANGE = "UPDATE chores SET effort = CASE id WHEN 12 THEN 99 ELSE 0 END WHERE batch = {batch} AND id IN (12, 13); DELETE FROM chores WHERE batch = {batch} AND id = 14"
AFTER_CHANGE = [[id, 99 if id == 12 else id] for id in range(1, CHORES) if id not in (13, 14)]


async def post_or_run_errands(c):
    c, posts = c.helper("runner", database=COMMITTED), c.random.random() < 0.4
    async with c.operation("errand", posts=posts, took=[]) as op:
        await c.simple("BEGIN")
        if posts:
            await c.simple(f"INSERT INTO errands SELECT {op['id'] * 4}::bigint + n FROM generate_series(0, 3) n")
        else:
            op["took"] = [id for id, in await c.run("SELECT * FROM run_errands()")]
        await c.rest(0.03)
        await c.commit()
    await c.rest(0.3)


async def change_under_a_loop(c):
    """The loop's first round waits for chore 0, which the keeper holds until a third session has changed some later ones."""
    keeper, changer = c.helper("keeper", database=COMMITTED), c.helper("changer", 1, database=COMMITTED)
    looper, is_held = c.helper("looper", c.random.randrange(3), database=COMMITTED), asyncio.Event()

    async def keep():
        async with keeper.operation("keep-chore", batch=batch) as op:
            try:
                await keeper.simple(f"BEGIN; SELECT 1 FROM chores WHERE batch = {batch} AND id = 0 FOR UPDATE")
            finally:
                is_held.set()
            while not (await keeper.run("SELECT cardinality(pg_blocking_pids($1))", pid))[0][0]:
                if now() > op["t0"] + 3:
                    raise Rollback
                await asyncio.sleep(0.03)
            if changer.connection.is_closed():  # To wait for its gateway would hold the row for as long as that is down.
                raise Rollback
            async with changer.operation("change-chores") as change:
                await changer.simple("BEGIN; " + CHANGE.format(batch=batch))
                await changer.commit()
            if change["outcome"] != "ok":
                raise Rollback
            await keeper.commit()

    async def loop():
        await is_held.wait()
        async with looper.operation("do-chores", batch=batch) as op:
            await looper.simple("BEGIN")
            op["rows"] = await looper.run("SELECT id, effort FROM do_chores($1)", batch)
            await looper.commit(mark=False)

    async with keeper.operation("list-chores") as listed:
        batch = listed["id"]
        await keeper.simple(f"INSERT INTO chores SELECT {batch}, n, n FROM generate_series(0, {CHORES - 1}) n", commits=True)
    if listed["outcome"] == "ok":
        await changer.connect()
        await looper.connect()
        pid = looper.connection.get_server_pid()
        await asyncio.gather(keep(), loop())
    await c.rest(0.5)


JOBS = [(g, post_or_run_errands, ()) for g in range(3)] + [(1, change_under_a_loop, ())]


def judge(j):
    ops = j.committed("errand")
    posted = {op["id"] * 4 + n for op in ops if op["posts"] for n in range(4)}
    takers = grouped(((id, op) for op in ops for id in op["took"]), lambda pair: pair[0])
    for id, pairs in takers.items():
        j.require("D37", id in posted and len(pairs) == 1, f"errand {id} was taken twice, or never posted", *(op for _, op in pairs))
    j.same("D37", "errands", ((id,) for id in posted - set(takers)))
    keepers = {op["batch"]: op for op in j.committed("keep-chore")}
    for op in j.ok("do-chores"):
        if op["batch"] in keepers:
            j.require("D37", op["rows"] == AFTER_CHANGE, f"a loop over free rows got {op['rows']}", op, keepers[op["batch"]])
    for op in j.record["errand"] + j.record["do-chores"] + j.record["change-chores"]:
        if j.weather(op) == "quiet":
            j.require("D39", op["outcome"] == "ok", f"a loop or its rival got {op.get('code')} with no fault: {op.get('message')}", op)


def looped(record):
    batches = {op["batch"] for op in record["keep-chore"] if op["outcome"] == "ok"}
    return ok(record, "do-chores", lambda op: op["batch"] in batches)


def taken_twice(record):
    took = ok(record, "errand", lambda op: op["took"])["took"]
    took.append(took[0])


PLANTS = [("D37", "two loops take one errand", taken_twice),
          ("D37", "a loop passes over a changed row", lambda r: looped(r)["rows"].remove([12, 99])),
          ("D37", "a loop takes a deleted row", lambda r: looped(r)["rows"].insert(12, [14, 14])),
          ("D39", "a loop gets 40001", lambda r: looped(calm(r)).update(outcome="failed", code="40001", message="planted"))]
