"""S5: a cycle of lock waits that runs through a waiting `LOCK TABLE … IN ACCESS EXCLUSIVE MODE` gives 40P01, where PostgreSQL ends it by reordering a queue.

Seen on 60753cf3. The statement has locked out the table's writers before it waits for those who hold it in `ACCESS SHARE` mode.
To let it give way starved it: see journal/bugs/a-waiter-was-neither-named-nor-passed.md.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _scenes import queued, read_committed


def asks(session, lock, waiters):
    return queued(lambda: session(f"{lock}; COMMIT"), watcher, waiters)


with server() as s:
    a, b, c, d, watcher = read_committed(s, 5)
    a.must("CREATE TABLE t ()", "CREATE TABLE u ()")

    a.must("BEGIN; LOCK t IN SHARE UPDATE EXCLUSIVE MODE")
    b.must("BEGIN; LOCK u IN ACCESS SHARE MODE")
    # The gateway would retry a victim that had sent all of its transaction at once.
    c.must("BEGIN")
    d.must("BEGIN")
    answers = [asks(b, "LOCK t IN SHARE UPDATE EXCLUSIVE MODE", 1), asks(c, "LOCK u", 2), asks(d, "LOCK u", 3),
               asks(a, "LOCK u IN SHARE UPDATE EXCLUSIVE MODE", 4)]
    errors = [answer for it in answers if (answer := it.result(30)) != -1]
    expect(errors, [], what="errors in a cycle that runs through a queue")
