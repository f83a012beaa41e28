"""S5: At PostgreSQL's READ COMMITTED, an `INSERT … SELECT` of over half a megabyte into a table that its transaction has truncated locks no parent. A rival deletes the parent at once, and the load's COMMIT gets 40001.

Promise: D92 (a new child holds its parent's key) and D39 (40001 only in the listed cases, which name `COPY` and inserts of millions of rows). This has 700 rows.
Cause: such a load is staged, and `Validation::check` (crates/sql/executor/src/write/foreign.rs) then uses `Protection::EachParent { wait: None }` in any database.
Seen every time, with no fault. It holds with ON_POSTGRES=1, and with CONTROL=1, which loads 70 rows.
"""
from rig import *

with server() as s:
    Session(s.url).must("CREATE DATABASE shop", "ALTER DATABASE shop SET ledgerline.read_committed = 'postgresql'")
    a, b = (Session(url, dbname="shop") for url in s.urls[:2])
    a.must("CREATE TABLE events (id int PRIMARY KEY)", "INSERT INTO events VALUES (1)",
           "CREATE TABLE seats (id int PRIMARY KEY, event int REFERENCES events, notes text)", "CREATE INDEX ON seats (event)")
    rows = 70 if os.environ.get("CONTROL") else 700
    a.must("BEGIN", "TRUNCATE seats", f"INSERT INTO seats SELECT n, 1, repeat('x', 1000) FROM generate_series(1, {rows}) n")
    locked = b("SELECT id FROM events FOR UPDATE NOWAIT")
    deleted = b.waiting("DELETE FROM events")
    expect_all(("the load's COMMIT", a("COMMIT"), -1), ("the parent's DELETE", deleted.result(20), "23503"), ("the parent's FOR UPDATE NOWAIT", locked, "55P03"))
