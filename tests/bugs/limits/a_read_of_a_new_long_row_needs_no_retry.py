"""S5: with no fault, a read of a row of tens of megabytes that comes straight after its commit may fail with 40001. On busy processors such a commit and read also fail others' reads, and cost them their locks.

Seen on 4f9b8974, first by tests/promises. The read waits until storage has applied the commit, which takes longer beside a slot, and then has too little of its 2 s left.
It depends on the machine's speed, so the same reads are first tried three seconds after the commit.
"""
# Slow set: takes long, judges a time, takes gigabytes.
from rig import *

LENGTHS, READERS = [60_000_000] + [1_000_000] * 30, 3


def probe():
    session, errors = Session(c.urls[1]), set()
    while not is_over:
        answer = session("SELECT sum(n) FROM small")
        errors |= {f"a bystander got {answer}"} if isinstance(answer, str) else set()
        time.sleep(0.02)
    return errors


def load():
    loader.must("BEGIN; DELETE FROM scrolls")
    for id, length in enumerate(LENGTHS):
        loader.must(f"INSERT INTO scrolls VALUES (0, {id}, repeat('x', {length}))")
    loader.must("COMMIT")


def suffered(pause):
    global is_over
    is_over = False
    probes = [meanwhile(probe) for _ in range(4)]
    load()
    time.sleep(pause)
    reads = [meanwhile(reader.rows, "SELECT md5(body) FROM scrolls WHERE shelf = 0") for reader in readers]
    errors = {f"a reader got {answer}" for answer in (read.result(60) for read in reads) if isinstance(answer, str)}
    time.sleep(3)
    is_over = True
    return sorted(errors.union(*(it.result(60) for it in probes)))


with cluster(subscribers=6) as c:
    loader, readers = Session(c.url), [Session(c.urls[1]) for _ in range(READERS)]
    loader.must("CREATE TABLE small (id int PRIMARY KEY, n int); INSERT INTO small SELECT generate_series(1, 64), 0",
                "CREATE TABLE scrolls (shelf int, id int, body text, PRIMARY KEY (shelf, id)); INSERT INTO scrolls VALUES (0, 0, '')",
                "CREATE PUBLICATION watched FOR TABLE small", "SELECT pg_create_logical_replication_slot('watcher', 'pgoutput')")
    assert not suffered(pause=3), "the machine is too busy"
    expect([suffered(pause=0) for _ in range(3)], [[]] * 3, what="what went wrong in three rounds")
