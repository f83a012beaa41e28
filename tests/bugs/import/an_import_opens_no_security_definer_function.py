"""S3: after an import, any role can run the source's restricted SECURITY DEFINER functions, and they now run as the superuser.

`dump` in crates/operate/import/src/schema.rs passes --no-owner and --no-privileges. The guide says that rights are not carried over and must be granted,
which for tables fails closed. For functions it fails open: the REVOKE from PUBLIC is dropped, and the owner becomes the user of --to.
Neither --check nor the guide mentions it.

A fix: revoke EXECUTE from PUBLIC on each imported SECURITY DEFINER function, or list those among what must be put right.
"""
# Expected to fail until its bug is fixed.
from rig import *

with postgres() as p, cluster() as c:
    Session(p.url).must("CREATE ROLE treasurer", "CREATE TABLE wallets (id int PRIMARY KEY, cents int)", "INSERT INTO wallets VALUES (1, 0)",
                        "CREATE FUNCTION top_up(int) RETURNS int SECURITY DEFINER LANGUAGE sql AS 'UPDATE public.wallets SET cents = cents + $1 RETURNING cents'",
                        "ALTER FUNCTION top_up OWNER TO treasurer", "REVOKE EXECUTE ON FUNCTION top_up FROM PUBLIC")
    done = ledgerline("import", "--from", p.url, "--to", c.url)
    if done.returncode == 0 and "top_up" not in done.stdout + done.stderr:
        Session(c.url).must("CREATE USER guest")
        expect(Session(c.url.replace("ledgerline@", "guest@"))("SELECT top_up(1000000)"), "42501", what="a call by a role with no rights")
