"""Listeners that are in a transaction while notifications pile up. One that keeps its connection must hear them all, the last one too."""
import asyncio
from time import monotonic as now

from clients import PATIENCE, Rollback
from records import grouped, host, ok

SCHEMA, FINAL, ERRORS = [], {}, {}
LETTERS, PADDING = 4, 7000


async def send_letters(c, channel):
    """The letter that is sent after the savepoint must never arrive."""
    async with c.operation("letters", channel=channel) as op:
        await c.simple("BEGIN")
        await c.run(f"SELECT pg_notify($1, rpad($2 || ' ' || n, {PADDING}))::text FROM generate_series(1, {LETTERS}) n", channel, str(op["id"]))
        await c.simple(f"SAVEPOINT s; NOTIFY {channel}, '{op['id']} 0'; ROLLBACK TO s")
        if c.random.random() < 0.15:
            raise Rollback
        await c.commit()
    return op


async def listen_later(c):
    def hear(_connection, _pid, _channel, payload):
        op["heard"].append([int(word) for word in payload.split()])

    async with c.operation("mailbox", heard=[]) as op:
        channel = op["channel"] = f"mailbox_{op['id']}"
        await c.exchange("LISTEN", c.connection.add_listener(channel, hear))
        await c.simple("BEGIN")
        sent = [await send_letters(c.helper("sender", c.random.randrange(3)), channel) for _ in range(5)]
        await asyncio.sleep(c.random.choice([0, 1, 5]))
        await c.simple("SELECT 1")
        op["early"] = len(op["heard"])
        await c.commit(mark=False)
        op["free"] = now()
        while any(one["outcome"] == "ok" and [one["id"], LETTERS] not in op["heard"] for one in sent) and now() < op["free"] + c.patience:
            await asyncio.sleep(0.1)
            await c.simple("SELECT 1")
    c.connection.terminate()
    await c.rest(0.2)


JOBS = [(g, listen_later, ()) for g in range(3)]


def judge(j):
    senders = grouped(j.committed("letters"), lambda op: op["channel"])
    for op in j.record["mailbox"]:
        sent = senders.get(op["channel"], [])
        # A commit in doubt may take effect after those that were sent later, and after the listener has left.
        sure = {one["id"] for one in sent if one["outcome"] == "ok"}
        due = [[id, n + 1] for id in sorted(sure) for n in range(LETTERS)]
        heard = [letter for letter in op["heard"] if letter[0] in sure]
        j.require("D33", all(n and id in {one["id"] for one in sent} for id, n in op["heard"]), "heard a notification that was not committed", op)
        j.require("D33", heard == due[:len(heard)], "a gap, a repeat or a wrong order", op)
        j.require("D33", not op.get("early"), "heard a notification within its own transaction", op)
        if op["outcome"] == "ok":
            seconds = op["t1"] - op["free"] - j.away(host(op), op["free"], op["t1"])
            j.require("D33", heard == due and seconds <= PATIENCE, f"kept its connection, and heard {len(heard)} of {len(due)} in {seconds:.0f} s", op)
        elif j.weather(op) == "quiet":
            j.require("D33", False, f"a listener got {op['code']} with no fault", op)


def mailbox(record):
    return ok(record, "mailbox", lambda op: op["heard"])


PLANTS = [("D33", "a listener goes deaf", lambda r: mailbox(r)["heard"].pop()),
          ("D33", "a savepoint's notification is heard", lambda r: mailbox(r)["heard"].append([mailbox(r)["heard"][0][0], 0])),
          ("D33", "a listener hears in its transaction", lambda r: mailbox(r).update(early=1))]
