"""S4: an import carries a policy and a materialized view that fail whenever they run, and its check says nothing.

After the cut-over, each query of the table by a role under the policy gets 0A000. The view cannot be filled, so the import never finishes.
The same expression in a view, a check or a trigger stops the import.

Promises: D374, D142.
Cause, by reading: `ledgerline_check_schema()` looks at neither policies nor materialized views.
Seen 3 of 3. It holds with CONTROL=1, which has the expression in a plain view.
"""
# Expected to fail until its bug is fixed.
from rig import *

TEST = "name ~ '^(?!test)'"
SCENES = {"policy": (f"ALTER TABLE fans ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON fans USING ({TEST})", "SET ROLE portal; TABLE fans"),
          "filled": (f"CREATE MATERIALIZED VIEW shown AS SELECT * FROM fans WHERE {TEST}", "TABLE shown")}
if os.environ.get("CONTROL"):
    SCENES = {"plain": (f"CREATE VIEW shown AS SELECT * FROM fans WHERE {TEST}", "TABLE shown")}

with postgres() as old, cluster() as new:
    Session(old.url).must("CREATE ROLE portal")
    cases = []
    for name, (scene, query) in SCENES.items():
        source, target = (side.url.rsplit("/", 1)[0] + "/" + name for side in (old, new))
        for side in old, new:
            Session(side.url).must(f"CREATE DATABASE {name}")
        Session(source).must("CREATE TABLE fans (name text PRIMARY KEY)", "INSERT INTO fans VALUES ('ann')", "GRANT SELECT ON fans TO portal", scene)
        if ledgerline("import", "--from", source, "--to", target, "--check").returncode == 0:
            print(ledgerline("import", "--from", source, "--to", target).stderr)
            cases.append((f"{name}, which passed the check", Session(target)(query), "ann"))
    expect_all(*cases)
