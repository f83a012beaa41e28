"""S2: At PostgreSQL's READ COMMITTED, one rival's update makes a large DELETE test most of its other rows a second time, although nobody has touched them.

So a volatile condition is computed twice for them. `DELETE … WHERE random() < 0.9` removes about 83% of the rows in place of 90%.

Promises: D240 and D116 (after a wait, only the changed row is tested again, and all other rows are seen as at first), D50.

Cause (read, and borne out by the controls): `Execution::find` in crates/sql/executor/src/locking/found_rows.rs keeps NULL in place of the
columns that it does not need, once the found rows take 16 MB. If any row may have changed, `recheck_all` (locking/waiting.rs) compares every kept row with the
stored one. Each row that was kept in part then differs, and goes through the steps of a changed row.

Suggested fix: for a row that was kept in part, ask whether it was written since it was found, or keep a digest of the stored row.
Running all steps for every such row would mend a_large_purge_spares_a_hold_that_was_confirmed_meanwhile, and not this.

It showed in 3 of 3 runs. 0.4.1 holds.
The controls: it holds on PostgreSQL (ON_POSTGRES=1), and with CONTROL=1, where the rival rolls back.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *

VISITS = 60_000

with server() as running:
    admin = Session(running.url)
    admin.must("CREATE ROLE analyst LOGIN", "CREATE DATABASE site OWNER analyst")
    if not os.environ.get("ON_POSTGRES"):
        admin.must("ALTER DATABASE site SET ledgerline.read_committed = 'postgresql'")
    thinner, rival = (Session(url, user="analyst", dbname="site") for url in running.urls[:2])
    thinner.must("CREATE TABLE visits (id int PRIMARY KEY, detail text)",
                 f"INSERT INTO visits SELECT id, repeat(md5(id::text), 30) FROM generate_series(1, {VISITS}) id")

    rival.must("BEGIN", "UPDATE visits SET detail = 'flagged' WHERE id <= 10")
    deleted = meanwhile(thinner, "DELETE FROM visits WHERE random() < 0.9")
    watcher, end = Session(running.urls[0], dbname="site"), time.monotonic() + 120
    while watcher("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE 'DELETE%'") == 0:
        assert time.monotonic() < end and not deleted.done(), "the delete did not wait"
        time.sleep(0.5)
    rival.must("ROLLBACK" if os.environ.get("CONTROL") else "COMMIT")

    assert isinstance(deleted.result(180), int), thinner.complaint
    share = deleted.result() / VISITS
    print(f"it deleted {share:.1%} of the rows")
    # By chance the share is off by about 0.12 of a point.
    if abs(share - 0.9) > 0.01:
        raise Bug(f"a condition that holds for 90% of the rows deleted {share:.1%} of them")
