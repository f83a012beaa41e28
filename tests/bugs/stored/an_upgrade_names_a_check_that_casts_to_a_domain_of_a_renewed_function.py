"""S5: An upgrade renews a function that a domain's check calls. A table's check that casts to the domain stays valid and unnamed, although its old row now fails every update.

Promise: D97. LEDGERLINE_0_4_0 names the binary of 0.4.0.
Cause: `inlined::misread` adds the domain's own check to those to validate, but not `casts::to(domain).checks`.
It shows in every run, and is a regression of 827518b0: before it, the function kept its meaning. CONTROL=1 writes the pattern into the domain itself.
"""
# Slow set: takes long.
import os

import rig
from rig import Cluster, Session, expect, scratch

TEST = "VALUE ~* '^[a-z]+$'" if os.environ.get("CONTROL") else "is_plain(VALUE)"
this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must(
            "CREATE FUNCTION is_plain(word text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$ select word ~* '^[a-z]+$' $$",
            f"CREATE DOMAIN plain AS text CHECK ({TEST})", "CREATE TABLE other (name plain)",
            "CREATE TABLE fans (visits int, name text CHECK (name::plain IS NOT NULL))", "INSERT INTO fans VALUES (0, '\u017fam')")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        upgrade, session = new.do("upgrade"), Session(new.url)
        upgrade.check_returncode()
        expect("fans" in upgrade.stdout or session("UPDATE fans SET visits = 1") == 1, True, what="whether the table is named, or its row can be updated")
