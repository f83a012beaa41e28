"""usage: work.py URL...

Migrates Airflow into an empty database, and runs its API server and two schedulers, which take the URLs in turn and run four tasks
each at a time. Fails unless every task of eight runs succeeds at its first try, or if any of those programs logs an error of the database.
"""
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import psycopg

RUNS = 8
STANDS = 4
TIME_LIMIT_SECONDS = 900
DAG = f"""
from airflow.sdk import dag, task

@dag(max_active_runs={RUNS}, is_paused_upon_creation=False)
def takings():
    @task
    def stands():
        return list(range({STANDS}))

    @task
    def count(stand):
        return 100 * stand

    @task
    def total(counts):
        assert sum(counts) == 100 * sum(range({STANDS}))

    total(count.expand(stand=stands()))

takings()
"""


def configure(home):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    (home / "dags").mkdir()
    (home / "dags" / "takings.py").write_text(DAG)
    os.environ.update(
        AIRFLOW_HOME=str(home),
        AIRFLOW__CORE__LOAD_EXAMPLES="False",
        AIRFLOW__CORE__PARALLELISM="4",
        AIRFLOW__CORE__EXECUTION_API_SERVER_URL=f"http://127.0.0.1:{port}/execution/",
        # On a busy machine its own API server takes longer than the usual five seconds.
        AIRFLOW__WORKERS__EXECUTION_API_TIMEOUT="120",
        AIRFLOW__API__HOST="127.0.0.1",
        AIRFLOW__API__PORT=str(port),
    )
    return port


def airflow(url, log, *arguments):
    environment = os.environ | {"AIRFLOW__DATABASE__SQL_ALCHEMY_CONN": url.replace("postgresql:", "postgresql+psycopg:")}
    return subprocess.Popen(["airflow", *arguments], env=environment, stdout=log.open("a"), stderr=subprocess.STDOUT, process_group=0)


def wait_until(is_done, what):
    deadline = time.monotonic() + TIME_LIMIT_SECONDS
    while not is_done():
        assert time.monotonic() < deadline, f"{what} took too long"
        time.sleep(0.5)


def is_serving(port):
    try:
        return urllib.request.urlopen(f"http://127.0.0.1:{port}/execution/health/ping", timeout=5).status == 200
    except OSError:
        return False


def main(urls, home):
    port, log, database = configure(home), home / "log", psycopg.connect(urls[0], autocommit=True)

    def finish(*commands):
        for process in [airflow(urls[number % len(urls)], log, *command) for number, command in enumerate(commands)]:
            assert process.wait() == 0, log.read_text()[-4000:]

    def count(rows):
        return database.execute(f"SELECT count(*) FROM {rows}").fetchone()[0]

    def are_runs_over():
        assert all(server.poll() is None for server in servers), log.read_text()[-4000:]
        return count("dag_run WHERE state IN ('success', 'failed')") == RUNS

    finish(["db", "migrate"])
    finish(["dags", "reserialize"])
    finish(*[["dags", "trigger", "takings", "--run-id", f"match-{number}"] for number in range(RUNS)])
    servers = [airflow(urls[-1], log, "api-server")]
    try:
        wait_until(lambda: is_serving(port) or are_runs_over(), "starting")
        began = time.monotonic()
        servers += [airflow(url, log, "scheduler", "--skip-serve-logs") for url in (urls[0], urls[-1])]
        wait_until(are_runs_over, "the runs")
        seconds, output = time.monotonic() - began, log.read_text()
    finally:
        for server in servers:
            if server.poll() is None:
                os.killpg(server.pid, signal.SIGKILL)
    succeeded = count("task_instance WHERE state = 'success' AND try_number = 1")
    print(f"airflow: {succeeded} tasks in {seconds:.0f} s")
    errors = re.findall(r".*(?:psycopg|asyncpg|sqlalchemy\.exc)\.[\w.]*(?:Error|error).*", output)
    assert not errors, "\n".join(errors[:10])
    assert succeeded == RUNS * (STANDS + 2), output[-4000:]


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        main(sys.argv[1:], Path(directory))
