#!/usr/bin/env python3
"""Times bare round trips from many askers to a few answerers, by rate and by beat. Build beat.c first.

Start `run` on every host with the same arguments, and keep what it prints. The hosts' clocks must agree.
Then `report` joins those files into CSV, with a row for each round. Rates and packets are those of one answerer.
"""

import argparse
import csv
import json
import random
import subprocess
import sys
import time
from collections import defaultdict
from itertools import accumulate, product
from pathlib import Path
from statistics import mean, median
from typing import Any

from here import NAME

# Between rounds, so that the last chains can finish.
PAUSE_S = 1


def counters() -> dict[str, float]:
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    tcp = dict(zip(names, values, strict=True))
    devices = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    busy = user + nice + system + irq + softirq
    ticks = {"busy": busy, "steal": steal, "ticks": busy + steal + idle + iowait}
    packets = {f"packets {device[0]}": int(device[2]) + int(device[10]) for device in devices}
    return {"at": time.time(), "resent": int(tcp["RetransSegs"]), **ticks, **packets}


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def run(options: argparse.Namespace) -> None:
    rounds = []
    for repeat in range(options.repeats):
        # Shuffled alike on every host, so that a bad minute does not fall on one beat or one rate.
        cases = list(product(options.rates, options.beats))
        random.Random(repeat).shuffle(cases)
        rounds += cases
    answerer = subprocess.Popen([options.probe, "answer", NAME, options.port]) if NAME in options.answerers else None
    try:
        for number, (rate, beats) in enumerate(rounds):
            start = options.start_at + number * (options.seconds + PAUSE_S)
            line = {"host": NAME, "start": start, "rate": rate, "beats": beats, "seconds": options.seconds}
            sleep_until(start)
            before = counters()
            if answerer:
                sleep_until(start + options.seconds)
            else:
                share = rate * len(options.answerers) / options.askers
                arguments = [options.port, str(share), *beats.split("/"), str(options.seconds), *options.answerers]
                line |= json.loads(subprocess.check_output([options.probe, "ask", *arguments]))
            used = {name: count - before[name] for name, count in counters().items()}
            line |= {name: 100 * used[name] / used["ticks"] for name in ("busy", "steal")}
            line |= {"packets": used[f"packets {options.device}"] / used["at"], "resent": used["resent"]}
            print(json.dumps(line, separators=(",", ":")), flush=True)
    finally:
        if answerer:
            time.sleep(PAUSE_S)
            answerer.kill()


def latency(askers: list[dict[str, Any]], kind: str) -> dict[str, float]:
    buckets = sorted(bucket for asker in askers for bucket in asker[kind])
    ranks = list(accumulate(count for _, count in buckets))
    figures = {"mean": sum(us * count for us, count in buckets) / ranks[-1]}
    for percent in (50, 99):
        figures[f"p{percent}"] = next(us for (us, _), rank in zip(buckets, ranks, strict=True) if 100 * rank >= percent * ranks[-1])
    return {f"{kind}_{name}_ms": round(us / 1000, 2) for name, us in figures.items()}


def row(hosts: list[dict[str, Any]]) -> dict[str, Any]:
    askers, answerers = [it for it in hosts if "trip" in it], [it for it in hosts if "trip" not in it]
    first = hosts[0]
    asker_beat, answerer_beat = first["beats"].split("/")
    return {
        "start": round(first["start"]),
        "askers": len(askers),
        "asker_beat_us": asker_beat,
        "answerer_beat_us": answerer_beat,
        "offered_per_s": first["rate"],
        "answered_per_s": round(sum(count for it in askers for _, count in it["trip"]) / first["seconds"] / len(answerers)),
        "packets_per_s": round(mean(it["packets"] for it in answerers)),
        **latency(askers, "trip"),
        **latency(askers, "chain"),
        "median_asker_chain_p99_ms": round(median(latency([it], "chain")["chain_p99_ms"] for it in askers), 2),
        "unfinished_chains": sum(it["unfinished"] for it in askers),
        "resent_segments": sum(it["resent"] for it in hosts),
        **{
            f"{side}_{name}_{summary.__name__}_percent": round(summary([it[name] for it in group]), 1)
            for side, group in (("answerer", answerers), ("asker", askers))
            for name in ("busy", "steal")
            for summary in (median, max)
        },
    }


def report(options: argparse.Namespace) -> None:
    rounds = defaultdict(list)
    for path in options.files:
        for line in map(json.loads, path.read_text().splitlines()):
            rounds[line["start"]].append(line)
    rows = [row(rounds[start]) for start in sorted(rounds)]
    writer = csv.DictWriter(sys.stdout, list(rows[0]), lineterminator="\n")
    writer.writeheader()
    writer.writerows(rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    runner = commands.add_parser("run")
    runner.set_defaults(command=run)
    runner.add_argument("--probe", required=True, help="the program built from beat.c")
    runner.add_argument("--start-at", type=float, required=True, help="Unix time")
    runner.add_argument("--answerers", nargs="+", required=True, help="hosts; this one is FLEET_HOST, or its host name")
    runner.add_argument("--askers", type=int, required=True, help="how many other hosts take part")
    runner.add_argument("--device", required=True, help="the network device whose packets to count, in and out")
    runner.add_argument("--port", default="12000")
    runner.add_argument("--rates", nargs="+", type=int, default=[1000, 4000, 8000, 12000, 18000, 27000, 40000, 80000])
    beats = ["0/0", "1000/0", "2000/0", "4000/0", "1000/1000", "2000/2000", "4000/4000"]
    runner.add_argument("--beats", nargs="+", default=beats, help="the asker's and the answerer's, in microseconds")
    runner.add_argument("--seconds", type=float, default=3)
    runner.add_argument("--repeats", type=int, default=2)
    reporter = commands.add_parser("report")
    reporter.set_defaults(command=report)
    reporter.add_argument("files", nargs="+", type=Path)
    options = parser.parse_args()
    options.command(options)


if __name__ == "__main__":
    main()
