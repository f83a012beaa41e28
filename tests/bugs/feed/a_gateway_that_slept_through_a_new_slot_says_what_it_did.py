"""S2: a commit that waits in a paused gateway while a slot is made is sent as its net effect, so an update of a key comes as a delete and an insert.

This describes commit 8a8017f. The slot gives a silent gateway two seconds. Once awake, that commits under the topology that it had, and so without a trail.
"""
# Slow set: depends on a race.
from rig import *
from _stream import changes

with cluster() as c:
    writer, admin = Session(c.urls[0]), Session(c.urls[1])
    admin.must("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    writer.must("BEGIN", "UPDATE t SET id = 2")
    sleeper = c.pids("gateway")[0]
    send(signal.SIGSTOP, sleeper)
    commit = writer.waiting("COMMIT")
    assert not commit.done(), "the wrong gateway was paused"
    admin.must("SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
    send(signal.SIGCONT, sleeper)
    expect(commit.result(60), -1, "40001", what="the commit")
    expect({line.split(": ")[1] for line in changes(c.urls[1], "s")}, {"UPDATE"}, set(), what="the kinds of change")
