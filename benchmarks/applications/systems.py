"""The systems under test. Each can provide an empty database, and clears it away afterwards."""

import contextlib
import os
import shlex
import subprocess
import tempfile
import threading
from pathlib import Path
from urllib.parse import urlsplit

BENCHMARKS = Path(__file__).resolve().parent.parent
START_TIMEOUT_S = 120


class Failure(Exception):
    """A tool failed or hung. That ends its trial, but not the others."""


def call(*command, timeout=900, **options):
    """Runs a tool to its end, and returns what it printed."""
    command = [str(word) for word in command]
    try:
        done = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    except (OSError, subprocess.TimeoutExpired) as error:
        raise Failure(f"{command[0]}: {getattr(error, 'strerror', f'no end after {timeout} s')}") from error
    if done.returncode:
        raise Failure(f"{command[0]} failed: {(done.stderr or done.stdout).strip()[:600]}")
    return done.stdout


class Remote(str):
    """A URL that is reached from within a network namespace."""

    def __new__(cls, url, namespace):
        remote = super().__new__(cls, url)
        remote.namespace = namespace
        return remote


def beside(url):
    """The words that make a command run where the clients of `url` belong."""
    return ["ip", "netns", "exec", url.namespace] if isinstance(url, Remote) else []


def psql(url, *arguments):
    return call(*beside(url), "psql", "-XqAt", "-v", "ON_ERROR_STOP=1", "-v", "VERBOSITY=verbose", url, *arguments)


def as_shop(urls):
    """The same URLs, with an ordinary role in place of a superuser."""
    lines = call(*beside(urls[0]), BENCHMARKS / "as-shop", *urls).split()
    return [Remote(line, url.namespace) if isinstance(url, Remote) else line for line, url in zip(lines, urls, strict=True)]


class Postgres:
    """PostgreSQL with three copies, started anew for each trial."""

    kind = "postgres"

    def __init__(self, name, port):
        self.name, self.port = name, port

    @contextlib.contextmanager
    def fresh_database(self, clients):
        script = BENCHMARKS / "onsale/postgres.sh"
        with tempfile.TemporaryDirectory() as data:
            try:
                room = {"MAX_CONNECTIONS": str(clients + 100)}
                yield [call(script, "start", data, self.port, env=os.environ | room).strip()]
            finally:
                call(script, "stop", data)


class Ledgerline:
    """A cluster on this machine, started anew for each trial."""

    kind = "ledgerline"

    def __init__(self, name, binary, port, options):
        self.name = name
        self.command = [binary, "up", "--port", str(port), *shlex.split(options)]

    @contextlib.contextmanager
    def fresh_database(self, _clients):
        with tempfile.TemporaryDirectory() as data, open(f"{data}/log", "w") as log:
            command = [*self.command, "--dir", f"{data}/cluster"]
            with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True) as cluster:
                watchdog = threading.Timer(START_TIMEOUT_S, cluster.terminate)
                watchdog.start()
                try:
                    ready = next((line for line in cluster.stdout if line.startswith("ready ")), None)
                    watchdog.cancel()
                    if not ready:
                        raise Failure(f"the cluster did not start: {Path(log.name).read_text()[-600:]}")
                    yield ready.split()[1:]
                finally:
                    watchdog.cancel()
                    cluster.terminate()


class Running:
    """A system that somebody else runs. Each trial creates a database there, and drops it."""

    def __init__(self, name, urls):
        self.name, self.urls = name, urls
        self.kind = "postgres" if name == "postgres" else "ledgerline"

    @contextlib.contextmanager
    def fresh_database(self, _clients):
        database = f"applications_{os.urandom(4).hex()}"
        psql(self.urls[0], "-c", f"CREATE DATABASE {database}")
        try:
            yield [urlsplit(url)._replace(path=f"/{database}").geturl() for url in self.urls]
        finally:
            psql(self.urls[0], "-c", f"DROP DATABASE {database} WITH (FORCE)")


def split_name(text):
    """Reads `[NAME=]SYSTEM` from the command line."""
    name, equals, system = text.partition("=")
    return (name, system) if equals and "://" not in name else (None, text)


def parse(text, port, up_options):
    name, system = split_name(text)
    if system == "postgres":
        return Postgres(name or system, port)
    if "://" in system:
        urls = system.split(",")
        return Running(name or urlsplit(urls[0]).netloc.rpartition("@")[2], urls)
    return Ledgerline(name or Path(system).name, system, port, up_options)
