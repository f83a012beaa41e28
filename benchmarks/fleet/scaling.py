#!/usr/bin/env python3
"""Draws benchmarks/results/scaling.csv: for each cluster, the most that peak made, and the most within 100 ms."""

import csv
from collections import defaultdict
from pathlib import Path

import matplotlib.pyplot as plt

RESULTS = Path(__file__).resolve().parents[1] / "results"
TARGET = 150_000
# From "One machine" in docs/results.md, all on 32 cores and with no limit on latency.
ONE_MACHINE = {"Ledgerline": 8296, "PostgreSQL": 2353, "version 0.1": 1157}

most, within = defaultdict(float), defaultdict(float)
for step in csv.DictReader((RESULTS / "scaling.csv").open()):
    if "cold" not in step["layout"]:
        cores, commits = int(step["cores"]), float(step["commits_per_s"])
        most[cores] = max(most[cores], commits)
        if step["within_100_ms"] == "True":
            within[cores] = max(within[cores], commits)

plt.rcParams.update({"svg.fonttype": "none", "axes.spines.top": False, "axes.spines.right": False})
figure, panel = plt.subplots(figsize=(8, 5), layout="constrained")
panel.loglog(*zip(*most.items()), "o", fillstyle="none", markersize=9, label="best step, at any latency")
panel.loglog(*zip(*within.items()), "o", label="best step with every p99 within 100 ms")
panel.loglog([32] * len(ONE_MACHINE), ONE_MACHINE.values(), "s", color="0.4", label="one machine")
for name, commits in ONE_MACHINE.items():
    panel.annotate(name, (32, commits), xytext=(-7, -3), textcoords="offset points", ha="right", fontsize=8)
panel.axhline(TARGET, color="0.7", label="target")
panel.set(xlabel="cores, the load generators' included", ylabel="commits/s of peak", xlim=(18, 1000))
panel.set_xticks([32, 64, 128, 256, 512], minor=False)
for axis in (panel.xaxis, panel.yaxis):
    axis.set_major_formatter("{x:,.0f}")
    axis.set_minor_formatter("")
panel.legend(frameon=False, loc="lower right")
figure.savefig(RESULTS / "scaling.svg")
