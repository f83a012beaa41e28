"""S4: while an import follows, a migration that drops a primary key waits for every other that has, and a missed table is never released.

Seen on a87005ed. The event trigger alters the publication, which stays locked until the transaction ends. It also reads the catalog at its
transaction's snapshot, and the importer did not look for what it had missed.
"""
import time

from _import import Import
from rig import Session, cluster, expect, expect_all, postgres

TABLES = "first", "second", "third"

with postgres() as p, cluster() as c:
    one, other = Session(p.url), Session(p.url)
    one.must(*(f"CREATE TABLE {table} (id int PRIMARY KEY, n int NOT NULL); INSERT INTO {table} VALUES (1, 0)" for table in TABLES))
    with Import(p.url, c.url) as moving:
        one.must("BEGIN", "ALTER TABLE first DROP CONSTRAINT first_pkey", "UPDATE first SET n = 7")
        other.must("SET statement_timeout = '5s'")
        expect(other("ALTER TABLE second DROP CONSTRAINT second_pkey; UPDATE second SET n = 7"), 1, what="a migration beside an open one")
        one.must("COMMIT", "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT")

        other.must("ALTER TABLE third DROP CONSTRAINT third_pkey, ADD PRIMARY KEY (id)")
        one.must("ALTER TABLE third DROP CONSTRAINT third_pkey", "COMMIT")
        deadline = time.time() + 20
        while (updated := one("UPDATE third SET n = 7")) != 1 and time.time() < deadline:
            time.sleep(0.1)
        expect(updated, 1, what="an update after a migration with an old snapshot")
        expect(moving.cut_over("--accept-schema-changes"), True, what="the cut-over")
    expect_all(*((table, Session(c.url).rows(f"TABLE {table}"), [(1, 7)]) for table in TABLES))
