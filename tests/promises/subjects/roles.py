"""Roles that are dropped or lose a right, while they have a session at another gateway."""
import asyncpg

from clients import MAIN, Client
from records import ok

SCHEMA = [(MAIN, text) for text in [
    "CREATE TABLE secrets (id int PRIMARY KEY, v int)", "INSERT INTO secrets VALUES (1, 1)", "CREATE ROLE insiders",
    "GRANT SELECT, UPDATE ON secrets TO insiders", "CREATE FUNCTION tell() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT v FROM secrets); END'",
]]
FINAL, ERRORS = {}, {}
REFUSALS = ("42501", "42704", "28000")
TRIES = dict(read="SELECT v FROM secrets", write="UPDATE secrets SET v = 1", routine="SELECT tell()",
             definer="CREATE FUNCTION pg_temp.f() RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN tell(); END'; SELECT pg_temp.f()")


async def is_allowed(c, text):
    try:
        await c.simple(text)
        return True
    except asyncpg.PostgresError as error:
        if error.sqlstate not in REFUSALS:
            raise
        return False


async def lose_a_right(c):
    loss, attempt = c.random.choice(["drop", "revoke", "demote"]), c.random.choice(list(TRIES))
    async with c.operation("role") as made:
        role = f"guest{made['id']}"
        await c.simple(f"CREATE USER {role} SUPERUSER" if loss == "demote" else f"CREATE USER {role}; GRANT insiders TO {role}", commits=True)
    if made["outcome"] == "ok":
        guest = Client(c.worker, c.gateway + c.random.choice([1, 2]), user=role)
        async with guest.operation("guest", loss=loss, attempt=attempt, in_block=c.random.random() < 0.5) as op:
            op["before"] = await is_allowed(guest, "BEGIN; " * op["in_block"] + TRIES["read" if attempt in ("definer", "write") else attempt])
            async with c.operation("role") as taken:
                await c.simple(dict(drop=f"DROP ROLE {role}", revoke=f"REVOKE insiders FROM {role}", demote=f"ALTER ROLE {role} NOSUPERUSER")[loss], commits=True)
            if taken["outcome"] == "ok" and op["before"]:
                op["after"] = await is_allowed(guest, TRIES[attempt])
        guest.connection.terminate()
    if made["outcome"] != "failed":
        async with c.operation("role"):
            await c.simple(f"DROP ROLE IF EXISTS {role}", commits=True)
    await c.rest(0.7)


JOBS = [(0, lose_a_right, ())]


def judge(j):
    for op in j.record["guest"]:
        if "before" in op:
            j.require("D51", op["before"], "a right that had been granted was refused", op)
        if "after" in op:
            j.require("D82", not op["after"], f"could still {op['attempt']} after its {op['loss']} was acknowledged", op)


PLANTS = [("D82", "a lost right still works", lambda r: ok(r, "guest").update(after=True)),
          ("D51", "a new right does not work yet", lambda r: ok(r, "guest").update(before=False))]
