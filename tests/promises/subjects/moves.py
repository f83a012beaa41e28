"""Writes of a whole table, while rivals move its primary keys, reuse them, or only spell them differently. Another table refers to those keys."""
from collections import Counter

from clients import COMMITTED, MAIN
from records import calm, change, ok

DATABASES, CARTS = [MAIN, COMMITTED], 6
SCHEMA = [(database, text) for database in DATABASES for text in [
    "CREATE TABLE carts (id numeric PRIMARY KEY, owner int NOT NULL, n int NOT NULL, moves int NOT NULL)",
    "CREATE TABLE items (owner int PRIMARY KEY, cart numeric NOT NULL REFERENCES carts ON UPDATE CASCADE)", "CREATE INDEX ON items (cart)",
    f"CREATE TABLE shoppers AS SELECT generate_series(1, {CARTS}) AS id",
    "INSERT INTO carts SELECT id, id, 0, 0 FROM shoppers; INSERT INTO items SELECT id, id FROM shoppers"]]
JOINED = "SELECT carts.owner, n, moves FROM carts JOIN items ON cart = id AND cart::text = id::text AND items.owner = carts.owner ORDER BY 1"
FINAL = {f"carts in {database}": (database, JOINED) for database in DATABASES}
ERRORS = {"move-cart": ["23505"]}
KEYS = dict(new="{op}", reused="{key}", respelled="round(id, (scale(id) + 1) % 3)")
WRITES = dict(plain="UPDATE carts SET n = n + 1", volatile="UPDATE carts SET n = n + 1 WHERE random() < 2",
              joined="UPDATE carts SET n = n + 1 FROM shoppers WHERE shoppers.id = owner",
              merge="MERGE INTO carts USING shoppers ON shoppers.id = owner WHEN MATCHED THEN UPDATE SET n = n + 1",
              locked="WITH held AS (SELECT owner FROM carts ORDER BY owner FOR UPDATE) UPDATE carts SET n = n + 1 FROM held WHERE held.owner = carts.owner")


async def count(c, text):
    return int((await c.simple(text)).split()[-1])


async def move(c, database):
    async with c.operation("move-cart", database=database, owner=c.random.randint(1, CARTS), ways=c.random.choices(list(KEYS), k=c.random.randint(1, 2)), counts=[]) as op:
        await c.simple("BEGIN")
        for way in op["ways"]:
            key = KEYS[way].format(op=op["id"], key=c.random.randint(1, 2 * CARTS))
            op["counts"].append(await count(c, f"UPDATE carts SET id = {key}, moves = moves + 1 WHERE owner = {op['owner']}"))
        if c.random.random() < 0.2:
            await c.simple(f"SAVEPOINT s; UPDATE carts SET id = {-op['id']}, moves = 0 WHERE owner = {op['owner']}; ROLLBACK TO s")
        await c.rest(0.05)
        await c.commit()


async def write(c, database):
    async with c.operation("write-carts", database=database, way=c.random.choice(list(WRITES))) as op:
        await c.simple("BEGIN")
        op["count"] = await count(c, WRITES[op["way"]])
        await c.commit()
    async with c.operation("carts", database=database) as op:
        op["rows"] = await c.read(JOINED)


async def move_or_write(c, database):
    await c.random.choice([move, move, write])(c.helper("shopper", database=database), database)
    await c.rest(0.1 if database == COMMITTED else 0.3)


JOBS = [(g, move_or_write, (database,)) for g in range(3) for database in DATABASES]


def judge(j):
    for database in DATABASES:
        writes, moves = sum(op["database"] == database for op in j.committed("write-carts")), Counter()
        for op in j.committed("move-cart"):
            moves[op["owner"]] += len(op["ways"]) * (op["database"] == database)
        j.same("B4" if database == MAIN else "D39", f"carts in {database}", ((owner, writes, moves[owner]) for owner in range(1, CARTS + 1)))
    for op in j.record["write-carts"] + j.record["move-cart"]:
        j.require("B4" if op["database"] == MAIN else "D116", op.get("count", CARTS) == CARTS and set(op.get("counts", [])) <= {1}, "a write missed a row that moved, or met it twice", op)
        if op["database"] == COMMITTED and j.weather(op) == "quiet":
            j.require("D39", op.get("code") != "40001", f"{op['kind']} got 40001 with no fault: {op.get('message')}", op)
    for op in j.ok("carts"):
        j.require("D32", [row[0] for row in op["rows"]] == list(range(1, CARTS + 1)), "a child has not followed its parent's key", op)
        j.require("B3", len({row[1] for row in op["rows"]}) <= 1, "rows that are written together differ", op)


PLANTS = [("D39", "a move is lost", lambda r: change(r, f"carts in {COMMITTED}", lambda rows: [[owner, n, moves - 1] for owner, n, moves in rows])),
          ("B4", "a write beside moves is lost", lambda r: change(r, f"carts in {MAIN}", lambda rows: [[owner, n - 1, moves] for owner, n, moves in rows])),
          ("D116", "a write misses a moved row", lambda r: ok(r, "write-carts", lambda op: op["database"] == COMMITTED).update(count=CARTS - 1)),
          ("D39", "a move gets 40001", lambda r: ok(calm(r), "move-cart", lambda op: op["database"] == COMMITTED).update(code="40001", message="planted")),
          ("D32", "a child keeps the old spelling", lambda r: ok(r, "carts")["rows"].pop()),
          ("B3", "a moved row misses a write", lambda r: ok(r, "carts")["rows"][0].__setitem__(1, -1))]
