"""S2: a pipeline that shares a commit on a hot row could be told of a number that it has not got, or of none though it has one.

A guard for docs/isolation.md, "Groups on a hot row". It has never been seen to fail.
Some pipelines break a CHECK, some cannot be bound, some return more than the gateway buffers, and the checkers are killed.
"""
# Slow set: takes long, depends on a race.
import random

from _pipelines import *

CLIENTS, SECONDS = 48, 8


def checkout(wire, sale, flaw):
    """The number that it is told, if any, and its error, if any."""
    steps = ["BEGIN", "UPDATE stock SET sold = sold + 1, buyer = current_user WHERE id = 1 RETURNING 'n' || sold"]
    steps += [f"INSERT INTO sales SELECT {sale}, sold FROM stock WHERE id = 1", *flaw, "COMMIT"]
    wire.socket.sendall(b"".join(bind(step) + execute() for step in steps) + message(b"S"))
    number = error = None
    while True:
        tag, length = struct.unpack("!ci", wire.input.read(5))
        body = wire.input.read(length - 4)
        if tag == b"D" and body[6:7] == b"n":
            expect(number, None, what="an earlier answer to the same update")
            number = int(body[7:])
        elif tag == b"E":
            error = next(part[1:].decode() for part in body.split(b"\0") if part.startswith(b"C"))
        elif tag == b"Z":
            if body != b"I":
                wire.ask(bind("ROLLBACK"), execute())
            return number, error


def client(url, index, end):
    flaws = [([], None)] * 12 + [(["INSERT INTO sales VALUES (-1, 0)"], "23514"), (["SELECT nothing FROM sales"], "42703"), (["SELECT repeat('x', 200000)"], None)]
    wire, dice, told = Wire(url), random.Random(index), {}
    while time.time() < end:
        sale, (flaw, wanted) = index * 1_000_000 + len(told), dice.choice(flaws)
        number, error = checkout(wire, sale, flaw)
        expect(error, wanted, "40001", what=f"the error of a pipeline with {flaw}")
        told[sale] = None if error else number
    return told


with cluster() as c:
    s = Session(c.url)
    s.must("CREATE TABLE stock (id int PRIMARY KEY, sold int NOT NULL, buyer text); INSERT INTO stock VALUES (1, 0)",
           "CREATE TABLE sales (id int PRIMARY KEY CHECK (id >= 0), number int NOT NULL)")
    checkers, end = c.pids("checker"), time.time() + SECONDS
    clients = [meanwhile(client, c.urls[index % 2], index, end) for index in range(CLIENTS)]
    time.sleep(SECONDS / 3)
    send(signal.SIGKILL, *checkers)
    told = {sale: number for job in clients for sale, number in job.result().items() if number}
    stored = dict(s.rows("SELECT id, number FROM sales"))
    shared = sum(it["metrics"].get("gateway_grouped_commits_total", 0) for it in c.processes("gateway"))
    print(len(stored), "sales,", shared, "in groups")
    assert shared, "no commit was shared"
    expect_all(("the sales that differ from what was told", set(told.items()) ^ set(stored.items()), set()),
               ("whether the numbers run from 1 without a gap", sorted(stored.values()) == list(range(1, len(stored) + 1)), True),
               ("the counter", s("SELECT sold FROM stock"), len(stored)))
