"""S5: while a slot is behind, or keeps the log for a load whose gateway has died, a drained storage node cannot leave, and `scale` waits.

This describes commit 47efdbd. A node stayed until every slot had passed its log, although the new replicas had copied that.
"""
# Slow set: takes long.
from rig import *
from _stream import changes

ROWS = 30000
LOAD = f"TRUNCATE t; INSERT INTO t SELECT i, repeat('x', 100) FROM generate_series(1, {ROWS}) i"


def kill(role):
    send(signal.SIGKILL, *c.pids(role))
    time.sleep(1)
    assert c.healthy()


with cluster(gateways=1, journals=1, checkers=1, subscribers=6) as c:
    loader = Session(c.url)
    loader.must("CREATE TABLE t (id int PRIMARY KEY, note text)", "SELECT pg_create_logical_replication_slot('s', 'test_decoding')", LOAD, "BEGIN", LOAD)
    kill("gateway")
    try:
        expect(c.do("scale", "--subscribers=3", timeout=120).returncode, 0, what="how `scale` ended")
    except subprocess.TimeoutExpired:
        raise Bug("the drained nodes had not left after two minutes")
    kill("storage")
    expect(sum("INSERT" in line for line in changes(c.url, "s")), ROWS, what="the rows that the slot was sent")
