"""Imports from a PostgreSQL that is being written. The importer is killed now and then, and each import ends with a cut-over."""
import asyncio
import contextlib
import glob
import subprocess
from time import monotonic as now

import asyncpg

from clients import LOST
from commands import Command, insist
from records import ok

SCHEMA, FINAL, ERRORS = [], {}, {}
SOURCE, JARS = "postgresql://postgres@127.0.0.1:15432", 20_000
TABLES = f"""CREATE TABLE jars (id int PRIMARY KEY, coins bigint NOT NULL); INSERT INTO jars SELECT n, 0 FROM generate_series(1, {JARS}) n;
             CREATE TABLE moves (id bigserial PRIMARY KEY, jar int REFERENCES jars)"""
STATE = "SELECT count(*), sum(coins)::bigint, sum(coins * id)::bigint, (SELECT count(*) FROM moves), (SELECT sum(id * jar)::bigint FROM moves) FROM jars"


def start_postgres(folder):
    """In a namespace of users, since it will not run as root. It ends with the sandbox."""
    tools = max(glob.glob("/usr/lib/postgresql/*/bin"), default="/usr/bin")
    for tool, *words in (["initdb", "-N", "-E", "UTF8", "--locale=C", "-A", "trust", "-U", "postgres"],
                         ["pg_ctl", "-w", "-l", folder / "log", "start", "-o", "-p 15432 -k '' -c wal_level=logical -c fsync=off"]):
        subprocess.run(["unshare", "--user", f"{tools}/{tool}", "-D", folder, *words], check=True, stdout=subprocess.DEVNULL)


async def on_source(database, text):
    connection = await asyncpg.connect(f"{SOURCE}/{database}")
    try:
        return list(await connection.fetchrow(text)) if text == STATE else await connection.execute(text)
    finally:
        await connection.close()


async def keep_writing(c, database):
    """Until the source is closed. Some transactions change thousands of rows."""
    connection = await asyncpg.connect(f"{SOURCE}/{database}")
    while True:
        width = 2000 if c.random.random() < 0.01 else 1
        low, high = (c.random.randint(1, JARS - width) for _ in range(2))
        try:
            await connection.execute(f"UPDATE jars SET coins = coins - 1 WHERE id >= {low} AND id < {low + width}; INSERT INTO moves (jar) VALUES ({low});"
                                     f" UPDATE jars SET coins = coins + 1 WHERE id >= {high} AND id < {high + width}")
        except (*LOST, asyncpg.PostgresError):
            await asyncio.sleep(1)
            connection.terminate()
            with contextlib.suppress(*LOST, asyncpg.PostgresError):
                connection = await asyncpg.connect(f"{SOURCE}/{database}")
        await asyncio.sleep(0.03)


async def await_target(c):
    """An importer that reaches no gateway at its start says so and ends, as it should. So an operator starts it when the cluster answers."""
    op = {}
    while op.get("outcome") != "ok":
        async with c.operation("target") as op:
            await c.run("SELECT count(*) FROM banner")
        await asyncio.sleep(0.1 * (op["outcome"] != "ok"))


async def follow(c, reader, words, seconds):
    """Runs an importer, and reads the target while it follows. Gives the importer, which may still be running."""
    await await_target(c)
    importer, end = await Command.start(*words, "--follow"), now() + seconds

    def is_following():
        return importer.said.rfind("Following") > importer.said.rfind("starts again")

    while now() < end and not importer.has_ended() and not c.worker.is_over():
        if is_following():
            async with reader.operation("jars") as op:
                [op["state"]] = await reader.once(STATE)
                await asyncio.sleep(0.1)
                op["is_following"] = is_following()
        await asyncio.sleep(0.5)
    if importer.has_ended():
        c.worker.note("command-failed", verb="import", text=importer.said[-400:])
    return importer


async def move_in(c):
    if not (c.worker.root / "postgres").exists():
        start_postgres(c.worker.root / "postgres")
    async with c.operation("target") as made:
        name = f"import{made['id']}"
        await c.simple(f"CREATE DATABASE {name}", commits=True)
    if made["outcome"] != "ok":
        return await c.rest(1)
    await on_source("postgres", f"CREATE DATABASE {name}")
    await on_source(name, TABLES)
    words = ["import", "--from", f"{SOURCE}/{name}", *(f"--to={url.rsplit('/', 1)[0]}/{name}" for url in c.worker.urls), "--jobs=2"]
    writer, reader = asyncio.create_task(keep_writing(c, name)), c.helper("reader", database=name)
    for seconds in (c.random.uniform(0, 3), c.random.uniform(3, 12)):
        await (await follow(c, reader, words, seconds)).end()
    importer = await follow(c, reader, words, 10)
    is_cut_over = await insist(c, lambda: [*words, "--cut-over"], await_target)
    await importer.end(30)
    op = {}
    while op.get("outcome") != "ok" and op.get("code") != "42P01":
        async with reader.operation("imported", is_cut_over=is_cut_over, source=await on_source(name, STATE)) as op:
            [op["target"]] = await reader.once(STATE)
    writer.cancel()
    reader.connection.terminate()
    await c.rest(1)


JOBS = [(1, move_in, ())]


def judge(j):
    for op in j.ok("jars"):
        j.require("D78", not op["is_following"] or op["state"][:2] == [JARS, 0], "the target showed part of a transaction", op)
    for op in j.ok("imported"):
        j.require("D78", op["is_cut_over"], "an import could not be finished", op)
        j.require("D109", not op["is_cut_over"] or op["source"] == op["target"], "the target differs from the source after the cut-over", op)


PLANTS = [("D78", "an import shows half a transaction", lambda r: ok(r, "jars").update(state=[JARS, 1], is_following=True)),
          ("D78", "an import never ends", lambda r: ok(r, "imported").update(is_cut_over=False)),
          ("D109", "an import loses a commit", lambda r: ok(r, "imported").update(target=[]))]
