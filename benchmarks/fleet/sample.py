"""Adds a line to this host's results each second: what the machine did in it, and what each process did.

Processor time is in hundredths of a core. A line takes a few hundred bytes at most, compressed.
"""

import gzip
import json
import os
import time
from pathlib import Path

from here import NAME, OUT, Metrics, nodes, started, stat

PAGE_BYTES = os.sysconf("SC_PAGESIZE")
PERCENT_PER_TICK = 100 / os.sysconf("SC_CLK_TCK")
# A page of metrics costs a TLS handshake, so only the gateway's and the switch's are read each second.
PAGE_INTERVAL_S = 4
GAUGES = {
    "machine_lateness_microseconds": "lateness",
    "gateway_weight_percent": "weight",
    "gateway_probe_delay_microseconds": "delay",
}
# Kept as running totals, so that any two lines give the latencies between them.
HISTOGRAMS = {"gateway_read_microseconds_bucket": "reads", "gateway_commit_microseconds_bucket": "commits"}


def machine():
    user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    devices = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # The busiest device, because a tunnel's packets are also those of the device beneath it.
    packets = max((int(device[2]) + int(device[10]) for device in devices if device[0] != "lo"), default=0)
    busy = user + nice + system + irq + softirq
    return {"busy": busy * PERCENT_PER_TICK, "steal": steal * PERCENT_PER_TICK, "packets": packets}


class Rates:
    """Of counters, each since it was last read. One that is new or has started over shows none."""

    def __init__(self):
        self.last = {}

    def of(self, key, count):
        now = time.monotonic()
        then, before = self.last.get(key, (now - 1, count))
        self.last[key] = now, count
        return round(max(0, count - before) / (now - then))


def sample(metrics, rates):
    line = {"at": int(time.time()) - 1, "cores": os.cpu_count(), "processes": {}, "messages": {}, "waits": {}}
    line |= {name: rates.of(name, count) for name, count in machine().items()}
    others = {pid: name for name in ("supervisor", "bench", "faults", "sampler") for pid in started(name)}
    for pid, role in (nodes() | others).items():
        if fields := stat(pid):
            cpu = rates.of(pid, (int(fields[11]) + int(fields[12])) * PERCENT_PER_TICK)
            line["processes"].setdefault(role, []).append([cpu, int(fields[21]) * PAGE_BYTES >> 20])
    switch = metrics.read(metrics.switch)
    if switch:
        cpu = rates.of("switch", switch["switch_process_cpu_microseconds_total", ""] / 10_000)
        line["processes"]["switch"] = [[cpu, switch["switch_process_resident_bytes", ""] >> 20]]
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
    return line


def main():
    metrics, rates = Metrics(), Rates()
    # A file for each life, since one that is cut off cannot be continued.
    with gzip.open(OUT / f"{NAME}.{time.time():.0f}.samples.gz", "wt") as samples:
        while True:
            time.sleep(1 - time.time() % 1)
            print(json.dumps(sample(metrics, rates), separators=(",", ":")), file=samples, flush=True)


if __name__ == "__main__":
    main()
