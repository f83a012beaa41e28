#!/usr/bin/env python3
"""One host's share of a trial on many machines. Run each command on all hosts at once, with the same arguments.

  start [PLAN_ARGUMENT...]  Run this host's processes, sampler and echo, and wait for a healthy cluster. With
                            the arguments of `ledgerline plan`, init first. Without, also come back after a crash
  init PLAN_ARGUMENT...     Prepare the disk. Do this apart from start if hosts may begin seconds apart
  scale PLAN_ARGUMENT...    Change the running cluster to another plan
  bench BENCH_ARGUMENT...   Beside each gateway, run one part of `ledgerline bench`. A bare --steer names them all
  restore ARGUMENT...       On each host with storage, run one part of `ledgerline restore`
  generate ARGUMENT...      The same for `ledgerline generate`
  sql STATEMENT             On the leading host, run it with psql
  interrupt                 End this host's part of the benchmark. A load can go on with --resume
  disturb KIND [OPTION...]  In the background, pause the journals, freeze a subscriber, kill the sequencer's leader, or lose a store's host
  calm                      End every disturbance, and the consumer
  slot [drop]               On the leading host, make a slot of logical replication, or drop it
  consume SECONDS           There, in the background, begin to read that slot after so long
  record [OPTION...]        Run `ledgerline faults record` through a few gateways, and check its history in place
  ledgerline ARGUMENT...    On the leading host, run status, verify or the like
  watch SECONDS             On the leading host, print a line whenever health changes, and storage's totals every 10 s
  heal SECONDS              The same, until the cluster has been unhealthy and is healthy again. Fails if that takes longer
  settle SECONDS            The same, until it is healthy and no range has yet to move to another tier
  logs                      Add the end of this host's log to its results
  stop                      Do that, end what this script started, and delete the data

The leading host is the first that has a gateway. It prints the results, and the others only their errors.

  FLEET_DIR          where to make the directory for this host's data (default: .)
  FLEET_OUT          where results go, for report.py (default: out)
  FLEET_HOST         this host's name in the plan (default: its host name)
  FLEET_CREDENTIALS  what `ledgerline certificates` made. Without it anyone can connect
  FLEET_RUN          more options for `ledgerline run`
  FLEET_BENCH        another binary for the benchmark, to compare two releases under one load generator
  FLEET_TCP          if set, the benchmark calls its gateway by TCP and not by its Unix socket
  LEDGERLINE         the binary (default: target/release/ledgerline)
"""

import gzip
import hashlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import consume as consumer
import disturb as disturbances
from here import BINARY, CREDENTIALS, DATA, HOME, NAME, OUT, PLAN
from here import birth, hosts, is_leading, keep, launch, nodes, port, run, started, url

SITE = ["--file", PLAN, "--host", NAME, "--dir", DATA, *(["--credentials", CREDENTIALS] if CREDENTIALS else ["--insecure"])]
# `ledgerline init` refuses to join a cluster that has begun, so the quicker hosts wait for the slower.
INIT_GRACE_S = 5
LOG_TAIL_BYTES = 64 << 10
# The recorder runs several probes for each gateway, all on one thread.
RECORDED_GATEWAYS = 6
WATCH_INTERVAL_S = 10
STORAGE_TOTALS = ("disk_bytes", "copied_bytes_total", "borrowed_bytes_total", "ranges_copying")


def init(*arguments):
    cluster = hashlib.sha256(" ".join(arguments).encode()).hexdigest()[:16]
    plan = subprocess.run([BINARY, "plan", "--cluster", cluster, *arguments], stdout=subprocess.PIPE, text=True)
    if plan.returncode or HOME.exists():
        sys.exit(plan.returncode or f"{HOME} is in use: stop first")
    HOME.mkdir(parents=True)
    with open(PLAN, "w") as file:
        print(plan.stdout, end="", file=file, flush=True)
        os.fsync(file.fileno())
    if is_leading():
        keep("plan", plan.stdout)
    return run("init", *SITE)


def start(*arguments):
    if arguments:
        if init(*arguments):
            return 1
        time.sleep(INIT_GRACE_S)
    is_new = not (DATA / "running.json").exists()
    if not started("supervisor"):
        launch("supervisor", BINARY, "run", *SITE, *os.environ.get("FLEET_RUN", "").split())
    for name, script in (("sampler", "sample.py"), ("echo", "echo.py")):
        if not started(name):
            launch(name, sys.executable, Path(__file__).with_name(script))
    time.sleep(1)
    if not started("supervisor"):
        return log_tail()[-1000:]
    return ledgerline("status", "--wait=120") if is_new else 0


def scale(*arguments):
    cluster = re.search(r'cluster = "(\w+)"', PLAN.read_text())[1]
    PLAN.write_bytes(subprocess.check_output([BINARY, "plan", "--cluster", cluster, *arguments]))
    if is_leading():
        keep("plan", PLAN.read_text())
    return ledgerline("scale", "--file", PLAN)


def bench(command, *arguments):
    gateways, summary = hosts("gateway"), HOME / "summary"
    if NAME not in gateways:
        return 0
    selling = [] if command in ("load", "audit") else ["--save", summary, "--name", NAME]
    gateway = url(NAME) + ("" if os.environ.get("FLEET_TCP") else f"?host={DATA}")
    steer = lambda: "--steer=" + ",".join(f"{host}:{port('balancer')}" for host in gateways)
    options = [steer() if argument == "--steer" else argument for argument in arguments]
    options += [*selling, f"--part={gateways.index(NAME)}/{len(gateways)}"]
    status = run("bench", command, *options, gateway, binary=os.environ.get("FLEET_BENCH") or BINARY)
    if summary.exists():
        keep("bench", json.dumps({"command": " ".join((command, *arguments))} | json.loads(summary.read_text())) + "\n")
        summary.unlink()
    return status


def in_parts(parts: list[str], command: str, *arguments: str) -> int:
    return run(command, "--dir", DATA, f"--part={parts.index(NAME)}/{len(parts)}", *arguments) if NAME in parts else 0


def restore(*arguments):
    return in_parts(hosts("storage"), "restore", *arguments)


def generate(*arguments: str) -> int:
    """Gateways have nothing to do while the cluster is closed."""
    return in_parts(list(dict.fromkeys(hosts("gateway") + hosts("storage"))), "generate", *arguments)


def sql(statement):
    return run("-Xc", statement, url(NAME), binary="psql") if is_leading() else 0


def interrupt():
    end(lambda: started("bench"), signal.SIGTERM)


def disturb(*arguments):
    disturbances.parse(arguments)
    launch("disturbance", sys.executable, disturbances.__file__, *arguments)


def calm():
    end(lambda: started("disturbance") + started("consumer"), signal.SIGTERM)
    if (lines := OUT / f"{NAME}.consumer.gz").exists():
        print(gzip.decompress(lines.read_bytes()).decode(), end="")


def slot(verb="create"):
    return run(*consumer.options(), f"--{verb}-slot", binary="pg_recvlogical") if is_leading() else 0


def consume(delay):
    if is_leading():
        launch("consumer", sys.executable, consumer.__file__, delay)


def record(*options):
    """On one host, since the check of freshness needs one clock."""
    gateways, history = hosts("gateway"), HOME / "history.jsonl"
    if NAME != gateways[-1]:
        return 0
    status = run("faults", "record", *options, "--history", history, *map(url, gateways[-RECORDED_GATEWAYS:]))
    if status and history.exists():
        keep("history", history.read_text())
    return status


def ledgerline(*arguments):
    return run(*arguments, "--dir", DATA) if is_leading() else 0


def reason(metric):
    return metric.split('"')[1]


def watch(seconds: str) -> None:
    for _ in observe(seconds):
        pass


def heal(seconds: str) -> str | None:
    """Times the healing of a machine that is lost meanwhile: from the first sign of that until no replica is missing."""
    lost_at = None
    for status in observe(seconds):
        is_silent = any(it["role"] == "storage" and it["state"] in ("down", "not answering") for it in status["processes"])
        if is_silent and not status["healthy"]:
            lost_at = lost_at or time.monotonic()
        elif lost_at and status["healthy"]:
            line = f"Healed in {time.monotonic() - lost_at:.0f} s."
            print(line, flush=True)
            keep("watch", line + "\n")
            return None
    return f"not healed within {seconds} s" if is_leading() else None


def settle(seconds: str) -> str | None:
    for status in observe(seconds):
        if status["healthy"] and not any("yet to move" in warning for warning in status["warnings"]):
            return None
    return f"not settled within {seconds} s" if is_leading() else None


def observe(seconds: str) -> Iterator[dict[str, Any]]:
    """Yields the status about once a second, on the leading host."""
    began, was_healthy, next_line = time.monotonic(), None, 0
    while is_leading() and (elapsed := time.monotonic() - began) < float(seconds):
        status = json.loads(subprocess.check_output([BINARY, "status", "--json", "--dir", DATA]))
        if status["healthy"] != was_healthy or elapsed >= next_line:
            stores = [process["metrics"] for process in status["processes"] if process["role"] == "storage"]
            stored, copied, borrowed, copying = ([it.get(f"storage_{name}", 0) for it in stores] for name in STORAGE_TOTALS)
            free = min((it["storage_disk_free_bytes"] for it in stores if "storage_disk_free_bytes" in it), default=0)
            metrics = (item for process in status["processes"] for item in process["metrics"].items())
            reasons = [f"{reason(name)} {size / 1e9:.1f}" for name, size in metrics if name.startswith("placement_copy_bytes")]
            line = (
                f"{time.time():.0f} {elapsed:4.0f} s: {sum(stored) / 1e9:.1f} GB stored, {max(stored) / 1e9:.1f} on the fullest, "
                f"{free / 1e9:.1f} free on the tightest; {sum(copied) / 1e9:.1f} GB copied as rows and "
                f"{sum(borrowed) / 1e9:.1f} as files {reasons}, {sum(copying)} ranges to go; "
                f"{next(iter(status['problems']), 'healthy')[:80]}"
            )
            print(line, flush=True)
            keep("watch", line + "\n")
            was_healthy, next_line = status["healthy"], elapsed + WATCH_INTERVAL_S
        yield status
        time.sleep(1)


def log_tail():
    return (HOME / "log").read_text(errors="replace")[-LOG_TAIL_BYTES:] if (HOME / "log").exists() else ""


def logs():
    if log_tail():
        keep("log", log_tail())
        (HOME / "log").write_text("")


def stop():
    calm()
    logs()
    births = {pid: birth(pid) for pid in [*started(), *nodes()]}
    end(lambda: [pid for pid in births if births[pid] and birth(pid) == births[pid]], signal.SIGKILL)
    shutil.rmtree(HOME, ignore_errors=True)


def end(survivors, number):
    disturbances.signal_all(survivors(), number)
    while survivors():
        time.sleep(0.05)


def main(command="", *arguments):
    functions = [start, init, scale, bench, restore, generate, sql, interrupt, disturb, calm, slot, consume, record]
    functions += [ledgerline, watch, heal, settle, logs, stop]
    commands = {it.__name__: it for it in functions}
    if command not in commands:
        return __doc__
    OUT.mkdir(parents=True, exist_ok=True)
    return commands[command](*arguments)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
