#!/usr/bin/env python3
"""What logical replication costs a sale, on its way out of a cluster and on its way in. It needs PostgreSQL."""

import argparse
import contextlib
import copy
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from statistics import median

ONSALE = Path(__file__).resolve().parent.parent / "onsale"
sys.path.append(str(ONSALE.parent / "resilience"))
from cluster import Cluster, disk_mib, frozen, memory_mib, processor_seconds, repeating, stolen_seconds


def sql(url, text, check=True):
    """Returns None if it fails and `check` is off."""
    done = subprocess.run(["psql", "-qAtX", url, "-c", text], capture_output=True, text=True)
    assert done.returncode == 0 or not check, done.stderr
    return done.stdout.strip() if done.returncode == 0 else None


def wait_for(condition, limit_s=600):
    began = time.monotonic()
    while not condition():
        assert time.monotonic() - began < limit_s, "waited in vain"
        time.sleep(0.1)


@contextlib.contextmanager
def running(command, **options):
    process = subprocess.Popen(command, **options)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


@contextlib.contextmanager
def postgres(options):
    directory = tempfile.mkdtemp(prefix="replication-", dir=options.scratch)
    start = [ONSALE / "postgres.sh", "start", directory, str(options.port + 500)]
    try:
        yield subprocess.check_output(start, env=os.environ | {"SETTINGS": "wal_level = logical"}, text=True).strip()
    finally:
        subprocess.run([ONSALE / "postgres.sh", "stop", directory])
        shutil.rmtree(directory)


def bench(options, urls, *arguments):
    return [options.binary, "bench", *arguments, *urls]


def sell(cluster, name, rate, seconds=None):
    """One sale, in a closed loop if there is no `rate`. Prints a line, with the cluster's processor time."""
    options, pids = cluster.options, [process["pid"] for process in cluster.processes()]
    seconds = seconds or options.seconds
    arguments = [f"--seconds={seconds}", f"--connections={options.connections}", "--warm-up=1"]
    arguments += ["--no-audit", "--json", "--quiet", *([f"--rate={rate}"] if rate else [])]
    began, used, stolen = time.monotonic(), processor_seconds(pids), stolen_seconds()
    summary = json.loads(subprocess.check_output(bench(options, cluster.urls, "peak", *arguments)))
    cost_us = (processor_seconds(pids) - used) / (summary["commits_per_s"] * (seconds + 1)) * 1e6
    withheld = (stolen_seconds() - stolen) / (time.monotonic() - began) / os.cpu_count()
    p99 = "/".join(f"{summary[kind]['p99']:.1f}" for kind in ("commit_ms", "read_ms"))
    rate = summary["commits_per_s"]
    print(f"{name}: {rate:.0f}/s, p99 {p99} ms, {cost_us:.0f} us each, {withheld:.1%} withheld", flush=True)


@contextlib.contextmanager
def consumer(cluster):
    """A new slot, and a pg_recvlogical that takes all its changes and is never timed out."""
    url = cluster.urls[0]
    sql(url, "DROP PUBLICATION IF EXISTS everything; CREATE PUBLICATION everything FOR ALL TABLES")
    sql(url, "SELECT pg_create_logical_replication_slot('consumer', 'pgoutput')")
    command = ["pg_recvlogical", "-d", f"{url}?options=-cwal_sender_timeout%3D0", "-S", "consumer", "--start"]
    command += ["-f", "/dev/null", "-s", "1", "-o", "proto_version=1", "-o", "publication_names=everything"]
    with running([*command, "--no-loop", "--fsync-interval=0"]) as process:
        yield process
        assert process.poll() is None, "the consumer has failed"
    wait_for(lambda: sql(url, "SELECT pg_drop_replication_slot('consumer')", check=False) is not None)


def seconds_to_catch_up(url):
    began, end = time.monotonic(), sql(url, "SELECT pg_current_wal_lsn()")
    wait_for(lambda: sql(url, f"SELECT bool_and(sent_lsn >= '{end}') FROM pg_stat_replication") == "t")
    return time.monotonic() - began


def cost(cluster):
    """The sale flat out, in turns with no slot and with a consumer."""

    def alone():
        sell(cluster, "flat out, no slot", None)

    def followed():
        with consumer(cluster):
            sell(cluster, "flat out, consumer", None)
            print(f"  level {seconds_to_catch_up(cluster.urls[0]):.1f} s after the sale's checks")

    # Neither is always the later, when there are more orders and fewer seats.
    for turn in range(cluster.options.turns):
        for sale in (followed, alone) if turn % 2 else (alone, followed):
            sale()


def subscriber(cluster):
    """The sale at --rate, alone and then followed by a PostgreSQL subscriber, whose delay is sampled."""
    options, url, delays = cluster.options, cluster.urls[0], []
    sell(cluster, "no slot", options.rate)
    with postgres(options) as replica:
        beat = "CREATE TABLE beats (at timestamptz PRIMARY KEY)"
        sql(url, f"{beat}; INSERT INTO beats VALUES (now()); CREATE PUBLICATION shop FOR ALL TABLES")
        sql(replica, (ONSALE / "schema.sql").read_text() + beat)
        began = time.monotonic()
        sql(replica, f"CREATE SUBSCRIPTION shop CONNECTION '{url}' PUBLICATION shop")
        wait_for(lambda: sql(replica, "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel") == "t")
        print(f"  first copy in {time.monotonic() - began:.0f} s")

        def sample():
            at = sql(url, "INSERT INTO beats VALUES (now()) RETURNING at")
            acknowledged = time.monotonic()
            while not sql(replica, f"SELECT 1 FROM beats WHERE at = '{at}'"):
                assert time.monotonic() - acknowledged < 600, "the subscriber has stopped"
            delays.append(time.monotonic() - acknowledged)
            time.sleep(0.2)

        with repeating(sample):
            sell(cluster, "subscriber", options.rate)
        sample()
        print(f"  delay: median {median(delays):.2f} s, worst {max(delays):.2f} s, in {len(delays)} samples")
        subprocess.run(bench(options, [replica], "audit"), check=True, stdout=subprocess.DEVNULL)
        totals = "SELECT count(*), sum(total), count(*) FILTER (WHERE status = 'paid') FROM orders"
        assert sql(url, totals) == sql(replica, totals), "the subscriber has other orders"
        sql(replica, "DROP SUBSCRIPTION shop")
    sql(url, "DROP PUBLICATION shop; DROP TABLE beats")


def freeze(cluster):
    """Two clusters sell at --rate in turns. One has no slot, and the other a consumer that is frozen for --freeze-seconds."""
    options, other = cluster.options, copy.copy(cluster.options)
    other.port += 200
    with Cluster(other) as control, consumer(cluster) as process:
        turns = [(control, "no slot"), (cluster, "frozen")]
        with frozen([process.pid]):
            began = time.monotonic()
            while time.monotonic() - began < options.freeze_seconds:
                for seller, name in turns:
                    sell(seller, f"{time.monotonic() - began:3.0f} s, {name}", options.rate)
                turns.reverse()
        for seller, name in turns:
            memory = {role: sum(map(memory_mib, seller.processes(role))) for role in ("router", "gateway")}
            log_mib, disk = seller.total("storage_row_log_bytes")[0] >> 20, sum(map(disk_mib, seller.processes("storage")))
            print(f"  {name}, MiB: {memory}, row logs {log_mib}, storage disks {disk}")
        began = time.monotonic()
        sell(cluster, "catching up", options.rate)
        seconds_to_catch_up(cluster.urls[0])
        print(f"  level within {time.monotonic() - began:.0f} s")


def move_in(cluster):
    """A sale on PostgreSQL at --source-rate is imported and cut over. The importer is killed twice."""
    options = cluster.options
    sql(cluster.urls[0], "CREATE DATABASE moved")
    targets = [url.rsplit("/", 1)[0] + "/moved" for url in cluster.urls]
    with postgres(options) as source:
        stock = [f"--accounts={options.accounts}", f"--events={options.events}"]
        subprocess.run(bench(options, [source], "load", *stock), check=True, capture_output=True)
        sql(source, "CREATE TABLE beats (id serial PRIMARY KEY)")
        command = [options.binary, "import", "--from", source, *(f"--to={url}" for url in targets)]
        arguments = [f"--rate={options.source_rate}", "--connections=64", "--seconds=5", "--warm-up=0", "--no-audit"]
        sales, beats, acknowledged_at = [], [], []

        def keep_selling():
            # Each sale looks up its acknowledged orders in the source, with which the importer compares the target.
            sale = subprocess.run(bench(options, [source], "peak", *arguments, "--json", "--quiet"), capture_output=True)
            sales.append(json.loads(sale.stdout or "null"))

        def write_to_either():
            insert = "INSERT INTO beats DEFAULT VALUES RETURNING id"
            if beat := sql(source, insert, check=False) or sql(targets[0], insert, check=False):
                beats.append(beat)
                acknowledged_at.append(time.monotonic())

        def is_true(condition):
            return sql(targets[0], f"SELECT {condition}", check=False) == "t"

        def importer():
            return running([*command, "--follow"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

        with contextlib.ExitStack() as writing, contextlib.ExitStack() as selling:
            writing.enter_context(repeating(write_to_either))
            selling.enter_context(repeating(keep_selling))
            began = time.monotonic()
            with importer():
                wait_for(lambda: is_true("count(*) > 2 FROM ledgerline_import.copied"))
            with importer():
                wait_for(lambda: is_true("phase = 'Copied' FROM ledgerline_import.progress"))
                copied = time.monotonic()
                time.sleep(3)
            with importer() as last:
                time.sleep(options.seconds)
                rates = [sale["commits_per_s"] for sale in sales]
                subprocess.run([*command, "--cut-over"], check=True, stdout=subprocess.DEVNULL)
                selling.close()
                print("  " + last.communicate()[0].strip().replace("\n", "\n  "))
                assert last.returncode == 0
        pause = max(later - earlier for earlier, later in zip(acknowledged_at, acknowledged_at[1:]))
        print(f"copied and compared in {copied - began:.0f} s, while the source made {median(rates):.0f} commits/s")
        print(f"the longest pause for a client that wrote to either side: {pause:.2f} s")
        print("the sales' problems:", {problem[:100] for sale in filter(None, sales) for problem in sale["problems"]})
        assert set(beats) <= set(sql(targets[0], "SELECT id FROM beats").split()), "an acknowledged write was lost"
    subprocess.run(bench(options, targets, "audit"), check=True, stdout=subprocess.DEVNULL)
    sql(cluster.urls[0], "DROP DATABASE moved")


def main():
    experiments = {experiment.__name__: experiment for experiment in (cost, subscriber, freeze, move_in)}
    summaries = "\n".join(f"{name:12}{experiment.__doc__}" for name, experiment in experiments.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=summaries, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("experiments", nargs="+", choices=experiments, metavar="experiment")
    parser.add_argument("--binary", default="target/release/ledgerline")
    parser.add_argument("--scratch", help="where the cluster and PostgreSQL keep their data")
    numbers = dict(port=5544, gateways=1, journals=2, subscribers=6, accounts=1_000_000, events=100, connections=1000)
    numbers |= dict(rate=7000, source_rate=1500, seconds=10, turns=3, warm_up_seconds=3, freeze_seconds=600)
    for name, default in numbers.items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=int, default=default, help="default: %(default)s")
    parser.set_defaults(scenario="peak", generator=None)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with Cluster(options) as cluster:
        for name in options.experiments:
            experiments[name](cluster)
        assert cluster.is_audit_clean(), "the audit failed"
        print("every audit is clean")


if __name__ == "__main__":
    main()
