#!/usr/bin/env python3
"""Measures what width costs: the processor time and the wake-ups of a small cluster whose machines are as crowded as the target's.

One machine of 32 cores plays all the hosts. On loopback the switches have no beat, so for a fleet's figures put each host
in a network namespace with a round trip of 2 ms, and give --network and --enter.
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
from itertools import accumulate, pairwise
from math import ceil
from pathlib import Path
from statistics import mean

from cost import WARM_UP_S, call

URL = "postgres://ledgerline@{}.{}:{}/ledgerline"
GATEWAYS, BUYERS = 9, 6
# Each host's role, and how many of 32 cores it has.
HOSTS = [("gateway", 2)] * GATEWAYS + [("storage", 3)] * 3 + [("journal", 0.75)] * 2
HOSTS += [("router", 0.5)] * 2 + [("checker", 0.5)] * 2 + [("sequencer", 0.5)] * 3


@contextmanager
def host(command: list[str]) -> Iterator[int]:
    """Yields the id of the group that its processes are in."""
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, process_group=0) as supervisor:
        try:
            yield supervisor.pid
        finally:
            os.killpg(supervisor.pid, signal.SIGKILL)


def processes(groups: dict[int, str]) -> dict[int, str]:
    """The kind of each process. A switch's names the role of its host."""
    kinds = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError, IndexError, KeyError):
            role, words = groups[os.getpgid(int(process.name))], (process / "cmdline").read_text().split("\0")
            kinds[int(process.name)] = {"node": words[2], "switch": f"switch/{role[:3]}"}[words[1]]
    return kinds


def usage(kinds: dict[int, str]) -> dict[str, list[int]]:
    """For each kind, the nanoseconds on a core, those spent waiting for one, and the number of times that it got one."""
    sums: dict[str, list[int]] = defaultdict(lambda: [0, 0, 0])
    for pid, kind in kinds.items():
        for thread in Path(f"/proc/{pid}/task").glob("*/schedstat"):
            with suppress(OSError):
                sums[kind] = [known + int(more) for known, more in zip(sums[kind], thread.read_text().split(), strict=True)]
    return sums


def sell(arguments: argparse.Namespace, enters: list[list[str]], kinds: dict[int, str], rate: int) -> bool:
    start, seconds = int(time.time()) + 5, arguments.seconds
    words = f"""bench peak --rate {rate} --seconds {seconds} --warm-up {WARM_UP_S} --start-at {start} --connections {rate // 10 + 20}
        --buyers {BUYERS} --pool lifo --threads 1 --json --quiet""".split()
    urls = [URL.format(arguments.network, part + 1, arguments.port) for part in range(GATEWAYS)]
    commands = [[*enters[part], arguments.binary, *words, f"--part={part}/{GATEWAYS}", url] for part, url in enumerate(urls)]
    sales = [subprocess.Popen(command, stdout=subprocess.PIPE) for command in commands]
    time.sleep(start + WARM_UP_S - time.time())
    before = usage(kinds)
    time.sleep(start + WARM_UP_S + seconds - time.time())
    after = usage(kinds)
    parts = [json.loads(sale.communicate()[0]) for sale in sales]
    times = [f"{kind} {mean(part[kind]['p50'] for part in group):.1f}/{mean(part[kind]['p99'] for part in group):.1f};"
             for kind, group in (("commit_ms", parts[:BUYERS]), ("read_ms", parts[BUYERS:]))]
    used = {kind: [(late - early) / seconds for late, early in zip(after[kind], before[kind], strict=True)] for kind in after}
    print(f"{sum(part['commits_per_s'] for part in parts):.0f} commits/s;", *times, "cores (thousands of wake-ups/s):",
          *(f"{kind} {busy / 1e9:.2f} ({turns / 1e3:.1f})" for kind, (busy, _, turns) in sorted(used.items())), flush=True)
    return all(sale.returncode == 0 for sale in sales)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=lambda path: str(Path(path).resolve()))
    parser.add_argument("--rates", type=int, nargs="+", default=[2000, 4000], help="commits a second")
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--port", type=int, default=15432)
    parser.add_argument("--sizes", default="--journals 24 --subscribers 60 --checkers 1 --shards 1")
    parser.add_argument("--network", default="127.251.0", help="host N, counted from 1, has this address and then .N")
    parser.add_argument("--enter", default="", help="what runs a command on host {}, such as 'ip netns exec host-{}'")
    parser.add_argument("--run", default="", help="further options of `ledgerline run`")
    arguments = parser.parse_args()
    binary, port, cores = arguments.binary, arguments.port, sorted(os.sched_getaffinity(0))
    names, enters = [f"{arguments.network}.{number + 1}" for number in range(len(HOSTS))], []
    for number, (start, end) in enumerate(pairwise(accumulate((share * len(cores) / 32 for _, share in HOSTS), initial=0.0))):
        own = ",".join(map(str, cores[int(start) : ceil(end)]))
        enters.append([*arguments.enter.format(number + 1).split(), "taskset", "-c", own])
    os.environ.setdefault("LEDGERLINE_LOG", "error")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as data, chdir(data), ExitStack() as running:
        ports = f"--client-port {port} --balancer-port {port + 1} --console-port {port + 2} --first-node-port {port + 4}"
        hosts = [f"{name},roles={role}" for name, (role, _) in zip(names, HOSTS, strict=True)]
        Path("cluster.toml").write_text(call(binary, "plan", *hosts, *arguments.sizes.split(), *ports.split()))
        sites, groups = [["--file", "cluster.toml", "--host", name, "--dir", name, "--insecure"] for name in names], {}
        for enter, site in zip(enters, sites, strict=True):
            call(*enter, binary, "init", *site)
        for enter, site, (role, _) in zip(enters, sites, HOSTS, strict=True):
            command = [*enter, binary, "run", *site, "--storage-memory=128", "--gateway-cache=0", *arguments.run.split()]
            groups[running.enter_context(host(command))] = role
        call(*enters[0], binary, "status", "--dir", names[0], "--wait=90")
        call(*enters[0], binary, "bench", "load", "--accounts=100000", "--events=12", URL.format(arguments.network, 1, port))
        passed = [sell(arguments, enters, processes(groups), rate) for rate in arguments.rates]
    sys.exit(not all(passed))


if __name__ == "__main__":
    main()
