"""S2: an import's target shows other rows than the source has, or none, after changes to partitions that are nested, moved or laid out differently.

This describes commit 782cca0. What the stream carries must leave the table readable, and no change may hide an unrelated table.
"""
# Slow set: takes long.
from rig import *
from _import import Import
from _scenes import until

TABLE = """
    CREATE TABLE {t} (id int, kind int, {t} text, PRIMARY KEY (id, kind)) PARTITION BY LIST (kind);
    ALTER TABLE {t} ALTER {t} SET STORAGE EXTERNAL;
    CREATE TABLE {t}_0 ({t} text, gone int, kind int NOT NULL, id int NOT NULL); ALTER TABLE {t}_0 DROP gone, REPLICA IDENTITY FULL;
    ALTER TABLE {t} ATTACH PARTITION {t}_0 FOR VALUES IN (0);
    CREATE TABLE {t}_1 PARTITION OF {t} FOR VALUES IN (1) PARTITION BY HASH (id);
    CREATE TABLE {t}_1_0 PARTITION OF {t}_1 FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE {t}_1_1 PARTITION OF {t}_1 FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    INSERT INTO {t} SELECT n, n % 2, repeat(n::text, 5000) FROM generate_series(1, 9) n"""
FILL = "INSERT INTO kept SELECT n, n % 3, repeat(n::text, 5000) FROM generate_series(1, 9) n"
CARRIED = [
    "UPDATE kept SET kind = 1 - kind", "UPDATE kept SET id = id + 100", "UPDATE kept SET kept = 'x' WHERE id < 104; DELETE FROM kept WHERE id > 107",
    "VACUUM FULL kept", "CREATE TABLE kept_2 PARTITION OF kept FOR VALUES IN (2); INSERT INTO kept VALUES (1, 2, 'new')", "SELECT",
    f"TRUNCATE kept; {FILL}", "VACUUM FULL kept", f"DELETE FROM kept WHERE id = 1; TRUNCATE kept; {FILL}; TRUNCATE kept; {FILL}",
    "CREATE TABLE kept_3 PARTITION OF kept FOR VALUES IN (3); INSERT INTO kept VALUES (1, 3, 'old'); TRUNCATE kept; INSERT INTO kept VALUES (2, 3, 'new')",
]
NEW = "CREATE TABLE {t}_2 PARTITION OF {t} FOR VALUES IN (2)"
UNCARRIED = {
    "half": "TRUNCATE {t}_1",
    "passing": NEW + "; INSERT INTO {t} VALUES (1, 2); DROP TABLE {t}_2",
    "branch": """CREATE TABLE {t}_2 (LIKE {t} INCLUDING ALL) PARTITION BY LIST (id); CREATE TABLE {t}_2_0 PARTITION OF {t}_2 DEFAULT;
                 INSERT INTO {t}_2 VALUES (1, 2); COMMIT; ALTER TABLE {t} ATTACH PARTITION {t}_2 FOR VALUES IN (2)""",
    "taker": "ALTER TABLE giver DETACH PARTITION giver_2; ALTER TABLE {t} ATTACH PARTITION giver_2 FOR VALUES IN (2)",
    "eater": "ALTER TABLE {t} ATTACH PARTITION eaten FOR VALUES IN (2)",
    "unlogged": NEW + "; ALTER TABLE {t}_2 SET UNLOGGED; INSERT INTO {t} VALUES (1, 2); ALTER TABLE {t}_2 SET LOGGED",
    "computed": """CREATE TABLE {t}_2 (id int NOT NULL, kind int NOT NULL, {t} text GENERATED ALWAYS AS (id::text) STORED);
                   ALTER TABLE {t} ATTACH PARTITION {t}_2 FOR VALUES IN (2); COMMIT; SELECT pg_sleep(0.5); INSERT INTO {t}_2 VALUES (1, 2)""",
}

with postgres() as p, cluster(gateways=1) as c:
    source, target = Session(p.url), Session(c.url)
    source.must("CREATE TABLE till (id int PRIMARY KEY, turn int)", "INSERT INTO till VALUES (1, 0)", *(TABLE.format(t=t) for t in ["kept", *UNCARRIED]),
                "CREATE TABLE giver (LIKE taker INCLUDING ALL) PARTITION BY LIST (kind)", "CREATE TABLE giver_2 PARTITION OF giver FOR VALUES IN (2)",
                "INSERT INTO giver VALUES (1, 2)", "CREATE TABLE eaten (LIKE eater INCLUDING ALL)", "INSERT INTO eaten VALUES (1, 2)")
    rows = lambda side, table: side.rows(f"SELECT id, kind, md5(t::text) FROM {table} t ORDER BY 1, 2")

    def check(text, table, *or_else):
        turn = source("UPDATE till SET turn = turn + 1 RETURNING turn")
        assert until(lambda: target("SELECT turn FROM till"), turn, 60) == turn, moving.said()
        expect(rows(target, table), rows(source, table), *or_else, what=f"{table} after {text}")

    with Import(p.url, c.url) as moving:
        for text in CARRIED:
            source.must(text)
            check(text, "kept")
        source("ALTER TABLE kept_2 SET UNLOGGED")
        source.must("INSERT INTO kept VALUES (7, 2)", "ALTER TABLE kept_2 SET LOGGED")
        check("a while without a log", "kept")
    source.must("VACUUM FULL kept", f"TRUNCATE kept; {FILL}", "UPDATE kept SET kind = (kind + 1) % 4")
    with Import(p.url, c.url) as moving:
        check("a kill", "kept")
        source.must("ALTER TABLE kept RENAME TO held")
        target.must("SET default_transaction_read_only = off", "ALTER TABLE kept RENAME TO held")
        source.must("DELETE FROM held WHERE id = 1")
        check("a new name", "held")
        for side in source, target:
            side.must("ALTER TABLE held RENAME TO kept")
        for table, text in UNCARRIED.items():
            source.must(text.format(t=table))
            check(text, table, "55000")
            check(text, "kept")
        source.must("ALTER TABLE eater DETACH PARTITION eaten")
        assert moving.cut_over("--accept-schema-changes", "--no-compare")
    expect_all(*((table, rows(target, table), rows(Session(p.url), table)) for table in ["kept", "giver", "eaten", *UNCARRIED]))
