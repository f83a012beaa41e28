"""S5: A cluster with nothing misread, and no privilege that a former owner could have kept, is held up or changed by `upgrade`, or its dump gets a mark.

Promises: D97, D144. LEDGERLINE_0_4_0 and LEDGERLINE_0_4_1 name the binaries of those releases.
"""
# Slow set: takes long.
import os
import subprocess

import rig
from rig import POSTGRES, Cluster, Session, expect_all, scratch

SCHEMA = [
    "CREATE ROLE clerk", "CREATE EXTENSION citext", "CREATE DOMAIN mail AS text CHECK (VALUE ~ '@')",
    "CREATE FUNCTION is_due(price numeric) RETURNS bool IMMUTABLE RETURN price > 0",
    "CREATE FUNCTION tidy(t text) RETURNS text IMMUTABLE LANGUAGE sql AS 'select lower(btrim(t))'",
    """CREATE TABLE orders (id serial PRIMARY KEY, buyer mail, nick citext UNIQUE, price numeric CHECK (is_due(price)), made timestamptz DEFAULT now(),
                            state text CHECK (state IN ('open', 'paid')), gross numeric GENERATED ALWAYS AS (price * 1.2) STORED)""",
    "CREATE UNIQUE INDEX ON orders (tidy(buyer)) WHERE state IN ('open', 'paid')", "INSERT INTO orders (buyer, price) VALUES ('ann@', 1)",
    "CREATE TABLE sales (made date, n int) PARTITION BY RANGE ((extract(year FROM made)))", "CREATE TABLE all_sales PARTITION OF sales DEFAULT",
    "CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.made = now(); RETURN new; END'",
    "CREATE TRIGGER touch BEFORE UPDATE ON orders FOR EACH ROW WHEN (old.price <> new.price) EXECUTE FUNCTION touch()",
    "CREATE FUNCTION total() RETURNS numeric STABLE BEGIN ATOMIC SELECT sum(price) FROM orders WHERE id IN (SELECT n FROM sales); END",
    "CREATE PROCEDURE pay(int) BEGIN ATOMIC UPDATE orders SET state = 'paid' WHERE id = $1; INSERT INTO sales VALUES (current_date, $1); END",
    "CREATE VIEW open_orders AS SELECT id, rank() OVER (ORDER BY buyer), total() FROM orders WHERE state = 'open' AND EXISTS (TABLE sales)",
    "CREATE MATERIALIZED VIEW totals AS SELECT state, count(*), total() FROM orders GROUP BY 1",
    "CREATE POLICY own ON orders USING (buyer = current_user)", "GRANT SELECT, INSERT ON orders, sales TO clerk"]


def dump(cluster):
    text = subprocess.check_output([POSTGRES / "pg_dump", cluster.url], text=True)
    return [line for line in text.splitlines() if not line.startswith(("--", "\\"))]


this = rig.BINARY
for release in "LEDGERLINE_0_4_0", "LEDGERLINE_0_4_1":
    with scratch() as folder:
        rig.BINARY = os.environ[release]
        with Cluster(folder / "cluster") as old:
            Session(old.url).must(*SCHEMA)
        rig.BINARY = this
        with Cluster(folder / "cluster") as new:
            assert new.healthy()
            # Until `upgrade` has looked at it, a routine of 0.4.0 may have a mark.
            before, upgrade = [line for line in dump(new) if "ledgerline.rules" not in line], new.do("upgrade")
            expect_all(("how the upgrade ended", upgrade.returncode, 0), ("what it says after the version", upgrade.stdout.splitlines()[1:], []),
                       ("how the dump has changed", set(dump(new)) ^ set(before), set()))
