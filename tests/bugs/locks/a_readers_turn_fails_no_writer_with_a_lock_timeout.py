"""S5: a row's only writer gets 55P03 from its `lock_timeout`, although nobody else locks or writes that row. A serializable reader has a turn at it.

This is new in 6dd248d7. On 0.4.0 the writer never fails (the reader does).
Promise: isolation.md (a turn is a hint, and no lock), and turn.rs ("no answer depends on it").
Cause, from reading: `queue_for` (crates/commit/transaction/src/commit.rs) exempts the wait behind a turn at a table from `lock_timeout`,
but nothing exempts the wait behind a turn at a row, which may last 2 s.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and with CONTROL=1, where the reader is not serializable and so never loses.
"""
# Slow set: takes long, judges a time.
from _sessions import *

with server() as s:
    report, writer = sessions(s, 2)
    writer.must("CREATE TABLE stock (id int PRIMARY KEY, n int)", "INSERT INTO stock VALUES (1, 0)", "CREATE TABLE sums (n bigint)",
                "SET lock_timeout = '300ms'")
    if not os.environ.get("CONTROL"):
        report.must("SET default_transaction_isolation = serializable")
    answer, answers = meanwhile(report, "INSERT INTO sums SELECT sum(n) FROM stock; SELECT pg_sleep(0.6)"), set()
    deadline = time.monotonic() + 10
    while not answer.done() and time.monotonic() < deadline:
        answers.add(writer("UPDATE stock SET n = n + 1 WHERE id = 1"))
    expect(answers, {1}, what="the writer's answers")
