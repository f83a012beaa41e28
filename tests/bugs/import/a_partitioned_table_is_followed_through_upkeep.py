"""S5: After VACUUM FULL of a partitioned table, or a TRUNCATE of all of it, an import's target cannot read that table until the cut-over has copied it again.

Seen on 255b928, and it held on 18dfe32. A partition with a new file may have been truncated alone, which the stream does not carry (crates/operate/import/src/files.rs).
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
        for turn, text in enumerate(["VACUUM FULL t", "TRUNCATE t; INSERT INTO t VALUES (1)"], 1):
            source.must(text, f"UPDATE till SET turn = {turn}")
            assert until(lambda: target("SELECT turn FROM till"), turn, 60) == turn, moving.said()
            expect(target.rows("TABLE t"), [(1,)], what=f"the rows after {text}")
