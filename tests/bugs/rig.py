"""What the reproductions share: a scratch cluster, a scratch PostgreSQL, sessions, and a verdict.

A reproduction exits with 0 if the system behaved, with 1 if it saw the bug, and with 2 if it could not tell.
LEDGERLINE names the binary. With ON_POSTGRES=1, `server()` is PostgreSQL, to show that the expectation is right.
"""
import contextlib
import glob
import json
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import Future
from pathlib import Path

import psycopg

BINARY = os.path.abspath(os.environ.get("LEDGERLINE", "target/release/ledgerline"))
POSTGRES = Path(max(glob.glob("/usr/lib/postgresql/*/bin"), default="/usr/bin"))
# No process is to reach a real object store, or to ask a real machine for its role.
for name in [name for name in os.environ if name.startswith("AWS_")]:
    del os.environ[name]
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


class Bug(Exception):
    """The system misbehaved. Any other exception means that the reproduction could not tell."""


def _report(kind, error, trace):
    if kind is not Bug:
        traceback.print_exception(kind, error, trace)
    print(f"{'BUG' if kind is Bug else 'COULD NOT TELL'}: {' '.join(str(error).split())}", flush=True)
    os._exit(1 if kind is Bug else 2)


sys.excepthook = _report


def expect(got, *wanted, what="the answer"):
    if got not in wanted:
        raise Bug(f"{what}: got {got!r}, wanted {' or '.join(map(repr, wanted))}")


def expect_all(*cases):
    """Each case is (what, got, wanted, ...). Prints every one that differs, and then fails."""
    wrong = [case for case in cases if case[1] not in case[2:]]
    for what, got, *wanted in wrong:
        print(f"  {what}: got {got!r}, wanted {' or '.join(map(repr, wanted))}")
    if wrong:
        raise Bug(f"{len(wrong)} of {len(cases)} cases, the first being {wrong[0][0]}")


def meanwhile(job, *arguments):
    """Runs the job on another thread, and gives its Future."""
    future = Future()

    def work():
        try:
            future.set_result(job(*arguments))
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=work, daemon=True).start()
    return future


class Session:
    """In autocommit. Calling it gives the answer's first value, or the count of rows changed, or the SQLSTATE."""

    def __init__(self, url, **options):
        self.connection = psycopg.connect(url, autocommit=True, connect_timeout=20, prepare_threshold=None, **options)
        self.complaint = ""

    def _answer(self, text, parameters, take):
        try:
            cursor = self.connection.execute(text, parameters)
            while cursor.nextset():
                pass
            return take(cursor) if cursor.description else cursor.rowcount
        except psycopg.Error as error:
            self.complaint = str(error)
            return error.sqlstate or "connection lost"

    def __call__(self, text, parameters=None):
        return self._answer(text, parameters, lambda cursor: (cursor.fetchone() or [None])[0])

    def rows(self, text, parameters=None):
        return self._answer(text, parameters, lambda cursor: cursor.fetchall())

    def must(self, *texts):
        """For setting the scene: a failure here is no verdict."""
        for text in texts:
            self.connection.execute(text)

    def waiting(self, text, seconds=0.5):
        answer = meanwhile(self, text)
        time.sleep(seconds)
        return answer


@contextlib.contextmanager
def scratch():
    with tempfile.TemporaryDirectory(prefix="bug-", ignore_cleanup_errors=True) as folder:
        os.chmod(folder, 0o755)
        yield Path(folder)


_PORTS_IN_A_BLOCK = 50
_reservations = []


def free_ports(count=8):
    """The first of some consecutive free ports, below those that the kernel hands out and those that `up` picks for its console and further gateways.

    They stay unbound until a server starts, and while it restarts. So that no other reproduction takes them meanwhile, their block
    is reserved by the name of an abstract socket, which the kernel frees when this process ends.
    """
    assert count <= _PORTS_IN_A_BLOCK, count
    blocks = range(13000, 20000, _PORTS_IN_A_BLOCK)
    for first in random.SystemRandom().sample(blocks, len(blocks)):
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            reservation = held.enter_context(socket.socket(socket.AF_UNIX))
            reservation.bind(f"\0ledgerline-ports-{first}")
            for port in range(first, first + count):
                # As the servers bind, with SO_REUSEADDR. Otherwise a port would count as taken for a minute after its last connection.
                held.enter_context(socket.create_server(("127.0.0.1", port)))
            _reservations.append(reservation.dup())
            return first
    raise RuntimeError("no block of ports is free")


def send(sign, *pids):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, sign)


def ledgerline(*words, timeout=300):
    return subprocess.run([BINARY, *map(str, words)], capture_output=True, text=True, timeout=timeout)


class Cluster:
    """`ledgerline up`, which restarts any process that dies. Keywords but `environment` are its flags."""

    def __init__(self, folder, environment=None, **flags):
        small = dict(gateways=2, journals=2, subscribers=3, checkers=2, storage_memory=512, gateway_memory=4096)
        self.folder, self.port, self.environment = Path(folder), free_ports(), environment
        self.flags = [f"--{name.replace('_', '-')}={value}" for name, value in (small | flags).items() if value is not None]

    def __enter__(self):
        self.log = self.folder.with_suffix(".log")
        self.up = subprocess.Popen([BINARY, "up", "--dir", self.folder, f"--port={self.port}", *self.flags], text=True,
                                   stdout=subprocess.PIPE, stderr=open(self.log, "a"), start_new_session=True, env=self.environment)
        ready = next((line for line in self.up.stdout if line.startswith("ready ")), None)
        if not ready:
            raise RuntimeError(f"`up` ended without a ready line: {self.log.read_text()[-300:]}")
        self.urls = ready.split()[1:]
        self.url = self.urls[0]
        meanwhile(self.up.stdout.read)
        return self

    def __exit__(self, *_):
        self.up.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.up.wait(10)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.up.pid, signal.SIGKILL)

    def do(self, verb, *flags, timeout=300):
        return ledgerline(verb, "--dir", self.folder, *flags, timeout=timeout)

    def status(self):
        return json.loads(self.do("status", "--json").stdout)

    def processes(self, role=None):
        return [p for p in self.status()["processes"] if role in (None, p["role"])]

    def pids(self, role=None):
        return [p["pid"] for p in self.processes(role)]

    def healthy(self, seconds=90):
        return self.do("status", f"--wait={seconds}").returncode == 0


@contextlib.contextmanager
def cluster(**flags):
    with scratch() as folder, Cluster(folder / "cluster", **flags) as running:
        yield running


class Postgres:
    def __init__(self, port, user="postgres"):
        self.url = f"postgresql://{user}@127.0.0.1:{port}/postgres"
        self.urls = [self.url] * 3


@contextlib.contextmanager
def postgres(user="postgres"):
    def control(tool, *words):
        owner = ["runuser", "-u", "nobody", "--"] * (os.geteuid() == 0)
        subprocess.run([*owner, "prlimit", f"--as={8 << 30}", POSTGRES / tool, "-D", folder / "data", *words], cwd="/", check=True, stdout=subprocess.DEVNULL)

    with scratch() as folder:
        os.chmod(folder, 0o777)
        port = free_ports(1)
        control("initdb", "-N", "-E", "UTF8", "--locale=C.UTF-8", "-A", "trust", "-U", user)
        control("pg_ctl", "-w", "-l", folder / "log", "start", "-o",
                f"-p {port} -k {folder} -c wal_level=logical -c fsync=off -c max_connections=300 -c timezone=UTC")
        try:
            yield Postgres(port, user)
        finally:
            control("pg_ctl", "-m", "immediate", "stop")


def server(**flags):
    """For a reproduction that needs only SQL."""
    return postgres() if os.environ.get("ON_POSTGRES") else cluster(**flags)
