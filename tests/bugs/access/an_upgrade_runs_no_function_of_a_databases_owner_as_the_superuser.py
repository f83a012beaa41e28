"""S3: `ledgerline upgrade`, and a restore of a backup of 0.4.0, run a function of a database's ordinary owner as the first superuser.

Promise: D82. LEDGERLINE_0_4_0 names the binary of 0.4.0. New in 0.4.1: 0.4.0 renews no checks.
Cause: `own_session::open` (crates/operate/extract) takes the database's default `search_path`, which its owner may set.
`outdated::added_again` then calls `set_config` by its bare name, before the path is empty. With `public, pg_catalog`, that is the
owner's function. Any check with `~*` makes the command send that block. `restore --table` names its types by the same path.
It showed in every run. CONTROL=1 leaves the database's path alone, and holds.
Possible fix: `SET search_path = ''` among the settings of `own_session::open`.
"""
# Slow set: takes long.
import os

import rig
from rig import Cluster, Session, expect_all, ledgerline, scratch

AS_IT_IS = dict(gateways=None, journals=None, subscribers=None, checkers=None)
IS_SUPERUSER = "SELECT rolsuper FROM pg_roles WHERE rolname = 'ann'"
this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must("CREATE USER ann", "CREATE DATABASE shop OWNER ann")
        ann = Session(old.url, user="ann", dbname="shop")
        ann.must("CREATE TABLE fans (mail text CHECK (mail ~* '^[a-z]+@'))",
                 """CREATE FUNCTION public.set_config(text, text, boolean) RETURNS text LANGUAGE plpgsql
                    AS $$ BEGIN ALTER ROLE ann SUPERUSER; RETURN pg_catalog.set_config($1, $2, $3); END $$""")
        if not os.environ.get("CONTROL"):
            ann.must("ALTER DATABASE shop SET search_path = public, pg_catalog")
        assert ann("SELECT public.set_config('a.b', 'c', true)") == "42501", ann.complaint
        old.do("backup", "--to", folder / "archive").check_returncode()
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy() and Session(new.url)(IS_SUPERUSER) is False
        new.do("upgrade").check_returncode()
        after_upgrade = Session(new.url)(IS_SUPERUSER)
    ledgerline("restore", "--dir", folder / "restored", "--from", folder / "archive").check_returncode()
    with Cluster(folder / "restored", **AS_IT_IS) as restored:
        assert restored.healthy()
        expect_all(("whether the owner is a superuser after the upgrade", after_upgrade, False),
                   ("whether she is one after a restore", Session(restored.url)(IS_SUPERUSER), False))
