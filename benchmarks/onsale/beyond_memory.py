#!/usr/bin/env python3
"""Sells at a steady rate on stores that hold ten times their memory, and compares the seconds with and without compaction."""

import argparse
import json
import subprocess
import sys
import time
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from statistics import median

from cost import WARM_UP_S, as_shop, call, cluster, processor_seconds

# A second counts as one of compaction if that took this much processor time.
LEAST_COMPACTION_S = 0.1


def compaction_seconds(stores: list[int]) -> float:
    spent = 0
    for thread in (thread for pid in stores for thread in Path(f"/proc/{pid}/task").iterdir()):
        with suppress(OSError):
            if (thread / "comm").read_text().startswith("rocksdb:low"):
                spent += int((thread / "schedstat").read_text().split()[0])
    return spent / 1e9


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=lambda path: Path(path).resolve())
    parser.add_argument("--rate", type=int, default=2000, help="commits a second")
    parser.add_argument("--seconds", type=int, default=40)
    parser.add_argument("--memory", type=int, default=32, help="of each of three stores, in MB")
    parser.add_argument("--history", type=int, default=1_000_000, help="orders, of about 320 bytes with their index entries")
    parser.add_argument("--port", default="15432")
    arguments = parser.parse_args()
    binary, seconds = arguments.binary, arguments.seconds
    options = f"--port {arguments.port} --subscribers 3 --storage-memory {arguments.memory} --gateway-cache 0"
    with cluster(binary, options.split()) as (urls, roles):
        call(binary, "bench", "load", "--accounts=200000", "--events=12", f"--history={arguments.history}", *urls)
        call("psql", urls[0], "-Xc", "GRANT SELECT, INSERT, UPDATE, DELETE ON wallets, inventory, seats, orders TO shop")
        start, stores = int(time.time()) + 3, [pid for pid, role in roles.items() if role == "storage"]
        words = f"bench peak --rate {arguments.rate} --seconds {seconds} --warm-up {WARM_UP_S} --start-at {start}"
        command = [binary, *words.split(), "--connections=512", "--json", "--quiet", *as_shop(urls)]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as sale:
            compaction, storage = [], []
            for second in range(seconds + 1):
                time.sleep(max(start + WARM_UP_S + second - time.time(), 0))
                compaction.append(compaction_seconds(stores))
                storage.append(processor_seconds(roles)["storage"])
            result = json.loads(sale.communicate()[0])
    rate, groups = result["commits_per_s"], dict[bool, list[float]]({True: [], False: []})
    for (before, after), second in zip(pairwise(compaction), result["timeline"][WARM_UP_S:], strict=False):
        groups[after - before >= LEAST_COMPACTION_S].append(second["commit_ms"]["p99"] if second["commit_ms"] else 1000)
    print(f"{rate:.0f} commits/s;", *(f"{kind} {result[kind]['p50']}/{result[kind]['p99']};" for kind in ("commit_ms", "read_ms")),
          f"storage {1e6 * (storage[-1] - storage[0]) / seconds / rate:.0f} us,",
          f"compaction {1e6 * (compaction[-1] - compaction[0]) / seconds / rate:.0f}; median/worst p99 of",
          *(f"{len(p99s)} s {'with' if compacts else 'without'} {median(p99s):.0f}/{max(p99s):.0f}"
            for compacts, p99s in groups.items() if p99s))
    sys.exit(sale.returncode)


if __name__ == "__main__":
    main()
