"""Locks that are taken through routines and triggers, past savepoints and caught exceptions, and in both kinds of database."""
import asyncio
from time import monotonic as now

from clients import COMMITTED, MAIN, Rollback
from records import calm, change, grouped, ok

DOORS, DATABASES = 3, [MAIN, COMMITTED]
SCHEMA = [(database, text) for database in DATABASES for text in [
    "CREATE TABLE doors (id int PRIMARY KEY, state text NOT NULL)",
    f"INSERT INTO doors SELECT n, 'shut' FROM generate_series(0, {DOORS - 1}) n",
    "CREATE TABLE visits (op bigint, undone boolean)",
    "CREATE TABLE knocks (op bigint PRIMARY KEY, door int)",
    "CREATE TABLE jobs (id bigint PRIMARY KEY)",
    """CREATE FUNCTION try_door(visitor bigint, wanted int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE got int; BEGIN
         INSERT INTO visits VALUES (visitor, false);
         BEGIN
           INSERT INTO visits VALUES (visitor, true);
           SELECT id INTO STRICT got FROM doors WHERE id = wanted AND state = 'open' FOR UPDATE;
         EXCEPTION WHEN no_data_found THEN SELECT id INTO got FROM doors WHERE id = wanted FOR UPDATE; END;
         RETURN got; END $$""",
    """CREATE FUNCTION lock_and_catch(wanted int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
         PERFORM 1 FROM doors WHERE id = wanted FOR UPDATE;
         BEGIN PERFORM 1 / (wanted - wanted); EXCEPTION WHEN division_by_zero THEN NULL; END;
         RETURN wanted; END $$""",
    """CREATE FUNCTION any_door() RETURNS int LANGUAGE plpgsql AS $$ DECLARE got int; BEGIN
         SELECT id INTO got FROM doors FOR UPDATE SKIP LOCKED; RETURN got; END $$""",
    "CREATE FUNCTION knock() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM 1 FROM doors WHERE id = NEW.door FOR UPDATE; RETURN NEW; END $$",
    "CREATE TRIGGER knock BEFORE INSERT ON knocks FOR EACH ROW EXECUTE FUNCTION knock()",
]] + [(COMMITTED, text) for text in [
    "CREATE TABLE owners (id bigint PRIMARY KEY)",
    "CREATE TABLE ledger (id bigint PRIMARY KEY, owner bigint REFERENCES owners ON DELETE CASCADE)",
    "CREATE INDEX ON ledger (owner)",
    "CREATE FUNCTION post(id bigint) RETURNS void LANGUAGE sql AS 'INSERT INTO ledger VALUES (id, id)'",
    "CREATE TABLE postings (id bigint PRIMARY KEY)",
    "CREATE FUNCTION posted() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM post(NEW.id); RETURN NEW; END $$",
    "CREATE TRIGGER posted AFTER INSERT ON postings FOR EACH ROW EXECUTE FUNCTION posted()",
    "CREATE TABLE queues (id int PRIMARY KEY)",
    "INSERT INTO queues SELECT generate_series(0, 3999)",
    "CREATE TABLE places (queue int, op bigint, PRIMARY KEY (queue, op))",
    """CREATE FUNCTION queue_up(wanted int, who bigint) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE ahead bigint; BEGIN
         PERFORM 1 FROM queues WHERE id = wanted FOR UPDATE;
         SELECT count(*) INTO ahead FROM places WHERE queue = wanted;
         INSERT INTO places VALUES (wanted, who); RETURN ahead; END $$""",
]] + [(MAIN, "CREATE TABLE shifts (day int, op bigint, PRIMARY KEY (day, op))")]
FINAL = {f"visits in {database}": (database, "SELECT op, undone FROM visits") for database in DATABASES}
ERRORS = dict(hold=["55P03"], shift=["55000"])
LOCK = "SELECT id FROM doors WHERE id = {door} FOR UPDATE"
WAYS = {"plain": LOCK, "savepoint": LOCK, "nowait": LOCK + " NOWAIT", "share": "SELECT id FROM doors WHERE id = {door} FOR SHARE",
        "skip": "SELECT id FROM doors LIMIT 1 FOR UPDATE SKIP LOCKED", "skip-in-routine": "SELECT any_door()",
        "in-handler": "SELECT try_door({op}, {door})", "before-handler": "SELECT lock_and_catch({door})",
        "trigger": "INSERT INTO knocks VALUES ({op}, {door}) RETURNING door", "update": "UPDATE doors SET state = 'shut' WHERE id = {door} RETURNING id"}


async def hold(c, database):
    c, way = c.helper("holder", database=database), c.random.choice(list(WAYS))
    async with c.operation("hold", way=way, database=database) as op:
        await c.simple("BEGIN")
        rows = await c.once(WAYS[way].format(op=op["id"], door=c.random.randrange(DOORS)))
        if not rows or rows[0][0] is None:
            raise Rollback
        op.update(door=rows[0][0], locked=now())
        if way == "savepoint":
            await c.simple(f"SAVEPOINT s; UPDATE doors SET state = 'open' WHERE id = {op['door']}; ROLLBACK TO s")
        await asyncio.sleep(c.random.uniform(0, 1.5 if c.random.random() < 0.03 else 0.08))
        await c.commit(mark=way in ("in-handler", "trigger") or c.random.random() < 0.5)
    await c.rest(0.05)


async def hand_over_a_job(c):
    """Nobody else wants the job, so a worker at another gateway must get it the instant that it is acknowledged."""
    database = c.random.choice(DATABASES)
    c, worker = c.helper("sender", database=database), c.helper("worker", c.random.choice([1, 2]), database=database)
    async with c.operation("job") as job:
        await c.simple("BEGIN")
        await c.run("INSERT INTO jobs VALUES ($1)", job["id"])
        await c.run("SELECT id FROM jobs WHERE id = $1 FOR UPDATE", job["id"])
        await c.commit()
    if job["outcome"] == "ok":
        async with worker.operation("take-job", job=job["id"], database=database) as op:
            op["rows"] = len(await worker.run("SELECT id FROM jobs WHERE id = $1 FOR UPDATE SKIP LOCKED", job["id"]))
    await c.rest(0.08)


async def lock_table(c):
    c, mode = c.helper("locker", database=COMMITTED), c.random.choice(["ACCESS EXCLUSIVE", "EXCLUSIVE", "SHARE"])
    async with c.operation("lock-table", mode=mode, sums=[]) as op:
        await c.simple(f"BEGIN; LOCK TABLE ledger IN {mode} MODE")
        for rest in (0.1, 0):
            op["sums"] += await c.run("SELECT count(*), sum(id)::bigint FROM ledger")
            await c.rest(rest)
        await c.commit(mark=c.random.random() < 0.5)
    await c.rest(0.3)


async def write_past_the_lock(c):
    c = c.helper("writer", database=COMMITTED)
    async with c.operation("post") as op:
        id = op["id"]
        text = c.random.choice([f"INSERT INTO ledger VALUES ({id}, {id})", f"SELECT post({id})", f"INSERT INTO postings VALUES ({id})",
                                f"DO $$ BEGIN INSERT INTO ledger VALUES ({id}, {id}); END $$"])
        await c.simple(f"INSERT INTO owners VALUES ({id}); {text}", commits=True)
        await c.rest(0.05)
        await c.simple(f"DELETE FROM owners WHERE id = {id}", commits=True)
    await c.rest(0.05)


async def queue_up(c):
    c = c.helper("queuer", database=COMMITTED)
    async with c.operation("queue", queue=c.worker.tick(1) % 4000) as op:
        await c.simple("BEGIN")
        [[op["count"]]] = await c.run("SELECT queue_up($1, $2)", op["queue"], op["id"])
        await c.commit()
    await c.rest(0.08)


async def take_a_shift(c):
    """Counts and joins under a session's advisory lock."""
    async with c.operation("shift", day=c.worker.tick(0.5)) as op:
        await c.simple("SELECT pg_advisory_lock(-2)")
        await c.simple("BEGIN")
        [[op["count"]]] = await c.run("SELECT count(*) FROM shifts WHERE day = $1", op["day"])
        await c.run("INSERT INTO shifts VALUES ($1, $2)", op["day"], op["id"])
        await c.commit()
    async with c.operation("shift"):
        await c.simple("SELECT pg_advisory_unlock_all()")
    if c.op.get("outcome") != "ok":
        c.connection.terminate()
    await c.rest(0.1)


JOBS = ([(g, hold, (database,)) for g in range(3) for database in DATABASES] + [(g, job, ()) for g in range(3) for job in (queue_up, take_a_shift)]
        + [(0, lock_table, ()), (1, write_past_the_lock, ()), (2, write_past_the_lock, ()), (1, hand_over_a_job, ())])


def judge(j):
    winners = [op for op in j.record["hold"] if op["outcome"] == "ok" or op["id"] in j.marks]
    for ops in grouped(winners, lambda op: (op["database"], op["door"])).values():
        holders = []
        for op in sorted(ops, key=lambda op: op["locked"]):
            holders = [one for one in holders if one["commit_sent"] > op["locked"]]
            rivals = [one for one in holders if not one["way"] == op["way"] == "share"]
            ways = " ".join(one["way"] for one in [op, *rivals])
            for promise in ["D26"] + ["D37"] * any(word in ways for word in ("skip", "nowait", "share")) + ["D95"] * ("savepoint" in ways or "handler" in ways):
                j.require(promise, not rivals, f"two held a door at once ({ways}), and both committed", op, *rivals)
            holders.append(op)
    for op in j.record["hold"] + j.record["shift"]:
        j.require("D28", op.get("code") != "40P01", "a deadlock, although each takes one lock", op)
    for op in j.record["hold"]:
        if op["database"] == COMMITTED and j.weather(op) == "quiet":
            j.require("D39", op.get("code") != "40001", f"40001 with no fault ({op['way']}): {op.get('message')}", op)
    for database in DATABASES:
        calls = sorted([op["id"], False] for op in j.committed("hold") if op["way"] == "in-handler" and op["database"] == database)
        j.require("D56", j.final[f"visits in {database}"] == calls, f"the rows that a routine wrote in {database} are not one for each of its {len(calls)} calls")
    for op in j.ok("take-job"):
        if j.weather(op) != "faults":
            j.require("D37", op["rows"] == 1, "SKIP LOCKED passed over a row that nobody held", op)
    for op in j.record["lock-table"]:
        if op["outcome"] == "ok" or op["id"] in j.marks:
            j.require("D92", op["sums"][0] == op["sums"][1], f"the table changed under {op['mode']}, and its holder committed", op)
    for kind, key, promise in [("queue", "queue", "D39"), ("shift", "day", "D30")]:
        for (_, count), ops in grouped(j.committed(kind), lambda op: (op[key], op["count"])).items():
            j.require(promise, len(ops) == 1, f"{len(ops)} counted {count} under one lock, and committed", *ops)


def overlap(way):
    return lambda record: ok(record, "hold", lambda op: op["way"] == way and op["t1"] < record["end"][0]["t1"] - 5).update(commit_sent=1e12)


def same_count(kind, key):
    def plant(record):
        one, other = [op for op in record[kind] if op["outcome"] == "ok" and "count" in op][:2]
        other.update({key: one[key], "count": one["count"]})
    return plant


PLANTS = [("D26", "a trigger's lock has two holders", overlap("trigger")), ("D37", "SKIP LOCKED gives a row twice", overlap("skip")),
          ("D95", "ROLLBACK TO gives a lock away", overlap("savepoint")),
          ("D28", "a deadlock over one row", lambda r: r["hold"][0].update(code="40P01", message="planted")),
          ("D39", "40001 at READ COMMITTED", lambda r: ok(calm(r), "hold", lambda op: op["database"] == COMMITTED).update(code="40001", message="planted")),
          ("D56", "a caught write stays", lambda r: change(r, f"visits in {MAIN}", lambda rows: rows + [[rows[-1][0], True]])),
          ("D37", "SKIP LOCKED skips a free row", lambda r: ok(calm(r), "take-job").update(rows=0)),
          ("D92", "a write passes LOCK TABLE", lambda r: ok(r, "lock-table").update(sums=[[0, 0], [1, 1]])),
          ("D39", "a routine misses the last holder's row", same_count("queue", "queue")),
          ("D30", "two under a session's lock", same_count("shift", "day"))]
