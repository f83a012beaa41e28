"""S2: after a checker fails, an insert commits under a FOR SHARE lock that it has lost, though a rival has committed under FOR UPDATE of that row.

docs/isolation.md says that it fails. Here an item is added to a batch after the batch has been sealed with its count.
Cause: the new checker says `TooOld`, and `reread_at_new_snapshot` (crates/commit/transaction/src/state/reread.rs) moves the transaction on by
comparing values. It must not move one that has locked a row, but `dependences` takes FOR SHARE's required read for a plain one, and a `Touch` changes no value.
Fix: return `None` from `dependences` if the transaction has a promised lock.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with cluster(checkers=1) as c:
    a, b = sessions(c, 2)
    a.must("CREATE TABLE batches (id int PRIMARY KEY)", "CREATE TABLE items (id int PRIMARY KEY, batch int)",
           "CREATE TABLE seals (batch int PRIMARY KEY, items int)", "INSERT INTO batches VALUES (1)")
    a.must("BEGIN", "SELECT * FROM batches WHERE id = 1 FOR SHARE")
    a.must("INSERT INTO items VALUES (1, 1)")
    time.sleep(2)
    send(signal.SIGKILL, *c.pids("checker"))
    time.sleep(1)
    assert c.healthy()
    seal = "BEGIN; SELECT * FROM batches WHERE id = 1 FOR UPDATE; INSERT INTO seals SELECT 1, count(*) FROM items; COMMIT"
    if within(8, meanwhile(b, seal)) == -1 and commits(a):
        expect(b("SELECT items FROM seals"), b("SELECT count(*) FROM items"), what="the sealed count of items")
