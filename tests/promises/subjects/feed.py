"""A consumer of a logical slot. It keeps its position, falls behind now and then, and goes to the next gateway whenever its stream fails."""
import asyncio
import struct
from collections import Counter
from time import monotonic as now

import asyncpg

from clients import LOST, MAIN, SEATS
from wire import Wire, message

SCHEMA = [(MAIN, "CREATE PUBLICATION watched FOR TABLE marks, seats"), (MAIN, "SELECT pg_create_logical_replication_slot('watcher', 'pgoutput')")]
FINAL, ERRORS = dict(published_marks=(MAIN, "SELECT id FROM marks")), {}
SILENCE, CATCHING_UP = 6, 120  # seconds


def cells(body):
    values, at = [], 2
    for _ in range(struct.unpack_from(">H", body)[0]):
        [size] = struct.unpack_from(">I", body, at + 1)
        values.append(int(body[at + 5:at + 5 + size]))
        at += 5 + size
    return values


class Consumer:
    def __init__(self, c):
        self.c, self.position, self.last, self.is_done, self.is_streaming = c, 0, set(), False, False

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
                    self.take(body[25:26], body[26:], url)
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

    def take(self, kind, body, url):
        if kind == b"B":
            self.rows = []
        elif kind in b"IU":
            self.rows.append(cells(body[5:]))
        elif kind == b"C":
            [self.position] = struct.unpack_from(">Q", body, 9)
            marks = [row[0] for row in self.rows if len(row) == 1]
            self.c.worker.write(kind="published", marks=marks, seats=[row[:2] for row in self.rows if len(row) == 3], lsn=self.position, via=url, t1=now())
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


JOBS = [(0, consume, ())]


def judge(j):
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


PLANTS = [("D75", "a transaction is passed over", lambda r: r["published"].remove(plain(r))),
          ("D75", "a transaction is sent twice", lambda r: r["published"].insert(r["published"].index(plain(r)), plain(r))),
          ("D75", "a transaction is sent late", out_of_order),
          ("D75", "half a transaction is sent", lambda r: [one for one in r["published"] if one["seats"]][-1]["seats"].pop()),
          ("D75", "a failed transaction is sent", lambda r: r["published"].append(dict(marks=[1], seats=[], t1=0))),
          ("D76", "a slot is lost", lambda r: r["stream-ended"].append(dict(sqlstate="55000", message="planted", t1=0))),
          ("D76", "a stream stands still", lambda r: r["consumed"][0].update(caught_up=False))]
