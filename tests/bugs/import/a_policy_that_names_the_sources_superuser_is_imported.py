"""S5: an import refuses a policy that lists the source's superuser among its roles, with `role "postgres" does not exist`.

With `--skip-unsupported` the policy is left out, so its other roles see no rows.

Promise: D179 (policies are carried, and what is a superuser's goes to the user of `--to`).
Cause: `roles::translate` in crates/operate/import/src/schema/roles.rs replaces superusers in owners and grants, but not in policies.
Seen 3 of 3. It holds with CONTROL=1, where the policy names only the other role.
"""
# Expected to fail until its bug is fixed.
from _roles import log_in
from rig import *

with postgres() as old, cluster() as new:
    Session(old.url).must("CREATE USER portal", "CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)",
                          "GRANT SELECT ON orders TO portal", "ALTER TABLE orders ENABLE ROW LEVEL SECURITY",
                          f"CREATE POLICY staff ON orders TO portal{'' if os.environ.get('CONTROL') else ', postgres'} USING (true)")
    done = ledgerline("import", "--from", old.url, "--to", new.url, "--skip-unsupported")
    print(done.stdout)
    assert done.returncode == 0, done.stderr
    expect(log_in(new.url, "portal").rows("TABLE orders"), [(1,)], what="the rows that the role sees")
