#!/usr/bin/env python3
"""Prints where a trial's time went, from what trial.py left on the hosts, as tables in Markdown.

For each step it says when half of the hosts that had a part in it were done, when nine in ten were, and when the last was.
It divides the cores' time until the nine in ten, and says how the last hosts differed. With --between it divides a spell by role.
"""

import argparse
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from statistics import fmean
from typing import Any

from report import ROLES, read, read_samples

Line = dict[str, Any]
Samples = dict[str, dict[int, Line]]

# A host that is done sooner had no part in the step.
LEAST_PART_S = 2
LAST_HOSTS = 3
PARTS = ("computing", "kernel", "outside", "disk", "withheld", "idle")


def divide(lines: list[Line]) -> dict[str, float]:
    """Percentages of the cores' time. `outside` is the part of computing and kernel that none of the trial's processes used."""
    cores = sum(line["cores"] for line in lines)
    busy, kernel, disk, withheld = (sum(line[name] for line in lines) / cores for name in ("busy", "kernel", "iowait", "steal"))
    inside = sum(cpu for line in lines for processes in line["processes"].values() for cpu, _ in processes) / cores
    return dict(zip(PARTS, (busy - kernel, kernel, max(0, busy - inside), disk, withheld, 100 - busy - disk - withheld)))


def cells(lines: list[Line]) -> str:
    return " | ".join(f"{share:.0f}%" for share in divide(lines).values()) if lines else " | " * (len(PARTS) - 1)


def during(samples: dict[int, Line], began: float, ended: float) -> list[Line]:
    return [line for at, line in samples.items() if began <= at < ended]


def role_of(lines: list[Line]) -> str:
    return next((role for role in ROLES if any(role in line["processes"] for line in lines)), "none")


def describe_last(host: str, lines: list[Line]) -> str:
    if not lines:
        return host
    shares = divide(lines)
    return f"{host} ({role_of(lines)}, {shares['computing'] + shares['kernel']:.0f}% busy, {shares['withheld']:.0f}% withheld)"


def by_step(directories: list[Path], samples: Samples) -> Iterator[str]:
    steps: dict[tuple[str, int], dict[str, Line]] = defaultdict(dict)
    for host, lines in read(directories, "steps.gz").items():
        for line in lines:
            steps[line["title"], line["step"]][host] = line
    yield f"| step | began | hosts | half, s | 90% | last | {' | '.join(PARTS)} | the last hosts |"
    yield "|---|" + "--:|" * (5 + len(PARTS)) + "---|"
    for hosts in sorted(steps.values(), key=lambda hosts: min(it["began"] for it in hosts.values())):
        first = min(hosts.values(), key=lambda it: it["began"])
        began = first["began"]
        done = sorted((it["ended"], host) for host, it in hosts.items() if it["ended"] - it["began"] >= LEAST_PART_S)
        if done:
            half, most, last = (done[(len(done) - 1) * percent // 100][0] for percent in (50, 90, 100))
            lines = [line for host in samples for line in during(samples[host], began, most)]
            slowest = ", ".join(describe_last(host, during(samples[host], began, at)) for at, host in done[-LAST_HOSTS:])
            times = " | ".join(f"{at - began:.0f}" for at in (half, most, last))
            yield f"| {first['title'][:40]} | {began:.0f} | {len(done)} | {times} | {cells(lines)} | {slowest} |"


def by_role(samples: Samples, began: float, ended: float) -> Iterator[str]:
    roles: dict[str, list[list[Line]]] = defaultdict(list)
    for lines in filter(None, (during(host, began, ended) for host in samples.values())):
        roles[role_of(lines)].append(lines)
        roles["all"].append(lines)
    yield f"| hosts of | count | {' | '.join(PARTS)} | packets/s, mean and most |"
    yield "|---|" + "--:|" * (2 + len(PARTS))
    for role, hosts in sorted(roles.items(), key=lambda item: item[0] == "all"):
        packets = [fmean(line["packets"] for line in lines) for lines in hosts]
        yield f"| {role} | {len(hosts)} | {cells(sum(hosts, []))} | {fmean(packets):,.0f} and {max(packets):,.0f} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path, help="searched to any depth")
    parser.add_argument("--between", nargs=2, type=int, metavar="UNIX_TIME")
    options = parser.parse_args()
    samples = read_samples(options.directories)
    print(*(by_role(samples, *options.between) if options.between else by_step(options.directories, samples)), sep="\n")


if __name__ == "__main__":
    main()
