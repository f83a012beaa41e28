#!/usr/bin/env python3
"""Times a load by COPY, a backup of it, an export, and a restore into a new cluster, whose rows are then checked.

usage: restore.py LEDGERLINE GIGABYTES [TABLES] [OPTION OF `ledgerline up`...]

The rows are those of run.py, with its two further indexes. Each table is loaded by a connection of its own, all at
once, as `pg_restore --jobs` would. It needs psycopg, and in $TMPDIR about six times as much disk as it loads.
"""

import concurrent.futures
import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import psycopg
from run import ROW_BYTES, TABLE, copy, orders_file

# The run is given up, and its files are deleted, once the disk has less than this left.
SPARE_BYTES = 6e9


@contextlib.contextmanager
def cluster(ledgerline, directory, options):
    command = [ledgerline, "up", "--port", "0", "--dir", directory, *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as supervisor:
        try:
            yield supervisor.stdout.readline().split()[1]
        finally:
            supervisor.terminate()


def busy_seconds():
    """The processor time that the cores which we may use have spent on anything."""
    ours = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = sum(int(line[field]) for line in lines if line[0] in ours for field in (1, 2, 3, 6, 7))
    return ticks / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def step(name, megabytes, scratch):
    began, busy = time.monotonic(), busy_seconds()
    yield
    seconds, busy, free = time.monotonic() - began, busy_seconds() - busy, shutil.disk_usage(scratch).free
    rates = f"{megabytes / seconds:5.0f} MB/s, {1000 * busy / megabytes:4.0f} ms of processor a MB"
    print(f"{name:8} {seconds:6.1f} s, {rates}, {free / 1e9:.0f} GB of disk left", flush=True)


def watch_disk(scratch):
    while shutil.disk_usage(scratch.parent).free > SPARE_BYTES:
        time.sleep(0.5)
    print("the disk is nearly full", flush=True)
    shutil.rmtree(scratch, ignore_errors=True)
    os.killpg(0, 9)


def load(url, table, path):
    with psycopg.connect(url, autocommit=True) as client:
        copy(client, path, table)


def check(url, table, rows, cents):
    with psycopg.connect(url, autocommit=True) as client:
        found = client.execute(f"SELECT count(*), sum(total) * 100 FROM {table}").fetchone()
        assert found == (rows, cents), (table, found)
        # The first condition of each pair is answered from an index, and the second by a scan.
        for column in ("account", "event"):
            counts = [f"SELECT count(*), sum(id) FROM {table} WHERE {it} = 30" for it in (column, f"{column} + 0")]
            by_index, by_scan = (client.execute(count).fetchone() for count in counts)
            assert by_index == by_scan, (table, column, by_index, by_scan)


def main(ledgerline, gigabytes, tables="8", *options):
    with contextlib.suppress(PermissionError):  # It leads a session already.
        os.setpgid(0, 0)
    tables = [f"past_orders_{number}" for number in range(int(tables))]
    rows = round(float(gigabytes) * 1e9 / ROW_BYTES / len(tables))
    path, cents = orders_file(rows)
    megabytes = path.stat().st_size * len(tables) / 1e6
    print(f"{len(tables)} tables of {rows} rows, {megabytes:.0f} MB, load average {os.getloadavg()[0]:.0f}", flush=True)

    def run(*words):
        subprocess.run([ledgerline, *words], check=True, stdout=subprocess.DEVNULL)

    with tempfile.TemporaryDirectory() as scratch, concurrent.futures.ThreadPoolExecutor(len(tables)) as pool:
        original, backup, export, restored = (Path(scratch, it) for it in ("original", "backup", "export", "restored"))
        threading.Thread(target=watch_disk, args=[Path(scratch)], daemon=True).start()
        with cluster(ledgerline, original, options) as url:
            with psycopg.connect(url, autocommit=True) as client:
                for table in tables:
                    client.execute(TABLE.replace("past_orders", table))
            with step("load", megabytes, scratch):
                list(pool.map(lambda table: load(url, table, path), tables))
            with step("export", megabytes, scratch):
                run("export", "--dir", original, "--to", export)
            shutil.rmtree(export)
            with step("backup", megabytes, scratch):
                run("backup", "--dir", original, "--to", backup)
        print(f"the backup has {sum(file.stat().st_size for file in backup.rglob('*')) / 1e6:.0f} MB", flush=True)
        shutil.rmtree(original)
        with step("restore", megabytes, scratch):
            run("restore", "--dir", restored, "--from", backup, *options)
        with cluster(ledgerline, restored, ()) as url, step("check", megabytes, scratch):
            list(pool.map(lambda table: check(url, table, rows, cents), tables))


if __name__ == "__main__":
    main(*sys.argv[1:])
