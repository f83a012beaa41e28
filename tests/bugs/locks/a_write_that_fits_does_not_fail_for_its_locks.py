"""S5: a large UPDATE, DELETE or INSERT fails with 53200 at about half as many rows as before every row was locked.

Seen at fce66e0. With the default limit, a DELETE of 2.6 million rows failed, which 95cb781 ran.
Cause: each lock takes about 350 bytes, which counted against `statement_memory_limit`.
Fix: count only the rows, which bound the locks.
"""
from rig import *

with cluster() as c:
    Session(c.url).must("CREATE DATABASE shop", "ALTER DATABASE shop SET ledgerline.read_committed = 'postgresql'")
    cases = []
    for url, deleted in (c.url, 40000), (c.url.rsplit("/", 1)[0] + "/shop", 16000):
        a = Session(url)
        a.must("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT generate_series(1, 40000), 0",
               "SET statement_memory_limit = '16MB'")
        for write, rows in ("UPDATE t SET n = 1", 24000), ("DELETE FROM t", deleted):
            a.must("BEGIN")
            cases.append((f"{write} in {url}", a(f"{write} WHERE id <= {rows}"), rows))
            a.must("ROLLBACK")
    expect_all(*cases)
