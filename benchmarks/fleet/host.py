#!/usr/bin/env python3
"""One host's share of a trial on many machines. Run each command on all hosts at once, with the same arguments.

  start [PLAN_ARGUMENT...]  Run this host's processes, and wait until the cluster is healthy. With the arguments
                            of `ledgerline plan`, init first. Without, come back after a crash
  init PLAN_ARGUMENT...     Prepare the disk. Do this apart from start if hosts may begin seconds apart
  bench BENCH_ARGUMENT...   Beside each gateway, run one part of `ledgerline bench`
  ledgerline ARGUMENT...    On the leading host, run status, verify or the like
  stop                      End what this script started, and delete the data

The leading host is the first that has a gateway. It prints the results, and the others only their errors.

  FLEET_DIR          where to make the directory for this host's data (default: .)
  FLEET_OUT          where results go, which are small (default: out)
  FLEET_HOST         this host's name in the plan (default: its host name)
  FLEET_CREDENTIALS  what `ledgerline certificates` made. Without it anyone can connect
  FLEET_TCP          if set, the benchmark calls its gateway by TCP and not by its Unix socket
  LEDGERLINE         the binary (default: target/release/ledgerline)
"""

import contextlib
import gzip
import hashlib
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

NAME = os.environ.get("FLEET_HOST") or socket.gethostname()
HOME = Path(os.environ.get("FLEET_DIR", "."), f"fleet-{NAME}").absolute()
OUT = Path(os.environ.get("FLEET_OUT", "out")).absolute()
CREDENTIALS = os.environ.get("FLEET_CREDENTIALS")
BINARY = os.environ.get("LEDGERLINE") or Path(__file__).resolve().parents[2] / "target/release/ledgerline"
PLAN, DATA = HOME / "cluster.toml", HOME / "data"
SITE = ["--file", PLAN, "--host", NAME, "--dir", DATA] + (["--credentials", CREDENTIALS] if CREDENTIALS else ["--insecure"])
# `ledgerline init` refuses to join a cluster that has begun, so the quicker hosts wait for the slower.
INIT_GRACE_S = 5
LOG_TAIL_BYTES = 16 << 10


def hosts(role=""):
    return re.findall(rf'host = "([^"]+)".*run = .*{role}', PLAN.read_text())


def is_leading():
    return hosts("gateway")[0] == NAME


def url(host):
    port = re.search(r"clients = (\d+)", PLAN.read_text())[1]
    return f"postgres://ledgerline@{host}:{port}/ledgerline" + ("" if os.environ.get("FLEET_TCP") else f"?host={DATA}")


def run(*arguments):
    """Runs the binary. What it prints is kept in the results too."""
    password = {"PGPASSWORD": Path(CREDENTIALS, "password").read_text().strip()} if CREDENTIALS else {}
    pipes = dict(stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    with subprocess.Popen([BINARY, *arguments], env=os.environ | password, **pipes) as process:
        with open(OUT / f"{NAME}.txt", "a", buffering=1) as transcript:
            print(f"$ {time.time():.0f}", *sys.argv[1:], file=transcript)
            for line in process.stdout:
                transcript.write(line)
                print(line, end="", flush=True)
    return process.returncode


def keep(kind, text):
    with gzip.open(OUT / f"{NAME}.{kind}.gz", "at") as results:
        results.write(text)


def launch(name, *command):
    """In the background, until `stop`."""
    with open(HOME / "log", "a") as log:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
    (HOME / f"{name}.pid").write_text(f"{process.pid} {birth(process.pid)}")


def birth(pid):
    """Tells a process from a later one with the same id. None once it has ended."""
    with contextlib.suppress(OSError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return None if fields[0] == "Z" else fields[19]


def launched(pattern):
    records = [path.read_text().split() for path in HOME.glob(f"{pattern}.pid")]
    return [int(record[0]) for record in records if record and birth(record[0]) == record[-1]]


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
    if not launched("supervisor"):
        launch("supervisor", BINARY, "run", *SITE)
    if is_new and is_leading():
        return ledgerline("status", "--wait=120")
    time.sleep(1)
    return 0 if launched("supervisor") else (HOME / "log").read_text()[-1000:]


def bench(command, *arguments):
    gateways, summary = hosts("gateway"), HOME / "summary"
    if NAME not in gateways:
        return 0
    saving = [] if command in ("load", "audit") else ["--save", summary]
    status = run("bench", command, *arguments, *saving, f"--part={gateways.index(NAME)}/{len(gateways)}", url(NAME))
    if summary.exists():
        keep("bench", summary.read_text())
        summary.unlink()
    return status


def ledgerline(*arguments):
    return run(*arguments, "--dir", DATA) if is_leading() else 0


def stop():
    for pid in launched("*"):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(pid, signal.SIGKILL)
    while launched("*"):
        time.sleep(0.05)
    if (HOME / "log").exists():
        keep("log", (HOME / "log").read_text(errors="replace")[-LOG_TAIL_BYTES:])
    shutil.rmtree(HOME, ignore_errors=True)


def main(command="", *arguments):
    commands = {it.__name__: it for it in (init, start, bench, ledgerline, stop)}
    if command not in commands:
        return __doc__
    OUT.mkdir(parents=True, exist_ok=True)
    return commands[command](*arguments)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
