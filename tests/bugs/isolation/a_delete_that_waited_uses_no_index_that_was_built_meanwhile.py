"""S1: At PostgreSQL's READ COMMITTED, `DELETE … WHERE NOT EXISTS` removes rows that have partners, if an index on those becomes ready while it waits behind a very large transaction.

A purge removes the accounts that have no order. It begins while an index on the orders' accounts is being built, and waits behind a large UPDATE of the accounts.
It then deletes all 301 accounts, although each but one has had orders all along. Nobody gets an error.

Promises: D543 (a statement that waited behind a very large transaction changes only the rows that matched at its start), D149, D53.

Cause (read, and borne out by the controls): that of an_update_that_waited_uses_no_index_that_was_built_meanwhile, by another route. The rival's commit gives the table a copy, so the statement is planned
again (`Failure::PlanOutdated`), and keeps to its first snapshot. `had_same_tables_at` does not see that the orders' index was not ready then.

Suggested fix: as there. The statement must not be planned with an index that was not ready at the snapshot which it keeps to.

It showed in 4 of 4 runs. 0.4.1 holds.
The controls: it holds on PostgreSQL (ON_POSTGRES=1), and with CONTROL=1, where the index is built beforehand.
"""
# Slow set: takes long, depends on a race.
from rig import *

ON_POSTGRES = os.environ.get("ON_POSTGRES")
ACCOUNTS = 300

with server() as running:
    admin = Session(running.url)
    if not ON_POSTGRES:
        admin.must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    admin.must("CREATE TABLE accounts (id int PRIMARY KEY, notes text)", f"INSERT INTO accounts SELECT generate_series(0, {ACCOUNTS})",
               "CREATE TABLE orders (id int PRIMARY KEY, account int)",
               f"INSERT INTO orders SELECT id, CASE WHEN id <= {ACCOUNTS} THEN id ELSE -id END FROM generate_series(1, 400000) id")
    builder, rival, purge = (Session(running.url) for _ in range(3))
    rival.must("BEGIN", "UPDATE accounts SET notes = repeat(md5(id::text), 30000)")
    build = meanwhile(builder, "CREATE INDEX ON orders (account)")
    while not build.done() and (os.environ.get("CONTROL") or not admin("SELECT count(*) FROM pg_stat_progress_create_index")):
        time.sleep(0.005)
    assert ON_POSTGRES or os.environ.get("CONTROL") or not build.done(), "the build was too quick"
    delete = purge.waiting("DELETE FROM accounts WHERE NOT EXISTS (SELECT FROM orders WHERE account = accounts.id)", 1)
    assert build.result(60) == -1, builder.complaint
    assert not delete.done(), delete.result()
    rival.must("COMMIT")
    if delete.result(60) != "40001":
        expect_all(("the rows that the purge reported", delete.result(), 1), ("the accounts that are left", admin("SELECT count(*) FROM accounts"), ACCOUNTS))
    print(delete.result())
