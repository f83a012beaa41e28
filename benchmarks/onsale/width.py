#!/usr/bin/env python3
"""Measures what width costs: the processor time and the wake-ups of a small cluster whose machines are as crowded as the customer's.

One machine plays all the hosts, on loopback. The first host of storage and the first of followers can have cores of their
own, since a wake-up costs most where the other cores are idle.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, chdir, contextmanager, suppress
from pathlib import Path

from cost import WARM_UP_S, as_shop, call

ROLES = ["gateway"] * 3 + ["storage"] * 3 + ["journal"] * 2 + ["router+checker"] * 2 + ["sequencer"] * 3


@contextmanager
def host(command: list[str]) -> Iterator[int]:
    """Yields the id of the group that its processes are in."""
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, process_group=0) as supervisor:
        try:
            yield supervisor.pid
        finally:
            os.killpg(supervisor.pid, signal.SIGKILL)


def processes(groups: dict[int, str]) -> dict[int, str]:
    """The kind of each process, followed by the mark of its host."""
    kinds = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError, IndexError, KeyError):
            mark, words = groups[os.getpgid(int(process.name))], (process / "cmdline").read_text().split("\0")
            kinds[int(process.name)] = {"node": words[2], "switch": "switch"}[words[1]] + mark
    return kinds


def usage(kinds: dict[int, str]) -> dict[str, list[int]]:
    """For each kind, the nanoseconds on a core, those spent waiting for one, and the number of times that it got one."""
    sums: dict[str, list[int]] = defaultdict(lambda: [0, 0, 0])
    for pid, kind in kinds.items():
        for thread in Path(f"/proc/{pid}/task").glob("*/schedstat"):
            with suppress(OSError):
                sums[kind] = [known + int(more) for known, more in zip(sums[kind], thread.read_text().split(), strict=True)]
    return sums


def sell(arguments: argparse.Namespace, urls: list[str], kinds: dict[int, str], rate: int) -> bool:
    start, seconds = int(time.time()) + 3, arguments.seconds
    words = f"bench peak --rate {rate} --seconds {seconds} --warm-up {WARM_UP_S} --start-at {start} --connections 600"
    command = [arguments.binary, *words.split(), "--pool=lifo", "--threads=1", "--json", "--quiet", *as_shop(urls)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as sale:
        time.sleep(start + WARM_UP_S - time.time())
        before = usage(kinds)
        with subprocess.Popen(arguments.beside, shell=True):
            time.sleep(seconds)
            after = usage(kinds)
        result = json.loads(sale.communicate()[0])
    times = [f"{kind} {result[kind]['p50']}/{result[kind]['p99']};" for kind in ("commit_ms", "read_ms")]
    print(f"{result['commits_per_s']:.0f} commits/s;", *times, f"exit {sale.returncode}")
    for kind in sorted(after):
        busy, queued, turns = (late - early for late, early in zip(after[kind], before[kind], strict=True))
        print(f"  {kind:12} {busy / seconds / 1e9:5.2f} cores {turns / seconds:7.0f} wake-ups/s,",
              f"each {busy / turns / 1e3:4.0f} us after {queued / turns / 1e3:4.0f} us in the queue", flush=True)
    return sale.returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=lambda path: str(Path(path).resolve()))
    parser.add_argument("--rates", type=int, nargs="+", default=[300, 1000], help="commits a second")
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--port", type=int, default=15432)
    parser.add_argument("--sizes", default="--journals 8 --subscribers 30 --checkers 1 --shards 1")
    parser.add_argument("--storage-cores", help="for the first host of storage, whose processes are marked with *")
    parser.add_argument("--journal-cores", help="for the first host of followers, whose processes are marked with +")
    parser.add_argument("--run", default="", help="further options of `ledgerline run`")
    parser.add_argument("--beside", default="true", help="a command to start as each measurement does, such as a profiler")
    arguments = parser.parse_args()
    binary, port = arguments.binary, arguments.port
    names = [f"127.251.{port % 250}.{number + 1}" for number in range(len(ROLES))]
    urls = [f"postgres://ledgerline@{name}:{port}/ledgerline" for name in names[: ROLES.count("gateway")]]
    apart = {ROLES.index("storage"): (arguments.storage_cores, "*"), ROLES.index("journal"): (arguments.journal_cores, "+")}
    os.environ.setdefault("LEDGERLINE_LOG", "error")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as data, chdir(data), ExitStack() as running:
        ports = f"--client-port {port} --balancer-port {port + 1} --console-port {port + 2} --first-node-port {port + 4}"
        hosts = [f"{name},roles={role}" for name, role in zip(names, ROLES, strict=True)]
        Path("cluster.toml").write_text(call(binary, "plan", *hosts, *arguments.sizes.split(), *ports.split()))
        groups = {}
        for number, name in enumerate(names):
            site, (cores, mark) = ["--file", "cluster.toml", "--host", name, "--dir", name], apart.get(number, (None, ""))
            call(binary, "init", *site)
            command = [binary, "run", *site, "--storage-memory=128", "--gateway-cache=0", *arguments.run.split()]
            groups[running.enter_context(host(["taskset", "-c", cores, *command] if cores else command))] = mark
        call(binary, "status", "--dir", names[0], "--wait=60")
        call(binary, "bench", "load", "--accounts=100000", "--events=8", *urls)
        call("psql", urls[0], "-Xc", "CREATE ROLE shop LOGIN; GRANT ALL ON wallets, inventory, seats, orders TO shop")
        passed = [sell(arguments, urls, processes(groups), rate) for rate in arguments.rates]
    sys.exit(not all(passed))


if __name__ == "__main__":
    main()
