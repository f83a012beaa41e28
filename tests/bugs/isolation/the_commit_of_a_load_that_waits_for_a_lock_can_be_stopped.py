"""S4: A transaction with a staged load and an update of a counter hangs at COMMIT while the counter's row is locked, and no timeout or cancel ends it.

It takes no fault. It commits once the row is free, long after its client has cancelled it.

Promises: D114 (each wait for a lock heeds `lock_timeout`, `statement_timeout` and a cancel; docs/isolation.md adds "even the wait of a delta at its commit"), and D59.
Cause: `try_commit` in crates/sql/bulk/src/load/commit.rs commits with `Wait::Forever` and a stop that is never ready.
It showed in 3 of 3 runs. Control: ON_POSTGRES=1 ends with 0, and so does CONTROL=1, which loads only ten rows.
"""
# Expected to fail until its bug is fixed.
from rig import *

ROWS = 10 if os.environ.get("CONTROL") else 200_000

with server() as s:
    holder, cases = Session(s.urls[0]), []
    holder.must("CREATE TABLE runs (id int PRIMARY KEY, n int)", "INSERT INTO runs VALUES (1, 0)")
    for n, (way, wanted) in enumerate([("lock_timeout", "55P03"), ("statement_timeout", "57014"), ("pg_cancel_backend", "57014")]):
        loader = Session(s.urls[1])
        pid = loader("SELECT pg_backend_pid()")
        loader.must("BEGIN", f"CREATE TABLE report{n} AS SELECT i, md5(i::text) FROM generate_series(1, {ROWS}) i", *[f"SET {way} = 500"] * ("timeout" in way))
        holder.must("BEGIN", "SELECT * FROM runs FOR UPDATE")
        answer = loader.waiting("UPDATE runs SET n = n + 1 WHERE id = 1; COMMIT", 1)
        if "timeout" not in way:
            assert holder(f"SELECT {way}({pid})")
        with contextlib.suppress(TimeoutError):
            answer.result(4)
        cases.append((way, answer.result() if answer.done() else "still waiting after 5 s", wanted))
        holder.must("ROLLBACK")
        answer.result(30)
        loader.connection.close()
    expect_all(*cases)
