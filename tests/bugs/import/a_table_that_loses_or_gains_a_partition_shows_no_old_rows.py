"""S2: until the cut-over, an import's target shows the old rows of a table whose partitions have changed, beside the new rows of the others.

This describes commit 18dfe32. The stream does not carry the rows that come or go with a partition. Upkeep that changes no row must leave every table readable.
"""
from rig import *
from _import import Import
from _scenes import until

CHANGES = {
    "dropped": "DROP TABLE dropped_1",
    "detached": "ALTER TABLE detached DETACH PARTITION detached_1",
    "truncated": "TRUNCATE truncated_1",
    "attached": "CREATE TABLE attached_2 (id int PRIMARY KEY); INSERT INTO attached_2 VALUES (2); ALTER TABLE attached ATTACH PARTITION attached_2 FOR VALUES IN (2)",
    "passing": "CREATE TABLE passing_2 PARTITION OF passing FOR VALUES IN (2); INSERT INTO passing VALUES (2); DROP TABLE passing_2",
}
UPKEEP = ["VACUUM FULL till", "ALTER TABLE till ALTER turn SET STATISTICS 5", "TRUNCATE till; INSERT INTO till VALUES (1, 0)",
          "CREATE TABLE grown_2 PARTITION OF grown FOR VALUES IN (2); INSERT INTO grown VALUES (2)",
          "CREATE TABLE grown_3 (id int PRIMARY KEY); ALTER TABLE grown ATTACH PARTITION grown_3 FOR VALUES IN (3)"]

with postgres() as p, cluster(gateways=2) as c:
    source, target = Session(p.url), Session(c.urls[1])
    source.must("CREATE TABLE till (id int PRIMARY KEY, turn int)", "INSERT INTO till VALUES (1, 0)")
    for name in [*CHANGES, "grown"]:
        source.must(f"CREATE TABLE {name} (id int PRIMARY KEY) PARTITION BY LIST (id)", f"CREATE TABLE {name}_1 PARTITION OF {name} FOR VALUES IN (1)",
                    f"INSERT INTO {name} VALUES (1)", f"CREATE VIEW {name}_view AS TABLE {name}")

    def change(text, turn):
        source.must(text, f"UPDATE till SET turn = {turn}")
        expect(until(lambda: target("SELECT turn FROM till"), turn, 60), turn, what=f"the turn after {text}")

    with Import(p.url, c.url) as moving:
        for turn, text in enumerate(UPKEEP, 1):
            change(text, turn)
        expect(target("SELECT count(*) FROM grown"), 2, what="the rows of a table with new partitions")
        for turn, (name, text) in enumerate(CHANGES.items(), 100):
            count = f"SELECT count(*) FROM {name}"
            target.must(f"PREPARE {name} AS {count}", f"EXECUTE {name}")
            change(text, turn)
            for query in [count, f"{count}_view", f"EXECUTE {name}"]:
                expect(target(query), source(count), "55000", what=query)
        source.must("DROP TABLE detached_1")
        for side in source, target:
            side.must("SET default_transaction_read_only = off", "CREATE VIEW late AS TABLE dropped")
        assert moving.cut_over("--accept-schema-changes", "--no-compare")
    for name in [*CHANGES, "grown"]:
        query = f"SELECT id FROM {name} ORDER BY id"
        expect(target.rows(query), Session(p.url).rows(query), what=f"{name} after the cut-over")
