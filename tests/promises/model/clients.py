"""The clients. They only record."""

import asyncio
import itertools
import json
import random
import struct
from time import monotonic as now

from wire import message

from .connection import I16, I32, Connection, Failed
from .statements import GROUPS, TABLES, respelt, spelt

SHARE_OF_LONG_ROWS, SHARE_FOCUSED, SHARE_RESPELT, SHARE_HASTY = 0.02, 0.5, 0.4, 0.2
SKEW, LOAD_SCALE, SECONDS_BETWEEN_MIGRATIONS = 0.45, 1.0, 2.0


class Client:
    def __init__(self, worker, host, db, number, user="app"):
        self.worker, self.host, self.db, self.user, self.c = worker, host, db, user, None
        self.dice = random.Random(f"{worker.o.seed}/{worker.number}/{number}")
        self.haste = {}  # timeouts of a few milliseconds, and now and then a hang-up

    async def connect(self, **more):
        while not self.c or self.c.closed:
            try:
                self.c = await asyncio.wait_for(Connection.open(self.host, user=self.user, database=self.db, **more), 15)
            except (TimeoutError, Failed, OSError) as error:
                if getattr(error, "code", "lost") != "lost":
                    self.worker.note(kind="login", at=self.host, t1=now(), code=error.code, text=error.text)
                if self.worker.stopped > 1:
                    raise asyncio.CancelledError from None
                await asyncio.sleep(0.3)
        return self.c

    async def transact(self, ops, style, level="default", end="COMMIT", think=0, patience=45, varied=False, **more):
        """Styles: alone, implicit (a pipeline), pipeline, flushed, query (one simple query), steps. Records and gives the transaction."""
        c, id = await self.connect(**self.haste), next(self.worker.ids)
        if self.haste:
            more["hasty"], patience = 1, self.dice.uniform(0, 0.01) if self.dice.random() < 0.03 else patience
        if varied:
            more["forms"] = [self.dice.randrange(1, 1000) * (self.dice.random() < SHARE_RESPELT) for _ in ops]
        statements = [respelt(op, id * 16 + n, varied and more["forms"][n]) for n, op in enumerate(ops)]
        block = style not in ("alone", "implicit")
        if block:
            statements = [
                ({"default": "BEGIN", "rr": "BEGIN ISOLATION LEVEL REPEATABLE READ", "ser": "BEGIN ISOLATION LEVEL SERIALIZABLE"}[level], []),
                *statements,
                (end, []),
            ]
        one = dict(kind="txn", id=id, db=self.db, at=self.host, style=style, level=level if block else "default", ops=ops, **more)
        answers, times, sent_end = [], [], False
        timer = asyncio.get_running_loop().call_later(patience, c.close, "hang" if patience > 1 else "lost")
        one["t0"] = now()
        try:
            if style != "query":
                await c.prepare(text for text, _ in statements)
            one["t0"] = now()
            if style == "steps":
                guarded = range(ops.index(["save", ""]) + 1, ops.index(["undo", ""])) if ["save", ""] in ops else ()
                for n, statement in enumerate(statements, -1):
                    sent_end = n == len(ops)
                    times.append([now(), None])
                    try:
                        await c.run([statement], answers)
                    except Failed as error:  # inside a savepoint, it goes on to the rollback
                        if n not in guarded or c.closed:
                            raise
                        ops[n], answers[n + 1 :] = ["failed", "", error.code, ops[n]], [("none", [])]
                    times[-1][1] = now()
                    if think and not sent_end:
                        await asyncio.sleep(self.dice.random() * think)
            else:
                sent_end = True
                await (c.simple("; ".join(spelt(*it) for it in statements), answers) if style == "query" else c.run(statements, answers, style == "flushed"))
            one["outcome"] = "rolled-back" if block and answers[-1][0] != "COMMIT" else "ok"
        except Failed as error:
            unknown = sent_end and error.code in ("lost", "hang", "40003") and (end == "COMMIT" or not block)
            one.update(outcome="unknown" if unknown else "failed", code=error.code, text=error.text)
        one["t1"] = now()
        one["res"] = [
            [[int(v) for v in row] for row in rows] if rows or tag.startswith("SELECT") else int(tag.split()[-1]) if tag[-1].isdigit() else 0
            for tag, rows in answers[block : block + len(ops)]
        ]
        if cursor := [n for n, op in enumerate(ops) if op[0] in ("open", "fetch") and n < len(one["res"])][::-1]:
            if len(cursor) == 3:  # It counts as a read at the place where it was declared
                ops[cursor[2]][0], one["res"][cursor[2]] = "range", [row for n in cursor[:2] for row in one["res"][n] or ()]
        if times:
            one["times"] = times[1:]
        self.worker.note(**one)
        try:
            if not c.closed and c.status != "I":
                await c.simple("ROLLBACK")
        except Failed:
            c.close()
        timer.cancel()
        xids = [res[0][0] for op, res in zip(ops, one["res"]) if op[0] == "xid"]
        if xids and (one["outcome"] == "unknown" or self.dice.random() < 0.2):
            self.worker.doubts.put_nowait((id, xids[0]))
        return one

    def group(self):
        return min(int(self.dice.paretovariate(SKEW)) - 1, self.dice.randrange(GROUPS))

    def read(self, table, g):
        d = self.dice
        kind = d.choice(
            ["get", "get", "peek", "peek", "range", "any", "where", "where", "rich", "top", "total", "stamp"] + ["tagged"] * 2 * (table == "indexed")
        )
        return [kind, table] + {
            **dict.fromkeys(["get", "peek", "stamp"], [g * 8 + d.randrange(8)]),
            "range": [g],
            "any": [g],
            "rich": [g, d.randrange(30)],
        }.get(kind, [g, d.randrange(4)])

    def write(self, table, g, kinds=None):
        d = self.dice
        kind = d.choice(
            kinds
            or ["set"] * 5
            + ["add", "take"] * 3
            + ["debit", "addall", "addget", "sweep", "lock", "lockn", "share", "grab", "skip"]
            + ["delete", "insert", "upsert", "rekey"] * (table != "parted")
        )
        if kind == "rekey":
            old, new = d.sample(range(g * 8 + 4, g * 8 + 8), 2)
            return [kind, table, old, d.randrange(4), new]
        k = g * 8 + (d.randrange(4, 8) if kind in ("delete", "insert", "upsert") else d.randrange(8))
        if kind == "set" and d.random() < SHARE_OF_LONG_ROWS:
            return ["fat", table, k, d.randrange(4), d.choice([0] * 12 + [40, 40, 300, 3000, 12000, 40000])]
        return [kind, table] + {
            "sweep": [g, d.randrange(4), d.randrange(4)],
            "addall": [g, 1],
            "grab": [g, d.randrange(4)],
            "skip": [g, d.randrange(4)],
            "add": [k, d.randint(1, 4)],
            "addget": [k, 1],
            "take": [k, d.randint(1, 9)],
            "debit": [k, d.randint(1, 3)],
        }.get(kind, [k] if kind in ("delete", "lock", "lockn", "share") else [k, d.randrange(4)])

    def table(self):
        if self.dice.random() < SHARE_FOCUSED:  # all writers crowd on one table, and move on together
            return TABLES[int(now() / 3) % len(TABLES)]
        return self.dice.choices(TABLES, [20, 20, 20, 10, 15, 1.5, 10, 10, 10])[0]

    async def rest(self, seconds):
        await asyncio.sleep(self.dice.expovariate(1 / seconds) * self.worker.o.slowness)

    # One turn of each kind of client.

    async def mixed(self):
        d, table, g = self.dice, self.table(), self.group()
        if d.random() < 0.25:
            await self.transact(
                [self.write(table, g, ["set", "add", "take", "take", "sweep", "addget"] + ["upsert"] * (table != "parted"))], "alone", varied=True
            )
            return await self.rest(0.1)
        ops = []
        for _ in range(d.randint(2, 5)):
            table, g = self.table() if d.random() < 0.3 else table, self.group() if d.random() < 0.3 else g
            ops.append(self.read(table, g) if d.random() < 0.35 else self.write(table, g))
        if d.random() < 0.85:
            ops.sort(key=lambda op: (op[1], op[2] * (8 if op[0] in ("range", "any", "where", "tagged", "rich", "sweep", "addall") else 1)))
        if d.random() < 0.2:
            first = d.randrange(len(ops))
            ops.insert(d.randint(first + 1, len(ops)), ["undo", ""])
            ops.insert(first, ["save", ""])
        elif d.random() < 0.15:
            for n, op in zip(
                sorted((d.randint(0, len(ops)) for _ in range(3)), reverse=True), [["fetch", "", "ALL"], ["fetch", "", d.randint(1, 3)], ["open", table, g]]
            ):
                ops.insert(n, op)
        if d.random() < 0.05:
            ops.insert(0, ["advisory", "", d.randrange(3)])
        for extra, chance in (["notify", ""], 0.1), (["next", "rising"], 0.1), (["next", "blocks"], 0.1), (["xid", ""], 0.3):
            if d.random() < chance:
                ops.insert(d.randint(0, len(ops)), extra)
        ops.append(["mark", ""])
        await self.transact(
            ops,
            d.choice(["implicit"] * all(op[0] not in ("save", "open") for op in ops) + ["pipeline", "flushed", "query", "steps", "steps", "steps"]),
            d.choice(["default", "default", "rr", "ser"]),
            "ROLLBACK" if d.random() < 0.03 else "COMMIT",
            think=d.choice([0] * 30 + [0.005] * 6 + [0.1]),
            varied=True,
        )
        await self.rest(0.1)

    async def checkout(self):
        """Always the same statements, so that the gateway learns to guess them, and now and then guesses wrongly."""
        d, k = self.dice, self.group() * 8 + self.dice.randrange(8)

        def near():
            return k if d.random() < 0.95 else self.group() * 8 + d.randrange(8)

        ops = d.choice(
            [
                [["set", "bare", k, d.randrange(4)], ["take", "indexed", near(), 2 if d.random() < 0.9 else 7], ["add", "shifting", near(), 1]],
                [["get", "bare", k], ["peek", "cold", near()], ["set", "bare", near(), d.randrange(4)], ["add", "indexed", near(), 2]],
                [["peek", "indexed", k], ["take", "shifting", near(), 3]],
            ]
        )
        await self.transact(ops + [["mark", ""]], d.choice(["steps", "steps", "pipeline"]), d.choice(["default"] * 3 + ["ser"]))
        await self.rest(0.08)

    async def reader(self):
        d = self.dice
        if d.random() < 0.85:
            await self.transact([self.read(d.choice(["cold"] * 6 + TABLES), self.group())], "alone", varied=d.random() < 0.3)
        else:
            ops = [["sum", d.choice(TABLES)] if d.random() < 0.02 else self.read(d.choice(TABLES), self.group()) for _ in range(d.randint(2, 6))]
            await self.transact(ops, d.choice(["implicit", "steps", "query", "pipeline"]), d.choice(["default", "rr", "ser"]))
        await self.rest(0.025)

    async def lingerer(self):
        d = self.dice
        await self.transact(
            [["sum", d.choice(TABLES)] if d.random() < 0.2 else self.read(d.choice(TABLES), self.group()) for _ in range(12)],
            "steps",
            "rr",
            think=d.choice([0.2, 2, 7]),
            patience=150,
            long=1,
        )

    async def constrained(self):
        r = self.dice.randrange

        def op():
            lo = r(24)
            return self.dice.choice(
                [
                    [
                        ["book", "", r(2), lo, lo + 1 + r(5)],
                        ["book", "", r(2), lo, lo + 1 + r(5)],
                        ["rebook", "", r(2), r(24), lo, lo + 1 + r(5)],
                        ["unbook", "", r(2), lo],
                        ["books", "", r(2)],
                    ],
                    [["name", "", r(12), r(12)], ["rename", "", r(12), r(12), r(12)], ["unname", "", r(12)], ["names", ""]],
                    [
                        ["parent", "", r(8)],
                        ["parent", "", r(8)],
                        ["child", "", r(8)],
                        ["child", "", r(8)],
                        ["unparent", "", r(8)],
                        ["reparent", "", r(8), r(8)],
                        ["orphans", ""],
                    ],
                    [["job", ""], ["work", ""], ["next", "rising"]],
                ][family]
            )

        family, style = r(4), self.dice.choice(["alone", "implicit", "steps", "steps", "flushed"])
        ops = [op()] if style == "alone" else [op() for _ in range(1 + r(3))] + [["mark", ""]]
        if style == "steps" and family < 3 and r(2):  # It tries something, takes it back, and may do the same again

            def timing():
                return [["timing", "", self.dice.choice(["DEFERRED", "IMMEDIATE"])]] * r(2)

            ops = timing() + [op()] * r(2) + [["save", ""], list(ops[0]), *timing(), ["undo", ""]] + ops[r(3) // 2 :]
        await self.transact(ops, style, self.dice.choice(["default", "default", "rr", "ser"]), think=0.004 * r(2))
        await self.rest(0.06)

    async def loader(self):
        """A large commit, with deltas of hot rows in it."""
        d, table = self.dice, self.dice.choice(["bulk", "heap"])
        rows, width = d.choice([(20000, 1), (4000, 30), (8, 30000), (500, 500)])
        ops = [["truncate" if table == "heap" else "clear", table], ["fill", table, int(rows * LOAD_SCALE) + 1, width]]
        ops += [["add", "bare", d.randrange(8), 1], ["add", "cold", d.randrange(8), 1], ["mark", ""]]
        await self.transact(ops, "steps", d.choice(["default", "rr"]), patience=120, long=1)
        for _ in range(6):
            await asyncio.sleep(d.uniform(0, 3))
            await self.transact([["batches", d.choice(["bulk", "heap"])]], "alone", long=1)

    async def migrator(self):
        d = self.dice
        text = d.choice(
            [
                "ALTER TABLE shifting ADD COLUMN IF NOT EXISTS extra int DEFAULT 7",
                "ALTER TABLE shifting DROP COLUMN IF EXISTS extra",
                "ALTER TABLE shifting ADD COLUMN IF NOT EXISTS dice float DEFAULT random()",
                "ALTER TABLE shifting DROP COLUMN IF EXISTS dice",
                "CREATE INDEX IF NOT EXISTS by_p ON shifting (g, p) INCLUDE (w)",
                "DROP INDEX IF EXISTS by_p",
                "CREATE INDEX IF NOT EXISTS by_n ON shifting (n, k) INCLUDE (p, w)",
                "DROP INDEX IF EXISTS by_n",
                "ALTER TABLE shifting ALTER n TYPE bigint",
                "ALTER TABLE shifting ALTER n TYPE int",
                "ALTER TABLE shifting ALTER n TYPE numeric",
                "ALTER TABLE shifting ALTER g TYPE bigint",
                "ALTER TABLE shifting ALTER g TYPE int",
                "REINDEX TABLE shifting",
                "ALTER TABLE shifting ADD CONSTRAINT roof CHECK (n < 100000000)",
                "ALTER TABLE shifting DROP CONSTRAINT IF EXISTS roof",
                "ALTER TABLE cold ADD COLUMN IF NOT EXISTS dice float DEFAULT random()",
                "ALTER TABLE cold DROP COLUMN IF EXISTS dice",
                "ALTER POLICY own ON guarded USING (k % 8 <> 3 AND k > -" + str(d.randint(1, 9)) + ")",
                "detach",
            ]
        )
        if d.random() < 0.4:  # migrations that leave every row as it was, with writes of their own
            t, g = d.choice(TABLES), self.group()
            lock = [f"LOCK TABLE {t}"] * (self.db == "rc")
            texts = d.choice(
                [
                    [*lock, f"CREATE TEMP TABLE aside ON COMMIT DROP AS SELECT * FROM {t}", f"TRUNCATE {t}", f"INSERT INTO {t} SELECT * FROM aside"],
                    [f"UPDATE {t} SET pad = repeat('x', {d.choice([0, 0, 10, 700])})"],
                    [f"REINDEX TABLE {t if t != 'parted' else 'parted0'}"],
                    [f"ALTER TABLE {t} ADD COLUMN spare float DEFAULT random()", f"ALTER TABLE {t} DROP COLUMN spare"],
                    [f"CREATE UNIQUE INDEX spare ON {t} (n, k, p) INCLUDE (w)", "DROP INDEX spare"],
                ]
            )
            ops = [["ddl", "", text] for text in texts]
            if t != "guarded":  # which hides nothing from its owner
                ops = [self.write(t, g) for _ in range(d.randrange(2))] + ops + [d.choice([self.write, self.read])(t, g) for _ in range(d.randrange(3))]
            await self.transact(ops + [["mark", ""]], "query", patience=120, long=1)
        elif text == "detach":
            await self.transact(
                [["ddl", "", "ALTER TABLE parted DETACH PARTITION parted2"], ["ddl", "", "ALTER TABLE parted ATTACH PARTITION parted2 FOR VALUES IN (2)"]],
                "query",
                patience=120,
                long=1,
            )
        else:
            await self.transact([["ddl", "", text]], "alone", patience=120, long=1)
        await asyncio.sleep(d.uniform(0, 2 * SECONDS_BETWEEN_MIGRATIONS))

    async def probe_read(self):
        await self.transact([["get", "bare", self.dice.randrange(GROUPS * 8)]], "alone", probe="read")
        await asyncio.sleep(0.02)

    async def probe_write(self):
        await self.transact([["mark", ""]], "alone", probe="write")
        await asyncio.sleep(0.02)

    async def asker(self):
        try:
            id, xid = await asyncio.wait_for(self.worker.doubts.get(), 1)
        except TimeoutError:
            return
        began, status = now(), "no answer"
        while now() < began + 100:
            try:
                c = await self.connect()
                status = (await asyncio.wait_for(c.simple(f"SELECT pg_xact_status('{xid}')"), 15))[0][1][0][0]
                if status != "in progress":
                    break
            except (TimeoutError, Failed):
                c.close()
            await asyncio.sleep(0.1)
        self.worker.note(kind="status", id=id, xid=xid, status=status, at=self.host, t0=began, t1=now())

    async def listener(self):
        c, heard, began = await self.connect(), [], None
        c.heard = lambda body: heard.append(int(body[4:].split(b"\0")[1]))
        try:
            await c.simple("LISTEN news")
            began = now()
            while True:
                tag, body = await c.receive()
                if tag == b"A":
                    c.heard(body)
        except Failed:
            pass
        finally:
            if began:
                self.worker.note(kind="heard", db=self.db, at=self.host, t0=began, t1=now(), ids=heard, whole=not c.closed)
            c.close()

    async def consumer(self):
        """Follows the database's slot by pgoutput at any gateway, from the last commit that it got."""
        self.host, self.lsn = self.dice.choice(self.worker.o.gateways), getattr(self, "lsn", 0)
        c, relations, told = await self.connect(replication="database"), {}, 0
        try:
            c.send(
                message(
                    b"Q",
                    f"START_REPLICATION SLOT {self.db} LOGICAL {self.lsn >> 32:X}/{self.lsn & 0xFFFFFFFF:X} (proto_version '1', publication_names 'all_rows')\0".encode(),
                )
            )
            while True:
                tag, body = await c.receive()
                if tag == b"E":
                    raise c.error(body)
                if tag != b"d":
                    continue
                if now() > told + 1:
                    told = now()
                    c.send(message(b"d", b"r" + struct.pack(">QQQQB", self.lsn, self.lsn, self.lsn, 0, 0)))
                if body[0] != 119:
                    continue
                what, at = chr(body[25]), 30
                if what == "B":
                    changes = []
                elif what == "C":
                    lsn, end = struct.unpack_from(">QQ", body, 27)
                    self.worker.note(kind="feed", db=self.db, lsn=lsn, t1=now(), at=self.host, changes=changes)
                    self.lsn = end
                    if ["I", "marks", None, [-1]] in changes:
                        (self.worker.o.dir / f"fed-{self.db}").touch()
                elif what == "R":
                    _, name, rest = body[30:].split(b"\0", 2)
                    names, at = [], 3
                    while at < len(rest):
                        end = rest.index(b"\0", at + 1)
                        names.append(rest[at + 1 : end].decode())
                        at = end + 9
                    relations[body[26:30]] = name.decode(), names
                elif what == "T":
                    changes += [["T", relations[body[at : at + 4]][0], None, None] for at in range(31, len(body), 4)]
                elif what in "IUD":
                    (table, names), rows = relations[body[26:30]], {}
                    while at < len(body):
                        side, row, count = chr(body[at]), {}, I16.unpack_from(body, at + 1)[0]
                        at += 3
                        assert count == len(names), (table, names, count)
                        for name in names:
                            at += 1
                            if body[at - 1] == 116:
                                size = I32.unpack_from(body, at)[0]
                                row[name] = body[at + 4 : at + 4 + size]
                                at += 4 + size
                        if stamp := row.get("at"):
                            row["at"] = (int(stamp[11:13]) * 3600 + int(stamp[14:16]) * 60 + int(stamp[17:19])) * 1000000 + int(stamp[20:].ljust(6, b"0"))
                        wanted = ["k", "p", "w", "n", "at"] if table in TABLES else [name for name in names if name != "pad"]
                        rows["new" if side == "N" else "old"] = [int(row[name]) if name in row else None for name in wanted]
                    if what == "U" and table in TABLES and "old" in rows and rows["old"][0] != rows["new"][0]:
                        changes += ["D", table, rows["old"], None], ["I", table, None, rows["new"]]
                    elif table != "bulk":
                        changes.append([what, table, rows.get("old"), rows.get("new")])
                    elif changes and changes[-1][:2] == [what, "bulk"]:
                        changes[-1][2] += 1
                    else:
                        changes.append([what, "bulk", 1, None])
        except Failed as error:
            self.worker.note(kind="feed-error", db=self.db, at=self.host, t1=now(), code=error.code, text=error.text)
            await asyncio.sleep(0.3)
        finally:
            c.close()


class Worker:
    def __init__(self, options, number, jobs):
        self.o, self.number, self.stopped = options, number, 0
        self.ids, self.file = itertools.count(16 + number, 16), open(options.dir / f"clients-{number}.jsonl", "w")
        asyncio.run(self.main(jobs))
        self.file.close()

    def note(self, **fields):
        self.file.write(json.dumps(fields, separators=(",", ":")) + "\n")

    async def main(self, jobs):
        async def repeat(client, job):
            if job in ("mixed", "checkout", "reader", "constrained") and client.dice.random() < SHARE_HASTY:
                client.haste = {client.dice.choice(["statement_timeout"] * 3 + ["lock_timeout"]): client.dice.choice([2, 4, 8, 20, 100])}
            while self.stopped < 1 + (job in LASTING):
                await getattr(client, job)()

        self.doubts = asyncio.Queue()
        users = dict(migrator="owner", consumer="feeder")
        tasks = {asyncio.create_task(repeat(Client(self, host, db, n, users.get(job, "app")), job)): job for n, (job, host, db) in enumerate(jobs)}
        for stage in ("stop", "finish"):
            while not (self.o.dir / stage).exists():
                began = now()
                await asyncio.sleep(0.02)
                if now() - began > 0.12:
                    self.note(kind="late", worker=self.number, t0=began, t1=now())
                for task in tasks:
                    if task.done():
                        task.result()
            self.stopped += 1
            if stage == "stop":
                await asyncio.gather(*(task for task, job in tasks.items() if job not in LASTING))
                (self.o.dir / f"stopped-{self.number}").touch()
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


LASTING = ("asker", "listener", "consumer")
