#!/usr/bin/env python3
"""Sums up what host.py left on the hosts, for one round of one run. With --out it also draws, with matplotlib."""

import argparse
import csv
import json
import zlib
from collections import Counter, defaultdict
from pathlib import Path
from statistics import fmean as mean, median

P99_MS_MAX = 100
# A fault is over once so many seconds in a row are within that.
CALM_SECONDS = 3
SHOWN = 4
ROLES = ("gateway", "storage", "checker", "router", "journal", "sequencer")
LATENCIES = ("commit", "refusal", "read")
MEASURES = {"busy": "busy %", "steal": "steal %", "lateness": "lateness, us", "packets": "packets/s", "gap": "switch's gap, us"}
TRAFFIC = {"wire_mb": "network, MB/s", "written_mb": "written, MB/s", "disk_reads": "disk reads/s", "disk_read_ms": "their ms/s"}
LINK_COLUMNS = ("data out", "bare out", "data in", "bare in", "repeated")
BUYERS_COMMITS_PER_S = 100


def read(directories, pattern):
    """The JSON lines of each host. A file may have been cut off anywhere."""
    lines = defaultdict(list)
    for path in sorted(path for directory in directories for path in directory.rglob(f"*.{pattern}")):
        data, host = path.read_bytes(), path.name.removesuffix(f".{pattern}")
        if pattern.endswith(".gz"):
            packed, data = data, b""
            while packed:
                member = zlib.decompressobj(zlib.MAX_WBITS | 16)
                data, packed = data + member.decompress(packed), member.unused_data
        lines[host] += map(json.loads, data.split(b"\n")[:-1])
    return lines


def read_samples(directories):
    samples = defaultdict(dict)
    for life, lines in read(directories, "samples.gz").items():
        samples[life.rpartition(".")[0]] |= {line["at"]: line for line in lines}
    return samples


def echo_ms(directories, window):
    """The median and the p99 of the bare round trips between hosts, in the seconds of `window`."""
    lines = [line for lines in read(directories, "echoes.gz").values() for line in lines]
    times = sorted(us / 1000 for line in lines if line["at"] in window for us in line["us"])
    return {"p50": times[len(times) // 2], "p99": times[len(times) * 99 // 100]} if times else None


def start_of(figures):
    return figures["from_unix_ms"] / 1000


def p99(figures, kind):
    return (figures[f"{kind}_ms"] or {}).get("p99")


def recovery_s(timeline, at):
    """From a fault to the end of the last slow second, before a calm. None if the run ended first."""
    end, calm = at, 0
    for second in timeline:
        if start_of(second) + 1 > at and second["offered_per_s"]:
            end, calm = (end, calm + 1) if second["p99_within_100_ms"] else (start_of(second) + 1, 0)
            # A fault may take a moment to tell, and its time may be a little off.
            if calm >= CALM_SECONDS + (2 if end == at else 0):
                return round(end - at, 1)
    return None


def usage(samples, window, commits_per_s):
    """Means over the seconds of `window`: by role, by host, and by the stage at which gateways waited."""
    roles, hosts, stages = defaultdict(lambda: defaultdict(float)), {}, defaultdict(lambda: defaultdict(lambda: [0, 0]))
    for host, lines in samples.items():
        lines = [lines[at] for at in window if at in lines]
        if not lines:
            continue
        cores = lines[0]["cores"]
        hosts[host] = {name: mean(line[name] for line in lines) / cores for name in ("busy", "steal")}
        hosts[host] |= {"packets": mean(line["packets"] for line in lines), "cores": cores}
        hosts[host] |= {name: mean(line.get(name, 0) for line in lines) for name in ("gap", *TRAFFIC)}
        hosts[host]["lateness"] = mean([line["lateness"] for line in lines if "lateness" in line] or [0])
        hosts[host]["roles"] = sorted({role for line in lines for role in line["messages"]})
        for role in {role for line in lines for role in line["processes"]}:
            seconds = [line["processes"].get(role, [[0, 0]]) for line in lines]
            messages = [line["messages"][role] for line in lines if role in line["messages"]] or [[0]]
            row = roles[role]
            row["processes"] += max(map(len, seconds))
            row["cores"] += mean(sum(cpu for cpu, _ in second) for second in seconds) / 100
            row["messages"] += mean(map(sum, messages))
            row["most_messages"] = max(row["most_messages"], mean(map(max, messages)))
            row["most_mib"] = max(row["most_mib"], *(mib for second in seconds for _, mib in second))
            most = mean(max(cpu for cpu, _ in second) for second in seconds) / 100
            if most >= row["most_cores"]:
                row["most_cores"], row["busiest"] = most, host
        for stage, counts in (item for line in lines for item in line["waits"].items()):
            stages[stage][host] = [total + count / len(lines) for total, count in zip(stages[stage][host], counts)]
    for row in roles.values():
        row["us_per_commit"] = row["cores"] * 1e6 / max(1, commits_per_s)
    waits = {}
    for stage, by_host in stages.items():
        count, microseconds = map(sum, zip(*by_host.values()))
        if count:
            worst = max((total / count / 1000, host) for host, (count, total) in by_host.items() if count)
            waits[stage] = {"per_s": count, "mean_ms": microseconds / count / 1000, "worst_ms": worst[0], "host": worst[1]}
    return {"roles": dict(sorted(roles.items(), key=lambda item: -item[1]["cores"])), "hosts": hosts, "waits": waits}


def counts(samples, window):
    """The rate of each counter of each role, over all hosts."""
    totals = defaultdict(lambda: defaultdict(float))
    for lines in samples.values():
        seconds = [lines[at].get("counts", {}) for at in window if at in lines]
        for role in {role for second in seconds for role in second}:
            pages = [second[role] for second in seconds if role in second]
            for name, rate in (item for page in pages for item in page.items()):
                totals[role][name] += rate / len(pages)
    return {role: {name: round(rate) for name, rate in sorted(rates.items())} for role, rates in totals.items()}


def round_trip(samples, window):
    """The mean parts of a lookup in ms. What is left of it is the work of the nodes, and their waits for a core or a turn."""

    def wait_ms(role, stage):
        hosts = [lines for lines in samples.values() if any(role in lines[at]["processes"] for at in window if at in lines)]
        waits = [lines[at]["waits"].get(stage, [0, 0]) for lines in hosts for at in window if at in lines]
        return sum(micros for _, micros in waits) / max(1, sum(count for count, _ in waits)) / 1000

    parts = {
        "beat": wait_ms("gateway", "switch/requests"),
        "wire": wait_ms("storage", "switch/wire"),
        "stream": wait_ms("storage", "stream"),
        "gathering answers": wait_ms("storage", "switch/answers"),
        "local gaps": wait_ms("storage", "switch/local_requests") + wait_ms("gateway", "switch/local_answers"),
    }
    return parts | {"nodes and hand-offs": wait_ms("gateway", "lookup") - sum(parts.values())}


def describe_links(samples, window):
    """The packets of the mean host of each role. A gateway that commits counts as a buyer."""
    roles = defaultdict(list)
    for lines in samples.values():
        for line in (lines[at] for at in window if "links" in lines.get(at, {})):
            is_buyer = line["counts"].get("gateway", {}).get("gateway_commits_total", 0) > BUYERS_COMMITS_PER_S
            present = [role for role in ("gateway", *ROLES) if role in line["processes"]]
            roles["buyer" if is_buyer else next(iter(present), "none")].append(line)
    for role, lines in sorted(roles.items()):
        yield f"packets a second at a {role}'s host: {mean(line['packets'] for line in lines):.0f}; {', '.join(LINK_COLUMNS)}"
        for kind in sorted({kind for line in lines for kind in line["links"]}):
            columns = zip(*(line["links"][kind] for line in lines if kind in line["links"]))
            yield f"  {kind:18}" + "".join(f"{sum(column) / len(lines):7.0f}" for column in columns)


def layout(samples, window):
    """How many hosts there were of each kind."""
    kinds = Counter()
    for line in filter(None, (next((lines[at] for at in window if at in lines), None) for lines in samples.values())):
        roles = [f"{len(line['processes'][role])} {role}" for role in ROLES if role in line["processes"]]
        kinds[f"{line['cores']} cores: {', '.join(roles)}"] += 1
    return dict(kinds)


def describe_usage(used):
    if hosts := used["hosts"]:
        yield "role       count   cores us/commit messages/s | most: MiB messages/s cores"
        for role, it in used["roles"].items():
            total = f"{role:10}{it['processes']:6.0f}{it['cores']:8.1f}{it['us_per_commit']:10.0f}{it['messages']:11.0f}"
            yield f"{total} |{it['most_mib']:10.0f}{it['most_messages']:11.0f}{it['most_cores']:6.2f} {it['busiest']}"
        for name, label in (MEASURES | TRAFFIC).items():
            worst = sorted(hosts, key=lambda host: -hosts[host][name])[:SHOWN]
            worst = ", ".join(f"{host} {hosts[host][name]:.0f} ({'+'.join(hosts[host]['roles'])})" for host in worst)
            yield f"{label}: median {median(host[name] for host in hosts.values()):.0f}; {worst}"
    if used["echo_ms"]:
        yield "a bare echo: p50 {p50:.1f} ms, p99 {p99:.1f} ms".format(**used["echo_ms"])
    for stage, it in sorted(used["waits"].items(), key=lambda item: ("/" in item[0], item[0])):
        yield f"wait for {stage:22}{it['per_s']:9.0f}/s {it['mean_ms']:6.2f} ms; at worst {it['worst_ms']:.2f} ms on {it['host']}"


def describe_spell(directories, window):
    """What the hosts did while no sale ran, as in a load or an audit."""
    samples = read_samples(directories)
    rates = counts(samples, window)
    used = usage(samples, window, rates.get("gateway", {}).get("gateway_commits_total", 0))
    yield f"{sum(host['cores'] * host['busy'] for host in used['hosts'].values()) / 100:.1f} cores busy"
    yield from describe_usage(used | {"echo_ms": echo_ms(directories, window)})
    for role, counters in rates.items():
        yield f"{role}, each second: " + ", ".join(f"{name.removesuffix('_total')} {rate}" for name, rate in counters.items() if rate)


def describe(run, figures, used, faults, pauses):
    hosts, commits = used["hosts"], figures["commits_per_s"]
    latencies = ", ".join(f"{kind} {p99(figures, kind):.1f}" for kind in LATENCIES if p99(figures, kind))
    yield f"{run['command']}: {commits:.0f} commits/s, {figures['reads_per_s']:.0f} reads/s, p99 ms: {latencies}"
    yield from (f"PROBLEM: {problem}" for problem in run["problems"])
    if hosts:
        cores = sum(host["cores"] for host in hosts.values())
        busy = sum(host["cores"] * host["busy"] for host in hosts.values())
        yield f"{figures['seconds']:.0f} s on {len(hosts)} hosts: {busy / 100:.1f} of {cores} cores busy, {commits / cores:.0f} commits/s for each core"
    yield from describe_usage(used)
    yield "a lookup, in ms: " + ", ".join(f"{part} {ms:.2f}" for part, ms in used["lookup_ms"].items())
    for kind, means in sorted(run.get("breakdown", {}).items()) if start_of(figures) == start_of(run) else []:
        stages = ", ".join(f"{stage} {means[f'{stage}_ms']}" for stage in ("queue", "begin", "first", "middle", "end", "retries"))
        yield f"{kind}, in ms: {stages}; {means['contested_percent']:.0f}% contested"
    if pauses and "journal" in used["roles"]:
        share = sum(pauses) / 1000 / figures["seconds"] / used["roles"]["journal"]["processes"]
        yield f"journal replicas were paused {len(pauses)} times, for {share:.2%} of their time"
    offered = [it for it in run["timeline"] if it["offered_per_s"] and start_of(it) >= start_of(figures)]
    slow = [round(start_of(it) - run["began"]) for it in offered[: int(figures["seconds"])] if not it["p99_within_100_ms"]]
    yield f"{len(slow)} seconds had a p99 above {P99_MS_MAX} ms: {' '.join(map(str, slow[:30]))}".removesuffix(": ")
    for fault in faults:
        back = "NOT back before the end" if fault["recovery_s"] is None else f"back after {fault['recovery_s']} s"
        yield f"second {fault['at'] - run['began']:.1f}: {fault['event']}; p99 {back}"


def tabulate(run, samples):
    """A row for each second of the run."""
    roles = sorted({role for lines in samples.values() for line in lines.values() for role in line["processes"]})
    for second in run["timeline"]:
        if second["offered_per_s"] is None and run["offered_per_s"]:
            continue
        # A sampler that has many pages to read misses a second or two, and its next line covers them.
        at = round(start_of(second))
        lines = [line for lines in samples.values() if (line := lines.get(at) or lines.get(at + 1) or lines.get(at + 2))]
        processes = {role: [it for line in lines for it in line["processes"].get(role, [])] for role in roles}
        row = {"second": round(start_of(second) - run["began"], 1)}
        row |= {name: second[name] for name in ("offered_per_s", "commits_per_s", "reads_per_s", "failed")}
        row |= {f"{kind}_p99_ms": p99(second, kind) for kind in LATENCIES}
        row["router_most_mib"] = max((mib for _, mib in processes.get("router", [])), default=None)
        yield row | {f"{role}_cores": sum(cpu for cpu, _ in processes[role]) / 100 for role in roles}


def draw(rows, faults, title, path):
    import matplotlib.pyplot as plt

    def column(name):
        return [float("nan") if row[name] is None else row[name] for row in rows]

    plt.rcParams.update({"svg.fonttype": "none", "axes.spines.top": False, "axes.spines.right": False})
    figure, (commits, latency, memory, cpu) = plt.subplots(4, sharex=True, figsize=(9, 9), layout="constrained")
    seconds = column("second")
    commits.step(seconds, column("offered_per_s"), where="post", label="offered", color="0.7")
    commits.step(seconds, column("commits_per_s"), where="post", label="committed")
    for kind in LATENCIES:
        latency.step(seconds, column(f"{kind}_p99_ms"), where="post", label=kind)
    latency.axhline(P99_MS_MAX, color="0.7")
    memory.plot(seconds, column("router_most_mib"), label="largest router")
    roles = sorted((name for name in rows[0] if name.endswith("_cores")), key=lambda name: -sum(column(name)))
    cpu.stackplot(seconds, *map(column, roles), labels=[name.removesuffix("_cores") for name in roles])
    commits.set(ylabel="commits/s", ylim=(0, None), title=title)
    latency.set(ylabel="p99, ms", yscale="log", ylim=(1, None))
    latency.yaxis.set_major_formatter("{x:g}")
    memory.set(ylabel="resident MiB", ylim=(0, 1.2 * max(row["router_most_mib"] or 1 for row in rows)))
    cpu.set(ylabel="cores", xlabel="seconds")
    for panel in figure.axes:
        panel.legend(frameon=False, loc="upper left", bbox_to_anchor=(1, 1), fontsize=8)
        for second, _ in faults:
            panel.axvline(second, color="#c4542c", linestyle=":")
    for second, label in faults:
        commits.text(second, 0, f" {label}", rotation=90, ha="right", va="bottom", fontsize=8, color="#c4542c")
    figure.savefig(path)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path, help="searched to any depth")
    parser.add_argument("--list", action="store_true", help="show every run and round, with its number")
    parser.add_argument("--run", type=int, default=-1, help="default: the last")
    parser.add_argument("--round", type=int, help="default: the one that the run reported")
    parser.add_argument("--fault", nargs=2, action="append", default=[], metavar=("UNIX_TIME", "WHAT"), help="made from outside")
    parser.add_argument("--commit", help="what was measured, for the record")
    parser.add_argument("--out", metavar="STEM", help="write STEM.json, STEM.csv and STEM.svg")
    parser.add_argument("--between", nargs=2, type=int, metavar="UNIX_TIME", help="sum up this spell, and no run")
    options = parser.parse_args()

    if options.between:
        print(*describe_spell(options.directories, range(*options.between)), sep="\n")
        return

    runs = {start_of(run): run for runs in read(options.directories, "bench.gz").values() for run in runs}
    runs = [runs[start] for start in sorted(runs)]
    if options.list:
        for number, run in enumerate(runs):
            print(f"run {number}: {run['command']}")
            for number, it in enumerate(run["ramp"] or [run]):
                print(f"  round {number}: {it['commits_per_s']:.0f} commits/s for {it['seconds']:.0f} s, p99 {p99(it, 'commit')} ms")
        return
    run, samples = runs[options.run], read_samples(options.directories)
    run["began"], ended = start_of(run["timeline"][0]), start_of(run["timeline"][-1])
    figures = run if options.round is None else (run["ramp"] or [run])[options.round]
    first, last = start_of(figures), start_of(figures) + figures["seconds"]
    window = range(int(first) + 1, int(last))
    used = usage(samples, window, figures["commits_per_s"]) | {"echo_ms": echo_ms(options.directories, window)}
    used |= {"lookup_ms": round_trip(samples, window), "layout": layout(samples, window), "counts": counts(samples, window)}

    events = [event for events in read(options.directories, "events").values() for event in events]
    events += [{"at": float(at), "event": what} for at, what in options.fault]
    pauses = [event["ms"] for event in events if "ms" in event and first <= event["at"] < last]
    events = sorted((event for event in events if "ms" not in event), key=lambda event: event["at"])
    faults = [it | {"recovery_s": recovery_s(run["timeline"], it["at"])} for it in events if run["began"] <= it["at"] < ended]
    subscriber = [it["event"] for it in events if it["at"] < first and it["event"].startswith("subscriber")]
    lines = list(describe(run, figures, used, faults, pauses))
    lines += describe_links(samples, window)
    lines += ["a subscriber was frozen when the round began"] * (subscriber[-1:] == ["subscriber frozen"])
    print(*lines, sep="\n")

    if options.out:
        rows = list(tabulate(run, samples))
        with open(f"{options.out}.csv", "w") as file:
            table = csv.DictWriter(file, rows[0], lineterminator="\n")
            table.writeheader()
            table.writerows(rows)
        summary = {name: value for name, value in run.items() if name not in ("timeline", "longest_gap_by_gateway")}
        summary = {"commit": options.commit, "report": lines, **summary, "faults": faults, "roles": used["roles"]}
        summary |= {name: used[name] for name in ("echo_ms", "lookup_ms", "layout", "counts")}
        Path(f"{options.out}.json").write_text(json.dumps(summary, indent=1) + "\n")
        marks = [(fault["at"] - run["began"], fault["event"]) for fault in faults]
        draw(rows, marks, run["command"], f"{options.out}.svg")


if __name__ == "__main__":
    main()
