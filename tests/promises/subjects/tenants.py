"""Roles that lose a right while their sessions sit idle, for long enough that a fault often catches their gateway first.

A gateway that was paused or cut off has not heard of the REVOKE, and has the role's plans and rows at hand.
"""
import asyncio
from time import monotonic as now

from clients import MAIN, Client
from faults import DOUBLE, SEVERAL
from records import host

SCHEMA = [(MAIN, text) for text in [
    "CREATE TABLE vault (id int PRIMARY KEY, v int)", "INSERT INTO vault VALUES (1, 1)", "CREATE ROLE tenants",
    "GRANT SELECT ON vault TO tenants", "GRANT SELECT, INSERT ON marks TO tenants",
]]
FINAL, ERRORS = {}, dict(tenant=["42501"])
READ, WRITE = "SELECT v FROM vault WHERE id = least($1::bigint, 1)", "INSERT INTO marks VALUES ($1)"
TRIES = dict(read=READ, key="SELECT v FROM vault WHERE id = $1", write=WRITE, returning=WRITE + " RETURNING id")


async def attempt(guest, name, id, commits=False):
    await guest.run(TRIES[name], 1 if name == "key" else id, commits=commits)


async def move_in(guest, name, in_block):
    """Runs the statement once, so that its plan is kept. Gives whether the session is ready."""
    async with guest.operation("move-in") as op:
        if name in ("read", "key"):
            await attempt(guest, name, op["id"])
        await guest.simple("BEGIN")
        await attempt(guest, name, op["id"])
        await guest.simple("ROLLBACK")
        if in_block:
            await guest.simple("BEGIN")
            await attempt(guest, "key", 1)
    return op["outcome"] == "ok"


async def try_again(guest, name, in_block, revoked):
    writes = name in ("write", "returning")
    in_block = in_block and not guest.connection.is_closed()
    async with guest.operation("tenant", attempt=name, in_block=in_block, revoked=revoked, marked=writes) as op:
        await attempt(guest, name, op["id"], commits=writes and not in_block)
        op["answered"] = now()
        if in_block:
            await guest.commit(mark=False)


async def evict(c):
    async with c.operation("role") as made:
        role = f"tenant{made['id']}"
        await c.simple(f"CREATE USER {role}; GRANT tenants TO {role}", commits=True)
    if made["outcome"] != "ok":
        return await c.rest(0.5)
    sessions = [(Client(c.worker, c.gateway + step, user=role), name, c.random.random() < 0.7) for step in (1, 2) for name in TRIES]
    ready = await asyncio.gather(*(move_in(*session) for session in sessions))
    await asyncio.sleep(c.random.uniform(0, 5))
    async with c.operation("role") as taken:
        await c.simple(f"REVOKE tenants FROM {role}", commits=True)
    if taken["outcome"] == "ok":
        await asyncio.gather(*(try_again(*session, [taken["t0"], taken["t1"]]) for session, is_ready in zip(sessions, ready) if is_ready))
    for guest, *_ in sessions:
        guest.connection.terminate()


JOBS = [(gateway, evict, ()) for gateway in range(3)]


def was_out_of_reach(j, op):
    return any(host(op) in fault["cut_off"] or fault["target"] in SEVERAL or fault["fault"] in DOUBLE for fault in j.during(*op["revoked"]))


def judge(j):
    tries = j.record["tenant"]
    for op in tries:
        may_count = op["attempt"] == "write" and op["in_block"] and was_out_of_reach(j, op)
        j.require("D82", "answered" not in op or may_count, f"its {op['attempt']} was answered after the REVOKE had returned", op)
        j.require("D82", op["id"] not in j.marks, "a write that began after the REVOKE had returned was committed", op)
    j.notes.append(f"{sum(was_out_of_reach(j, op) for op in tries)} of {len(tries)} tries of a lost right were at a gateway that a fault had hit, and"
                   f" {sum('answered' in op for op in tries)} were answered.")


def refused(record, name):
    return next(op for op in record["tenant"] if op["attempt"] == name and op.get("code") == "42501")


PLANTS = [("D82", f"an idle session's {name} outlasts its right", lambda r, name=name: refused(r, name).update(answered=0)) for name in TRIES]
