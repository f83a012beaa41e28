"""What an open transaction lets a second one do, and what those who have waited for it get. Each scene has rows and an advisory lock of its own."""
import asyncio

from clients import COMMITTED, MAIN
from records import calm, ok

BOTH = [MAIN, COMMITTED]
SCHEMA = [(database, text) for database in BOTH for text in [
    "CREATE TABLE desks (room bigint, id int, n int NOT NULL, price int NOT NULL, PRIMARY KEY (room, id))",
    "CREATE TABLE chairs (room bigint, desk int, PRIMARY KEY (room, desk), FOREIGN KEY (room, desk) REFERENCES desks)"]]
FINAL, ERRORS = {}, {"second": ["55P03"], "first": ["55000"]}
DESKS, FIRST = "SELECT n FROM desks WHERE room = {room}", "WHERE room = {room} AND id = 1"
DELTA, REPRICE, CHAIR = f"UPDATE desks SET n = n + 1 {FIRST}", f"UPDATE desks SET price = 2 {FIRST}", "INSERT INTO chairs VALUES ({room}, 1)"
EXCLUSIVE, SHARED = "SELECT pg_advisory_xact_lock({room})", "SELECT pg_advisory_xact_lock_shared({room})"
LEFT_SHARED = f"SELECT pg_advisory_lock({{room}}); {SHARED}; SELECT pg_advisory_unlock({{room}})"
# The promise, the databases, what the first has done, what the second then tries, and whether both must commit or both must not.
SCENES = {
    "a query": ("D94", BOTH, DESKS, DESKS + " FOR UPDATE NOWAIT", True),
    "a limit": ("D115", BOTH, DESKS + " ORDER BY id LIMIT 1 FOR UPDATE", DESKS + " AND id > 1 FOR UPDATE NOWAIT", True),
    "a cursor": ("D115", BOTH, f"DECLARE pages CURSOR FOR {DESKS} ORDER BY id FOR UPDATE; FETCH 1 FROM pages", DESKS + " AND id > 1 FOR UPDATE NOWAIT", True),
    "a fetched row": ("D115", BOTH, f"DECLARE pages CURSOR FOR {DESKS} ORDER BY id FOR UPDATE; FETCH 2 FROM pages", DESKS + " AND id = 2 FOR UPDATE NOWAIT", False),
    "a savepoint": ("D95", BOTH, f"SAVEPOINT s; {DESKS} FOR UPDATE; ROLLBACK TO s", DESKS + " FOR UPDATE", True),
    "two deltas": ("D99", [MAIN], DELTA, DELTA, True),
    "another column": ("D38", [MAIN], DELTA, REPRICE, True),
    "a column that was read": ("D38", [MAIN], DELTA + " AND price = 1", REPRICE, False),
    "a child and a lock": ("D92", [COMMITTED], CHAIR, DESKS + " FOR UPDATE NOWAIT", False),
    "a child and an update": ("D92", [COMMITTED], CHAIR, REPRICE, True),
    "two sharers": ("D30", BOTH, SHARED, SHARED, True),
    "a sharer and another": ("D29", BOTH, SHARED, EXCLUSIVE, False),
    "a lock that is left shared": ("D29", BOTH, LEFT_SHARED, EXCLUSIVE, False),
    "a sharer of that lock": ("D30", BOTH, LEFT_SHARED, SHARED, True),
}
# What the holder has, and what each waiter asks.
WAITS = {"a row": (DESKS + " AND id = 1 FOR UPDATE",) * 2} | {
    f"an advisory lock {clause}".strip(): (EXCLUSIVE, f"SELECT n FROM desks {FIRST} AND pg_advisory_xact_lock({{room}}) IS NOT NULL {clause}")
    for clause in ("", "FOR KEY SHARE", "FOR SHARE")}


async def furnish(c):
    """Gives the number of a new room, or None."""
    async with c.operation("furnish") as op:
        await c.simple(f"INSERT INTO desks SELECT {op['id']}, n, 0, 1 FROM generate_series(1, 3) n", commits=True)
    return op["id"] if op["outcome"] == "ok" else None


async def meet(c):
    scene = c.random.choice(list(SCENES))
    _, databases, done, tried, may_pass = SCENES[scene]
    database = c.random.choice(databases)
    first, second = c.helper("first", database=database), c.helper("second", c.random.randrange(3), database=database)
    if room := await furnish(first):
        await second.connect()
        async with first.operation("first", scene=scene, database=database) as op:
            await first.simple(f"BEGIN; {done}".format(room=room))
            async with second.operation("second", first=op["id"]):
                await second.simple(f"BEGIN; SET LOCAL lock_timeout = {2000 if may_pass else 100}; {tried}".format(room=room))
                await second.commit()
            await first.commit()
        if op["outcome"] != "ok" and done == LEFT_SHARED:  # It may still have its session's lock.
            first.connection.terminate()
    await c.rest(0.15)


async def line_up(c):
    """Two waiters come one after the other, each once the one before is seen to wait. All three count up one row."""
    wait, database = c.random.choice(list(WAITS)), c.random.choice(BOTH)
    held, asked = WAITS[wait]
    holder, tasks = c.helper("holder", database=database), []
    waiters = [c.helper(f"waiter {place}", c.random.randrange(3), database=database) for place in (1, 2)]

    async def take_a_turn(waiter, place):
        async with waiter.operation("turn", holder=op["id"], place=place) as turn:
            await waiter.simple("BEGIN")
            [[turn["n"]]] = await waiter.once(asked.format(room=room))
            await waiter.simple(f"UPDATE desks SET n = {turn['n'] + 1} {FIRST}".format(room=room))
            await waiter.commit()

    if room := await furnish(holder):
        pids = []
        for waiter in waiters:
            await waiter.connect()
            pids.append(waiter.connection.get_server_pid())
        async with holder.operation("line", wait=wait, database=database) as op:
            await holder.simple(f"BEGIN; {held}".format(room=room))
            for place, (waiter, pid) in enumerate(zip(waiters, pids), 1):
                tasks.append(asyncio.create_task(take_a_turn(waiter, place)))
                await holder.see_waiting(pid)
            await holder.simple(f"UPDATE desks SET n = 1 {FIRST}".format(room=room))
            await holder.commit()
        await asyncio.gather(*tasks)
    await c.rest(0.3)


JOBS = [(0, meet, ()), (2, meet, ()), (1, line_up, ())]


def judge(j):
    firsts = {op["id"]: op for op in j.record["first"]}
    for second in j.record["second"]:
        first = firsts[second["first"]]
        promise, *_, may_pass = SCENES[first["scene"]]
        if not may_pass:
            j.require(promise, second["outcome"] != "ok" or first["id"] not in j.marks, f"both committed, at {first['scene']}", second, first)
        elif j.weather(first) == "quiet":
            j.require(promise, first["outcome"] == second["outcome"] == "ok", f"{first.get('code')} and {second.get('code')} with no fault, at {first['scene']}", second, first)
    lines, counts = {op["id"]: op for op in j.committed("line")}, set()
    for op in j.committed("turn"):
        if line := lines.get(op["holder"]):
            promise = "D26" if line["wait"] == "a row" else "D29"
            j.require(promise, op["n"] > 0 and (line["id"], op["n"]) not in counts, f"waited for {line['wait']}, and missed what was done under it", op, line)
            counts.add((line["id"], op["n"]))
    for op in j.record["turn"]:
        if (line := lines.get(op["holder"])) and j.weather(op) == j.weather(line) == "quiet":
            promise = "D42" if line["wait"] == "a row" else "D114"
            j.require(promise, op.get("n") == op["place"], f"came as number {op['place']} for {line['wait']}, and got {op.get('n', op.get('code'))}", op, line)


def spoil(scene):
    def plant(record):
        first = ok(calm(record), "first", lambda op: op["scene"] == scene)
        second = next(op for op in record["second"] if op["first"] == first["id"])
        second.update(dict(outcome="failed", code="55P03", message="planted") if SCENES[scene][4] else dict(outcome="ok"))
    return plant


def both_commit(record):
    first = next(op for op in record["first"] if op["scene"] == "a column that was read" and op.get("committing"))
    record["final"][0]["tables"]["marks"].append([first["id"]])


def turn(record, wait):
    lines = {op["id"] for op in record["line"] if op["outcome"] == "ok" and op["wait"].startswith(wait)}
    return ok(calm(record), "turn", lambda op: op["holder"] in lines)


PLANTS = [(SCENES[scene][0], f"the wrong end of {scene}", both_commit if scene == "a column that was read" else spoil(scene)) for scene in SCENES] + [
    ("D29", "a waiter misses an advisory holder's write", lambda r: turn(r, "an advisory lock").update(n=0)),
    ("D26", "a waiter misses a holder's write", lambda r: turn(r, "a row").update(n=0)),
    ("D42", "a waiter for a row is passed", lambda r: turn(r, "a row").update(n=3)),
    ("D114", "a waiter for an advisory lock is passed", lambda r: turn(r, "an advisory lock").update(n=3))]
