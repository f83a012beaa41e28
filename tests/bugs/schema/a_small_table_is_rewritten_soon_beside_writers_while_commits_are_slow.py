"""S5: while each commit takes a fifth of a second, a rewrite or a new index of 3,000 rows beside writers may have no answer after 40 s. It ends later, and nothing is lost.

Seen on fd00f39a, by tests/promises, which allows any statement 40 s. Once its first try has lost to a writer, the work goes in gentle batches, one after the other (ddl/task.rs).
It seems to take one for each bucket, however few rows that has.
"""
# Slow set: takes long, judges a time.
from rig import *


def slow_commits():
    while not is_over:
        send(signal.SIGSTOP, *journals)
        time.sleep(0.2)
        send(signal.SIGCONT, *journals)
        time.sleep(0.002)


def keep_running(text):
    session = Session(c.url)
    while not is_over:
        session(text.format(id=random.randint(1, 3000)))
        time.sleep(0.02)


with cluster(gateways=1) as c:
    s, journals, is_over = Session(c.url), c.pids("journal"), False
    s.must("CREATE TABLE t (id bigint PRIMARY KEY, v int); INSERT INTO t SELECT n, 0 FROM generate_series(1, 3000) n")
    jobs = [meanwhile(keep_running, text) for text in ["UPDATE t SET v = '7' WHERE id = {id}", "SELECT v FROM t WHERE id = {id}"] * 8] + [meanwhile(slow_commits)]
    time.sleep(2)
    rewrite = s.waiting("ALTER TABLE t ALTER v TYPE text USING v::text", 40)
    is_late, is_over = not rewrite.done(), True
    for job in jobs:
        job.result(60)
    expect_all(("the rewrite's answer", rewrite.result(60), -1), ("whether it took over 40 s", is_late, False))
