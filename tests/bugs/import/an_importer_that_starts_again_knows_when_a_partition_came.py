"""S2: the target keeps a row that a new partition lost while detached, if an older transaction attached it again and the importer has started anew since it saw that.

This describes commit 0f084f1. It starts anew whenever it sets a table aside, here `d`. The other way round, it hid a table whose partition had come empty.
"""
from rig import *
from _import import Import
from _scenes import until


def catch_up(turn):
    source.must(f"INSERT INTO till VALUES ({turn})")
    assert until(lambda: target("SELECT max(id) FROM till"), turn, 60) == turn, moving.said()


with postgres() as p, cluster(gateways=1) as c:
    source, older, target = Session(p.url), Session(p.url), Session(c.url)
    source.must("CREATE TABLE till (id int PRIMARY KEY, filler text)", *(f"CREATE TABLE {t} ({t} int PRIMARY KEY) PARTITION BY LIST ({t})" for t in "acd"),
                "CREATE TABLE d_1 PARTITION OF d FOR VALUES IN (1)", "CREATE TABLE d_2 PARTITION OF d DEFAULT")
    with Import(p.url, c.url) as moving:
        older.must("BEGIN", "INSERT INTO till VALUES (-1)")
        source.must("CREATE TABLE a_1 (LIKE a)", "ALTER TABLE a ATTACH PARTITION a_1 FOR VALUES IN (1)")
        catch_up(1)
    older.must("INSERT INTO a VALUES (1)", "COMMIT", "BEGIN", "INSERT INTO till VALUES (-2)")
    # The long row gets a commit of its own, at which the importer finds the partition attached and empty.
    source.must("INSERT INTO till VALUES (-3, repeat('x', 3000000))", "TRUNCATE d_1", "BEGIN", "CREATE TABLE c_1 PARTITION OF c FOR VALUES IN (1)",
                "INSERT INTO c VALUES (1)", "ALTER TABLE c DETACH PARTITION c_1", "TRUNCATE c_1", "COMMIT")
    older.must("ALTER TABLE c ATTACH PARTITION c_1 FOR VALUES IN (1)", "COMMIT")
    with Import(p.url, c.url) as moving:
        catch_up(2)
        expect_all(("the rows of a", target("SELECT count(*) FROM a"), 1), ("the rows of c", target("SELECT count(*) FROM c"), 0, "55000"))
        assert moving.cut_over("--accept-schema-changes")
    expect([target(f"SELECT count(*) FROM {t}") for t in "acd"], [1, 0, 0], what="the rows after the cut-over")
