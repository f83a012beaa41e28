"""S2: At PostgreSQL's READ COMMITTED, an UPDATE that waits for a row while CREATE INDEX CONCURRENTLY finishes changes none of its rows, and reports success.

`UPDATE seats SET price = price + 1 WHERE event = 7` begins during the build of an index on `event`, and waits for a rival who deletes one of its 200 rows.
The index becomes ready, and the rival commits. The answer is UPDATE 0, where PostgreSQL has 199. With `NOT EXISTS` on the indexed
table, a statement changes rows that never matched: see a_delete_that_waited_uses_no_index_that_was_built_meanwhile.

Promises: D149 (a query gives the same rows through any index), D53, D39, D116 and D240 (after a wait, only the changed row is tested again).

Cause (read, and borne out by the controls): since 0.5, that a plain index becomes ready is a change "that writers cannot notice" (`copy_findings` in
crates/sql/executor/src/catalog_change/unnoticed.rs), so it does not touch the table's guard. The update's deltas are refused at its commit, and it is planned again with the
newest catalog, but keeps to the snapshot of its first run (`run_with_deltas` in crates/sql/session/src/session/run.rs). `had_same_tables_at`
(crates/sql/executor/src/locking/first_run.rs) asks only `may_have_changed`, so it takes the table for the same. The new plan then reads the index at a snapshot at which it was nearly empty.

Suggested fix: have `had_same_tables_at` compare which indexes are ready in the two catalogs, and plan with only those that were ready at the first snapshot.

It showed in 4 of 4 runs. 0.4.1 holds. The default level holds.
The controls: it holds on PostgreSQL (ON_POSTGRES=1), and with CONTROL=1, where the index is built beforehand.
"""
# Slow set: takes long, depends on a race.
from rig import *

ON_POSTGRES = os.environ.get("ON_POSTGRES")

with server() as running:
    admin = Session(running.url)
    if not ON_POSTGRES:
        admin.must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    admin.must("CREATE TABLE seats (id int PRIMARY KEY, event int, price int NOT NULL DEFAULT 0)", "INSERT INTO seats SELECT id, id % 2000 FROM generate_series(1, 400000) id")
    builder, rival, updater = (Session(running.url) for _ in range(3))
    build = meanwhile(builder, "CREATE INDEX CONCURRENTLY ON seats (event)")
    while not build.done() and (os.environ.get("CONTROL") or not admin("SELECT count(*) FROM pg_stat_progress_create_index")):
        time.sleep(0.005)
    rival.must("BEGIN", "DELETE FROM seats WHERE id = 7")
    assert ON_POSTGRES or os.environ.get("CONTROL") or not build.done(), "the build was too quick"
    update = updater.waiting("UPDATE seats SET price = price + 1 WHERE event = 7", 1)
    # PostgreSQL's build waits for the rival.
    with contextlib.suppress(TimeoutError):
        build.result(15)
    assert not update.done(), update.result()
    rival.must("COMMIT")
    assert build.result(60) == -1, builder.complaint
    if update.result(60) != "40001":
        expect_all(("the rows that the update reported", update.result(), 199),
                   ("the event's seats that have the new price", admin("SELECT count(*) FROM seats WHERE event = 7 AND price = 1"), 199))
