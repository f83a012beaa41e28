"""S2: Until the cut-over, an import's read-only target shows the rows of a partition that one transaction of the source has made, filled and truncated.

Seen on 255b928. PostgreSQL empties such a file in place, so neither its stream nor its catalog tells of that. The cut-over puts it right.
Fix: publish partitions under their own names, so that the stream has their truncations.
"""
from rig import *
from _import import Import
from _scenes import until

with postgres() as p, cluster(gateways=1) as c:
    source, target = Session(p.url), Session(c.url)
    source.must("CREATE TABLE till (id int PRIMARY KEY, turn int)", "INSERT INTO till VALUES (1, 0)",
                "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id)", "CREATE TABLE t_1 PARTITION OF t FOR VALUES IN (1)", "INSERT INTO t VALUES (1)")
    with Import(p.url, c.url) as moving:
        source.must("""CREATE TABLE t_2 PARTITION OF t FOR VALUES IN (2, 3); INSERT INTO t VALUES (2); TRUNCATE t_2; INSERT INTO t VALUES (3);
                       UPDATE till SET turn = 1""")
        assert until(lambda: target("SELECT turn FROM till"), 1, 60) == 1, moving.said()
        seen = target.rows("SELECT id FROM t ORDER BY id")
        assert moving.cut_over("--accept-schema-changes", "--no-compare")
    assert target.rows("SELECT id FROM t ORDER BY id") == [(1,), (3,)], "the cut-over has left old rows"
    expect(seen, [(1,), (3,)], "55000", what="the rows before the cut-over")
