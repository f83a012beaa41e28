"""This host: its settings, its files, and the processes that were started on it."""

import contextlib
import gzip
import http.client
import json
import os
import re
import socket
import ssl
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

NAME = os.environ.get("FLEET_HOST") or socket.gethostname()
HOME = Path(os.environ.get("FLEET_DIR", "."), f"fleet-{NAME}").absolute()
OUT = Path(os.environ.get("FLEET_OUT", "out")).absolute()
CREDENTIALS = os.environ.get("FLEET_CREDENTIALS")
BINARY = os.environ.get("LEDGERLINE") or Path(__file__).resolve().parents[2] / "target/release/ledgerline"
PLAN, DATA = HOME / "cluster.toml", HOME / "data"
METRICS_TIMEOUT_S = 0.3


def hosts(role=""):
    return re.findall(rf'host = "([^"]+)".*run = .*{role}', PLAN.read_text())


def is_leading():
    return hosts("gateway")[0] == NAME


def port(kind):
    return int(re.search(rf"{kind} = (\d+)", PLAN.read_text())[1])


def url(host, role="ledgerline"):
    return f"postgres://{role}@{host}:{port('clients')}/ledgerline"


def keep(kind, text):
    with gzip.open(OUT / f"{NAME}.{kind}.gz", "at") as results:
        results.write(text)


def run(*arguments, binary=BINARY):
    """Runs the binary. What it prints is kept in the results too."""
    password = {"PGPASSWORD": Path(CREDENTIALS, "password").read_text().strip()} if CREDENTIALS else {}
    pipes = dict(stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    with subprocess.Popen([binary, *arguments], env=os.environ | password, **pipes) as process:
        remember(arguments[0], process.pid)
        with open(OUT / f"{NAME}.txt", "a", buffering=1) as transcript:
            print(f"$ {time.time():.0f}", *sys.argv[1:], file=transcript)
            for line in process.stdout:
                transcript.write(line)
                # A reader that has stopped listening, such as `head`, must not cost the results.
                with contextlib.suppress(BrokenPipeError):
                    os.write(sys.stdout.fileno(), line.encode())
    return process.returncode


def launch(name, *command):
    """In the background, with its output in the log."""
    with open(HOME / "log", "a") as log:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
    remember(name, process.pid)


def remember(name, pid):
    (HOME / f"{name}.{pid}.pid").write_text(birth(pid) or "")


def started(name="*"):
    """The ids of those that still run."""
    births = {int(path.name.split(".")[1]): path.read_text() for path in HOME.glob(f"{name}.*.pid")}
    return [pid for pid in births if birth(pid) == births[pid]]


def stat(pid):
    """The fields of /proc/PID/stat from the third on, or nothing if the process has ended."""
    with contextlib.suppress(OSError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return [] if fields[0] == "Z" else fields
    return []


def birth(pid):
    """Tells a process from a later one with the same id."""
    return next(iter(stat(pid)[19:]), None)


def nodes(role=None):
    """The role of each of the supervisor's children, by process id, in the order of the plan."""
    roles, supervisors = {}, started("supervisor")
    with contextlib.suppress(OSError):
        for pid in json.loads((DATA / "running.json").read_text())["pids"].values():
            with contextlib.suppress(OSError, IndexError):
                if int(stat(pid)[1]) in supervisors:
                    roles[pid] = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[2]
    return {pid: roles[pid] for pid in roles if role in (None, roles[pid])}


class Metrics:
    """Reads the pages of this host's nodes."""

    def __init__(self):
        self.nodes: dict[int, str] = {}
        self.ports: dict[int, str] = {}
        self.switch = port("first_node") - 1
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        if CREDENTIALS:
            tls.check_hostname = False
            tls.load_verify_locations(Path(CREDENTIALS, "authority.pem"))
            tls.load_cert_chain(Path(CREDENTIALS, "node.pem"), Path(CREDENTIALS, "node.key"))
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))

    @property
    def roles(self) -> dict[int, str]:
        """By port. The plan cannot tell, since a node that placement has moved here takes a new one."""
        if (running := nodes()) != self.nodes or len(self.ports) < len(running):
            sockets = subprocess.run(["ss", "-ltnpH"], capture_output=True, text=True, check=False).stdout.splitlines()
            owners = ((line.split()[3], int(pid)) for line in sockets for pid in re.findall(r"pid=(\d+)", line))
            ports = {int(address.rpartition(":")[2]): running[pid] for address, pid in owners if pid in running}
            others = {port(kind) for kind in ("clients", "balancer")}
            self.nodes, self.ports = running, {number: role for number, role in ports.items() if number not in others}
        return self.ports

    def read(self, port):
        """Empty if the node does not answer. Of the labels, only a stage or a histogram's bound is kept."""
        address = f"{'https' if CREDENTIALS else 'http'}://{NAME}:{port}/metrics"
        with contextlib.suppress(OSError, http.client.HTTPException):
            with self.opener.open(address, timeout=METRICS_TIMEOUT_S) as page:
                lines = re.findall(r'(?m)^ledgerline_(\w+)\{(?:le="(.*?)")?.*?(?:stage="(\w+)")?\} (\d+)$', page.read().decode())
            return {(name, bound or stage): int(value) for name, bound, stage, value in lines}
        return {}
