"""S1: A row that is written while `upgrade` renews a generated column or a partition key is lost, or does not fit its table's definition.

Promises: D97, D31. Writers that are open throughout have computed their rows by the old rules, also by a partition's own name.
Steady writers go on beside a second upgrade. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Slow set: takes long.
import os

import rig
from _dump import restored
from rig import Cluster, Session, expect_all, meanwhile, scratch

WORD, ODD = "name ~* '^[a-z]+$'", "\u017fam"
this = rig.BINARY


def upgrade_beside(write):
    """`write` upgrades the cluster, and gives the number of rows that it has added to each table."""
    with scratch() as folder:
        rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
        with Cluster(folder / "cluster") as old:
            Session(old.url).must(
                "CREATE ROLE clerk", "GRANT CREATE ON SCHEMA public TO clerk", "SET ROLE clerk",
                "CREATE FUNCTION asker() RETURNS text IMMUTABLE LANGUAGE sql AS 'select current_user'",
                f"CREATE TABLE words (name text, is_word bool GENERATED ALWAYS AS ({WORD}) STORED)",
                f"CREATE TABLE signed (name text, by text GENERATED ALWAYS AS (public.asker() || ({WORD})) STORED)", f"INSERT INTO signed VALUES ('{ODD}')",
                f"CREATE TABLE guarded (name text CONSTRAINT own CHECK (public.asker() = 'clerk' AND {WORD}))", "INSERT INTO guarded VALUES ('ann')",
                f"CREATE TABLE fans (name text) PARTITION BY LIST (({WORD}))",
                "CREATE TABLE plain PARTITION OF fans FOR VALUES IN (true)", "CREATE TABLE others PARTITION OF fans FOR VALUES IN (false)",
                *[f"INSERT INTO {table} SELECT CASE n % 10 WHEN 0 THEN '{ODD}' ELSE 'ann' END FROM generate_series(1, 5000) n" for table in ("words", "fans")])
        rig.BINARY = this
        with Cluster(folder / "cluster") as new:
            assert new.healthy()
            added, session = write(new), Session(new.url)
            expect_all(("whose rights the owner's function had in a column", session("SELECT by FROM signed"), "clerkfalse"),
                       ("whether it had them in a check", session("SELECT convalidated FROM pg_constraint WHERE conname = 'own'"), True))
            session.must("DROP TABLE signed, guarded")
            copy, errors = restored(new.url)
            rows = "SELECT tableoid::regclass::text, it::text, count(*) FROM {} it GROUP BY 1, 2 ORDER BY 1, 2".format
            expect_all(("errors of the restore", errors, []),
                       ("wrong values", session(f"SELECT count(*) FROM words WHERE is_word <> ({WORD})"), 0),
                       *[(f"the rows of {it}", session(f"SELECT count(*) FROM {it}"), 5000 + added[it]) for it in added],
                       *[(f"the restored {it}", copy.rows(rows(it)), session.rows(rows(it))) for it in added])
            new.do("upgrade").check_returncode()
            expect_all(("misplaced rows after a quiet run", session(f"SELECT count(*) FROM plain WHERE name = '{ODD}'"), 0))


def open_writers(cluster):
    writers = [(table, target, Session(cluster.url)) for table, target in (("words", "words"), ("fans", "fans"), ("fans", "plain"))]
    for _, target, writer in writers:
        writer.must("BEGIN", f"INSERT INTO {target} VALUES ('{ODD}')")
    cluster.do("upgrade").check_returncode()
    added = {"words": 0, "fans": 0}
    for table, _, writer in writers:
        added[table] += writer("COMMIT") == -1
    return added


def steady_writers(cluster):
    upgrade = meanwhile(cluster.do, "upgrade")

    def write(table):
        writer, count = Session(cluster.url), 0
        while not upgrade.done():
            count += writer(f"INSERT INTO {table} VALUES ('{ODD}')") == 1
        return count

    counts = {table: meanwhile(write, table) for table in ("words", "fans")}
    print(upgrade.result().stdout)
    upgrade.result().check_returncode()
    return {table: count.result() for table, count in counts.items()}


upgrade_beside(open_writers)
upgrade_beside(steady_writers)
