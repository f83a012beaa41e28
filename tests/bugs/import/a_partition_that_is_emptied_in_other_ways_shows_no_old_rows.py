"""S2: the target keeps the rows that a new partition lost while the one above it was detached, or before its maker attached it again under a savepoint.

This describes commit 3e87668.
"""
from rig import *
from _import import Import
from _scenes import until


def apart_with_its_parent(t):
    source.must(f"CREATE TABLE {t}_1 PARTITION OF {t} FOR VALUES IN (1) PARTITION BY LIST ({t})", f"CREATE TABLE {t}_2 PARTITION OF {t}_1 DEFAULT",
                f"INSERT INTO {t} VALUES (1)", f"ALTER TABLE {t} DETACH PARTITION {t}_1", f"DELETE FROM {t}_1")
    assert until(lambda: (source(f"VACUUM {t}_2"), source(f"SELECT pg_relation_size('{t}_2')"))[1], 0, 60) == 0
    source.must(f"ALTER TABLE {t} ATTACH PARTITION {t}_1 FOR VALUES IN (1)")


def by_its_maker(t):
    source.must("BEGIN", "SAVEPOINT one", f"CREATE TABLE {t}_1 PARTITION OF {t} FOR VALUES IN (1)", f"INSERT INTO {t} VALUES (1)",
                f"ALTER TABLE {t} DETACH PARTITION {t}_1", f"TRUNCATE {t}_1", "SAVEPOINT two", f"ALTER TABLE {t} ATTACH PARTITION {t}_1 FOR VALUES IN (1)", "COMMIT")


with postgres() as p, cluster(gateways=1) as c:
    source, target, cases = Session(p.url), Session(c.url), []
    source.must("CREATE TABLE till (id int PRIMARY KEY, filler text)", *(f"CREATE TABLE {t} ({t} int PRIMARY KEY) PARTITION BY LIST ({t})" for t in "abc"))
    with Import(p.url, c.url):
        pass
    for turn, (t, empty, backlog) in enumerate([("a", apart_with_its_parent, 0), ("b", apart_with_its_parent, 3_000_000), ("c", by_its_maker, 3_000_000)], 1):
        source.must(*[f"INSERT INTO till VALUES ({-turn}, repeat('x', {backlog}))"] * (backlog > 0))
        empty(t)
        source.must(f"INSERT INTO till VALUES ({turn})")
        with Import(p.url, c.url) as moving:
            assert until(lambda: target("SELECT max(id) FROM till"), turn, 60) == turn, moving.said()
            cases.append((f"the rows of {t}", target(f"SELECT count(*) FROM {t}"), 0, "55000"))
    expect_all(*cases)
