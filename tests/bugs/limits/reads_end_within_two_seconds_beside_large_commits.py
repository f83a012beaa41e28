"""S5: While four loads of 2 million narrow rows commit together, a read of one row of another table takes 2.6 to 4.3 s, and writes of that table stop for 4 to 6 s at another gateway (K26).

There is no fault, and each load is well within the limit of an ordinary write. The bystanders' single statements also get 40001.

Promise: B6 (a read waits at most 2 s), and docs/sql/limits.md (a commit of millions of rows holds up others "for about a second").

Cause: not traced. A guess: the gateway, the checkers and the routers each work on a whole commit without a pause, as in
`State::read_write_sets` (crates/commit/transaction/src/commit/read_write_set.rs). Four large commits may have their turn at once,
so those pauses add up, and a thread that is busy cannot even time a read out.

Seen 3 of 3, on shared cores. Control: it holds with CONTROL=1, where the same loaders commit every 20,000 rows: 0.2 s at most.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, takes gigabytes, judges a time.
from rig import *

LOADERS, ROWS = 4, 2_000_000
PIECE = 20_000 if os.environ.get("CONTROL") else ROWS
together, has_ended = threading.Barrier(LOADERS), threading.Event()


def load(url, table):
    session = Session(url)
    session.must(f"CREATE TABLE {table} (k int PRIMARY KEY, v text)", f"INSERT INTO {table} VALUES (-1)")
    for first in range(0, ROWS, PIECE):
        session.must("BEGIN", f"INSERT INTO {table} SELECT k, '' FROM generate_series({first}, {first + PIECE - 1}) k")
        together.wait(120)
        session("COMMIT")


def stand_by(url, statement):
    session, longest, answers = Session(url), 0, set()
    while not has_ended.wait(0.01):
        began = time.monotonic()
        answers.add(session(statement.format(random.randrange(1000))))
        longest = max(longest, time.monotonic() - began)
    print(f"{statement}: {longest:.1f} s at most, with the answers {answers}")
    return longest


with cluster(gateway_threads=1, gateway_memory=12000, storage_memory=256) as c:
    Session(c.url).must("CREATE TABLE seats (k int PRIMARY KEY, v int)", "INSERT INTO seats SELECT generate_series(0, 999)")
    read = meanwhile(stand_by, c.urls[0], "SELECT 1 FROM seats WHERE k = {}")
    write = meanwhile(stand_by, c.urls[1], "UPDATE seats SET v = 1 WHERE k = {}")
    for loader in [meanwhile(load, c.url, f"load_{number}") for number in range(LOADERS)]:
        loader.result()
    has_ended.set()
    expect_all(("each read at the loaders' gateway ended within 2.5 s", read.result() < 2.5, True),
               ("each write at the other gateway ended within 3 s", write.result() < 3, True))
