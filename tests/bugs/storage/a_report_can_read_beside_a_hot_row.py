"""S4: Beside a few hot rows of some kilobytes, a transaction that is open across a flush can no longer read another, idle table that is not in storage's cache. Every try gets 40001, with no fault, and even after the writers have stopped.

Promise: D40 (a snapshot can be read for as long as its transaction is open), and D36 (no retry without a fault or overload).
Cause: `HistoryWriter::add` (crates/commit/storage/src/index/history.rs) keeps all versions of a key in one page, which for a hot row has tens of megabytes. Pages are listed
only by their last keys, so `History::pages` names it for any lookup between the last changed key and the hot one. `History::rows` then reads and checksums all
of it, for each row that is looked up and each slice of each bucket's scan. It lasts until the snapshot is saved, which only the four oldest are.
Here `restart` empties the cache beforehand. It stands for a table that is larger than the cache.
Seen 3 of 3 times. With CONTROL=1 the hot rows are short ones, and the long ones stand beside them.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, judges a time.
from rig import *
from _stores import *

ORDERS, HOT = 300_000, [5, 6, 7, 8] if os.environ.get("CONTROL") else [1, 2, 3, 4]

with cluster(gateways=1, journals=1, checkers=1, storage_memory=4096) as c:
    session, report = Session(c.url), Session(c.url)
    session.must("CREATE TABLE events (id integer PRIMARY KEY, sold bigint, description text)",
                 "INSERT INTO events SELECT n, 0, CASE WHEN n <= 4 THEN repeat('x', 6000) END FROM generate_series(1, 8) n",
                 "CREATE TABLE orders (id integer PRIMARY KEY, body text)", f"INSERT INTO orders SELECT n, md5(n::text) FROM generate_series(1, {ORDERS}) n")

    def sell():
        fan = Session(c.url)
        while is_on_sale:
            fan("UPDATE events SET sold = sold + 1 WHERE id = %s", [random.choice(HOT)])

    def count(reader):
        reader.must("SAVEPOINT attempt")
        began, answer = time.monotonic(), reader("SELECT count(*) FROM orders")
        print(f"{answer} after {time.monotonic() - began:.1f} s")
        reader.must("ROLLBACK TO attempt")
        return answer

    await_flushes(c)
    c.do("restart", "--keep-gateways").check_returncode()
    is_on_sale = True
    fans = [meanwhile(sell) for _ in range(8)]
    time.sleep(3)
    report.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT sum(sold) FROM events")
    await_flushes(c)
    is_on_sale = False
    time.sleep(1)

    answers = [count(report) for _ in range(3)]
    time.sleep(3)
    session.must("BEGIN")
    assert count(session) == ORDERS, "a new transaction cannot read either"
    expect(answers, [ORDERS] * 3, what="the report's counts")
