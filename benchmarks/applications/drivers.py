"""Loads, runs and audits a workload through the stock tool that its workload.toml names."""

import math
import re
import statistics
import tempfile
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

from systems import Failure, beside, call, psql

# How long a tool may take to connect its clients and to finish their last transactions.
GRACE_S = 120
# A thread of pgbench polls all of its clients for each answer, and none of them runs while one prepares a statement.
LEAST_PGBENCH_THREADS = 8
CLIENTS_PER_PGBENCH_THREAD = 32
AUDIT_TRIES = 30


@dataclass
class Load:
    clients: int
    warmup: int
    seconds: int
    rate: float | None


@dataclass
class Result:
    goodput: float = 0
    p50_ms: float | None = None
    p99_ms: float | None = None
    retries: int | None = None
    # Transactions that were still being retried when time ran out. They have no latency.
    unfinished: int | None = None
    # Goodput and latency of each script, and how often it completed, the warm-up included.
    scripts: dict = field(default_factory=dict)
    problems: list = field(default_factory=list)

    def add_completions(self, other):
        """For auditing data that several trials have written."""
        for name, figures in other.scripts.items():
            self.scripts.setdefault(name, {"completed": 0})["completed"] += figures["completed"]


def measure(latencies_ms, seconds):
    """Goodput and percentiles of a Counter of latencies."""
    total = latencies_ms.total()

    def percentile(share):
        seen = 0
        for latency, count in sorted(latencies_ms.items()):
            seen += count
            if seen >= share * total:
                return latency
        return None

    return {"goodput": total / seconds, "p50_ms": percentile(0.5), "p99_ms": percentile(0.99)}


def on_each_gateway(urls, load, run):
    """Deals the clients out, and calls run(url, clients) for all gateways at once."""
    urls = urls[:load.clients]
    shares = [len(range(index, load.clients, len(urls))) for index in range(len(urls))]
    with ThreadPoolExecutor(len(urls)) as pool:
        return list(pool.map(run, urls, shares))


def total(pattern, outputs):
    return sum(int(found) for output in outputs for found in re.findall(pattern, output, re.MULTILINE))


class Workload:
    def __init__(self, folder, settings):
        self.name, self.folder, self.settings = folder.name, folder, settings
        self.in_mean = settings.get("in_mean", True)

    def violations(self, url, result):
        """Runs audit.sql, in which :SCRIPT is how often the clients saw that script complete."""
        counts = [f"--set={name.replace('-', '_')}={result.scripts[name]['completed'] if result.scripts else 0}"
                  for name in self.settings.get("scripts", [])]
        for tries in range(1, AUDIT_TRIES + 1):
            try:
                lines = psql(url, *counts, "-f", self.folder / "audit.sql").splitlines()
                break
            except Failure as failure:
                if "40001" not in str(failure) or tries == AUDIT_TRIES:
                    raise
        if not lines:
            raise Failure("the audit checked nothing")
        return dict(line.split("|") for line in lines)

    def audit(self, url, result):
        return [f"AUDIT {check}: {count}" for check, count in self.violations(url, result).items() if count != "0"]

    def check_audit(self, url, result):
        psql(url, "-f", self.folder / "damage.sql")
        return [f"damage not noticed: {check}" for check, count in self.violations(url, result).items() if count == "0"]


class Pgbench(Workload):
    """pgbench retries 40001 and 40P01 at once, with the same random numbers. Any other error fails the trial."""

    def prepare(self, url):
        if "scale" in self.settings:
            call(*beside(url), "pgbench", "-i", "-q", "-s", self.settings["scale"], url)
        else:
            psql(url, "-f", self.folder / "schema.sql", "-c", "VACUUM ANALYZE")

    def command(self, url, clients, load, log_prefix):
        weights = self.settings["scripts"]
        threads = min(clients, max(LEAST_PGBENCH_THREADS, clients // CLIENTS_PER_PGBENCH_THREAD))
        command = [*beside(url), "pgbench", url, "-n", "-M", self.settings.get("protocol", "prepared"), "--max-tries=0",
                   "-c", clients, "-j", threads, "-T", load.warmup + load.seconds,
                   "-l", f"--log-prefix={log_prefix}", "-D", "step=0"]
        for name, weight in weights.items():
            builtin = "scale" in self.settings
            command += ["-b", f"{name}@{weight}"] if builtin else ["-f", f"{self.folder / name}.pgbench@{weight}"]
        if load.rate:
            counted_share = sum(weights[name] for name in self.counted()) / sum(weights.values())
            command += ["-R", load.rate / counted_share * clients / load.clients]
        return command

    def counted(self):
        return self.settings.get("counted", list(self.settings["scripts"]))

    def run(self, urls, load):
        names = list(self.settings["scripts"])
        completed, late = Counter(), Counter()
        latencies = {name: Counter() for name in names}
        with tempfile.TemporaryDirectory() as logs:
            outputs = on_each_gateway(urls, load, lambda url, clients: call(
                *self.command(url, clients, load, f"{logs}/log"), timeout=load.warmup + load.seconds + GRACE_S))
            for log in Path(logs).iterdir():
                start_us = None
                for script, latency_us, end_us in read_log(log):
                    # Each thread has its own log, and starts when all of its process have connected.
                    start_us = start_us or end_us - latency_us
                    completed[names[script]] += 1
                    if end_us >= start_us + load.warmup * 1e6:
                        latencies[names[script]][latency_us / 1000] += 1
                        late[names[script]] += end_us > start_us + (load.warmup + load.seconds) * 1e6

        def figures(chosen):
            # What ends after the deadline adds to the latencies, or a stall would be hidden, but not to goodput.
            found = measure(sum((latencies[name] for name in chosen), Counter()), load.seconds)
            found["goodput"] -= sum(late[name] for name in chosen) / load.seconds
            return found

        return Result(**figures(self.counted()), retries=total(r"^total number of retries: (\d+)", outputs),
                      unfinished=total(r"^number of failed transactions: (\d+)", outputs),
                      scripts={name: figures([name]) | {"completed": completed[name]} for name in names})


def read_log(path):
    """Yields the script, latency and end of each completed run. Latency includes retries and lag behind schedule."""
    with path.open() as lines:
        for line in lines:
            _client, _number, latency, script, seconds, microseconds, *_ = line.split()
            if latency.isdigit():
                yield int(script), int(latency), int(seconds) * 1_000_000 + int(microseconds)


class Sysbench(Workload):
    """sysbench starts a new transaction after a conflict. Its latencies include the warm-up."""

    def command(self, url):
        parts = urlsplit(url)
        return [*beside(url), "sysbench", *self.settings["arguments"], "--db-driver=pgsql", f"--pgsql-host={parts.hostname}",
                f"--pgsql-port={parts.port or 5432}", f"--pgsql-user={parts.username}",
                f"--pgsql-password={parts.password or ''}", f"--pgsql-db={parts.path[1:]}"]

    def prepare(self, url):
        call(*self.command(url), "--threads=4", "prepare")
        psql(url, "-c", "VACUUM ANALYZE")

    def run(self, urls, load):
        end = load.warmup + load.seconds
        # The last second's report may not come before the run ends.
        outputs = on_each_gateway(urls, load, lambda url, clients: call(
            *self.command(url), f"--threads={clients}", f"--time={end + 1}", "--histogram", "--report-interval=1",
            f"--rate={math.ceil((load.rate or 0) * clients / load.clients)}", "run", timeout=end + GRACE_S))
        latencies = Counter()
        for latency, count in re.findall(r"^ *([\d.]+) \|\** *(\d+)$", "".join(outputs), re.MULTILINE):
            latencies[float(latency)] += int(count)
        reports = re.findall(r"^\[ (\d+)s \] thds: \d+ tps: ([\d.]+)", "".join(outputs), re.MULTILINE)
        rates = [float(rate) for second, rate in reports if load.warmup < int(second) <= end]
        figures = measure(latencies, load.seconds) | {"goodput": statistics.mean(rates or [0]) * len(outputs)}
        return Result(**figures, retries=total(r"ignored errors: +(\d+)", outputs))


class Tpcc(Workload):
    """go-tpc, at one gateway. Goodput is new orders a second. A transaction that fails is dropped."""

    def call(self, url, *arguments):
        parts = urlsplit(url)
        return call(*beside(url), "go-tpc", "tpcc", "-d", "postgres", "-H", parts.hostname, "-P", parts.port or 5432,
                    "-U", parts.username, "-D", parts.path[1:], "--conn-params", "sslmode=disable",
                    "--warehouses", self.settings["warehouses"], *arguments)

    def prepare(self, url):
        self.call(url, "-T", self.settings["warehouses"], "prepare", "--no-check")
        psql(url, "-c", "VACUUM ANALYZE")

    def run(self, urls, load):
        if load.rate:
            raise Failure("TPC-C cannot be run at a fixed rate")
        for seconds in filter(None, [load.warmup, load.seconds]):
            output = self.call(urls[0], "-T", load.clients, "--time", f"{seconds}s", "--ignore-error", "run")
        return Result(goodput=total(r"^tpmC: (\d+)", [output]) / 60, retries=total(r"Summary.*_ERR.*?Count: (\d+)", [output]))

    def audit(self, url, result):
        # The tool reports a broken condition without failing.
        lines = self.call(url, "-T", self.settings["warehouses"], "check").splitlines()
        return [f"AUDIT {line}" for line in lines if re.search("fail|error", line, re.IGNORECASE)]

    def check_audit(self, url, result):
        psql(url, "-c", "UPDATE warehouse SET w_ytd = w_ytd + 1")
        try:
            return [] if self.audit(url, result) else ["damage not noticed"]
        except Failure:
            return []


def open_workload(folder):
    settings = tomllib.loads((folder / "workload.toml").read_text())
    return {"pgbench": Pgbench, "sysbench": Sysbench, "tpcc": Tpcc}[settings.get("tool", "pgbench")](folder, settings)
