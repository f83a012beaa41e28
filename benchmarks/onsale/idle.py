#!/usr/bin/env python3
"""Measures how many cores an idle cluster of the target's width keeps busy, by role."""

import argparse
import time
from pathlib import Path

from cost import cluster, processor_seconds

SETTLING_S = 6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--seconds", type=int, default=8)
    parser.add_argument("--port", default="15432")
    arguments = parser.parse_args()
    options = f"--port {arguments.port} --journals 48 --subscribers 300 --storage-memory 32"
    with cluster(arguments.binary.resolve(), options.split()) as (_, roles):
        time.sleep(SETTLING_S)
        before = processor_seconds(roles)
        time.sleep(arguments.seconds)
        cores = {role: (spent - before[role]) / arguments.seconds for role, spent in processor_seconds(roles).items()}
    print(f"idle: {sum(cores.values()):.3f} cores =", *(f"{role[:3]} {cores[role]:.3f}" for role in sorted(cores)))


if __name__ == "__main__":
    main()
