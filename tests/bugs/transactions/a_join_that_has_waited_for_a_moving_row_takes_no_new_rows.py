"""S2: under PostgreSQL's READ COMMITTED, a DELETE with a join that waits for a row which moves to another partition also deletes a row that was added meanwhile.

Promises: D116 and D290: it is to follow the row, and keep to those that it had found. PostgreSQL fails with 40001, and so keeps the new row too.
Cause: `Renewal::renew` (crates/sql/executor/src/locking/first_run.rs) forgets the first run and starts afresh when a row has changed its partition.
Seen in 3 of 3 runs. Control: it holds with CONTROL=1, where the row stays in its partition, and on PostgreSQL.
"""
# Expected to fail until its bug is fixed.
from rig import *

year = 2031 if os.environ.get("CONTROL") else 2040
with server() as s:
    if not os.environ.get("ON_POSTGRES"):
        Session(s.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    mover, deleter, other = Session(s.urls[0]), Session(s.urls[1]), Session(s.urls[0])
    other.must("CREATE TABLE orders (id int, year int, fan int, PRIMARY KEY (id, year)) PARTITION BY RANGE (year)",
               "CREATE TABLE early PARTITION OF orders FOR VALUES FROM (2030) TO (2040)", "CREATE TABLE late PARTITION OF orders DEFAULT",
               "CREATE TABLE banned (fan int PRIMARY KEY)", "INSERT INTO banned VALUES (7)", "INSERT INTO orders VALUES (1, 2030, 7)")
    mover.must("BEGIN", f"UPDATE orders SET year = {year}")
    pid = deleter("SELECT pg_backend_pid()")
    deleted = meanwhile(deleter.rows, "DELETE FROM orders USING banned WHERE orders.fan = banned.fan RETURNING id")
    while not other(f"SELECT pg_blocking_pids({pid})"):
        assert not deleted.done(), "the DELETE did not wait"
        time.sleep(0.05)
    other.must("INSERT INTO orders VALUES (2, 2030, 7)")
    mover.must("COMMIT")
    expect(deleted.result(20), [(1,)], "40001", what="the rows that were deleted")
