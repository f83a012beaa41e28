"""S2: until the cut-over, an import's target shows the rows of a partition that was made, filled and truncated while the importer was away.

This describes commit 255b928. The stream has the rows and not the truncation, and the importer trusts any new partition that began empty.
"""
from rig import *
from _import import Import
from _scenes import until

with postgres() as p, cluster(gateways=1) as c:
    source, target = Session(p.url), Session(c.url)
    source.must("CREATE TABLE till (id int PRIMARY KEY, turn int)", "INSERT INTO till VALUES (1, 0)",
                "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id)", "CREATE TABLE t_1 PARTITION OF t FOR VALUES IN (1)", "INSERT INTO t VALUES (1)")
    with Import(p.url, c.url) as moving:
        send(signal.SIGSTOP, moving.process.pid)
        source.must("CREATE TABLE t_2 PARTITION OF t FOR VALUES IN (2, 3)", "INSERT INTO t VALUES (2)", "TRUNCATE t_2", "INSERT INTO t VALUES (3)",
                    "UPDATE till SET turn = 1")
        send(signal.SIGCONT, moving.process.pid)
        assert until(lambda: target("SELECT turn FROM till"), 1, 60) == 1, moving.said()
        expect(target.rows("SELECT id FROM t ORDER BY id"), [(1,), (3,)], "55000", what="the rows")
        assert moving.cut_over("--accept-schema-changes", "--no-compare")
    expect(target.rows("SELECT id FROM t ORDER BY id"), [(1,), (3,)], what="the rows after the cut-over")
