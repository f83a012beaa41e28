"""S5: On busy machines, a commit of 300 KB waits about 3 s beside a COPY whose priority is `foreground`.

Seen on 9d1eb823, on an overloaded host. Such a commit counts as long work, and waits without a bound behind what the load has been charged
(`pay_for_commit` in crates/commit/transaction/src/commit/lanes.rs). See journal/patches/a-large-commit-rests-in-proportion.patch.

The test was written for another cause, which is mended: while storage took in the load's sorted files, all reads and commits waited for seconds.
Seen on 4b4d3a08, on eight idle cores: 2.5 s for a read and 3.7 s for a commit, where 0.4.1 has 0.1 s. It needs other writes that the stores cannot
look ahead of, such as a row of 300 KB or a TRUNCATE. The load here has `statement_priority = foreground`, to be short. By default it takes a minute,
and the same shows under more load, as in `tests/promises/check copies`.
Cause: all three replicas stop at an attachment's epoch until they have flushed, and wait for compaction for up to 3 s each time and 10 s in all
(`attach` in crates/commit/storage/src/node.rs). A possible fix is to wait for no compaction while any read or commit waits for the store.

Promises: B6, D36.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, judges a time, depends on a race.
import base64

from _machines import *

LIMIT = 1  # seconds
PROBES = {"a read": "SELECT sum(n)::int FROM seats", "a commit": "UPDATE seats SET n = n + 1",
          "a row of 300 KB": "UPDATE posters SET body = repeat(md5(body), 10000) WHERE id = 1; SELECT 1 FROM pg_sleep(0.1)",
          "a table that is emptied": "TRUNCATE queue; INSERT INTO queue VALUES (1); SELECT 1 FROM pg_sleep(0.1)"}


def write():
    """So that the stores have something to flush and to compact."""
    session = Session(f[0].url)
    while not is_over:
        session("INSERT INTO notes SELECT gen_random_uuid(), (SELECT string_agg(md5(random()::text || n || m), '') FROM generate_series(1, 128) m) FROM generate_series(1, 10) n")
        time.sleep(0.01)


def probe(text):
    session, longest, last = Session(f[0].url), 0, time.monotonic()
    while not is_over:
        if not isinstance(session(text), str):
            longest, last = max(longest, time.monotonic() - last), time.monotonic()
        time.sleep(0.01)
    return round(longest, 2)


is_over = False
with fleet(*THREE, tuning=["--gateway-cache=0"]) as f:
    loader = Session(f[0].url)
    loader.must("CREATE TABLE seats (id int PRIMARY KEY, n int); INSERT INTO seats SELECT generate_series(1, 8), 0; CREATE TABLE notes (id uuid PRIMARY KEY, body text)")
    loader("SET statement_priority = foreground")
    rows = "".join(f"{id}\t{base64.b64encode(os.urandom(1800)).decode()}\n" for id in range(19_000))
    loader.must("CREATE TABLE posters (id int PRIMARY KEY, body text); INSERT INTO posters VALUES (1, ''); CREATE TABLE queue (id int PRIMARY KEY)")
    jobs = {what: meanwhile(probe, text) for what, text in PROBES.items()}
    meanwhile(write)
    for _ in range(8):
        began = time.monotonic()
        loader.must("BEGIN; DROP TABLE IF EXISTS pallets; CREATE TABLE pallets (id int PRIMARY KEY, filler text)")
        with loader.connection.cursor().copy("COPY pallets FROM STDIN") as copy:
            copy.write(rows)
        loader.must("COMMIT")
        print(f"a load took {time.monotonic() - began:.1f} s")
    is_over = True
    gaps = {what: job.result() for what, job in jobs.items()}
    if max(gaps.values()) >= LIMIT:
        raise Bug(f"the longest times without a success were {gaps}")
