#!/usr/bin/env python3
"""usage: switch-variants.py DIRECTORY RUN VARIANTS

Prints CSV with a row for each variant of a run with switch-variants.patch. Latencies are medians over the variant's seconds.
"""

import sys
from pathlib import Path
from statistics import median

sys.path.append(str(Path(__file__).resolve().parents[2] / "benchmarks/fleet"))
from report import echo_ms, read, read_samples, round_trip, start_of, usage

directories, variants = [Path(sys.argv[1])], int(sys.argv[3])
run = sorted((run for runs in read(directories, "bench.gz").values() for run in runs), key=start_of)[int(sys.argv[2])]
samples, first, last = read_samples(directories), start_of(run), start_of(run) + run["seconds"] - 1
for variant in range(variants):
    # A variant's first moments are left out, while the switches settle.
    seconds = [it for it in run["timeline"] if first <= start_of(it) <= last and 0.3 <= start_of(it) % (3 * variants) - 3 * variant <= 2.1]
    window = [at for at in range(int(first) + 1, int(last)) if at // 3 % variants == variant and at % 3]
    used = usage(samples, window, run["commits_per_s"])
    row: dict[str, float] = {"variant": variant, "seconds": len(seconds)}
    row |= {f"{kind}_{rank}": median(it[f"{kind}_ms"][rank] for it in seconds) for kind in ("commit", "read") for rank in ("p50", "p99")}
    row |= {stage: used["waits"][stage]["mean_ms"] for stage in ("snapshot", "claim", "receipt", "lookup", "switch/paced")}
    row |= round_trip(samples, window) | {"echo": echo_ms(directories, window)["p50"]}
    packets = [host["packets"] / 1000 for host in used["hosts"].values()]
    row |= {"median_kpackets": median(packets), "most_kpackets": max(packets), "switch_cores": used["roles"]["switch"]["cores"]}
    row["busy_cores"] = sum(host["cores"] * host["busy"] for host in used["hosts"].values()) / 100
    if variant == 0:
        print(",".join(row))
    print(",".join(f"{value:.3g}" for value in row.values()))
