"""S5: At PostgreSQL's READ COMMITTED, a cancelled `ADD CONSTRAINT … CHECK` stays in force for as long as the table's writers overlap, although each of them ends within two seconds.

The statement gets 57014, and the check is not in pg_constraint. Yet a write that breaks it gets 23514, minutes after every writer that was open at the cancel has ended.
Four clients each keep a transaction open for 2 s, in turns.

Promises: sql/schema.md ("leaves its index or constraint until about a minute after that writer ends"), and D50 (a failed statement has no effect).

Cause (read): `Manner::Hurried` (crates/sql/ddl/src/writers.rs) and `lock_for_upkeep` in `remove_if_unfinished` (crates/sql/ddl/src/lib.rs) each wait only STALL, 100 ms,
and never longer. If some writer always has more than that to go, no try succeeds.

It showed in the one run with these writers. With two writers of 0.6 s the check went after 98 s. It is new: 3c6d0995 holds.
Control: with CONTROL=1 the writers stop a second after the cancel, and the test holds.
"""
# Slow set: takes long.
from rig import *

stop = threading.Event()


def write(url, first):
    session = Session(url)
    time.sleep(0.5 * first)
    while not stop.is_set():
        session(f"BEGIN; UPDATE orders SET code = code + 1 WHERE id = {first + 1}")
        time.sleep(2)
        session("COMMIT")


with cluster(journals=1) as running:
    Session(running.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    migration, client = Session(running.urls[0]), Session(running.urls[1])
    migration.must("CREATE TABLE orders (id int PRIMARY KEY, code int)", "INSERT INTO orders SELECT n, n FROM generate_series(1, 60000) n")
    writers = [meanwhile(write, running.urls[1], first) for first in range(4)]
    answer = meanwhile(migration, "ALTER TABLE orders ADD CONSTRAINT positive CHECK (code > 0 AND length(md5(repeat(id::text, 4000))) = 32)")
    probe = lambda: (client("BEGIN; INSERT INTO orders VALUES (0, -1)"), client("ROLLBACK"))[0]
    while probe() != "23514":
        assert not answer.done(), answer.result()
        time.sleep(0.02)
    time.sleep(0.7)
    migration.connection.cancel()
    assert answer.result(60) == "57014", answer.result()
    cancelled = time.monotonic()
    if os.environ.get("CONTROL"):
        time.sleep(1), stop.set()
    while (told := probe()) == "23514" and time.monotonic() < cancelled + 200:
        time.sleep(1)
    print(f"after {time.monotonic() - cancelled:.0f} s: {told}, and pg_constraint has", client("SELECT count(*) FROM pg_constraint WHERE conname = 'positive'"))
    stop.set()
    expect(told, 1, what="a write that breaks the cancelled check, 200 s later")
