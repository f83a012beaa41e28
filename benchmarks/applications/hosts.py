"""The same systems, with each role and each copy of PostgreSQL on a host of its own.

The hosts are the network namespaces NAME-1 to NAME-15, at 10.99.0.1 to 10.99.0.15. Whoever runs this makes them, and joins
them with the delay that is to be studied. Clients run on the first two, beside Ledgerline's gateways. It needs root.
"""

import contextlib
import os
import subprocess
import tempfile
import time
from pathlib import Path

from systems import BENCHMARKS, Remote, call, split_name

ROLES = ["gateway"] * 2 + ["storage"] * 3 + ["checker"] * 2 + ["router"] * 2 + ["sequencer"] * 3 + ["journal"] * 3
CLIENT_HOSTS = [1, 2]
POSTGRES_HOSTS = [3, 4, 5]


def address(host):
    return f"10.99.0.{host}"


class Postgres:
    kind = "postgres"

    def __init__(self, name, port, prefix):
        self.name, self.port, self.prefix = name, port, prefix

    @contextlib.contextmanager
    def fresh_database(self, clients):
        script = BENCHMARKS / "onsale/postgres.sh"
        settings = os.environ | {"MAX_CONNECTIONS": str(clients + 100), "PRIMARY": address(POSTGRES_HOSTS[0]),
                                 "NAMESPACES": " ".join(f"{self.prefix}-{host}" for host in POSTGRES_HOSTS)}
        with tempfile.TemporaryDirectory() as data:
            try:
                url = call(script, "start", data, self.port, env=settings).strip()
                yield [Remote(url, f"{self.prefix}-{host}") for host in CLIENT_HOSTS]
            finally:
                call(script, "stop", data, env=settings)


class Ledgerline:
    kind = "ledgerline"

    def __init__(self, name, binary, port, prefix):
        self.name, self.binary, self.port, self.prefix = name, binary, port, prefix

    def on(self, host, *arguments):
        return ["ip", "netns", "exec", f"{self.prefix}-{host}", self.binary, *arguments]

    @contextlib.contextmanager
    def fresh_database(self, _clients):
        hosts = dict(enumerate(ROLES, start=1))
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as data, contextlib.ExitStack() as stack:
            plan = Path(data, "cluster.toml")
            # Clusters that are up at the same time share the hosts.
            ports = {"client": self.port, "console": self.port + 1, "balancer": self.port + 2, "first-node": self.port + 4}
            plan.write_text(call(self.binary, "plan", *(f"{address(host)},cores=4,roles={role}" for host, role in hosts.items()),
                                 "--gateways=2", "--journals=3", "--subscribers=6", *(f"--{name}-port={port}" for name, port in ports.items())))
            sites = {host: ["--file", plan, "--host", address(host), "--dir", f"{data}/{host}", "--insecure"] for host in hosts}
            for host, site in sites.items():
                call(*self.on(host, "init", *site))
            for host, site in sites.items():
                supervisor = subprocess.Popen(self.on(host, "run", *site), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
                stack.enter_context(supervisor)
                stack.callback(supervisor.terminate)
            # `status` knows of no cluster until `run` has begun.
            time.sleep(2)
            call(*self.on(1, "status", "--dir", f"{data}/1", "--wait=90"))
            yield [Remote(f"postgres://ledgerline@127.0.0.1:{self.port}/ledgerline", f"{self.prefix}-{host}")
                   for host in CLIENT_HOSTS]


def parse(text, port, prefix):
    name, system = split_name(text)
    if system == "postgres":
        return Postgres(name or system, port, prefix)
    return Ledgerline(name or Path(system).name, system, port, prefix)
