#!/usr/bin/env python3
"""Draws the p99s of `run.py journals`, one CSV file for each rule. Needs matplotlib.

    plot.py OUT.svg "wait for all=a.csv" "cuts=b.csv"
"""

import csv
import sys

import matplotlib.pyplot as plt

PAUSES = [f"{kind} {ms}" for kind in ("leader", "whole") for ms in (50, 500, 5000)]
COLOURS = ("#c4542c", "#2a6fb0", "#7fb2dd")


def main(out, *series):
    plt.rcParams.update({"svg.fonttype": "none", "axes.spines.top": False, "axes.spines.right": False})
    figure, panels = plt.subplots(2, sharex=True, figsize=(9, 6), layout="constrained")
    width = 0.8 / len(series)
    for index, (label, path) in enumerate(argument.split("=") for argument in series):
        with open(path) as lines:
            rows = list(csv.DictReader(line for line in lines if not line.startswith("#")))
        for panel, kind in zip(panels, ("commit", "read")):
            column = f"{kind}_p99"
            calm = sorted(float(row[column]) for row in rows if row["run"] == "undisturbed")
            heights = [calm[len(calm) // 2]] + [float(row[column]) for row in rows if row["run"] in PAUSES]
            places = [place + (index + 0.5) * width - 0.4 for place in range(len(heights))]
            bars = panel.bar(places, heights, width * 0.92, label=label, color=COLOURS[index])
            panel.bar_label(bars, fmt="%.0f", fontsize=8)
            panel.set_ylabel(f"{kind} p99, ms")
    panels[0].set(yscale="log", ylim=(1, None), title="48 journals, each paused 1% of the time")
    panels[0].legend(frameon=False, loc="upper left")
    panels[1].set_xticks(range(7), ["undisturbed"] + [pause.replace(" ", "\n") + " ms" for pause in PAUSES])
    figure.savefig(out)


if __name__ == "__main__":
    main(*sys.argv[1:])
