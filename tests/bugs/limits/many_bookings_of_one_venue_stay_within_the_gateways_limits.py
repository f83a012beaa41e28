"""S4: One `INSERT … RETURNING` of a venue's bookings under an exclusion constraint freezes its gateway's thread, ignores its timeout, and takes the gateway past its memory limit.

The table is that of docs/sql/exclusion.md. With 60,000 bookings (3 MB), a timeout of 2 s and limits of 256 MB for the statement
and 1,024 MB for the gateway, the thread answered nobody for over 10 s, and the gateway grew past 1,500 MB.
The time is quadratic too: inserting 3,000 bookings of one venue takes 17 s, and 10,000 had not ended after 30 s. Adding the constraint is as slow.

Promise: D60 (no client takes a gateway past its memory limit), D59 (a statement ends within a second of its timeout), and
docs/sql/exclusion.md ("a new row reads just its two neighbours").

Cause: `Visible::over_page` (crates/commit/transaction/src/state/past.rs) adds all the transaction's own writes in a range to a page,
whatever the scan's limit. `Excluder::search` (crates/sql/executor/src/write/exclusion.rs) asks for 512 pages of one row at once,
and so gets 256 copies of the venue's entries from one call of `scan_as_of`. That crate has no checkpoint.
Any `ORDER BY … LIMIT 1` over a transaction's own rows is quadratic for the same reason.

Seen 3 of 3. Control: it holds with CONTROL=1, where each booking has its own venue.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes gigabytes.
from rig import *
from _watch import watch

ROWS, LIMIT = 60_000, 1024
VENUE = "n" if os.environ.get("CONTROL") else "1"
INSERT = (f"INSERT INTO bookings SELECT {VENUE}, tstzrange(to_timestamp(n * 3600), to_timestamp(n * 3600 + 1800)) "
          f"FROM generate_series(1, {ROWS}) n RETURNING venue")

with cluster(gateways=1, gateway_threads=1, gateway_memory=LIMIT) as c:
    session = Session(c.url)
    session.must("CREATE EXTENSION btree_gist",
                 "CREATE TABLE bookings (venue int, during tstzrange, EXCLUDE USING gist (venue WITH =, during WITH &&))")
    session.must("SET statement_memory_limit = '256MB'", "SET statement_timeout = '2s'")
    seen = watch(c.pids("gateway")[0], Session(c.url), session, INSERT, most_megabytes=1500)
    expect_all((f"the gateway took {seen.peak} MB, which is within {LIMIT}", seen.peak <= LIMIT, True),
               (f"under a timeout of 2 s it ran for {seen.seconds:.1f} s, which is in time", seen.seconds < 5, True),
               (f"a bystander waited {seen.gap:.1f} s, which is short", seen.gap < 3, True))
