"""S2: while the importer is down, a partition is made, filled, detached, emptied and attached again. The target then shows the rows that it once had.

This describes commit 782cca0. With a backlog, the importer finds the partition empty before the stream names it.
"""
from rig import *
from _import import Import
from _scenes import until

with postgres() as p, cluster(gateways=1) as c:
    source, target = Session(p.url), Session(c.url)
    source.must("CREATE TABLE till (id int PRIMARY KEY, filler text)", *(f"CREATE TABLE {t} ({t} int PRIMARY KEY) PARTITION BY LIST ({t})" for t in "ab"))
    with Import(p.url, c.url):
        pass
    for t, backlog in ("a", 0), ("b", 3_000_000):
        source.must(*[f"INSERT INTO till VALUES (-1, repeat('x', {backlog}))"] * (backlog > 0), f"CREATE TABLE {t}_1 PARTITION OF {t} FOR VALUES IN (1)",
                    f"INSERT INTO {t} VALUES (1)", f"ALTER TABLE {t} DETACH PARTITION {t}_1", f"DELETE FROM {t}_1")
        assert until(lambda: (source(f"VACUUM {t}_1"), source(f"SELECT pg_relation_size('{t}_1')"))[1], 0, 60) == 0
        source.must(f"ALTER TABLE {t} ATTACH PARTITION {t}_1 FOR VALUES IN (1)", f"INSERT INTO till VALUES ({backlog})")
        with Import(p.url, c.url) as moving:
            assert until(lambda: target("SELECT max(id) FROM till"), backlog, 60) == backlog, moving.said()
            expect(target(f"SELECT count(*) FROM {t}"), 0, "55000", what=f"the rows of {t}")
