#!/usr/bin/env python3
"""Draws the output of `run.py journals` or `run.py steady`, one CSV file for each build. Needs matplotlib.

    plot.py journals OUT.svg "wait for all=a.csv" "cuts=b.csv"
"""

import csv
import sys

import matplotlib.pyplot as plt

PAUSES = [f"{kind} {ms}" for kind in ("leader", "whole") for ms in (50, 500, 5000)]
COLOURS = ("#c4542c", "#2a6fb0", "#7fb2dd")


def journals(series):
    figure, panels = plt.subplots(2, sharex=True, figsize=(9, 6), layout="constrained")
    width = 0.8 / len(series)
    for index, (label, rows) in enumerate(series):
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
    return figure


def steady(series):
    figure, panels = plt.subplots(1, 3, figsize=(9, 3), layout="constrained")
    titles = {"storage_mib": "storage's memory", "journal_mib": "journals' memory", "journal_disk_mib": "journals' disk"}
    for panel, (column, title) in zip(panels, titles.items()):
        for (label, rows), colour in zip(series, COLOURS):
            minutes, sizes = zip(*((int(row["second"]) / 60, int(row[column])) for row in rows))
            panel.plot(minutes, sizes, label=label, color=colour)
        panel.set(title=f"{title}, MiB", xlabel="minute", ylim=(0, None))
    panels[0].legend(frameon=False, loc="lower right")
    return figure


def read(path):
    with open(path) as lines:
        return list(csv.DictReader(line for line in lines if not line.startswith("#")))


def main(experiment, out, *series):
    plt.rcParams.update({"svg.fonttype": "none", "axes.spines.top": False, "axes.spines.right": False})
    series = [(label, read(path)) for label, path in (argument.split("=") for argument in series)]
    {"journals": journals, "steady": steady}[experiment](series).savefig(out)


if __name__ == "__main__":
    main(*sys.argv[1:])
