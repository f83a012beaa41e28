"""S4: a partitioned table cannot be read in the target once an empty partition is attached, and is written by a transaction that had already begun.

This describes commit 9dae398. The age of the attaching transaction proves nothing the other way either: the last case kept a row that was gone.
"""
from rig import *
from _import import Import
from _scenes import until


def catch_up(turn):
    source.must(f"INSERT INTO till VALUES ({turn})")
    assert until(lambda: target("SELECT max(id) FROM till"), turn, 60) == turn, moving.said()


with postgres() as p, cluster(gateways=1) as c:
    source, older, target = Session(p.url), Session(p.url), Session(c.url)
    source.must("CREATE TABLE till (id int PRIMARY KEY, filler text)", *(f"CREATE TABLE {t} ({t} int PRIMARY KEY) PARTITION BY LIST ({t})" for t in "abc"))
    with Import(p.url, c.url) as moving:
        older.must("BEGIN", "INSERT INTO till VALUES (-1)")
        source.must("CREATE TABLE a_1 (LIKE a)", "CREATE TABLE b_1 (LIKE b) PARTITION BY LIST (b)", "CREATE TABLE b_2 PARTITION OF b_1 DEFAULT",
                    *(f"ALTER TABLE {t} ATTACH PARTITION {t}_1 FOR VALUES IN (1)" for t in "ab"))
        catch_up(1)
        older.must("INSERT INTO a VALUES (1)", "INSERT INTO b VALUES (1)", "COMMIT")
        catch_up(2)
        cases = [(f"the rows of {t}", target(f"SELECT count(*) FROM {t}"), 1) for t in "ab"]
    older.must("BEGIN", "INSERT INTO till VALUES (-2)")
    source.must("INSERT INTO till VALUES (-3, repeat('x', 3000000))", "BEGIN", "CREATE TABLE c_1 PARTITION OF c FOR VALUES IN (1)",
                "INSERT INTO c VALUES (1)", "ALTER TABLE c DETACH PARTITION c_1", "TRUNCATE c_1", "COMMIT")
    older.must("ALTER TABLE c ATTACH PARTITION c_1 FOR VALUES IN (1)", "COMMIT")
    with Import(p.url, c.url) as moving:
        catch_up(3)
        expect_all(*cases, ("the rows of c", target("SELECT count(*) FROM c"), 0, "55000"))
