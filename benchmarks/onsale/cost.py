#!/usr/bin/env python3
"""Measures one binary as an ordinary role: the on-sale's rates and processor time, and then the shops.

Run it on two binaries in turn to see what a change costs. It fails if any sale, trial or audit does.
"""

import argparse
import hashlib
import json
import re
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

HERE = Path(__file__).resolve().parent
APPLICATIONS = HERE.parent / "applications"
WARM_UP_S = 2


def call(*words: object) -> str:
    return subprocess.check_output([str(word) for word in words], text=True)


@contextmanager
def cluster(binary: Path, options: list[str]) -> Iterator[tuple[list[str], dict[int, str]]]:
    """Starts an empty cluster that has the role `shop`. Yields the superuser's URLs and each process's role."""
    with tempfile.TemporaryDirectory() as data, tempfile.TemporaryFile("w+") as log:
        command = [str(binary), "up", "--dir", data, *options]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True) as up:
            try:
                urls = next((line for line in up.stdout or [] if line.startswith("ready ")), "").split()[1:]
                if not urls:
                    log.seek(0)
                    sys.exit(f"the cluster did not start: {log.read()[-600:]}")
                call("psql", urls[0], "-Xc", "CREATE ROLE shop LOGIN CREATEDB")
                status = subprocess.run([binary, "status", "--dir", data, "--json"], capture_output=True, check=False)
                yield urls, {it["pid"]: it["role"] for it in json.loads(status.stdout)["processes"]}
            finally:
                up.terminate()


def as_shop(urls: list[str]) -> list[str]:
    return [re.sub("//([^@/]*@)?", "//shop@", url) for url in urls]


def processor_seconds(roles: dict[int, str]) -> dict[str, float]:
    spent: dict[str, float] = defaultdict(float)
    for pid, role in roles.items():
        # Linux's id for a process's clock, as clock_getcpuclockid(3) gives it.
        spent[role] += time.clock_gettime((~pid << 3) | 2)
    return spent


def sell(binary: Path, urls: list[str], roles: dict[int, str], mix: str, connections: int, seconds: int) -> bool:
    """Runs a closed loop and prints its figures. Returns whether the sale and its audit passed."""
    start = int(time.time()) + 3 + connections // 2048
    words = f"bench {mix} --connections {connections} --seconds {seconds} --warm-up {WARM_UP_S} --start-at {start}"
    with subprocess.Popen([binary, *words.split(), "--json", "--quiet", *as_shop(urls)], stdout=subprocess.PIPE) as sale:
        time.sleep(start + WARM_UP_S - time.time())
        before = processor_seconds(roles)
        time.sleep(seconds)
        after = processor_seconds(roles)
        output = sale.communicate()[0]
    if not output:
        return False
    result = json.loads(output)
    rate = result["commits_per_s"]
    cost = {role: 1e6 * (after[role] - before[role]) / seconds / rate for role in sorted(after)}
    disagreements = sum(len(found) for found in result["audit"].values() if isinstance(found, list))
    print(f"{mix} x{connections}: {rate:.0f} commits/s, {result['reads_per_s']:.0f} reads/s;",
          *(f"{kind} {result[kind]['p50']}/{result[kind]['p99']};" for kind in ("commit_ms", "read_ms") if result.get(kind)),
          f"us {sum(cost.values()):.0f} =", *(f"{role[:3]} {spent:.0f}" for role, spent in cost.items()),
          f"; {disagreements} wrong in {result['audit']['orders']} orders, exit {sale.returncode}", flush=True)
    return sale.returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--accounts", type=int, default=1_000_000)
    parser.add_argument("--events", type=int, default=40)
    parser.add_argument("--seconds", type=int, default=8, help="measured in each sale and trial")
    parser.add_argument("--rate", type=int, help="also sells peak in an open loop, at so many commits a second")
    parser.add_argument("--connections", type=int, nargs="+", default=[1024], help="of each closed loop of peak")
    parser.add_argument("--up", default="", help="further options of `ledgerline up`, as in --up='--beat 8'")
    parser.add_argument("--port", default="15432")
    parser.add_argument("--shops", nargs="*", default=["box-office", "storefront"])
    arguments = parser.parse_args()
    binary, seconds, port = arguments.binary.resolve(), arguments.seconds, ["--port", arguments.port, *arguments.up.split()]
    print("sha256", hashlib.sha256(binary.read_bytes()).hexdigest()[:12], flush=True)

    with cluster(binary, [*port, "--gateway-cache", "0"]) as (urls, roles):
        call(binary, "bench", "load", "--accounts", arguments.accounts, "--events", arguments.events, *urls)
        call("psql", urls[0], "-Xc", "GRANT SELECT, INSERT, UPDATE, DELETE ON wallets, inventory, seats, orders TO shop")
        stock = f"-D hot=0 -D accounts={arguments.accounts} -D events={arguments.events}".split()
        for name, script in ("checkout", "checkout.pgbench"), ("read", "browse.pgbench"):
            alone = call("pgbench", "-nM", "prepared", "-T", seconds // 2, *stock, "-f", HERE / script, as_shop(urls)[0])
            print(f"{len(urls)} gateways; a lone {name}:", *re.findall("latency average = (.*)", alone), flush=True)
        sales = [*(("peak", count, seconds) for count in arguments.connections), ("hot", 512, seconds // 2)]
        if arguments.rate:
            sales.insert(0, (f"peak --rate {arguments.rate}", 1024, seconds))
        passed = [sell(binary, urls, roles, *sale) for sale in sales]
    for shop in arguments.shops:
        with cluster(binary, port) as (urls, _):
            options = ["--more", f"{APPLICATIONS}/held-out", "-w", shop, "-c", "usual", "-s", str(seconds)]
            command = [f"{APPLICATIONS}/run", f"it={','.join(as_shop(urls))}", *options]
            trial = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
            print(*trial.stdout.partition("\n")[0].split(), flush=True)
            passed.append(trial.returncode == 0)
    sys.exit(not all(passed))


if __name__ == "__main__":
    main()
