"""Roles that are busy enough to earn passes at two gateways, and then lose a right that those cover.

Some of a role's sessions keep busy. The others wait in open transactions, and try their statement the instant that the REVOKE has returned.
"""
import asyncio
import re
from time import monotonic as now
from typing import Any

import asyncpg

from clients import MAIN, Client
from records import Op, Record, calm, ok

SCHEMA = [(MAIN, text) for text in [
    "CREATE TABLE lounge (id int PRIMARY KEY, v int)", "INSERT INTO lounge VALUES (1, 1)", "CREATE VIEW lounge_window AS SELECT * FROM lounge",
    "CREATE SEQUENCE wristbands", "CREATE ROLE regulars", "GRANT SELECT ON lounge TO regulars",
    "CREATE FUNCTION peek() RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS 'DECLARE n int; BEGIN SELECT v INTO n FROM lounge WHERE id = 1; RETURN n; END'",
    "REVOKE ALL ON FUNCTION peek FROM PUBLIC"]]
FINAL, ERRORS = {}, {"visit": ["42501"]}
READ = "SELECT v FROM lounge WHERE id = 1"
RIGHTS = dict(table=("SELECT ON lounge", READ), membership=("regulars", READ), view=("SELECT ON lounge_window", "SELECT v FROM lounge_window WHERE id = 1"),
              routine=("EXECUTE ON FUNCTION peek", "SELECT peek()"), sequence=("USAGE ON SEQUENCE wristbands", "SELECT nextval('wristbands')"))
QUESTIONS = 160  # A gateway takes a pass after 128 within five seconds
# Only these give a gateway another directory or take it away, and so may leave a pass that an operator must release. `full-disk` moves it to a copy.
UPROOTING = ("empty-disk", "old-disk", "foreign-disk", "full-disk", "force-rejoin", "replace", "put-back", "scale-in-flurry", "blackout-in-scale")


async def visit(guest: Client, role: str, text: str, count: int = 1, begins: bool = True) -> bool:
    """Leaves its transaction open. `answered` is when the last statement that got its answer was sent."""
    async with guest.operation("visit", role=role, is_idle=not begins) as op:
        if begins:
            await guest.simple("ROLLBACK; BEGIN" if guest.connection.is_in_transaction() else "BEGIN")
        for _ in range(count):
            sent = now()
            await guest.run(text)
            op["answered"] = sent
    return op["outcome"] == "ok"


async def all_serve(c: Client) -> bool:
    """Whether every gateway answers a read within a second."""
    async def serves(url: str) -> bool:
        connection = await asyncpg.connect(url, ssl=False)
        try:
            return bool(await connection.fetchval(READ))
        finally:
            connection.terminate()

    answers = await asyncio.gather(*(asyncio.wait_for(serves(url), 1) for url in c.worker.urls), return_exceptions=True)
    return all(answer is True for answer in answers)


async def revoke(c: Client, role: str, right: str) -> None:
    """Repeats it until it succeeds. A pass that outlasts two tries, with every gateway serving before, between and after, is of a process that is gone."""
    began, soundings = now(), 0
    while True:
        holder = None
        async with c.operation("recall", role=role) as op:
            try:
                await c.simple(f"REVOKE {right} FROM {role}", commits=True)
            except asyncpg.PostgresError as error:
                holder = re.search(r"ledgerline_release_passes\('\w+'\)", error.hint or "")
                raise
        if op["outcome"] == "ok":
            return
        soundings = soundings + 1 if holder and await all_serve(c) else 0
        if holder and soundings >= 3:
            async with c.operation("release", role=role, since=began):
                await c.simple(f"SELECT {holder[0]}", commits=True)
        await asyncio.sleep(0.1)


async def bar_a_regular(c: Client) -> None:
    async def keep_busy(guest: Client) -> None:
        while not is_over.is_set():
            await visit(guest, role, text, 4)
            await asyncio.sleep(0.15)

    kind, is_over = c.random.choice(list(RIGHTS)), asyncio.Event()
    right, text = RIGHTS[kind]
    async with c.operation("regular", right=kind) as made:
        role = made["role"] = f"regular{made['id']}"
        await c.simple(f"CREATE USER {role}; GRANT {right} TO {role}", commits=True)
    if made["outcome"] != "ok":
        return await c.rest(0.5)
    steps = c.random.sample(range(3), 2)
    busy, idle = ([Client(c.worker, c.gateway + step, user=role) for step in steps * count] for count in (1, 2))
    await asyncio.gather(*(visit(guest, role, text, QUESTIONS // 3) for guest in busy + idle))
    tasks = [asyncio.create_task(keep_busy(guest)) for guest in busy]
    await asyncio.sleep(c.random.uniform(0.2, 3))
    await asyncio.gather(*(visit(guest, role, text, 2) for guest in idle))
    await asyncio.sleep(c.random.choice([0, 0.1, 1]))
    await revoke(c, role, right)
    await asyncio.gather(*(visit(guest, role, text, begins=False) for guest in idle))
    is_over.set()
    await asyncio.gather(*tasks)
    for guest in busy + idle:
        guest.connection.terminate()
    await c.rest(0.3)


JOBS = [(0, bar_a_regular, ())]


def judge(j: Any) -> None:
    asked = {op["role"]: op["t0"] for op in reversed(j.record["recall"])}
    returned = {op["role"]: op for op in j.ok("recall")}
    for op in j.record["visit"]:
        if (recall := returned.get(op["role"])) and op["t1"] > recall["t1"]:
            j.require("D185", op.get("answered", 0) < recall["t1"], "a statement that was sent after the REVOKE had returned got its answer", op, recall)
        if op.get("code") == "42501":
            j.require("D51", op["t1"] > asked.get(op["role"], op["t1"]), "a busy role was refused before its REVOKE was sent", op)
    for op in j.record["recall"]:
        if j.weather(op) == "quiet" and not is_uprooted(j, op):
            j.require("D417", op["outcome"] == "ok", f"a REVOKE got {op.get('code')} with no fault: {op.get('message')}", op)
    for op in j.record["release"]:
        j.require("D417", is_uprooted(j, op), "a pass needed an operator, although every gateway was back with its directory", op)
    j.notes.append(f"{sum(op.get('code') == '40003' for op in j.record['recall'])} of {len(j.record['recall'])} REVOKEs of a busy role ended in 40003, and"
                   f" an operator released passes {len(j.record['release'])} times.")


def is_uprooted(j: Any, op: Op) -> bool:
    """Whether such a fault has hit a gateway since the operation's role was made."""
    made = next(one for one in j.record["regular"] if one["role"] == op["role"])
    return any(fault["fault"] in UPROOTING and fault["gateways"] for fault in j.during(made["t0"], op["t1"]))


def outlasts_its_right(record: Record) -> None:
    op = next(op for op in record["visit"] if op["is_idle"])
    op["answered"] = op["t0"]


PLANTS = [("D185", "a pass outlasts its right", outlasts_its_right),
          ("D51", "a busy role is refused too soon", lambda r: r["visit"][0].update(outcome="failed", code="42501", message="planted")),
          ("D417", "a REVOKE waits with no fault", lambda r: ok(calm(r), "recall").update(outcome="doubt", code="40003", message="planted", committing=True)),
          ("D417", "a pass needs an operator", lambda r: r["release"].append(dict(ok(calm(r), "recall"), kind="release")))]
