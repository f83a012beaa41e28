"""Databases that are copied from a template in use, entered at another gateway, and dropped under their session."""
from clients import MAIN, Client
from records import ok

MOULD, PARTS = "mould", 8
SCHEMA = [(MAIN, f"CREATE DATABASE {MOULD}")] + [(MOULD, text) for table in ("lefts", "rights") for text in [
    f"CREATE TABLE {table} (id int PRIMARY KEY, v bigint NOT NULL)", f"INSERT INTO {table} SELECT n, 0 FROM generate_series(1, {PARTS}) n"]]
FINAL, ERRORS = {}, {"late-write": ["3D000"]}


async def wear_the_mould(c, values):
    c, value = c.helper("writer", database=MOULD), next(values)
    async with c.operation("wear", value=value):
        await c.simple(f"UPDATE lefts SET v = greatest(v, {value}); UPDATE rights SET v = greatest(v, {value})", commits=True)
    await c.rest(0.15)


async def cast(c):
    async with c.operation("cast") as made:
        name = f"cast{made['id']}"
        await c.simple(f"CREATE DATABASE {name} TEMPLATE {MOULD}", commits=True)
    guest, seen = Client(c.worker, c.gateway + c.random.choice([1, 2]), database=name), {}
    if made["outcome"] == "ok" and await guest.try_to_connect():
        async with guest.operation("in-cast", made=made["t0"]) as seen:
            seen["values"] = [v for v, in await guest.read("SELECT v FROM lefts UNION ALL SELECT v FROM rights")]
            await guest.simple("BEGIN; " * c.random.randrange(2) + "INSERT INTO lefts VALUES (0, 0)", commits=True)
    while made["outcome"] != "failed" and not c.worker.is_over():
        async with c.operation("drop-database") as drop:
            await c.simple(f"DROP DATABASE IF EXISTS {name} WITH (FORCE)", commits=True)
        if drop["outcome"] == "ok":
            if seen.get("outcome") == "ok" and not guest.connection.is_closed():
                async with guest.operation("late-write"):
                    await guest.simple("COMMIT" if guest.connection.is_in_transaction() else "INSERT INTO rights VALUES (0, 0)", commits=True)
            break
        await c.rest(0.2)
    if guest.connection:
        guest.connection.terminate()
    await c.rest(1.5)


JOBS = [(1, wear_the_mould, (iter(range(1, 10**9)),)), (2, cast, ())]


def judge(j):
    for op in j.record["in-cast"]:
        if "values" in op:
            floor = max((one["value"] for one in j.ok("wear") if one["t1"] < op["made"]), default=0)
            j.require("D54", len(op["values"]) == 2 * PARTS and len(set(op["values"])) == 1, "a copy of a template is not one snapshot", op)
            j.require("D54", min(op["values"], default=floor) >= floor, f"a copy of a template lacks commit {floor}", op)
    for op in j.record["late-write"]:
        j.require("D54", op["outcome"] != "ok", "a dropped database took a commit", op)


PLANTS = [("D54", "a copy is torn", lambda r: ok(r, "in-cast")["values"].pop()),
          ("D54", "a copy is stale", lambda r: ok(r, "in-cast").update(values=[-1] * 2 * PARTS)),
          ("D54", "a dropped database commits", lambda r: r["late-write"][0].update(outcome="ok"))]
