"""S2: beyond 16,384 rows (8,192 at READ COMMITTED) FOR UPDATE returns rows without locking them, so SKIP LOCKED gives the same jobs to two workers, and both commit.

docs/isolation.md admits the first number. docs/promises.md says that FOR UPDATE keeps others out and SKIP LOCKED gives no row twice.
crates/commit/transaction/src/locks/positions.rs, `still_to_claim`, silently drops the keys beyond MAX_PLACES. At READ COMMITTED a row takes two.
Fix: lock them all, or escalate to a range or the table, or fail the statement with 54000.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _scenes import read_committed


def cases(level, a, b, rows):
    a.must("CREATE TABLE jobs (id int PRIMARY KEY)", f"INSERT INTO jobs SELECT generate_series(1, {rows})", "BEGIN")
    if a("SELECT count(*) FROM (SELECT id FROM jobs FOR UPDATE) taken") != rows:
        return []
    twice = b("SELECT count(*) FROM (SELECT id FROM jobs FOR UPDATE SKIP LOCKED) taken")
    a("COMMIT")
    return [(f"of {rows} locked rows at {level}, those that a rival took too", twice, 0)]


with server() as s:
    expect_all(*cases("the default level", Session(s.urls[0]), Session(s.urls[1]), 20_000),
               *cases("READ COMMITTED", *read_committed(s), 10_000))
