"""S5: Under PostgreSQL's READ COMMITTED, one query string that copies the rows of a small, busy table and then truncates it conflicts at every automatic retry, and gets 40001 after about 17 s.

Promises: D36, and isolation.md: after 8 losses a turn holds back "the commits of all who write those tables". It takes no fault.
read-committed.md does list this conflict and advises `LOCK TABLE`, but a transaction in one query is to be retried until it has its turn.
In a record, such queries took up to 99 s.
Cause: not traced. The turn seems not to keep the writers out between the copy and the `TRUNCATE`.
Seen: 3 of 3 runs. 0.4.0 commits at once, but only because it does not check the copy, and loses such writes.
Control: CONTROL=1 is at the default level, where it takes a quarter of a second.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, depends on a race.
from rig import *

with cluster() as c:
    if not os.environ.get("CONTROL"):
        Session(c.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    one, stop = Session(c.url), threading.Event()
    one.must("CREATE TABLE seats (id int PRIMARY KEY, n int)", "INSERT INTO seats SELECT g, 0 FROM generate_series(0, 29) g")

    def sell(seat):
        seller = Session(c.urls[seat % 2])
        while not stop.is_set():
            seller(f"UPDATE seats SET n = n + 1 WHERE id = {seat} RETURNING n")

    for seat in range(6):
        meanwhile(sell, seat)
    try:
        for _ in range(3):
            time.sleep(0.5)
            began = time.monotonic()
            answer = one("CREATE TEMP TABLE kept ON COMMIT DROP AS SELECT * FROM seats; TRUNCATE seats; INSERT INTO seats SELECT * FROM kept")
            print(f"{answer!r} after {time.monotonic() - began:.1f} s")
            expect(answer, 30, what="the migration")
    finally:
        stop.set()
