"""A cluster of real processes on loopback, the on-sale benchmark against it, and ways to disturb it."""

import contextlib
import heapq
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path


class Cluster(contextlib.AbstractContextManager):
    def __init__(self, options, *flags):
        self.options, self.flags = options, flags
        self.start()

    def start(self):
        options, self.supervisors = self.options, []
        self.root = Path(tempfile.mkdtemp(prefix="resilience-", dir=options.scratch))
        try:
            self.urls = self.start_machines() if getattr(options, "machines", None) else self.start_up()
            self.restock()
        except BaseException:
            self.__exit__()
            raise

    def restock(self):
        """Loads fresh data, and warms the cluster up."""
        options = self.options
        stock = ["--replace", f"--accounts={options.accounts}", f"--events={options.events}"]
        subprocess.run([options.binary, "bench", "load", *stock, *self.urls], check=True, capture_output=True)
        self.sell(options.warm_up_seconds).summary()
        self.is_stock_uneven = False

    def sizes(self):
        return [f"--{name}={getattr(self.options, name)}" for name in ("gateways", "journals", "subscribers")]

    def start_up(self):
        """Every process is a machine of its own, so no journal is nearer to a gateway than any other."""
        self.directory = self.root
        command = self.command("up", f"--port={self.options.port}", *self.sizes(), *self.flags)
        self.supervisors.append(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        ready, *urls = self.supervisors[0].stdout.readline().split()
        assert ready == "ready", "the cluster did not start"
        return urls

    def start_machines(self):
        """Each gateway has a machine with cores of its own, and the leaders of its journals. Further machines
        run the rest, and share the remaining cores with the load generator."""
        options, port = self.options, self.options.port
        hosts = [f"127.{port >> 8}.{port & 255}.{1 + at}" for at in range(options.gateways + options.machines)]
        gateways, file = hosts[: options.gateways], self.root / "cluster.toml"
        names = [f"{host},roles=gateway" if host in gateways else host for host in hosts]
        ports = [f"--client-port={port}", f"--console-port={port + 1}", f"--first-node-port={port + 3}"]
        # Version 0.2 has no port for load balancers.
        if b"--balancer-port" in subprocess.check_output([options.binary, "plan", "--help"]):
            ports.append(f"--balancer-port={port - 1}")
        file.write_bytes(subprocess.check_output([options.binary, "plan", *names, *self.sizes(), *ports]))
        sites = {host: ["--file", file, "--host", host, "--dir", self.root / host] for host in hosts}
        for site in sites.values():
            subprocess.run([options.binary, "init", *site], check=True)
        cores = sorted(os.sched_getaffinity(0))
        own = {host: [cores.pop() for _ in range(options.gateway_cores)] for host in gateways}
        for host, site in sites.items():
            os.sched_setaffinity(0, own.get(host) or cores)
            self.supervisors.append(subprocess.Popen([options.binary, "run", *site, *self.flags], stdout=subprocess.DEVNULL))
        self.directory = self.root / hosts[-1]
        subprocess.run(self.command("status", "--wait=60"), check=True, capture_output=True)
        return [f"postgres://ledgerline@{host}:{port}/ledgerline" for host in gateways]

    def __exit__(self, *_):
        for supervisor in self.supervisors:
            supervisor.terminate()
        for supervisor in self.supervisors:
            supervisor.wait()
        shutil.rmtree(self.root)

    def start_afresh(self):
        self.__exit__()
        self.start()

    def command(self, name, *arguments):
        return [self.options.binary, name, "--dir", self.directory, *arguments]

    def status(self):
        return json.loads(subprocess.check_output(self.command("status", "--json")))

    def processes(self, role=None):
        return [process for process in self.status()["processes"] if role in (None, process["role"])]

    def total(self, *metrics):
        processes = self.processes()
        return [sum(process["metrics"].get(metric, 0) for process in processes) for metric in metrics]

    def wait_for(self, condition, limit_s=300):
        """Returns how many seconds it took."""
        began = time.monotonic()
        while not condition():
            assert time.monotonic() - began < limit_s, "the cluster did not recover"
            time.sleep(0.2)
        return round(time.monotonic() - began, 1)

    def wait_for_health(self):
        return self.wait_for(lambda: self.status()["healthy"])

    def verifies(self):
        return subprocess.run(self.command("verify"), capture_output=True).returncode == 0

    def is_audit_clean(self):
        return subprocess.run([self.options.binary, "bench", "audit", *self.urls], capture_output=True).returncode == 0

    def sell(self, seconds, *arguments, rate=None):
        """The sale is measuring by the time that this returns."""
        sale = Sale(self, int(time.time()) + 3, seconds, rate or self.options.rate, *arguments)
        sale.sleep_until(1)
        return sale


class Sale:
    """Runs in the background. Its first second is a warm-up. With no rate, it is a closed loop."""

    def __init__(self, cluster, start, seconds, rate, *arguments):
        options = cluster.options
        if not any(argument.startswith("--connections") for argument in arguments):
            arguments += (f"--connections={options.connections}",)
        command = [options.generator or options.binary, "bench", options.scenario, f"--seconds={seconds}"]
        command += [f"--rate={rate}"] if rate else []
        command += [f"--start-at={start}", "--warm-up=1", "--no-audit", "--json", "--quiet", *arguments]
        self.process = subprocess.Popen(command + cluster.urls, stdout=subprocess.PIPE)
        self.start = start

    def second(self):
        """The present, as an index into the summary's timeline."""
        return int(time.time() - self.start)

    def sleep_until(self, second):
        time.sleep(max(0, self.start + second - time.time()))

    def summary(self):
        summary = json.loads(self.process.communicate()[0])
        assert not summary["problems"], summary["problems"]
        return summary


def signal_all(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


@contextlib.contextmanager
def frozen(pids):
    signal_all(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        signal_all(pids, signal.SIGCONT)


@contextlib.contextmanager
def repeating(action):
    """Calls `action` over and over on a thread of its own."""
    done = threading.Event()

    def repeat():
        while not done.is_set():
            action()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def slowed(pids, stopped_s=0.09, running_s=0.01):
    """By default, lets them run for a tenth of the time."""

    def cycle():
        with frozen(pids):
            time.sleep(stopped_s)
        time.sleep(running_s)

    return repeating(cycle)


def pause_one_percent(victims, pids_of, pause_s, seconds):
    """Pauses each victim for 1% of `seconds` on average. The number of pauses is exact, and their times random."""
    count = max(1, round(len(victims) * seconds * 0.01 / pause_s))
    turns = random.sample(victims, len(victims)) * count
    began = time.monotonic()
    events = [(began + random.uniform(0, seconds - pause_s), index, None) for index in range(count)]
    heapq.heapify(events)
    try:
        while events:
            time.sleep(max(0, events[0][0] - time.monotonic()))
            _, index, paused = heapq.heappop(events)
            if paused is None:
                paused = pids_of(turns[index])
                heapq.heappush(events, (time.monotonic() + pause_s, index, paused))
                signal_all(paused, signal.SIGSTOP)
            else:
                signal_all(paused, signal.SIGCONT)
    finally:
        signal_all([pid for _, _, paused in events for pid in paused or []], signal.SIGCONT)


def memory_mib(process, field="VmRSS"):
    lines = Path(f"/proc/{process['pid']}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(field)) // 1024


def disk_mib(process):
    return int(subprocess.run(["du", "-sm", process["data_dir"]], capture_output=True).stdout.split()[0])


def processor_seconds(pids):
    fields = [Path(f"/proc/{pid}/stat").read_text().split() for pid in pids]
    return sum(int(it[13]) + int(it[14]) for it in fields) / os.sysconf("SC_CLK_TCK")


def stolen_seconds():
    """How long this machine's processors have waited for its host, which no change of ours can explain."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")
