"""S1: `ledgerline upgrade` neither renews nor names a misread domain that nothing uses, if its name is part of any word in an immutable function. A later table admits a bad row, and its dump restores empty.

Promises: D97, D98. LEDGERLINE_0_4_0 names the binary of 0.4.0.
Cause: `in_place::is_cast_to` finds `word` in `password`, so the domain is left alone. The upgrade's other half takes up only domains that are `is_in_use`.
Possible fix: have that half validate, or at least name, every domain that `is_cast_to`.
Seen in every run. By reading, a regression of 578e0793: before it an unused domain was renewed. The binary before b25bf58e has it too.
CONTROL=1 leaves the function out, and holds.
"""
# Slow set: takes long.
import os

import rig
from _dump import restored
from rig import Cluster, Session, expect, scratch

FUNCTION = "CREATE FUNCTION is_long(password text) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT length(password) > 8'"
this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must("CREATE DOMAIN word AS text CHECK (VALUE ~* '^[a-z]+$')", *([] if os.environ.get("CONTROL") else [FUNCTION]))
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        upgrade, session = new.do("upgrade"), Session(new.url)
        upgrade.check_returncode()
        print(upgrade.stdout)
        if "word" not in upgrade.stdout:
            session.must("CREATE TABLE fans (name word)", "INSERT INTO fans VALUES ('ann')")
            session("INSERT INTO fans VALUES ('\u017fam')")
            expect(restored(new.url)[0]("SELECT count(*) FROM fans"), session("SELECT count(*) FROM fans"), what="the rows of a restored dump")
