#!/usr/bin/env python3
"""Times bulk work on a table of orders, and says how much processor time each role of the server took.

usage: run.py URL PID[,PID...] [ROWS] [STEP...]

PID is that of `ledgerline up`, or of each of PostgreSQL's postmasters, on this machine. It needs psycopg.
The rows are made once, and kept in $TMPDIR. A query's time is the best of three, and its answer is checked.
REPEATED_NOTES, in the environment, repeats each order's note so many times. That makes wide rows which take little disk.
"""

import collections
import json
import multiprocessing
import os
import random
import sys
import tempfile
import time
from pathlib import Path

import psycopg

TABLE = """DROP TABLE IF EXISTS past_orders, copied_orders;
    CREATE TABLE past_orders (id bigint PRIMARY KEY, account bigint NOT NULL, event int NOT NULL, total numeric(9, 2),
        status text, placed timestamptz, reference uuid, address text, note text);
    CREATE INDEX ON past_orders (account);
    CREATE INDEX ON past_orders (event, placed)"""
QUERIES = {
    "count": "SELECT count(*) FROM past_orders",
    "sum": "SELECT sum(total) * 100 FROM past_orders",
    "groups": """SELECT sum(total) * 100 FROM
        (SELECT sum(total) AS total FROM past_orders GROUP BY account, event) AS groups""",
}
CHANGES = {
    "index": "CREATE INDEX ON past_orders (placed)",
    "update": "UPDATE past_orders SET status = 'attended'",
    "unique-index": "CREATE UNIQUE INDEX ON past_orders (reference)",
    "not-null": "ALTER TABLE past_orders ALTER total SET NOT NULL",
    "widen": "ALTER TABLE past_orders ALTER total TYPE numeric(12, 2)",
    "create-as": "CREATE TABLE copied_orders AS TABLE past_orders",
    "primary-key": "ALTER TABLE copied_orders ADD PRIMARY KEY (id)",
}
# Storage goes on flushing and compacting after the commit, and that is part of the cost.
AFTERMATH_SECONDS = 5
ROWS_PER_PART = 100_000
REPEATED_NOTES = int(os.environ.get("REPEATED_NOTES", 1))
ROW_BYTES = 143 + 83 * REPEATED_NOTES


def make_part(first, rows):
    """Lines of about ROW_BYTES, and the sum of their totals in cents."""
    dice, cents, lines = random.Random(1), 0, []
    words = ["".join(dice.choices("abcdefghiklmnoprstuvw", k=dice.randint(3, 9))) for _ in range(5000)]
    dice.seed(first)
    for order in range(first, min(first + ROWS_PER_PART, rows)):
        account, total = int(rows * dice.random() ** 2) // 10, dice.randrange(900, 90000)
        cents += total
        placed = time.strftime("%Y-%m-%d %H:%M:%S+00", time.gmtime(1_500_000_000 + 40 * order))
        address, note = (" ".join(dice.choices(words, k=count)) for count in (8, 12))
        lines.append(
            f"{order}\t{account}\t{order // 5000 + dice.randrange(50)}\t{total / 100}\tpaid\t"
            f"{placed}\t{dice.getrandbits(128):032x}\t{address}\t{note * REPEATED_NOTES}\n"
        )
    return "".join(lines).encode(), cents


def orders_file(rows):
    """The path of a file with so many orders, and the sum of their totals in cents."""
    path = Path(tempfile.gettempdir()) / f"past-orders-{rows}-of-{ROW_BYTES}"
    summary = path.with_suffix(".json")
    if not summary.exists():
        with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool, path.open("wb") as file:
            parts = pool.starmap(make_part, [(first, rows) for first in range(0, rows, ROWS_PER_PART)])
            file.writelines(lines for lines, _ in parts)
        summary.write_text(json.dumps(sum(cents for _, cents in parts)))
    return path, json.loads(summary.read_text())


def seconds_by_role(roots):
    """The processor time of some processes and their children. A child's role is in its command line."""
    seconds = collections.Counter()
    tasks = [task for root in roots for task in Path(f"/proc/{root}/task").iterdir()]
    for pid in [*roots, *(pid for task in tasks for pid in (task / "children").read_text().split())]:
        try:
            fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
            command = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        except (FileNotFoundError, ProcessLookupError):
            continue
        roles = ("gateway", "checker", "journal", "sequencer", "router", "storage")
        role = next((role for role in roles if any(word.startswith(role) for word in command)), "other")
        seconds[role] += sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
    return seconds


def copy(client, path, table="past_orders"):
    with path.open("rb") as file, client.cursor().copy(f"COPY {table} FROM STDIN") as stream:
        while data := file.read(1 << 16):
            stream.write(data)


def timed(work):
    began = time.monotonic()
    work()
    return time.monotonic() - began


def main(url, roots, rows="1000000", *steps):
    client, roots, rows = psycopg.connect(url, autocommit=True), roots.split(","), int(rows)
    path, cents = orders_file(rows)
    megabytes = path.stat().st_size / 1e6

    def ask(step):
        (answer,) = client.execute(QUERIES[step], prepare=False).fetchone()
        assert answer == (rows if step == "count" else cents), (step, answer)

    client.execute(TABLE)
    print(f"{rows} rows, {megabytes:.0f} MB, load average {os.getloadavg()[0]:.0f}", flush=True)
    for step in ["copy", *(steps or [*QUERIES, *CHANGES])]:
        before = seconds_by_role(roots)
        if step in QUERIES:
            times = [timed(lambda: ask(step)) for _ in range(3)]
        else:
            times = [timed(lambda: copy(client, path) if step == "copy" else client.execute(CHANGES[step]))]
            time.sleep(AFTERMATH_SECONDS)
        used = collections.Counter({role: it / len(times) for role, it in (seconds_by_role(roots) - before).items()})
        shares = ", ".join(f"{role} {seconds:.1f}" for role, seconds in used.most_common() if seconds >= 0.05)
        print(f"{step:12} {min(times):6.2f} s, {1000 * used.total() / megabytes:4.0f} ms a MB ({shares} s)", flush=True)
        if step == "copy":
            client.execute("VACUUM ANALYZE past_orders")
    ask("count")
    ask("sum")


if __name__ == "__main__":
    main(*sys.argv[1:])
