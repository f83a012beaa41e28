"""S2: the target shows a transaction without the rows of the partition that it attached, if that is truncated just as the importer asks for its size.

This describes commit 17f1ccb. That lasted until the importer set the table aside at the truncation, which a lock here puts off.
"""
from rig import *
from _import import Import
from _scenes import until

with postgres() as p, cluster(gateways=1) as c:
    source, truncater, target, holder = Session(p.url), Session(p.url), Session(c.url), Session(c.url)
    source.must("CREATE TABLE till (id int PRIMARY KEY)", "CREATE TABLE a (a int PRIMARY KEY) PARTITION BY LIST (a)")
    with Import(p.url, c.url) as moving:
        holder.must("BEGIN", "SELECT FROM ledgerline_import.tables FOR UPDATE")
        source.must("CREATE TABLE a_1 (LIKE a)", "INSERT INTO a_1 VALUES (1)")
        send(signal.SIGSTOP, moving.process.pid)
        source.must("BEGIN", "ALTER TABLE a ATTACH PARTITION a_1 FOR VALUES IN (1)", "INSERT INTO till VALUES (1)", "COMMIT")
        truncater.must("BEGIN", "TRUNCATE a, till")
        send(signal.SIGCONT, moving.process.pid)
        assert until(lambda: source("SELECT count(*) FROM pg_locks WHERE relation = 'a_1'::regclass AND NOT granted"), 1, 60) == 1, moving.said()
        truncater.must("COMMIT")
        assert until(lambda: "copied again" in moving.said(), True, 60), moving.said()
        expect(target.rows("SELECT (SELECT count(*) FROM till), (SELECT count(*) FROM a)"), [(0, 0)], [(1, 1)], "55000", what="the rows of till and of a")
        holder.must("ROLLBACK")
        assert moving.cut_over("--accept-schema-changes")
    expect([target(f"SELECT count(*) FROM {t}") for t in ("till", "a")], [0, 0], what="the rows after the cut-over")
