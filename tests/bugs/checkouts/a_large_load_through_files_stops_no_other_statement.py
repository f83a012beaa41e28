"""S5: While the sorted files of a load of 700,000 rows are attached, reads and commits of other tables wait for seconds, with no fault.

This is `a_load_through_files_stops_no_other_statement` with a load that is too large to be committed as plain rows.
Cause: files that go in beside a compaction land in level 0, and congest the engine. The next attachment needs a flush, which a congested engine does not take.

Promises: B6, D36.
"""
# Slow set: takes long, judges a time, depends on a race.
import base64

from _machines import *
from _stores import metrics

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
    rows = "".join(f"{id}\t{base64.b64encode(os.urandom(30)).decode()}\n" for id in range(700_000))
    loader.must("CREATE TABLE posters (id int PRIMARY KEY, body text); INSERT INTO posters VALUES (1, ''); CREATE TABLE queue (id int PRIMARY KEY)")
    jobs = {what: meanwhile(probe, text) for what, text in PROBES.items()}
    meanwhile(write)
    for _ in range(6):
        began = time.monotonic()
        loader.must("BEGIN; DROP TABLE IF EXISTS pallets; CREATE TABLE pallets (id int PRIMARY KEY, filler text)")
        with loader.connection.cursor().copy("COPY pallets FROM STDIN") as copy:
            copy.write(rows)
        loader.must("COMMIT")
        print(f"a load took {time.monotonic() - began:.1f} s")
    is_over = True
    gaps = {what: job.result() for what, job in jobs.items()}
    assert all(metrics(store)["attached_files_total"] for store in f.processes("storage")), "the loads have made no files"
    if max(gaps.values()) >= LIMIT:
        raise Bug(f"the longest times without a success were {gaps}")
