#!/usr/bin/env python3
"""Runs `bench peak` at half of a cluster's capacity, alone and then beside each kind of heavy work.

    tests/clients/python benchmarks/neighbours/sale.py target/release/ledgerline [NEIGHBOUR ...]

It starts its own cluster on this machine, with default settings, and needs pg_recvlogical. Each neighbour first runs once
on the idle cluster. Beside the sale it then runs again and again, from before the measurement until its end.
The exit status is 1 unless every p99 is within 100 ms and within twice that of the sale alone, and nothing has failed.
"""

import argparse
import itertools
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psycopg

KINDS = ("commit_ms", "refusal_ms", "read_ms")
MOST_P99_MS = 100
WARM_UP_SECONDS = 2
# For this long after a sale, heavy work still takes its clients to be there.
AFTERMATH_SECONDS = 3
REPORTERS = 20
SECONDS_BETWEEN_MIGRATIONS = 3


class Cluster:
    """A cluster with the shop's tables. Neighbours connect as an ordinary role that owns those, as the sale does."""

    def __init__(self, binary: str, folder: Path, port: int, rows: int) -> None:
        self.binary, self.folder, self.rows = binary, folder, rows
        self.data = str(folder / "data")
        self.founder_url = f"postgres://ledgerline@127.0.0.1:{port}/ledgerline"
        self.url = f"postgres://back_office@127.0.0.1:{port}/ledgerline"
        self.numbers = itertools.count()

    def command(self, *words: str) -> str:
        done = subprocess.run([self.binary, *words], capture_output=True, text=True, check=False)
        if done.returncode:
            raise RuntimeError(f"{words[0]}: {done.stderr.strip()[-300:]}")
        return done.stdout

    def sql(self, *statements: str, url: str = "") -> Any:
        with psycopg.connect(url or self.url, autocommit=True, connect_timeout=10) as client:
            cursors = [client.execute(statement.encode()) for statement in statements]
            return cursors[-1].fetchall() if cursors[-1].description else cursors[-1].rowcount

    def fill(self) -> None:
        self.sql(
            "CREATE ROLE back_office LOGIN REPLICATION",
            "GRANT CREATE ON SCHEMA public TO back_office",
            "GRANT CREATE ON DATABASE ledgerline TO back_office",
            url=self.founder_url,
        )
        self.command("bench", "load", f"--accounts={self.rows // 2}", f"--history={self.rows}", "--events=40", self.url)
        self.command("backup", "--dir", self.data, "--to", str(self.folder / "archive"))

    def sell(self, *options: str) -> dict[str, Any]:
        words = ["bench", "peak", f"--warm-up={WARM_UP_SECONDS}", "--no-audit", "--quiet", "--json", *options]
        done = subprocess.run([self.binary, *words, self.founder_url], capture_output=True, text=True, check=False)
        if not done.stdout:
            raise RuntimeError(f"the sale: {done.stderr.strip()[-300:]}")
        summary: dict[str, Any] = json.loads(done.stdout)
        return summary


@contextmanager
def running(binary: str, port: int, rows: int, options: list[str]) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(binary, Path(folder), port, rows)
        words = [binary, "up", "--dir", cluster.data, f"--port={port}", *options]
        with subprocess.Popen(words, stdout=subprocess.PIPE, text=True, env={"LEDGERLINE_LOG": "error", **os.environ}) as process:
            try:
                if not (process.stdout and process.stdout.readline().startswith("ready")):
                    raise RuntimeError("the cluster has not started")
                cluster.fill()
                yield cluster
            finally:
                process.terminate()


# A neighbour prepares, yields the work that is timed, and tidies up.
Work = Callable[[], object]
Neighbour = Callable[[Cluster], Iterator[Work]]


def past_orders(rows: int, first_id: int) -> str:
    """Rows of `orders` that belong to no fan and owe no wallet anything."""
    return f"SELECT {first_id} - i, -1 - i / 4, -1, 2, 9000, 'lapsed', now() FROM generate_series(1, {rows}) i"


def scans(cluster: Cluster) -> Iterator[Work]:
    """Twenty sessions each run a report that storage cannot compute for them."""
    report = f"SELECT count(*) FROM (SELECT details FROM orders LIMIT {cluster.rows // 10}) AS it WHERE md5(details) < '8'"
    with ThreadPoolExecutor(REPORTERS) as pool:
        yield lambda: list(pool.map(cluster.sql, [report] * REPORTERS))


def totals(cluster: Cluster) -> Iterator[Work]:
    """Twenty sessions each run a query that lacks its index, and so keeps storage busy."""
    query = "SELECT count(*), sum(total) FROM orders WHERE event_id = -7"
    with ThreadPoolExecutor(REPORTERS) as pool:
        yield lambda: list(pool.map(cluster.sql, [query] * REPORTERS))


def load(cluster: Cluster) -> Iterator[Work]:
    lines = b"".join(b"%d\t%d\t%s\n" % (row, row * 7919 % cluster.rows, b"%0100x" % row**5) for row in range(1000))
    source = f"SELECT i, i * 7919::bigint % {cluster.rows}, repeat(md5(i::text), 3) FROM generate_series(1000, {cluster.rows}) i"

    def work() -> None:
        with psycopg.connect(cluster.url) as client:
            client.execute("CREATE TABLE loaded (id bigint PRIMARY KEY, account bigint, note text); CREATE INDEX ON loaded (account)")
            with client.cursor().copy("COPY loaded FROM STDIN") as stream:
                stream.write(lines)
            client.execute(f"INSERT INTO loaded {source}".encode())

    yield work
    cluster.sql("DROP TABLE loaded")


def restore(cluster: Cluster) -> Iterator[Work]:
    yield lambda: cluster.command("restore", "--from", str(cluster.folder / "archive"), "--dir", cluster.data, "--table=orders")
    cluster.sql("DROP TABLE orders_restored", url=cluster.founder_url)


def delete(cluster: Cluster) -> Iterator[Work]:
    """One statement removes old orders from the table that the sale is writing."""
    rows, step = cluster.rows // 4, 2000
    columns = "order_id, account_id, event_id, quantity, total, status, placed_at"
    cluster.sql(*(f"INSERT INTO orders ({columns}) {past_orders(step, -first)}" for first in range(0, rows, step)))
    yield lambda: cluster.sql("DELETE FROM orders WHERE order_id < 0")


def index(cluster: Cluster) -> Iterator[Work]:
    yield lambda: cluster.sql("CREATE INDEX CONCURRENTLY orders_by_event ON orders (event_id)")
    cluster.sql("DROP INDEX CONCURRENTLY orders_by_event")


def backup(cluster: Cluster) -> Iterator[Work]:
    archive = cluster.folder / "another"
    yield lambda: cluster.command("backup", "--dir", cluster.data, "--to", str(archive))
    shutil.rmtree(archive)


def audit(cluster: Cluster) -> Iterator[Work]:
    """The shop's own audit, and then the comparison of all replicas."""
    yield lambda: (cluster.command("bench", "audit", cluster.url), cluster.command("verify", "--dir", cluster.data))


def consumer(cluster: Cluster) -> Iterator[Work]:
    """A consumer of logical replication comes back, and reads what it has missed."""
    recvlogical = ["pg_recvlogical", "-d", cluster.url, "--slot", "behind"]
    cluster.sql("CREATE TABLE missed (id bigint PRIMARY KEY, note text)")
    subprocess.run([*recvlogical, "--create-slot"], check=True)
    insert = "INSERT INTO missed SELECT i, repeat(md5(i::text), 3) FROM generate_series({0}, {0} + 999) i"
    cluster.sql(*map(insert.format, range(0, cluster.rows // 2, 1000)))
    [(end,)] = cluster.sql("SELECT pg_current_wal_lsn()::text")
    yield lambda: subprocess.run([*recvlogical, "--start", "--no-loop", "--endpos", end, "--file", os.devnull], check=True)
    subprocess.run([*recvlogical, "--drop-slot"], check=True)
    cluster.sql("DROP TABLE missed")


def migrations(cluster: Cluster) -> Iterator[Work]:
    """Twenty changes of schema a minute, most of them to the tables of the sale."""
    changes = [
        "ALTER TABLE orders ADD COLUMN channel text",
        "COMMENT ON TABLE seats IS 'for sale'",
        "ALTER TABLE wallets ADD CONSTRAINT is_modest CHECK (balance < 1e17) NOT VALID",
        "ALTER TABLE orders DROP COLUMN channel",
        "CREATE TABLE vouchers (id int PRIMARY KEY)",
        "ALTER TABLE wallets DROP CONSTRAINT is_modest",
        "DROP TABLE vouchers",
    ]
    change = changes[next(cluster.numbers) % len(changes)]
    began = time.monotonic()
    yield lambda: cluster.sql(change)
    time.sleep(max(0, began + SECONDS_BETWEEN_MIGRATIONS - time.monotonic()))


NEIGHBOURS: dict[str, Neighbour] = {
    it.__name__: it for it in (scans, totals, load, restore, index, backup, audit, consumer, migrations, delete)
}


@dataclass
class Run:
    seconds: float
    outlasted_sale: bool = False


def run_once(cluster: Cluster, neighbour: Neighbour, on_ready: Work, sale_is_over: Callable[[], bool]) -> Run:
    with contextmanager(neighbour)(cluster) as work:
        on_ready()
        began = time.monotonic()
        work()
        return Run(time.monotonic() - began, sale_is_over())


def beside_sale(cluster: Cluster, neighbour: Neighbour, sale: list[str]) -> tuple[dict[str, Any], list[Run]]:
    is_ready, runs = threading.Event(), list[Run]()

    def sell() -> dict[str, Any]:
        is_ready.wait()
        return cluster.sell(*sale)

    def begin_sale() -> None:
        if not is_ready.is_set():
            is_ready.set()
            time.sleep(WARM_UP_SECONDS)

    with ThreadPoolExecutor(1) as pool:
        summary = pool.submit(sell)
        try:
            while not summary.done():
                runs.append(run_once(cluster, neighbour, begin_sale, summary.done))
        finally:
            is_ready.set()
    return summary.result(), runs


def p99s(summary: dict[str, Any]) -> list[float]:
    return [summary[kind]["p99"] if summary[kind] else 0.0 for kind in KINDS]


def report(name: str, summary: dict[str, Any], limits: list[float], remark: str = "") -> bool:
    holds = not summary["failed"] and all(p99 <= limit for p99, limit in zip(p99s(summary), limits, strict=True))
    figures = "".join(f"{p99:9.1f}" for p99 in p99s(summary))
    retried = sum(summary["errors"].values())
    print(f"{name:11}{summary['commits_per_s']:10.0f}{figures}{retried:8}{summary['failed']:8}  {'ok  ' if holds else 'MISS'}  {remark}", flush=True)
    return holds


def describe(alone: Run, runs: list[Run]) -> str:
    whole = [run.seconds for run in runs if not run.outlasted_sale]
    beside = f"{statistics.median(whole):.1f} s" if whole else f"{runs[0].seconds:.1f} s, and outlasted the sale"
    return f"{alone.seconds:5.1f} s, {beside}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("neighbours", nargs="*", metavar="NEIGHBOUR", help=f"of {', '.join(NEIGHBOURS)} [default: all]")
    parser.add_argument("--rate", type=int, help="commits a second [default: half of what a closed loop reaches]")
    parser.add_argument("--seconds", type=int, default=20, help="of each sale [default: 20]")
    parser.add_argument("--rows", type=int, default=1_000_000, help="past orders, which size all the work [default: 1000000]")
    parser.add_argument("--port", type=int, default=5432)
    parser.add_argument("--up", action="append", default=[], metavar="OPTION", help="for `ledgerline up`")
    arguments = parser.parse_intermixed_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    connections = f"--connections={50 * len(os.sched_getaffinity(0))}"
    with running(os.path.abspath(arguments.binary), arguments.port, arguments.rows, arguments.up) as cluster:
        rate = arguments.rate or round(cluster.sell("--seconds=6", connections)["commits_per_s"] / 2)
        sale = [f"--rate={rate}", f"--seconds={arguments.seconds}", connections]
        print(f"{'':21}{'p99, ms':>27}{'':24}the neighbour's time")
        print(f"{'beside':11}{'commits/s':>10}{'commit':>9}{'refusal':>9}{'read':>9}{'errors':>8}{'failed':>8}{'':8}idle, in the sale")
        # The first sale after the load fills the caches.
        cluster.sell(*sale[:1], "--seconds=2", connections)
        alone = cluster.sell(*sale)
        verdicts = [report("nothing", alone, [MOST_P99_MS] * len(KINDS))]
        limits = [min(MOST_P99_MS, 2 * p99) for p99 in p99s(alone)]
        for name in arguments.neighbours or NEIGHBOURS:
            try:
                time.sleep(AFTERMATH_SECONDS)
                idle = run_once(cluster, NEIGHBOURS[name], lambda: None, lambda: False)
                summary, runs = beside_sale(cluster, NEIGHBOURS[name], sale)
                verdicts.append(report(name, summary, limits, describe(idle, runs)))
            except (psycopg.Error, RuntimeError, subprocess.CalledProcessError) as error:
                print(f"{name:11} has failed: {error}", flush=True)
                verdicts.append(False)
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
