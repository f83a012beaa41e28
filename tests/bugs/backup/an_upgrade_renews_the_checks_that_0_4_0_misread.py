r"""S1: A check that 0.4.0 misread goes on admitting rows that its text forbids, and one such row makes a dump restore its table empty.

Promises: D97, D31. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Slow set: takes long.
import os

import rig
from _dump import restored
from rig import Cluster, Session, expect_all, scratch

CHECKS = """SELECT conname, conrelid::regclass::text, replace(pg_get_constraintdef(oid), ' NOT VALID', ''), obj_description(oid, 'pg_constraint')
            FROM pg_constraint WHERE contype = 'c' AND connamespace <> 'information_schema'::regnamespace ORDER BY 1, 2"""
ROWS = {"fees": 2, '"Old Shop".names': 2, "words": 2, "fans": 1, "sales": 1}
this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must(
            "CREATE TABLE fees (rate real, usual real, CONSTRAINT odd CHECK (rate NOT IN (1.1, 2.2, usual)))", "INSERT INTO fees VALUES (1.1, 5), (3, 5)",
            'CREATE SCHEMA "Old Shop"', """CREATE TABLE "Old Shop".names (name text CONSTRAINT "it's" CHECK (name ~* '^[a-z%$]+$'))""",
            """INSERT INTO "Old Shop".names VALUES ('ann'), (U&'\\017Fam')""",
            "CREATE DOMAIN small AS text CONSTRAINT low CHECK (VALUE = lower(VALUE))", 'CREATE TABLE words (word small COLLATE "C")',
            "INSERT INTO words VALUES ('ann'), ('Émile')",
            "CREATE FUNCTION tidy(t text) RETURNS text LANGUAGE sql IMMUTABLE RETURN btrim(t)",
            "CREATE DOMAIN address AS text CHECK (VALUE ~* '^[a-z]+@')",
            r"CREATE TABLE fans (mail address, name text CONSTRAINT named CHECK (tidy(name) ~* '^[a-z]' AND strpos(name, E'\v') = 0))",
            "COMMENT ON CONSTRAINT named ON fans IS 'it''s kept'", "INSERT INTO fans VALUES ('eve@', 'eve')",
            "ALTER TABLE fans ADD CONSTRAINT later CHECK (name !~* 'x') NOT VALID",
            "CREATE TABLE sales (id int, town text CHECK (town ~* '^[a-z]')) PARTITION BY RANGE (id)",
            "CREATE TABLE early PARTITION OF sales DEFAULT", "INSERT INTO sales VALUES (1, 'Bath')")
        before = Session(old.url).rows(CHECKS)
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        session = Session(new.url)
        first, second = new.do("upgrade"), new.do("upgrade")
        print(first.stdout, first.stderr)
        copy, errors = restored(new.url)
        expect_all(("how the command ended", (first.returncode, second.returncode), (0, 0)),
                   ("whether a second run renews anything", "Renewing" in second.stdout, False),
                   ("the checks", session.rows(CHECKS), before), ("their number", len(before), 8),
                   ("the unvalidated ones", session("SELECT string_agg(conname, ' ' ORDER BY conname) FROM pg_constraint WHERE NOT convalidated"), "it's later low odd"),
                   ("another bad fee", session("INSERT INTO fees VALUES (1.1, 5)"), "23514"),
                   ("a good fan", session("INSERT INTO fans VALUES ('vic@', 'vic')"), 1),
                   *[(f"the restored rows of {it}", copy(f"SELECT count(*) FROM {it}"), rows) for it, rows in ROWS.items()],
                   ("errors of the restore", errors, []))
