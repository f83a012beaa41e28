"""S5: an autocommit `SERIALIZABLE` statement that takes over 30 s, and reads rows that others keep changing, is tried 64 times and then fails with 40001.

Promise: D36 (with no fault and no overload, a single statement never needs a retry).
Cause: it gets no turn at rows that it only reads, since that would stop their writers for as long as it runs. PostgreSQL orders such a reader
before those writers. Here a serializable transaction always has the place of its commit. See journal/bugs/a-slow-statement-got-no-turn.md.
It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from _sessions import *

with server() as s:
    report, writer = sessions(s, 2)
    # A turn would come with the fourth try.
    report.must("CREATE TABLE stock (id int PRIMARY KEY, n int)", "INSERT INTO stock VALUES (1, 0)", "CREATE TABLE sums (n bigint)",
                "SET default_transaction_isolation = serializable", "SET statement_timeout = '135s'")
    answer = meanwhile(report, "INSERT INTO sums SELECT n FROM stock, pg_sleep(31) WHERE id = 1")
    while within(0.5, answer) == "still waiting":
        writer.must("UPDATE stock SET n = n + 1 WHERE id = 1")
    expect(answer.result(), 1)
