"""S2: FOR UPDATE silently locks only 16,384 rows, so SKIP LOCKED hands the others to a second transaction, and both commit.

docs/isolation.md admits the limit, and says that the other rows are checked at commit. A rival that only locks leaves nothing to check.
docs/promises.md says that SKIP LOCKED gives no row twice, and that whoever commits has had its locks to itself.
Cause: `still_to_claim` (crates/commit/transaction/src/locks/positions.rs) drops the keys beyond `MAX_PLACES`.
Fix: lock ranges or the table beyond the limit, or fail an explicit FOR UPDATE there with 54000.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    a, b = sessions(s, 2)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs SELECT generate_series(1, 20000)", "BEGIN")
    first = a("SELECT count(*) FROM (SELECT id FROM jobs FOR UPDATE) AS locked")
    if first not in ("54000", "0A000"):
        assert first == 20000, first
        b.must("BEGIN")
        second = b("SELECT count(*) FROM (SELECT id FROM jobs FOR UPDATE SKIP LOCKED) AS locked")
        if commits(b) and commits(a):
            expect(second, 0, what="rows that two committed transactions held at once")
