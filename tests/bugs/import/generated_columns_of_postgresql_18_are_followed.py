"""S4: an import from PostgreSQL 18 breaks the updates of every table or partition whose replica identity has a generated column.

On e0bd83f0 it does so for stored and for virtual ones, and for those that are added while it follows.
"""
from rig import Session, cluster, expect, expect_all, ledgerline
from _import import Import
from _newer import newer_postgres

COLUMNS = "id int, twice int GENERATED ALWAYS AS (n * 2) STORED, n int"
TABLES = "keyless", "keyed", "whole", "parted"

with newer_postgres(18) as p, cluster() as c:
    source = Session(p.url)
    source.must(f"CREATE TABLE keyless ({COLUMNS})", f"CREATE TABLE keyed ({COLUMNS}, PRIMARY KEY (id))", "CREATE TABLE whole (LIKE keyed INCLUDING ALL)",
                f"CREATE TABLE parted ({COLUMNS}) PARTITION BY LIST (id)", "CREATE TABLE parted_1 PARTITION OF parted FOR VALUES IN (1)",
                *(f"ALTER TABLE {table} REPLICA IDENTITY FULL" for table in ("keyless", "whole", "parted", "parted_1")),
                *(f"INSERT INTO {table} (id, n) VALUES (1, 1)" for table in TABLES))
    with Import(p.url, c.url) as moving:
        expect(moving.is_running(), True, what=moving.said())
        source.must("CREATE TABLE parted_2 PARTITION OF parted DEFAULT")
        for table in TABLES:
            source.must(f"INSERT INTO {table} (id, n) VALUES (2, 2), (3, 3)")
            expect([source(f"UPDATE {table} SET n = n + 1"), source(f"DELETE FROM {table} WHERE id = 3")], [3, 1], what=table)
        expect(moving.cut_over("--accept-schema-changes"), True, what="the cut-over")
        expect_all(("a table was copied again", "copied again" in moving.said(), False),
                   *((table, Session(c.url).rows(f"TABLE {table} ORDER BY id"), [(1, 4, 2), (2, 6, 3)]) for table in TABLES))

    for url in p.url.rsplit("/", 1)[0] + "/template1", c.url:
        Session(url).must("CREATE DATABASE second TEMPLATE template0")
    old, new = (url.rsplit("/", 1)[0] + "/second" for url in (p.url, c.url))
    source, add = Session(old), "ALTER TABLE lines ADD twice int GENERATED ALWAYS AS (n * 2) VIRTUAL"
    source.must("CREATE TABLE lines (n int)", "ALTER TABLE lines REPLICA IDENTITY FULL", "INSERT INTO lines VALUES (1)", add)
    check = ledgerline("import", "--from", old, "--to", new, "--follow", "--check")
    expect((check.returncode, "lines" in check.stdout), (1, True), what=check.stdout + check.stderr)
    source.must("ALTER TABLE lines DROP twice")
    with Import(old, new) as moving:
        source.must(add)
        expect(source("UPDATE lines SET n = 2"), 1, what="an update after a virtual column was added")
        source.must("ALTER TABLE lines DROP twice")
        expect(moving.cut_over(), True, what="the cut-over")
        expect(Session(new).rows("TABLE lines"), [(2,)])
