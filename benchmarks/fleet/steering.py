#!/usr/bin/env python3
"""Prints CSV of each gateway's weight, share, steal and latency over time, from what host.py left on the hosts.

A share of 1 is an equal part of the reads. A p99 is of single statements inside the gateway, and is the upper bound
of a histogram's bucket. It leaves out a fan's wait for a connection.
"""

import argparse
import csv
import sys
from collections.abc import Iterator
from pathlib import Path
from statistics import fmean
from typing import Any

from report import read, read_samples, start_of

Line = dict[str, Any]


def p99_ms(lines: list[Line], kind: str) -> float | None:
    counts = {bound: count - lines[0][kind][bound] for bound, count in lines[-1][kind].items()}
    return next((float(bound) / 1000 for bound, count in counts.items() if count > 0.99 * counts["+Inf"]), None)


def figures(lines: list[Line]) -> Line:
    """Over the time from the first line to the last."""
    first, *rest = lines
    return {
        "reads_per_s": round((rest[-1]["reads"]["+Inf"] - first["reads"]["+Inf"]) / (rest[-1]["at"] - first["at"])),
        "weight": round(fmean(line["weight"] for line in rest)),
        **{f"{name}_percent": round(fmean(line[name] for line in rest) / first["cores"], 1) for name in ("busy", "steal")},
        **{f"{name}_us": round(fmean(line.get(name, 0) for line in rest)) for name in ("delay", "lateness")},
        "select_p99_ms": p99_ms(lines, "reads"),
        "commit_p99_ms": p99_ms(lines, "commits"),
    }


def rows(directories: list[Path], step: int) -> Iterator[Line]:
    samples = read_samples(directories)
    runs = sorted((run for runs in read(directories, "bench.gz").values() for run in runs), key=start_of)
    for number, run in enumerate(runs):
        start = round(start_of(run)) - 1
        for second in range(0, int(run["seconds"]) - step + 1, step):
            gateways = {}
            for host, by_time in samples.items():
                lines = [by_time[at] for at in range(start + second, start + second + step + 1) if "reads" in by_time.get(at, {})]
                if len(lines) > 1:
                    gateways[host] = figures(lines)
            for host, it in gateways.items():
                share = it["reads_per_s"] / max(1, fmean(other["reads_per_s"] for other in gateways.values()))
                yield {"run": number, "second": second, "gateway": host, "share": round(share, 2), **it}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path, help="searched to any depth")
    parser.add_argument("--step", type=int, default=5, help="seconds for each row")
    options = parser.parse_args()
    table = list(rows(options.directories, options.step))
    if not table:
        sys.exit("no gateway has samples from a run")
    writer = csv.DictWriter(sys.stdout, list(table[0]), lineterminator="\n")
    writer.writeheader()
    writer.writerows(table)


if __name__ == "__main__":
    main()
