#!/usr/bin/env python3
"""How long a small transaction can take while one other client does something heavy.

usage: run.py URL [CASE ...]

Needs psycopg. Each case makes a table of its own and drops it. Beside the heavy work, a second client
updates one row of another table every 10 ms, and its slowest update is reported.
"""

import sys
import threading
import time

import psycopg

MEGABYTE = 1_000_000
# The neighbour goes on for this long after the heavy work, since storage applies a commit after it is acknowledged.
AFTERMATH_SECONDS = 4


def fill(client, rows, row_bytes):
    """Loads in transactions of about two megabytes, which disturb nobody."""
    step = max(1, 2 * MEGABYTE // (row_bytes + 100))
    for first in range(0, rows, step):
        last = min(first + step, rows) - 1
        client.execute(f"INSERT INTO heavy SELECT i, 0, repeat('x', {row_bytes}) FROM generate_series({first}, {last}) i")


def one_row(megabytes):
    def work(client):
        size = megabytes * MEGABYTE
        client.execute(f"INSERT INTO heavy VALUES (1, 0, repeat('x', {size}))")
        client.execute("UPDATE heavy SET n = n + 1 WHERE id = 1")
        assert client.execute("SELECT n, length(body) FROM heavy WHERE id = 1").fetchall() == [(1, size)]

    return 0, 0, work


def deltas(rows):
    def work(client):
        assert client.execute("UPDATE heavy SET n = n + 1").rowcount == rows

    return rows, 100_000, work


def wide_lookups(rows):
    def work(client):
        query = f"SELECT sum(length(body)) FROM heavy WHERE id IN ({', '.join(map(str, range(rows)))})"
        assert client.execute(query).fetchone() == (rows * 100_000,)

    return rows, 100_000, work


def serializable(condition):
    def work(client):
        with client.transaction():
            client.execute("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")
            client.execute(f"SELECT count(*) FROM generate_series(1, 1000000) i JOIN heavy ON {condition}")
            client.execute("INSERT INTO heavy VALUES (-1, 0, '')")

    return 1000, 0, work


def bulk(rows):
    def work(client):
        client.execute(f"INSERT INTO heavy SELECT i, 0, '' FROM generate_series(1, {rows}) i")

    return 0, 0, work


CASES = {
    "nothing": (0, 0, lambda client: None),
    "row-30MB": one_row(30),
    "row-64MB": one_row(64),
    "deltas-2000": deltas(2_000),
    "deltas-10000": deltas(10_000),
    "wide-lookups": wide_lookups(4_000),
    "million-ranges": serializable("n = i"),
    "million-keys": serializable("id = i"),
    "million-inserts": bulk(1_000_000),
}


class Neighbour(threading.Thread):
    def __init__(self, url):
        super().__init__()
        self.client = psycopg.connect(url, autocommit=True)
        self.is_done = threading.Event()
        self.worst_seconds = 0
        self.errors = 0

    def run(self):
        row = 0
        while not self.is_done.wait(0.01):
            row = (row + 1) % 64
            began = time.monotonic()
            try:
                self.client.execute("UPDATE neighbour SET n = %s WHERE id = %s", [row, row])
            except psycopg.Error:
                self.errors += 1
            self.worst_seconds = max(self.worst_seconds, time.monotonic() - began)


def measure(url, name):
    rows, row_bytes, work = CASES[name]
    client = psycopg.connect(url, autocommit=True)
    client.execute("DROP TABLE IF EXISTS heavy, neighbour")
    client.execute("CREATE TABLE heavy (id int PRIMARY KEY, n int, body text)")
    if name == "million-ranges":
        client.execute("CREATE INDEX ON heavy (n, body)")
    client.execute("CREATE TABLE neighbour (id int PRIMARY KEY, n int)")
    client.execute("INSERT INTO neighbour SELECT i, 0 FROM generate_series(0, 63) i")
    fill(client, rows, row_bytes)
    time.sleep(2)
    neighbour = Neighbour(url)
    neighbour.start()
    began, outcome = time.monotonic(), "done"
    try:
        work(client)
    except psycopg.Error as error:
        outcome = f"{error.sqlstate} {error}"
    finally:
        took = time.monotonic() - began
        time.sleep(AFTERMATH_SECONDS)
        neighbour.is_done.set()
        neighbour.join()
    worst = f"neighbour's worst {neighbour.worst_seconds * 1000:5.0f} ms, {neighbour.errors} errors"
    print(f"{name:16} {worst} | {took:5.1f} s {outcome}", flush=True)


if __name__ == "__main__":
    for case in sys.argv[2:] or CASES:
        measure(sys.argv[1], case)
