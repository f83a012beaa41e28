"""A consumer of a logical slot. It keeps its position, falls behind now and then, and goes to the next gateway whenever its stream fails.

One of its tables has unique values that are swapped and primary keys that move. Those changes are applied to a copy, as a subscriber would.
"""
import asyncio
import struct
from collections import Counter
from time import monotonic as now

import asyncpg

from clients import LOST, MAIN, SEATS
from records import ok
from wire import Wire, message

RANKS = 4
SCHEMA = [(MAIN, text) for text in [
    "CREATE TABLE ranks (id bigint PRIMARY KEY, rank int UNIQUE, step int NOT NULL)", f"INSERT INTO ranks SELECT n, n, 0 FROM generate_series(1, {RANKS}) n",
    "CREATE PUBLICATION watched FOR TABLE marks, seats, ranks", "SELECT pg_create_logical_replication_slot('watcher', 'pgoutput')"]]
FINAL, ERRORS = dict(published_marks=(MAIN, "SELECT id FROM marks")), dict(swap=["23505"])
SILENCE, CATCHING_UP = 6, 120  # seconds
STEPS = dict(swap=f"UPDATE ranks SET rank = {RANKS + 1} - rank, step = {{step}}", rotate=f"UPDATE ranks SET rank = rank % {RANKS} + 1, step = {{step}}",
             move="UPDATE ranks SET id = {key}, step = {step} WHERE rank = {rank}",
             replace="DELETE FROM ranks WHERE rank = {rank}; INSERT INTO ranks VALUES ({key}, {rank}, {step})",
             undone="SAVEPOINT s; UPDATE ranks SET rank = -rank, id = -id; ROLLBACK TO s",
             keys="UPDATE ranks SET id = (SELECT sum(id) FROM ranks WHERE rank <= 2) - id, step = {step} WHERE rank <= 2")


def cells(body):
    """The values of a row, and what follows it."""
    values, at = [], 2
    for _ in range(struct.unpack_from(">H", body)[0]):
        if body[at:at + 1] == b"n":
            values.append(None)
            at += 1
            continue
        [size] = struct.unpack_from(">I", body, at + 1)
        values.append(int(body[at + 5:at + 5 + size]))
        at += 5 + size
    return values, body[at:]


class Consumer:
    def __init__(self, c):
        self.c, self.position, self.last, self.is_done, self.is_streaming = c, 0, set(), False, False
        self.tables = {}

    async def follow(self, url, until):
        wire = await asyncio.wait_for(Wire.connect(url, replication="database"), 5)
        self.heard = now()
        reporter = asyncio.create_task(self.report(wire))
        try:
            wire.send(message(b"Q", f"START_REPLICATION SLOT watcher LOGICAL {self.position >> 32:X}/{self.position & 0xffffffff:X}"
                                    " (proto_version '1', publication_names 'watched')\0".encode()))
            self.is_streaming = False
            while now() < until and not self.is_done:
                tag, body = await wire.receive()
                self.heard, self.is_streaming = now(), self.is_streaming or tag == b"W"
                if tag == b"E":
                    raise wire.error(body)
                if tag == b"d" and body[:1] == b"w":
                    self.take(body[25:26], body[26:], url, int.from_bytes(body[1:9], "big"))
        finally:
            reporter.cancel()
            wire.terminate()

    async def report(self, wire):
        while not wire.is_closed():
            if now() > self.heard + SILENCE:
                wire.terminate()
            elif self.is_streaming:
                wire.send(message(b"d", b"r" + struct.pack(">QQQQB", *[self.position] * 3, 0, 1)))
            await asyncio.sleep(0.5)

    def take(self, kind, body, url, lsn):
        if kind == b"B":
            self.rows, self.ranks = [], []
        elif kind == b"R":
            self.tables[body[:4]] = body[4:].split(b"\0")[1]
        elif kind in b"IUD" and self.tables[body[:4]] == b"ranks":
            row, rest = cells(body[5:])
            self.ranks.append([lsn, None if kind == b"I" else row[0], None if kind == b"D" else cells(rest[1:])[0] if rest else row])
        elif kind in b"IU":
            self.rows.append(cells(body[5:])[0])
        elif kind == b"C":
            [self.position] = struct.unpack_from(">Q", body, 9)
            marks = [row[0] for row in self.rows if len(row) == 1]
            self.c.worker.write(kind="published", marks=marks, seats=[row[:2] for row in self.rows if len(row) == 3], ranks=self.ranks,
                                lsn=self.position, via=url, t1=now())
            self.is_done |= bool(self.last.intersection(marks))

    async def commit_the_last(self):
        """Once the load has ended. The consumer goes on until it has been sent this."""
        while not self.c.worker.is_over():
            await asyncio.sleep(0.2)
        while True:
            async with self.c.operation("last") as op:
                self.last.add(op["id"])
                await self.c.simple("BEGIN")
                await self.c.commit()
            if op["outcome"] == "ok":
                return await asyncio.sleep(CATCHING_UP)
            await asyncio.sleep(0.2)


async def consume(c):
    consumer, gateway = Consumer(c), 0
    ending = asyncio.create_task(consumer.commit_the_last())
    while not consumer.is_done and not ending.done():
        gateway += 1
        try:
            await consumer.follow(c.worker.urls[gateway % len(c.worker.urls)], now() + c.random.uniform(5, 40))
            await asyncio.sleep(0 if c.worker.is_over() else c.random.choice([0, 0, 5, 15]))
        except (*LOST, asyncpg.PostgresError) as error:
            c.worker.write(kind="stream-ended", sqlstate=getattr(error, "sqlstate", "lost"), message=str(error)[:200], t1=now())
            await asyncio.sleep(0.3)
    while consumer.is_done and c.op.get("kind") == "last" and "t1" not in c.op:  # The stream may be quicker than the answer.
        await asyncio.sleep(0.1)
    ending.cancel()
    c.worker.write(kind="consumed", caught_up=consumer.is_done, t1=now())


async def swap(c):
    """It has the table to itself, so what it reads last is what a subscriber must then have."""
    async with c.operation("swap", steps=c.random.choices(list(STEPS), [3, 3, 3, 2, 1, 1], k=c.random.randint(1, 4))) as op:
        await c.simple("BEGIN; SELECT pg_advisory_xact_lock(-3)")
        for step, name in enumerate(op["steps"]):
            op["at_step"] = name
            await c.simple(STEPS[name].format(step=step, key=op["id"] * 10 + step, rank=c.random.randint(1, RANKS)))
        op["rows"] = await c.read("SELECT id, rank, step FROM ranks ORDER BY id")
        await c.commit()
    await c.rest(0.3)


JOBS = [(0, consume, ()), (1, swap, ()), (2, swap, ())]


def judge_swaps(j):
    swaps, copy = {op["id"]: op for op in j.record["swap"]}, {n: [n, n, 0] for n in range(1, RANKS + 1)}
    for one in j.record["published"]:
        op, changes = swaps.get(one["marks"][0]) if one["marks"] else None, one.get("ranks", [])
        j.require("D75", op or not changes, "sent changes of a table that the transaction did not write", one)
        if op:
            for _, key, row in changes:
                was_there = key is None or copy.pop(key, None)
                is_free = not row or row[0] not in copy and (row[1] is None or all(row[1] != other[1] for other in copy.values()))
                j.require("D120", was_there and is_free, f"a subscriber cannot change {key} to {row}", one, op)
                copy.update({row[0]: row} if row else {})
            j.require("D120", sorted(copy.values()) == op.get("rows"), f"a subscriber has {sorted(copy.values())}", one, op)
            copy = {row[0]: row for row in op.get("rows", [])}
            lsns, steps = [lsn for lsn, _, _ in changes], [row[2] for _, _, row in changes if row and row[1] is not None]
            j.require("D120", lsns == sorted(set(lsns)) and steps == sorted(steps), "changes are out of order, or share an LSN", one, op)
    for op in swaps.values():
        if op.get("code") == "23505":
            j.require("D31", op["at_step"] == "keys", f"a duplicate was reported at `{op['at_step']}`, which makes none", op)


def judge(j):
    judge_swaps(j)
    ops, there = {op["id"]: op for op in j.ops if op.get("marked")}, {id for id, in j.final["published_marks"]}
    sent, turns, latest = Counter(), [0] * SEATS, {}
    for one in j.record["published"]:
        sent.update(one["marks"])
        op = ops.get(one["marks"][0], {}) if one["marks"] else {}
        j.require("D75", len(one["marks"]) == 1 and op.get("id") in there, "sent what is not one committed transaction", one)
        j.require("D75", sent[op.get("id")] <= 1, "sent a transaction twice", one, op)
        j.require("D75", one["seats"] == (op["took"] if op.get("kind") == "seat" else []), "sent other changes than the transaction made", one, op)
        for row, turn in one["seats"]:
            j.require("D75", turn == turns[row] + 1, f"sent turn {turn} of seat {row} after {turns[row]}", one)
            turns[row] = turn
        if op:
            j.require("D75", op["outcome"] != "ok" or op["t1"] > began_to_commit(latest), "sent after one that began to commit when it had been acknowledged", op, latest)
            latest = max(latest, op, key=began_to_commit)
    missing = [op for id, op in ops.items() if op["outcome"] == "ok" and id in there and not sent[id] and op["t1"] < began_to_commit(latest)]
    j.require("D75", not missing, f"{len(missing)} transactions were passed over", *missing[:3])
    for one in j.record["stream-ended"]:
        j.require("D76", one["sqlstate"] in ("lost", "40001", "55006", "57P01", "57P03"), f"the stream ended with {one['sqlstate']}: {one['message']}", one)
    for one in j.record["consumed"]:
        j.require("D76", one["caught_up"], f"the consumer had not caught up {CATCHING_UP} s after the load", one)


def began_to_commit(op):
    return op.get("commit_sent", op.get("t0", 0))


def plain(record):
    return next(one for one in record["published"][100:] if not one["seats"] and one["marks"][0] in {op["id"] for op in record["transfer"] if op["outcome"] == "ok"})


def out_of_order(record):
    record["published"].append(one := plain(record))
    record["published"].remove(one)


def changes(record):
    op = ok(record, "swap", lambda op: op["steps"][0] == "swap")
    return next(one["ranks"] for one in record["published"] if one["marks"] == [op["id"]])


PLANTS = [("D120", "half of a swap is sent", lambda r: changes(r).pop()),
          ("D120", "a swap is sent with no NULL", lambda r: changes(r).remove(next(one for one in changes(r) if one[2][1] is None))),
          ("D120", "two changes share an LSN", lambda r: changes(r)[0].__setitem__(0, changes(r)[1][0])),
          ("D75", "a stranger's change is sent", lambda r: plain(r).update(ranks=changes(r))),
          ("D31", "a swap is refused", lambda r: ok(r, "swap").update(code="23505", message="planted", at_step="swap")),
          ("D75", "a transaction is passed over", lambda r: r["published"].remove(plain(r))),
          ("D75", "a transaction is sent twice", lambda r: r["published"].insert(r["published"].index(plain(r)), plain(r))),
          ("D75", "a transaction is sent late", out_of_order),
          ("D75", "half a transaction is sent", lambda r: [one for one in r["published"] if one["seats"]][-1]["seats"].pop()),
          ("D75", "a failed transaction is sent", lambda r: r["published"].append(dict(marks=[1], seats=[], t1=0))),
          ("D76", "a slot is lost", lambda r: r["stream-ended"].append(dict(sqlstate="55000", message="planted", t1=0))),
          ("D76", "a stream stands still", lambda r: r["consumed"][0].update(caught_up=False))]
