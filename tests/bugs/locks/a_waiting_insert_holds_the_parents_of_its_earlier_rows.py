"""S5: under PostgreSQL's READ COMMITTED, while an insert of several children waits for one parent, a rival can lock or delete the parents of its earlier rows. PostgreSQL's
rival would wait. After such a delete the insert fails with 23503, so no orphan is left.

Seen on 95d1de0c. The statement waits for that one parent alone, and locks the others afterwards: see journal/bugs/a-child-was-accepted-under-a-replaced-parent.md.
"""
from rig import *
from _scenes import blocked, read_committed, until

with server() as s:
    child, holder, rival, watcher = read_committed(s, 4)
    watcher.must("CREATE TABLE parents (id int PRIMARY KEY)", "INSERT INTO parents VALUES (1), (2)", "CREATE TABLE children (parent int REFERENCES parents)")
    is_waiting = f"SELECT {holder('SELECT pg_backend_pid()')} = ANY (pg_blocking_pids({child('SELECT pg_backend_pid()')}))"
    holder.must("BEGIN", "SELECT FROM parents WHERE id = 2 FOR UPDATE")
    answer = blocked(child, "INSERT INTO children VALUES (1), (2)", watcher)
    assert until(lambda: watcher(is_waiting), True, 30), "the insert does not wait for the second parent"

    def delete_first_parent():
        return rival("DELETE FROM parents WHERE id = (SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT)")

    # The insert may have the first parent for a moment, until it has given that back.
    deleted = until(delete_first_parent, 1, 5)
    holder.must("COMMIT")
    expect_all(("deleting the first parent", deleted, "55P03"), ("the insert", answer.result(30), 2))
