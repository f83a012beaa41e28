"""A procedure that commits half way, among rivals that make it run again, and a materialized view that is refreshed beside its readers."""
from collections import Counter

from clients import ACCOUNTS, BALANCE, MAIN
from records import Running, change, ok

CASHBOXES = 2
STEP = "SELECT n INTO seen FROM cashboxes WHERE id = box; UPDATE cashboxes SET n = seen + 1 WHERE id = box; INSERT INTO postings VALUES (caller, {}, box);"
SCHEMA = [(MAIN, text) for text in [
    "CREATE TABLE cashboxes (id int PRIMARY KEY, n int NOT NULL)", f"INSERT INTO cashboxes SELECT generate_series(0, {CASHBOXES - 1}), 0",
    "CREATE TABLE postings (made_by bigint, step int, at_box int)",  # with no key, which would hide a step that is taken twice
    f"CREATE PROCEDURE settle(caller bigint, box int) LANGUAGE plpgsql AS 'DECLARE seen int; BEGIN {STEP.format(1)} COMMIT; {STEP.format(2)} END'",
    "CREATE TABLE editions AS SELECT 0::bigint AS edition",
    "CREATE MATERIALIZED VIEW statements AS SELECT id, balance, edition FROM accounts, editions", "CREATE UNIQUE INDEX ON statements (id)",
]]
FINAL, ERRORS = dict(cashboxes=(MAIN, "SELECT id, n FROM cashboxes"), postings=(MAIN, "SELECT made_by, step, at_box FROM postings")), {}


async def settle(c):
    async with c.operation("settle") as op:
        await c.simple(f"CALL settle({op['id']}, {c.random.randrange(CASHBOXES)})", commits=True)
    await c.rest(0.15)


async def refresh(c):
    async with c.operation("refresh") as op:
        await c.simple("BEGIN")
        await c.run("UPDATE editions SET edition = $1", op["id"])
        await c.simple(f"REFRESH MATERIALIZED VIEW {c.random.choice(['', 'CONCURRENTLY'])} statements")
        await c.commit()
    await c.rest(1.5)


async def read_statements(c):
    async with c.operation("statements", lone=True) as op:
        op["editions"] = await c.read("SELECT edition, count(*), sum(balance)::bigint FROM statements GROUP BY edition")
    await c.rest(0.1)


JOBS = [(0, settle, ()), (1, settle, ()), (2, settle, ()), (0, refresh, ()), (1, read_statements, ())]


def judge(j):
    taken = Counter((caller, step) for caller, step, _ in j.final["postings"])
    for op in j.record["settle"]:
        allowed = dict(ok=[(1, 1)], failed=[(0, 0), (1, 0)], doubt=[(0, 0), (1, 0), (1, 1)])[op["outcome"]]
        times = taken[op["id"], 1], taken[op["id"], 2]
        j.require("D173", times in allowed, f"its two steps were taken {times} times", op)
    j.same("D173", "cashboxes", ((box, sum(row[2] == box for row in j.final["postings"])) for box in range(CASHBOXES)))
    floor = Running((op["t1"], op["id"]) for op in j.ok("refresh"))
    for op in j.ok("statements"):
        j.require("D174", [row[1:] for row in op["editions"]] == [[ACCOUNTS, ACCOUNTS * BALANCE]], "a view is not one moment of its query", op)
        for edition, _, _ in op["editions"]:
            j.require("D174", edition >= floor.before(op["t0"]) and (edition == 0 or edition in j.marks), "a stale or uncommitted refresh", op)


PLANTS = [("D173", "a step is taken twice", lambda r: change(r, "postings", lambda rows: [*rows, [ok(r, "settle")["id"], 1, CASHBOXES]])),
          ("D173", "an update is lost", lambda r: change(r, "cashboxes", lambda rows: [[id, n - 1] for id, n in rows])),
          ("D174", "a view is empty for a moment", lambda r: ok(r, "statements").update(editions=[])),
          ("D174", "a stale view", lambda r: ok(r, "statements").update(editions=[[0, ACCOUNTS, ACCOUNTS * BALANCE]]))]
