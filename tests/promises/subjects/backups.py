"""Exports, backups and continuous backups of the sale, which are killed now and then. Each copy must be the state at one moment."""
import asyncio
import json
import shutil
from datetime import datetime, timezone
from time import monotonic as now

import duckdb

from clients import ACCOUNTS, BALANCE, SEATS, TICKETS
from commands import TRIES, Command, insist
from records import Running

SCHEMA, FINAL, ERRORS = [], {}, {}
TABLES = ["accounts", "seats", "wallets", "inventory"]
SUMS = "SELECT (SELECT sum(balance)::bigint FROM {accounts}), (SELECT sum(spent)::bigint FROM {wallets}) + (SELECT min(remaining) FROM {inventory})"
TURNS = "SELECT id, turn FROM {seats}"
PROMISES = dict(export="D77", backup="D70", continuous="D71")


def machine(c):
    """The directory of whichever machine has the second name now."""
    return max(c.worker.root.glob("10.77.0.2-*"), key=lambda path: int(path.name.split("-")[1]), default=c.worker.root / "none")


def read_export(path):
    files = {table: f"'{path}/public/{table}/*.parquet'" for table in TABLES}
    try:
        json.loads((path / "export.json").read_text())
        return dict(sums=duckdb.sql(SUMS.format(**files)).fetchall()[0], turns=duckdb.sql(TURNS.format(**files)).fetchall())
    except (ValueError, duckdb.Error) as error:
        return dict(sums=str(error), turns=[])


async def export(c):
    path, began = c.worker.root / "export", now()
    command = await Command.start("export", "--dir", machine(c), "--to", path, "--threads=2", *(f"--table={table}" for table in TABLES))
    is_killed = c.random.random() < 0.2
    succeeded = await command.end(c.random.uniform(0, 0.3) if is_killed else 130)
    if succeeded or (path / "export.json").exists():
        c.worker.write(kind="copy", way="export", t0=began, t1=now(), **read_export(path))
    elif not is_killed:
        c.worker.note("command-failed", verb="export", text=command.said[-400:])
    shutil.rmtree(path, ignore_errors=True)
    await c.rest(1.5)


async def restore(c, path, *flags):
    """Restores each table beside the living one, and reads them. Gives None if that could not be done."""
    names = {}

    def words(table):
        names[table] = f"{table}_{next(c.worker.ids)}"
        return "restore", "--dir", machine(c), "--from", path, "--table", table, "--as", names[table], *flags

    for table in TABLES:
        if not await insist(c, lambda: words(table)):
            return None
    while True:
        async with c.operation("restored") as op:
            found = dict(sums=(await c.once(SUMS.format(**names)))[0], turns=await c.once(TURNS.format(**names)))
        if op.get("code") in (None, "42P01"):
            break
    async with c.operation("restored"):
        await c.simple(f"DROP TABLE {', '.join(names.values())}", commits=True)
    return found if op["outcome"] == "ok" else None


async def back_up(c):
    path, began = c.worker.root / f"backup-{next(c.worker.ids)}", now()

    def words():
        return "backup", "--dir", machine(c), "--to", path, "--threads=2"

    async def is_whole_though_killed():
        """It may have finished just before the kill, and then the same command rightly refuses to go on."""
        return (await (await Command.start(*words())).end(c.random.uniform(0, 0.5))
                or await (await Command.start("restore", "--check", "--from", path)).end(60))

    is_whole = c.random.random() < 0.5 and await is_whole_though_killed() or await insist(c, words)
    ended = now()
    found = is_whole and await restore(c, path)
    c.worker.write(kind="copy", way="backup", t0=began, t1=ended, **found or {})
    shutil.rmtree(path, ignore_errors=True)
    await c.rest(6)


def this_moment():
    return now(), datetime.now(timezone.utc).isoformat(" ")


async def follow_for(c, path, seconds):
    """Gives a moment that the backup has passed, by both clocks, or None if the command ended by itself."""
    command, deadline = await Command.start("backup", "--dir", machine(c), "--to", path, "--threads=2", "--follow"), now() + 130
    while "Later commits" not in command.said and not command.has_ended() and now() < deadline:
        await asyncio.sleep(0.1)
    await asyncio.sleep(seconds)
    moment = this_moment()
    while not command.has_ended() and now() < deadline:
        await asyncio.sleep(3)
        check = await Command.start("restore", "--check", "--from", path, "--until", moment[1])
        if await check.end(60):
            await command.end()
            return moment
        if "stood still" in check.said:
            c.worker.write(kind="time-refused", t0=moment[0], t1=moment[0] + 1, text=check.said)
            moment = this_moment()
    await command.end()
    c.worker.note("command-failed", verb="follow", text=command.said[-400:])
    return None


async def back_up_continuously(c):
    """The first command is killed, and a second goes on."""
    path, moment = c.worker.root / f"backup-{next(c.worker.ids)}", None
    await (await Command.start("backup", "--dir", machine(c), "--to", path, "--threads=2", "--follow")).end(c.random.uniform(0, 5))
    for _ in range(TRIES):
        moment = moment or await follow_for(c, path, c.random.uniform(3, 10))
    is_stopped = await insist(c, lambda: ("backup", "--dir", machine(c), "--to", path, "--stop"))
    found = moment and is_stopped and await restore(c, path, "--until", moment[1])
    began = moment[0] if moment else now()
    c.worker.write(kind="copy", way="continuous", t0=began, t1=began + 1, **found or {})
    shutil.rmtree(path, ignore_errors=True)
    await c.rest(2)


JOBS = [(0, export, ()), (1, back_up, ()), (2, back_up_continuously, ())]


def judge(j):
    turns = [[(op, turn) for op in j.committed("seat") for seat, turn in op["took"] if seat == row] for row in range(SEATS)]
    floors = [Running((op["t1"], turn) for op, turn in pairs if op["outcome"] == "ok") for pairs in turns]
    ceilings = [Running((op["commit_sent"], turn) for op, turn in pairs) for pairs in turns]
    for copy in j.record["copy"]:
        promise = PROMISES[copy["way"]]
        j.require("D72", "sums" in copy, f"a copy ({copy['way']}) could not be made or restored in {TRIES} tries", copy)
        if "sums" in copy:
            j.require(promise, copy["sums"] == [ACCOUNTS * BALANCE, TICKETS] and len(copy["turns"]) == SEATS, f"a copy is not one snapshot: {copy['sums']}", copy)
            for row, turn in copy["turns"]:
                least, most = floors[row].before(copy["t0"]), ceilings[row].before(copy["t1"])
                j.require(promise, least <= turn <= most, f"a copy has turn {turn} of seat {row}, where its time allows {least} to {most}", copy)
    for one in j.record["time-refused"]:
        j.require("D71", j.weather(one) == "faults", f"a time was refused with no fault: {one['text']}", one)


def last(record, way):
    return [copy for copy in record["copy"] if copy["way"] == way][-1]


PLANTS = [("D77", "an export is torn", lambda r: last(r, "export").update(sums=[0, TICKETS])),
          ("D70", "a backup is stale", lambda r: last(r, "backup").update(turns=[[row, -1] for row in range(SEATS)])),
          ("D71", "a restore passes its time", lambda r: last(r, "continuous").update(turns=[[row, 10**6] for row in range(SEATS)])),
          ("D71", "a calm time is refused", lambda r: r["time-refused"].append(dict(t0=0, t1=1, text="planted"))),
          ("D72", "a backup never ends", lambda r: last(r, "backup").pop("sums"))]
