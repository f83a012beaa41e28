"""S2: after `pg_current_wal_lsn()`, a query silently misses rows that were committed before that position into a new partition or a replaced table.

Promises: D50, and docs/replication.md ("a later statement that would miss a commit fails with 40001"). No fault. 0.4.0 has the bug too.
Cause, by reading: when the snapshot cannot move, `check_same_at` (crates/commit/transaction/src/state/told.rs) compares only
the storage that the old catalog names. Nothing asks whether the schema has changed before the position.
Seen 3 of 3 on 2944c5fe. It holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

CHANGES = {
    "SELECT count(*) FROM orders": "CREATE TABLE today PARTITION OF orders DEFAULT; INSERT INTO orders VALUES (1)",
    "SELECT count(*) FROM prices": "ALTER TABLE prices RENAME TO old_prices; CREATE TABLE prices (n int); INSERT INTO prices VALUES (1)",
    "SELECT count(*) FROM pg_tables WHERE tablename = 'refunds'": "CREATE TABLE refunds (n int)",
}
with server() as c:
    shop, consumer, cases = Session(c.urls[0]), Session(c.urls[1]), []
    shop.must("CREATE TABLE busy (n int)", "CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id)", "CREATE TABLE prices (n int)")
    for query, change in CHANGES.items():
        consumer.must("BEGIN", "TABLE busy")
        shop.must("INSERT INTO busy VALUES (1)", change)
        reached = shop("SELECT pg_current_wal_lsn()::text")
        assert consumer(f"SELECT pg_current_wal_lsn() >= '{reached}'") is True
        got = consumer(query)
        cases.append((query, "40001" if consumer("COMMIT") == "40001" else got, 1, "40001"))
    expect_all(*cases)
