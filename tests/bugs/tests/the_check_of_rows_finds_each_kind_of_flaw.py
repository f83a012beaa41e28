"""S5: nothing compared stored rows with their catalog, so all replicas could agree on a row that broke a constraint.

SQL cannot store such a row, so this shows `scripts/check-rows.sql` a catalog that claims more than the real one, or a scan that lacks a row.
"""
from rig import *

CHECK = (Path(__file__).resolve().parents[3] / "scripts/check-rows.sql").read_text()
SCHEMA = """
    CREATE TABLE "Odd Fans" (id int PRIMARY KEY, "a name" text, tags int[], UNIQUE NULLS NOT DISTINCT ("a name", id));
    CREATE INDEX ON "Odd Fans" (lower("a name") DESC) WHERE id > 1; CREATE INDEX ON "Odd Fans" USING gin (tags);
    CREATE TABLE seats (id int NOT NULL, fan int, price int) PARTITION BY RANGE (id);
    CREATE TABLE front PARTITION OF seats FOR VALUES FROM (0) TO (10);
    CREATE TABLE rest PARTITION OF seats DEFAULT PARTITION BY HASH (id);
    CREATE TABLE even PARTITION OF rest FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE odd PARTITION OF rest FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    CREATE INDEX by_price ON front (price);
    CREATE TABLE stays (fan int, days int4range, CONSTRAINT apart EXCLUDE USING gist (days WITH &&) WHERE (fan = 1));
    INSERT INTO "Odd Fans" VALUES (1, NULL, '{1}'), (2, 'Ann', '{2}');
    INSERT INTO seats VALUES (1, 1, 5), (2, NULL, 5), (11, 1, 0), (12, 2, 7), (13, 2, 7);
    INSERT INTO stays VALUES (1, '[1,5)'), (1, '[5,9)'), (9, '[2,3)');
    ALTER TABLE stays ADD CONSTRAINT known FOREIGN KEY (fan) REFERENCES "Odd Fans" NOT VALID, ADD CONSTRAINT low CHECK (fan < 5) NOT VALID"""
BOUND = "pg_get_expr(c.relpartbound, c.oid)"
# What the script is told in place of the truth, and what it must then find.
LIES = [("a.attnotnull", "true", "NULL in front.fan: 1"),
        ("c.convalidated", "true", "breach of low in stays: 1"),
        ("c.convalidated", "true", "orphan under known in stays: 1"),
        (BOUND, f"replace({BOUND}, '10', '2')", "row outside the bounds of front: 1"),
        (BOUND, f"replace({BOUND}, '10', '12')", "row of front in rest: 1"),
        (BOUND, "'FOR VALUES IN (2, NULL)'", "row outside the bounds of front: 1"),
        ("pg_get_partkeydef(i.inhparent)", "'HASH (id * 0)'", "key in several partitions of rest: 1"),
        ("pg_get_expr(i.indpred, i.indrelid)", "NULL", "clash under apart in stays: 1"),
        ("WHERE indisunique", "WHERE name = 'by_price'", "duplicate under by_price in front: 1"),
        ("FROM %s OFFSET 0", "FROM %s OFFSET 1", "key that by_price miscounts in front: 1"),
        ("FROM %s OFFSET 0", "FROM %s OFFSET 1", "entry of by_price without a row in front: 1")]

with server() as s:
    a = Session(s.url)
    a.must(SCHEMA)
    expect(a(CHECK), -1, what=f"the check of sound rows ({a.complaint})")
    for truth, lie, flaw in LIES:
        assert CHECK.count(truth) == 1, truth
        expect((a(CHECK.replace(truth, lie)), flaw in a.complaint), ("P0001", True), what=f"{flaw} ({a.complaint})")
