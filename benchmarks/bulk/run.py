#!/usr/bin/env python3
"""Times bulk work on a table of orders, and says how much processor time each role of the server took.

usage: run.py URL PID [ROWS] [STEP...]

PID is that of `ledgerline up`, or of PostgreSQL's postmaster, on this machine. It needs psycopg.
"""

import collections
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
STEPS = {
    "index": "CREATE INDEX ON past_orders (placed)",
    "unique-index": "CREATE UNIQUE INDEX ON past_orders (reference)",
    "not-null": "ALTER TABLE past_orders ALTER total SET NOT NULL",
    "widen": "ALTER TABLE past_orders ALTER total TYPE numeric(12, 2)",
    "create-as": "CREATE TABLE copied_orders AS TABLE past_orders",
    "primary-key": "ALTER TABLE copied_orders ADD PRIMARY KEY (id)",
}
# Storage goes on flushing and compacting after the commit, and that is part of the cost.
AFTERMATH_SECONDS = 5


def write_orders(file, rows):
    """Writes lines of about 230 bytes. Returns the sum of their accounts."""
    dice, accounts = random.Random(1), 0
    words = ["".join(dice.choices("abcdefghiklmnoprstuvw", k=dice.randint(3, 9))) for _ in range(5000)]
    for order in range(rows):
        account = int(rows * dice.random() ** 2) // 10
        accounts += account
        placed = time.strftime("%Y-%m-%d %H:%M:%S+00", time.gmtime(1_500_000_000 + 40 * order))
        address, note = (" ".join(dice.choices(words, k=count)) for count in (8, 12))
        file.write(
            f"{order}\t{account}\t{order // 5000 + dice.randrange(50)}\t{dice.randrange(900, 90000) / 100}\tpaid\t"
            f"{placed}\t{dice.getrandbits(128):032x}\t{address}\t{note}\n".encode()
        )
    return accounts


def seconds_by_role(root):
    """The processor time of a process and its children. A child's role is in its command line."""
    seconds = collections.Counter()
    children = [pid for task in Path(f"/proc/{root}/task").iterdir() for pid in (task / "children").read_text().split()]
    for pid in [root, *children]:
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        command = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        roles = ("gateway", "checker", "journal", "sequencer", "router", "storage")
        role = next((role for role in roles if any(word.startswith(role) for word in command)), "other")
        seconds[role] += sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
    return seconds


def measure(name, work, root, megabytes):
    before, began = seconds_by_role(root), time.monotonic()
    work()
    took = time.monotonic() - began
    time.sleep(AFTERMATH_SECONDS)
    used = seconds_by_role(root) - before
    shares = ", ".join(f"{role} {seconds:.1f}" for role, seconds in used.most_common())
    print(f"{name:13} {took:6.1f} s, {1000 * used.total() / megabytes:4.0f} ms of processor a MB ({shares} s)", flush=True)


def main(url, root, rows="1000000", *steps):
    client, rows = psycopg.connect(url, autocommit=True), int(rows)
    client.execute(TABLE)
    with tempfile.TemporaryFile() as file:
        accounts = write_orders(file, rows)
        megabytes = file.tell() / 1e6
        file.seek(0)

        def copy():
            with client.cursor().copy("COPY past_orders FROM STDIN") as stream:
                while data := file.read(1 << 16):
                    stream.write(data)

        print(f"{rows} rows, {megabytes:.0f} MB, load average {os.getloadavg()[0]:.0f}", flush=True)
        measure("copy", copy, root, megabytes)
    for step in steps or STEPS:
        measure(step, lambda: client.execute(STEPS[step]), root, megabytes)
    for table in ["past_orders", "copied_orders"] if not steps or "create-as" in steps else ["past_orders"]:
        assert client.execute(f"SELECT count(*), sum(account) FROM {table}").fetchone() == (rows, accounts)


if __name__ == "__main__":
    main(*sys.argv[1:])
