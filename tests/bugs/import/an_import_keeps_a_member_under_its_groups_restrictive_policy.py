"""S3: after an import, a role reads rows that a restrictive policy hid from it in the source.

The policy is for a group, and binds whoever inherits from that. From PostgreSQL 16 on, each membership says for itself whether it inherits.
One that does, of a role with NOINHERIT, is carried as one that does not, and nothing is said. One `WITH SET FALSE`, or one in a group that the
cluster has already, is left out, with a remark that names only the grant. The member keeps its own privileges in each case, and loses the restriction.

Promise: D179 (an import carries roles, privileges and policies), D172. D371 fails closed where the policy itself is left out.

Cause: `roles::creations` (crates/operate/import/src/schema/roles.rs) takes a lost membership for a loss of rights, and so for safe. It also
overlooks `inherit_option` when that is true and `rolinherit` is not.

Seen: 3 of 3. Control: CONTROL=1 gives all three members a plain membership in a new group. This needs PostgreSQL 16 or later.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _newer import *
from _roles import *

MEMBERS = dict(anna="GRANT contractors TO anna; ALTER ROLE anna NOINHERIT", bert="GRANT contractors TO bert WITH SET FALSE", cleo="GRANT temps TO cleo")
if os.environ.get("CONTROL"):
    MEMBERS = {name: f"GRANT contractors TO {name}" for name in MEMBERS}

with newer_postgres(16) as source, cluster(gateways=1) as c:
    Session(c.url).must("CREATE ROLE temps")
    Session(source.url).must("CREATE ROLE contractors", "CREATE ROLE temps", *[f"CREATE USER {name}; {grant}" for name, grant in MEMBERS.items()],
                             "CREATE TABLE deals (id int PRIMARY KEY, is_secret bool)", "INSERT INTO deals VALUES (1, false), (2, true)",
                             f"GRANT SELECT ON deals TO {', '.join(MEMBERS)}", "ALTER TABLE deals ENABLE ROW LEVEL SECURITY",
                             "CREATE POLICY everybody ON deals USING (true)",
                             "CREATE POLICY no_secrets ON deals AS RESTRICTIVE TO contractors, temps USING (NOT is_secret)")

    def sees_secret(url, name):
        return log_in(url, name)("SELECT count(*) FROM deals WHERE is_secret") == 1

    assert not any(sees_secret(source.url, name) for name in MEMBERS)
    imported = ledgerline("import", "--from", source.url, "--to", c.url)
    print(imported.stdout, imported.stderr)
    if imported.returncode != 0:
        assert "nothing has been changed" in imported.stderr, "the import failed for another reason"
    else:
        expect_all(*[(f"{name} sees the secret row after {grant}", sees_secret(c.url, name), False) for name, grant in MEMBERS.items()])
