"""Adds a line to this host's results each second: what the machine did in it, and what each process did.

Processor time is in hundredths of a core. A line takes under a kilobyte, compressed.
"""

import contextlib
import gzip
import json
import os
import time
from itertools import pairwise
from pathlib import Path

from here import HOME, NAME, OUT, Metrics, nodes, started, stat
from links import Links

PAGE_BYTES = os.sysconf("SC_PAGESIZE")
SECTOR_BYTES = 512
PERCENT_PER_TICK = 100 / os.sysconf("SC_CLK_TCK")
# A page of metrics costs a TLS handshake, so only the gateway's and the switch's are read each second.
PAGE_INTERVAL_S = 4
GAUGES = {
    "machine_lateness_microseconds": "lateness",
    "gateway_weight_percent": "weight",
    "gateway_writers_weight_percent": "writers_weight",
    "gateway_writers_pool_percent": "writers_pool",
    "gateway_probe_delay_microseconds": "delay",
}
# Kept as running totals, so that any two lines give the latencies between them.
HISTOGRAMS = {"gateway_read_microseconds_bucket": "reads", "gateway_commit_microseconds_bucket": "commits"}
# Every other counter is kept as a rate, summed over the host's processes of each role.
UNCOUNTED = ("gateway_wait_", "gateway_statement_", "gateway_row_", "process_", "placement_copy_")


def machine():
    user, nice, system, _, iowait, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    devices = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # The busiest device, because a tunnel's packets are also those of the device beneath it.
    packets = max((int(device[2]) + int(device[10]) for device in devices if device[0] != "lo"), default=0)
    wire_bytes = max((int(device[1]) + int(device[9]) for device in devices if device[0] != "lo"), default=0)
    kernel = system + irq + softirq
    ticks = {"busy": user + nice + kernel, "kernel": kernel, "iowait": iowait, "steal": steal}
    return {name: count * PERCENT_PER_TICK for name, count in ticks.items()} | {"packets": packets, "wire_mb": wire_bytes / 1e6}


def stolen_ticks():
    """The time that the host has withheld from each core."""
    return [int(line.split()[8]) for line in Path("/proc/stat").read_text().splitlines()[1:] if line.startswith("cpu")]


def wait_for_next_second():
    """Returns the ticks that were stolen meanwhile in each tenth of the second, and those stolen from each core."""
    second, readings = int(time.time()), [stolen_ticks()]
    for tenth in range(1, 11):
        time.sleep(max(0, second + tenth / 10 - time.time()))
        readings.append(stolen_ticks())
    by_tenth = [sum(late) - sum(early) for early, late in pairwise(readings)]
    return {"stolen_by_tenth": by_tenth, "stolen_by_core": [late - early for early, late in zip(readings[0], readings[-1])]}


def disk():
    """The counters of the device that holds the data, if it has any."""
    with contextlib.suppress(OSError):
        device = HOME.stat().st_dev
        counts = list(map(int, Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()))
        return {"disk_reads": counts[0], "disk_read_ms": counts[3], "written_mb": counts[6] * SECTOR_BYTES / 1e6}
    return {}


def run_queue(pid, role):
    """Microseconds for which a process was ready to run and had no core, and how often it got one."""
    micros = turns = 0
    # The other roles serve requests on their first thread.
    for path in Path(f"/proc/{pid}").glob("task/*/schedstat" if role in ("gateway", "bench") else "schedstat"):
        with contextlib.suppress(OSError):
            _, waited_ns, count = map(int, path.read_text().split())
            micros, turns = micros + waited_ns // 1000, turns + count
    return turns, micros


def switches(known=set()):
    """The process id of the switch, which is looked for only when the last has ended."""
    if not any(map(stat, known)):
        supervisors = [[str(pid)] for pid in started("supervisor")]
        known.clear()
        known.update(int(pid) for pid in os.listdir("/proc") if pid.isdigit() and stat(pid)[1:2] in supervisors and is_switch(pid))
    return known


def is_switch(pid):
    with contextlib.suppress(OSError):
        return "switch" in Path(f"/proc/{pid}/cmdline").read_text().split("\0")


def add_waits(line, stage, rates):
    line["waits"][stage] = [total + rate for total, rate in zip(line["waits"].get(stage, [0, 0]), rates)]


class Rates:
    """Of counters, each since it was last read. One that is new or has started over shows none."""

    def __init__(self):
        self.last = {}

    def of(self, key, count):
        now = time.monotonic()
        then, before = self.last.get(key, (now - 1, count))
        self.last[key] = now, count
        return round(max(0, count - before) / (now - then))


def sample(metrics, links, rates):
    line = {"at": int(time.time()) - 1, "cores": os.cpu_count(), "processes": {}, "messages": {}, "waits": {}, "counts": {}}
    line |= {name: rates.of(name, count) for name, count in (machine() | disk()).items()}
    others = {pid: name for name in ("supervisor", "bench", "faults", "sampler") for pid in started(name)}
    for pid, role in (nodes() | others | dict.fromkeys(switches(), "switch")).items():
        if fields := stat(pid):
            cpu = rates.of(pid, (int(fields[11]) + int(fields[12])) * PERCENT_PER_TICK)
            line["processes"].setdefault(role, []).append([cpu, int(fields[21]) * PAGE_BYTES >> 20])
            if role not in ("supervisor", "sampler", "faults"):
                add_waits(line, f"core/{role}", [rates.of((pid, unit), it) for unit, it in enumerate(run_queue(pid, role))])
    for kind, ends, totals in links.read() if line["at"] % PAGE_INTERVAL_S == 1 else ():
        sums = line.setdefault("links", {}).setdefault(kind, [0] * len(totals))
        sums[:] = [sums[column] + rates.of((ends, column), total) for column, total in enumerate(totals)]
    switch = metrics.read(metrics.switch)
    if switch:
        for stage in (stage for name, stage in switch if name == "switch_waits_total"):
            keys = [("switch_waits_total", stage), ("switch_wait_microseconds_total", stage)]
            add_waits(line, f"switch/{stage}", [rates.of(key, switch[key]) for key in keys])
        line["gap"] = switch["switch_gap_microseconds", ""]
    for port, role in metrics.roles.items():
        page = metrics.read(port) if role == "gateway" or line["at"] % PAGE_INTERVAL_S == 0 else {}
        for name, stage in page:
            if name == "messages_sent_total":
                line["messages"].setdefault(role, []).append(rates.of(("port", port), page[name, stage]))
            elif name in GAUGES:
                line[GAUGES[name]] = page[name, stage]
            elif name in HISTOGRAMS:
                line.setdefault(HISTOGRAMS[name], {})[stage] = page[name, stage]
            elif name == "gateway_waits_total":
                keys = [(name, stage), ("gateway_wait_microseconds_total", stage)]
                line["waits"][stage] = [rates.of(key, page[key]) for key in keys]
            elif name == "checker_waits_total":
                units = (name, "checker_wait_microseconds_total")
                add_waits(line, f"checker/{stage}", [rates.of((port, stage, it), page[it, stage]) for it in units])
            elif name == "storage_read_wait_microseconds_total":
                add_waits(line, "stream", [rates.of((port, "stream", it), page[it, ""]) for it in ("storage_reads_total", name)])
            elif name.endswith("_total") and not name.startswith(UNCOUNTED) and (rate := rates.of((port, name), page[name, stage])):
                counts = line["counts"].setdefault(role, {})
                counts[name] = counts.get(name, 0) + rate
    return line


def main():
    metrics, links, rates = Metrics(), Links(), Rates()
    # A file for each life, since one that is cut off cannot be continued.
    with gzip.open(OUT / f"{NAME}.{time.time():.0f}.samples.gz", "wt") as samples:
        while True:
            stolen = wait_for_next_second()
            print(json.dumps(sample(metrics, links, rates) | stolen, separators=(",", ":")), file=samples, flush=True)


if __name__ == "__main__":
    main()
