"""S4: an import that passed its check fails for good after the cut-over, at a materialized view that the source refreshes without trouble.

It takes a view that calls a function with an unqualified table name, or one whose owner is bound by a policy. The source is closed by
then. Each further run fails at the same statement. So the views after it cannot be
read, no foreign key is validated, and `--abandon` is refused.

Promises: D375, D374, D142.
Cause: `Import::finish` in crates/operate/import/src/steps.rs refreshes under the importer's own `SETTINGS` (`search_path = pg_catalog`,
`row_security = off`), and stops at the first error. The trial passes over the refreshes.
Seen 3 of 3. It holds with CONTROL=1, which qualifies the name and leaves row security off.
"""
# Expected to fail until its bug is fixed.
from _import import Import
from rig import *

is_control = bool(os.environ.get("CONTROL"))
SCENES = {
    "by_function": [f"CREATE FUNCTION sold() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM {'public.' * is_control}orders'",
                    "CREATE MATERIALIZED VIEW sales AS SELECT sold()"],
    "under_policy": ["CREATE ROLE promoter", "GRANT SELECT ON orders TO promoter", "CREATE POLICY own ON orders USING (id > 0)",
                     *["ALTER TABLE orders ENABLE ROW LEVEL SECURITY"] * (not is_control),
                     "CREATE MATERIALIZED VIEW sales AS SELECT count(*) FROM orders", "ALTER MATERIALIZED VIEW sales OWNER TO promoter"],
}

with postgres() as old, cluster() as new:
    cases = []
    for name, scene in SCENES.items():
        source, target = (side.url.rsplit("/", 1)[0] + "/" + name for side in (old, new))
        for side in old, new:
            Session(side.url).must(f"CREATE DATABASE {name}")
        Session(source).must("CREATE TABLE orders (id int PRIMARY KEY)", "CREATE TABLE tickets (id int PRIMARY KEY REFERENCES orders)",
                             "INSERT INTO orders VALUES (1)", *scene, "REFRESH MATERIALIZED VIEW sales", "CREATE MATERIALIZED VIEW totals AS SELECT 7")
        with Import(source, target) as moving:
            if not moving.is_running() and "sales" in moving.said():
                continue
            moving.cut_over()
        if moving.process.returncode:
            print("run again:", ledgerline("import", "--from", source, "--to", target, "--follow").stderr)
        there = Session(target)
        cases += [(f"{name}: the view", there("TABLE sales"), 1), (f"{name}: another view", there("TABLE totals"), 7),
                  (f"{name}: the key is validated", there("SELECT convalidated FROM pg_constraint WHERE contype = 'f'"), True)]
    expect_all(*cases)
