"""S4: a view of a default partition stops each cut-over once the source has a new partition. A partition that is archived, or a table that is attached, does too.

Each change is made while the importer follows, and again before a copy that starts anew.
"""
# Slow set: takes long.
from _import import Import
from rig import *

SCHEMA = """
    CREATE TABLE {t} (id int PRIMARY KEY, at time DEFAULT current_time, code text DEFAULT 'a' CHECK (code ~ '^(?=a)')) PARTITION BY LIST (id);
    CREATE TABLE {t}_1 PARTITION OF {t} FOR VALUES IN (1); CREATE TABLE {t}_rest PARTITION OF {t} DEFAULT; CREATE VIEW {t}_strays AS TABLE {t}_rest;
    CREATE TABLE {t}_staged (LIKE {t} INCLUDING ALL); INSERT INTO {t} VALUES (1), (9); INSERT INTO {t}_staged VALUES (3)"""
ATTACH, DETACH = "ALTER TABLE {t} ATTACH PARTITION {t}_staged FOR VALUES IN (3)", "ALTER TABLE {t} DETACH PARTITION {t}_1"
CHANGES = {
    "split": "DELETE FROM {t} WHERE id = 9; CREATE TABLE {t}_9 PARTITION OF {t} FOR VALUES IN (9); INSERT INTO {t} VALUES (8), (9)",
    "refined": """CREATE TABLE {t}_2 PARTITION OF {t} (CHECK (code ~ '^(?!b)')) FOR VALUES IN (2);
                  CREATE INDEX ON {t}_2 ((code ~ '^(?!c)')); INSERT INTO {t} VALUES (2)""",
    "archived": DETACH + "; ALTER TABLE {t}_1 RENAME TO {t}_old",
    "swapped": f"{DETACH}; {ATTACH}",
    "loaded": ATTACH + "; ALTER TABLE {t}_staged RENAME TO {t}_3",
    "widened": DETACH + "; ALTER TABLE {t} ATTACH PARTITION {t}_1 FOR VALUES IN (1, 2); INSERT INTO {t} VALUES (2)",
}
RELATIONS = "SELECT relname, relispartition FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'p', 'v') ORDER BY 1"

with postgres() as old, cluster(gateways=1) as new:
    for name in "following", "anew":
        source, target = (side.url.rsplit("/", 1)[0] + "/" + name for side in (old, new))
        for side in old, new:
            Session(side.url).must(f"CREATE DATABASE {name}")
        Session(source).must(*(SCHEMA.format(t=t) for t in CHANGES), "CREATE VIEW both_sides AS TABLE swapped_1 UNION TABLE swapped_staged")
        with Import(source, target, "--skip-unsupported") as moving:
            assert moving.is_running(), moving.said()
            if name == "anew":
                moving.process.kill()
                Session(target).must("SET default_transaction_read_only = off", "UPDATE ledgerline_import.progress SET phase = 'Copying'")
            Session(source).must(*(change.format(t=t) for t, change in CHANGES.items()))
        with Import(source, target) as moving:
            expect(moving.cut_over("--accept-schema-changes", "--skip-unsupported"), True, what=f"{name}: the cut-over")
        theirs, ours = Session(source), Session(target)
        queries = [RELATIONS, *(f"TABLE {relation} ORDER BY 1" for relation, _ in theirs.rows(RELATIONS))]
        expect_all(*((f"{name}: {query}", ours.rows(query), theirs.rows(query)) for query in queries))
