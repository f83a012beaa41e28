"""S2: at PostgreSQL's READ COMMITTED, a lone `INSERT … SELECT … ON CONFLICT DO UPDATE SET n = n + excluded.n` that waits adds up rows that came meanwhile.

The rival has counted its own sale, so that is counted twice. 0.4.0 has the bug too: 6dd248d7 missed the upsert that runs with deltas.
Promise: D39, and read-committed.md (an `INSERT` "keeps to the rows that it had found").
Cause, from reading: `plan_and_run` (crates/sql/session/src/session/run.rs) lets a lone statement with deltas leave the level, and notes its first run
only if it has `targets`. An INSERT has none, so its retry reads at a new snapshot.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and with CONTROL=1, which puts the upsert in a transaction block.
"""
from _sessions import *

with server() as s:
    use_read_committed(s)
    rival, job = sessions(s, 2)
    rival.must("CREATE TABLE totals (item int PRIMARY KEY, n int)", "CREATE TABLE sales (item int, n int)",
               "INSERT INTO totals VALUES (1, 0)", "INSERT INTO sales VALUES (1, 1)",
               "BEGIN", "INSERT INTO sales VALUES (1, 100)", "UPDATE totals SET n = 100")
    if os.environ.get("CONTROL"):
        job.must("BEGIN")
    pid = job("SELECT pg_backend_pid()")
    answer = meanwhile(job, """INSERT INTO totals SELECT item, sum(n) FROM sales GROUP BY item
                               ON CONFLICT (item) DO UPDATE SET n = totals.n + excluded.n""")
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline and not rival(f"SELECT pg_blocking_pids({pid})"):
        time.sleep(0.02)
    rival.must("COMMIT")
    expect((answer.result(20), job("SELECT n FROM totals")), (1, 101), what="the upsert's count, and the total")
