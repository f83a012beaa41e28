"""S1: At PostgreSQL's READ COMMITTED, a large DELETE removes a row that no longer meets its condition, if a rival has set the tested column to NULL.

A purge deletes the holds whose time has passed. Meanwhile a checkout confirms some by `SET expires = NULL, state = 'paid'`, and commits. The
purge must test those rows again and leave them. It deletes most of them, so confirmed sales are gone, and nobody gets an error.
It takes a DELETE without RETURNING or triggers whose rows pass 16 MB, and a tested column that is no key of an index. It showed with 400,000 rows of
two columns and with 12,000 rows of 3 KB, through a view, and where the condition is a policy's. Restoring a row by `deleted_at = NULL` is the same case.
The rival need not be an open transaction: of 100 and 114 autocommit updates beside a purge of 100,000 rows, 80 and 83 were lost.

Promises: D425 (such a DELETE undoes no write of others), D39, D116 and D240 (a statement that has waited tests the changed row again), D50.

Cause (read, and borne out by the controls): `Execution::find` in crates/sql/executor/src/locking/found_rows.rs. Once the found rows take a
sixteenth of `changed_bytes`, `push_without` keeps NULL in place of each column that is in no index and no foreign key. `needless_places`
counts on a recheck taking those for changed. But `run_steps` (locking/recheck.rs) runs a test only if a column that it reads differs from the kept
value, and the rival's NULL equals the kept NULL. If all such columns are NULL, `recheck` does not even get that far. `ledgerline.verify_rechecks`
turns this saving off, so it cannot see the fault.

Suggested fix: keep the columns that the recheck's steps read, or run all steps for a changed row that was kept in part.

It showed in 3 of 3 runs. The default level holds. So does 0.4.1, so this is new in 0.5.0.
The controls: it holds on PostgreSQL (ON_POSTGRES=1). With CONTROL=1 the checkout sets a late time in place of NULL, and it holds.
It also holds with RETURNING, or with an index on the column.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *

HOLDS = 60_000
CONFIRMED = list(range(7, HOLDS, HOLDS // 20))
NEVER = "'infinity'" if os.environ.get("CONTROL") else "NULL"

with server() as running:
    admin = Session(running.url)
    admin.must("CREATE ROLE box_office LOGIN", "CREATE DATABASE sale OWNER box_office")
    if not os.environ.get("ON_POSTGRES"):
        admin.must("ALTER DATABASE sale SET ledgerline.read_committed = 'postgresql'")
    purge, checkout = (Session(url, user="box_office", dbname="sale") for url in running.urls[:2])
    purge.must("CREATE TABLE holds (seat int PRIMARY KEY, state text NOT NULL, cart text NOT NULL, expires timestamptz)",
               f"INSERT INTO holds SELECT seat, 'held', repeat(md5(seat::text), 30), '2020-01-01' FROM generate_series(1, {HOLDS}) seat")

    checkout.must("BEGIN")
    assert checkout(f"UPDATE holds SET expires = {NEVER}, state = 'paid' WHERE seat = ANY(%s)", [CONFIRMED]) == len(CONFIRMED)
    deleted = meanwhile(purge, "DELETE FROM holds WHERE expires < now()")
    watcher, end = Session(running.urls[0], dbname="sale"), time.monotonic() + 120
    while watcher("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE 'DELETE%'") == 0:
        assert time.monotonic() < end and not deleted.done(), "the purge did not wait for the checkout"
        time.sleep(0.5)
    checkout.must("COMMIT")

    assert isinstance(deleted.result(180), int), purge.complaint
    left = {seat for seat, in checkout.rows("SELECT seat FROM holds")}
    expect(len(set(CONFIRMED) - left), 0, what=f"how many of the {len(CONFIRMED)} paid seats are gone")
    expect(len(left), len(CONFIRMED), what="the rows that are left")
