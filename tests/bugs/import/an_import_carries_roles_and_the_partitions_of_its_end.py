"""S3: an import gives a role more than it had, or leaves a table with other partitions than the source has at the cut-over."""
from _import import Import
from _roles import log_in
from _scenes import until
from rig import Session, cluster, expect, expect_all, postgres

PLACES = "SELECT tableoid::regclass::text, * FROM orders UNION ALL SELECT tableoid::regclass::text, * FROM scans ORDER BY 1, 2"

with postgres() as old, cluster() as new:
    source, target = Session(old.url), Session(new.url)
    source.must("CREATE ROLE promoters", "CREATE USER ann CREATEROLE IN ROLE promoters, pg_read_all_data",
                "CREATE TABLE orders (id bigint PRIMARY KEY, owner text) PARTITION BY RANGE (id)",
                "CREATE TABLE orders_0 PARTITION OF orders FOR VALUES FROM (0) TO (10)",
                "CREATE TABLE scans (id bigint PRIMARY KEY REFERENCES orders, owner text) PARTITION BY LIST (id)",
                "CREATE TABLE scans_rest PARTITION OF scans DEFAULT", "INSERT INTO orders VALUES (1, 'ann'), (2, 'bob')",
                "ALTER TABLE orders ENABLE ROW LEVEL SECURITY", "GRANT SELECT ON orders TO promoters",
                "CREATE POLICY own ON orders TO promoters USING (owner = current_user)")
    with Import(old.url, new.url) as moving:
        source.must("CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (10) TO (20)", "CREATE INDEX only_here ON orders_1 (owner)",
                    "CREATE TABLE scans_11 PARTITION OF scans FOR VALUES IN (11)", "INSERT INTO orders VALUES (11, 'ann')", "INSERT INTO scans TABLE orders")
        expect(until(lambda: target("SELECT count(*) FROM scans JOIN orders USING (id)"), 3, 30), 3, what=f"the rows, after {moving.said()}")
        assert moving.cut_over("--accept-schema-changes")
        expect(moving.process.returncode, 0, what="the importer's exit code")
    ann = log_in(new.url, "ann")
    expect_all(("where the rows are", target.rows(PLACES), Session(old.url).rows(PLACES)),
               ("a partition's own index", target("SELECT to_regclass('only_here')::text"), "only_here"),
               ("her orders", ann("SELECT sum(id)::int FROM orders"), 12), ("a table without a grant", ann("TABLE scans"), "42501"),
               ("a right to the whole cluster", ann("CREATE ROLE friend"), "42501"))
