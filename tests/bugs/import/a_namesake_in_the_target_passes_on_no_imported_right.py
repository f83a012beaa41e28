"""S3: a role of the cluster gets the rights of the source's role of that name, though it has members, a login or powers that the other lacks."""
from _roles import *

SCENES = {"member": "CREATE ROLE {0}; CREATE USER stranger IN ROLE {0}", "login": "CREATE USER {0}", "bypass": "CREATE ROLE {0} BYPASSRLS", "ledgerline": "SELECT"}

with postgres() as old, cluster(gateways=1) as new:
    source, cases = Session(old.url), []
    source.must("CREATE MATERIALIZED VIEW runner AS SELECT current_user::text")
    for name, scene in SCENES.items():
        source.must(f"CREATE ROLE {name}", f"ALTER TABLE runner OWNER TO {name}")
        Session(new.url).must(scene.format(name))
        check = ledgerline("import", "--from", old.url, "--to", new.url, "--check", "--skip-unsupported")
        cases.append((f"the check with {name}", (check.returncode, f'own "{name}" is not like' in check.stdout), (1, True)))
    expect_all(*cases)
