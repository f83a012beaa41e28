"""S2: after `pg_current_wal_lsn()`, `CREATE TABLE AS` and `CREATE MATERIALIZED VIEW` silently miss commits before that position, so a copy and a stream from there lose them.

Promises: D50, and docs/replication.md ("a later statement that would miss a commit fails with 40001"). No fault. 0.4.0 has the bug too.
It is enough that the transaction has read any table before, even one that has not changed.
Cause, by reading: only `Session::plan` and COPY call `heed_told_position` (0d22cb41). Changes of schema and the arguments of EXECUTE do not.
Seen 3 of 3 on 2944c5fe. It holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

with server() as c:
    shop, consumer, cases = Session(c.urls[0]), Session(c.urls[1]), []
    shop.must("CREATE TABLE settings (n int)", "CREATE TABLE orders (id serial PRIMARY KEY)",
              "CREATE FUNCTION sold() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM orders); END'")
    consumer.must("PREPARE echo (bigint) AS SELECT $1")
    for wanted, text in enumerate(["CREATE TABLE copy1 AS TABLE orders", "SELECT * INTO copy2 FROM orders",
                                   "CREATE MATERIALIZED VIEW copy3 AS TABLE orders", "EXECUTE echo (sold())"], 1):
        consumer.must("BEGIN", "TABLE settings")
        shop.must("INSERT INTO orders DEFAULT VALUES")
        reached = shop("SELECT pg_current_wal_lsn()::text")
        assert consumer(f"SELECT pg_current_wal_lsn() >= '{reached}'") is True
        got = consumer(text)
        cases.append((text, "40001" if consumer("COMMIT") == "40001" else got, wanted, "40001"))
    expect_all(*cases)
