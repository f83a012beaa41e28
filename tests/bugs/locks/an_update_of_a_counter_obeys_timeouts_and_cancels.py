"""S4: a lone `UPDATE t SET n = n + 1` waits for a locked row without end: lock_timeout, statement_timeout and a cancel do nothing.

It also commits, long after its client has given up. PostgreSQL's READ COMMITTED is affected too.
Cause: a delta takes no lock at its statement. It meets the holder in the commit, where `queue_for` and `rebase_on`
(crates/commit/transaction/src/commit.rs) wait with `Wait::Forever`, and `Session::commit` is never interruptible and defers termination.
Fix: between attempts nothing is in doubt, so let those two waits heed `lock_timeout`, the statement's limits and a cancel.
"""
# Slow set: takes long.
from rig import *
from _sessions import *

with server() as s:
    holder, *others = sessions(s, 4)
    holder.must("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0)")
    others[0].must("SET lock_timeout = '500ms'")
    others[1].must("SET statement_timeout = '500ms'")
    holder.must("BEGIN", "SELECT * FROM t WHERE id = 1 FOR UPDATE")
    answers = [other.waiting("UPDATE t SET n = n + 1 WHERE id = 1") for other in others]
    others[2].connection.cancel()
    answers = [within(3, answer) for answer in answers]
    holder.must("COMMIT")
    time.sleep(1)
    expect_all(
        ("with lock_timeout", answers[0], "55P03"),
        ("with statement_timeout", answers[1], "57014"),
        ("after a cancel", answers[2], "57014"),
        ("the counter afterwards", holder("SELECT n FROM t"), 0),
    )
